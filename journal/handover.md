# What does a joiner get of the past?

A relief shift joined a group and saw nothing: no standing instructions, and none of the day's orders. An epoch's key would give them all of it, withdrawn words too, and could not be taken back or limited to some hours.

## Sharing some hours

| option | for | against |
|---|---|---|
| Give the epochs' keys | Anti-entropy does the rest | Opens withdrawn words, and whatever else is sealed under those epochs, even later. The door would have an exception |
| The sharer copies the texts | Simple | The sharer can put any words in anyone's mouth |
| **Quotes: each message as it was signed, with its own key** | The author is checked, and the key opens nothing else | About 170 bytes a message, and a signature to check |

Only the third was built.

- **Two layers, and no new kind of file.** The first plan withheld the file's key from other members. Then labels, keepers and *saved* would each have needed a case for a file without a key. Instead the quotes are sealed once for the joiners, and that is an ordinary file.
- **No rows for quotes.** They are opened from the file, and a page of 200 is checked at each look. So expiry and deletion have nothing more to erase. The exception is the key of a quoted file, which has to be fetchable after a restart.
- **Which clock says "the last eight hours"?** By arrival alone, a sharer who has just lost a disk would share all of history. By the author's clock alone, an old message from a fast clock would go too. Both have to agree, and the sharer is told how many stay behind for that. The price is that a device whose clock is hours slow is left out.
- **A sharer that has just started is refused,** as is one with a message waiting. It may lack a withdrawal that everyone else has, or hold its own unsealed.

## Corrections that the sharer never saw

One camp cancels an order while the other shares it. The cancellation's epoch does not list the joiner, so they never get it. Any holder tells them, with a hash of the author and the ID.
The first plan named both IDs, and had the joiner mark a quote if it lacked the second. But then a member could outdate another's order by "correcting" it, through honest holders. With the author in the hash, that comes to nothing.

## The brief

It is a message, and holders take turns to repeat it for joiners. In the ledger it would reach joiners by itself, but the ledger is never erased, and is shown to people who are out.

- A replaced pin counts as withdrawn. At first it was shared and forwarded like any message, though taking it down is the only way to take it back.
- A copy has its text in the extension, so that search, the log and programs of the last release see no repeat.
- A pin names up to 16 earlier ones, and not only those that are current. Otherwise a joiner who has the first of three, from another camp, keeps it beside the third for good.
- Turns go by a hash, as for a commit, and not by seniority in a place. With a hundred sites, a hundred seniors would each send a copy. In a group of 40, one join and three refreshes made one copy.
