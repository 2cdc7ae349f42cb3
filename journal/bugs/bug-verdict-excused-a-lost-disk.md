# The verdict excused a node that had lost its disk whenever its witness was out of reach

**Fixed.** Wrong answer, of the checker. Found by the review of cd740aa.

## How it showed

Of 3,000 scenarios around one lost disk, none failed the verdict. In 677 of them a removed member read what was sent after the sender had applied the removal.

## Cause

A new life answered for a removal only once a member who knew of it had been in reach. The promise has no such exception.

## Fix

It answers for as long as any member holds the removal, with the two counted exceptions of [the format](../../scenarios/FORMAT.md#the-verdict). The drill passes over only the destroyed, and in the end those
out of reach, and writes each such call in the history. Order is judged across lives too, for what a member in reach held. [The verdict](../../crates/tidewater-verdict/README.md) has the readings.

## Cost

The history has a new command, `pass_over`, and the report a new count, `passed_over`.

## Tests

The verdict's `removal::a_new_life_answers_for_a_removal_as_long_as_any_member_holds_it`, whose stories the old verdict was asserted to pass, and the four tests after it.

## Attempts to break it

A second reader held it against the format. It excused [a holder who had not been passed over](bug-removal-outlived-a-witness-who-was-passed-over.md), and no longer does.
