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

## A gate could be filled from 25 addresses

Its 200 ports went to whoever came first, eight for each address, and only a sleeper was turned out. On real processes the next phone was refused with 1013.
Now a full gate with no sleeper takes the latest port of the address with the most, if that has at least two more than the caller's. So the exchanges end, and a phone that is alone at its address is never cut off.
The port itself changes hands, since its number is bound until the old line has ended. Its limits and proofs begin anew.

The cost: in a full gate, phones behind one pocket router give way to addresses that have fewer, down to one.

The tests are `gate::a_phone_gets_into_a_gate_that_a_few_addresses_have_filled`, which failed before, and `guests::a_few_addresses_that_fill_the_gate_keep_out_no_phone_and_cannot_take_its_port`.

## What is left

Someone with 200 addresses: `guests::known_issue_a_stranger_with_an_address_for_each_port_keeps_out_no_phone`. A guest shows only a ticket of its own choosing, so those are the very input of 200 phones.
To prefer tickets that the gate has long known only makes the stranger come a day early, and then shuts out every newcomer.
A pass from the desk would tell them apart, and was not built: phones that are enrolled already have none. Nor would it keep a phone on the mesh. Whoever can hold 200 addresses on a link can also answer for the gate's name or address there.
