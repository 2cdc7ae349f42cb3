# A wiped victim makes no replacement an admin

**Fixed.** I483. Wrong answer. Found by an outside test of fixes. The fix of I49 has caused it, and [that of I422](bug-a-victims-return-kept-a-replacement-out-of-office.md) does not reach it.

## How it shows

Ana's thief removes her fellow admin Dan, who is brought back and is the only admin. He is wiped, and catches up. Ana's replacement is confirmed, and is no admin. Dan can make her one by hand.

## Likely cause

Only Dan's node can do it, and only while it knows itself for a victim, which it does not find out again after a wipe.

## Attempts

None. Without the fix of I49 the replacement would be an admin and Dan not, and a thief could open the group (I220).

## Test

The case `losses/wiped_victim_makes_no_replacement_admin`.

## The cause removed

No node lists anyone by itself any more: [an office passes with the seat](../offices.md). That replaces all of the above, and its tests pass.
