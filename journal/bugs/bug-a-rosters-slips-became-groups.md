# A roster's slips became groups, and vacancies people

**Fixed.** I1234. Found by an outside test of the clients.

## How it showed

"〃" seated people of different teams in one group. "Médicos" and "Medicos" split a team. "Vacant" became an officer. A desk gave "Ana Nunez" a second phone beside Ana Núñez's. The preview lacked the groups of people with only a phone.

## Cause

Nothing knew ditto marks or vacancies, and only some callers looked for names that look alike.

## Fix

A ditto is the cell above, or a mistake. A vacancy is refused, or left out on the page. [One rule for names](../doubts-in-rosters.md) has the page, `provision` and the desk ask about look-alikes.

## Cost

"Team I" beside "Team L" takes one answer, or `--as-spelled`. A desk asks about Arnal once it has enrolled Amal, unless its roster lists both.

## Test

`roster::tests::a_ditto_…` and `a_post_that_…`, `register::names_that_look_alike_…`, `poster::only_the_phone_…`, and the case `tools/roster_makes_groups_of_slips.py`.
