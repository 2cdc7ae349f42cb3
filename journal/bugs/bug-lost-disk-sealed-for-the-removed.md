# A wiped or restored node sealed for someone whom it had removed

**Fixed.** Security. Five cases are left, each with a file of its own. Found by the review of cd740aa.

## How it showed

A node applied a removal that one witness had too, lost its disk, and wrote while the witness was paused, slow or cut off. The removed member read it: on real processes after a wipe and after each of five ways to restore,
and in 677 of 3,000 scenarios around one lost disk. Two more runs were traced.

- `restored-in-a-jam`: twenty nodes were restored together on a full channel. Node 12 found nearly everyone down within six seconds, five of whom were running and had the removal, and sealed.
- `wiped-and-invited-again`: node 15 was wiped during a long schism, and invited again by the side that lacked the removal. Those who had it had no seat in that ledger, so it did not wait for them, and sealed within three seconds.

## Cause

One listening served every start. So it had to let the failure detector, a survey, a pool or four other members speak for a silent one, and it waited only for those who had a seat, though the thief can end that.

## Fix

A node finds out that it has lost its memory, from its files, from the ledger that it fetches, or [from a member](bug-image-was-not-found-out.md). It is then [in doubt](../../docs/spec/sync.md#doubt), and seals nothing until each member
and recent former member has answered for itself, or its user has passed them over. The app, the command line and the API name them and the risk, and one action goes on, in one group or in all.

Two things did not work. Letting a removal of the witness end the wait leaked, since the thief can make one. A record beside the identity file is restored with the folder, and a new device lacks it.

## Cost

After a lost disk, messages wait for the slowest member, and for a tap if anyone is gone, or was lately removed and keeps silent. A move of the folder to another disk, or a change of its owner, counts as a copy, and so does an invitation by a card from before one.
The card tag has eight bytes, not two. A node in an outpost has to find a relay to every member, so each find through a relay now pays for six more probes,
and a relay looks for anyone in its address book, not only for those whom it has dealt with. `relay-finds-a-wiped-outpost.toml` never sent without those. In a large group it also tries
the gateway and each member in turn as a relay, without which `large-29` of the first swarm never sent.

## Tests

`witnesses::`, `doubts::`, `lost_disk_swarm::`, the program's `lost_disks::`, and `web/tests/lost-disk.test.js`. The two traced runs are `witnesses::members_who_were_restored_together_do_not_take_each_others_word_while_the_witness_is_away`
and `witnesses::a_wiped_node_that_is_invited_again_waits_for_a_witness_whom_that_side_has_put_out`.

On real processes, nothing now leaks after a wipe or after any of the five ways to restore. Of 3,000 small and 100 large scenarios on new seeds, none leaks.
One large one jams, on a queue of 20 ms. A run's slowest rejoin takes 4 s at the median and 16 s at the 90th percentile, where it took 1.9 and 5.1, since these scenarios keep the witness away.
An earlier 3,000 showed [a wrong order](bug-own-message-held-by-the-just-removed.md) and [a false alarm](bug-verdict-took-a-new-removal-for-the-old.md).

## Attempts to break it

A second reader found two more leaks: [a witness who hands the removal on and dies](bug-removal-outlived-a-witness-who-was-passed-over.md), and [an invitation on each side of a split](bug-lost-life-passed-for-a-newcomer.md).
With those mended, 3,000 small and 100 large scenarios from new seeds broke no clause.
By reading, someone who was heard and then left behind with a ledger was not asked again; now it is.
