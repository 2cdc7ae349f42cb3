# A shift that removes the old one at once misses an open SOS

**Open.** I760. Loss. Found by reading, while [the brief's loss](bug-a-quick-new-shift-never-got-the-brief.md) was mended.

## How it shows

A new shift removes all who have an open SOS before any has passed it on, and is never shown it. The same goes for the brief if only mail joins the two shifts.

## Cause

Someone who is out can seal nothing. It says the brief straight to a member, but no SOS, and mail has no form for that.

## Attempts

None. An SOS could go the same way, but has no place to say that only a former member vouches for it, and would ring everyone on that word.

## Test

`passed_briefs::known_issue_a_hasty_shift_is_shown_an_open_sos`.
