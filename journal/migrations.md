# Migrations

How does a release open the folders of the one before?

## The problem

One number stood for the whole disk format, in `store/header` and in the `Stamp` row, and any other was refused. It had gone from 1 to 8, and the last step cost its users every group and message.
Nearly all coming work changes a row. Four things made a naive migration dangerous:

| trap | how it was known |
|---|---|
| The header's inode and time of change are how a copy is told. Writing it again puts the node in doubt | Three real nodes, one of them off: a message took 2 s after a plain restart, and had not come after 60 s once the header was rewritten with the same bytes |
| A row that did not decode read as absent. A doubt would end in silence, and a ledger be erased | Reading `Records::get` and `Group::open` |
| IDs and signatures cover a struct as it is encoded again, so what is signed can't gain a field | Reading |
| The one kept folder was opened as a copy, and could be renewed by a variable | Reading |

## The choices

**Where the version is.** In the stamp alone. The header keeps 8, and now only says how the files are laid out. Release 0.1.0 already refuses a stamp that is not 8, so it needed no change to refuse a new folder.
The version is read before any other row, from the stamp's first bytes, so a later release may change the rest.

**When steps run.**

| option | why not |
|---|---|
| A command of its own | Somebody forgets it, and a service restarts in a loop |
| Lazily, with a version in each row | A byte more in every row, every old type kept in the running code, and no moment at which the upgrade is known to have worked |
| A new store beside the old, then a rename | Twice the space, and new files are a copy by the store's own test |
| **In `Node::open`, in the first sync** | Chosen. A sync is already all or nothing, and nothing is sent before it. The price is that a step's writes are in memory at once, so messages and events are never rewritten |

The loading shares that sync. So a step that leaves a row unreadable fails before anything is kept, and the old program still runs on the folder.

**A row that won't decode.** The store authenticates every page, so this is always a bug of ours.

| option | outcome |
|---|---|
| Log it, and go on | It still reads as absent |
| Return a `Result` from every read | Some 150 call sites, most of which could only pass it up |
| Leave only that group out | Its loading has written by then, and a member's hello would load it again as a new one. Not built |
| **Tell the disk, which fails** | Chosen: `Disk::on_unreadable`. A failed disk already keeps nothing, sends nothing and says why. A simulated disk panics, so every test looks for such rows |

The price was that one bad row stopped the node, [until the next opening left its group out](bugs/bug-one-row-that-wont-decode-stops-the-whole-node.md). Events are the exception: nothing is decided by an old one, so it is logged, left on the disk and passed over.
A ledger whose rows decode and make no sense is still fetched anew, since a stranger may have made it. During an upgrade it fails the start instead, since no member would have a good one.

That rule made a harmless thing dangerous. The node's own rows are kept under a group ID of zeros, and a stranger's hello about that group had them loaded as a group's.
They used to read as absent, and would now have stopped the node. Such a hello is now dropped.

## The tests

All are in `crates/tidewater/tests/nodes/upgrades.rs` and `formats.rs`. The frozen folders take 1.3 MB.

- A checked-out folder is a copy, and in doubt. So the tests put the new files' mark into its rows, and it then passes for the original. One test leaves that out.
- The store's model of a power cut follows a real start, and every prefix of its writes is opened: it has the old rows exactly, or the new stamp.
- Release 0.1.0's own program writes fresh folders, which are upgraded in place. `scripts/released.sh` builds it unoptimised, in 75 s on eight busy cores and 7 minutes of processor time.

What went wrong: the first frozen team had no folded ledger, though it had 80 updates. A member had just been stopped, and a group that seems split folds only every 200. A test now checks that the folders hold what they are said to.

## A peer of another version

Release 0.1.0 ignores an opening of another version, but sends its own, with the same handshake. So its author can be read from it, for one key agreement. Going by the source address would be cheaper, and would name the wrong person after a move.
The version's byte is not authenticated: anyone can replay a member's opening or beacon with another. So the claim counts only while that member has been tried, does not answer, and has not been heard since.
