//! An exhaustive check of commits, leaves and the door. `journal/model.md` says what it found.
//!
//! The attacker owns the network: it sees every sealed key, and gives any node any leaf, epoch or
//! ledger that has ever been made, at any time or never. It is a member, Mallory, and signs any
//! header before and after her removal. It robs honest nodes of their leaf's secret and their keys.
//! It opens whatever is sealed to a secret that it has. It does not sign as someone whom it has
//! robbed: no refresh helps against that, and the victim has to be removed.
//!
//! The shipped door, gate, winner rule, order of leaves and choice of a next leaf decide each step.
//! Cryptography is taken to be perfect, and two random draws never to agree, though they fall in
//! every order. There is no time, so anyone may commit at any moment, and every fork is covered.

mod rules;
mod search;
mod world;

use rules::{Rule, Rules, Stage};
use search::{AGREEMENT, BLIND_RECOVERY, Bounds, HEALING, INCLUSION, RECOVERY, SECRECY, Search};
use stateright::{Checker, Model};
use world::Budget;

/// With the first, every search has four epochs.
const QUIET: Budget =
    Budget { epochs: 3, forgeries: 0, leaves: 0, refreshes: 0, thefts: 0, wipes: 0, restores: 0 };
const THEFT: Budget = Budget { leaves: 1, refreshes: 1, thefts: 1, ..QUIET };

const fn bounds(honest: usize, victims: usize, stage: Stage, budget: Budget) -> Bounds {
    Bounds { honest, victims, stage, budget }
}

const LIAR: Bounds = bounds(2, 1, Stage::Joined, Budget { forgeries: 2, leaves: 1, ..QUIET });
const LIAR_AMONG_THREE: Bounds = bounds(3, 1, Stage::Joined, Budget { forgeries: 1, ..QUIET });
const LIAR_AND_THIEF: Bounds =
    bounds(2, 1, Stage::Joined, Budget { forgeries: 1, leaves: 2, ..THEFT });
const LIAR_AND_WIPE: Bounds =
    bounds(2, 1, Stage::Joined, Budget { forgeries: 1, leaves: 2, wipes: 1, ..QUIET });
const THIEF_AMONG_THREE: Bounds = bounds(3, 1, Stage::Removed, THEFT);
const TWO_THEFTS: Bounds =
    bounds(2, 2, Stage::Removed, Budget { leaves: 2, refreshes: 2, thefts: 2, ..QUIET });
const THIEF_AND_WIPE: Bounds =
    bounds(2, 1, Stage::Removed, Budget { leaves: 3, wipes: 1, ..THEFT });
const THIEF_AND_RESTORE: Bounds =
    bounds(2, 1, Stage::Removed, Budget { leaves: 3, refreshes: 2, restores: 1, ..THEFT });

fn search(bounds: Bounds, without: Option<Rule>, wanted: &[&'static str]) -> impl Checker<Search> {
    let rules = Rules::new(bounds.honest, bounds.victims, without);
    let checker = Search { bounds, rules, wanted: wanted.to_vec() }.checker().spawn_bfs().join();
    println!("{bounds:?} without {without:?}: {} states", checker.unique_state_count());
    checker
}

/// Visits every state, and fails with the shortest way to one that breaks a property.
fn holds(bounds: Bounds) {
    search(bounds, None, &[SECRECY, RECOVERY, AGREEMENT, INCLUSION, HEALING]).assert_properties();
}

#[track_caller]
fn breaks(property: &'static str, bounds: Bounds, without: Option<Rule>) {
    let attack = search(bounds, without, &[property]).discovery(property);
    let attack = attack.unwrap_or_else(|| panic!("nothing here rests on {without:?}"));
    attack.into_actions().iter().for_each(|(step, _)| println!("    {step:?}"));
}

#[test]
fn all_holds_against_a_lying_member() {
    [LIAR, LIAR_AMONG_THREE].into_iter().for_each(holds);
}

#[test]
fn all_holds_against_a_thief() {
    [THIEF_AMONG_THREE, TWO_THEFTS].into_iter().for_each(holds);
}

#[test]
fn all_holds_against_a_lying_member_who_is_also_a_thief() {
    holds(LIAR_AND_THIEF);
}

#[test]
fn all_holds_through_a_wipe() {
    [LIAR_AND_WIPE, THIEF_AND_WIPE].into_iter().for_each(holds);
}

#[test]
fn all_holds_through_a_restore() {
    holds(THIEF_AND_RESTORE);
}

#[test]
fn each_property_fails_without_each_rule_that_it_rests_on() {
    for (property, rule, bounds) in [
        (SECRECY, Rule::GateWantsSeats, LIAR),
        (SECRECY, Rule::DoorWantsAListing, LIAR),
        (SECRECY, Rule::AuthorIsListed, LIAR),
        (SECRECY, Rule::KeyMatchesCommitment, LIAR),
        (SECRECY, Rule::KeyOwesNothingToItsParent, LIAR),
        (RECOVERY, Rule::GateWantsLatestLeaves, TWO_THEFTS),
        (RECOVERY, Rule::DoorWantsTheListedSerial, TWO_THEFTS),
        (RECOVERY, Rule::KeyOwesNothingToItsParent, TWO_THEFTS),
        (RECOVERY, Rule::AnswerKeepsItsSerial, LIAR_AND_THIEF),
        (AGREEMENT, Rule::KeyMatchesCommitment, LIAR),
        (AGREEMENT, Rule::RosterIsTheLedgers, LIAR),
        (INCLUSION, Rule::GateWantsEveryone, LIAR),
        (HEALING, Rule::HashBreaksTies, LIAR),
        (HEALING, Rule::OwnerAnswersAListing, LIAR),
        (HEALING, Rule::OwnerSignsAboveItsLostLeaf, THIEF_AND_WIPE),
        (HEALING, Rule::OwnerKeepsCaughtUpOfItsHead, THIEF_AND_RESTORE),
        (HEALING, Rule::OwnerRepeatsAnOvertakenRefresh, THIEF_AND_RESTORE),
    ] {
        breaks(property, bounds, Some(rule));
    }
}

/// A limit, which the threat model states. A restored disk can't know that it once had a later
/// leaf, and if that one was stolen, a refresh may fall short of it. The node repeats the refresh
/// when it hears of that leaf, which is what `HEALING` checks.
#[test]
fn a_refresh_on_a_restored_disk_is_not_safe_until_the_node_has_heard_of_its_lost_leaf() {
    breaks(BLIND_RECOVERY, THIEF_AND_RESTORE, None);
}
