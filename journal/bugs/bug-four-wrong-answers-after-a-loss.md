# Four wrong answers after a device was lost

**Fixed.** Wrong answers. Found by using the app.

| how it showed | cause | fix | test |
|---|---|---|---|
| A member who was no admin reported a device lost, which removed nobody. After joining anew they were asked about "their removal". | A deleted group that came back was taken for one that a lost disk had forgotten. | A group that the user deleted raises no such question, nor does a seat that was left to the admins. | `after_losses::a_report_that_could_remove_nobody_is_not_called_a_removal_when_the_group_is_joined_anew` |
| When the only admin was revoked, a member was said to have claimed that the admins were gone. | A node unmakes lost admins by way of a claim, and that was told like a user's. | It is not told. | `after_losses::nobody_is_said_to_have_claimed_anything_when_the_only_admins_device_is_lost` |
| A replacement was put out when its confirmer's device was reported lost, and nobody was offered it again. | Any `Replace` in the ledger counted as done. | It is offered again, and its own app says why it is out. | `replacements::a_replacement_whom_a_lost_device_had_confirmed_is_offered_again` |
| Where the officer was the only member left, nobody could confirm a replacement. | History takes the word of a second person. | That officer lets it in by a plain join, without the history. | `replacements::an_officer_who_is_the_only_member_left_lets_in_the_replacement_without_its_history` |
