# The organisation's key

## The problem

Among equals, no rule can tell a thief who removes its remover from an honest member who does. The attack tests showed each consequence: a stolen key removes everyone through a member who
was switched off, its puppets outlast it, and it can fetch its history for good. And anyone can be called "Base". Something has to outrank a member, and it may be no server, no vote and nobody who has to be online.

So there is a key, kept offline, that makes officers. Officers can't make officers, which keeps every chain at two signatures and leaves one party that can end a quarrel.
The options below were weighed on paper, and only the chosen ones were built.

## Where did the key's authority end?

An officer has seen nothing of most groups, and a thief chooses the past that its updates name.

| option | why not |
|---|---|
| Void all that the key ever did. | A lost founder would take its groups with it, and everyone whom it had rightly removed would be back. |
| Date each update. | The thief writes the date. |
| The revocation names each group's last good update. | The officer knows neither the groups nor their ledgers. |
| Void what is not in the past of the first record of the loss. | A thief who strikes first is in that past. |
| **Each member notes when it took each update, by its own clock, and the officer says only how long ago.** | Chosen. A member who was away takes good updates late, and has to rely on one who was there. |

Nothing that an update means is changed by this. Puppets go by ordinary removals, and victims come back by ordinary joins. So seats still follow from the set of updates, a removal is still never undone, and members
whose diaries disagree still converge. What shuts someone out is done unasked, and what lets someone in waits for a person, since a wrong removal can be mended and a wrong reader can't.

One new update was needed all the same. If the thief has removed everyone, nobody is left to invite, so a victim takes back a seat on an officer's warrant. Each of the others follows only if its own diary says that this person was wronged.

## Officers against each other

If a revocation fell with its signer, a thief could reopen the door by revoking whoever had shut it, and the outcome would depend on the order of arrival. So revocations stand, both officers are out, and only the key can rule.
The price is that a revoked officer's thief can go on revoking, up to the 256 notices that a node keeps of one officer. Notices that let someone in do fall with their signer.

## What went wrong

| found | what | cure |
|---|---|---|
| with the model | Two sides that each brought the other back stayed apart. | A member also vouches for the return of someone who stands on its own side. |
| in the test of a member who was away | When the lost device's own earlier guest was the first to record the loss, the member who was away took that record for a puppet's, and removed the guest. | A witness who was there earlier records it again. |
| when admins came | A thief made its puppet the only admin, whose node answers every claim. | A thief's choice of admins is undone, and so is its time to keep messages. |
| by reading the field guide against the code | A member who hears of a loss first is told to remove the device. That group then offered no replacement, so the history was lost to the person. | A removal that was taken after the loss does not count against the person. |
| by reading how kits are extended | Contacts were one-way, and no earlier kit names a later person. Four who were enrolled later, and shared no group with the first twenty, were not all told within 5 s. They would have asked only every half hour. | Whoever has a node as a contact becomes one of its contacts. Asking every 20 s instead would cost 12,000 nodes 600 exchanges a second, across every thin link. |
| in the browser | A victim who took back her seat was said to have started the group. | Only a first seat is a founding. |

## Can the tests fail?

A member who was away keeps a rightful guest by three rules. `lost_devices::a_member_who_was_away_puts_out_nobody_whom_another_held_before_the_loss` passed on 40 seeds of 40. With one rule taken out, it failed on:

| without | seeds of 40 |
|---|---|
| a witness's record settling who stays | 40 |
| the longer wait of a member who sees puppets | 24 |
| an older witness recording it again | 19 |

The model visits 510,000 states in four searches. It fails if puppets are taken for rightful, if victims are taken for rightly removed, or if the time of the loss is ignored. It does not notice if a puppet's record is believed,
since its enemies only invite and remove; an attack test has that case. It has no officers, rulings, replacements or admins either.

The scripted stories held on 30 further seeds. So did 600 random thefts, with splits and power cuts under five messages a second, half of them across summaries and with a thief who chooses admins (`THEFTS=50`, from 1000, 1500 and so on to 3500).

## The spread

A notice goes as a rumour, to six contacts from the kit, to those who have this node as theirs, and to six peers in reach. Digests at each hello bring it to the rest. Going only through groups would have been
free, but an officer may be in none, and groups need not overlap.

    cargo run --release -p tidewater-drill --example revocation -- scenarios/full.toml --every 2

The aim was 5 s. These are simulated, at `f8b6dd2`, on seed 1, with 12,000 nodes that are all enrolled, in steps of 50 ms. Each figure is for one loss, and is the *last* node's, in seconds from the officer's command.
The lost device is in the largest group, and every member sends three messages a minute. There are no other updates and no splits.

| links | groups | every node has heard | every member of its groups is in an epoch without it |
|---|---|---|---|
| full.toml: 20 ms, 5% loss | none | 0.55, 0.35, 0.35, 0.35, 0.35 | |
| the same | 1,500, with 11,165 of the nodes | 0.25, 0.25, 0.25, 0.25, 0.25 | 0.65, 0.6, 0.7, 0.95, 0.65 (499 to 1,054 seats) |
| city.toml: 150 shared access points | 500, with 6,972 | 1.4 | 1.5 (499 seats) |

No node was missed. All 3,000 groups were not run: half of them take 28 GB. The city's run was stopped after five and a half minutes, when only the first of its three losses had finished.
The simulator flatters real processes, and none of this was measured on them.
