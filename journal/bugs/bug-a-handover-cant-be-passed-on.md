# A joiner passes no shared hours on

**Open.** A3. Wrong answer. Found by an outside test of the app.

Someone who joined with 12 hours adds another with 12 hours. She is told "They lack no message of those hours", and he gets none.

The cause has not been looked into. No fix has been tried.

**Test.** "known issue A3" in `web/tests/known-handover.test.js`.
