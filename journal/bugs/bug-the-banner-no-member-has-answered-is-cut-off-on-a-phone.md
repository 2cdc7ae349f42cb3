# The banner of a lone start is hard to read

**Open.** A24. Hard to read. Found by an outside test of the app.

On a phone "No member has answered" is a narrow column, cut off before it names who can read. For 5 s it has no button, and advises removing the others. It speaks of backups to phones, which have none.

The cause, from reading: The banner's text may shrink to 9em beside its buttons. No fix has been tried.

**Test.** "known issue A24" in `web/tests/known-delivery.test.js`. The wording has no test.
