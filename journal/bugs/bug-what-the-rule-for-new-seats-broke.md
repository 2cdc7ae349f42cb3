# What the rule for new seats broke

**Fixed.** J2, J3, J4, J6, J7. Wrong answer. Found by an outside test of [that rule](../present.md).

| ID | how it showed | cause | fix | test |
|---|---|---|---|---|
| J2 | A thief's order counted for all, if a later joiner had reported the loss | S3's fix | Taken back for removals for cause | `marks::a_thief_is_marked_although_its_epoch_does_not_list_its_remover` |
| J3 | With nobody left from before, a returner's map stayed empty | Unknown markers were hidden | They are shown, as unconfirmed | `present::what_no_member_in_reach_can_know_is_unknown_until_one_is_who_can` |
| J4 | A returner whose inviter went off passed no brief on | The copy waited for a turn | The inviter sends it at once | `present::a_returner_whose_inviter_goes_off_at_once_passes_the_brief_on` |
| J6 | A thief took a marker off every map | The member who had that first sent word of it | None is sent of a thief's end or pin, nor heeded beside the marked end | `present::what_a_thief_has_ended_at_one_member_is_not_ended_for_the_rest_by_a_handover` |
| J7 | An earlier release's handover brought back a marker | Its quote of the taking off was ignored | That counts | The case `seats/old_handover_revives_marker` |

Older than those: if the loss was reported by a later joiner, the thief's *brief* was copied by the member who had it first. [A member who had it judges it again](../present.md#what-was-written-just-before-going), by the removal's date.
`present::a_thiefs_brief_does_not_spread_after_a_later_joiners_report` was the known issue.
