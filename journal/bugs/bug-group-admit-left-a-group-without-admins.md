# `group admit` left a group without its admins, and called it done

**Fixed.** I1079. Security. Found by an outside test.

The command was interrupted and run again, or was first run on a node other than the founder's. The group stayed open or lacked an admin, and later runs said that it was done.

**Cause.** It invited and chose in two requests, and chose only those whom that very run had invited.

**Fix.** One request gives the seats and the offices. If the group has never had admins, every marked member is owed the office, and a node that may not choose says whose node can.

**Cost.** None.

**Tests.** The cases `tools/admit_on_each_node_leaves_no_admins` and `tools/interrupted_admit_leaves_no_admins`. Both failed before, the second in four runs of five.
