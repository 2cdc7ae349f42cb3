# A card named the router only for a moment

**Fixed.** Hang. Found by a test that failed on a loaded machine.

## How it showed

`someone_behind_nat_who_knows_nobody_is_invited_through_a_node_on_their_router` waited in vain for a card that named the router. With 24 copies on two cores, 13 of the first 95 runs hung. Someone behind NAT who knew nobody could not have been invited.

## Cause

A port of the router's bridge has a link-local IPv6 address and no IPv4, so the router's node sends a beacon there that says it lacks IPv4. That one arrives just after the bridge's own, by IPv4. A node goes by the last beacon, and only one by IPv4 shows that its sender is the router. The test passed by looking in the second or two before the port's address could be used.

## Fix

While a card keeps coming by IPv4 from an address on it other than the first, the node is not told of its beacons by IPv6 (`Crowd::is_echo`).

## Cost

If such a neighbour's IPv4 stops and its card stays the same, its link-local address is learnt only after a beacon's life: 18 s in a small crowd. Someone on the link who forges its beacons by IPv4 can prolong that. A router with so many addresses that its card omits the inside one is not helped.

## Tests

`a_card_keeps_naming_a_router_whose_bridge_port_speaks_ipv6`, in `crates/tidewater/tests/networks/relays.rs`. Without the fix it failed three times of three. With it, both tests passed 72 times of 72, with 24 copies on two cores.

## Attempts to break it

None yet.
