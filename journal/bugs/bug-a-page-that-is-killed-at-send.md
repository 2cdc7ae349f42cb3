# A killed page leaves both a message and its draft, or neither

**Fixed.** A6. Loss. Found by an outside test of the app.

A phone's page was killed within 0.3 s of Send. Of 12 tries, three left both and one neither.

**Cause.** Sending and emptying the draft were two calls.

**Fix.** A draft is kept with the retry key that it will be sent under, and ends once that key is used. "Neither" is ended by [the stub](bug-a-closed-page-loses-large-files.md).

**Test.** In `web/tests/page-ends.test.js`.
