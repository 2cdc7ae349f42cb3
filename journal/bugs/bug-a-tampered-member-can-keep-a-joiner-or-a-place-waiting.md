# A tampered member can keep a joiner or a place waiting

**Open.** K82. Hang. Found by a reading of the documents, the tests and the journal.

## How it shows

It can commit on stale heads, give false labels, end sweeps, or fill disks with spare keys. Remove it.

## Likely cause

A joiner is not waited for, and members' word about the network is believed.

## Test

`limits::known_issue_a_member_who_outbids_every_commit_holds_up_no_join`. Since the fix of R10 the joiner misses no message: `limits::a_member_who_commits_on_stale_heads_keeps_no_joiner_from_reading`.
