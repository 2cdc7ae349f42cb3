# Three things in the app are hard to read

**Open.** A25. Hard to read. Found by an outside test of the app.

In dark mode the map's zoom buttons have a contrast of 1:1. A brief, two orders and an urgent bar leave as little as 22 px for messages at 320 by 568. A screenshot of 1,080 by 9,000 is shrunk to 154 wide.

The cause has not been looked into. No fix has been tried.

**Test.** "known issue A25" in `web/tests/known-screens.test.js`.
