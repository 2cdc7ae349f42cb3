<MissionPackageManifest version="2">
  <Configuration>
    <Parameter name="uid" value="tidewater-feed"/>
    <Parameter name="name" value="Tidewater"/>
    <Parameter name="onReceiveDelete" value="true"/>
  </Configuration>
  <Contents>
    <Content ignore="false" zipEntry="tidewater.pref"/>
    <Content ignore="false" zipEntry="cert/tidewater-trust.p12"/>
    <Content ignore="false" zipEntry="cert/tidewater-client.p12"/>
  </Contents>
</MissionPackageManifest>
