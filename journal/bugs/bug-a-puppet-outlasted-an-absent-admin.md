# A thief's guest stayed, and nobody could send, while the other admin was away

**Fixed.** Security. Found by a tester of the operator's tools.

## How it showed

One of two admins was robbed, and the thief invited a puppet. The other admin's device was off. After the revocation the puppet stayed, no enrolled member could send, and it read what a member of no organisation wrote.

## Cause

Puppets went by ordinary removals, which take an admin.

## Fix

Any member may remove a puppet with a revocation as its grounds. A node takes that on its author's own word only if its own diary shows a puppet too. Otherwise another member has to pass it on, as with any update that oversteps, and it is shown as no admin's doing. Its author does not call itself a witness, or the puppet would count as rightful if the removal were refused. The test showed both that, and that the returning admin listened for 20 s for a ledger from the thief, whom it no longer hears. It now waits for none.

That left a group with only one enrolled member in reach, since the others kept no diary. Now every member of an organisation's group keeps one, and takes a revocation from the group's record of it.
So it sees the puppet for itself, seals nothing, and removes it. Where there are such members, whoever is no admin records the loss first, since they would refuse a record that follows a removal which they can't yet believe.

A member who came after the loss has no date for the guest, and can't tell the remover from someone who oversteps. It still refuses the removal, but its user is asked, and its messages wait.
One who is out of reach until the remover has given way is not asked, and is like [any later member](../../docs/threat-model.md) who has heard no earlier one.

## Cost

A `Remove` may now carry the revocation of another key than its person's. A member of no organisation keeps a diary too, and puts out a rightful guest wherever an enrolled one would.
For 14 days after a loss, any member can cost those who came after it a tap. A node of no organisation does not go through more than 1,024 deeds for a request that it has not accepted.

## Tests

`lost_devices::the_puppets_go_although_the_only_honest_admin_is_away`. Against misuse: `lost::a_member_cannot_remove_an_admin_by_calling_them_a_puppet_of_a_device_that_is_lost` and `lost_devices::a_member_who_is_no_admin_and_was_away_puts_out_no_guest_whom_the_others_know_better`.
With one enrolled member: `lost_devices::a_puppet_goes_although_one_enrolled_member_and_no_admin_is_in_reach`, `lost_devices::a_puppet_goes_although_the_thief_has_made_it_the_only_admin`
and `lost_devices::a_later_member_who_cannot_take_the_word_of_one_who_is_no_admin_is_asked`. All three failed before.

## Attempts to break it

A tester ran it on real processes with members who were not enrolled, off or wiped, and with a puppet who was made an admin and invited another. The puppet always went and read nothing, and an admin could invite it again. A member who had been away, and removed a rightful guest while alone, was refused by the others and could withdraw. Nobody has tried the fix for one enrolled member yet.
