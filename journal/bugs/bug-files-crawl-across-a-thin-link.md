# Files crawl across a thin link

**Open.** I580. Lateness. Found by a record of real processes under load and faults.

## How it shows

When runs on thin links ended, 48 files were unfetched or unsaved. Ten real nodes at two sites showed the like, with 128 kbit/s each way, a minute and a half of load and faults, and 3.3 MB in some 50 files.
After 35 s of quiet, 47 copies of small files were still `fetching`, and ten messages with files unsaved. In a second run of that seed, after 150 s, it was 31 and eleven.

A third run was watched, on a very busy machine. The copies that were `fetching` or `sought` fell from 43 to 18 in 330 s, and never stopped falling for long. The bytes that each site held grew by 14 kbit/s, while the link carried 45 to 130 kbit/s in both directions together, and dropped nothing after the first half minute.
After ten minutes every member had every saved small file, and large ones were still coming. Two messages with files were still unsaved, and were not traced.
So those files are late. None was seen to be stuck, but the run was not followed until the last had come.

## Likely cause

The pace of files allows a queue of 12.5 ms, or 15% of a round trip, and one of its own datagrams takes 30 to 40 ms on such a link. So whenever two meet, a stream slows, down to one datagram in up to 2 s. That is from reading.
Simulated, with ten senders and no loss, files get 0.26 of the link. Text takes 0.02, and 0.57 stays free.
A sender's small files have two turns, so one of 8 bytes waits for those of 30 KB before it. What the rest of the real link carried was not traced.

## Attempts

None. The queue that is allowed would have to grow with a datagram's time on the link, and [text pays for that](../files.md#giving-way-to-text).

## Test

`links::known_issue_files_get_half_of_what_text_leaves_of_a_link_of_128_kbit`.
