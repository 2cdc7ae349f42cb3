# Which limits hold for any design?

[The limits](../docs/limits.md) listed 50 IDs: 49 of 0.3.0, and I630. A second reader, who wrote none of them, tried to refute each.
**All of this is from reading** the tests, the code and each bug's file. Nothing was built or run, and no fix below has been tried.

A limit needs two stories that look alike to a node, and no action that is right in both. It is *refuted* if the node could know something that tells them apart, without a vote, or if such an action exists.
That a fix would be dear, or gain little, makes no limit. It is not refuted if a liar can simply tell another story to the same end.

| verdict | IDs |
|---|---|
| Refuted, and moved to [the known issues](../docs/known-issues.md) | B11, K4, K47, K62, K82 |
| Refuted in part, and now on both pages | I76, I630, K25, K27, K37, K57, K76, K80 |
| Stands | The other 37 |

*Safe side* names a passing test of what the node does instead. Where the story is not the limit's own, it says *near*. Most were matched by name and by the helper that they share with the expected failure.
The expected failures have not been replaced: each of the 50 still has one, though it demands what no design can give.

## Refuted

**B11.** The stories are a `chmod -R` and a kill, and a backup that is written over the same journal in place. They leave the same inodes and births only because the store makes a new file at each start and fold, and not between them (`origin.rs`).
No image is involved, so L3 never applied. *Fix:* with each sync that is confirmed, also make one small file anew, and record its birth in the journal. A backup then names a file that is gone, which a `chmod` never does, and times of change can go.
That costs a sync of the folder. A counter outside the folder would tell them apart too. Safe side: `copies::a_backup_that_is_written_over_the_files_in_place_changes_the_mark_once`.

**K62.** A silent member may be dead, or know of a forgotten guest. But the node knows that it is in doubt, and everywhere else it then waits or asks. Here `may_leave` guesses after `DECLINE_PATIENCE`, only because a declined group is hidden.
A second leave after a deletion is in doubt only because the node has erased its own joins. *Fix:* delete that timer, show the wait beside the requests with the usual tap, and keep the IDs of a node's own joins when a group is erased.
What is left is K29. Safe side: `early_updates::the_guests_of_someone_who_declines_in_a_split_of_over_an_hour_wait_for_one_tap`.

**K4.** The claim was that all that anyone knows of an epoch's age comes from its author. But a commit that names a random number of the writer's is no older than that number, and writers already send one with their question.
*Fix:* a commit lists the numbers that its author has lately been sent, and a writer who is not in that list asks for a new one, or commits. One commit then serves many writers, where the attempt that failed took one each.
Its cost in commits is unknown, and may well be too high. Safe side: none for a lying author.

**K47.** A stranger's 200 addresses look like 200 phones only because a guest shows a ticket of its own choosing. An enrolled phone has a certificate, and the bug's own file says that a pass would tell them apart.
*Fix:* a guest signs its ticket with its enrolled key, and such guests turn out the others. That does nothing for a phone that has yet to enrol, or against someone who takes the gate's address.
Safe side, near: `guests::a_full_gate_turns_out_a_sleeper_and_never_someone_who_is_awake`.

**K82.** No two stories were ever given. The argument was that such a member could as well remove the joiner. With admins it can't, and a removal names its author, while the advice to remove the culprit needs a name.
Nothing was tried against three of its four forms. *Fix,* for the one that has a test: count each author's commits that drop a standing member, and name it under `flooding`. An honest side of a split does that once, and not five times running.
Safe side: `limits::a_member_who_commits_on_stale_heads_keeps_no_joiner_from_reading`.

## Refuted in part

**K80.** Strangers' openings do look like newcomers', so a first contact stays a limit. But two who have met share secrets, and an opening could carry a cheap keyed hash under one, as a resumed TLS session does.
*Fix:* keep a share of the answers for those. Then a restart or a heal gets through any flood that the link carries. The false signatures are no limit at all: they come in a session, from a known peer, and an honest node stores no message that it has not verified.
*Fix:* charge each failure to that peer's ration. Safe side: `limits::openings_from_thousands_of_forged_addresses_keep_no_new_session_from_forming`, `nuisance::false_signatures_are_not_shown_and_hide_no_true_one`.

**K76.** Two who have moved to different networks, with nobody between them, have no channel, and that stands. On one network beacons find them, so "never" was too strong. Neither expected failure has two who move.
One is a revoked device that is wiped and *keeps its address*. It has nobody to call, but its colleagues have the address and the notice. *Fix:* they call it now and then, and show the notice with something that it signed while enrolled.
The other is a wiped node that has moved, in a simulator that has no beacons. Safe side: `two_who_have_both_moved_apart_are_joined_by_adding_a_new_card_which_says_so`, `old_disks::a_member_that_is_wiped_and_moved_gets_back_by_itself`.

**K25.** An exact image stands, and so does the original folder after a time on its copy. A hard-linked backup does not. `phones.json` vouches only for itself, by its own inode, and `daemon.rs` ignores that the store is a copy wherever files have times of birth.
*Fix:* keep the origins of `phones.json` and the token in the store, and drop both whenever that is a copy. Safe side: `copies::an_image_that_its_user_calls_restored_waits_for_every_member_and_drops_its_phones_and_token`.

**K27.** A liar who says that the rest are missing says what an honest member does in a split, and heavy loss is silence. Those stand. But a witness whose first page takes over a minute has been heard, and the node gives up a ledger that it knows to be coming.
*Fix:* after that minute ask the user, as for K85. Safe side, near: `overlay::a_removed_member_cannot_talk_a_restored_node_out_of_waiting_for_a_large_group`.

**I76.** A remover who has restarted knows the time since only by the clock that is in doubt, which stands. But in a group of over 37 nobody asks even a remover who could say: `is_worth_dating` stops there, to spare it hundreds of questions.
*Fix:* only the member whose turn it is to sign a cut asks. (That part is [mended](bugs/bug-a-lost-report-undid-saved-work.md), in another way.) Safe side: `present::a_thiefs_work_is_undone_although_its_remover_can_not_be_asked`.

**I630.** An honest leaver's late messages and a liar's new ones are the same bytes only because a leave names numbers. A hash binds it to texts that existed then, and 0.3.0 mostly marked the liar's.
*Fix:* each message has the hash of the one before, and a leave that of the last. A reader who joined in the middle checks backwards from there, which answers the objection in [cuts](cuts.md#a-leavers-own-numbers). It costs a hash in every envelope.
The form with two keys stands, as two who lie together. Safe side: `removed::a_leave_vouches_for_nothing_beyond_its_numbers_and_a_removal_for_cause_outweighs_those`.

**K57.** A silent former holder may be gone for good, which stands for one who was removed. But a leaver signs something as it goes, and the bug's own file says that this could name the messages that it holds.
*Fix:* that. The sender then knows of its lost message, and its next one follows it. Safe side: `former_holders::a_single_one_who_is_away_leaves_no_disorder_although_the_clock_was_set_back`.

**K37.** Two founders who have removed each other sign what a removed member and its remover do, which stands. So does the doubt about someone whom the other side has removed.
But a second row said that such members *miss what is said* while they are held. That takes no liar, only a split, and in 0.3.0 they missed nothing, since messages waited. Once a member has answered, all know which story was true.
*Fix:* the answer opens the epochs of the hold to them, as a confirmation does to a replacement. Safe side: `allegations::one_answer_about_the_other_side_ends_the_wait_for_all_members`, which now demands that the message is missed.

## Those that stand

| ID | the two stories, and why they look alike | safe side |
|---|---|---|
| K2 | A true summary whose past is lost, and one that a thief has made up. Nothing that is left ties either to the member's ledger | `past::a_stranded_member_gets_back_with_its_messages_once_its_user_adds_a_members_card` |
| K6 | Two holders keep the message, or drop it after their receipts. Any proof of holding can be given first | None |
| K7 | Three keepers keep a file, or drop it once the rest have evicted it. They act alike until then | Near: `keeping::lost_keepers_are_replaced_however_often_the_others_restart` |
| K8 | Three pages are damaged, or power failed before that sync. The files are the same. Members can tell only of what had left the node | Near: `damage::a_flipped_bit_in_both_copies_of_an_earlier_record_sets_the_journal_aside` |
| K13 | The draft was sealed and saved, or called unsent and discarded. Every disk that knew is lost | `old_disks::a_draft_that_its_sender_has_discarded_is_not_sent_when_only_a_backup_of_it_is_left` |
| K23 | Two members report a true join, or a false one, while the ledger is coming. To wait for all of it gives up the ten seconds | `advances::one_members_word_alone_takes_a_returner_into_no_epoch` |
| K38 | Two had not heard of the admins, or pretend so. Both sign on the same heads | Near, for one alone: `admins::a_member_cannot_use_a_right_that_it_has_lost_by_naming_an_old_past` |
| K45 | A memory runs once, or twice. With the same inputs it does the same. Some hypervisors would tell it, but no design can count on that | `limits::one_memory_that_is_run_twice_shows_a_listener_nothing` |
| K58 | The earlier message is lost, or behind a split. Its holders are silent in both, and a backup can bring it back even after all have denied it. The later ones are shown, and their mark is true. To end it after a day would only turn the other story's message *late*. It is silence, so it has moved to L2 | `ahead::a_missing_message_that_comes_after_all_takes_its_place_in_the_inbox`, `ahead::a_sender_who_lacks_its_own_message_has_readers_wait_for_it_no_longer` |
| K77, K29 | A member is dead, or cut off with the only copy of a removal. The restored node has the same disk and answers | `witnesses::a_restored_node_that_hears_only_those_who_lack_the_removal_seals_nothing`, `old_disks::a_node_that_starts_with_no_member_in_reach_says_so_and_sends_at_one_tap` |
| K28 | Nothing happened after the backup, or all of it is with a joiner of whom nobody in reach has heard | Near: `witnesses::a_wiped_node_whose_earlier_life_nobody_in_reach_has_heard_of_waits` |
| B1 | A silent contact is a spare that was never started, or holds a revocation. No disk in reach says which. A settings backup that comes sooner would narrow it | `forgotten_notices::a_wiped_node_waits_for_a_contact_whom_its_settings_backup_shows_that_it_had_heard` |
| K56 | A passed-over holder is dead, or has an older message. The new one is shown before anyone can know | `order::what_a_restored_sender_has_gone_on_without_is_late_and_what_follows_is_not` |
| K5 | A holder lives, or is wiped just after its last word. To ask again only moves that moment | `outbox::a_receipt_does_not_count_once_its_holder_has_been_heard_to_start_again` |
| K42 | The device is revoked or not, and no word of it reaches the group. Where an officer is in reach, a device could have lodged its groups with them beforehand, but that would show the organisation every outsider | `lost_devices::a_revocation_ends_a_seat_where_no_other_member_is_of_the_organisation` |
| K48 | The only peer is a colleague, or was removed out of hearing. It sends the same bytes | Near: `fixes::a_removed_member_who_answers_first_that_nothing_has_changed_gets_no_fix` |
| K54 | Its side is dead and the peer honest, or out of reach and the peer a thief | Near: `camps::someone_who_is_out_does_not_keep_to_the_ledger_of_a_side_that_is_gone` |
| K24 | An image, and a restart beside a dead member. Only a counter in hardware, outside the disk, would differ | `images::an_image_is_found_out_by_any_member_who_has_seen_a_later_run`, and that of K25 |
| K41 | Right clocks and an earlier guest, or slow clocks, a later notice and a thief's guest. Every reading is the same | Near: `lost_devices::a_puppet_goes_although_a_clock_is_slow_by_less_than_the_notice_is_late` |
| K63 | A slow officer's prompt notice, and a right one's late notice. A carrier's word on the delay could be the thief's | `lost_devices::an_officers_slow_clock_costs_an_earlier_guest_one_tap` |
| K36 | The remover had heard of its own removal, or not. The member who takes the update has heard in neither | `limits::a_removed_member_who_removes_people_through_a_member_who_has_not_heard_stays_out` |
| K32 | The same, with no other holder. To wait for one lets anyone who was ever removed stop all messages | Near, for two holders: `allegations::the_wait_outlasts_a_restart_and_holds_for_a_member_who_is_no_admin` |
| K33 | A liar's summary, and one side of a schism, to a disk with nothing on it | `summaries::a_wiped_member_with_papers_does_not_write_to_a_liar_until_its_user_passes_over_the_real_members` |
| K34 | A puppet that leaves out its inviter's removal, and a group in which nobody was removed. The expected failure runs a weaker lie, which a wait would catch | `summaries::a_puppet_that_withholds_only_the_removal_is_cleared_with_the_whole_past_until_a_member_is_heard` |
| K72, K52 | Either side may be the thief's. Any rule that picks one can be met by the thief, and two groups can't both apply an update | Near: `camps::two_sides_that_list_each_others_people_come_to_rest_say_so_and_deliver_what_is_owed` |
| K65 | A removed member signs its remover's removal before hearing, or after | `limits::talk_goes_on_when_a_removed_member_claims_a_schism` |
| K85 | An honest remover dies between its message and its update, or a liar withholds one | `readers::messages_under_epochs_whose_updates_never_come_cost_a_sender_ten_seconds_and_one_answer` |
| N4 | A lone member had not heard of the admins, or pretends so. No second member can say | `sticks::a_lone_member_comes_to_agree_by_mail_once_an_admin_repeats_its_removal` |
| K40 | A slow notice from before the theft, and the thief's. Two officers who revoke each other are alike | `lost::a_revoked_officers_thief_revokes_nobody_once_the_organisations_key_has_ruled` |
| K44 | An officer's 257th notice, and the thief's. The number is a choice, but any bound has a next one | `lost::an_officer_whom_the_organisations_key_renews_can_revoke_again_and_no_officer_can_renew` |
| K79 | One stranger with 200 keys, and 200 strangers. Everyone whom a node could know better is a colleague already, which includes the members of its user's groups | Near: `limits::a_node_that_strangers_have_put_in_countless_groups_hears_another_strangers_invitation` |
| K43 | A true replacement, and an officer's own device, with the same two signatures | None that both names are shown in this story |
| K3, N1 | A later member's true replacement, and a revoked officer's puppet, to a holder who never had that ledger | `replacements::former_members_give_their_history_to_a_later_members_replacement_once_a_user_confirms_it` |
| W7 | A replacement that no officer has signed for yet, and any newcomer, who is owed the new message at once | None. Its case is only expected to fail |

So K4, K6, K43 and W7 have no test of the safe side, and thirteen have only a near one.

Z3 has since become a limit, and stands: an owner's acknowledgement that was delayed and a thief's that is backdated are the same bytes at the same time.
Safe side: `latest_answers::a_true_tap_that_arrives_after_a_removal_for_cause_is_shown_as_doubted`.

## Proposed, and not yet checked by another

**N8.** Every device that was sent a handover's messages is destroyed, and so is the one that it was for. What is left is a later joiner's disk, an officer's key and a new device.
In one story that device is the reader's true replacement. In the other the officer and the joiner have made it up, on a copy of the disk and with no network, to read what was never shared with them.
The new device has no secret of the old one's, so both have the same inputs, and whatever opens the one opens the other. No node that could refuse, or publish the revocation, takes part.
That is more than K43, where an honest holder has to be shown the notice. Half of the key for members and half for officers is this very choice, and an officer who joins later would have both.
So a design keeps either the handover or the secret. The expected failure and its safe side, `replacements::a_member_who_was_not_sent_one_of_a_handovers_messages_has_no_key_to_it`, run one story and demand opposite ends.
It would be refuted by a secret that a person keeps apart from their device. With that, though, the device is restored and not replaced.
