# Six bounds dropped things in silence

**Fixed.** Wrong answer. found by going through every bound.

Of invitations to 100 groups, 64 cross a box. A roll call has 5 of 69 sleepers as missing whose mail shows the message. A handover's reader is not told of a withdrawal after 64 handovers, or after 1,000 corrections. The 257th spare key is not heeded. And 500 accepted groups push a block out of the keepsake.

## Cause

Each was a bound on memory or work that cut a list, and nothing came back to the rest.

## Fix

See [the table](../bounds.md#what-each-bound-does-when-it-is-reached).

## Test

`crowds::invitations_to_a_hundred_groups_all_cross_a_box`, `crowds::a_roll_call_has_all_of_seventy_sleepers_whose_mail_shows_the_message`, the last two in `handed_ends.rs`, `spare_keys::a_key_is_heeded_however_many_others_the_group_has` and `keepsake::groups_that_were_only_accepted_push_out_no_block_and_no_deletion`.
