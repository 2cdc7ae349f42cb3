//! An exhaustive check of the ledger, the winner rule and the send gate.
//!
//! A few people make a few updates, and exchange ledgers and heads in every possible order, which
//! covers every split, delay and loss. What each does with what it hears is decided by the shipped
//! [`Ledger`](tidewater_core::ledger::Ledger), [`winner`](tidewater_core::epochs::winner) and
//! [`gate`](tidewater_core::epochs::gate). There are no keys, no disk and no time here, and anyone
//! may commit a difference at any moment, as if every wait had run out at once.
//!
//! The removals of one check all have the same cause, and no user answers a question. [`amended`] mixes
//! the causes, with taps.

mod amended;
mod group;
mod losses;
mod properties;
mod rules;

use group::{Group, Limits};
use properties::{CONVERGENCE, POWERLESS};
use stateright::{Checker, Model};
use tidewater_core::ledger::update::Cause;

/// Visits every state. Fails with the steps to a state that breaks a property, or if something
/// that is meant to be possible never happens.
fn visit(group: Group) {
    let limits = group.limits;
    let checker = group.checker().spawn_bfs().join();
    println!("{limits:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn check_with(cause: Cause, limits: Limits, expected: &[&'static str]) {
    visit(Group::new(cause, limits, expected));
}

fn check(limits: Limits, expected: &[&'static str]) {
    check_with(Cause::Distrust, limits, expected);
}

#[test]
fn three_members_agree_on_an_epoch_after_removals_without_cause() {
    let limits = Limits { people: 3, founders: 3, updates: 2, commits: true };
    check_with(Cause::Ordinary, limits, &["a second seat"]);
}

#[test]
fn two_members_and_an_outsider_agree_on_an_epoch_after_removals_without_cause() {
    let limits = Limits { people: 3, founders: 2, updates: 3, commits: true };
    check_with(Cause::Ordinary, limits, &["a fork"]);
}

const WITH_AN_OUTSIDER: Limits = Limits { people: 4, founders: 3, updates: 3, commits: false };

/// With removals without cause, and only those properties whose names are picked.
fn check_some(limits: Limits, is_picked: impl Fn(&str) -> bool) {
    let mut group = Group::new(Cause::Ordinary, limits, &[]);
    group.invariants.retain(|it| is_picked(it.0));
    visit(group);
}

#[test]
fn four_members_agree_on_seats_after_removals_without_cause() {
    check_some(Limits { founders: 4, ..WITH_AN_OUTSIDER }, |it| it != POWERLESS);
}

#[test]
fn removals_without_cause_let_no_removed_member_or_puppet_read() {
    for limits in [WITH_AN_OUTSIDER, Limits { people: 3, founders: 2, updates: 4, commits: false }]
    {
        check_some(limits, |it| it != POWERLESS && it != CONVERGENCE);
    }
}

#[test]
#[should_panic(expected = "a heal ends in one epoch or a schism")]
fn known_issue_crossed_removals_without_cause_heal_unasked() {
    check_some(WITH_AN_OUTSIDER, |it| it == CONVERGENCE);
}

#[test]
#[should_panic(expected = "a removed member alone can do nothing")]
fn known_issue_nobody_who_is_out_carries_in_a_removal_by_someone_removed_without_cause() {
    check_some(WITH_AN_OUTSIDER, |it| it == POWERLESS);
}

#[test]
fn three_members_and_an_outsider_agree_on_seats_after_any_three_updates() {
    check(
        Limits { people: 4, founders: 3, updates: 3, commits: false },
        &[
            "a schism",
            "a mutual removal",
            "an overturned join",
            "a second seat",
            "a dropped update",
            "a removed member who goes on asking",
        ],
    );
}

#[test]
fn four_members_agree_on_seats_after_any_three_updates() {
    check(
        Limits { people: 4, founders: 4, updates: 3, commits: false },
        &[
            "a seat that is taken again",
            "a mutual removal",
            "a second seat",
            "a dropped update",
            "a removed member who goes on asking",
        ],
    );
}

#[test]
fn three_members_agree_on_an_epoch_after_any_two_updates_and_any_commits() {
    check(
        Limits { people: 3, founders: 3, updates: 2, commits: true },
        &["a fork", "a gate shut by a rebase", "a second seat"],
    );
}

#[test]
fn two_members_and_an_outsider_agree_on_an_epoch_after_any_three_updates_and_any_commits() {
    check(
        Limits { people: 3, founders: 2, updates: 3, commits: true },
        &["a fork", "a gate shut by a rebase", "a schism", "an overturned join"],
    );
}

#[test]
fn a_removed_member_gains_nothing_through_a_later_joiner_in_any_four_updates() {
    check(
        Limits { people: 3, founders: 2, updates: 4, commits: false },
        &["a joiner whom a removed member got to first"],
    );
}
