# A log can lack a join

**Fixed.** C12. Wrong answer. Found by an outside test of the clients.

## How it shows

A station that was cut off while someone came and went logs only the departure. Use another station's log.

## Cause

`ledger/book/news.rs` reported joins from the final seats, and removals from each update.

## Fix

It also reports a join that held, and whose seat has ended in the same change. A station that catches up by a summary has neither update, and logs neither.

## Tests

`seats::a_member_who_was_cut_off_while_someone_came_and_went_is_told_of_both`, and the case `log/log_lacks_joins`.
