# A lost disk forgot `mail use`

**Fixed.** Never comes. I1176. Found by an outside test.

## How it showed

A member got her group and her blocks back after a lost disk. Alone beside her box she then got no mail, and nothing said why.

## Cause

The carriers that a user has named were only in the store.

## Fix

They are in the papers too, which lie with the identity. The settings backup would not do: it needs a colleague in reach, and a box is for when there is none.

## Cost

Up to eight more profiles in an identity file. Papers are renewed every 10 s, and not before the node has a colleague.

## Tests

`mail::custody::a_node_that_loses_its_disk_still_uses_the_box_that_its_user_has_named`.
