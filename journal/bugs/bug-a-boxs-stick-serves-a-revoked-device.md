# A box's stick has mail that a revoked device can read

**Fixed.** G6. Leak. Found by an outside test of lost devices.

A box writes its whole bag to a stick, with bundles that were sealed for a device before its revocation. The thief needs the stick too.

At first no fix was built. A box could not tell whose slots a bundle has, and the cover is signed. Leaving out every bundle that is older than a revocation would also hold back the mail of all other groups whose writers have left. So writers would have to replace their earlier bundles first.

**Fix.** In an organisation a bundle is followed by a tab for each slot: a hash of the organisation, the salt and the reader. `Bag::get`, the only way out of a bag, blanks the slots of revoked devices. No signature covers a slot, so all other readers still open the bundle.

**Cost.** Four bytes a reader. Whoever has a bundle and someone's card can tell that they are among its readers. A copy that was made before the revocation, and a bundle of 0.2.0, which has no tabs, open as before. The latter is [I50](bug-an-upgraded-box-served-a-revoked-device.md).

**An outsider's mail.** At first a writer outside the organisation added no tabs. Now each tab is made with its reader's organisation, as the ledger first has it, so a thief can't shake it off by a new profile.

**Called damaged (I232).** The revoked device's load called the blanked bundles damaged, and advised a new copy. They now count as not for it.

**Tests.** `revocations::a_boxs_stick_opens_for_all_its_readers_but_the_one_who_has_been_revoked_since`, the one after it, and the cases `readers/box_stick_serves_lost_device` and `readers/box_stick_has_an_outsiders_mail`.
