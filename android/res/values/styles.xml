<?xml version="1.0" encoding="utf-8"?>
<resources>
  <!-- The page is light or dark as this theme is. -->
  <style name="Page" parent="@android:style/Theme.DeviceDefault.DayNight">
    <item name="android:windowActionBar">false</item>
    <item name="android:windowNoTitle">true</item>
  </style>
</resources>
