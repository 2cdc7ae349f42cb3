# Members who had once left gave a replacement no history

**Fixed.** N1. Loss. Found by an outside test of the core with admins, organisations and mail.

## How it showed

Every holder of some saved messages had left and been added again. A later member confirmed a replacement, which got none of them, and new messages stayed `ahead`.

## Cause

After one lost seat the door took only confirmers whom the node had known at every such loss. That set never grew.

## Fix

`Book::bears_out`: a node whose present join was signed by one of those acquaintances passes the test that a wiped node does. The set begins anew when such a seat ends. That acquaintance could have confirmed an heir itself.

To have a seat again and to have heard everyone would not do: [a thief's puppet](bug-officer-reads-through-a-false-heir.md) can give both on a private branch.

## Cost

A read of the disk at the door. [Those who are still out](bug-former-members-give-an-heir-no-history.md) give nothing.

## Tests

`replacements::a_replacement_that_a_later_member_confirms_gets_its_history_from_members_who_were_once_out`, and the case `heirs/replacement_gets_no_history`.
