# A box's stick has mail that a revoked device can read

**Open.** G6. Leak. Found by an outside test of lost devices.

A box writes its whole bag to a stick, with bundles that were sealed for a device before its revocation. The thief needs the stick too.

No fix was built. A box can't tell whose slots a bundle has, and the cover is signed. Leaving out every bundle that is older than a revocation would also hold back the mail of all other groups whose writers have left. So writers would have to replace their earlier bundles first.

**Case.** `readers/box_stick_serves_lost_device`.
