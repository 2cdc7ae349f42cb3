# One distrusted joiner costs all joiners their hours

**Fixed.** A4. Loss. Found by an outside test of the app.

Two people are added with 12 hours, one of whom was once removed for cause. Both are added, neither gets the hours, and the error names nobody.

**Cause.** The dialog added first, and the handover was then refused as a whole.

**Fix.** A plan names who is `barred`. The dialog says so before the tap, and shares with the others. An error in any dialog scrolls into view.

**Test.** In `web/tests/shared-hours.test.js`.
