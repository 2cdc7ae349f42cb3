# One stray tap loses a brief

**Fixed.** A23. Loss. Found by an outside test of the app.

A tap outside the sheet throws away a brief that is being typed. "Take down" removes one for everyone with no question.

**Cause.** The text was only in the dialog's state, and "Take down" sent at once.

**Fix.** `useText` keeps the text of a brief, a correction or a reason for as long as the page lives, until it is sent or cancelled. Taking a brief down asks first.

**Test.** In `web/tests/small-screens.test.js`.
