# Open bugs and limits, in full

Each ID of [the known issues](../../docs/known-issues.md) and [the limits](../../docs/limits.md) has an entry here, with its conditions, figures and test. Delete both together.
Each test or [case](../../outside/cases/README.md) that is named demands the right result, and is expected to fail, so it speaks up once the bug is gone. Where a bug has several forms, it may show only one.
[The index](README.md#by-id) has each ID's cause, and [the review of the limits](../limits.md) says which part of an ID no design avoids. Figures were measured on earlier releases, and those of jams mostly on 0.1.0.

## Loss

- **K1, K70. Some jams do not drain.** Slow and lossy shared air can stay full of catching up for minutes or longer, most often once hundreds have restarted together. Saved messages are not shown meanwhile, and rosters stay old: [drawn field](../figures.md#field-networks) 61090217 takes up to eleven minutes to drain, and 8420003 ends with tens of thousands of readings unshown. It helps to start the nodes with `--site`, and a few at a time.
  Test: `jams::known_issue_hundreds_behind_short_queues_are_shown_everything_twenty_seconds_after_a_heal`.
- **I1004, I1005. After a lost disk, an old block or decline can leave or erase a group.** [A block made a wiped node leave a group](bug-a-block-made-a-wiped-node-leave-a-group.md); [A declined seat that fell erased the next](bug-a-declined-seat-that-fell-erased-the-next.md). [A patch](../consent.md) has the fix.
  Cases: `consent/block_leaves_a_shared_group_after_a_lost_disk`, `consent/declined_seat_that_fell_deletes_the_next`.
- **N8. A handover to one person can be lost with their device.** That takes its sharer and all others who were sent all of its messages being gone for good, so that no device is left which was ever allowed to read them. Until one of them is in reach, the replacement can't open it. One of 0.2.0 is lost if the device never ran this release. Hand over to two people.
  Test: `replacements::known_issue_a_replacement_opens_a_handover_although_all_who_were_sent_its_messages_are_gone`.
- **I760. A new shift lacks the brief or an open SOS if only mail reaches those who had it.** That takes an inviter who lacks it, and the removal of all holders before mail has told them of the join.
  Test: `passed_briefs::known_issue_a_new_shift_gets_the_brief_by_mail_from_someone_whom_it_has_removed`.
- **I870. A new shift lacks the brief or an open SOS if the old one is off at once,** until it removes them, and [for good if it restarts first](bug-three-gaps-in-passing-on.md) and they stay off.
  Test: `passed_briefs::known_issue_a_new_shift_keeps_what_came_with_its_join_across_a_restart`.
- **K9. A damaged store takes with it what no member has.** On a phone as on any device it is set aside, which is announced: repeat that.
  Test: the last in `web/tests/own-damage.test.js`.
- **K10. Some records are on one disk only.** Retry keys of refreshes and replacements, the list of people from an officer's kit, and up to 3 h of read marks go with a lost disk. So do decisions that had reached no backup holder, ICS 214 marks on notices, and marks and enrolments beyond some 200. Print the log at the end of each shift, and keep the charter's `register.csv`.
  A founding or a join is recognised only once its ledger is back, and a join only if it was signed at once and is not yet in a summary.
  Test: `settings_backups::known_issue_a_join_that_is_retried_before_the_ledger_is_back_is_recognised`.
- **K11. A folder from before 0.1.0 is refused.** Its history can't be put back. Export it with the old program. That is by design: no release wrote one, and it is left untouched.
  Test: `formats::a_folder_of_an_earlier_format_is_refused_untouched_and_the_advice_works`.
- **K5. Saved on two disks.** A receipt counts for 20 s, even if its holder has lost its disk since. That holder fetches the message again when it is back.
  Test: `outbox::known_issue_a_holder_can_lose_its_disk_just_after_its_receipt`.
- **K2. A member can be stranded.** One who was away lacks the newer messages if every disk with the updates that it missed is lost before a later joiner has fetched them. Its user should add the card of a member, also if it says `schism`, and is then asked about whom it had removed meanwhile.
  Test: `past::known_issue_a_member_gets_back_although_every_disk_with_what_it_missed_is_lost`.
- **K8. Three damaged pages drop confirmed writes unnoticed.** Those are both copies of the last write, and its count. Repeat what you had just sent or removed.
  Test: `damage::known_issue_the_loss_of_both_copies_of_a_record_and_of_its_tally_is_noticed`.
- **K13. Only a removed sender's draft is left.** If its other holders' disks are lost, a saved message is read only once its sender is invited again, and sends it anew.
  Test: `old_disks::known_issue_a_saved_message_is_read_although_only_a_removed_senders_draft_is_left`.
- **K3, N1. Some of a replacement's history waits for a second tap.** That is what only members hold who left before its confirmer joined, and who must not have deleted the group. It is also a message written while the thief had put out the member who later confirms it, if all who were with the thief have gone. It comes once a holder's user, who is asked, confirms the replacement too.
  Test: `replacements::known_issue_a_replacement_gets_a_message_of_a_thiefs_branch_whose_sender_has_gone`.
- **K4. An old epoch can be passed off as new.** With expiry, a tampered member who is your only way to the rest can have you write under an epoch that they have erased, and that may be called saved. Keep messages for longer than your splits last.
  Test: `epochs::known_issue_an_old_epoch_is_not_sealed_under_although_its_author_calls_it_new`.
- **K6. Two liars can make a message saved.** Only its sender then holds it. Remove them.
  Test: `limits::known_issue_two_members_who_keep_nothing_cannot_make_a_message_saved`.
- **K7. Three keepers together can end a large file.** Once full nodes have evicted it, three liars or three disks lost in 90 minutes lose it. Give files enough room.
  Test: `keeping::known_issue_a_file_outlasts_three_keepers_who_drop_it_once_the_others_have_evicted_it`.

## Leaks and security

- **I1000, I1002, I1003. A lost disk can undo a block, or the removal of all of a group's other members: after a change of shift, a deletion, or if you have only read.** [Deleting a group dropped the backup of its removal](bug-a-deletion-dropped-the-backup-of-a-removal.md); [The settings backup stayed with the old shift](bug-the-settings-backup-stayed-with-the-old-shift.md); [Someone who only read had no settings backup](bug-someone-who-only-read-had-no-settings-backup.md). [A patch](../consent.md) has the fix.
  Cases: `consent/deletion_drops_the_backup_of_a_removal`, `consent/settings_backup_stays_with_the_old_shift`.
- **K32. Nothing waits for a removal that only one former member shows.** Whom they removed reads on until someone answers about the other side. Answer before you write.
  Test: `allegations::known_issue_a_removal_that_only_its_removed_starter_holds_is_waited_for`.
- **I50. A revoked device can open mail that was left for it under 0.2.0.** A box or courier still hands that out, though it holds the revocation. It ends when that mail expires, after a fortnight of running time. Guard the sticks until then.
  Case: `upgrades/upgraded_box_serves_lost_device`.
- **B1. A restored identity can miss a revocation.** That is one that only contacts hold which are in none of its groups, and which it first heard after the backup, unless a member in reach keeps word of that. Make a new backup once everyone has started.
  Test: `forgotten_notices::known_issue_a_wiped_node_waits_for_a_contact_whom_it_had_only_just_heard`.
- **I347. A bare secret can undo the removal of all of a group's other members.** That takes an identity with no papers on an empty disk, and writing there before it has heard of any other group. Back it up once you are in your groups, and look over the members after a restore.
  Test: `reports_of_losses::known_issue_a_wiped_node_that_knows_of_no_other_group_waits_for_its_backup_holders`.
- **K24. An image of a whole disk passes for a restart.** So does a snapshot, a kit that is used twice, or a phone's restored storage. Unless a member in reach gives it away, it writes to those whom it has since removed. Run `tidewater restored` before its first start, or put back a copy of the folder instead.
  Test: `images::known_issue_an_image_that_nothing_gives_away_seals_nothing_for_the_removed`.
- **K25. An image lets in unpaired phones and revoked tokens.** So can the original folder after a time on its copy. Run `tidewater restored` before its first start.
  Test: `copies::known_issue_an_image_that_nothing_gives_away_brings_back_no_phone`.
- **K28. A restored node does not wait for a witness whom it never knew.** If all who hold a removal joined after the backup, and nobody in reach has heard of them, the removed person reads what it writes. Look over the members.
  Test: `witnesses::known_issue_a_witness_of_whom_nobody_in_reach_has_heard_is_waited_for`.
- **K29. Going on without the only witness forgets a removal.** After a lost disk, the removed person then reads what you write. Wait, if the witness may come back.
  Test: `witnesses::known_issue_a_user_who_passes_over_the_witness_gives_nothing_away`.
- **I481. A restored box hides a removal that was left there under 0.3.0.** Such a bundle can't be told from one with messages, and goes within a fortnight of running time. Start the box in reach of an officer.
  Case: `upgrades/restored_box_hides_an_old_removal`.
- **I343. A restored member or box can serve a revoked device.** That takes its not knowing the officer who signed, and hearing one colleague who lacks the revocation too. A box in doubt also gives it what has been left since the restore. Start it in reach of that officer.
  Test: `revocations::known_issue_a_restored_box_hands_nothing_to_a_device_that_an_unknown_officer_has_revoked`.
- **I310. A retry after a lost disk can reach someone who joined later.** That takes all who hold the message being passed over, or having left the group, and a request with no `waited_s`. The app gives it.
  Tests: `unproven_retries::known_issue_a_retry_reaches_no_later_joiner_once_its_holders_are_passed_over`, `unproven_retries::known_issue_a_retry_reaches_no_later_joiner_once_its_holder_has_left`.
- **K48. A removed member gets the position of a member who hears nobody else.** Stop sharing while you are cut off, if that matters.
  Test: `fixes::known_issue_a_removed_member_gets_no_fix_from_a_member_who_hears_nobody_else`.
- **K45. One memory that is run twice gives two texts one number.** Members are told of such twins, which are under one key. Never resume a snapshot of a running node.
  Test: `limits::known_issue_one_memory_that_is_run_twice_signs_no_twins`.
- **K26. Members can forget the start that gives an image away.** That takes missing eight of its starts in a row, three times.
  Test: `lives::known_issue_long_runs_that_a_member_loses_track_of_push_out_no_mark`.
- **K46. Setting up a phone trusts the Wi-Fi and the desk.** A swapped authority can read the phone's traffic, any desk can take its keys, and `share` gives unsigned programs in the clear. Compare the fingerprint.
  Tests: `first_contact::known_issue_a_phone_takes_no_authority_that_was_changed_on_the_way`, `first_contact::known_issue_a_phone_takes_no_other_program_from_whoever_has_a_desks_key`, `first_contact::known_issue_a_newcomer_takes_no_program_that_was_changed_on_the_way`.
- **K47. Anyone on a gate's Wi-Fi can fill it from 200 addresses.** With fewer, they can cut off phones that share an address. Keep that Wi-Fi closed.
  Test: `guests::known_issue_a_stranger_with_an_address_for_each_port_keeps_out_no_phone`.
- **K33. A new or wiped device can be shown a false group.** That takes someone who has once held the group's ledger, and reaches it before any member. Look over the members before you write.
  Test: `summaries::known_issue_a_wiped_member_does_not_write_to_a_liar_who_lists_no_real_member`.
- **K37. Someone who was removed without cause can put out members who all came later.** That takes a newcomer whom they meet first, once no member is left from before. They can put out their remover once half have come since. Remove with `--for-cause` whomever you don't trust.
  Test: `ledger::known_issue_someone_removed_without_cause_does_not_put_out_a_remover_who_has_no_witness`.
- **K36. A removed member can remove others through one who has not heard.** Everyone is shown who did it. Add the victims again.
  Tests: `limits::known_issue_a_removed_member_removes_nobody_through_a_member_who_has_not_heard`, `model::known_issue_nobody_who_is_out_carries_in_a_removal_by_someone_removed_without_cause`.
- **I57. An upgrade from 0.2.0 to 0.3.0 may have trusted a device that you had reported lost.** That took a group from which you had once removed it for cause, and in which it had a seat again that your report did not reach. Report it again. No test.
- **I1175. A late message can keep the others of its epoch for their time again,** once for each sender. That takes a sender from whom no expiring message has come promptly since this node started, or whose clock is slow.
  Test: `expiry::known_issue_a_silent_members_late_message_keeps_no_other_beyond_its_time`.
- **K39. Former members can fetch the ledger for good.** It has all names, IDs and present addresses. Only a new group ends that.
  Test: `outsider::known_issue_a_former_member_learns_nothing_of_later_joiners`.
- **K35. A removed member who reaches a newcomer first keeps them.** It reads what they write until the real group has invited them too. Their messages then wait for their own answer, and both sides report a schism. Confirm a join by voice.
  Test: `ledger::known_issue_a_removed_member_who_reaches_a_newcomer_first_does_not_keep_them`.
- **K34. A newcomer trusts a removed member's puppet that withholds the past.** Look over the members before you write.
  Test: `summaries::known_issue_a_puppet_that_calls_itself_founded_and_withholds_the_past_is_doubted`.
- **K38. Two members who are no admins can remove the admins.** So can one with two devices. Remove both, or start a new group.
  Test: `limits::known_issue_two_members_who_are_no_admins_cannot_remove_an_admin`.
- **K23. Two members can have a returner write to their guest.** That takes being all that it reaches while its ledger is coming. An image can also write then, before it is found out.
  Test: `advances::known_issue_two_members_who_are_all_that_a_returner_reaches_cannot_have_it_write_to_their_guest`.
- **K27. An image can be talked out of listening.** In a group of over 37, one member's forged claim does that. So does a witness whose first page takes over a minute, or 60% loss.
  Test: `overlay::known_issue_a_removed_member_cannot_talk_an_image_out_of_waiting_for_a_large_group`.
- **K40. A revoked officer's thief can shut out 256 people.** Have the organisation's key rule on it, and bring the victims back.
  Test: `lost::known_issue_the_thief_of_a_revoked_officer_revokes_nobody`.
- **Z1. A thief's choice of an admin can stand unasked.** A tampered admin's device can link a former admin to a present seat, which no revocation undoes. That is from [the design](../offices.md). No test.
- **K41. Wrong clocks can leave a thief's puppet in.** It reads on if all members' clocks are slow and the notice is late, and needs a tap if they were put forward. Give a generous `--since`.
  Tests: `lost_devices::known_issue_a_puppet_goes_although_every_clock_is_as_slow_as_the_notice_is_late`, `lost_devices::known_issue_a_puppet_goes_although_every_members_clock_is_put_forward_after_the_theft`.
- **K42. A revoked device can keep its seat where nobody else is enrolled.** It ends that seat itself, unless it is tampered with or never hears of the revocation. Then only a member who has seen that in another group is asked. Have a member remove it.
  Test: `lost_devices::known_issue_a_revocation_ends_a_seat_among_outsiders_although_the_device_does_not_hear_of_it`.
- **K43. An officer and one member can read anyone's history.** That person is put out by it, and every member is shown both names. No node can tell it from a true replacement. For a handover whose old shift has erased the group, the disk of anyone who was sent it will do for the member, and only the officer is named.
  Test: `reliefs::known_issue_an_officer_and_one_member_read_nobodys_history`.
- **K44. An officer's 257th revocation is refused.** Have another officer do it, or renew the officer.
  Test: `lost::known_issue_an_officer_who_has_signed_256_notices_can_revoke_another_device`.

## Wrong answers

- **I1006, I1007, I1011, I1012. After a lost disk, a group can be a request, which rings nothing, and programs miss its alarms.** [A group that was accepted by a reply was a request again](bug-a-group-accepted-by-a-reply-was-a-request-again.md); [A colleague's group was a request after a lost disk](bug-a-colleagues-group-was-a-request-after-a-lost-disk.md); [After a lost disk the buzzer was silent for five minutes](bug-the-buzzer-was-silent-after-a-lost-disk.md); [The manual's bot skipped what came while its disk was replaced](bug-the-bot-skipped-what-came-in-a-request.md). [A patch](../consent.md) has the fix.
  Cases: `consent/group_accepted_by_a_reply_is_a_request_again`, `consent/group_is_a_request_after_a_lost_disk`, `consent/buzzer_silent_after_a_lost_disk`, `consent/bot_skips_what_came_in_a_request`.
- **I1008, I1009. In a colleague's group where you only read, you pass on no SOS, and get nothing on a nearly full disk.** [Members who only read passed on no SOS and no brief](bug-members-who-only-read-passed-on-no-sos.md); [With 350 MB free, a colleague's group got no SOS](bug-a-colleagues-group-was-deaf-with-350-mb-free.md). [A patch](../consent.md) has the fix.
  Cases: `consent/members_who_only_read_pass_on_no_sos`, `consent/colleagues_group_is_deaf_with_350_mb_free`.
- **I1001, I1010, I1013. A lost disk can undo a leave or a deletion, and a blocked person's invitation hides a kept conversation.** [A lost disk undid a leave and a deletion](bug-a-lost-disk-undid-a-leave.md); [A blocked person hid a conversation that was kept](bug-a-blocked-person-hid-a-kept-conversation.md); [The deletion of a fallen seat was not backed up](bug-the-deletion-of-a-fallen-seat-was-not-backed-up.md). [A patch](../consent.md) has the fix.
  Cases: `consent/lost_disk_undoes_a_leave_and_a_deletion`, `consent/blocked_person_hides_a_kept_conversation`.
- **I1136. An SOS that crosses its caller's removal rings nobody.** [It is shown](bug-an-sos-that-crossed-a-removal-was-lost.md), unless the removal was for cause.
  Test: `sos_callers::known_issue_a_call_that_crosses_its_callers_removal_rings`.
- **I1131. A later joiner believes the responders in any copy of an SOS,** and its position too while the caller is off. [That takes](bug-a-member-could-speak-for-a-caller.md) a tampered member.
  Test: `sos_callers::known_issue_a_joiner_believes_no_responder_on_another_members_word`.
- **I1133. A lapsed SOS is forgotten with a wiped disk,** since [only that disk had it](bug-a-callers-node-sent-each-step-once.md).
  Test: `sos_callers::known_issue_a_lapsed_call_outlasts_a_wiped_disk`.
- **I1144. [A retry of an expired SOS can end a later one](bug-a-retry-ended-an-open-sos.md)** after a lost disk, if for a minute it reaches only members who never had the first.
  Test: `sos_aftermath::known_issue_a_retry_that_reaches_only_a_later_group_ends_no_later_call`.
- **I1145. [A relief keeps a called-off order](bug-a-relief-keeps-a-called-off-order.md),** if the call-off names a correction and crosses the next.
  Test: the case `orders/relief_keeps_a_called_off_order`.
- **I1138. An SOS's position has a false age** at [a reader who has never had its caller's wrong clock](bug-an-sos-position-had-a-false-age.md).
  Test: `sos_callers::known_issue_a_position_has_its_true_age_for_someone_who_has_never_had_its_callers_clock`.
- **I875. An SOS that is closed during a join can stay open at the joiner.** [That takes](bug-three-gaps-in-passing-on.md) an inviter who leaves at once, and a caller who is off.
  Test: `passed_briefs::known_issue_a_call_that_is_closed_during_a_join_stays_closed`.
- **I876. [A relief lacks handed markers once their sharer or author is reported](bug-ends-and-quotes-are-judged-once.md).**
  Test: `wide::known_issue_a_handed_marker_outlasts_a_later_report_of_its_sharer_or_author`.
- **I1210. [A thief's words outlive their fall in a handover](bug-ends-and-quotes-are-judged-once.md).**
  Test: `wide::known_issue_a_thiefs_words_fall_in_a_handover_too`.
- **I1211. [A thief's unmark hides a marker from a relief](bug-ends-and-quotes-are-judged-once.md).**
  Test: `wide::known_issue_a_thiefs_unmark_hides_no_marker_from_a_relief`.
- **I1091. An ousted admin's name, pin and list stand after the heal.** [That takes](bug-an-ousted-admins-choices-stand.md) a split, with another member on their side.
  Tests: `former_admins::known_issue_an_ousted_admins_rename_falls_at_the_heal`, `former_admins::known_issue_an_unmade_admins_pin_falls_at_the_heal`, `former_admins::known_issue_a_group_that_an_ousted_admin_has_opened_has_its_admins_after_the_heal`.
- **I1212. [A new shift keeps a replaced brief](bug-ends-and-quotes-are-judged-once.md).**
  Test: the case `seats/new_shift_keeps_a_replaced_brief`.
- **I1213. [A forward goes out after its withdrawal is known](bug-ends-and-quotes-are-judged-once.md).**
  Test: the case `orders/forward_goes_out_after_its_withdrawal`.
- **I1214. [A handover that is opened while out gives no markers](bug-ends-and-quotes-are-judged-once.md).**
  Test: the case `map/handover_opened_while_out_gives_no_markers`.
- **I1215. [What has ended can come back once its end has expired](bug-ends-and-quotes-are-judged-once.md).**
  Test: `wide::known_issue_what_has_ended_stays_so_once_its_end_has_expired`.
- **I1216. [A returner can hand on a marker that was taken off](bug-ends-and-quotes-are-judged-once.md).**
  Test: `wide::known_issue_a_returner_hands_on_no_marker_that_a_thief_and_then_a_member_have_taken_off`.
- **I1217. [A thief's victim who is back can lack the brief](bug-ends-and-quotes-are-judged-once.md).**
  Test: `wide::known_issue_a_returner_has_the_brief_that_its_thiefs_expired_pin_had_replaced`.
- **I970. [Over 200 messages after a lost disk sort among older ones](bug-many-messages-after-a-wipe-sort-too-early.md),** in the app and its export, if they are written before the holders of those are back.
  Test: the case `clients/wiped_senders_messages_sort_above_its_old_ones`.
- **I969. [A replacement is asked again](bug-a-replacement-was-asked-what-it-had-answered.md)** for what the lost device had acknowledged. The sender's roll call is right.
  Test: the case `orders/replacement_is_asked_what_it_has_acknowledged`.
- **B11. A `chmod -R` passes for a restore if a kill or a power cut comes before the store's next fold.** That fold is 10 to 40 s after the next sync, which an idle node puts off for up to ten minutes. So it does after a kill, before the next start. Messages that were waiting become unsent. Send them again.
  Case: `restores/chmod_and_a_kill_pass_for_a_restore`.
- **I330. After a lost disk, someone who is back in a group that they had deleted can be shown its old messages again.** They go once a backup holder has answered, but for any that came back after a newer message. Nothing is lost. Go by their dates.
  Test: `settings_backups::known_issue_a_wiped_returner_that_reaches_no_backup_holder_is_shown_only_the_rest`.
- **I77. Saved messages can stay marked once their witnesses have gone.** That takes a remover who had not seen them. Only a member signs a cut, in its turn and once all is calm, so a witness who is removed or wiped before that never does. One who leaves signs first. A removed witness's word would be as good from two former members who lie, and a wiped one has the same copy as a member who got the message too late. Have a member say them again.
  By reading. No test, but `marks::messages_are_not_cleared_on_the_word_of_a_member_who_had_them_from_their_sender_too` shows the marks while the last witness is off.
- **Z3. A true acknowledgement can be doubted.** That is if it reaches the order's sender, or comes back to a restored one, after its device's loss or removal for cause. Its author is then awaited. Ask them.
  The safe side: `latest_answers::a_true_tap_that_arrives_after_a_removal_for_cause_is_shown_as_doubted`.
- **K58. The mark *ahead* can stay for good.** If one message is lost with all its disks, its sender's later ones can be read, but enter the inbox only if that sender writes again.
  Test: `ahead::known_issue_the_mark_stays_on_a_message_whose_predecessor_is_lost_for_good`.
- **I630. Two tampered leavers can have one of them heard unmarked.** One extends the other's cut to numbers that are unused, and both leave. One alone can only hold back what it had written before its leave. Remove them for cause.
  The safe side: `removed::a_leave_vouches_for_nothing_beyond_its_numbers_and_a_removal_for_cause_outweighs_those`.
- **I76. A remover's slow clock can undo someone's last markers, briefs and cancellations.** That takes a split, a removal for cause or a restart that the remover had not seen, and a remover who can't say when it signed: it has restarted since, or is out of reach. So it does if all who had them have restarted or slept since. Their texts stay, marked. Have a member say them again.
  Test: `present::known_issue_the_slow_clock_of_a_remover_who_has_restarted_since_undoes_no_saved_work`.
- **K56. A restored sender can be shown out of order.** If you go on without all who hold your last messages, those come as late, or even unmarked if your clock or epoch has gone back and your device has nothing of that run. Wait for them if you can.
  Test: `order::known_issue_a_restored_sender_who_passes_over_every_holder_is_shown_out_of_order`.
- **K57. A message that only a former member holds comes late.** After a lost disk your device does not wait for one who is away.
  Tests: `former_holders::known_issue_a_message_that_only_a_former_holder_has_enters_the_inbox`, `former_holders::known_issue_a_message_that_only_a_removed_holder_has_enters_the_inbox`.
- **K52. In a schism an applied update holds on one side only.** A side also lists people who are not in its epoch. Remove those who are named as being with the other side.
  Tests: `camps::known_issue_an_applied_removal_holds_on_each_side_of_a_schism`, `camps::known_issue_an_applied_join_holds_on_each_side_of_a_schism`, `camps::known_issue_everyone_whom_a_side_of_a_schism_lists_is_in_its_epoch`.
- **K50. A schism can be reported late.** After a long split with removals for cause, some members take 20 s to say so. On a host short of cores it took up to 167 s.
  Test: `schisms::known_issue_every_member_says_within_ten_seconds_that_the_group_is_two`.
- **K53. Words flip while a long split heals.** After many removals for cause on each side, someone with a seat on one of them can go out and in seven times. Wait until it rests.
  Test: `schisms::known_issue_nobody_goes_out_twice_while_a_long_split_heals`.
- **K54. Someone who is out can list a side that has died.** That is if it lists nobody of the other side. An invitation ends it.
  Test: `camps::known_issue_someone_who_is_out_gives_up_a_dead_side_that_lists_nobody_of_the_other`.
- **K62. A leave can put out the leaver's guests.** That takes a lost disk and a split of over an hour, or a second leave after a deletion. A member lets them back in with a tap.
  Test: `early_updates::known_issue_declining_in_a_split_of_over_an_hour_puts_out_no_guest`.
- **W7. A replacement that is added before an officer is told gets its history as `late`.** Nothing is missing.
  Case: `losses/replacement_added_before_the_officer_is_told`.
- **K63. A lost device's rightful guests can be put out.** One wrong clock does that, or a member who was away. A tap brings them back.
  Tests: `lost_devices::known_issue_an_officers_slow_clock_puts_out_no_earlier_guest`, `lost_devices::known_issue_a_member_who_was_cut_off_puts_out_no_earlier_guest`.
- **K64. "Refused" can turn into "applied".** A starter whose remover had not seen the update says the first after 4 s of silence. An update that only later joiners hold can also be dropped after 3 s.
  Test: `out::known_issue_an_update_that_its_starters_remover_had_not_seen_is_not_refused_and_then_applied`, for the first.
- **I200. A guest's tap can seat its own author.** That takes a guest whose inviter is removed across a split, and who taps for another just before it hears that its own join has fallen. It says `refused`, and not `out`, until a member taps.
  Test: `waiting::known_issue_a_guest_who_taps_just_before_its_own_join_falls_does_not_seat_itself`.
- **K65. A schism or `stranded` can be feigned.** A former member with a tampered device can have a node report either. Ask a member in person before you leave.
  Test: `limits::known_issue_a_removed_member_cannot_raise_a_false_schism`.

## Stuck

- **I1041. Over 128 files that are gone for good keep out their sender's new ones.** [A fix](bug-missing-files-kept-out-new-ones.md) was taken back.
  Case: `limits/missing_files_keep_out_new_ones`.
- **I1014. A wiped node can wait for a tap although its colleagues have answered.** [A node waited for good for copies that it had answered](bug-a-second-life-waited-for-copies-that-had-come.md). [A patch](../consent.md) has the fix.
  Its test is in the patch.
- **I404. A deleted group stays on the disk for an answer to someone who is out.** It is hidden, but has all of its texts, until the order expires or its sender is back or deletes the group too. That is for good if their device is gone. Have leavers delete the group, or let messages expire.
  Case: `copies/answer_to_a_leaver_keeps_a_group`.
- **K73. After a long split a group stays two until its users answer.** That was 20% of simulated splits of four hours, and on an earlier release 28% of one hour, and it stays so, since no signatures are counted. One member's answer serves a side. Messages wait for it only if those whom the other side has removed [can't be held](../shared-questions.md). Where nobody is left whom a node trusts, each user still taps once. A short split does it too, if someone who has been removed removes another and a newcomer meets them first.
  Tests: `camps::known_issue_a_long_split_heals_unasked_when_everyone_who_knew_both_sides_is_out`, `crossed::known_issue_crossed_removals_end_in_one_group_unasked`, `model::known_issue_crossed_removals_without_cause_heal_unasked`.
- **K77. A node can wait for a tap before it sends.** After a lost disk it waits for every member, even a dead one, and in an organisation for its colleagues. After a restart it waits for any one member. To send sooner could undo a removal, so look after unattended nodes. Someone who has been out can wait so too.
  Test: `witnesses::known_issue_a_restored_node_sends_without_a_tap_although_a_member_is_dead`, `old_disks::known_issue_a_node_that_starts_in_reach_only_of_someone_whom_it_has_removed_sends`.
- **K71. A wiped or restored node in a jam may not send.** It is among the last to get through. Behind a cut with a quarter lost it takes up to a minute.
  Test: `slowness::known_issue_a_wiped_node_behind_a_lossy_cut_has_its_message_saved_in_ten_seconds`.
- **K72. Two sides that have removed each other for cause stay two groups.** Both say so. One side must leave, and be invited. Remove without cause whoever is not hostile.
  Test: `cures::known_issue_two_sides_that_have_removed_each_other_for_cause_do_not_stay_two_groups`.
- **N4. By mail a lone member whose removal the admins refuse stays apart.** Its later updates do not cross until it has a link, a colleague is back, or an admin removes that person too.
  Test: `sticks::known_issue_a_lone_member_whose_removal_admins_refuse_comes_to_agree_by_mail`.
- **K75. A split of over some 60,000 updates does not heal.** That is two months of a busy group's, and messages still cross. The other side's members should leave, be removed, and be invited again.
  Test: `past::known_issue_a_split_of_seventy_thousand_updates_heals`.
- **K76. Members who have both moved never find each other.** Nor is a joiner found who moves after giving its card, or a wiped and moved node with a bare secret. Add the new card.
  A revoked device that is wiped to a bare secret has nobody to call either, so it never learns that it is lost.
  Tests: `lost_devices::known_issue_a_revoked_device_that_is_wiped_to_a_bare_secret_says_that_it_is_lost`, `old_disks::known_issue_a_member_that_is_wiped_and_moved_gets_back_with_a_bare_secret`.
- **X3. Overloaded cores can start a storm of commits.** In one run of `storm`, 62 commits followed a heal, members agreed after 41 s, and 11 requests had no answer in 30 s.
  Test: `slowness::known_issue_a_heal_takes_few_commits_on_overloaded_cores`.
- **K79. A stranger's requests can keep out other invitations.** That takes 200 keys, 200 groups with a message in each, or very long ledgers. Until you decline some, only colleagues can invite you.
  Test: `limits::known_issue_a_stranger_with_countless_keys_keeps_out_no_other_strangers_invitation`.
- **K80. A flood of handshakes can keep new sessions from forming.** That takes over 1,000 different ones a second from over 25 addresses at which the flooder hears, or over 10,000 from forged ones. Old sessions go on. False signatures are also checked without limit.
  Tests: `limits::known_issue_a_flooder_who_hears_at_many_addresses_keeps_no_new_session_from_forming`, `nuisance::known_issue_a_member_who_serves_thousands_of_false_signatures_is_named`.
- **K85. A member can hold up another's messages until a tap.** It writes under an epoch whose updates never come. Answer, and remove it.
  Test: `readers::known_issue_messages_under_epochs_whose_updates_never_come_cost_a_sender_no_answer`.
- **K82. A tampered member can keep a joiner or a place waiting.** It can outbid every commit, give false labels, end sweeps, or fill disks with spare keys. Remove it.
  Test: `limits::known_issue_a_member_who_outbids_every_commit_holds_up_no_join`.
- **K83. Some long runs ended unexplained.** One of `storm.toml` gave no report, and the test of a fortnight has never finished. No test.
- **K84. Five fault tests fail with changes that are not merged.** [Those](../network-combined.md) left messages unsaved or unshown. This code passes them, and is not shown to be free of the causes. No test.

## Late

- **K93. A heal across a thin link that hundreds share takes 10 to 60 s.** `far-clinic.toml` missed the ten seconds in 3 of 8 runs, and `short-queues.toml` in 1 of 3. Give each site its own subnet if you can.
  Tests: `jams::known_issue_members_agree_in_ten_seconds_once_a_link_that_hundreds_share_is_mended`, `jams::known_issue_a_thin_link_with_a_queue_of_seconds_drains_in_ten`, `jams::known_issue_members_agree_in_ten_seconds_while_a_backlog_crosses_a_thin_pipe`.
- **I1100. In one subnet, jitter can hide a thin link, which then stays jammed.** That takes some 10 ms of jitter, or people who walk across the link. `--site` avoids it. [A patch](../floors.md) mends most of it.
  Tests: `places::known_issue_thin_links_are_found_that_add_far_less_to_a_round_trip_than_jitter_does`, `places::known_issue_a_map_that_has_become_wrong_is_mended_in_the_jam_that_it_makes`.
- **I153. A route that grows as losses begin can pass for a full queue.** The group then throttles itself for a minute or more, though the air is idle.
  Test: `simulated::known_issue_fifty_whose_route_grows_by_more_do_not_throttle_themselves_for_a_minute`.
- **K94. A small group's thin channel can jam for minutes.** That was 66 of 20,000 random scenarios. On one slow access point a burst takes 2 to 20 s to clear.
  Test: `jams::known_issue_a_channel_with_a_short_queue_drains_in_a_minute`.
- **K95. On a very lossy channel members agree late.** At 25 to 35% loss it takes 10 to 58 s. That was 252 of 20,000 random scenarios.
  Test: `simulated::known_issue_the_promises_hold_for_three_hundred_small_seeds_of_the_swarm_and_twelve_larger_ones`.
- **K96. Many who are wiped together wait one to two minutes.** That is on a thin network. Bring devices back a few at a time.
  Test: `witnesses::known_issue_many_who_are_wiped_together_on_a_thin_network_are_back_in_time`.
- **I140. Short wakes read a box slowly on a thin link.** At 64 kbit/s a wake of 6 s gains 4 KB, and nothing is sent until the box has been read. Stay awake until then.
  Test: `wakes::known_issue_short_wakes_read_a_box_at_a_fifth_of_the_links_rate`.
- **B5. A joiner's sticks lack its camp's earlier messages.** Have an older member write and load the stick, or run `tidewater mail carry on` at the joiner a minute or two before.
  Case: `mail/joiner_cannot_carry_stick`.
- **K99. With sleepers, messages can wait three minutes.** That was 13 of 999 random scenarios in which half the members are [mostly asleep](../../crates/tidewater-drill/README.md#sleepers), and links or disks fail.
  Test: `slowness::known_issue_sleepers_agree_ten_seconds_after_all_have_woken`.
- **K97. A single pair across a split can take minutes to find.** That is in a large group after ten minutes apart. Among over three sites it is not sought for 40 s, and on some seeds is not found in five minutes. Mend a second way if you can.
  Tests: `ten_seconds::known_issue_one_pair_joins_the_halves_of_48_after_twelve_minutes`, `places::known_issue_one_pair_joins_the_halves_of_four_places_soon_after_they_are_split`.
- **K98. A split of one large subnet floods it with ARP.** Halves of 200 try about 3,600 addresses a second in vain. Give each site a subnet of its own.
  Test: `slowness::known_issue_the_halves_of_a_subnet_try_under_a_thousand_addresses_a_second_in_vain`.
- **K90. The ten seconds are missed at full size.** In one of [two real runs](../where-the-time-goes.md) of `city.toml`, a guest whose whole cell had just started was 1.4 s late. `full.toml` held with cores to spare, and on earlier code jammed without. No test.
- **K91. A group over 150 sites is slow.** Its p99 is [about 5 s](../city.md#trunks-among-many-places), and a root that is cut off costs up to 29 s.
  Test: `slowness::known_issue_a_group_over_150_sites_has_a_p99_of_a_second_while_a_hub_is_cut_off`.
- **I573. A box is slow to read for a large group of sleepers.** Each other member's visit costs a reader about 3 KB, and 60 bytes more for each member: 0.7 MB for a round of 80. Keep such groups under 100.
  `crowds::known_issue_a_message_at_a_box_costs_a_sleeper_the_same_in_a_group_of_any_size`
- **K92. Starting 50 of 1,000 nodes on one host misses the ten seconds.** Messages wait [for seconds](../figures.md#steady-chat) too. Start a few at a time.
  Test: `slowness::known_issue_many_who_start_together_on_a_busy_host_agree_and_send_in_ten_seconds`.
- **K100. The first message after a start can wait 10 to 20 s.** That is with a subnet cut off, behind a long backlog, or with a stranger at a dead member's address. A removed member can cause it too, which is all that the test shows, and a tampered member can make it minutes.
  Test: `stalling::known_issue_a_removed_members_pages_hold_up_a_start_for_under_ten_seconds`.
- **K101. A returner can be late.** After thousands of updates it needs two known members in reach, and can refuse joins with `ledger_full` for over a minute. A restored member of 450 takes about 6 s to write, and has taken 29.
  Test: `catch_up::known_issue_a_storm_without_a_pause_leaves_room_in_its_ledger`.
- **K102. Messages cross a schism late.** On lossy links they can take over 15 s, and a wiped member over 10 s to hear both sides.
  Tests: `camps::known_issue_what_is_owed_crosses_a_schism_in_fifteen_seconds_on_lossy_links`, `camps::known_issue_a_member_who_lost_its_disk_in_a_long_schism_has_heard_everyone_ten_seconds_after_the_heal`.
- **I580. Files crawl across a link of 128 kbit/s that several senders share.** They get a tenth to a quarter of it, so a few photos take many minutes, and their messages stay `sent`. Small files wait behind them. Nothing is lost. Send fewer and smaller ones.
  Test: `links::known_issue_files_get_half_of_what_text_leaves_of_a_link_of_128_kbit`.
- **I971. [Two slow uploads hold up other large ones](bug-two-slow-uploads-hold-up-others.md),** for as long as they take.
  Test: the case `limits/slow_uploads_hold_up_others`.
- **I973. [A browser's node holds a file of mail three times over](bug-a-phone-holds-a-stick-three-times.md).**
  Test: the case `mail/phone_holds_a_file_of_mail_three_times`.
- **K104. Jitter slows a link far too much.** A sender of 50 messages a second was turned away on 23 of 60 seeds, and a file gets 6 to 16% of the link. Retry a send that is refused as `busy`.
  Tests: `links::known_issue_jitter_turns_away_no_sender_of_fifty_messages_a_second`, `links::known_issue_a_lone_file_gets_half_of_a_jittery_link`.
- **K105. A newcomer on lossy links waits 17 s to write.** That is in a group of up to 37. Roamers' messages have also taken 90 s in a split.
  Test: `slowness::known_issue_a_newcomer_on_lossy_links_has_its_message_saved_in_ten_seconds`.
- **K103. Some fault tests hold only on their own seeds.** On others `large-19` is late one time in eight, `large-5` left a message unsaved on 1 of 12, and a moved member with one link took 11 s on 1 of 16.
  Test: `slowness::known_issue_a_kept_scenario_holds_on_other_seeds_than_its_own`.
- **K106. On a busy host a heal takes 12 to 20 s.** That was five runs of `split` and `storm` on real processes.
  Test: `slowness::known_issue_members_on_a_busy_host_agree_ten_seconds_after_a_heal`.
- **K107. A member who only promises to fetch a file for its place delays it by five minutes.** Remove it.
  Test: `maps::known_issue_a_member_who_only_promises_to_fetch_a_file_for_its_place_delays_it_by_under_a_minute`.
