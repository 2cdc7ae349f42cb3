//! A wiped member has its ledger on one peer's word, and then meets someone who has long been off.

use tidewater_core::{
    GroupId,
    api::{DeliveryState, Happening},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{ms, secs, settled};

const SLEEPER: NodeIndex = 2;
const WIPED: NodeIndex = 3;
/// Is removed and invited again while the sleeper is off.
const RETURNER: NodeIndex = 4;
/// Is removed by the bootstrap peer.
const LEAVER: NodeIndex = 5;
/// Joins long after the sleeper went off.
const BOOTSTRAP_PEER: NodeIndex = 6;

/// The sleeper's ledger, in which the bootstrap peer has no seat, comes before the past does.
fn meets_a_sleeper(is_sleeper_removed: bool) -> (Script, GroupId) {
    let (mut mesh, group) = settled(7, 6);
    mesh.inflict(SLEEPER, NodeFault::Kill);
    if is_sleeper_removed {
        mesh.remove(0, group, SLEEPER);
    }
    mesh.remove(0, group, RETURNER);
    mesh.add(0, group, RETURNER);
    for count in 0..1000 {
        mesh.command(0, |node, now| node.rename(now, group, &format!("name {count}")));
        mesh.run_for(ms(50));
    }
    mesh.add(0, group, BOOTSTRAP_PEER);
    mesh.run_for(secs(10));
    mesh.remove(BOOTSTRAP_PEER, group, LEAVER);
    mesh.run_for(secs(10));
    let rest = NodeSet::from([0, 1, RETURNER, LEAVER]);
    mesh.partition([NodeSet::from([WIPED, BOOTSTRAP_PEER]), rest.clone()]);
    mesh.restart(WIPED, NodeFault::Wipe);
    mesh.wait_for(secs(120), |mesh| mesh.group(WIPED, group).is_some());
    mesh.partition([NodeSet::from([WIPED, SLEEPER]), NodeSet::from([BOOTSTRAP_PEER]), rest]);
    mesh.inflict(SLEEPER, NodeFault::Start);
    mesh.run_for(secs(15));
    mesh.heal();
    mesh.run_for(secs(30));
    (mesh, group)
}

/// Whether the last word of a node on a text is that its sender had no seat.
fn is_marked(mesh: &Script, node: NodeIndex, group: GroupId, text: &str) -> bool {
    let mark = |what| match what {
        Happening::Shown(it) | Happening::Cleared(it) if it.content.text == text => {
            Some(it.after_removal)
        }
        _ => None,
    };
    mesh.events(node, group).into_iter().filter_map(mark).next_back().expect("it was not shown")
}

fn check_nobody_is_accused(mut mesh: Script, group: GroupId) {
    for node in [WIPED, 1] {
        if node != WIPED {
            mesh.restart(node, NodeFault::Wipe);
            mesh.run_for(secs(60));
        }
        assert_eq!(mesh.group(node, group).unwrap().questions, [], "node {node} is asked");
        let (own, order) = (mesh.send(node, group, "back"), format!("evacuate {node}"));
        mesh.send(BOOTSTRAP_PEER, group, &order);
        mesh.run_for(secs(10));
        assert_eq!(mesh.delivery(node, group, own).state, DeliveryState::Saved);
        assert!(!is_marked(&mesh, node, group, &order));
    }
    assert!(!mesh.events(0, group).iter().any(|it| matches!(it, Happening::RemovalFell(_))));
}

#[test]
fn a_removed_members_old_ledger_makes_no_question_of_a_later_joiner() {
    let (mesh, group) = meets_a_sleeper(true);
    check_nobody_is_accused(mesh, group);
}

#[test]
fn going_over_to_a_members_old_ledger_leaves_no_question_once_the_later_one_is_back() {
    let (mesh, group) = meets_a_sleeper(false);
    check_nobody_is_accused(mesh, group);
}

/// Node 0's removal of node 3 falls with its seat, and it is asked about that when it is back.
#[test]
fn letting_someone_stay_clears_the_marks_that_the_question_put_on_their_messages() {
    let (mut mesh, group) = settled(4, 4);
    mesh.partition([0..1, 1..4]);
    mesh.remove(0, group, 3);
    mesh.remove_for_cause(1, group, 0);
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.run_for(secs(10));
    mesh.add(1, group, 0);
    mesh.converge(group, 0..4);
    mesh.send(3, group, "evacuate");
    mesh.run_for(secs(5));
    assert!(is_marked(&mesh, 0, group, "evacuate"));

    mesh.restart(0, NodeFault::Kill);
    mesh.run_for(secs(5));
    assert!(is_marked(&mesh, 0, group, "evacuate"));
    let person = mesh.person(3);
    mesh.command(0, |node, now| node.withdraw(now, group, person));
    mesh.run_for(secs(1));
    assert!(!is_marked(&mesh, 0, group, "evacuate"));
}
