# Three small things mislead in the app

**Fixed.** A26. Wrong answer. Found by an outside test of the app.

A withdrawn urgent message keeps its group's badge red. After a new invitation an unsent message still says "You are not a member". A reload just after "Enrol this phone" skips the characters to compare.

**Cause.** The index kept a message urgent whatever became of it. A refusal's words were kept, and not its code. The last dialog of an enrolment was only in memory.

**Fix.** A message that no longer holds counts neither as urgent nor as for the user. The refusal is worded by the present seat. The dialog comes back until it has been closed.

**Cost.** The search's "Urgent" and "For me" leave out what no longer holds.

**Test.** In `web/tests/stale-views.test.js`, `delivery.test.js` and `page-ends.test.js`.
