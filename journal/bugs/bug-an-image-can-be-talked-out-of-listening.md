# An image can be talked out of listening

**Open.** K27. Security. Found by a reading of the documents, the tests and the journal.

## How it shows

In a group of over 37, one member's forged claim does that. So does a witness whose first page takes over a minute, or 60% loss.

## Likely cause

A listener believes claims about who is missing, and other listeners' pools.

## Test

`overlay::known_issue_a_removed_member_cannot_talk_an_image_out_of_waiting_for_a_large_group`.

## What was tried

A listener in a large group who had heard fewer than four members was made to wait 20 s, where it waits 4 s. The test's message then did not leak in its ten seconds, and 113 tests of restarts, crowds and images passed.
It was taken out. Every restart in a camp of up to four would have missed the ten seconds, and an image that is cut off for 21 s leaks all the same, as K24.

Without the forged pool nothing leaked in those ten seconds either. But to distrust only pools gains nothing, by reasoning: the liar can say that the rest are missing, as an honest member does in a true split, where the node has to send.
The slow first page and the 60% loss were not tried.
