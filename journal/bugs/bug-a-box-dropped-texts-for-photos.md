# A box dropped a group's texts for the same user's photos

**Fixed.** B3. Loss. Found by an outside test of the operator's tools, mail and disks.

## How it showed

An order and 55 photos for each of three groups were left in an empty box. Every exchange succeeded, and one group got no text.

## Cause

A full share dropped its oldest bundles, and texts are written first.

## Fix

Files go in bundles of their own, which are dropped first while they are over half of a user's. A reader's next inventory asks for them again.

A box does not know what has been fetched. So to refuse would shut a user out for a fortnight, and always to drop files first would let old texts shut out new photos.

## Cost

The wire has a flag, and a carrier learns which bundles have files. Texts beyond half of a share still push out the oldest.

## Tests

`bounds::a_users_files_push_none_of_their_messages_out_of_a_box_even_after_its_restart`, and the case `mail/box_drops_texts_for_photos`.
