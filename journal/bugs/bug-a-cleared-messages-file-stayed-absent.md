# Small files stayed absent after their messages were cleared

**Fixed.** I307. Lateness. Found by an outside check of a record of requests under faults.

## How it showed

Four small files came marked, and were cleared on a late witness's word. 40 s later, 4 to 11 of their 20 copies were still `absent`.

## Cause

A marked message's file is not fetched unasked. Files were looked over again when the ledger changed, and each half hour, but not when an appeal took a mark off.

## Fix

That has them looked over too.

## Cost

One walk over the group's files for each page that is cleared.

## Tests

`sending::a_small_file_comes_unasked_once_its_message_is_cleared`.
