# A message was "on their device" without its file

**Fixed.** A1, A9. Wrong answer. Found by an outside test of the app.

## How it showed

In a new group of colleagues nobody fetched a photo, and its sender saw that it had reached all. A large file stayed out of the mail, and neither end was told.

## Cause

Only a group that its user had touched fetched unasked, though a colleague's needs no accepting. A roll call went by the message alone.

## Fix

Every group but a request fetches. A roll call also asks after the file, and by mail goes by the files that an inventory asks for. Writing and loading mail both give `files_left_out`.

An inventory does not ask for the file of a marked message, so by mail that is still taken to have come.

## Cost

A colleague's groups can use room for files unopened, within the cap. A roll call of a file takes two more frames for each reader. A large file has reached only its keepers and those who opened it.

## Tests

In `sending`: `a_colleagues_new_group_gets_its_files_before_anyone_has_opened_it` and `a_message_has_reached_only_those_who_have_its_file`. `mailed::mail_says_at_both_ends_that_a_large_file_stays_behind_and_that_has_reached_nobody`.
