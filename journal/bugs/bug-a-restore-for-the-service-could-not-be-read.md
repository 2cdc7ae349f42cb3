# A backup could not be restored for the service

**Fixed.** I233. Hang. Found by following the field guide with an unprivileged user.

The service's user could not read a backup, which only its writer may. Restored by root, the identity was root's, and the node could not read that.
A new file that root writes in another's private folder now belongs to that user, as one that it replaces already did. The guide has root do the restore.

Test: `backups::an_identity_that_root_restores_belongs_to_the_owner_of_its_folder`. Nothing was run under systemd.
