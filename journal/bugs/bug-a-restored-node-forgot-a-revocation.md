# A restored node wrote to a revoked device

**Fixed.** Security. Found by a tester of the operator's tools.

## How it showed

Ben's backup was from before Ana's device was revoked. It was put back while the others were paused for 10 s. Their shared group waited, but his direct conversation with Ana heard its one other member, and the thief read what he wrote.

## Cause

The doubt after a lost disk is one group's, and waits for that group's members. A revocation is the organisation's, and nothing waited for those who hold it.

## Fix

An enrolled node that has lost its disk seals nothing, in any group, until each of its contacts and each enrolled member of its groups has shown the same notices as its own, or is revoked, or has been passed over.
Those are whom it tells of a notice, and hears one from. They are listed as unheard in every group, and the wait outlasts a restart. Those who have this node as their contact are now kept on the disk too.
One colleague would not do: it may be the thief, or have been away.

## Cost

After a lost disk, one absent colleague holds up all of an enrolled node's groups until a tap, and not only their own. In a large organisation that will be usual. A contact who is in none of its groups is shown by ID.
A wiped node has no contacts, so it waits only for the groups that it has been told of before it first writes. That is the known case of a witness of whom nobody in reach has heard.

## Tests

`forgotten_notices::it_writes_nothing_to_the_thief_in_a_direct_conversation_while_a_colleague_is_unheard`, after a restore and after a wipe, and with a colleague in reach who has not heard. The others in that file have the tap, and the time with everyone there.

## Attempts to break it

A tester restored or wiped a real node while those who held the notice were paused: also twice over, with a kill, with a colleague's disk lost too, and enrolled in the field. The thief read nothing in eight runs. A block on either side, or 50 missed notices, did not keep the node waiting, and an absent contact could be passed over.
