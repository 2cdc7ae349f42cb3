# Someone in two camps made a third camp, or two people

**Fixed.** I1232. Found by an outside test of the set-up page.

## How it showed

"North, South" became the camp "North South", with a box. Cy Lee, listed in each camp, became two people with no way to join them. Changing one twin took the call sign off the other's name.

## Cause

A row had one camp, and another camp always meant another person. The pencil began with the lengthened name.

## Fix

A row has a list of camps. A cell is parted if each part is a camp elsewhere, and otherwise the page asks. It also asks whether one name in two camps is one person. A call sign or another cell may give the answer, which the user can change.

## Cost

One question for each camp whose name has a comma or a slash.

## Test

`untidy::tests::two_camps_in_a_cell_…` and `one_name_in_two_camps_…`, and "someone in two camps" and "changing one twin's teams" in `setup.test.js`.
