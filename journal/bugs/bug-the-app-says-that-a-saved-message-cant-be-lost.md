# The app says that a saved message can't be lost

**Fixed.** K67. Wrong answer. Found by a reading of the documents, the tests and the journal.

It said "Saved means that it can't be lost", though [the known losses](../../docs/known-issues.md#loss) say when it can.

**Cause.** Its words were stronger than three disks can make true.

**Fix.** The app and the manual say what is known: this device and two others have stored it.

**Test.** In `web/tests/strings.test.js`.
