# A marker that was taken off does not come back

**Open.** A17. Wrong answer. Found by an outside test of the app.

Withdrawing a marker's removal, or correcting the marker after it, is accepted, and the log says "on the map". It is not.

The cause has not been looked into. No fix has been tried.

**Test.** "known issue A17" in `web/tests/known-corrections.test.js`.
