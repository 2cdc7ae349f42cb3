# A message that landed out of view was marked read unseen

**Fixed.** Wrong answer. Found by a tester of the clients.

## How it showed

The user wrote 15 lines during a split. After the heal the other side's message landed above them, was not called late, and was marked read with the next one.
The same befell a message that had the same clock as the answers of 15 others.

## Cause

Only unread messages raised the mark that decides what is late, so the user's own did not. And whatever was within one tick of the mark counted as in view, however many lines that was.

## Fix

What the user writes raises the mark, though not what comes back after a lost disk. The page tells the node of each message that lands above what is in view, which is then late.
One that has more than 40 read entries below it is late in any case, since the page may not hold it.

## Cost

The index is built again once. More messages are called late, and have to be seen.

## Tests

The first two in `web/tests/unread.test.js`, `what_lands_above_the_users_own_lines_is_late_unless_those_have_only_come_back` and `what_lands_above_a_crowds_answers_is_late_although_all_have_one_clock`.

## Attempts to break it

A tester ran both first cases again in a browser. Then a message landed out of view while the page was hidden, under the list of members, at the list of groups, and as the user wrote. Each time it was called late, or came into view.
