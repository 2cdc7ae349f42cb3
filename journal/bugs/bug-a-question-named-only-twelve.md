# The question about old revocations named only twelve

**Fixed.** I440. Wrong answer. Found by an outside test of fixes.

`--still-lost` put every old revocation in force, but the question stopped at twelve names, so a device in use could be revoked unseen. The question about a desk's groups was cut too.

Both name all that their answer covers. The cost is a long line.

Tests: the case `upgrades/old_revocations_are_not_all_named`.
