# A shared reply lacks its quote

**Fixed.** A11. Wrong answer. Found by an outside test of the app.

In a handover, a bare "Yes, safe for trucks" stands by the question about the wrong bridge. So does an "Unable", which `tidewater shared` leaves out.

**Cause.** A quote's view ignored `reply_to`, and the command line its answer.

**Fix.** A reply is shown with what it answers, from any handover on the device, or says that this is missing.

**Test.** In `web/tests/shared-hours.test.js`.
