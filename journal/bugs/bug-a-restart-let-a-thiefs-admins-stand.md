# A restart let a thief's admins and end of expiry stand

**Partly fixed:** see [what is open](open.md). Z1. Put out. Found by an outside test of the fixes for lost devices and admins.

## How it showed

The members restarted after the loss, and the thief acted within a minute. After the revocation its admins stood, and expiry stayed off.

## Cause

The fix of W1 took a choice for the thief's only if a member had run steadily since the loss, or for a minute.

## Fix

A run that lasted until a minute before the loss is proof too. So is a list that names a puppet, or only lost keys. A witness's date still outweighs both.

To count every choice beside a puppet or a victim was rejected on paper: a returner takes the owner's guests for puppets.

**What is left.** If nobody ran at the loss, a longer time and a list of members stand. They look like the owner's, and to undo them could erase messages. A quiet node's record of a run can lack its last ten minutes.

## Cost

What is left of W1 also holds for two who were cut off and have restarted, and for an owner's list of that form.

## Tests

`owners_choices::`, with its known issue, and the case `losses/thief_keeps_its_admins`.

## Narrowed again

If the device has answered a member's start with that member's very ledger, then what it hands over later was made later. The diary notes that time with the choice, and it is proof if it is after the loss.
`owners_choices::a_thiefs_end_of_expiry_is_undone_though_every_member_was_off` was expected to fail, and passes.

What is left is a choice that the thief made before anyone heard the device again. The owner could have signed the same bytes after the last member had stopped, so no member can tell. In a group of over 37 a start asks only a few, and the device may not be among them.

## The cause removed

No node looks for proof or waits for company any more. It takes [the safe value, and asks one user](../offices.md#a-lost-devices-choices). That replaces all of the above.
