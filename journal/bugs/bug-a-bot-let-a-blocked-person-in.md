# The example bot accepted any group for its user, even a blocked person's

**Fixed.** Security. Found by a tester of the clients.

## How it showed

On real processes, a stranger invited a node that ran `ping_bot.py`, and wrote `!ping`. The answer accepted the group, whose orders then rang. Someone who was blocked could do so too, in a group that the user had left.

## Cause

The bot did not look at `is_request`. And a send accepted a seat that was to be declined at the next sweep.

## Fix

The bot is silent in a request. A send in a seat that is being declined is refused with `not_a_member`.

## Cost

A bot's groups have to be accepted, unless a colleague made the invitation.

## Tests

`requests::to_write_does_not_accept_a_seat_from_someone_who_is_blocked`, `technician::the_example_bot_answers_a_ping_once`

## Attempts to break it

On real processes a tester pinged the bot 60 times from a stranger or from someone who was blocked, also in a deleted group, after a restore and between kills. It never answered, and it answered 10 of 10 in an accepted group.
All 2,554 sends that raced the blocked person's invitations were refused.
