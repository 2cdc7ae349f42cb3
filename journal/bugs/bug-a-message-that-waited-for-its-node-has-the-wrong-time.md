# A message that waited in the page has a late time

**Fixed.** A15. Wrong answer. Found by an outside test of the app.

What is written while one's node is off has the time of its next start, under "Written" and in the log.

**Cause.** The API had no way to say when a message was written.

**Fix.** A send takes `waited_s`, and is dated that much earlier. Its order and its age still run from when the node took it.

**Test.** In `web/tests/delivery.test.js`.
