# A false summary captured a wiped node, which then wrote to someone whom it had removed

**Fixed.** Security. Found by the review of cd740aa.

## How it showed

The removed member greeted it first. The real members came two seconds later, and that changed nothing for an hour. Its messages were called saved.

## Cause

An empty ledger takes any summary, and a node with a seat never left it.

## Fix

The node notes its *giver* (`group/recovery/giver.rs`). It goes over to the ledger of anyone who stands in its own, if the giver has no seat there. That holds for a day, and until it has heard every member, since a wiped device's clock may jump.

A thief can try the same on a node that has the true ledger. So the node still waits for the members whom it leaves behind, and asks its user if one of them denies the new giver a seat.

A liar who lists no real member is [another bug](bug-liar-poses-as-the-group.md), which has no fix.

## Cost

In a joiner's first day, a member can lead it to a false ledger. A wiped node that has gone over may need its user to pass over the liar's keys, or to answer one question.

## Tests

`summaries::a_wiped_member_who_is_told_a_false_summary_comes_back_and_does_not_write_to_the_liar` is the first case. `summaries::a_thief_gains_nothing_by_telling_a_wiped_member_that_its_true_ledger_is_the_false_one`.

## Attempts to break it

A second reader broke the first fix twice: with a clock that jumps, and by turning it against a node that had the true ledger. Both are in the tests.
Another used going over against a newcomer, to [open the door to a made-up heir](bug-officer-reads-through-a-false-heir.md). That is mended.
