# A full box dropped a stick's texts, and said nothing

**Fixed.** U3, U4. Loss. Found by an outside test of clients and connectors.

## How it showed

Five sticks of photos pushed an order out of a box. One whose disk was full of photos took none of 1,501 texts, and the load had no word of it.

## Cause

Only a visitor said which bundles had files. Files gave way to the caps and never to the disk. A refusal for room looked like one of a bundle that was there already.

## Fix

The salt of a bundle of files has a mark, which earlier releases read past and carry on. A flag in a stick's record would have made those call it damaged.
While files are over half of what a cap covers, they go first, whoever's they are. On a short disk a bundle takes the place of as much in files.
A load counts as `incomplete` what was refused for room, or pushed out by the rest of the same file.

## Cost

Such a salt has 96 random bits. Files on the sticks of earlier releases count as texts.

## Tests

`photos::a_box_that_is_short_of_disk_drops_photos_that_came_by_stick_for_texts`, `photos::a_box_that_has_no_room_for_a_stick_says_so`, and the cases `mail/box_stick_drops_texts_for_photos` and `mail/full_box_load_is_silent`.
