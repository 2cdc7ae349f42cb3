# A revocation undid what the owner had chosen before the loss

**Fixed.** W1. Loss. Found by an outside test of the operator's tools and the disk.

## How it showed

A member was off while the owner chose admins, a time to keep and a name, and caught up after the loss. Up to half of eight groups then went back, and had no admins. With the witnesses off for 15 s, all went back to an expiry of 60 s, and a saved message was erased.

## Cause

A member dates a deed by when it took it. It waited for a witness only if it saw puppets or a shorter time, and nothing took an undoing back.

## Fix

`choice_due` in `reckoning.rs`. Without proof that a choice is the thief's, no time is shortened and no admin deposed. Whoever has anything to undo waits for a witness. A witness's date has the owner's choice made again.

To undo nothing at all without proof was rejected on paper: if every member was off, a thief's expiry would erase their messages, and a group that it opened would stay open.

A member who ran on behind a split takes itself for a witness, and with that fix alone it still brought back the expiry and the admin. So those two also wait until it has heard a colleague: `await_company` in `losses.rs`.

**What is left.** Two who were cut off together bear each other out, as two true witnesses would. They undo the owner's choices until a witness is in reach. They then give back the name and the time, but have no right to unmake an admin who is their senior.

## Cost

A thief's choices stand 1.5 s longer. If every member was away, its list of admins and its longer time stand, and so they do where members meet only by mail. A witness with a wrong clock can keep a thief's name.

## Tests

`owners_choices::`, with its known issue, and the case `losses/returner_undoes_owners_choices`.

## Narrowed again

A member who has not itself heard the device since the loss has the choice from another, who may have had it earlier. So it shortens no time until it has heard every colleague, and greets those whom it has not.
`owners_choices::two_who_were_cut_off_put_back_no_expiry_that_the_owner_had_ended` was expected to fail, and passes.

The cost is in Z1's row: a thief's longer time can stand while a colleague is away, until someone sets it again. That keeps messages, and erases none.
The same wait for admins was rejected on paper, as was one for members who have heard the device: one dead member would then leave every such choice of a thief's standing.

## The cause removed

No node looks for proof or waits for company any more. It takes [the safe value, and asks one user](../offices.md#a-lost-devices-choices). That replaces all of the above.
