# A replaced brief in a handover held again once its replacement had expired

**Fixed.** I332. Wrong answer. Found by an outside test of the clients.

## How it showed

The quote was no longer outdated, and could be forwarded and passed on.

## Cause

An expiring pin erased the word that it had replaced another, unless the log had that one. A quote is in no log.

## Fix

That word stays for as long as the wordless copy that ends the older pin, which is kept as long as that.

## Cost

One row, which a copy from under 0.2.0 lacked. Now [the copy itself is looked at](../passing-on.md), and an upgrade lists those from the log. [Other ends had the same fault](bug-a-handover-outlived-what-had-ended-its-quote.md).

## Tests

The cases `heirs/replaced_brief_holds_again_in_a_handover` and `upgrades/handed_brief_stays_replaced`.
