# A thief's guest stayed, and nobody could send, while the other admin was away

**Partly fixed.** Security. Found by a tester of the operator's tools.

## How it showed

One of two admins was robbed, and the thief invited a puppet. The other admin's device was off. After the revocation the puppet stayed, no enrolled member could send, and it read what a member of no organisation wrote.

## Cause

Puppets went by ordinary removals, which take an admin.

## Fix

Any member may remove a puppet with a revocation as its grounds. A node takes that on its author's own word only if its own diary shows a puppet too. Otherwise another member has to pass it on, as with any update that oversteps, and it is shown as no admin's doing. Its author does not call itself a witness, or the puppet would count as rightful if the removal were refused. The test showed both that, and that the returning admin listened for 20 s for a ledger from the thief, whom it no longer hears. It now waits for none.

**Left:** if only one member in reach can tell that it is a puppet, the others refuse its word, since it looks just like a member who throws out an admin. It gives way, writes nothing, and waits for an admin or a second such member.

## Cost

A `Remove` may now carry the revocation of another key than its person's.

## Tests

`lost_devices::the_puppets_go_although_the_only_honest_admin_is_away`. Against misuse: `lost::nor_by_calling_the_admin_a_puppet_of_a_device_that_is_lost` and `lost_devices::a_member_who_is_no_admin_and_was_away_puts_out_no_guest_whom_the_others_know_better`.
What is left: `lost_devices::known_issue_a_puppet_goes_although_one_enrolled_member_and_no_admin_is_in_reach`.

## Attempts to break it

A tester ran it on real processes with members who were not enrolled, off or wiped, and with a puppet who was made an admin and invited another. The puppet always went and read nothing, and an admin could invite it again. A member who had been away, and removed a rightful guest while alone, was refused by the others and could withdraw.
