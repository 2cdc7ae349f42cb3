# A tap that a removal for cause has undone is still called applied

**Open.** [The outside check](../outside-check.md) found it in `storm`, on seed 6201. In a split, 13 members let in one waiting guest. After the heal the guest waited again, and twelve taps said `applied`.

**The first guess was wrong.** The thirteenth tapper had been removed meanwhile, without cause, so one unsound tap seemed to outweigh twelve sound ones. A simulated story of that, with two tappers, passes:
`waiting::the_word_on_a_tap_is_true_although_another_who_tapped_is_removed_meanwhile`.

**The cause.** The record has three removals for cause, of other people, in the same seconds. Any such removal makes stale every tap that lies beside it (`Taps` in `ledger/seats/cleared.rs`), since who brought whom may be folded away.
So the guest is held again, as designed. But `fate` in `group/seats/reports.rs` takes a join that a hold has set aside for outlived, and calls it applied. One bystander's removal shows it:
`waiting::known_issue_the_word_on_a_tap_is_true_although_a_bystander_is_removed_for_cause_meanwhile`.

| mend | why it was not tried |
|---|---|
| Only a removal of someone who brought the guest makes a tap stale | After a summary a thief's puppet could pass |
| The node taps again by itself | Its user has not seen the removal, and only a user lets in someone who is held |
| The tap is refused | This looks right, but no present reason is true of it. A new one reaches the API, the stored reports, the app and the outside check |
