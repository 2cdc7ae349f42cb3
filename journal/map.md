# Where is everyone?

A position was text on one message. Nobody could see where a team was without asking, and nothing reached ATAK or a GPS receiver.

## A location is no message

Forty people who each send a position every 30 s make 38,000 messages in a shift. Each would be synced twice, receipted, tallied, kept for good, and fetched in order by whoever had been away, ahead of the orders.
So a *fix* is only pushed, and each reader keeps one for each member. The push promises nothing, so the sender repeats its last every fourth gap, with its age. That is also how it crosses a healed split.
Fetching the missed ones was not built. It would show a member whose device died during a split, and would add a digest to every hello.

A marker is the opposite: it must not be lost, and the log wants it. It is a message, so corrections move it.

## It leaves with nobody looking

A message is sent by someone who can see the members. A fix may leave a phone that has just woken beside someone who was removed while it slept.

| option | |
|---|---|
| Wait as a message does | After a sleep a message does not wait at all, and after a start one tap releases it |
| Notice a sleep, by a late timer | Timers are minutes apart here, so a short sleep is missed. Quicker ones would wake a quiet node |
| **Ask three members for their ledger's digest before each fix** | One rule for a start, a sleep and a split. Six small frames, beside one copy for each member |

The first answer is not enough, since the removed member can give it. So a fix waits for all three, or for two seconds.

Simulated, 48 members at four sites behind links of 250 kbit/s with 5% loss all shared. On nine seeds the p99 of text was 144 to 146 ms without fixes, and 144 to 150 with them.

## Drawing

MapLibre needs WebGL, a worker from a blob, and 423 KB. Leaflet with protomaps-leaflet draws on a canvas, and is loaded only when a map is opened. Leaflet writes three fixed strings as markup, which the page forbids.
Patching it would have to be done again at each update, so the page has a policy that lets those strings through, and no other.

## ATAK

The feed is a command and not a part of the node, so a node that has none pays nothing, and ending the command ends it. Multicast would publish the positions, so it is TLS with a client's certificate.
One authority signs the server and the client, as TAK servers have it.
