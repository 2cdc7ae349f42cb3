# At the end of a chain, a message that everyone had was never called saved

**Fixed.** Wrong answer. Found by the review of cd740aa.

## How it showed

In a group of 80, the sender heard one member, who heard one more. All 79 showed its message, and five minutes later it still said *sent*. That was 2 seeds in 12 on that network.

## Cause

A receipt comes in the holder's own session, so the second one needs a path through the neighbour. The sender drew four readers by lot every 8 s, and had one probe in 3 s to try them through a relay.
But its neighbour had met all of them before the links were lost, and forwarded each probe down a link that was gone. Nothing that is forwarded is acknowledged, so it never found out.
Only one reader in 78 could be reached, and the sender had no way to know which.

## Fix

A sender with nobody left in reach to ask, or in a large group fewer than four, sends `WhoElse` to the two members whom it last heard. They name up to four whom they last heard directly, and each probe for those goes through whoever named them.
A member who is found that way is asked in turn. Those who are named get half of the queries, so a liar can't keep the others from being asked.

## Cost

Two new frames. While a message lacks a receipt and so few who could give one are in reach, two small questions and their answers every 2 to 8 s. The probes come out of the same allowance as before.

## Tests

`draining::a_message_from_the_end_of_a_chain_into_a_large_group_is_saved`: saved 0.8 to 5.8 s after the third node has it. With nobody asked whom they hear, it is unsaved after 30 s. The case that first showed it is `scenarios/regressions/never-saved-at-the-end-of-a-chain.toml`, which now holds.

## Attempts to break it

A second reader broke it with a second neighbour who keeps up its link and never gives a receipt. Someone was then always left to ask, so nobody was asked whom they hear, and the message was unsaved after 30 s.
Such a member could also take the honest one's place by naming the same people. Both are mended: `guides::a_neighbour_who_gives_no_receipt_and_lies_about_whom_it_hears_keeps_no_message_unsaved` is saved within 2 s.
By reading, two such neighbours can still be the last two whom the sender has heard, which leaves it to try by lot as before.
