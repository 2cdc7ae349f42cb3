# Anyone with your card could have your node call any address for good

**Partly fixed.** K47. Security. Found by a reading of the documents, the tests and the journal.

## How it showed

A stranger put a node in a group with a made-up person, whose card had somebody else's address, and went away. A quarter of an hour later the node was still sending handshakes there.

## Cause

A node takes part in a request as in any group, and a group never gives up on a member.

## Fix

The node tells its transport whom only requests name. Such a person is called for five minutes after the last sign of them, and then only at an address from which a handshake has come. It is one rule, in `transport::patience`, below every knock, sweep and search.
A card, a beacon, new addresses, a datagram of theirs, mail for them as a carrier, or accepting the group ends the rest.

The node may be the last to hold a message for that person. It then calls again for five minutes whenever the silence has doubled: nine times in the first day, and once in the second.

Never to call for a request was ruled out by reasoning: a group whose inviter has gone would not form until someone tapped.

## Cost

Two members who have never met, hear no beacon of each other and have both not accepted, find each other late, or after a tap or a start. A stranger who stays can name new addresses again and again, and each start gives five more minutes.

## Tests

`limits::a_stranger_with_a_card_cannot_have_a_node_keep_calling_any_address`, `limits::to_accept_a_request_has_its_members_called_again`, `limits::a_message_in_a_request_that_nobody_accepts_reaches_a_member_who_was_long_away`.

## What is left

Anyone on a gate's Wi-Fi can fill it from 25 addresses, since its guests need no credential. No test shows that.
