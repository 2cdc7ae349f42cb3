//! Small groups on slow links, where each needless wait or commit is much of the ten seconds.

use std::{collections::BTreeSet, time::Duration};

use tidewater_core::api::Standing;
use tidewater_drill::{
    scenario::{LinkKeys, NodeFault},
    sim::Script,
};

use crate::{numbered, secs, settled_on};

const TRIP: Duration = Duration::from_millis(200);

fn slow_link() -> LinkKeys {
    LinkKeys { delay_ms: Some(100.0), node_kbit_s: Some(256.0), ..LinkKeys::default() }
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
fn a_wiped_member_gets_in_though_the_author_of_the_head_dies_meanwhile() {
    // Whom the wiped member asks is chance.
    for seed in 1..=6 {
        let (mut mesh, group) = settled_on(Script::start_with(seed, 3, slow_link()), 3);
        mesh.restart(2, NodeFault::Wipe);
        mesh.wait_for(secs(10), |mesh| mesh.standing(2, group) == Some(Standing::Joining));

        mesh.inflict(0, NodeFault::Destroy);
        mesh.wait_for(TRIP * 10, |mesh| mesh.agree(group, 1..3));
    }
}

#[test]
fn wiped_members_who_lose_the_last_holder_of_a_key_go_on_after_few_commits() {
    for seed in 1..=3 {
        let (mut mesh, group) = settled_on(Script::start_with(seed, 3, slow_link()), 3);
        mesh.partition([0..1, 1..3]);
        (1..3).for_each(|node| mesh.restart(node, NodeFault::Wipe));
        mesh.run_for(secs(20));
        mesh.heal();
        mesh.wait_for(secs(10), |mesh| (1..3).all(|node| mesh.group(node, group).is_some()));

        mesh.inflict(0, NodeFault::Destroy);
        mesh.run_for(secs(20));
        assert!(mesh.agree(group, 1..3));
        let entries = (1..3).flat_map(|node| mesh.entries(node, group));
        let own: BTreeSet<_> =
            entries.filter(|it| it.author != mesh.person(0)).map(|it| it.id).collect();
        assert!(own.len() <= 2, "{own:?}");
    }
}

#[test]
fn a_joiner_gets_in_promptly_though_its_inviter_has_restarted() {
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
