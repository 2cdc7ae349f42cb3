# A message that was sent anew twice is unsent again after a restore

**Open.** I502. Wrong answer. Found by an outside check of a record of requests under faults.

## How it shows

A message becomes unsent, and a backup is made. It is sent anew, becomes unsent again, and is saved at the next try. After the restore it is offered as unsent, and sending it shows it twice.

## Likely cause

Each new ID follows from the last, and the restored node knows the message only by the one that never went out.

## Attempts

None. Each could follow from the first.

## Test

The case `restores/message_sent_anew_twice_is_unsent_again`.
