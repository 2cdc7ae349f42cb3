# One distrusted joiner costs all joiners their hours

**Open.** A4. Loss. Found by an outside test of the app.

Two people are added with 12 hours, one of whom was once removed for cause. Both are added, neither gets the hours, and the error names nobody.

The cause, from reading: The dialog adds first, and the handover is then refused as a whole. No fix has been tried.

**Test.** "known issue A4" in `web/tests/known-handover.test.js`.
