# A site's start crosses a thin link once

**The problem.** After a start each member of a group of up to 37 asks every other, with a handshake and a hello. When fifty restart behind 320 kbit/s, 400 to 700 pairs
talk across the link, and [the listening alone overfills it](network-sites.md). Asking fewer people would weaken what a start finds out.

All figures are simulated, one run for each seed.

## The design

A hello that answers the listening can tell a node three things that it has forgotten: updates, runs of its own, and messages of its own. Nearly always it tells none.
So the listener says what it has, in a signed *inquiry*, and the member signs an *attestation*: "this is my ledger, and I know no more of these askers than they do".
One inquiry serves all members, and one attestation all who have started together. Signatures need no session, so anyone can carry them:

    askers ─▶ their head ══ thin link ══▶ a gateway ─▶ other places' heads ─▶ members

A member who does have something to tell *refers* the asker, who then asks in person as before. So it does with anyone who is silent, and only its own tries find them down.
A node in doubt and a newcomer ask in person. [The protocol](../crates/tidewater-mesh/README.md#inquiries) has the rules.

| a forwarder may | and then |
|---|---|
| drop or delay | the asker goes in person after 8 s at most, and its limit of 20 s is that much later |
| replay an attestation | it answers another nonce |
| replay an inquiry | its mark is taken only if it descends from the latest that is held, so it pushes none out |
| pick the four of a large group who have nothing to tell | any member can already be the first to answer. One whose attestation does arrive must be heard |

## On seeds that nothing was tuned on

`bench/restarts.py DRILL SEED 16` from 5810000, 5810200 and 5810400, with the switch off and on in turn, before [turns](network-turns.md) shared that switch.
Those are the networks that have any restart, wherever it is. Times are p99s in seconds.

| 48 of `sites.py` | off | on |
|---|---|---|
| held | 41 | **48** |
| shown: geometric mean; ninth of ten; worst | 0.72; 4.8; 10.7 | 0.47; 2.0; 4.5 |
| worst cell: the same | 1.97; 15.6; 23.2 | 1.13; 3.9; 8.6 |
| worst cell under 2 s | 25 | 33 |
| backlog: the same | 11.7; 32.1; 38.1 | 8.3; 15.3; 32.0 |

The worst cell got worse by over a third in two: 5810209 (2.0 to 3.4) and 5810413 (5.8 to 8.6).

**On 48 of `fields.py` it gains nothing:** 39 held either way, with a geometric mean of 3.6 s, and the same two left readings unshown. Half of those runs did not change at all.

## Each change

These were tuned on. Each is a network of `sites.py --nodes 160..240`, cut down to one restart of a site of 40 to 56. A cell is the p99 of shown, the worst cell's, and the share of the link's time that was offered in the next 20 s.

| each on top of the last | 1011: 322 kbit/s, a queue of 14 s | 1129: 392 kbit/s, 57 ms |
|---|---|---|
| before | 10.6; 14.4; 102% | 17.5; 24.0; 249% |
| inquiries in small groups; in person after 2 to 4 s | not run | 2.3; 3.9; 124% |
| in person only after 10 s | 0.31; 0.47; 72% | 0.11; 0.13; 59% |
| large groups too; no warming of sessions, and no far greeting, meanwhile; a head says when it fails | 0.19; 0.26; 64% | 0.12; 0.15; 54% |
| one batch across at a time; equal attestations written once; stragglers get longer on a slow link | 0.56; 1.4; 50% | 0.12; 0.14; 43% |

The parts of the last two rows were not measured apart.

## The three that showed the problem

With inquiries alone. The pairs are those of the 20 s after the start behind the thin link.

| `sites.py` | p99; worst cell, before | after | pairs, before | after | |
|---|---|---|---|---|---|
| 2 | 5.8; 25.6 | 6.2; 17.3 | 430 | 378 | **Still breaks `convergence`,** and settles in 10.1 s |
| 16 | 23.7; 29.6 | 9.1; 21.8 | 408 | 179 | Now holds. Over a quarter of the link then goes on a backlog, mostly fetched again |
| 18 | 9.8; 13.4 | 2.7; 3.6 | 690 | 275 | Now holds |

With turns as well, 2 has 8.8; 14.8 and still breaks, and 16 has 7.0; 19.0.
In 2 the queue is 64 ms, and the link is still offered twice its time and drops half. Hellos in person return as the jam goes on, probably since heads find their gateways silent and the 8 s run out.
Nothing paces a site's senders together, which is the case for one forwarder with one window.

## Wrong guesses

- **That two seconds would do before asking in person.** On seeds 2, 16 and 18 the first version gained next to nothing: the start fills the link for longer than that, so everyone gave up, and made the old jam.
  Now the head, who alone sees the gateway, says when that is silent, and the timer is only for liars.
- **That the push could carry both.** An attestation has few readers, so each member would have dialled one of them: half of the pairs as before.
- **That a member could refer whoever it holds an unknown mark of.** One old mark stays for good, so it is handed back instead.

## Tests

The tests named `inquiries` were seen to fail with each of these taken out: the nonce, the check of the signature, the rule on marks, the check of `shown`, going in person, and inquiries as a whole.
`an_image_hears_in_person_a_witness_whom_the_gateway_does_not_reach` has not been seen to fail.

With the switch on, about 650 of 1,570 tests of promises have run, two thirds of them before turns shared it, and 98 of 398 attacks. Most of `jams`, `ten_seconds`, `slowness` and `lost_disks` have not, nor the swarm, nor real processes.
One is red: seed 2 of `places::a_row_of_sites_that_hear_only_their_neighbours_is_mapped_before_its_pipes_fill`. It is so with turns alone, and passes with inquiries alone.

## A trial as the default, and a second reader

With inquiries on and turns off (on 8809dd37), **the whole simulated suite passed,** and no expected failure flipped. The swarm was not run.

Someone who had not written them then ran four scenarios on 16 real processes behind 320 kbit/s, each with removals: a kill and a start, restores and wipes, a lone far witness, and removals during the start. All five promises held.
They tried no true images, revocations, liars or large groups. They found this:

| | finding | shown by |
|---|---|---|
| 1 | **A ledger that changes during the listening stalls a start for 8 s.** The node probably skips the digest that was attested, so that never counts as held, and those members stay `ahead` until the inquiry ends | [Five removals round a start](start-during-removals.toml): 8.8 to 9.0 s on real processes. Simulated, 5 of 8 seeds took 8.3 to 9.4 s, where 0.3.0 took 2.1 to 3.7 on all |
| 2 | **An attested ledger that is unknown is not fetched from its attester,** and earns no grace. If the only witness of a removal dies in those 8 s, an image with no telltale mark seals without it | Reading. In eight simulated tries the node had the removal within 0.6 s |
| 3 | A witness whom an image does not name greets it after 20 s, not 5, if the lost life had just inquired | Reading |
| 4 | `on_attestations` copies every body before it checks a signature. In a group of 500, a liar's frame of 105 KB takes 50 MB for a moment | Reading |

The second made the listening weaker than it is in person, so the default was left alone at first.

## The default

1 and 2 had one cause: an attestation had a way of its own to be waited for, beside a hello's. That way is deleted.

| | cure | its test, which failed before |
|---|---|---|
| 1 | An attestation has its ledger's heads, which show that a later ledger holds it | `a_start_waits_for_no_ledger_that_was_attested_and_has_grown_since` |
| 1 | That test still failed: on one seed the *gateway* was among the removed, and nobody heeded it any more. An inquiry now ends when one of its readers loses its seat | the same |
| 2 | It is taken as a hello's answer is: its ledger is fetched from its signer, and its time counts as word from that member | `an_attested_ledger_that_nobody_else_has_is_asked_of_its_attester_and_nothing_is_sealed_meanwhile`. No test has the patience alone |
| 3 | The special case is deleted. To tell the two runs apart would not do: a member can read the inquiry of an image that does not name it, and that ignores its attestation | `members_abroad_greet_a_new_run_as_soon_although_the_last_has_just_inquired` |
| 4 | Bodies are lent, and a false signature ends the frame. A frame of 8 kB had taken 311 | `one_long_attestation_under_many_false_signatures_is_not_copied_for_each` |

To ask every such member in person was not tried: in a group whose ledger has changed, that is the old jam. The second cure brought some of that back, [until the leads were staggered](mass-restarts.md).

Of 200 seeds of the swarm from 62600000, with up to 24 members, 197 passed. 62600040 and 62600192 are late, and 62600200 is stuck. All three fail without inquiries too.

## What is left

- **The aim of under 30 pairs is missed.** In the 20 s after a start 150 to 380 pairs cross, where 400 to 770 did. The rest are each group's own heads, the direct pushes of small groups, and receipts.
- **One forwarder for all of a site's groups is not built.** It is what would cut the pairs, and what follows is reasoning, not measurement. If it carries sealed datagrams, each pair still pays a handshake and acks, and its timers
  see the forwarder's queue. If it acks for them, frames need a seal without a session, and seam rules 7, 8 and 18 need other grounds. Either way the far side needs forwarders too, which triples a crossing's share of its cells' air.
- A member who has had no hello from the asker for eight hours of its run can't follow its marks, and refers it. From the rate of check-ins that may be one pair in seven. No scenario runs that long.
- A member who is off now holds up a start for about two seconds longer, if it is in another place.
- Heals are untouched. Envoys stay, for when an inquiry fails in a large group.
