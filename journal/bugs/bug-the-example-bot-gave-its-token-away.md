# The example bot gave the token to whoever took a killed node's port

**Fixed.** Security. Found by a tester of the clients.

## How it showed

After `kill -9`, a listener on the old port got the token within a second, and could use it once the node was back.

## Cause

A killed node leaves `api.json`, and the bot trusted that.

## Fix

It first looks whether the folder is locked, as the command line does. docs/api.md says how.

## Cost

None.

## Tests

`technician::the_example_bot_sends_nothing_to_the_port_of_a_node_that_was_killed`

## Attempts to break it

A tester ran the first case again, and the listener got nothing.
The node was then killed and started eight times, with a listener on its old port. That got no connection, the node started each time, and each of eight pings had one answer.
