# A joiner can't tell which shared order is cancelled

**Fixed.** A12. Wrong answer. Found by an outside test of the app.

The joiner sees "Order cancelled" and "What it replaces is not on this device". Search and export lack all shared messages.

**Cause.** Quotes are in no log or index, and only their own dialog opened them.

**Fix.** `shared::find` looks through a group's handovers. Cancellations, replies, the search and the export as text or CSV use it. The sender's bar and the list of groups name a cancelled order too.

**Cost.** Each search opens the handovers' files.

**Test.** In `web/tests/shared-hours.test.js`.
