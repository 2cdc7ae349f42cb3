# One puppet opened the group of an only admin

**Fixed.** I45. Leak. Found by an outside test of lost devices and admins.

## How it showed

The only admin's thief added someone. After the revocation any member could add an outsider, and the confirmed replacement was no admin.

## Cause

Members emptied the list whenever there was a puppet and all admins were lost or puppets. The thief had chosen no list, so none was put back.

## Fix

If all admins are lost keys, and any member can record that, the owner's list is left alone. In a group that an outsider founded it is still emptied, since nobody else could end those seats.

## Tests

`vacancies::a_thief_who_only_adds_a_puppet_does_not_leave_the_group_open`, and the case `losses/puppet_opens_a_sole_admins_group`.
