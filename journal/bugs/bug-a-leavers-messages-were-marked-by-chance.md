# A leaver's messages were marked if a reader happened to fetch them from the leaver

**Fixed.** Wrong answer. Found by a tester of the core.

## How it showed

On real processes, in 4 runs of 10. Someone wrote 30 messages and left. A reader who had been off or was wiped fetched them from the leaver, though two members in reach held them too. All were marked `after_removal`, for good.

## Cause

Nobody's word counts for their own messages, and the reader took them from whoever spoke first.

## Fix

A fetched message that only a member's word would spare the mark is left for a member to bring, if its epoch lists another who stands. That lasts for 5 s, or up to 60 s while a member is being fetched from. A page of them is kept in memory, in case its giver does not come again.

If no such member answers in that time, the message is taken and marked, since the leaver may have the last copy. The reader notes it on its disk, and asks each member who holds no fewer messages for it again, as if it were lacking.
A copy that comes with that member's word takes the mark off, and the client gets `cleared`. That word would have spared the mark had it come first, so a thief gains nothing new. The reader's own word is then good for others. No frame or stored type has changed.

## Cost

With no member in reach, such messages come some 5 to 10 s later, and their first page is fetched several times.
Those that stay marked are fetched again from up to 8 members in each run. If none of those can vouch for them, others are asked only after the next start.

## Tests

`marks::a_leavers_messages_are_taken_from_a_member_in_reach_rather_than_from_the_leaver` failed before, in 9 seeds of 10. See also `marks::with_no_member_in_reach_they_are_taken_from_the_leaver`.
`marks::what_came_from_the_leaver_is_cleared_once_a_member_is_in_reach` was the known issue. It and the two after it failed before: 400 messages of three epochs across a power cut, and a member who had them from the leaver too.

## Attempts to break it

A tester ran it 15 times on real processes, and with a second invitation and slow links. It held while a member was in reach. Another had a reader take 30 or 400 messages from the leaver alone, also after a wipe and with a restart. Each was cleared once when members came in reach, in 4 runs of 4, and the traffic ended. The marks on what a removed member wrote afterwards stayed, in 5 of 5.
