# Rosters gave seats and offices that the sheet did not

**Fixed.** O6, F5, F11, K66. Leak. Found by outside tests with spreadsheets as people keep them.

Hidden columns, the hidden rows of an .xls and struck-out rows were read. Ticks and fillers became groups. Two lists side by side were taken for one, and a second table's "Driver" for "Officer". Merged cells of an .ods were misread, and a renamed person got a second identity.

**Fix.** `roster/looks.rs` reads what each format hides, merges and strikes out. What is hidden is passed over with a note. All else that can be meant in two ways is refused by its row and column. Reading ticks as seats would have been one more guess.

**Cost.** No group on a roster can be called "X", "N" or "0".

**Later.** Nothing tells a wholly new name, with no address, from a new person. So a roster that gains some people and drops others now takes `--not-renamed`. The conditional formats of an .xls are read too. Their test's records are built by the test, and no file that a spreadsheet saved has been tried.

**Tests.** `what_could_be_meant_in_two_ways_is_refused_by_its_cell`, `each_format_is_read_as_its_author_sees_it`, `seating::someone_who_is_renamed_gets_no_second_identity_unnoticed`.

## What the fix broke

Found by an outside test that compared the tools with those of 0.2.0. A group `1) Boats` was refused, and so was an .xlsx with backslashes in its paths. Only an open bracket now shows a name that was cut, and a part is found however its path is written.
A group `N`, a `1` under "Group (1-5)" and the row `Ana, Boats,Medics` stay refused, since each can be read in two ways.

That test also found that words struck out within a cell, a struck number in an .xls, and "TBA" or "(none)" still gave seats. All are refused now. So is any cell that a conditional format can strike out, since no condition is worked out.
The tests are the last two in `roster/tests.rs`.
