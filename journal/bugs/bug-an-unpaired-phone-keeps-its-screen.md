# The last phone to be unpaired keeps its screen

**Open.** A22. Leak. Found by an outside test of the app.

After `tidewater unpair` the only paired phone keeps its messages and composer, under "Reconnecting".

The cause, from reading: The page clears itself at a 401, and a node with no phone left stops listening. No fix has been tried.

**Test.** "known issue A22" in `web/tests/known-phone.test.js`.
