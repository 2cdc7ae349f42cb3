# Anyone with a group's ID could fetch its ledger

**Open.** K39. Leak. It was a limit in the threat model.

## How it showed

A key that no update had ever named asked a member for the ledger, and got all names, IDs and addresses.

## Cause

The ledger was served to anyone, since a newcomer may ask a member who has yet to hear of its join.

## A fix that was taken back

`questions::reply` answers `Busy` to someone whom the group does not know, and a newcomer asks again. That is [a patch](../ledger-for-the-known.patch) of one line, and it ends the leak to strangers.

With it `short-air.toml` on seed 2 agreed after 17.8 s and not 11.0, and left 32 readings unshown, which fails its test. Nothing else differed between those runs, so honest joiners are turned away there.
Whether that delays them or only gives the run another course was not traced. Serving whoever names an update of the ledger was not tried, since a hello names the greeter's join.

It was taken back a second time. Beside [the budget](../network-budget.md#the-second-attempt) that seed passes, but `harsh` on seed 4 agrees after 10.5 s with it, and after 7.7 without.

## Cost

A newcomer who outruns its join waits for that member to hear of it, or asks another. Former members are still served: the other side of an honest split consists of them, and can't unite without the ledger.

## Tests

`outsider::known_issue_a_stranger_who_knows_a_groups_id_gets_no_ledger`, `outsider::known_issue_a_former_member_learns_nothing_of_later_joiners`.
