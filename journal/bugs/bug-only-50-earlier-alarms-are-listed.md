# One tap dismisses earlier alarms that were not listed

**Fixed.** P4. Wrong answer. Found by an outside test of the app.

After a lost disk the strip counted 121 earlier alarms, the dialog listed 50, and "Understood" dismissed all.

**Cause.** The list ignored `more`, and the tap dismissed all.

**Fix.** It lists all, and dismisses just those that it lists.

**Test.** In `web/tests/delivery.test.js`.
