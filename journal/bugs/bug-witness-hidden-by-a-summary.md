# A wiped node did not wait for a witness whose own removal a summary hid

**Fixed.** Security. Found by a developer.

## How it showed

One side of a split removed the witness, and went on until it had summarised that. A wiped node that this side invited again sealed for someone whom it had removed on the other.

## Cause

A summary has only the IDs of former members, and the doubt waited only for those whose profiles were in memory. That is also just the last 64 to have left, so a restored node could forget a witness while it waited.

## Fix

A summary's formers are waited for by their IDs until the past has come. The doubt then goes back through that, as far as the last update of an earlier life, and takes the profiles of those who can be witnesses. They stay in memory until it is settled.
So whoever withholds the past gains nothing.

## Cost

In an old group, a node that has lost its disk and had signed no update lately waits for the past, and then for all who were removed since its last. If one of them is gone for good, that takes a tap.
It names 64 by ID at a time, and keeps 500 profiles. A user who passes over all who are named passes over any beyond them too.

## Tests

`witnesses::a_wiped_node_waits_for_a_witness_whose_own_removal_a_summary_hides` leaked before, and passes. `hidden_witnesses::` has 80 later leavers, a restart, the tap, and a former member who need not be waited for.
`past::a_wiped_node_names_the_formers_of_a_past_that_is_withheld_and_one_round_of_taps_ends_that` withholds the past.
With this and the other fixes for lost disks, `lost_disk_swarm::` leaked in none of 600 small and 12 large new seeds.

## Attempts to break it

A second reader looked, by reading only, for a wait that neither the past nor a tap ends, also with 500 profiles kept, and found none.
