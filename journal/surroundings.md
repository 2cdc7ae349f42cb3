# Surroundings

## The problem

Nodes guessed their places from delays, though a real device can read much of that. And a reading of the driver against Linux's manuals found four things
that the drill can't show. Nothing here has run on a radio: the tests use veth links in network namespaces, and made-up answers of nl80211.

## What a node is told

| | from | why so |
|---|---|---|
| TTL, hop limit | `IP_RECVTTL`, `IPV6_RECVHOPLIMIT` | It is right where a netmask is not: OLSR routes within one mask, and Babel gives each host a /32. A /32 is taken as no word |
| Time in the socket | `SO_TIMESTAMPNS` | A span, so the core needs no second clock. The stamp is by the wall clock, so a span longer than the time since the socket was last empty is dropped |
| Site label | `--site`, or else the BSSID | Only a client's BSSID counts. An ad hoc or 802.11s mesh has one name across all its thin links |

The BSSID is asked for every five seconds, and only on a machine with Wi-Fi. Listening for nl80211's events would be quicker, but could not have been tested.
Running `iw` would need that program on every device. `--subnet` exists since the drill's processes advertise an address that no interface has.

None of this changes what the default layer does.

## Datagrams that wait for ARP

Each is charged to the socket's one send buffer for up to three seconds. In a namespace, datagrams for 100 absent neighbours filled it, and the next one to a live peer failed.

| option | |
|---|---|
| A larger buffer | It is capped by `wmem_max`, often at 426 kB |
| A second socket for doubtful addresses | It needs the same port, and so `SO_REUSEPORT`, which also splits what comes in |
| Waiting for ARP's failure on the error queue | It comes after the three seconds in which the buffer fills |
| **Keep half of the buffer** for other subnets, and for neighbours who answer | Chosen. `poll` says for free whether half is taken, and is asked only for a doubtful neighbour |

A neighbour who has never been heard still competes with the absent for the first half. The broadcasts themselves are for the network layer to spare: the drill counts them as `vain_addresses`.

Without `IP_RECVERR`, Linux reports a datagram that a queue or a full table of neighbours has dropped as sent. With it, every ICMP error waits on the socket and fails the next
call, whoever that is for. So the driver wakes for those, drops them unread, and tries a failed send once more.

## The first address on a card

Others take it for the node's subnet. Without a default route the lowest number led, which was the field guide's 192.168.4.1 on every pocket node. Containers' bridges and hotspots
are of the same kind. Two signs now put an address last: it is the first host of a private subnet, or the node is access point or serves phones there.
Either alone can be wrong, since a phone may be served on the mesh and someone has the mesh's first address, so they are ranked and nothing is left off the card.
Leading with the address through which peers answer was turned down: each change of a card is news in every group, and a node on a NAT router must lead with its outside.
A default route still wins, also one through the phone.

## Link-local addresses on disk

The stored form has no scope. Storing it would have been wrong too, since an interface's number changes when it is plugged in again. So the driver sends to an address
without a scope on each link, and the answer brings the scope. **That alone did not pass the test:** an address that only a beacon had named was never stored, since a handshake
at the one address that is known counted as no news. Now a link-local one always does.
