# A newcomer's first messages stood above all of the history

**Fixed.** Wrong answer. Found by a tester of the clients.

## How it showed

Base wrote 15 lines and added Boat 1, who wrote "We are taking water". On every older member's page, and in every export, that came first. It took no fault.
Someone who was invited again wrote where they had left off.

## Cause

The logical clock rose only by messages that were shown, and nobody is shown those from before their join.

## Fix

A hello to a member bears its sender's clock. A node takes it over from a member if it has no seat or is a newcomer who still listens, or if the two have the same tally:
the difference then comes of messages that it will never be shown. Otherwise it fetches those, which would all count as late above whatever its user wrote meanwhile.
The clock in the hello that tells a joiner of the group waits until the ledger shows that its sender is a member.

Hellos take a clock no further than 2^40. A member who lies can put it there once, and until that has spread, devices may order a few messages differently.
A floor that each reader chose for itself would have done so without a liar.

That first left out someone who was away while they were removed and invited again, and a newcomer whose device had lost its disk since it gave its card.
So a listener also takes a clock that is further ahead than the messages which it has yet to fetch from that member could take it.

## Cost

A hello has one to three more bytes. No message changes. What such a listener fetches after its user has written lands above that line, where it belongs, and counts as having arrived late.

## Tests

`newcomers::a_newcomer_who_writes_as_soon_as_it_has_a_seat_stands_below_the_history`, `a_newcomer_who_has_started_again_with_nobody_in_reach_writes_below_the_history` and `someone_who_is_invited_again_writes_below_the_history`.
`someone_who_was_away_for_their_removal_and_has_messages_to_fetch_writes_below_the_history` and `a_newcomer_whose_device_has_lost_its_disk_since_it_gave_its_card_writes_below_the_history` failed before the last part.

## Attempts to break it

A tester had newcomers write at the first moment that the API allowed, on real processes: with 30% loss, after being off, with a wiped inviter, in a split, and invited again. All stood below the history.
One whose own device had been wiped or restored before its first invitation still stood above it, in 4 runs of 4, unless it waited until its standing was `member`.
A second tester showed the one who had been away on real processes: the line stood above the history if it was written within 3 s, in 4 runs of 4, and last after 8 s. Nobody has yet tried to break the fix for those two.
