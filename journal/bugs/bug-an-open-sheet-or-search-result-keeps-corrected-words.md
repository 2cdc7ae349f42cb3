# An open sheet or search misses a correction

**Fixed.** A16. Wrong answer. Found by an outside test of the app.

A message's sheet, or a search result, that is open while the message is corrected shows the old text unmarked. A cancelled order still offers Acknowledge.

**Cause.** Both drew the entry that they were first given.

**Fix.** Every dialog about a message is opened by `openOn`, which follows it by its ID. A search is made again when a correction comes.

**Cost.** An open dialog asks for a page of entries at each refresh.

**Test.** In `web/tests/stale-views.test.js`.
