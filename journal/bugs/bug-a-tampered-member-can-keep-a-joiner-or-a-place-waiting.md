# A tampered member can keep a joiner or a place waiting

**Open.** K82. Hang. Found by a reading of the documents, the tests and the journal.

## How it shows

It can commit on stale heads, give false labels, end sweeps, or fill disks with spare keys. Remove it.

## Likely cause

A joiner is not waited for, and members' word about the network is believed.

## What was tried

A node refused a head that lacks a standing member whom its own lists. The joiner then stayed in, and the 14 tests of `forks`, `heals` and `newcomers` passed. But `commits::a_commit_on_stale_heads_cuts_off_nobody_who_has_joined_since` failed, since it demands that the higher head is entered.

It was taken back. By reasoning, the winner would no longer be a maximum: two honest sides that have each added someone would refuse each other's heads, and only a further commit could join them. That is a risk to every heal, against a member who can remove the joiner outright.
Nothing was tried against false labels, ended sweeps or spare keys.

## Test

`limits::known_issue_a_member_who_outbids_every_commit_holds_up_no_join`. Since the fix of R10 the joiner misses no message: `limits::a_member_who_commits_on_stale_heads_keeps_no_joiner_from_reading`.
