# A node whose disk was unmounted made a new store under the mount point

**Fixed.** Loss. Found by a tester of the operator's tools.

## How it showed

The data folder was on a stick, which failed and was unmounted. Half a second later the node said that the disk worked again, and took messages. Once the stick was back and the node restarted, those that had reached nobody were gone: 3 runs of 3.

## Cause

A reopening was a start, and so created the folder and the store if they were missing.

## Fix

A reopening creates no folder, and a store only beside one that was set aside. Until the data is back the node refuses calls, and says why. Nor are pairings, the app's index or the choice about discovery written under the mount point.
When the disk is back the node takes `node.lock` again, so that commands find it.

## Cost

If `store` is deleted under a running node, it takes a restart to go on.

## Tests

`copies::a_node_whose_disk_is_unmounted_makes_no_new_store_and_goes_on_once_it_is_back`

## Attempts to break it

A tester ran the case that showed it again, and one in which the folder is renamed under the node. Sends were refused with `disk_failing`, no folder was made, and all went on after a restart with the data back.
