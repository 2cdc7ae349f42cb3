# Photos that three disks held stayed unsaved

**Fixed.** Wrong answer. Found by a test of limits on real processes.

## How it showed

One of three was off while 200 photos were sent, and had them all seconds after returning. 128 to 174 became `saved`, and the rest after up to half an hour.

## Cause

A reader refuses to keep more than 128 of one sender's files that it has yet to fetch, and says so when it has them after all. That word was lost in two ways, and the sender's rest had grown fourfold with each try.

- The reader remembered 128 questions.
- It remembered one for each asker and file. The audit that its restart set off replaced the question for *saved*, whose nonce was then never answered. With the first cause gone, this one still left 270 of 400 unsaved.

## Fix

A question about a file that is not here waits on the disk, and goes with the file's entry. The word, `Come`, reopens each of the asker's questions about that file, under whatever nonce.
A receipt from someone who had lacked the message cuts the rest short too.

## Cost

A row for each such question, which no sync waits for.

## Test

`sending::hundreds_of_photos_are_saved_as_soon_as_a_member_who_was_off_has_them`.
