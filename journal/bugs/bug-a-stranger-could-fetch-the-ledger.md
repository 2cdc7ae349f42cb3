# Anyone with a group's ID could fetch its ledger

**Fixed** for strangers, and open for former members. K39. Leak. It was a limit in the threat model.

## How it showed

A key that no update had ever named asked a member for the ledger, and got all names, IDs and addresses.

## Cause

The ledger was served to anyone, since a newcomer may ask a member who has yet to hear of its join.

## Fix

`questions::reply` answers `Busy` to someone whom the group does not know, and a newcomer asks again.

## Cost

A newcomer who outruns its join waits for that member to hear of it, or asks another. Former members are still served: the other side of an honest split consists of them, and can't unite without the ledger.

## Tests

`outsider::a_stranger_who_knows_a_groups_id_gets_no_ledger_key_or_message`, `outsider::known_issue_a_former_member_learns_nothing_of_later_joiners`.
