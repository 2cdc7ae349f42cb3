# One tap dismisses earlier alarms that were not listed

**Open.** P4. Wrong answer. Found by an outside test of the app.

After a lost disk the strip counted 121 earlier alarms, the dialog listed 50, and "Understood" dismissed all.

The cause, from reading: `EarlierList` ignores `more`. No fix has been tried.

**Test.** "known issue P4" in `web/tests/known-delivery.test.js`.
