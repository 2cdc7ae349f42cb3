# Four small untruths in the clients

**Fixed.** Wrong answer. Found by a tester of the clients.

## How it showed

1. A message that was cleared of its mark stayed hidden on an open page.
2. `tidewater read` printed an unsent message like any other, and its roll call waited for answers.
3. `PUT /v1/groups/{group}/keep` with `{}` turned expiry off.
4. The page took a refusal to bring people back for success.

## Cause

1. The mark was not among the things for which a row is drawn again.
2. `read` passed over `delivery` events, and a roll call took a message with no epoch for one that had yet to be sealed.
3. A missing field was read as null.
4. That refusal comes in an answer of 200.

## Fix

The row is drawn again. `read` prints a line that says "NOT SENT", and the roll call has everyone under `left_out`. `keep_s` is required. The dialog stays open with the reason.

## Cost

None.

## Tests

The last two in `web/tests/trouble.test.js`, `app::a_message_that_was_never_sent_does_not_read_like_one_that_was` and `app::expiry_is_not_turned_off_by_a_body_that_names_no_time`.

## Attempts to break it

A tester broke the second with a restore: [`read` never took its word back](bug-read-never-took-back-not-sent.md). The third gave way to [the body `[null]`](bug-seven-more-untruths-in-the-clients.md). Both are fixed.
