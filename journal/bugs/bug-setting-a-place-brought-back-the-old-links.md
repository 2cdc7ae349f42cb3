# Setting a place brought back the old links

**Fixed.** Wrong answer. Found by a test on a machine with three times its load.

## How it showed

A node had joined a new Wi-Fi, and said so. After `PUT /v1/me/place` it no longer had that subnet.

## Cause

By reading: the program notes new links only once the node has synced them. A request in between read the old ones, told the node of those, and noted them last.

## Fix

One telling at a time, and a request reads the links when its turn has come.

## Test

`interfaces::a_node_knows_the_netmasks_of_its_links_as_they_change_unless_it_is_told_its_place` showed it, but only does so when the sync is slow. No test forces that order.
