# A replacement can't open its lost device's handover

**Partly fixed.** N8. Loss. Found by an outside test of the core with admins, organisations and mail.

## How it showed

It is shown the message, and its quotes are refused with `not_handed_over`.

## Cause

The key is wrapped for the lost identity, and no other member may open it.

## Fix

The key is wrapped for the sharer too. Its node, or that of another whom the handover was for, wraps it for the replacement, in a message with no text.

That left nobody once the sharer had gone. Wrapping it for every member would let any earlier joiner read what was never shared with them. So it is wrapped for up to 12 *stewards*: members whom the epoch of every quote lists,
and that of every enclosed file. They were sent all of it anyway. For a quote that is passed on, those are the others whom the earlier handover was for.

If all of those are out, none can seal a message. They then send the key straight to the heir (`bequests`), by the same test as the door's.

## After they have erased the group

A whole old shift may leave and delete the group, and the rule then lets their copies go. To hold them back for the key would keep every such group on their disks for good.
But the key was wrapped for their identities, and the heir has the wrapped keys. So at each check-in it shows the sharer and one other former member the signed message, with the officer's notices (`Heir`). They need no row to answer.

Such a node has no ledger, and can't see that a member has confirmed the replacement. It takes the message's own key as the sign of that. So an officer needs a member, or the disk of one who was sent the handover, and then only the officer is named.
That is a little more than [K43](bug-an-officer-and-one-member-can-read-anyones-history.md) gave, for handovers alone. The true owner is still revoked in the open.

## What is left

All of them are gone, or the door is shut to the heir there, and no user is asked. Every device that was ever allowed to read those messages has then lost them or given them up.
Whatever let the rest open it for a true heir would let them open it for one whom they had made up.
One way would give nothing to a single person: half of the key for the members, and half for the officers, who together [can read any history](bug-an-officer-and-one-member-can-read-anyones-history.md) anyway.
It was not built. A sharer does not know the officers, least of all later ones.

## Cost

81 bytes for the sharer and for each steward, and one message for each replacement. A thief of any of their disks can open it, also while it outlasts the messages that it quotes. One from before this release has no such keys.

## Tests

The cases `heirs/replacement_cannot_open_a_handover` and `heirs/handover_of_a_sharer_who_left`. In `replacements`, `a_replacement_opens_a_handover_whose_sharer_is_gone_through_a_reader_of_all_its_messages`, which failed before,
`a_member_who_was_not_sent_one_of_a_handovers_messages_has_no_key_to_it`, `a_replacement_opens_a_handover_although_all_who_were_sent_its_messages_have_left`, which failed with stewards alone, `a_replacement_opens_a_handover_although_all_who_were_sent_its_messages_have_erased_the_group`,
and `known_issue_a_replacement_opens_a_handover_although_all_who_were_sent_its_messages_are_gone`.
