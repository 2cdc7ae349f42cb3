# Nobody visited a camp's box while the senior members were elsewhere

**Fixed.** Never comes. I1172. Found by an outside test.

## How it showed

An SOS lay in the camp's box and rang nobody, and nothing was left for its caller. The group's first four members were at HQ, in reach.

## Cause

A member left a group's mail to any senior in reach, whether or not they knew that box.

## Fix

A senior counts only if they are on the box's subnet, and share a group with it. If the box shares none with this node either, it has found its users by discovery, and a colleague on that subnet counts.

## Cost

Where those do not hold, more members read and write there each minute. A senior who has blocked the box, or uses eight others, is still taken to visit it.

## Tests

In `mail::custody`: `a_camp_visits_its_box_though_senior_members_who_do_not_use_it_are_in_reach`, `a_camp_visits_a_box_that_is_a_member_though_its_senior_members_are_on_another_subnet`.
