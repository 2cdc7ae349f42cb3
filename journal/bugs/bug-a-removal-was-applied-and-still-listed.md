# Those who joined a side as it fell stayed in it for good, and their rosters and words were wrong

**Fixed.** Wrong answer. Found by a developer, in a regression scenario.

## How it showed

`scenarios/regressions/formers-owe-each-other.toml` passes on its own seed. With changes to the network layer, it called a removal applied in an epoch that still listed its person. So it was run on seeds 3 to 106:

| seed | what broke | why |
|---|---|---|
| its own | That word | [The verdict's error](bug-verdict-missed-a-removal-on-a-side-of-later-joiners.md) |
| 104 | A removal was refused as already done, and its person still had a seat | [Another](bug-verdict-counted-seats-across-a-split.md) |
| 43 | Two rosters lack a member, and a schism was late to settle | This bug |
| 67 | A roster lists someone whose join was refused | This bug |
| 18 | Only the ten seconds, before the heal | Not traced |

## Cause

People whom one side had invited across the split got its ledger at the heal, from its last summary on. Within seconds that side's members heard that they were out, and dropped all that they had done since the split.
That was the past of the guests' summary, so nobody could give it to them, and their ledger stayed apart from everyone's. They could not learn that their seats had fallen.

In seed 67 one guest went on listing two dozen people who were out. In seed 43 a dozen did, and gave their ledger to former members, whose refused joins were then called applied again.

A guest may have seconds in which to fetch that past, but [it did not ask](bug-the-past-waited-for-the-keys-that-waited-for-it.md).

## Fix

A node keeps the updates that it drops, and gives them to whoever asks for the past of one. Hashes tie them to the asker's summary, so they need nobody's word. The guest's ledger is then like any other of that side.

## Cost

Dropped updates stay on the disk, in rows that had only a key. The format is the same, and either release reads the other's rows. Those that an earlier release dropped are gone.
A dropped branch is read whole for each page of 64 KB, on the asker's ration of work: about half a second's for each 1,500 updates. One that weighs over 12 MB, some 17,000 updates, is not given.

## Tests

`past::a_guest_learns_that_its_side_has_fallen_although_all_have_dropped_its_past`, and `words_and_rosters_are_true_after_long_splits_with_much_turnover` in `simulated.rs`, which has the seeds.

## Attempts to break it

On real processes a tester let two guests join a side as it fell, after 250 or 1,500 updates, with and without kills. In 5 runs of 5 they knew within a second of the heal that they were out.
In 7 more the one node that had their past was off or wiped, and they kept their old roster. In 6 of those they reported a schism, and in one they had not after 40 s. They were out as soon as that node was started again, in 3 of 3.
