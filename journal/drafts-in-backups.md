# Drafts in backups

## The problem

A backup can hold a message that was still waiting. Since then the device may have sent it, called it unsent, or been wiped and written the opposite. The node sealed it all the same, and placed it among its other lives' messages by wall clocks.
Five bugs came of that, and four known issues were left after their patches. In the worst, "cross" was shown after "do not cross".

## The options

| | |
|---|---|
| Send it, and place it by clocks | What there was. A clock that is set back defeats it, and a draft that its user had been told was unsent went out |
| Drop it | It may be the last copy of a saved message |
| Ask, and seal it under its old number | A reader with the first sealing would be spared a double. But by the time of the tap the chain has moved on, and if a message that the draft now follows waits for that number, no reader can show either. Not built |
| **Ask, and send a new message** | Chosen. It goes last, which is when its user sent it |

It keeps the state `unsent`, which already meant "not going out, unless it turns out to have gone". So clients of the first release, the verdict and the outside check need no change. A draft whose seat has ended is offered in the same way.

The new message's retry tag follows from the draft's ID. That makes the tap safe to repeat, and a backup that is put back twice finds the message among those that come back, and offers nothing.

## One draft is not asked about

If a later message comes back that waits for the draft's number, the draft had been sent, and only its copies are missing. To hand it back would leave a gap for good, and all that its sender ever writes would be marked as ahead.
So it is sealed under its old number at the end of the listening, before anything can follow it. The chain gives its place, and no clock.

## What went

The flag by which a leftover went by its date, the reader's rule for it, the sender's tables of other lives' clocks and runs, and the search for runs that follow a run. Disk format 11 drops their rows.

## What it costs

A tap. And if its user passes over every holder of a draft that had gone out, and sends it again, readers get it twice.

## A retry after passing over

The check of the promises found a related double. A client retried a send after a restore, its user passed over both holders, and every reader was shown one ID twice.
To look up every ID would add a random read and write to each showing. So for a day after such a doubt the sender marks its messages, in the place of the old flag, and only for those does a reader search its log.
