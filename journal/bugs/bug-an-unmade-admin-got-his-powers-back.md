# An unmade admin stayed listed, and got his powers back

**Fixed.** I1072. Wrong answer. Found by an outside test.

Ana put Dee in Ben's place and left. Across a split Ben made Cy an admin, and his list held. All listed Ben and Cy, and after a summary Ben removed Dee.

**Cause.** No admin could drop a senior, so with Ana gone nobody could amend the list. The unmaking was only in memory, and the next summary forgot it.

**Fix.** A list [need not keep a senior who has been unmade](../former-admins.md) since the last checkpoint. No member signs a summary while an admin has an amendment to make.

**Cost.** Summaries wait for that admin. To check such a list rebuilds its past once.

**Tests.** `former_admins::an_unmaking_holds_although_no_senior_admin_is_left`, and the case `seats/unmade_admin_stays_once_the_unmaker_leaves`. Both failed before.
