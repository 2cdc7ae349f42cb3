# A leaver's messages were marked if a reader happened to fetch them from the leaver

**Partly fixed.** Wrong answer. Found by a tester of the core.

## How it showed

On real processes, in 4 runs of 10. Someone wrote 30 messages and left. A reader who had been off or was wiped fetched them from the leaver, though two members in reach held them too. All were marked `after_removal`, for good.

## Cause

Nobody's word counts for their own messages, and the reader took them from whoever spoke first.

## Fix

A fetched message that only a member's word would spare the mark is left for a member to bring, if its epoch lists another who stands. That lasts for 5 s, or up to 60 s while a member is being fetched from. A page of them is kept in memory, in case its giver does not come again.

**Still open** if no such member answers in that time. The message is then taken and marked, since the leaver may have the last copy, and the mark stays. To take it off, a reader would have to ask members about messages that it has.

## Cost

With no member in reach, such messages come some 5 to 10 s later, and their first page is fetched several times.

## Tests

`marks::a_leavers_messages_are_taken_from_a_member_in_reach_rather_than_from_the_leaver` failed before, in 9 seeds of 10. See also `marks::with_no_member_in_reach_they_are_taken_from_the_leaver`.
What is left: `marks::known_issue_what_came_from_the_leaver_is_cleared_once_a_member_is_in_reach`.

## Attempts to break it

A tester ran it 15 times on real processes, and with a second invitation and slow links. It held while a member was in reach.
