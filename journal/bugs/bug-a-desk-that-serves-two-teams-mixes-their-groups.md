# A desk that serves two teams mixes up their groups

**Fixed.** I520, I521. Security. Found by an outside test of fixes. Both are what is left of [O1](bug-admit-went-by-a-groups-name.md).

## How it shows

Outside an organisation, a desk enrols phones from two teams' rosters, which each have a group of one name. Its file has a member seat the other team's phone in our group (I520). Or a later kit's file, run at that desk, seats our newcomer in the group that it founded for the others (I521).

## Cause

A desk does not note which roster an enrolment or a founding came from. Its kit's groups, and its place in the register, are taken for proof of the roster.

## Attempts

To ask for an ID for every desk's file hid I520, but refused the ordinary file of one's own desk, which 0.2.0 took, and an ID that is written in both teams' rows seats both. So that was narrowed, which brought I520 back. A desk could note whether a roster was its own, which was not built.

## Tests

The cases `readers/desks_file_seats_another_teams_phone` and `readers/admit_takes_a_group_that_our_desk_founded_for_others`.

## The fix

Only `provision` gives a roster's group its ID, and nothing goes by a name: [the design](../groups-by-id.md). Both cases now pass.
