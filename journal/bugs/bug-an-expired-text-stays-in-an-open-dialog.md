# An expired text stays in an open dialog

**Fixed.** P8. Leak. Found by an outside test of the app.

A message that expires while "Correct" or "Forward" is open stays there, and its correction can still be sent.

**Cause.** Those dialogs held a copy of the message.

**Fix.** They [follow it by its ID](bug-an-open-sheet-or-search-result-keeps-corrected-words.md), and close once it is gone. The test simulates the expiry in the page.

**Test.** In `web/tests/stale-views.test.js`.
