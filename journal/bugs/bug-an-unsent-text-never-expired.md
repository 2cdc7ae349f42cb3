# The text of an unsent message never expired

**Fixed.** Security. Found by a tester of the core.

## How it showed

In a group that kept messages for a minute, a member wrote before it heard that it had been removed. The message was called `unsent`, and its text was still in the events 200 s later.

## Cause

Messages are erased by the shelf. One that was never sealed is on none, and its text stayed in the event that accepted it.

## Fix

It gets a term of its own on the disk, as long as a shelf's, from when it is called unsent. Then that event goes, with the rows that are about the message.

## Cost

No `expired` event tells of it, since that names an epoch. A message that still waits is not erased, however long it waits, since it may yet go out.

## Tests

`expiry::the_text_of_an_unsent_message_expires_too` failed before.

## Attempts to break it

On real processes a tester left 20 urgent orders unsent, and in a second case restarted their writer and invited it again. The texts went from the events and from the app, no pin was left, and a retry key was refused.
