# Whether a group is the user's

**Not merged.** All of this is in [a patch](consent.patch), whose code passed the twelve cases. It still moves the course of simulated runs by a few bytes, and three fault tests then meet known faults of the network: seed 31 of `harsh.toml`, and seed 2 of the short queue, twice. Those must be mended first.
Its swarm also fails on 12 of seeds 3000 to 3999, none of them traced. In 3537, 3927 and 3998 the user is a member unasked, and others read what they write. In 3705 and 3838 unread counts differ, and in 3046, 3137, 3204, 3496, 3618, 3744 and 3980 a group's being a request.
With the patch, messages can wait for a silent member of another group after a lost disk (I1017), and an early form of it made a remover's group a request (I1016).

**Problem.** Outside tests found thirteen bugs with one cause (I1000 to I1012). A group could be the user's in three ways: touched, vouched for by a colleague, or written in. Each part of the node asked about another one or two of those, and the settings backup copied only the first, and only on some events.
So after one lost disk a removed member read on, a group was left or erased unasked, or no SOS rang.

## The design

- **One word for each group** (`Word`), which the backup copies as it is. **One test** of it, `Consent::is_own`. The quota, joiners, backup holders, alarms and the SOS go by that, and a change logs an event.
- **Copies with anything that no other disk has follow from the state.** Every ten minutes, and when a holder leaves, what would be sent is compared with what is acknowledged. What the user does only brings that forward.
- **What is recalled signs no leave.** It replays the user's own signed one, hides, or asks. It erases only a group whose deleted seat has ended, since the user has asked for just that.

## How to name a seat

| option | outcome |
|---|---|
| By its generation (0.4.0) | A seat that fell has the generation of the next (I1005) |
| Each by its join | Not built. Of two concurrent joins either may come to be first, so an accepted seat would become a request again. And acceptance is meant to outlast a removal by someone else |
| Only the last word, by the wall clock | Not built. A wiped node vouches for a colleague's group at once, which would overrule its deletion |
| **A seat that is given up by its join and a stamp; own seats by their generations, since the last deletion** | Chosen. Copies merge in any order |

## A block that comes back

The seat may have been the user's before the block, or the block lifted since.

| option | outcome |
|---|---|
| Decline once two holders agree (0.4.0) | Leaves shared groups (I1004), and would go on doing so by any copy of 0.4.0 |
| Make a request of each seat that names an earlier card | Built. In 7 of the swarm's first 100 stories a blocked person's waiting invitation appeared after the loss |
| **Hide it if a copy has the word on all groups, else make a request** | Chosen. Nothing is left or erased, and to lift the block shows it as a request |

A first version vouched for a colleague's seat before the blocks were back, and so let a blocked one in for good (seeds 16 and 158). A second waited for one copy, but the blocked person's own is from before the block (799). Now a seat from before the loss is the user's only for now, until its doubt has ended, or that of all the user's groups. Without the latter, an invitation to an old card was provisional long after the loss (53).

## A leave that comes back

To sign it anew would be to leave unasked, and could put out guests. To replay it at any time would throw out someone who has since worked there for days. So it is replayed only if its copy comes during the doubt. Otherwise the group is a request, until one tap.
A first version then forgot that the seat had been deleted, and an older copy made it the user's again (375).

## When copies go

The first version sent every copy by the state, drew all on one budget, had one new format, and logged the event at each acceptance. Those few datagrams and syncs moved the course of every simulated run, and seven fault tests then met known faults of the network, which their seeds had passed by.
Those faults are still there. But a fix of a rare path has no need to touch the common one, so that is again as 0.4.0 had it: the same holders, moments and lengths. [A second patch](sooner-settings-backups.patch) leads back to the first version.

So copies follow from the state only once they have a block, a report, a deletion or a tail. Otherwise a holder who has left is replaced in ten minutes, and one who is only down is not. A group that the user has accepted and never written in can then be a request after a loss.
A colleague's group that is not accepted, and a leave that is not heard, are sent after ten seconds.

Retries wait as long as the last copies took at 5 bytes a second, which is 12 minutes with one tail. A new shift that accepted five seconds after the first try had no copy for that long. So while nobody holds one, the first tries are quick.

## Random stories

`consent_swarm` runs each story twice, with lost disks and with restarts in their place, and compares the groups, members, messages and blocks. It allows these differences:

- A group that no other member has may be gone, and so may a text that only someone who is out for cause has.
- A group's last member may be asked about a leave, and after a second loss the user may be asked about a group whose seat has ended.
- An invitation from someone blocked may stand, hidden or as a request. It is not compared once a recalled block has been lifted.

Seeds 1200 to 2199 were new to the first version, and three failed: in 1612 and 1653 a group that was left came back as a request, and in 1450 two more messages were shown. None was traced.

It found I1013 and I1014, and faults of this design's first versions, whose seeds it keeps. One was a deletion at generation 0, which did not overrule a fallen seat of generation 1 (671, 912).
