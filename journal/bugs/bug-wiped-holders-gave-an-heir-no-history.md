# A replacement got no history from members who had once been wiped

**Fixed.** Loss. Found by a tester of the operator's tools.

## How it showed

A later joiner confirmed a replacement. Both holders had been wiped in turn, and held everything again. The heir got nothing, and new messages came only ahead.

## Cause

Since [the false heir](bug-officer-reads-through-a-false-heir.md), a node that was ever wiped believed only a confirmer whom the epoch lists, for good.

## Fix

Such a node now believes its ledger if it has a seat, has done listening, has no open question, and holds the epoch's ledger heads in its present history. Hashes tie that history together, and a reader of the epoch signed for those heads.
So no summary in it is false, and all that came after has been checked. Heads that it has only dropped do not count.

## Cost

The heir waits until a holder has heard every member, and has fetched the past. If the updates from that time are on no disk any more, it still lacks those messages.

## Tests

`replacements::a_replacement_gets_its_history_from_members_who_were_all_wiped_in_turn`, with summaries and without. The attacks with false heirs still get nothing.

## Attempts to break it

A tester wiped both holders in turn on real processes, and had a later joiner confirm the second replacement in a row. The heir got what its earlier devices had been owed, and nothing from before the first had joined, or from while none had a seat. Tampered devices were not tried.
