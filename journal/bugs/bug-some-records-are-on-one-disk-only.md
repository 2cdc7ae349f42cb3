# Some records are on one disk only

**Partly fixed.** K10. Loss. Found by a reading of the documents, the tests and the journal.

## How it shows

ICS 214 marks, retry keys of updates, an officer's list of people and up to 3 h of read marks go with a lost disk. So do blocks, acceptances and deletions that had reached no trustee. Print the log at the end of each shift.

## Likely cause

No other node is given them, or not at once.

## Fix

ICS 214 marks are the one kind that the user can't work out again. They now go into the keepsake, each with its time, so that an old copy undoes nothing. A copy has room for the latest 300 or so.

In a group whose messages expire a mark must not have its message's ID, against which a text can be guessed, since a trustee's copy outlasts the expiry. There it has the message's place: its epoch, sender and number.
That says nothing of the text, and gives the ID again once the message is back. It is longer, so fewer fit.

The people whom an officer has enrolled are in no register, so their IDs, names and roles take the room that is left.

## What is left

| | why |
|---|---|
| Marks on notices | A notice is named by its cursor, and is itself only on that disk |
| Decisions that had reached no trustee | With nobody in reach there is no second disk. To refuse a block until there is would be worse |
| Read marks of the last hours | They are paced to 5 bytes a second. Their loss shows messages as unread, and hides nothing |
| The list from an officer's kit | It can have thousands, and the kit and the charter's register have it too |
| Retry keys of refreshes and replacements, and of some joins | See below |

**Retry keys.** Two runs that made the same update under different keys left the same bytes on all other disks, so a wiped node could not tell a retry from a new request.
A keepsake does not mend that. It travels apart from the update, so either can outlast the disk alone. If the key does, a retried removal is called done though nobody has it, which is worse than doing it twice.
Only a tag inside the signed update would do, as a message has. [What is signed can't gain a field](../migrations.md), so that seemed to take new kinds of update.

But the signature has room. Its nonce is a hash of a secret and the text, and that secret can follow from the retry key too. It verifies as before, and an update's ID does not cover it. Its signer finds it again by signing each of its equal updates once more.
That is built for a name and the settings, where a repeat undid a later choice, and an old time to keep could erase messages. It holds once the ledger is back, and until that update is folded into a summary.

A removal lists its requests, so a keyed request's ID now follows from its key, and a retry finds that in the ledger.

We thought that neither carried over to the rest, but the two together do. A join has the key in its signature, and its requests' IDs follow from the key, so a retry finds it and gives the same answer.
A founding has it too, and is looked for among the groups that have come back.

A join that is asked for while the node listens may be signed later, outside its command, and has no tag. One that is retried just after a restore, before the ledger is back, is a new request: in the test's story it stays `pending`. A refresh is no update, and to repeat one does no harm.

## Cost

A mark causes three copies, 10 s later at the soonest, and within the keepsake's pace.

## Tests

`keepsakes::the_marks_for_the_activity_log_outlast_a_wipe_and_a_restore`, `keepsakes::an_officers_list_of_those_whom_it_has_enrolled_outlasts_a_wipe`, `keepsakes::marks_outlast_a_wipe_in_a_group_whose_messages_expire`, and `keepsakes::the_retry_key_of_a_choice_outlasts_a_wipe`, which was the known issue. `keepsakes::the_retry_key_of_a_removal_outlasts_the_disk`. `settings_backups::the_retry_key_of_a_join_outlasts_the_disk` and `…_of_a_founding_outlasts_a_wipe`. What is left: `settings_backups::known_issue_a_join_that_is_retried_before_the_ledger_is_back_is_recognised`.
