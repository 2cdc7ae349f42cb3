//! An exhaustive check of the ledger, the winner rule and the send gate.
//!
//! A few people make a few updates, and exchange ledgers and heads in every possible order, which
//! covers every split, delay and loss. What each does with what it hears is decided by the shipped
//! [`Ledger`](tidewater_core::ledger::Ledger), [`winner`](tidewater_core::epochs::winner) and
//! [`gate`](tidewater_core::epochs::gate). There are no keys, no disk and no time here, and anyone
//! may commit a difference at any moment, as if every wait had run out at once.
//!
//! The removals of one check all have the same cause. [`amended`] mixes them, with holds and taps.

mod amended;
mod group;
mod losses;
mod properties;
mod rules;

use group::{Group, Limits};
use stateright::{Checker, Model};
use tidewater_core::ledger::update::Cause;

/// Visits every state. Fails with the steps to a state that breaks a property, or if something
/// that is meant to be possible never happens.
fn check_with(cause: Cause, limits: Limits, expected: &[&'static str]) {
    let checker = Group::new(cause, limits, expected).checker().spawn_bfs().join();
    println!("{limits:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn check(limits: Limits, expected: &[&'static str]) {
    check_with(Cause::Distrust, limits, expected);
}

/// Only the smallest size, since the model has no holds or taps: see journal/changed-tests.md.
#[test]
fn three_members_agree_on_an_epoch_after_removals_without_cause() {
    let limits = Limits { people: 3, founders: 3, updates: 2, commits: true };
    check_with(Cause::Ordinary, limits, &["a second seat"]);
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
