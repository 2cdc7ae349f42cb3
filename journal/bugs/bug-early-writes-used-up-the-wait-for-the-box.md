# Early writes used up the wait for the box

**Fixed.** L1. Security. Found by an outside test of the fixes to mail, copies and answers.

## How it showed

A sleeper in six groups had messages to leave in five, and its last visit had been cut short. On a round trip of 300 ms it sealed in the sixth 4 s after waking, and read that group's removal at 6.7 s. The removed member read the message.

## Cause

[The fix of Q3](bug-visits-that-never-got-to-write.md) wrote for some groups before it read for the rest, while the 4 s ran on. Those were for all groups together, so with twenty the reading alone outlasted them, also before that fix.

## The first fix

Q3's fix is taken back: nothing is handed in until every group has been read for, which `Visit::go_on` asserts. The 4 s begin anew with each group, in `Visitor::poll`.

To stop the clock while writing, or to read first where a message waits, would still hand in mail before a revocation in another group's had been read.

It left the wait ending if one group's mail took over 4 s, and after 4 s in all once a message had waited through a wake. Those limits were there for progress.

## The second fix

Once the box has answered, the wait has no limit of its own. It ends when the reading does, or the visit. Progress comes from the reading, in `node/mail/fetching.rs`:

- One request lists up to 128 groups, and one fetches from as many bundles.
- What has come of a bundle outlasts a sleep. A visit asks for 4 KB first, and doubles that, so each wake gains something.
- An answer that a sleep has cut off is taken when it comes. On a thin link that is [all that a short wake gains](bug-short-wakes-read-a-box-slowly.md).
- Bundles of files are fetched after the wait. The disk's cursor stays before them.
- Only what lay there at the first listing is waited for.

A limit that only a member's news renews was weighed, and not built: the removed person could outlast it with junk.

## Cost

`List`, `Get` and their answers change on the wire. A large bundle takes four more round trips. A slow, flooded or tampered box holds up a waking node's messages, also those for members in reach, until `mail forget`. Wakes of under three round trips gain nothing.

## Tests

`wakes::nothing_is_sealed_before_the_box_has_been_read_for_every_group`, `wakes::nothing_is_handed_in_before_the_box_has_been_read_for_every_group`, and the case `mail/early_write_uses_up_the_wait`.
For the second fix, `wakes::a_message_that_has_waited_through_a_wake_still_waits_for_all_of_the_box`, and the last two plain ones in `wakes`.
