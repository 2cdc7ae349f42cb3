# The first kit after an upgrade revoked a device that was in use

**Fixed.** I344. Wrong answer. Found by an outside test of the operator's tools.

Under 0.2.0 a notice did nothing until a node was given it, so its user could drop it. The charter kept only the ID, and since the fix of W8 each kit signed a new notice for that, unannounced and for good.

`provision` now refuses, and names those devices. With `--still-lost` it signs the notices and keeps them, so it asks once. `charter revoke` says that later kits have its notice.

Tests: the case `upgrades/kit_revokes_a_found_device`, and `seating::a_later_kit_knows_of_a_revocation_whose_notice_was_not_kept`.
