# A group over 150 sites is slow

**Open.** K91. Lateness. Found by a reading of the documents, the tests and the journal.

## How it shows

Its p99 is [about 5 s](../city.md#trunks-among-many-places), and a root that is cut off costs up to 29 s.

## Likely cause

Messages cross the links between sites far too often.

## Test

`slowness::known_issue_a_group_over_150_sites_has_a_p99_of_a_second_while_a_hub_is_cut_off` is expected to fail. Its p99 is 2.6 and 4.1 s on two seeds.
