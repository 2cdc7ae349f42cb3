# After two restores, a member never got its own acknowledgement back

**Fixed.** I308. Wrong answer. Found by an outside check of a record of requests under faults.

## How it showed

B acknowledged A's order, was removed, and was restored. A was then restored from a backup that had B's answer, and B was added again.
B's app had the order as unanswered, while A's roll call had B as acknowledged.

## Cause

A had noted B's request to say all again, and held the answers while B had no seat. That debt went with A's disk. B did not ask twice,
and A's own request made B say only what B had.

## Fix

When a partner notes the request of a node that has lost a disk, that node owes them all answers too (`Debts::on_request_noted`).
To owe them at the start would have bypassed the pace of requests, of which a whole group may be owed one at once.

## Cost

After a lost disk, one more exchange of `Words` with each partner.

## Tests

`latest_answers::a_restored_giver_who_was_out_gets_its_answer_back_from_a_sender_who_is_restored_meanwhile`.
