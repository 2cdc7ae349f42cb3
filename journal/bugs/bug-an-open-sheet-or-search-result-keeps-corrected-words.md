# An open sheet or search misses a correction

**Open.** A16. Wrong answer. Found by an outside test of the app.

A message's sheet, or a search result, that is open while the message is corrected shows the old text unmarked. A cancelled order still offers Acknowledge.

The cause, from reading: Both draw the entry that they were first given. No fix has been tried.

**Test.** "known issue A16" in `web/tests/known-corrections.test.js`. The cancelled order has no test.
