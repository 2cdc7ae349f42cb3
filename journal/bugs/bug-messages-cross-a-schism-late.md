# Saved messages took over 90 s to reach a member on the other side of a schism

**Partly fixed.** Hang. Found by the check of the promises.

## How it showed

In [the check of the promises](../promise-checks.md#8fe3c99), the profile `schism` broke promise 2 on seed 401. A group ended as two, and seven members of the smaller side had held seats on the larger one during the split.
For 70 s after the heal, at 5% loss, they got few of the messages of those epochs, while people who were simply out got theirs within 32 s. Then each got 40 to 190 in one burst.

Node 28, which had been removed and invited again nine times, was still getting them in bursts when the run ended, 95 s after the heal. It had never been shown 6 saved messages, and had been offered 22 only ahead.
Members of its own side had held some of those for 20 s. So they were probably late and not lost, but the record ends before it can tell.
In one more run that ended in a schism, with a longer drain on a busy machine, all came, the last after 104 s.

## Cause

The messages had come, and were held back. One from a sender without a seat, under an epoch whose updates are lacking, waits a minute for them while any ledger is on its way. The other side's updates never come, and some ledger always was:
each peer of that side offers its own, and those of people without a seat were put off for want of work. That ration was shared with the node's own chores, one of which took nearly all of it at each change of a disputed ledger.

This was traced in simulated splits of 40 nodes like the profile's, where a group that became one also showed messages 30 to 50 s after the last had been fetched. The first run's record can't show that it was the same, but its bursts came after a minute.

Messages also yield to keys on a strained network, and the [unasked removals](bug-a-schism-removes-people-unasked.md) kept those unsettled.

## Fix

Such a message no longer waits for a ledger from the other side of a schism, nor for one that is put off. Chores have a ration of their own. A node that says `schism` no longer puts keys first for the other side, and follows up no head of someone who is parted.

**What is left.** In a simulated schism of ten at 20% loss, the backlog still takes over 15 s, and took up to 31 s before the later fixes. Messages yield to keys until both reader and holder say `schism`, and before that each fetches the other side's ledger from every peer who offers it.

On real processes it is worse, at least on an overloaded machine. After these fixes, seed 941 ended in two schisms. Messages were still being shown 105 s after the heal, when the run ended, and 287 readings were still owed.
Seats went on changing in some nodes' ledgers until then, though nobody entered an epoch after 40 s. Nodes had waited 53 s for cores, so the check did not count it. Those readings have not been traced.

Its one `never_sent` was a restored node's. That must hear everyone who may hold a removal, and 99 s after the heal it had yet to hear three, all of the other side and in reach. So had a wiped node.
A member counts as heard once its ledger has been fetched and judged. In simulated schisms the wait grew with ledgers and members: 1 to 2 s for ten with short ledgers, 3 to 8 s after 600 updates, and 20 s for twenty after 1,500.
It ended in each of those runs. The record can't show that it would have in 941. The message would then have waited for its user to answer 25 questions.

## Cost

If the other side of a schism can be joined after all, that does not go before messages, and its messages are marked until their senders' joins have come. A node may do a second ration of work.

## Tests

`ledger::a_message_from_across_a_schism_does_not_wait_for_a_ledger_from_there` of the attacks, and the ledger's `chores_and_the_offers_of_those_without_a_seat_do_not_use_up_each_others_work`, failed before.
What is left is `camps::known_issue_what_is_owed_crosses_a_schism_in_fifteen_seconds_on_lossy_links`, which also demands that all has come within a minute.
The wait after a lost disk is `camps::known_issue_it_does_so_in_ten_seconds_after_a_long_split`, and the test before it holds that it ends.
`python3 outside/promises/check.py --profile schism --seed 401` first showed it. A seed does not fix the timing, and few runs end in a schism.

## Attempts to break it

A second reader broke the first fix, which only let messages go before the other side's keys: they were then still held back for a minute.
A tester sent a later joiner's message across a schism on real processes. It was shown 7 s after the heal, and 8 s with a fifth lost. An honest joiner on the reader's own side was not marked, with no loss or with 30%.
