# A joiner can't tell which shared order is cancelled

**Open.** A12. Wrong answer. Found by an outside test of the app.

The joiner sees "Order cancelled" and "What it replaces is not on this device". Search and export lack all shared messages.

The cause has not been looked into. No fix has been tried.

**Test.** "known issue A12" in `web/tests/known-handover.test.js`. The export has no test.
