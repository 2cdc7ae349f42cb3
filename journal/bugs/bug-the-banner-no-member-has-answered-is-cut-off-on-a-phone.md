# The banner of a lone start is hard to read

**Fixed.** A24. Hard to read. Found by an outside test of the app.

On a phone "No member has answered" is a narrow column, cut off before it names who can read. For 5 s it has no button, and advises removing the others. It speaks of backups to phones, which have none.

**Cause.** The banner's text could shrink to 9em beside its buttons.

**Fix.** The buttons go below. The first seconds no longer advise removing anyone, and a phone's own node does not speak of backups.

**Test.** In `web/tests/delivery.test.js`.
