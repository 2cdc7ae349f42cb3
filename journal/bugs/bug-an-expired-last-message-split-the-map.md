# An expired last message split the map

**Fixed.** I1201. Wrong answer. Found by an outside test.

## How it showed

Xan pinned a brief and placed a marker, his group turned on expiry, and his last message expired. A member who had seen none of it removed him. Those who had the marker kept it, and for the rest it was marked, for good.

## Cause

`afterwords::by_generation` read a run's seat from its last message, since "what has expired is its start". That is false once a time to keep is set or shortened. It then found nothing to vouch for, so no witness signed a `Cut`.

## Fix

`Twins::last_kept` finds the last message up to any number that is still here, and the search goes by those. An expired end of a run is left out, since it may be of a later seat.

## Cost

Two more lookups for each run of a former member, and a binary search where its end has expired.

## Tests

`cuts::a_former_members_work_counts_everywhere_although_their_last_message_has_expired`, and `map/expired_last_message_splits_the_map`.
