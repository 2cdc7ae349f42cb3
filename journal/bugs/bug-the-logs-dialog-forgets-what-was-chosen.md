# The log's dialog forgets what was chosen

**Fixed.** A14. Wrong answer. Found by an outside test of the app.

Once it is opened again it prints private messages, and a date with no time is ignored.

**Cause.** Every group was ticked at each opening, and a browser gives half a date as none.

**Fix.** The choice is stored, by the groups' IDs. Once a private conversation is left out, new ones are too. Half a date is refused.

**Test.** In `web/tests/log-choices.test.js`.
