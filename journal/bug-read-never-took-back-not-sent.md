# `tidewater read` never took back its word that a message was not sent

**Fixed.** Wrong answer. Found by a tester of the clients.

## How it showed

A removed member was restored from a backup in which a message waited, and went on without its holders. The message became `unsent`, and `sent` once they were back. `read` ended for good with "NOT SENT".

## Cause

It passed over every `delivery` event but the one that says `unsent`.

## Fix

It prints the message again, with "IT HAD GONE OUT AFTER ALL". That takes both events, so a `read --after` that begins between them prints neither line.

## Cost

None.

## Tests

`a_message_that_was_called_unsent_is_put_right_once_if_it_had_gone_out` in `cli/chat.rs`.

## Attempts to break it

None yet.
