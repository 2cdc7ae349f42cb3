# Files crawled once a node had waited for a core

**Fixed.** Lateness. I702. Found by tests on real processes, on a busy machine.

Eight files of 240 KB took a second on loopback, or else over 25 s. It was taken for K104, but has [three causes of its own](../stalls.md).

## Test

The link's `stalls::a_file_does_not_crawl_when_either_end_waits_for_a_core` and `stalls::a_file_does_not_crawl_when_stalls_show_in_no_stamp`.
