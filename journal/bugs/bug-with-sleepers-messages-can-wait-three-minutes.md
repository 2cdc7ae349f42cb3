# With sleepers, messages can wait three minutes

**Open.** K99. Lateness. Found by a reading of the documents, the tests and the journal.

## How it shows

That was 13 of 999 random scenarios in which half the members are [mostly asleep](../../crates/tidewater-drill/README.md#sleepers), and links or disks fail.

## Likely cause

Not traced. Seeds 770169, 770613, 770698, 770708, 770738 and 770796 showed it.

## Test

`slowness::known_issue_sleepers_agree_ten_seconds_after_all_have_woken` is expected to fail. It keeps the scenarios of 770169, 770698 and 770738, which agree after 17, 24 and 14 s. Of the others, 770613 and 770708 now hold, and 770796 is late by 0.05 s.
