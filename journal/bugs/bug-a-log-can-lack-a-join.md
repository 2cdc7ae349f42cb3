# A log can lack a join

**Open.** C12. Wrong answer. Found by an outside test of the clients.

## How it shows

A station that was cut off while someone came and went logs only the departure. Use another station's log.

## Likely cause

`ledger/book/news.rs` reports joins from the final seats, and removals from each update.

## Test

The case `log/log_lacks_joins`.
