# Three small things mislead in the app

**Open.** A26. Wrong answer. Found by an outside test of the app.

A withdrawn urgent message keeps its group's badge red. After a new invitation an unsent message still says "You are not a member". A reload just after "Enrol this phone" skips the characters to compare.

The cause has not been looked into. No fix has been tried.

**Test.** "known issue A26" in `web/tests/known-corrections.test.js`, `web/tests/known-delivery.test.js`, `web/tests/known-phone.test.js`.
