# Long splits: when nobody is left who knew both sides

## The problem

In long-split.toml two camps make 160 updates in each group over four hours. In a group of five that replaces everyone
many times, so at the heal there are forty former members, and often no member whom the other side has heard of. Seeds 1,
2 and 3 broke `saved` 58, 158 and 62 times, and took 222, 12 and 7 s to settle.

A run takes ten minutes. [A copy](../scenarios/regressions/formers-owe-each-other.toml) with three small groups, and as
many updates in four minutes, takes 20 s and fails in the same ways. Figures below are from its seeds.

## What was wrong

| cause | now |
|---|---|
| Nothing was taken from someone whom only a refused ledger names, so their messages never crossed a schism. | A seat in a refused ledger makes a person known: `Book::meet`. The separate list of strangers is gone. |
| Former members were greeted in a slow rotation, though they can be a message's only holders and its last readers. | Whoever holds messages for one greets them until they are level: `repair/formers.rs`. Without it 3 of 12 seeds break `saved`; with it none of 78. |
| A schism was noticed only between people who knew each other, and forgotten when those went out. | Everyone who stands in a refused ledger is greeted. |
| With 100 KB queued, all talk from people without a seat was dropped, even answers: 3,600 frames in one heal. | Requests get `Busy`, and the rest is taken in. |
| Ledgers were fetched in the order heard. One joiner read twenty stale ones, for 7 s, before a member's. | Those who claim a seat come first. The slowest of 30 heals went from 9.6 to 8.4 s. |
| When a camp dissolved, its former members could keep its ledger, and call their updates applied (2 of 48 seeds). | The authors of fallen updates are greeted. |

**A wrong guess:** that one ledger is the same from any peer who claims no seat. With it, 10 of 30
seeds ended with a wrong roster. A peer who stands here and says that it is out is news, whatever its ledger.

## People with a seat on each side

Each camp invites people at random, some of them from the other. Someone with a seat in both ledgers has none in their
union. They took the other side's ledger from a peer who stood, were out, went by that ledger alone, and stood again; and
then the same happened the other way. It was a random walk, which took 15 s in one seed and had not ended after 40 in another.

| rule, on 30 seeds of 3 groups | broken seeds | slowest heal | groups left empty |
|---|---|---|---|
| go with whoever spoke last | 1 | over 40 s | 0 |
| keep the union, stay out, and tell the others | 0 | 10.5 s | 14 |
| **only the longer ledger draws** | 0 | 9.6 s | 0 |

The union is closest to "a removal is never undone", and we tried it first. But it leaves both camps without a group, and
the model showed that it lets a removed member act alone. A length can be padded, so a thief who reaches someone that has
not heard of its removal now wins such a contest if it wants to; before, it was chance. The removal then becomes a
question, and shuts the send gate.

## Afterwards

Just after 98d704e, seeds 1, 2 and 3 of long-split.toml break nothing, and heal in 8.6, 9.6 and 8.9 s. At d91f182, 48 new
seeds of the copy break nothing, and heal in 3.7 s at the median and 9.8 s at worst.

## What is still slow

The shorter side's people can put the longer side's out before they go over themselves. Those come back 3 to 5 s later, and
the heal takes up to 11 s (2 of 48 seeds over 10). Having the shorter side wait a moment before it speaks under its other
seat should cure that, at the cost of that moment wherever only it can. It was not tried.
