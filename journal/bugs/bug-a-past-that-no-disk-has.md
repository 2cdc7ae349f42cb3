# A member is stranded if every disk with the updates that it missed is lost

**Partly fixed.** K2, L5. Loss. Found by a developer.

## How it showed

A member is away. Someone joins, and the last other holder of the past is destroyed before the joiner has [fetched it](bug-the-ledgers-past-died-out.md), which takes a second in a young group and a minute in one of some months.
The member comes back, says `stranded`, and does not get the messages that only later joiners hold.

## Cause

Nothing that is left ties the group's ledger to the member's own.

## What was tried

The member could believe the joiner's summary. But anyone can make up one that seats it, so a removed thief could draw any member away.

The joiner could fetch all of the past before it joins. That was built, and breaks the ten seconds from a week's updates on. Nor does it help if the holders are lost during that fetch: the updates are then gone just the same.

## Fix

The node can't tell that summary from a made-up one, but its user can tell who is a member. If the user of a stranded node adds someone's card, the node goes over to that person's longer ledger, as a newcomer would take it.
Its own removals become questions. Before, it took a leave, a removal and an invitation, by two people.

No question is put unasked: anyone with the group's ID could raise it, and one careless yes would give them the member's messages.

## Cost

That person can tell it anything about the group, as an inviter can. That now holds where only admins may add too, for the one member who has added the card.

## Tests

`past::a_stranded_member_gets_back_with_its_messages_once_its_user_adds_a_members_card`, which failed before. With no tap: `past::known_issue_a_member_gets_back_although_every_disk_with_what_it_missed_is_lost`.

## Attempts to break it

An outside test found that the card does not help once the stranded member has removed someone for cause, nor a second stranded member beside one who is back (L5). Both then said `schism`, as without the fix.

The card counted only while the word to the user was `stranded`, and only if it led to a new invitation. A schism hides that word, the node's own update takes it back for a while, and the first member's invitation had seated the person already.
Now it counts for anyone who has shown such a ledger (`Presence::is_ahead`), and that is fetched again at once. A member who is no admin signs no invitation for it.
The three tests `past::a_card_brings_back_…` show it, and the case `seats/card_does_not_end_a_removers_stranding`. The two on L5 were seen to fail before. The one with admins was not run without the fix.
