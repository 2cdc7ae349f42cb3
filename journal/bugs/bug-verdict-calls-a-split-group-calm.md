# The verdict calls a group calm in the middle of a split

**Fixed.** Wrong answer, of the checker. Found by a developer.

## How it showed

About one long split in 200 broke `different_when_calm` before its heal: a member was in its epoch, and another node of the same side was out.
One was `formers-owe-each-other.toml` on seed 18, at 254.5 s. Any change of timing moves it to other seeds.

## Cause

The node that was out was rightly so. In seed 18, node 0 had just been removed on its own side. Only node 43 still listed it, beyond the split, and no other member listed node 43.

The verdict takes those whom the applied updates imply, and then drops, in one pass, any whom no other of them lists (`running_members`). So node 43 was dropped, and yet its list kept node 0 in.
All who were left were on one side, so the group counted as calm, and node 0 was held to a seat that nobody in its reach could know of. No node could have done better.

Two smaller random splits were traced too. In both, a former member had been invited back from beyond the split, by a side of which the verdict counted nobody.

## Fix

One was tried, and not kept: the list of someone who is dropped counted only for those in their reach. That ended the false alarm, but it also let a real fault pass.
A member lists a wiped one who is in its reach, and leaves it without an epoch for 30 s. If only someone beyond the split lists that member, it was dropped too, and nobody was left to differ from.
FORMAT.md counts such a member, since another lists it. So a cure has to keep it, or change that definition.

The cure that was kept drops no member. It only spares a node that is in no epoch, and that no node in its reach lists, member or not (`has_no_way_in`). The wiped one of that story is listed in its reach, so it is still late.

## Cost

None.

## Tests

The verdict's `calm::a_guest_who_is_listed_only_beyond_a_split_is_not_late`.
A cure must also pass `calm::a_member_who_is_listed_only_beyond_a_split_still_has_to_bring_in_those_whom_it_lists`, which that one failed.

## Attempts to break it

A second reader broke the cure that was tried, with that story.
