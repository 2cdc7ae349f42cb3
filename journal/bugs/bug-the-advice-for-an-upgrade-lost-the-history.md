# The advice for a refused folder could cost a group its history

**Partly fixed.** Loss. Found by a tester of the operator's tools.

## How it showed

By reading. The message and the field guide said to move `store/` away, and that the node fills up from the other members. Nodes of two formats can't talk, so in an upgrade everyone does that, and nobody has anything to give.

## Cause

The advice was written for one node among others that keep their data.

## Fix

Both now say what is left behind, to save the messages with the old program first, and to keep the folder. [There is still no migration](bug-upgrade-ended-the-event-log.md), so the saved messages can't be put back.

## Cost

None.

## Tests

`formats::a_folder_of_an_earlier_format_is_refused_untouched_and_the_advice_works` demands the warning.

## Attempts to break it

A tester followed the advice with 700 messages, on real processes, with one program standing for both versions. It held.

## The refusal itself

K11 is no bug. The first release wrote format 8, so no user has an older folder, and the promise is that another format's folder is left untouched. The test above compares its files before and after.
