# A test of the drill failed now and then, because its port was taken

**Fixed.** Wrong answer, of a test. Found by a run of the tests.

## How it showed

On a busy machine, `the_first_machine_gets_the_others_histories` failed after 300 s with "can't use TCP port 41983".

## Cause

It asked the system for a free port, let that go, and then listened there. Any connection could be given the port meanwhile.

## Fix

The port is one below those that the system hands out.

## Cost

None.

## Tests

That test and its two neighbours, whose assertions are unchanged. Nothing forces the race.

## Attempts to break it

None yet.
