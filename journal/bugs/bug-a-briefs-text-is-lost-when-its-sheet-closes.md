# One stray tap loses a brief

**Open.** A23. Loss. Found by an outside test of the app.

A tap outside the sheet throws away a brief that is being typed. "Take down" removes one for everyone with no question.

The cause, from reading: The text is only in the dialog's state, and `takeDown` sends at once. No fix has been tried.

**Test.** "known issue A23" in `web/tests/known-screens.test.js`.
