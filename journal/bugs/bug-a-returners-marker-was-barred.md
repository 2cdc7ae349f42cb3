# A returner's marker was barred where it outran her join

**Fixed.** I1202. Wrong answer. Found by an outside test.

## How it showed

Fay left and was invited back during a split, and placed a marker as it healed. It was saved. Members who had her join first showed it, and the rest had it marked for good.

## Cause

A thief can name a seat that its victim has yet to be given. So a message that came before its seat's join was barred unless its epoch had that join. But a removal and a join that cancel out need no commit, so an honest returner seals under such an epoch too.

## Fix

It is barred only if one of the seats in between was ended for cause.

## Cost

Someone who was removed without cause can have a tampered device write in their next seat's name, and that counts if they are invited back. They could send the same words then. After a removal for cause the order of arrival still decides, and what 0.4.0 has barred stays so.

## Tests

`cuts::a_returners_marker_counts_also_for_those_who_had_it_before_the_join`, and `map/returners_marker_counts_at_some_members_only`.
