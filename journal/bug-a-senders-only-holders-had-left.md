# After a lost disk, a sender was shown out of order if the holders of its last message had left

**Partly fixed.** Wrong answer. Found by a tester of the core.

## How it showed

On real processes, in 6 runs of 6. A message was saved on two members while its third reader was off. The two left, or the sender removed them. The sender was wiped or restored, and wrote at once, with nobody to pass over.
The reader was shown the new message, and then the old. The holders were off for 15 s, or only 0.3 s away. A sender who had deleted the group and was invited again needed no lost disk.

## Cause

One list said both who may know of a forgotten removal, and who is asked for the sender's own messages. Someone who has left knows of no such removal, but may hold a message.

## Fix

A node in doubt also asks the former members whose seats ended after its last message that has come back, its backup, and its first join. That message names all before it, so nobody earlier matters.
One who is silent is given up like a member after a plain restart, since a saved message has a second holder. Two or more are named, and waited for until the user passes them over. Their answers raise no questions about removals.

Where the sender goes on without the holder, the reader can now tell, if that holder's seat had ended: the old message is sealed for someone whose removal the new one's epoch has. It gives the old one as *late*.

**Still open.** A wiped node looks for such people only in the four stretches before the ledger's summary, and there only for those who left or whom it had removed. Beyond that, and with a single holder who is away, the message is late and not in the inbox.
The dates must agree too, so under a clock that was set back it is then [shown out of order](bug-order-when-no-holder-is-in-reach.md).

A leave could instead name the messages that its author holds. That would spare the tap in most cases, but needs a new format and up to 500 numbers in each leave.

## Cost

After a lost disk, a former member who is gone costs up to 20 s, and two cost one tap. That is only for those who went since the node last wrote: for a wiped member who has never written, all since its join, with at most 64 from before the summary. One who answers can hold it up until it is passed over. A plain restart waits for none of them.

## Tests

`former_holders::` has leavers, the removed, a summary that hides them, a deleted group, a single holder and the tap. All of those failed before. Two more show who is not waited for.
What is left: `former_holders::known_issue_a_single_one_who_is_away_leaves_no_disorder_although_the_clock_was_set_back`.

## Attempts to break it

A tester ran the first case ten times on real processes, and 17 others on who is waited for. All went as is said here.
