# Listening without a limit of time

A restored node sealed for someone whom it had removed (swarm seeds 15961, 54262 and 4002198, and 3 of 30,000 new small ones). Each time a jam
outlasted the limit on [its listening](../docs/spec/sync.md#listening), which was 4 s in a large group and 20 s in a small one.

## The conflict

A member whose answer is stuck in a jam, and one who keeps its link up and never answers, look alike for as long as one cares to wait. Either may be the only one who knows
of a removal. So no rule both always waits for the first and ever passes over the second. **We wait.** The member is named after 20 s, and removing it ends the wait, since a removal is
signed without it. That gives a member no new power: it can already silence anyone by removing them. Where the two do not conflict, neither is paid for: a large group
needs any four who are not listening, so one silent member holds up nobody.

A dead member has to be passed over at some point, and only the failure detector can say when. That is the part of the rule that can still err.

## What was tried

On the two large seeds, which restore most of 87 and of 118 members on a full channel:

| rule | 15961 | 54262 |
|---|---|---|
| a limit of time | wrong | wrong |
| no limit; listeners pool whom they have heard or found down | wrong | wrong |
| and "down" is not believed under congestion, or while first answers trickle in | stuck | wrong |
| and the pool says who has shown any sign of life, which overrules "down" | stuck | stuck |

**Wrong guess:** that the failure detector could be believed. On these channels a node had found up to 86 of 117 members down, nearly all of them running, and pooling let any one such mistake release everybody.
With a queue of 20 ms there is no standing delay, so nothing said that the channel was full.

Pooling once a round was too slow. A new group of 70, in which all listen at once, was not done after 4 s, and a burst of updates then cost it 3.4 MB where it had cost 3.1 (means of ten seeds).
Now listeners ask every 250 ms at first, and need not wait out the 4 s once the pool is complete and has someone who is sure: 3.0 MB.

Hearing all of a large group at first hand would be simpler, but after a blackout that is 250,000 pairs in a group of 500.

## What it costs

One member who can barely be reached now holds up a restarted node's messages. Of about 7,750 small seeds with lost disks and 1,200 updates an hour, 28 ended with a message unsent and nothing else amiss.
In the 13 that we traced, some member had taken 11 to 80 s to give its first answer, or had yet to, mostly at over 20% loss behind relays.

## A node with no member in reach

About one seed in 12,000 has a restarted node whose only company was removed, and has been invited again beyond a cut, which neither of the two can know. The format counts that one as a member, and so wants the
message sent. To the node it is the same as being alone with a thief whom it has removed, and nobody in its reach could read the message. It goes on waiting, and the verdict goes on calling that `never_sent`.

The other cases were the verdict's. It took for company whoever was a member at the end of the run, even for the time before they were invited, and missed those who were removed later. It now asks
who was a member while in reach.
