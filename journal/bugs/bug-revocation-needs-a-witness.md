# A revocation misses, or hits a rightful guest, where no member in reach can know better

**Partly fixed.** Security. Found by a developer.

## How it showed

A group with no other enrolled member keeps the lost device. With no earlier member in reach, one who joined after a thief's guest writes to it, and one who was away puts out a guest from before the loss.

## Cause

Those who are not enrolled can't tell their group's officers from anyone's. And a thief chooses the past and the date of what it signs, so only a member who was there knows whether a join came before the loss.

## What was tried

Removing every guest of a lost device would empty a group whose founder is lost. Removing none leaves the thief's in. Between the two, the member who was away removes, since that keeps the secret and costs one invitation.

## Cost

None.

## Tests

`lost_devices::known_issue_a_revocation_ends_a_seat_among_outsiders_although_the_device_does_not_hear_of_it`, `lost_devices::known_issue_a_member_who_joined_after_a_puppet_does_not_write_to_it`,
`lost_devices::known_issue_with_no_witness_in_reach_a_member_who_was_away_keeps_the_lost_devices_earlier_guest`.

## Attempts to break it

A tester made 28 runs on real processes, with witnesses who were cut off, had left or had been invited again, and found nothing more.

## Since losses are dated in the ledger

A later member writes to no undated guest unasked, and one who was away is asked about a guest whom it has put out. A group with no other enrolled member still hears nothing. [The design](../dated-losses.md).

## A member who sees it in another group

K42 is narrowed. A member of no organisation who took the record in one group went on writing to the device in a conversation of two. Now it is asked about that seat, once, and seals nothing meanwhile.
It is a question, and no removal, because such a member never hears of a ruling. `after_losses::an_outsider_who_sees_a_revocation_in_one_group_writes_to_that_device_in_no_other`.

## The device gives itself up

Most thieves run the program as it is, and that hears of its own revocation. It now records that itself in each group where no colleague stands, or has been put out by it: `give_itself_up` in `losses.rs`.
The test is `lost_devices::a_revocation_ends_a_seat_where_no_other_member_is_of_the_organisation`, which was expected to fail. The cost: someone who is wrongly revoked has to be added to those groups again too.

What is left is a device that is tampered with, or that hears from nobody who holds the notice. That has no fix: no other node of the organisation knows of those members, nor they of it, so they get the same bytes as if nothing had been revoked.
