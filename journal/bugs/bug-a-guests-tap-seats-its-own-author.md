# A guest's tap seats its own author

**Open.** I200. Wrong answer. Found by the swarm, on seed 225. It was only simulated.

## How it shows

Node 0 is the guest of node 1, and node 4 of node 3. Across a split both inviters are removed by members who have not seen those joins.
At 18.0 s node 0 is asked about node 4, and taps. At 18.8 s it learns that its own join has fallen. In the same moment it reports that it stands again, seated by itself, and is `joining`.
From 19.4 s it says `refused`. The members have both guests waiting, and at 23.4 s one of them taps, which lets both in. Nobody reads anything meanwhile, and nothing is lost.

The verdict calls it `different_epochs`, since the node's last event has it as a member of an epoch that it has left.

## Cause

`commands::tap` names its own author too, if that is not cleared and nobody else is left in doubt. That is how a guest comes to trust itself.
Once its first join has fallen, its own ledger still seats it by that tap. The members' ledgers don't, so it takes itself for a guest whose join they refuse. The last step was read from the events, and not from the ledgers.

## What might mend it

**Tried: giving way.** A node that stands only by a tap gave way to a cleared member whose ledger has its first join set aside, though that put it out. It did so if only taps would be dropped, and then if no removal or hold would.
In both forms the two guests of the test still said `refused` after 30 s. Why the rule did not fire was not traced, and it was taken out. It would also have to keep each guest from taking the tap back from the other.

Not tried: a tap's invite of its own author could count only while that author has some other seat. But a tap must count where nobody stands, and all releases must work out the same seats from one ledger.

## Test

`waiting::known_issue_a_guest_who_taps_just_before_its_own_join_falls_does_not_seat_itself`, which is expected to fail.

## A longer form, seen once

In one run of real processes that began this way, two people who were out kept tapping each other in, and members who took the other side were asked about the same two by turns for 130 s.
It has not been reproduced. In 160 simulated runs two inviters were removed across changing splits, with cause and without, and all six users took every other side and tapped at once. The last tap came within 10 s of the removals, and before the heal.
