# Former members give no history to a replacement that a later member confirms

**Open.** N1. Loss. Found by an outside test of the core with admins, organisations and mail.

## How it showed

Two of three members left. The third added someone and lost its device, and the newcomer confirmed the replacement. The leavers ran, and gave it nothing. By reading it is the same if the newcomer invites them back.

## Cause

To a node that is out, this is just what [a revoked officer's puppet and its made-up heir](bug-officer-reads-through-a-false-heir.md) look like.

## Fix

None was built. To follow hashes and invitations from the epoch would let that puppet in too. The former member's user would have to be asked.

## Cost

None.

## Tests

The case `heirs/former_members_give_no_history`.
