<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="starting">Starting…</string>
  <string name="running">Listening for messages</string>
  <string name="stop">Stop until I open it</string>
  <string name="alarms">Calls for help, orders and urgent messages</string>
  <string name="chimes">Private messages and mentions</string>
  <string name="silence">Silence</string>
  <string name="trial">This is the trial alarm</string>
  <string name="saved">Saved in Downloads</string>
  <string name="not_saved">The file could not be saved</string>
</resources>
