# Ages

## The problem

Six features each had their own idea of how old a thing is, and five went by the wall clock. One start with a slow clock erased every mail key. A clock that was ahead
emptied a carrier's bag. A draft was given a shorter life by comparing two runs' clocks. Expiry alone counted running time, but for each group, and saved it only at its own looks, so runs of nine minutes never counted.

## Options

| | for | against |
|---|---|---|
| The wall clock, where a clock that is behind adds nothing | Keys go on time on a device that is mostly off | A clock that is ahead looks just like time spent off, and still destroys |
| The wall clock, once members agree with it | The same | [Clocks that are put right together](expiry.md) agree, and mail is for those who have no member in reach |
| An age that each row keeps and rewrites | No shared state | A write for each thing at each save |
| **One count of running time for the disk, and each thing keeps the reading at which it was new** | One row of under 30 bytes, in a sync that happens anyway, once a second at most | Time spent off never counts |

The last is `age.rs`. A clean stop syncs, and so saves it. An idle node that ends in a crash would lose its whole run, so while it holds a shelf that expires or a bundle it asks for a lazy sync whenever a quarter of the run is unsaved, between 10 s and 10 min.
That takes the place of the urgent sync at each of expiry's looks, and a node that chats never gets there.

Running time is the *least* that has passed. That is the safe side for "old enough to erase", and the wrong one for "this draft is younger than that setting". So only a draft or a choice of this run can shorten a message's life.

A phone learns of its time asleep only when it is back at its box. Until then the wall clock says how much that can be at most, and new ages begin so much later. If the box never confirms it, they last that much longer.

## Every use of the wall clock that erases, drops or forgets

| | now |
|---|---|
| Shelves, gaps and unsent messages; mail keys; the bag; the time for which a giver can be contradicted; marks on repeats; how long a member has had a setting | An age |
| A draft of an earlier run, on an old disk | The clock may lengthen its life, and never shortens it |
| A name or admins chosen in an earlier run, on an old disk | The clock, unless that has gone back. It erases nothing |
| Members' last positions, and a share of one's own | Either clock, as before. A position is owed to nobody, and an old one that passes for new is the worse fault |
| The wear of an epoch, the daily refresh, an inventory's freshness | Either clock, as before. A wrong one costs a commit or some bytes |
| The diary of lost devices | It has to compare with an officer's date, and has its own record of when the node ran. Two looks at "in the last 28 days" still go by the clock, and erase nothing |
| The API, the index, the program | Nothing is erased by it. A certificate that seems out of date is replaced only when the user pairs a phone or renews a gate |

## Mail keys

A key lived for the shortest time that its group had *ever* chosen, and only mail or the daily refresh drew another. Now the limit is today's setting and the shelves that are still here, and a member who is abreast draws one before half of that has passed.
A first try replaced the whole leaf each time, as mail had. A read key that was on its way to the old leaf was then lost, which an attack test showed. So the leaf keeps its other secret, and a node also tries its first and its last such leaf. To leave the revision out of what the door binds would have done it too, and changed the wire.
Never to erase the latest key would have cost no traffic, but a copied stick would then open for a day in a group that keeps messages for an hour.

## What it costs

- **Secrecy.** A stolen device that runs an hour a day has mail keys from 24 times as far back as before, up to the 256 that it keeps. It already kept messages that much longer. At the upgrade each key's age, and each bundle's, begins at zero.
- A stick with messages of a short time opens for longer at a reader who never held one of those, and has drawn a key since the time was raised.
- An "unable" to an order that is kept for good is kept for good, with its reason. It takes two commits, as a correction does.
- A draft that waits over a restart on an old disk is kept for as long as it was written for, though the group had chosen less.
- **Traffic.** A group whose messages expire has a new leaf every 4 s at most, idle or not, unless its time is under 8 s for each member. Then each member has two in that time: 17 a second for 500 members and one minute. These are worked out, not measured.
