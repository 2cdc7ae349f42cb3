# Giving up an expired message kept earlier ones, which were there, out of the inbox

**Fixed.** Wrong answer. Found by a reviewer who was trying to break another fix.

## How it showed

A group turned expiry on and off twice, the second time with a shorter time. A reader who was wiped, or had been away, held the messages from between the two.
They stayed *ahead* for good, or were given as *late*. That was over one random run in seven of those that change the time often.

## Cause

They waited behind the first gap. [The second was given up](bug-turning-expiry-off-left-a-sender-ahead.md) sooner, and all that lay before it then counted as past.

## Fix

Before a gap is given up, so is each one before it that a message here waits behind, in the order of their dates. That pauses while the disk has to catch up.

## Cost

One more row for each message while it waits. An earlier gap may be given up before its own time, but what it lacks would have been late in any case.

## Tests

`expired_gaps::messages_between_two_gaps_are_shown_although_the_second_is_given_up_first` and `expired_gaps::thousands_of_messages_between_two_gaps_are_shown_and_those_of_an_earlier_run` fail without the fix.
The 80 random runs that first showed it pass now, and so do 800 new ones. The pause was tried once, with a lower limit on what is unsynced.

## Attempts to break it

A second reader ran 200 random histories with four choices of expiry, splits, pauses and power cuts, and then wiped a reader in half of them and cut its power six times. Every message that was kept for good was shown in its turn.
By reading, a liar can't keep that loop going, since each turn takes one waiting message or one gap away.
