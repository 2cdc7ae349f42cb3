# The gate and the desk

A browser has no UDP, and runs our code only from an origin that it trusts. So a node in a phone needs someone to carry its datagrams, and someone to give it the app.
Whoever gives it the app can take its keys. Boxes stand unattended in camps, so the two jobs have two names and two keys.
Except where a test is named, the options below were weighed on paper.

## Where a guest may send

A box is often the camp's router too, with DNS, a metrics collector and an admin port.

| option | why not, or why |
|---|---|
| Only port 4747 | A node takes another if that is busy, and NAT gives it any |
| Only the box's subnets | Other camps are beyond them, and the printer is within |
| Addresses on signed cards | Anyone can sign a card that names a service |
| Whoever has sent to the guest first | Nobody could be called, and a source can be forged |
| Datagrams that look like ours | Sealed ones look like anything |
| **The gate asks the address whether it is a node** | Nodes already answer a sealed datagram of no session with four bytes, so the wire did not change. An echo does not pass. It costs one round trip at first, and 26 bytes in five minutes |

The box's own other ports, loopback, multicast and ports below 1024 are not even asked. Proofs belong to the lent port, so a phone that wakes has them still.

On loopback, in a debug build on a busy machine, a round trip to the box's node took 0.53 ms through the gate and 0.23 ms without (medians of 400), and a new line 4.7 ms.

A pass from the desk, without which a gate would refuse a guest, was left out. Every box would have to check it, and a stranger on the Wi-Fi can mostly send to the mesh without a gate.

## One name in every camp

Avahi, and libraries like it, defend a name: a second box on the link would rename itself. Ours are shared records, so the responder is our own, on `simple-dns`.
A test in namespaces finds two camps' gates by one name. The browsers in the tests are told the address, so **no browser has yet resolved these names by itself.**

## Renewal

The authority's key is gone, so a renewal is a new authority, and phones come to the desk over weeks.

| option | why not, or why |
|---|---|
| Boxes switch at once | Every phone that has not come is cut off |
| Boxes switch when the old one ends | It rests on their clocks, and newcomers would install two authorities |
| **The gate gets a new name, and boxes answer to both** | A phone dials the name in the app that it has, and gets a new app only once it trusts the new authority |

The app's name stays, and with it the storage. So any box can found a new desk, and the desk's key needs no backup.

## Enrolment

The phone calls three times with one code: to show its owner the name, to be certified, and to be added. With one call its groups would get a card with no name or certificate.
The desk adds only to groups that it is in, for the reason in [rosters](rosters.md#giving-it-again), and leaves the rest in the same `joins.csv`.
At first an enrolled phone could take the next person's code, and so had both people's groups. A card with another name is now refused.
The roster's column is "Phone only", since "Phone" holds numbers in most.

## Mail from a phone that is hardly awake

In the simulator, with phones that are awake for three seconds by turns, all 18 runs failed.
We blamed the failure detector: a node wrote mail only for members whom it had found to be down, and after a sleep it still believed them up. With that mended, all 18 still failed.
The trace showed the other cause. Between two visits a node wrote only for groups that it had written for on the last, so one that had just been joined or accepted waited a minute.
With only that mended, 6 of the 18 fail, and with both none. So a sleeper now goes by whom it has just heard, and others take a sleeper to be away.
A sleeper who hears a member that stays on writes nothing, or each phone that woke in a large group would write for all the others.
Chromium then showed that hearing is not enough: on waking it hands over what its old line had received, from a member who had since been switched off. So its messages must be saved too.
