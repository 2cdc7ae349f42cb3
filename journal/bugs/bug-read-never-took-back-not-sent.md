# `tidewater read` never took back its word that a message was not sent

**Fixed.** Wrong answer. Found by a tester of the clients.

## How it showed

A removed member was restored from a backup in which a message waited, and went on without its holders. The message became `unsent`, and `sent` once they were back. `read` ended for good with "NOT SENT".

## Cause

It passed over every `delivery` event but the one that says `unsent`.

## Fix

It prints the message again, with "IT HAD GONE OUT AFTER ALL". A `read --after` that meets the end of an earlier wait looks up its beginning.

## Cost

Such a `read --after` reads the earlier log once.

## Tests

`a_message_that_was_called_unsent_is_put_right_once_if_it_had_gone_out` in `cli/chat.rs`, and `app::a_message_that_was_never_sent_does_not_read_like_one_that_was` for `--after`.

## Attempts to break it

On real processes a tester had 55 such messages in 6 runs, some with kills in between. `read` took back its word once for each, and so did `read --after`.
