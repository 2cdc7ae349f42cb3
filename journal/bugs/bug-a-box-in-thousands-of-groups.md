# A box in thousands of groups did not do all that one in 30 does

**Fixed.** I1043. Hang. Found by an outside test, and by timing 30 routes and 23 commands at a box in 30 and in 3,000 groups.

## How it showed, and why

| what | cause | fix |
|---|---|---|
| A wiped box stopped at 1,000 groups, and the rest had to be accepted one by one | Groups that the user has not touched have 1,000 places, and the settings backup has no room for thousands of acceptances | A seat that an officer has given takes no place |
| Of the groups that had no place, only 1,000 were asked for again | The rest were forgotten until their check-in, which takes 33 hours there | 12,000 are remembered |
| `tidewater read` took 29 s for 200 messages | `…/renamed` and `…/long-gone` listed all groups, even for an empty answer | Only if they have a name to compare |
| A stick for 3,000 groups took 9 s to load | Each bundle's label was compared with a new hash of every group's ID, which was a quarter of that | An index of labels |
| By reading: the log compared all names anew for each group in which someone was renamed or long gone | The same | It compares them once |
| By reading: each group of a wiped box searched all groups for the names of its unheard | | One list searches once for each name |
| By reading: each visit to a carrier looked for each group in a list of all | | A set |

With those fixes the wiped box has all 3,000 groups in 34 s, and `read` takes 0.4 s. All times are single runs of a debug build on a busy machine.

## Cost

An officer, or the thief of its device until that is revoked, can put a node in groups until their ledgers take 64 MB. The groups that are remembered take up to 1 MB.

## What is left

`tidewater read` still lists all groups once for each group that it prints and in which someone has been renamed. The link looks through all of a peer's waiting frames at each send, which was 14% of a box's work after an SOS.

## Test

`many_groups::a_wiped_box_gets_back_all_the_groups_that_an_officer_has_put_it_in`. The other rows have no test of their cost.
