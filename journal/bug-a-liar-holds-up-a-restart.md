# A lying member can keep a restarted node from sending until its user acts

**Open.** Hang.

## How it showed

A member answers a node that has just started, says that it holds later messages of that node's, and never gives them. The node names it, and sends nothing until it is passed over or removed.

## Cause

A node [gets its own messages back before it writes](bug-a-restored-sender-wrote-before-it-had-its-old-messages.md), and the claim to hold some needs no proof. An image that was put back hears the same from an honest member behind a jam.

## What was tried

Nothing yet. A limit on the wait would bring back the wrong order. The claim could carry the node's own signature on the last such message, which a liar can't make.

## Cost

None.

## Tests

`stalling::known_issue_a_member_who_lies_about_a_nodes_messages_holds_up_no_plain_restart`.

## Attempts to break it

None yet.
