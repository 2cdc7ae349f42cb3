# A dozen wrong answers about members and updates

**Fixed.** Wrong answers. Most were found by the check of the promises on real processes, and had no test.

## How they showed

`promises::turmoil` was written to show them in the simulator. Two sides add and remove at random, three removals in ten for cause, and each node is then held to what it has told its client.
Of seeds 0 to 399, 16 went wrong: 11 by a false `applied`, 3 by a refused yes, 1 by a missing event and 1 by a ninth old key. None does now. The rest each got a story that failed first.

## Causes and fixes

| the wrong answer | cause | fix | test |
|---|---|---|---|
| A node that was out called its fallen removal applied | It judged its updates only against a ledger that it had refused, from a peer who had no seat in its own. So it missed a ledger that was a part of its own, and a peer who stood under another join | It compares with every member by their own account. One who refuses some of its ledger is a rival, wherever they stand | `turmoil` |
| A yes to the other side took nothing | The question outlived the updates that it followed, which the node had dropped | It ends with them | `turmoil` |
| Nine old keys | A node that was about to sign a hold returned before it forgot any. The ninth lasted only until the hold was signed, in the same step | It forgets first | `turmoil` |
| No `seat` event for a removal behind a summary | Events came only from updates | A summary gives one too, with `by` all zeros | `out::someone_who_is_out_is_told_…` |
| A false schism | It was declared after 1.5 s of differing hellos, and a fetch can take longer | It also takes the peer's ledger, and a trial that shows it would not take this one | `camps::a_ledger_that_is_only_slow_…` |
| Messages unsent, and a removal refused, after a second restart | Only this run's were known to have been asked for while listening | The disk notes those runs | `early_updates::what_is_asked_for_in_a_seat_…` |
| An acknowledgement lost to a forgotten "unable" | A receipt can't be dated against a message | One that was given while listening is sent as a message, if an "unable" has come back by the end | `corrections::an_acknowledgement_from_an_old_disk_…` |
| An early invitation was `applied` or `already_done`, and its guest out | There was no state for it | It stays pending, and its user is asked | `early_updates::an_early_invitation_of_someone_…` |
| An invitation was declined unseen | Any earlier generation passed for an old seat | The deleted seats' joins are kept, and another join is a new invitation | `requests::…second_fallen_seat` |
| A fallen removal was told at each later invitation | Each later seat matched another dropped removal | One recall stands for those too | `out::several_fallen_removals_…` |
| A guest stayed out whom the only members left listed | Crossing over had been deleted whole | The half that gives a seat back has returned, as `take_seat_back` | the exhaustive model, with no excuse |
| One side of a schism wrote unasked to someone whom its own member had removed on the other | Carrying had been deleted, and nothing took its place | Each sender is asked | `camps::the_other_side_writes_nothing_unasked_…` |

## What failed

- **For the guest who stayed out:** letting a guest whose join was only overturned vouch under that join, so that the removal would hold. It needed no crossing over. But a refused guest then put out an admin, and the model of losses broke.
- **For the early invitation:** a new reason for refusal would have needed both judges to allow it. To make the invitation again unasked would undo a removal that nobody can date.
- **Wrong guess:** that the ninth key came of leaving an epoch. That path already counted them.

## What is left

A join that was applied in a split stays `applied` when the other side's removal ends its seat, as it does after any later removal.
