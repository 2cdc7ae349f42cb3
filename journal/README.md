# The journal

The commits between release 0.3.0 (6abe8525) and "Prepare 0.4.0" were joined into that one, so the hashes that these pages give for them no longer exist.

One file for each key decision: the problem and how we knew, the options with their numbers, what failed, and why we
chose. Its figures are those of the code at the time. [docs/performance.md](../docs/performance.md) has later
ones, and [the specification](../docs/spec/README.md) the present rules. The developers, testers, reviewers and second readers that it names were language models.

| on | read | which asks |
|---|---|---|
| members | [ledger](ledger.md) | Who is in the group, whatever the order of arrival? |
| | [membership](membership.md) | Why do long splits end as two groups, and what would end that without letting a thief read? |
| | [strikes](strikes.md) | Can an ordinary removal be safe, and long splits still heal? |
| | [shared questions](shared-questions.md) | How does a doubt about a member reach joiners, and one answer serve all? |
| | [vouching](vouching.md) | Whose word counts for an update, and what may checking it cost? |
| | [former admins](former-admins.md) | What becomes of a choice that was made beside the loss of the right to it? |
| | [summaries](summaries.md) | How does a group last without its ledger growing, and how may it have admins? |
| | [listening](listening.md) | How long does a restarted node wait before it seals? |
| | [long splits](long-splits.md) | What if nobody is left who knew both sides? |
| | [organisation](organisation.md) | How is a thief undone, when no clock can be trusted and the officer has never seen the group? |
| | [dated losses](dated-losses.md) | How does a member who was not there learn what a lost device did after its loss? |
| | [readers](readers.md) | Can a removed member, a revoked device or a puppet be made to read? |
| epochs | [winner rule](winner-rule.md) | Which branch wins? |
| | [flat commits](flat-commits.md) | What should a commit be? |
| messages | [gossip](gossip.md) | How does news reach 500, and how does a member find what it has missed? |
| | [lost messages](lost-messages.md) | Why were some lost, leaked or shown out of order? |
| | [drafts in backups](drafts-in-backups.md) | What becomes of a message that waited in a backup? |
| | [consent](consent.md) | When is a group the user's, and how does that outlast a disk? Not merged |
| | [lost disks](lost-disks.md) | What does a node do about the removals, deletions and retry keys that it has forgotten? |
| | [the user's own state](own-state.md) | How does what was accepted, blocked and read outlast a disk? |
| | [coming back](coming-back.md) | What must not wait for all that a node has missed? |
| | [ahead](ahead.md) | What is a reader shown while an earlier message is missing? |
| | [expiry](expiry.md) | How are messages erased, when no clock can be trusted and anti-entropy would bring them back? |
| | [ages](ages.md) | How old is a thing, when a clock may be wrong and a node restarts often? |
| | [bodies](bodies.md) | How does a message carry new things, when its bytes and ID are stored and signed? |
| | [handover](handover.md) | What does a joiner get of the past, with no key to the rest? |
| | [cuts](cuts.md) | Which of a former member's messages count, and how do all come to agree? |
| | [passing on](passing-on.md) | How does a copy for joiners fall with its original, and outlast its holders? |
| | [present](present.md) | What does a new seat know of the brief, the markers and the orders? |
| | [map](map.md) | How does a position reach everyone without entering the history, or reaching someone removed? |
| | [corrections](corrections.md) | Which version of a message holds, and which answer to an order, whatever the order of arrival? |
| | [health](health.md) | How does a lead see who needs attention, at no cost to messages? |
| | [keeping](keeping.md) | How does a holder know that others will keep a file for long enough? |
| | [files](files.md) | How does a photo reach everyone and last, without holding up text? |
| | [mail](mail.md) | What may a node believe of a bundle that anyone could have kept, and what must it write? |
| | [short mail keys](short-mail-keys.md) | How can a late stick be read, while a copy of it does not outlast its messages for long? |
| | [log](log.md) | How is a shift found in a long history, with true times and the names of then? |
| | [large lists](large-lists.md) | What makes a list, a search and a visit slow with a thousand groups or a million messages? |
| the network | [network layer](network-layer.md) | What replaces the layer that jams on field networks, and when? |
| | [network switches](network-switches.md) | How does a step land before the fault tests have margin for it? |
| | [network meters](network-meters.md) | How does every simulated run say what filled its channels? |
| | [network jams](network-jams.md) | Why does each failing field fail, and what did removing those causes gain? |
| | [network turns](network-turns.md) | How does a site fetch its backlog across a thin link only once? |
| | [network crossings](network-crossings.md) | How do fifty who restart hear everyone, and cross a thin link once? |
| | [mass restarts](mass-restarts.md) | What fills the air when a crowd restarts together, and what ends the collapse? |
| | [network extremes](network-extremes.md) | How does the network do on what is neither shared air nor a row of thin links? |
| | [network link](network-link.md) | How does the next layer pace, repair and find peers, and what is left to do there? |
| | [network toll](network-toll.md) | What brakes a link whose queue is too short to show its load, and what does that cost? |
| | [network finding](network-finding.md) | How is the one link across a split found, and what may that cost? |
| | [network designs](network-designs.md): [backbone](network-designs/backbone.md), [bench](network-designs/bench.md), [direct](network-designs/direct.md), [feeds](network-designs/feeds.md), [hardened](network-designs/hardened.md), [trunked](network-designs/trunked.md) | Which of five designs carries a field network best, on a model? |
| | [network air](network-air.md) | What fills jammed air, and what would perfect knowledge gain? |
| | [network sites](network-sites.md) | What crosses a thin link after a restart or a heal? |
| | [network gap](network-gap.md) | Why did the first port trail the model on large networks? |
| | [network push](network-push.md) | How near can a message to 480 come to what the radios allow? |
| | [network fields](network-fields.md) | Why did large field networks jam with a right map and no fault? |
| | [city](city.md) | What did 12,000 nodes on 150 access points need, and what does it take to simulate them? |
| | [network large](network-large.md) | What filled thin links for minutes after a restart, a join or a heal? |
| | [network map](network-map.md) | How does a group know who is where, and cross a thin link once? |
| | [floors](floors.md) | How can a survey see a thin link through jitter, and mend a map in a jam? |
| | [network hostile](network-hostile.md) | What can one liar do to the network layer, and what bounds ARP? |
| | [network pulls](network-pulls.md) | How does a member find and fetch what the push has missed? |
| | [network blindness](network-blindness.md) | How does a node tell a queue from a split, or from a longer route? |
| | [seam guards](seam-guards.md) | Would a test notice if a new network layer broke a rule that safety leans on? |
| | [surroundings](surroundings.md) | What can a device read of its place, and what does a real network do that the drill does not? |
| | [real processes](real-processes.md) | Why were 1,000 real processes three times as slow as simulated ones? |
| | [one way's jam](network-one-way.md) | Why were the brakes off in a collapse, and on where the air was idle? |
| | [a shared toll](network-shared-toll.md) | What fills air that stays just full, and who is left to wait? |
| | [network budget](network-budget.md) | What stops a jam in which no answer comes? |
| | [cost of the fixes](cost-of-the-fixes.md) | What have the fixes since 0.2.0 cost in speed? |
| | [after the first causes](after-the-first-causes.md) | How does 0.4.0 do on new seeds, beside 0.3.0? |
| | [network combined](network-combined.md) | Why are four changes that each gained not all merged? |
| | [recovery](network-recovery.md) | Does asking less end jams, and how long is a page of messages? |
| | [heartbeat](network-heartbeat.md) | Does less upkeep end jams, and what do the slowest readings wait for? |
| | [stalls](stalls.md) | Why did a file crawl once a node had waited for a core? |
| | [spokes](network-spokes.md) | How do seventy who each hear only two hubs agree in time? |
| | [flow](network-flow.md) | What makes a message cheaper as air fills, and why must messages still rest? |
| | [steady tail](steady-tail.md) | What shortens the slowest percent of steady chat? |
| | [twelve thousand](twelve-thousand.md) | Do 12,000 real processes keep the promises, and the p99? |
| | [where the time goes](where-the-time-goes.md) | What does a message wait for at that size, and what is the limit? |
| | [backlog after a heal](backlog-after-a-heal.md) | What does a backlog wait for, and why does a split make places? |
| | [held back](held-back.md) | Which changes are built and not in the product, and what does each still need? |
| | [agreeing after a heal](agreeing-after-a-heal.md) | What does the last member wait for, and why is the cure not merged? |
| | [paths](paths.md) | Who is down, how are they found again, and through whom? |
| | [addresses](addresses.md) | How do people stay found as their addresses change, and what may discovery cost? |
| the program | [the shape of a group](shape-of-a-group.md) | How is the core's largest struct kept from knowing everything? |
| | [store](store.md) | How to sync often to an encrypted database? |
| | [migrations](migrations.md) | How does a release open the folders of the one before? |
| | [bytes](bytes.md) | Why did a message of 127 bytes take 815, and what does it take now? |
| | [footprint](footprint.md) | Where do a node's processor time and memory go? |
| | [node-cost](node-cost.md) | How few wakes, bytes and megabytes will do? |
| | [driver](driver.md) | How many threads? |
| | [local secrets](local-secrets.md) | How are the identity and the API's token kept? |
| | [randomness](randomness.md) | What does one copy of a node's memory foretell? |
| | [app](app.md) | What is the app made of? |
| | [browser-node](browser-node.md) | How does a whole node run in a browser, and lose nothing there? |
| | [alarms](alarms.md) | Who decides what rings, and what does waiting for that cost? |
| | [sos](sos.md) | What is a call for help made of, so that a later joiner has it and a closing reaches all? |
| | [sos as one object](sos-as-one-object.md) | Who may say what of a call for help, and how does its caller's node keep every group true? |
| | [trying alarms](trying-alarms.md) | What did a trial of alarms, SOS and admins on real processes find? |
| | [trying the ledger](trying-the-ledger.md) | What did a trial of cuts, questions, offices and shorthand on real processes find? |
| | [phone-backups](phone-backups.md) | How does a phone with no command line back up its identity, and what does a lost one show? |
| | [phone](phone.md) | How does the app get onto a phone, safely and with no internet? |
| | [android](android.md) | How can a locked phone ring, and what can be shown of that with no Android at hand? |
| | [gate](gate.md) | How does a node in a browser reach the mesh, and nothing else; and how does it enrol? |
| | [sleepers](sleepers.md) | What must the mesh know of members who are awake a tenth of the time? |
| | [leads of the tools](leads-of-the-tools.md) | What became of the leads about the tools and outside formats? |
| | [wide runs](wide-runs.md) | How often are the brief, the map and the orders wrong when handovers, thefts, expiry and lost disks come together? |
| | [oversight](oversight.md) | Who sees an order's answers, and can call it off, once its sender has gone? |
| | [poster](poster.md) | How do all volunteers join by one code, with nothing shown to a stranger? |
| | [groups by ID](groups-by-id.md) | Who founds a roster's group, and how do the other tools know which it is? |
| | [who changes a group](who-changes-a-group.md) | How do only admins change a group's name and brief? |
| | [offices](offices.md) | Who is an admin after a theft or a loss? |
| | [one command](one-command.md) | How does a new box go from a spreadsheet to a camp, wholly or not at all? |
| | [trying Day one](trying-day-one.md) | Can a newcomer set up two camps from that page alone? |
| | [trying the documents](trying-the-documents.md) | Can a newcomer find the winner rule, and follow a message, from the README alone? |
| | [trying orders](trying-orders.md) | Do orders, SOS and the brief outlast a change of shift, for someone who did not write them? |
| | [doubts in rosters](doubts-in-rosters.md) | What if a sheet can be meant in two ways, and when are two names the same? |
| | [rosters](rosters.md) | How is a spreadsheet read without guessing, and what does giving it again do? |
| | [orders](orders.md) | How does a sender learn that an order has arrived, and been read? |
| attacks | [hostile peers](hostile-peers.md) | What does a lying peer get away with? |
| | [attacks on the second design](attacks-on-the-second-design.md) | What did admins, heirs, expiry and the overlay let through? |
| | [requests](requests.md) | What may a stranger's group do, and how are false names told from true? |
| | [twins](twins.md) | How is a sender caught who tells two people different things? |
| | [short names](short-names.md) | Which IDs and hashes are worth grinding? |
| | [bounds](bounds.md) | What can a peer make a node keep? |
| evidence | [drill](drill.md) | How does one scenario run both for real and in virtual time? |
| | [verdict](verdict.md) | How is a run judged? |
| | [swarm](swarm.md) | What did random disasters find? |
| | [the swarm, second design](swarm-second.md) | Why does one small seed in thirty-five still fail? |
| | [the swarm on the overlay](swarm-third.md) | What is left when the jams are set aside? |
| | [testing the promises](testing-the-promises.md) | Can the tests fail? |
| | [quick checks](quick-checks.md) | How do all the tests fit in a quarter of an hour? |
| | [crates](crates.md) | How can the key agreement be read alone? |
| | [changed tests](changed-tests.md) | Which tests became weaker in the second design, and was that right? |
| | [limits](limits.md) | Which limits hold for any design, and which are bugs? |
| | [model](model.md) | What stands in for the proofs that went with MLS? |
| | [outside check](outside-check.md) | What does a checker find that knows only the documents? |
| | [checks of the promises](promise-checks.md) | Which promises break on real processes, pass by pass? |
| | [two judges](two-judges.md) | What did the third judge see that the others did not, and what may a tap or a schism excuse? |
| | [peers](peers.md) | How to compare fairly with other systems? |
| earlier figures | [second-design-figures](second-design-figures.md) | What did release 0.1.0 measure on every scenario, and what had its fixes cost? |
| | [steady chat](steady-chat.md) | What did the fixes before the release cost? |
| | [growth](growth.md) | How did waits, bytes, memory and disk grow with size, history and load? |
| | [beside the peers](peers-figures.md) | How did the first design compare with iroh-gossip, OpenMLS, p2panda and beekem? |

These decisions have been overturned. Each file says at its top what replaced it, and keeps its figures and its mistakes.

| replaced by | read | which asked |
|---|---|---|
| flat commits | [re-proposal](re-proposal.md) | Who commits what the winner lacks, and when? |
| | [healing](healing.md) | How do hundreds of losers get onto the winner? |
| | [bursts](bursts.md) | What if sixty start an update at once? |
| | [keys ahead of commits](keys-ahead-of-commits.md) | Must messages wait for a commit? |
| | [stopgaps](stopgaps.md) | Must they even wait for it to be made? |
| gossip and place | [spreading](spreading.md) | How does one message reach 500? |
| | [repair](repair.md) | How do two members find what one lacks, for a few bytes? |
| | [idling](idle.md) | What does it cost to stay ready? |
| | [sites](sites.md) | How does a group share a thin pipe? |
| congestion and paths | [links](links.md) | When to send again, and how much at once? |
| | [thin links](thin-links.md) | Why do small groups still miss the ten seconds at 256 kbit/s? |
| the network layer | [overlay](overlay.md) | How does a group find out who is there, without every pair asking? |
| | [place](place.md) | How does a group learn where its thin links are, and spare them? |
| | [congestion](congestion.md) | How do hundreds of senders share a channel that none of them can measure? |
| | [large meshes](large-meshes.md) | How does a large group find its bridges? |
| | [sparse meshes](sparse-meshes.md) | How does news reach a member who hears only a hub, or one other? |
| | [bridges](bridges.md) | Why was news slow to cross a cut? |

## Bugs

[Each bug has a file](bugs/README.md), open or fixed, and [the open ones](bugs/open.md) name their tests.

## Records

[The words that entries use](words.md), [the figures in full](figures.md), [the releases in full](releases.md), and [how the manual was shortened](manual.md).
