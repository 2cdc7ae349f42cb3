# A member who had been off for a week did not get back, and said that the others were flooding

**Partly fixed.** Hang. Found by a tester of the core.

## How it showed

On real processes and clean links, a member was off for 7,200 updates, or for 3,600 that six made at once. It was not back 100 s after its start, could not send, and named up to six honest members as flooding.

## Cause

Two things. It checked each summary against all of the history before it, and that work counts as weight. So the weight grew by the square of the length, and far faster if the node had an update of its own beside them all.

And it charged all of that to the authors' rations, as if they had just written it. Each peer was an author, so each had its offer cut short.

## Fix

A summary in a long ledger is checked from the latest one that is a waist of its past, as those who were there checked it. Only if that fails is it checked in full.

An update on which another member's has built, in the same offer, is neither charged nor refused for its author's ration. That member has taken it.

## Cost

Two members who flood together are no longer shown as flooding for what they build on each other. No ration stopped them before either. In one simulated run each, a member was back in 4 s after 7,200 updates, in 8 s after 20,000, and in 17 s after 50,000, by when its ledger was full.

## Tests

`catch_up::a_member_who_was_off_for_a_week_of_updates_is_back_in_seconds_and_blames_nobody`, `catch_up::a_member_is_back_in_seconds_after_a_week_of_updates_that_were_made_all_at_once`. What is left: `catch_up::known_issue_a_storm_without_a_pause_leaves_room_in_its_ledger`.

## Attempts to break it

A tester ran the first case again on real processes. The member was back in 3 s after 3,600 updates in turn, and in 6 to 11 s after as many at once, though once in 20 to 50 s under heavier load. It blamed nobody.
But a storm of 100 updates a second has no waists. After 3,600 such the member's ledger was full in 10 runs of 10, and in 3 of 4 it still refused a new name 40 to 60 s later.
