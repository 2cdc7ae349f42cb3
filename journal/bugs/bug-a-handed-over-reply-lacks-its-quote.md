# A shared reply lacks its quote

**Open.** A11. Wrong answer. Found by an outside test of the app.

In a handover, a bare "Yes, safe for trucks" stands by the question about the wrong bridge. So does an "Unable", which `tidewater shared` leaves out.

The cause, from reading: `Quote` in `dialogs/handover.js` ignores `reply_to`. No fix has been tried.

**Test.** "known issue A11" in `web/tests/known-handover.test.js`. "Unable" has no test.
