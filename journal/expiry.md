# Expiry: erasing without a clock that anyone can trust

## The problem

A busy group adds most of a gigabyte a day to every member's disk, and a stolen device gives all that it was ever owed. So a group may
choose a time. But wall clocks on this mesh are often wrong, members get one message days apart, and anti-entropy exists to undo exactly
the difference that erasing makes. The options below were weighed on paper, and only the chosen ones were built.

## What is erased, and on whose terms

- **The time is in the epoch's header**, and the gate wants it equal to the ledger's. A message so keeps the terms that it was written on.
  Had the ledger's present setting governed all messages, one stolen device could erase months of history everywhere with one update. The price is that
  choosing a time frees no space at once.
- **A shelf goes as a whole**, since its messages share a key. That needs epochs of bounded age, so such a group commits every three
  thirty-seconds of its time, also when it is silent.
- A sender must not seal under an epoch that the others have erased. A timestamp in the header would tell, but a node with a wrong clock would then
  commit before each of its messages. So a node goes by its own commits, or [asks the author](bugs/bug-an-old-commit-was-passed-on-as-new.md), and otherwise commits before it writes.
  Two devices that come out of a drawer together were the case that ruled out "new when entered".

## Whose clock

| counted from | why not |
|---|---|
| the sender's wall clock | One wrong clock erases its messages everywhere at once. |
| a peer's word that a shelf is old | The same, and a liar can stop the repair of fresh messages. |
| this node's wall clock | A device that starts in 1970 and then finds a GPS fix erases all that it holds. |
| running time, or two members' wall clocks where both agree | Chosen at first. But clocks that are set together [erased saved messages on every node](bugs/bug-setting-the-clocks-erased-saved-messages.md). |
| **running time alone** | Chosen. A device that is off at night keeps everything twice as long, but late is no loss. |

Counting from the first message, and not the last, keeps a removed member from holding a shelf open with a trickle.

## Anti-entropy

| an erased shelf is | what follows |
|---|---|
| taken out of the tallies | Members who were off at night erase hours after the rest. For all that time each hello would start a listing down to the oldest shelf: 430 KB for a week at the stated rate. |
| below a horizon that hellos carry | Height is no measure of age: a branch of a small side stays low. A horizon by time is a clock again. |
| listed for good, and adopted by whoever lacks it | A liar's tombstone hides a shelf that others still hold, and the list never ends. |
| **left in the tallies, and out of the lists** | Chosen. Members who held the same stay equal whenever each erases, so expiry sends nothing at all. |

Someone who was away for longer than the time then differs for good. What is left at the end of a peer's list is written off, for that peer alone, so
a lie hides only the liar's own shelves. That costs one whole listing for each pair, in each direction, once.

## What the tests found

- The page kept the last message in its line for screen readers after it had left the conversation.
- The rows that make a send safe to retry hold a hash of the text, against which a thief can try guesses. They now go with the message.
  The event that quotes twins had the texts themselves, and now has none if they are to expire.

## Where it stops

- A reader who missed expired messages can't tell that from a gap that will be filled. It is given that sender's next ones *ahead*, under the mark, until it has run for the time that they were kept.
- The disk does not quite stop growing. Each epoch leaves two events and a tombstone, and each join or removal a roster: by arithmetic about 10 MB a day in a group of 500.
- The database's file does not shrink. Its free pages are used again.
- [The threat model](../docs/threat-model.md) lists what erasing does not reach.

## The forecast

It is of the free space, not of the folder, since logs and maps fill a disk too. It goes by running time for the same reason as expiry does, keeps a day of samples across
restarts, and warns a week ahead. In a test with a disk that fills only by day, the warning comes six to eight days before it is full. A large file that is copied
in raises a false alarm for up to a day.
