# A handover was never saved if its sharer was removed just after it

**Fixed.** I401. Hang. Found by an outside test of fixes.

## How it showed

A relief got a handover of someone else's photos, and removed its sharer without cause. It stayed `sent`, with most photos on one member's disk.

## Cause

[The fix of I100](bug-a-saved-handover-does-not-save-its-files.md). Members fetched only a removed person's own files for them, and nobody else tells onlookers of quoted ones.
The other way round, `KeepQuoted` counted from a sharer who had been removed for cause, who could so fill its share with files of no message.

## Fix

Members fetch a handover's files for someone who is out without cause, and take no `KeepQuoted` from anyone who is out for cause.

## Cost

A handover stays `sent` if its sharer is removed for cause before onlookers that it needs were told of its files.

## Tests

The case `heirs/removed_sharers_handover_is_never_saved`, and `shifts::onlookers_take_more_files_from_a_removed_sharer_only_if_that_was_without_cause`.
