# A stalled run was judged to say saved too early

**Fixed.** I250. A false alarm, as far as can be told. Found by a run of `main.toml` on 1,000 processes.

## How it showed

On seed 1409002 the judge found `saved_too_early` for two of 6,049 messages. Everything was shown. [The record of that run](../cost-of-the-fixes.md#at-f60c31da) has the details.

## Cause

The drill dated an event by its own steady clock, less a lag that it read from the *wall* clock. If that stepped forward between a sync and the reading of its event, "saved" was dated too early by the step.
A trial on 10 real nodes, 25 s for each row, with the wall clock of the drill and the nodes stepped together:

| trigger | `saved_too_early` |
|---|---|
| none; or 200 steps of 7 s alone | 0 |
| 100 pauses of the drill, of 80 ms | 0 |
| those pauses, with a step of 7 s in each | 16, reading just like I250 |
| one true stall of 7 s | the run is unusable: the relay's p99 was 4.9 s |

In I250's run the relay was "7 s late", and yet no message took over 2.4 s. The relay's lateness goes by the kernel's stamps, which are of the wall clock, so that fits a step. It is no proof, since the history is gone.

## Fix

The event stream gives each sync's end on `CLOCK_MONOTONIC` too, and the drill reads only that. Nodes whose clocks a scenario sets were judged by arrival, and are now judged like the rest.

Not taken: to track the wall clock's steps in the drill. When a stall is longer than the step, a stamp can belong to either side of it.
A step still shows in the relay's worst lateness, and sends the few datagrams that were in its socket on at once. No promise is judged by that.

## Tests

`client::tests::a_step_of_the_wall_clock_does_not_date_an_event_earlier`, and `clocks::the_stream_dates_an_event_by_the_monotonic_clock_whatever_the_wall_clock_says`.
