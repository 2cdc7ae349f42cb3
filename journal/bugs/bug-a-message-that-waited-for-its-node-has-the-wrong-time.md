# A message that waited in the page has a late time

**Open.** A15. Wrong answer. Found by an outside test of the app.

What is written while one's node is off has the time of its next start, under "Written" and in the log.

The cause, from reading: `node/outbox.js` never sends `at`. No fix has been tried.

**Test.** "known issue A15" in `web/tests/known-delivery.test.js`.
