# A restored box unmade leads, and brought back an unmade admin

**Fixed.** I1073. Wrong answer. Found by an outside test.

A box was started from last night's copy, and approved a lead. When the phones woke, the leads of that day were unmade, and one who had been unmade was an admin again. Any user who changed the admins on an old disk had the same.

**Cause.** A choice that is made while a node listens is signed again if an earlier one of its own beats it. That took a whole list for the choice, though all but one name came from the old disk.

**Fix.** A list is signed again only if it opens the group, or closes an open one. For any other the ledger's amendments already make the changes again, and only those.

**Cost.** To make someone an admin on an old disk does not hold if the lost life had unmade them. Make them one again.

**Tests.** `former_admins::a_list_that_is_made_on_an_old_disk_changes_only_what_its_user_has_changed`, and the case `restores/restored_box_unmakes_leads`. Both failed before.
