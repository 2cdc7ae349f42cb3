# A newcomer on lossy links waits 17 s to write

**Open.** K105. Lateness. Found by a reading of the documents, the tests and the journal.

## How it shows

That is in a group of up to 37. Roamers' messages have also taken 90 s in a split.

## Likely cause

A newcomer must hear every member first. The roamers' wait, on field 5500020, is not traced.

## Test

`slowness::known_issue_a_newcomer_on_lossy_links_has_its_message_saved_in_ten_seconds` is expected to fail. At 30% loss in bursts and 150 ms each way, that took over 10 s on 4 of the first 12 seeds, and up to 17. At 60 ms it was 1 of 24. The roamers have no test.
