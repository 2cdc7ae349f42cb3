# A lying member could keep a restarted node from sending until its user acted

**Fixed.** Hang. Found by a developer.

## How it showed

A member answered a node that had just started, said that it held later messages of that node's, and never gave them. The node named it, and sent nothing until it was passed over or removed.

## Cause

A node [gets its own messages back before it writes](bug-a-restored-sender-wrote-before-it-had-its-old-messages.md), and the claim to hold some needed no proof. An image that was put back hears the same from an honest member behind a jam.

## Fix

A node that knows of no loss has the member show the signed part of one such message, with the header that ties it to this group. That goes ahead of all backlog, and is never put off as *busy*.
A genuine one that the disk lacks puts the node in doubt, where it waits without limit. With none it goes on after 20 s, which is what any member has to answer a start, or after three minutes where the links are bad.

## Cost

Two new frames. A liar still holds up a start for that time. An image whose holder answers, and then can't get one short urgent frame through in it, is no longer held back.

## Tests

`stalling::a_member_who_lies_about_a_nodes_messages_holds_up_no_plain_restart` failed before, and passes. `stalling::a_member_who_shows_a_message_that_a_node_has_here_or_in_another_group_holds_up_no_restart`,
`stalling::an_image_waits_as_long_as_it_takes_for_a_member_who_shows_a_message_that_it_lacks`, `stalling::a_member_shows_a_message_to_its_sender_who_asks_for_a_proof`.

## Attempts to break it

A second reader broke it with [a long message on a thin link](bug-a-slow-holder-was-taken-for-a-liar.md), which is mended. A stranger who asked for 20 proofs a second in a group of its own did not hold up another group.
