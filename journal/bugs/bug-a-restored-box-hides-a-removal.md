# A restored box hides a removal

**Partly fixed.** I481. Security. Found by an outside test of fixes. [The fix of I420](bug-a-restored-box-stopped-all-mail.md) has caused it.

## How it shows

Ben leaves Lou's removal in a box, which is then put back from a copy while its officer is away. Ana visits, is told that the exchange is done, and writes. Lou reads that through the box.

## Cause

Such a box leaves its old disk's bundles out of its listings, lest a revoked device get them (I343), and still calls a listing whole.

## Attempts

To give no answer at all was the first form of that fix, and stopped all mail (I420). A listing could say that mail is withheld, and the visitor then hold its drafts, which was not built.

## Fix

Updates already travel in bundles of their own, with no read key. Their writer now marks each bundle that has no key, message or file in its salt, as it does for files, and a box lists and gives those to anyone. A link tells a revoked device as much.
So nobody waits, the box needs no new reply, and a bundle has the same length.

## What is left

A bundle that 0.3.0 wrote has no mark, and a box can't open it. It stays withheld, and goes within a fortnight.
Its visitor could tell, since only news is sealed to an identity key. It could hold its drafts while such a bundle is withheld. But each writer of 0.3.0 left one, so that is I420 again, and was not built.

**Built, and not merged: the visitor names its groups.** With a group's ID the box finds the print of the visitor's identity key in a cover, and hands that bundle over. [The patch](../groups-named-to-a-box.patch) has it, with writers that can leave the mark out.

| the removal comes | without | with |
|---|---|---|
| at a visit | hidden | **given**, and the messages stay withheld |
| by the box's stick | hidden | hidden |

Nobody has named the group to a box whose stick is the only way out. The rest is from reading. Any box could then learn the ID of each visitor's group, and so who is in it, for the sake of mail that lasts a fortnight.
And the proof is not sound: a thief can call under a new identity whose key is its mail key, and its messages then pass for news.

## Tests

`revocations::a_restored_box_hands_on_the_removals_of_its_old_disk`, at a visit and by stick, and the case `mail/restored_box_hides_a_removal`. The case `upgrades/restored_box_hides_an_old_removal` has 0.3.0 write the mail, and is expected to fail.
