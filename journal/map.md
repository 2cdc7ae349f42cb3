# Where is everyone?

A position was text on one message. Nobody could see where a team was without asking, and nothing reached ATAK or a GPS receiver.

## A location is no message

Forty people who each send a position every 30 s make 38,000 messages in a shift. Each would be synced twice, receipted, tallied, kept for good, and fetched in order by whoever had been away, ahead of the orders.
So a *fix* is only pushed, and each reader keeps one for each member. The push promises nothing, so the sender repeats its last every fourth gap, with its age. That is also how it crosses a healed split.

A marker is the opposite: it must not be lost, and the log wants it. It is a message, so corrections move it.

## The last fix of someone who is missing

The repeats end with their author. So a lead who was cut off while a responder moved, and whose link came back after that device had died, kept the old place for good, though every other member had the new one.
Fetching had been left out because it "would add a digest to every hello". That was the wrong thing to save: this is the case that a map is for.

| option | |
|---|---|
| Holders repeat a silent author's fix, with Trickle's suppression | A new timer, minutes of delay, and traffic for a day after each shift. A push goes to a whole roster, so later joiners would get it |
| Ask when the map is opened | The only holder may be gone by then, and exports and the ATAK feed would need it too |
| A digest in the hello | Changes every hello of every group, also where nobody shares |
| Keep the sealed fix, and fetch its epoch | Keys of epochs without messages are erased within minutes |
| **An offer beside the hello, only from a node that holds a fix** | No timer: a peer who has not confirmed counts as not told, so the rounds are the retries |

None but the last was built. What it took:

- **A signature over the plaintext,** so that a fix can be checked without its epoch. It moved inside the ciphertext, since guesses at a place could be tried against it.
- **Its readers.** A holder keeps the epoch's roster, one row for all fixes that share it, and hands the fix only to those. The batch is sealed under the holder's head, so an identity key alone does not open it.
- **An order across runs.** A push is of the moment, so the last to come had won. A handed one may be from before a restart. The count now goes on from run to run, and a wiped author is handed its own last.
  Ordering by age was rejected: after a restart an age is by the wall clock.
- **Joiners in the ring.** The next in the ring may have joined after the fix. The rule that finds elders for messages finds them for fixes.
- **Word of hiding is handed on too,** or a holder who had missed it would put its author back on others' maps.

A location that had not been sent was kept off the disk on purpose, and a restart dropped it. It now has a row until it is sent.
Mail carries no fixes, so camps that only have a courier still don't see each other's members.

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
