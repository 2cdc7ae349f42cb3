# The journal's words

The glossary once had these words too. The journal's entries and some of the code still use them. [Today's glossary](../ARCHITECTURE.md#words) has the rest.

| word | means |
|---|---|
| update, starter | Something that a member asked for: a join, a removal or a refresh of keys; and that member. |
| backfill, stretch | Fetching what came before the summary that a node began at; and the part of that which is fetched at one time. |
| admin, claimant | One of the members who alone add and remove, if a group has chosen some; and a member who says that they are gone. |
| listed, cleared | Having a seat that stands, which gives a place in epochs and in gossip; and being trusted too: written to, believed, and unrationed. |
| sound, doubted, hold | Of a join that a node trusts; listed and not cleared; and the update by which a cleared member has such people wait outside. |
| unfounded | Cleared only by someone's own tap, and by no line of sound joins from the founding. Each newcomer is asked about such members once. |
| other side, merge request | What people who were removed without cause have signed, and no member vouches for; and those updates, while a user is asked about them. |
| strike, allegation | A removal by a former member, which a later joiner can't vouch for; and one that a node has only been shown, and asks about. |
| waiting list, tap, cause | Guests who are held or doubted because their inviter was removed without having seen them; one user's yes to them all; and the word, in a removal, that its person can't be trusted, which keeps their guests off the list. |
| gossip, rumour, round | Saying hello to a few neighbours: at once along a spanning tree, for news that had to be fetched; and at leisure along a ring, for the rest. |
| lead | A peer who seems to have something that this node lacks. |
| late, leftover | Given to the reader outside the inbox, because later ones have been shown; and a draft that is found waiting at a start, which an earlier life may have sealed. |
| inquiry, attestation, gateway | A listener's signed question to other places; a member's signed word that it has nothing to tell; and the member abroad to whom a head sends its place's. |
| advance, assent | Two members' word on the head, by which a returner talks while a long ledger is coming; and a peer's word that it has nobody in that head out. |
| doubt, unheard, pass over | A node's knowing that it has lost part of its memory; those whose own answer it then waits for; and its user's word to go on without them. |
| settings backup, backup holder, papers | What a user has accepted, blocked, deleted and read, sealed; a colleague who holds it for them; and what an identity file has beside the secret. |
| copy, image | A data folder that has been put back as new files, which the node can tell; and a whole disk, which only a member can. |
| push, range, duty | News on its way down a tree; the readers who get one copy between them; and those to whom its receiver is to pass it on. |
| ring, heap | The members of a place by seniority, each of whom greets the next; and a tree of them, for news that had to be fetched. |
| place, label, head, trunk | Members with no thin link between them; the number of the claim that says so; their senior who answers, and sends to other places; and an edge in the tree of places. |
| sounding, survey, muster, sweep | A probe of six bytes that needs no session; one member's soundings to see who is near; and to see who is *unheard*; and every member's soundings of those. |
| sleeper, host | A member whose card says that it is mostly asleep, as a phone is; and the one member who serves it. |
| deputy, bad relay | The second in a place who answers; and a relay or head who is passed by because its readers have had to fetch. |
| bridge, thread | The head of another place, with whom a head keeps in step; and a pair that is the only link across a split. |
| lonely, follow | Of a member who hears hardly anyone; and to ask a peer for all its news, as such a member does. |
| relay | A member who passes on a push. In `net`, any node that forwards sealed datagrams between two who can't hear each other. |
| beacon, contact | A card, multicast on the local link. And a node that this one calls, because it was given its card, so that it can be found through it. |
| failure detector | What decides, from missed acks, whether a peer is *up*, *suspect* or *down*. |
| way, toll, brake | The links to one place; how long they have been overloaded; and the rests between datagrams that follow from that, and from a queue. |
| claim | A member's word that it is in a better head, which runs out unless repeated. On the map, a member's word on who is in which place. |
| leaf, serial | A member's public key in one group; and the number that each refresh raises, and that epochs list. |
| door, proof | The one way out for a read key: sealed to a listed member's leaf. And an epoch's header and roster with such a key. |
| rebase | To move to the winner. It is the same step as a join or a catch-up. |
| age | The time for which a node has run since something happened. It is saved with each sync, and no clock changes it. |
| expiry | The erasing of messages after a time that their group has chosen. Each node counts only the time for which it has run. |
| slice, outline | Some events that follow each other in the log; and a few bytes about them, by which a search passes them over. |
| shelf, tally | The messages held for one epoch; and a count and digest of a set of messages. |
| pin, handover, quote | A message that is a group's brief; earlier messages that a member shares with joiners; and one of those, with its own key. |
| term, claim, promise | The message for whose time a file is to be kept; each such message, to its holder; and that holder's stored word to keep it for a handover. |
| steward | A member who was sent all that a handover quotes, and can give its key to a replacement. |
| end, mark | A message that replaces another or takes it off the map; and a hash that says so to whoever can't read it. *The mark* is also `after_removal`. |
| fix, marker | Where a member is, of which only the last is kept and handed on; and a message whose position is on the map. |
| twins | Different messages that one sender signed under one number. Anti-entropy brings both to every reader, which names the sender. |
| ration, room | What one author may have a node write; more than that is delayed. And what all groups that the user has not touched may take of it together. |
| put away | Of a declined request whose messages someone may need: kept on the disk, and loaded only now and then. |
| ticket | A link to the app that is good for one run, at a port that others could take. |
| organisation, officer, certificate | A key that is kept offline; someone whom it lets sign in its name; and their word on a person's name and role. |
| notice, revocation, ruling | What they tell all nodes about a lost device; the notice that shuts it out; and one by the key itself, which takes back an officer's. |
| bootstrap peer | The peer from whom a node took a whole ledger that it could not check. |
| puppet, wronged, warrant | Whom a lost device let in after its loss; whom it put out; and the notice that lets one of those take back a seat. |
| record, date, witness | The removal of a revoked key; the ledger's heads at its loss, which that carries; and a member who was there to note them. |
| suspect | A lost device's guest whose join no witness has dated. In the failure detector, a peer who may be down. |
| replacement, successor key | A new key for the same person; and that key once a group has confirmed it. |
| bundle, letter, slot, label | A piece of mail; what is sealed in it; its key, sealed for one reader; and what it is filed under. |
| carrier, bag, stick | A box or a courier, who holds bundles for others; all that it holds; and bundles as a file. |
| goods, mail key, inventory | Read keys, messages and files in a letter; the key in a leaf to which they are sealed; and a member's list of what it has. |
| split, heal | The mesh falling into parts that can't reach each other; and their coming together. |
