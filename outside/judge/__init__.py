"""Judges a record against the promises of PROMISES.md, and knows nothing but the record.

A check takes a `History` and yields (held, what to say if not) for each case that it looks at.
"""

from dataclasses import dataclass

from . import clients, epochs, gate, node, order, organisation, removal, saved, trials, updates, views
from .history import History

# In the order of PROMISES.md: the first is number 1.
CHECKS = [
    saved.saved_means_two_holders,
    saved.owed_messages_are_shown,
    epochs.one_epoch_has_one_roster_and_key,
    epochs.members_converge,
    epochs.members_converge_in_time,
    removal.removed_members_are_shut_out,
    order.shown_in_send_order,
    saved.accepted_messages_end_well,
    updates.updates_are_accounted_for,
    updates.rosters_follow_from_updates,
    epochs.absent_node_rejoins_without_replay,
    epochs.old_keys_do_not_pile_up,
    removal.only_the_roster_reads,
    removal.own_removal_takes_effect_at_once,
    updates.settled_removals_stand,
    removal.new_lives_answer_for_removals,
    removal.only_the_removed_are_marked,
    saved.saved_is_final,
    order.shown_as_sent,
    order.clocks_follow_causes,
    order.retries_send_nothing_more,
    node.event_log_never_changes,
    node.lost_cursors_are_refused,
    node.identity_and_token_last,
    node.errors_are_as_documented,
    node.nodes_never_crash,
    node.nothing_is_in_the_clear,
    epochs.the_highest_epoch_wins,
    saved.own_messages_come_back,
    updates.lost_devices_leave_every_shared_group,
    trials.troubled_members_take_part,
    trials.troubled_members_converge_in_time,
    trials.a_full_disk_stops_only_messages,
    views.answers_match_events,
    views.nothing_is_left_waiting,
    views.conversations_have_one_order,
    views.safety_numbers_match,
    views.events_are_dated_truly,
    views.nobody_honest_is_accused,
    trials.a_removal_from_a_backup_undoes_nothing,
    trials.the_dead_do_not_hold_up_saving,
    gate.messages_are_sealed_for_those_with_seats,
    gate.a_refresh_is_applied_only_with_a_newer_leaf,
    gate.nobody_goes_back_to_an_earlier_epoch,
    gate.left_out_counts_those_who_cannot_read,
    trials.a_removal_in_a_backup_is_signed_once,
    gate.a_node_starts_in_the_epoch_that_it_reported,
    clients.a_node_that_starts_alone_seals_nothing,
    clients.messages_behind_a_gap_are_offered_and_then_shown,
    clients.offers_come_in_time,
    clients.a_message_from_a_backup_comes_late,
    clients.offers_are_true_and_for_the_roster,
    clients.roll_calls_are_true,
    clients.a_strangers_group_is_a_request,
    organisation.only_signed_names_are_verified,
    organisation.a_theft_is_undone,
    organisation.a_replacement_takes_a_members_word,
    organisation.a_first_strike_is_undone_on_a_warrant,
    organisation.only_admins_add_and_remove,
    organisation.messages_expire_in_their_time,
    organisation.a_revocation_reaches_and_binds_everyone,
    organisation.no_group_is_too_large,
]
TIMED = [
    epochs.members_converge_in_time,
    trials.troubled_members_converge_in_time,
    clients.offers_come_in_time,
    # A restored node listens for only 4 s.
    trials.a_removal_from_a_backup_undoes_nothing,
    trials.a_removal_in_a_backup_is_signed_once,
]
EVENTUAL = [
    saved.owed_messages_are_shown,
    saved.accepted_messages_end_well,
    epochs.members_converge,
    updates.updates_are_accounted_for,
    updates.settled_removals_stand,
    saved.own_messages_come_back,
    views.nothing_is_left_waiting,
]


@dataclass
class Result:
    """How many cases one check looked at, and what it found wrong."""

    check: object
    cases: int
    broken: list


def judge(history, checks=CHECKS):
    """One result for each check."""
    results = []
    for check in checks:
        cases = list(check(history))
        results.append(Result(check, len(cases), [what for held, what in cases if not held]))
    return results


def settled(entries):
    """Whether all that is promised "eventually" has come about."""
    return not any(result.broken for result in judge(History(entries), EVENTUAL))
