# When a jammer stopped, each member of a large group passed every message to every other

**Fixed.** Lateness. Found by a developer.

## How it showed

In `scenarios/blackout.toml`, simulated, seed 7001, agreement took 12.5 s after the jammer stopped, and the run took 591 MB of air where others take 160. Nothing was lost, and everything was shown.

## Cause

It was neither backlog nor the brake. In the first second after the jammer the nodes queued a million pushes, of a few dozen messages.

Under the jammer each member had surveyed, found itself alone, and so become a gateway without a claim. It therefore kept its old label, as did all whom it missed. A gateway links at once to a missing member who
has its own label, since those are meant to be a few, and its next claim ends the link. But these had no claim to make. So within 150 ms most members were links to most others, and a link is passed whatever is new.

It takes a group that had a gateway before the jammer, as when one member is away. That is why few seeds showed it.

## Fix

Only a gateway that has made a claim does so (`Overlay::on_sign`). One that was alone links to the first whom it hears, and surveys, as it always did where it had no label.

## Cost

None.

## Tests

- `heals::members_whom_a_jammer_had_left_alone_do_not_each_pass_every_message_to_every_other` plays `scenarios/jams/jammer.toml`, which takes 49 MB without the fix, and about 10 with it.
- `overlay::tests::one_who_was_left_alone_does_not_link_to_everyone_who_is_back` fails without it too.
- `jams::hundreds_agree_in_ten_seconds_after_a_jammer_stops` is the first case. It now keeps every promise, in 163 MB and with a p99 of 0.2 s. So did seed 22001.

## Attempts to break it

A tester ran it with 44 real processes. It held in 4 runs of 4.
