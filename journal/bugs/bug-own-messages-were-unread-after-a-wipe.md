# The user's own messages were unread after a wipe

**Fixed.** Wrong answer. I930. Found by `bench/crowded.py`, which checks the counts of a history that comes back.

## How it showed

Of 20,000 messages that a wiped node had written itself, 121 were counted as unread once it had them again.

## Cause

Pages of a history can overtake each other, so a message of one's own may be offered `ahead` before it is `accepted`. The index took all that came ahead for another's.

## Fix

It goes by the sender. Those that an index has counted already are read like any others.

## Test

`the_users_own_message_that_comes_back_ahead_of_its_turn_is_not_unread` in the API's index.
