# A late message kept the others of its epoch for twice their time

**Partly fixed.** Leak. I1175. Found by an outside test.

## How it showed

With `keep` at 240 s, a member wrote just after being cut off, and was back after 270 s. The others could read a message from before the split for 547 s.

## Cause

Any message that came late began its shelf's time again, in case its sender had been [pushed an old epoch](bug-pushed-epoch-erases-early.md). That did not tell one that was written late from one that was only long on its way.

## Fix

One that was written within a span of the shelf's first needs no more time. Its sender's clock says so, and counts only if an expiring message of theirs has shown in this run that it is not slow.

To believe every clock would mend the rest, but a liar could then have a saved message erased early, by ageing an epoch by as much as its victim's clock is slow. To erase a shelf in parts would keep its key all the same, and tallies would list what nobody can give. So it stays open for a sender who has been silent, or whose clock is slow.

## Cost

32 bytes of memory for each sender. That liar's trick works on someone whose clock is set back after it was seen to be right.

## Tests

`expiry::a_message_that_was_written_in_time_and_comes_late_keeps_no_other_beyond_its_time`, and the attack `expiry::a_slow_clock_does_not_help_to_have_a_message_erased_early`. What is open: `expiry::known_issue_a_silent_members_late_message_keeps_no_other_beyond_its_time`.
