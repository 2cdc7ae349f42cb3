# A tap that a removal for cause has undone is still called applied

**Fixed.** [The outside check](../outside-check.md) found it in `storm`, on seed 6201. In a split, 13 members let in one waiting guest. After the heal the guest waited again, and twelve taps said `applied`.

**The first guess was wrong.** The thirteenth tapper had been removed meanwhile, without cause, so one unsound tap seemed to outweigh twelve sound ones. A simulated story of that, with two tappers, passes:
`waiting::the_word_on_a_tap_is_true_although_another_who_tapped_is_removed_meanwhile`.

**The cause.** The record has three removals for cause, of other people, in the same seconds. Any such removal makes stale every tap that lies beside it (`Taps` in `ledger/seats/cleared.rs`), since who brought whom may be folded away.
So the guest is held again, as designed. But `fate` in `group/seats/reports.rs` takes a join that a hold has set aside for outlived, and calls it applied. One bystander's removal shows it:
`waiting::the_word_on_a_tap_is_true_although_a_bystander_is_removed_for_cause_meanwhile`.

| mend | what spoke against it at first |
|---|---|
| Only a removal of someone who brought the guest makes a tap stale | After a summary a thief's puppet could pass |
| The node taps again by itself | Its user has not seen the removal, and only a user lets in someone who is held |
| The tap is refused | This looks right, but no present reason is true of it. A new one reaches the API, the stored reports, the app and the outside check |

**The fix** is the second, where the first would have been right. The rule of soundness stays, so no node's view depends on what it has folded. Once the guest is held, the tapper's node goes through all the invitations on its disk.
If none leads from the distrusted person to that guest, its user would have said the same, and it taps again. Otherwise, or if it lacks some of the past, the join is `pending` again and its user is asked about that guest singly. Any member's yes or no ends that. A first version made it an unsigned join, as for an old disk, and so went on asking after another member had left the guest out.
Any other held join gets the same question, or is refused if its starter's own join was held with it.

Tests: `waiting::the_word_on_a_tap_is_true_although_a_bystander_is_removed_for_cause_meanwhile`, `waiting::a_tap_for_the_guest_of_someone_who_is_removed_for_cause_meanwhile_waits_for_its_user`.

`turmoil` now judges the word on every join, and has a walk of five splits in which guests are let in. Each of its two walks held on seeds 0 to 499.
