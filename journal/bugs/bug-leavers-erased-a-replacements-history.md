# Leavers erased the history that a replacement was owed

**Fixed.** Q1. Loss. Found by an outside test of the core, on real processes.

## How it showed

Of three holders one lost its device, and two left and deleted the group. The replacement was then confirmed, and got nothing.

## Cause

The rule for copies took a revoked reader for none.

## Fix

One counts as a reader until it has an heir, in groups of its organisation (`accounts::stake_of_revoked`).

The same kind, by reading: reliefs counted as a file's keepers though their handover would expire before the file. They now count only if it is kept as long.

## Cost

If a lost device is never replaced, and fewer than three readers stay, hidden copies stay until they expire.

## Tests

`replacements::leavers_keep_what_a_lost_device_was_owed_for_its_replacement`, `shifts::a_lasting_file_is_not_left_to_reliefs_whose_handover_expires`, and the case `heirs/leavers_erase_a_replacements_history`.
