# On a small disk a long backlog was called a flood

**Fixed.** I1042. Hang. Found by an outside test.

## How it showed

A member with 600 MB free came back to 100,000 messages of one sender, who was the only holder in reach. It got 59,000, and then 16 a second, with `to_go` 0. `doctor` advised removing the sender.

## Cause

A ration went by when messages arrived. A backlog from another holder came whole, but was charged too, so the sender's next pushes were turned away.
Each round of a pull that was held back also began a search for twins, which set `to_go` to 0 and had all that was turned away sent again.

## Fix

What a member brings after a time apart is [a backlog](../../crates/tidewater-messages/src/messages/backlogs.rs), and is charged to no ration. It may be as much as the ration's rate comes to in that time.
After a start the time is not known, so it has no such limit at a first meeting, until ten minutes after the node has first caught up with anyone. It never takes more than half of the free disk.
A pull that is held back keeps its count, and does not search.

| other options | why not |
|---|---|
| Go by the dates in the messages | Their author chooses those, and the dispatcher here wrote all within two minutes |
| Let any pull after a silence pass | A flooder would only have to pause |
| Take what is saved | Receipts are not signed, so the sender can't prove that |

## Cost

A tampered member who meets a node just after its start can take half of its free disk, where it took a sixteenth. With a second key it could take all of it already.
An unchanged program can't: it stops at 4,096 messages that no other member has taken.
A backlog that is longer than half of the free disk still meets the ration, and its sender is still named.

## Tests

`backlogs::a_long_backlog_is_no_flood_on_a_small_disk`, `backlogs::what_a_ration_holds_back_is_still_to_go`, `a_backlog_grows_with_the_time_apart_and_leaves_half_of_the_disk`, and `limits/small_disk_calls_a_backlog_a_flood`.
