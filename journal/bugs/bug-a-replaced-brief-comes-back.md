# A replaced brief comes back

**Fixed.** S4, C9. Wrong answer. Found by an outside test of the core under stress.

## How it showed

Someone who was out for over 16 changes shows the old one beside the new, and passes it to joiners. Have them pin the right one.

## Cause

A pin names only 16 earlier ones, and one from an earlier seat stays current.

## Fix

Each seat is owed the brief anew. A pin of an earlier seat is not passed on, and is shown only while there is no other, as unconfirmed. A joiner in another camp had the same fault, and is sent a copy that ends the old pin.

## Cost

One copy for each return.

## Test

`present::a_brief_that_was_changed_twenty_times_does_not_come_back`, and the case `seats/old_brief_comes_back`.
