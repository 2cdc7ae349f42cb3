# An expired text stays in an open dialog

**Open.** P8. Leak. Found by an outside test of the app.

A message that expires while "Correct" or "Forward" is open stays there, and its correction can still be sent.

The cause, from reading: Those dialogs lack `useExpiry`. No fix has been tried.

**Test.** "known issue P8" in `web/tests/known-corrections.test.js`. The expiry is simulated in the page, since a real one takes two minutes.
