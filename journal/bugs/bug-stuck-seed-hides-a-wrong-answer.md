# The swarm called a seed stuck that ended with a wrong answer

**Fixed.** Wrong answer, of the checker. Found by the review of cd740aa.

## How it showed

A seed that was stuck after a minute agreed after 142 s, and a node's last word on a removal was then untrue.

## Cause

While members disagree, a wrong roster or an untrue word may only be an update that has yet to arrive, so the swarm excuses them. It never looked again.

## Fix

A stuck seed is run once more, with a drain of 300 to 900 s, and is called wrong if it ends so.
So is one whose roster or last word is wrong after a minute while messages are still owed. It is called stuck only if it then ends with nothing amiss but the ten seconds.

## Cost

A third, longer run of each stuck seed. One that is stuck even after 900 s can still hide such a word.

## Tests

`outlook::tests::a_run_that_is_stuck_after_a_minute_is_wrong_if_it_ends_so`, on made-up reports, since any change to the network gives the seed another run.

## Attempts to break it

A second reader checked, by reading only, that the third run of a stuck seed can only make the outlook worse, and that a panic counts as wrong.
Another found the opposite fault. On the network of seed 661000263 the members agreed after 65 s of a jam, while a starter who was out had yet to hear that its removal stood. That was called wrong, though the word was true
40 s later. A rule to call such a run stuck was looser than the old one, and was undone. So that false alarm stays.
