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
An image that nothing gives away may seal for the removed too, so the reader needs a second sign. Either the dates agree, or the new run's first message names one of the old run, which had then ended. That needs no clock.

**Still open.** A wiped node looks for such people only in the four stretches before the ledger's summary, and there only for those who left or whom it had removed. Beyond that, and with a single holder who is away, the message is late and not in the inbox.
If nothing of its run is known to the reader, and the clock was set back, it is [shown out of order](bug-order-when-no-holder-is-in-reach.md): the reader then has just what it would have from such an image, whose message is the newer.

To wait for a single holder until the user passes it over was tried, and undone. It mended the case, but a restored node then sent nothing without a tap whenever one person whom it had lately removed was off,
and `lost_disks::a_restored_sender_that_is_all_alone_seals_nothing_for_someone_whom_it_had_removed` missed its ten seconds.

A leave could instead name the messages that its author holds. That would spare the tap in most cases, but needs a new format and up to 500 numbers in each leave.

## Cost

After a lost disk, a former member who is gone costs up to 20 s, and two cost one tap. That is only for those who went since the node last wrote: for a wiped member who has never written, all since its join, with at most 64 from before the summary. One who answers can hold it up until it is passed over. A plain restart waits for none of them.

## Tests

`former_holders::` has leavers, the removed, a summary that hides them, a deleted group, a single holder and the tap. All of those failed before. Two more show who is not waited for.
`a_single_one_who_is_away_leaves_no_disorder_although_the_clock_was_set_back` was the known issue. So was `a_former_holder_who_is_away_and_alone_has_a_whole_run_leaves_no_disorder`.

## Attempts to break it

A tester ran the first case ten times on real processes, and 17 others on who is waited for. All went as is said here. Another set the sender's clock back an hour at its wipe or restore, with the single holder off. The old message was given as late in 5 runs of 5, and shown out of order in 5 of 5 by the program before the fix.

## Narrowed since

A sender who gives up a single former holder now [says so in its envelopes](bug-order-when-no-holder-is-in-reach.md), so the old message is late whatever the clock says, and its test is plain.

To wait only for a single one who has *left* was built, and [undone too](bug-a-wiped-node-waited-for-one-leaver.md).
The message is still not in the inbox: `former_holders::known_issue_a_message_that_only_a_former_holder_has_enters_the_inbox`.

## Built, and not merged: a silent message names it

When someone goes out while a message is unsaved, its sender writes a silent one. The members who stay hold that, and it names the first, so a wiped sender's next message follows both. [The patch](../two-trials-of-lost-disks.patch) has it, and needs no new format.

| story | the reader has the old message |
|---|---|
| The holder leaves, or is removed, and the sender is then wiped | **in its inbox, in order** |
| The sender is wiped, and the holder then leaves | late, as before |
| The holder never comes back | not at all, and the next is in its inbox within the hour, as before |

So it mends both expected failures, and not the bug: the sender has to run when its holder goes. Only a leave that names what its author holds would cover the second row, and a removal can't.
It also wrote three silent messages in that short story, and would do so in any group where someone leaves amid talk. Three tests of `former_holders` failed on those.
