# The steps for a lost kit dropped a later kit's people

**Fixed.** I445. Loss. Found by an outside test of fixes.

The guide had `before-last-kit` copied back for any lost kit. Every kit overwrites that, so after a later one the copy dropped that one's keys from the register. Its people got second identities, and `charter revoke` missed their devices.

The fix is to the guide: the copy is only for the very last kit, and any other is taken out row by row. No code notices a copy that is put back against the guide.

Tests: the case `tools/older_lost_kit_is_made_again`, which takes the steps that the guide has. Its lost kit founds no group.
