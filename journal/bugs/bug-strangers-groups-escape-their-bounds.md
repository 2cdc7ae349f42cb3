# Strangers' groups took gigabytes, and kept out colleagues' invitations

**Fixed.** Hang. Found by the review of cd740aa.

## How it showed

24 summaries with long settings took 247 MB at every start, and 20 proofs that waited for a ledger took 153 MB. Each of 200 groups could hold 15 MB more. Once their ledgers weighed 64 MB, a colleague's group could not be fetched.

## Cause

Only ledgers had a bound in common, and parts of a summary weighed nothing. Work was rationed for each member of each group, and keys cost nothing. Unfolding a ledger ignored the bound, and nothing bounded the disk.

## Fix

All requests share one *room* (`room.rs`): 80 MB of ledgers, 24 of pages, 40 of all else, a fifth of a core, and 16 MB of the last of the disk. When it is spent they hear nothing.
Groups that colleagues have invited the user to have a second room. A stranger can put a colleague in its groups too, so a colleague's word gets a group only as far as its first ledger. If that shows a request, and there is no room, it is erased.

Allowing only 16 requests was the simpler way. But after a wipe every group is a request, and 16 would still have come to 240 MB.

## Cost

Unaccepted groups wait once they have 26,000 people between them, or their room is spent otherwise. Accepting one lifts that. A summary of over 4 MB, which is 100,000 leavers, is not fetched for an untouched group.

The bound is on what a node holds. Judging an offer takes more for a moment. In four trials with one offer near the limits, the peak was 35 to 83 MB, of which the node kept 17 to 43. A real process whose room was filled with people, ledgers and pages, and which was then given twelve such offers, peaked at 179 MB resident, of which it had 26 at rest.

## Tests

`strangers::all_strangers_groups_together_take_less_than_200_mb`, `strangers::the_summaries_of_strangers_groups_share_the_bound_of_their_ledgers`, `strangers::long_proofs_do_not_wait_for_ledgers_that_never_come`,
`strangers::strangers_groups_share_one_ration_of_work`, `strangers::strangers_ledgers_do_not_fill_the_last_of_the_disk`, `strangers::strangers_whose_ledgers_fill_their_room_keep_out_no_colleagues_invitation`,
`strangers::a_stranger_gets_no_more_room_by_putting_a_colleague_in_its_groups`, `strangers::folded_ledgers_are_not_unfolded_beyond_the_room_of_strangers_groups`.
The second and third are the cases that first showed it. The first leaves a node with 109 MB, and with 343 before there were rooms. The last passes without the bound on unfolding too, since a ledger that takes nothing is folded again.

## Attempts to break it

A second reader found four ways round: [hellos](bug-hellos-kept-their-lists.md), [short stretches](bug-short-stretches-made-long-requests.md), [signatures](bug-signatures-were-not-rationed.md) and [an old invitation](bug-strangers-keep-out-an-old-invitation.md). All are mended.

## A feigned split kept ledgers long

On the next network layer, the ninth ledger of `strangers::folded_ledgers…` found no room. The first guess was that folding waited for a metered chore. A trace showed that to be wrong: each ledger was folded within 30 ms, but from 13.5 MB only to 7.6. A third of each group is a key that never answers, which counts as a split, so 200 updates at least were kept and not 24.

An untouched group now keeps a split's longer tail only while its room is less than half full. The price: a stranger who fills 32 MB has the other unaccepted groups of that room fold at the usual pace in a true split. Accepted groups have no room, and are not affected. To change what counts as a split was not tried, since that changes what ordinary groups send, and a stranger could still feign one.
