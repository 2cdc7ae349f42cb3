# Outside an organisation, a kit's file was refused for a desk's group

**Fixed.** I444. Other. Found by an outside test of fixes.

Since the fix of O1 a list with no ID is taken only if its people are in the node's organisation. Without one, the desk that had founded the group refused its own team's file.

It is now also taken if the register beside the file has both this node and all on the list. Another team's register lacks the node. A file that is carried without its register still asks for the ID, as the guide and the changelog say.

Tests: the case `tools/admit_to_a_desks_group_without_charter`.
