# Former members give no history to a replacement that a later member confirms

**Partly fixed.** N1. Loss. Found by an outside test of the core with admins, organisations and mail.

## How it showed

Two of three members left. The third added someone and lost its device, and the newcomer confirmed the replacement. The leavers ran, and gave it nothing. By reading it is the same if the newcomer invites them back.

## Cause

To a node that is out, this is just what [a revoked officer's puppet and its made-up heir](bug-officer-reads-through-a-false-heir.md) look like.

## Fix

To follow hashes and invitations from the epoch would let that puppet in too. So the holder's user is asked, by the same question as a member who confirms (`epochs::unproven`).
That is only if the door has refused the heir, it still lacks messages 10 s later, and the holder has the officer's notice itself. The question goes when another holder has served the heir.

## Cost

A tap. A former member who has deleted the group is not asked, and gives nothing.

## Tests

`replacements::former_members_give_their_history_to_a_later_members_replacement_once_a_user_confirms_it`, which failed before, and the case `heirs/former_members_give_no_history`, which now answers the question.
