# A joiner passes no shared hours on

**Fixed.** A3. Wrong answer. Found by an outside test of the app.

Someone who joined with 12 hours adds another with 12 hours. She is told "They lack no message of those hours", and he gets none.

**Cause.** Only the log was gathered, and quotes are in no log.

**Fix.** `gather` opens the handovers that this node was given, and passes on the quotes that still hold, with their authors' signatures and their files. A plan counts those whose file has yet to come.

**Cost.** A message can reach a joiner through a chain of sharers. One whose time is over by the sharer's clock is not passed on, or a chain would keep it for good.

**Test.** In `web/tests/shared-hours.test.js`.
