# A member who has missed thousands of updates agrees late

**Partly fixed.** Lateness. Found by a reader of the documents.

## How it showed

Two members of three renamed their group every few seconds, while the third was off. Each figure is from one simulated run, with no loss.

| updates missed | link | agreed after |
|---|---|---|
| 2,000 | 256 kbit/s | 28 s |
| 5,000 | perfect | under 3 s |
| 20,000 | perfect | 3 to 10 s |
| 50,000 | perfect | 10 to 30 s |
| 100,000 | perfect | 30 to 120 s |

In the runs on a perfect link, a new message was shown to it within 3 s all the same.

## Cause

It skips the epochs between, but not the updates. A member believes no summary, so it checks all that lead from its own ledger to the epoch's before it enters that. Those have to cross the link. What takes the time on a perfect link was not traced.

## Fix

It enters the epoch and seals [on two members' word](../coming-back.md#talking-before-the-ledger-has-come), if it knows two who are in reach. Believing a summary would [let a removed thief draw any member away](bug-a-past-that-no-disk-has.md#what-was-tried).

## Cost

None.

## Tests

`past::a_member_who_missed_two_thousand_updates_agrees_in_ten_seconds_on_a_thin_radio`.

## Attempts to break it

None yet.
