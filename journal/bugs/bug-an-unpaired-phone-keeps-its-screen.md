# The last phone to be unpaired keeps its screen

**Fixed.** A22. Leak. Found by an outside test of the app.

After `tidewater unpair` the only paired phone keeps its messages and composer, under "Reconnecting".

**Cause.** The page clears itself when it is refused, and a node with no phone left stopped listening.

**Fix.** The node goes on listening for the rest of its run.

**Cost.** That port stays open until the next start, and admits nobody. A phone that stays out of reach until then keeps its screen.

**Test.** In `web/tests/page-ends.test.js`.
