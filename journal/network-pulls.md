# Hellos, tips and pulls

The guarantee of [the next layer](network-layer.md): how a member finds and fetches what the push has missed. All figures are simulated, one run each, on seeds that were tuned on.
Fields are drawn by `scenarios/fields.py --from 3100 --nodes 50..130`. A figure over several is their geometric mean, in seconds, and moves by about a tenth by chance.
The link, the map and the search changed meanwhile, so only figures in one row can be compared.

## The problem

On 60 such fields the p99 was 3.1 s, and that of backlog 9.0 s, mostly on idle channels. A list of each late message's readers showed whole places that were missed, and then waited 8 to 15 s.
The guess was that this was the repair: a round of up to 12 s, and at each step down the heap a hello, a wait for the push, a list of shelves and a request of up to 1.7 kB.

## Tips

A member who has fetched messages names them to its neighbours, who ask for just those that they lack. That is three short frames, a round trip and a half, and no wait.
A head also names what was pushed to it to the bridges whom it has not served.

| option | |
|---|---|
| A head pushes on what it has pulled | Only reasoned about. It can't know that its place lacks them, nothing would pace a long backlog, and a push vouches for nothing |
| A hello that leaves out what is in flight | Not built. The tally also closes accounts and sets clocks, so it would take a second one |
| A short hello, with one hash for the keys | Not built. By arithmetic it saves a third of a hello's bytes, and 4% of the air |
| **Tips** | Built |

| change | p99 | backlog's p99 | slowest agreement | on |
|---|---|---|---|---|
| Tips | 6.5 to 6.8 | 17.7 to 15.6 | 3.2 to 3.0 | 24 slow fields |
| Never yielding to keys | 3.7 to 3.4 | 12.4 to 10.7 | 3.3 to 3.2, but 4 runs missed the ten seconds, not 2 | 23 fields, `near-pipe` and both cells' heals |
| Yielding only behind a queue, and for 1 s, not 3 | 3.7 to 3.4 | 12.4 to 11.7 | 3.3 to 3.2 | The same. That build also pulled at once what is plainly lacking, and listed more shelves in a first page. Neither was measured alone |
| With that, a holder who never yields | 3.4 to 3.5 | 11.7 to 11.5 | 3.2 to 3.2 | The same |
| The shorter yield again, on the new link | 3.2 to 3.0 | 11.8 to 10.4 | 3.0 to 3.1 | The same |

**So the guess was mostly wrong.** With tips a backlog goes down a place's heap in tens of milliseconds, and yet the p99 did not move. In the runs that were traced, the time went on finding a way round cuts,
on channels that knocks and probes had filled, on the yield to keys, and on senders who were still listening. Tips stay for what they gain in backlog, which is near the noise.
**None of the changes to the yield was kept.** The shorter one gained twice, but was not run on `harsh.toml` or the jams, whose ten seconds it guards.

Tips at first hid twins: a member who has one of them has that name. Four attacks then failed on up to six seeds of eight, though on none of their own. Twins are now told by a hello.

## Faults that tests found

| test | cause | cure |
|---|---|---|
| `a_roll_call_tells_who_lacks…` | A query can overtake its message, and is not repeated for 5 s | The message is then owed a receipt |
| `whoever_has_missed_expired…` | A shelf's expiry forgot all recent arrivals, which explain a tally that differs | Only its own are forgotten |
| `an_update_ends_refused…` | A listener signed nothing until the silent were down | For that, and not for sealing, missed tries are enough |
| `an_old_message_passes…` | Only a head misses another place, and it sought only that place's first member | It seeks any, through its fellows |
| `known_issue_a_member_gets_back…` | A group of two now notices a split, and folds later | [The test](changed-tests.md#a-past-that-no-disk-has) makes more updates |
| `lasting`, after 2,000 updates | Guests who never came passed for a split | An eighth must have joined |
| `made_up_senders…` | A batch's proofs were not counted. 128 made 2.7 MB, which is no frame, so members differed for good | They end the batch |
| `large-14` | A node in doubt did not seek those for whom a hello was still queued. Later, an infinite timeout in the link | It seeks them, through relays that have worked |
| `a_wiped_node_finds_a_lossy_way…` | The one hello to a wiped node was lost. Its predecessor took an echo for its return, and had nothing new to tell | A partner who is back is greeted anyway |
| `a_wiped_member_fetches…` | It needs about 45 of its 50 kB. Sessions that it warmed up drew hellos, and its own burst of questions made answers be repeated | No warming in doubt and 16 questions at a time took it from failing on five seeds in six to half, and [more](#what-a-wiped-member-is-sent) to a tenth. Three questions at a time until it had its key, eight at a time, and a later greeting of who has restarted were no better |

### What a wiped member is sent

Among 70 members it needs the ledger (9.4 kB), the leaves (10.5), 69 answers (14), their handshakes (4.7) and the packets' own bytes. On seeds 1 to 10 it got 45.3 to 54.3 kB, and five were over 50.
The push of its new leaf overtook its questions, so that members greeted it besides answering. And it told its heap of each step of its own catching up. Each row adds to the last, and all are only for a large group and a lost disk.

| change | seeds over 50 kB | |
|---|---|---|
| Its leaf and its rumours wait until all have answered, or have had their 4 s | 11 of 20 | Members then ask for that leaf |
| Its hellos don't count that leaf meanwhile, and a second request for all leaves waits 1.5 s | 6 of 30 | Four still got the leaves twice |
| In doubt it keeps eight leads each for leaves and places | 4 of those 30, and 8 of 80 | With a lead for every answer, the one that was overdue was pushed out, and its 10 kB thrown away |

The median is now 47.5 kB, and the test's own seed gets 46.4. **That is little margin:** seven of the 80 are over by up to 0.8 kB, and seed 80 still gets the leaves twice, which was not traced.
Two guesses at the second fetch were wrong: that the first holder passed for mute, and that it was asked twice.

### A removal after a storm of renames

`a_removal_by_someone_who_took_part…` **had no margin:** it passed on 5 or 6 of 8 seeds with each of the first three of these, before the ledger's rules changed. Its group is a request at all but one node, and the work of those is rationed.
Each change of the ledger is charged the whole ledger's weight, so from 2,000 updates on the user's own renames spend the ration, and the node drops what it has acknowledged.

- A ledger is not asked for while its answer would not be looked at. Kept.
- Others are asked meanwhile. Kept.
- Whoever spoke while the node was deaf is asked again. Without that a member stayed in a losing epoch, and nobody was going to tell it before a check-in. Kept.
- Not charging the user's own commands: 0 of 8. The ration then went on more, smaller merges. Dropped.
- Forgiving a spent ration at each of the user's updates: none of 4 runs ended within 90 s of real time. Dropped.
- Refusing the user's updates only while the ration is spent: 4 of 7. All agreed, but in three someone was shown as flooding. Dropped.
- **Refusing renames as `busy` from when the ration is spent until that work is paid off,** which is 8 s or more: 8 of 8. Kept.

The last makes the storm smaller, and no cheaper. A node whose ration is spent still drops frames, and only renames are held back, since settings and joins can be urgent.
A stranger who keeps the room spent can now stop renames in other requests, until the user accepts those.

## Fields that broke `saved` with nothing unshown

In 7710033 and 7730001 (`--nodes 400..700`) a wiped node's message was never sent. That is a wait, and no wrong answer. In the first it had to hear 148 members twice at 27% loss, and a lap took up to 45 s.
The second was not traced: there a third of the group is behind a cut. Neither was run again.

## What to do next

1. Try the shorter yield on the jams, and keep it if they hold. An asker also polls a holder who yields, at first every few round trips.
2. A newcomer to a group of up to 37 must hear every member before it writes. On lossy links that took 17 s, and at a group's founding all pairs shake hands. In larger groups four are enough. To change that is a matter of safety.
3. After a heal each member asks for about three epochs, one by one, and half of all lists of shelves lead to no request.
4. Nothing was cut. Lazy first leaves and `Pulse::lateness` are still unmeasured.

## Short queues after a heal

`short-air` leaves readings unshown half a minute after the heal on 4 of seeds 1 to 19: 3, 6, 12 and 17. None of these was kept, since none gained more than chance would. They are on the branch `air-tried`.

| tried | backlog's p99 | unshown |
|---|---|---|
| A head that is put off keeps its short turn abroad | Better on 5 of 10 | Seed 3 the same, and 6 from 269 to 3 |
| No surveys or fetches of the map in a congested heal | Better on 4 of 8 | Seed 3 passes but agrees 4.6 s later, and 6 has 399 |
| Waiting 1.5 s before asking another member for the same keys | Better on 2 of 8 | Seed 3 has 125, and 6 has 762 |
| That, and no asking for parked pushes' epochs while catching up | Better on 11 of 19, and the same mean on the nine fresh ones | Only seed 6, with 1,364 |

On seed 3 one cell stays on old epochs for up to 25 s, and backlog waits behind keys. One member asked five peers for the ledger, and four first answered 15 s later, together.
So look next at the repair of lost `Fetch` frames behind a short queue. That is a guess.
