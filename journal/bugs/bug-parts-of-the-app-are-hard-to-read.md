# Three things in the app are hard to read

**Fixed.** A25. Hard to read. Found by an outside test of the app.

In dark mode the map's zoom buttons have a contrast of 1:1. A brief, two orders and an urgent bar leave as little as 22 px for messages at 320 by 568. A screenshot of 1,080 by 9,000 is shrunk to 154 wide.

**Cause.** The buttons had the theme's text on the map's white. The bars never shrank. Only a picture's longer side was measured.

**Fix.** The buttons have the map's colours. The bars scroll once the messages would have under a quarter of the screen. The longer side counts as at most twice the shorter.

**Cost.** A long screenshot may be too large to be fetched unasked.

**Test.** In `web/tests/small-screens.test.js`.
