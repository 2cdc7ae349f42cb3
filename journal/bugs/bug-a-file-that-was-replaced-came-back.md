# A file that was replaced came back

**Fixed.** I22. Wrong answer. Found by an outside test of the clients.

## How it showed

A wrong file was replaced by a correction with the right one. After a correction of the caption, `fetch`, a handover and a forward all gave the wrong one.

## Cause

Each went to the original for a correction's file.

## Fix

`files::bearers` has the one rule: a version with no file has that of the latest version that has brought one here, by itself or in a handover. The file routes, roll calls, forwards and handovers all ask it. If that version expires before an earlier one, there is no file.

A file that was replaced under 0.2.0 had no such row, and no migration reads messages. A group writes it as it is first loaded after the upgrade, and so does the opening of a handover.

## Cost

That first start reads each file's entry. (At first the review did this, at 16 files in 10 ms, and the wrong file was given meanwhile.) Where the bearer's file was enclosed in a handover, only the sharer vouches for it. The file's route says so with `is_sharers_word`, for any later correction too, and so do the app and `fetch`.

## Tests

The cases `heirs/replaced_file_comes_back`, `heirs/later_correction_names_the_sharers_word`, `upgrades/replaced_file_is_given_just_after_the_upgrade` and `upgrades/file_replaced_before_the_upgrade`.
