# A route that grew as losses began passed for a full queue

**Partly fixed.** I153. Stuck for minutes. Found by the swarm, on seed 148.

## How it showed

Fifty members took over three minutes to be shown one burst, on a channel that was nine tenths idle.

## Cause

A level delay with much loss was taken for a full queue for at least 60 s, however hard the node had braked, and however few shared the link.

## Fix

`net/ways/spell.rs` takes it for the route sooner in two narrow cases. Other rises are throttled as before. A true queue of that kind is then braked less. [The figures](../network-one-way.md#a-longer-route-with-losses).

## What is left

Where a round trip grows by 90 or 250 ms, each of three seeds leaves 240 to 850 readings unshown after a minute of idle air. At 150 ms, 10 of 16 other seeds than 148 leave a few.
[Two more attempts](../network-shared-toll.md#a-longer-route) have the cause of those few, and a rule that drains the others.

## Tests

`simulated::fifty_whose_route_grows_as_losses_begin_do_not_throttle_themselves_for_minutes` and `draining::a_few_agree_in_ten_seconds_although_their_way_grows_a_little_longer_as_losses_begin`.

`simulated::known_issue_fifty_whose_route_grows_by_more_do_not_throttle_themselves_for_a_minute` is expected to fail.
