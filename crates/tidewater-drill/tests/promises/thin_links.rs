//! Small groups on slow links, where each needless wait or commit is much of the ten seconds.

use std::time::Duration;

use tidewater_core::api::{Standing, Via};
use tidewater_drill::{
    scenario::{LinkKeys, NodeFault},
    sim::Script,
};

use crate::{numbered, secs, settled_on};

const TRIP: Duration = Duration::from_millis(200);

fn slow_link() -> LinkKeys {
    LinkKeys { delay_ms: Some(100.0), node_kbit_s: Some(256.0), ..LinkKeys::default() }
}

/// Nothing else that a wiped member and its guide send is of that size.
fn run_until_a_ticket_leaves(mesh: &mut Script) {
    mesh.tap();
    let has_left = (0..1000).any(|_| {
        mesh.run_for(TRIP / 20);
        mesh.take_tapped().iter().any(|sent| (310..360).contains(&sent.bytes.len()))
    });
    assert!(has_left);
}

#[test]
fn a_radio_that_has_become_thin_is_not_sent_its_own_queue_again() {
    let link = LinkKeys { delay_ms: Some(2.0), ..LinkKeys::default() };
    let (mut mesh, group) = settled_on(Script::start_with(1, 20, link), 20);
    mesh.set_link(LinkKeys { node_kbit_s: Some(256.0), ..LinkKeys::default() });
    let retries_of_five_messages = |mesh: &mut Script| {
        let retries =
            |mesh: &mut Script| mesh.call(0, |node, _| node.stats().retransmissions).unwrap();
        let before = retries(mesh);
        for number in 0..5 {
            mesh.send(0, group, &numbered(number, 800));
            mesh.run_for(secs(3));
        }
        retries(mesh) - before
    };
    retries_of_five_messages(&mut mesh);
    let retries = retries_of_five_messages(&mut mesh);
    assert!(retries < 10, "{retries} retries of 95 copies, on links that lose nothing");
}

#[test]
fn a_ticket_outlives_the_member_who_was_to_commit_it() {
    // Whom the wiped member asks the way is chance.
    for seed in 1..=6 {
        let (mut mesh, group) = settled_on(Script::start_with(seed, 3, slow_link()), 3);
        mesh.restart(2, NodeFault::Wipe);
        mesh.wait_for(secs(10), |mesh| mesh.standing(2, group) == Some(Standing::Joining));
        run_until_a_ticket_leaves(&mut mesh);
        mesh.inflict(0, NodeFault::Destroy);
        mesh.wait_for(TRIP * 10, |mesh| mesh.agree(group, 1..3));
    }
}

#[test]
fn whoever_begins_a_root_is_not_let_in_again_by_a_ticket_from_before() {
    for seed in 1..=3 {
        let (mut mesh, group) = settled_on(Script::start_with(seed, 3, slow_link()), 3);
        mesh.partition([0..1, 1..3]);
        (1..3).for_each(|node| mesh.restart(node, NodeFault::Wipe));
        mesh.run_for(secs(20));
        mesh.heal();
        mesh.wait_for(secs(10), |mesh| (1..3).all(|node| mesh.group(node, group).is_some()));
        run_until_a_ticket_leaves(&mut mesh);
        mesh.inflict(0, NodeFault::Destroy);
        mesh.run_for(secs(20));
        assert!(mesh.agree(group, 1..3));
        let entries = (1..3).flat_map(|node| mesh.entries(node, group));
        let welcomes = entries.filter(|entry| entry.via == Via::Welcomed);
        assert!(welcomes.filter(|entry| entry.author != mesh.person(0)).count() <= 1);
    }
}

#[test]
fn a_joiner_does_not_search_for_a_welcome_that_its_author_has_lost() {
    let (mut mesh, group) = settled_on(Script::start_with(1, 3, slow_link()), 2);
    mesh.partition([0..1, 1..3]);
    mesh.add(0, group, 2);
    mesh.run_for(TRIP);
    mesh.restart(0, NodeFault::Kill);
    mesh.inflict(1, NodeFault::Destroy);
    mesh.run_for(secs(10));
    mesh.heal();
    mesh.wait_for(secs(10), |mesh| mesh.standing(2, group) == Some(Standing::Joining));
    mesh.wait_for(TRIP * 7, |mesh| mesh.standing(2, group) == Some(Standing::Member));
}
