# A killed page leaves both a message and its draft, or neither

**Open.** A6. Loss. Found by an outside test of the app.

A phone's page was killed within 0.3 s of Send. Of 12 tries, three left both and one neither.

The cause, from reading: Sending and emptying the draft are two calls. No fix has been tried.

**Test.** "known issue A6" in `web/tests/known-phone.test.js`. It holds the second call. "Neither" has no test.
