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

Later `technician::people_from_a_csv_file_find_themselves_in_their_groups` failed once on a very busy machine, and then passed 60 times. Its output was not kept. It lets a reserved port go for a node, which a child that another test has just forked can still hold.
So those tests now start a node again while its port is taken, for up to 10 s. That this was the cause is a guess.
