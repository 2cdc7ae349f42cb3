//! What a sender learns of whom a message has reached, and of who has acknowledged it.

use tidewater_core::{
    GroupId, MessageId, PersonId,
    api::{Acknowledgement, Addressees, Content, DeliveryState, Error, Happening, RollCall},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{
    reference_link, secs, settled, settled_on,
    ten_seconds::{cut, formed, link},
};

fn people(mesh: &Script, nodes: impl IntoIterator<Item = NodeIndex>) -> Vec<PersonId> {
    let mut people: Vec<_> = nodes.into_iter().map(|node| mesh.person(node)).collect();
    people.sort();
    people
}

/// Node 0 asks these nodes for acknowledgement, or everyone if it names none.
fn order(mesh: &mut Script, group: GroupId, mentioned: &[NodeIndex]) -> MessageId {
    let mentions = people(mesh, mentioned.iter().copied());
    let acknowledge =
        Some(if mentions.is_empty() { Addressees::Everyone } else { Addressees::Mentioned });
    let content = Content { text: "evacuate".into(), mentions, acknowledge, ..Content::default() };
    mesh.command(0, |node, now| node.send(now, group, content, None))
}

fn known(mesh: &mut Script, group: GroupId, id: MessageId) -> RollCall {
    mesh.command(0, |node, now| node.roll_call(now, group, id))
}

/// Node 0's user looks for this many seconds.
fn call_roll(mesh: &mut Script, group: GroupId, id: MessageId, seconds: u64) -> RollCall {
    for _ in 0..seconds {
        mesh.command(0, |node, now| node.call_roll(now, group, id));
        mesh.run_for(secs(1));
    }
    known(mesh, group, id)
}

fn bytes_sent(mesh: &Script, nodes: std::ops::Range<NodeIndex>) -> u64 {
    nodes.map(|node| mesh.node(node).unwrap().0.stats().bytes_sent).sum()
}

#[test]
fn a_roll_call_tells_who_lacks_a_saved_message_and_who_can_never_read_it() {
    let (mut mesh, group) = settled(7, 6);
    mesh.partition([0..4, 4..7]);
    let id = mesh.send(0, group, "evacuate");
    mesh.add(4, group, 6);
    let during = call_roll(&mut mesh, group, id, 3);
    assert_eq!(mesh.delivery(0, group, id).state, DeliveryState::Saved);
    assert_eq!((during.reached, during.missing), (people(&mesh, 1..4), people(&mesh, 4..6)));

    mesh.heal();
    mesh.converge(group, 0..7);
    assert_eq!(known(&mut mesh, group, id).missing, people(&mesh, 4..6), "it asks only on demand");
    let after = call_roll(&mut mesh, group, id, 2);
    assert_eq!((after.reached, after.left_out), (people(&mesh, 1..6), people(&mesh, [6])));
}

#[test]
fn an_acknowledgement_crosses_a_split_and_a_power_cut_unasked() {
    let (mut mesh, group) = settled(5, 5);
    let id = order(&mut mesh, group, &[1, 3, 4]);
    mesh.run_for(secs(1));
    mesh.partition([0..3, 3..5]);
    assert_eq!(
        mesh.call(2, |node, now| node.acknowledge(now, group, id)),
        Some(Err(Error::NotAsked))
    );
    for node in [1, 3, 3] {
        mesh.command(node, |node, now| node.acknowledge(now, group, id));
    }
    mesh.run_for(secs(30));
    assert_eq!(known(&mut mesh, group, id).acknowledged, people(&mesh, [1]));

    [0, 3].into_iter().for_each(|node| mesh.restart(node, NodeFault::PowerLoss));
    mesh.run_for(secs(30));
    mesh.heal();
    mesh.run_for(secs(20));
    let RollCall { acknowledged, awaited, .. } = known(&mut mesh, group, id);
    assert_eq!((acknowledged, awaited), (people(&mesh, [1, 3]), people(&mesh, [4])));
}

#[test]
fn a_sender_that_lost_its_disk_is_told_of_an_acknowledgement_once_it_has_the_message_back() {
    let (mut mesh, group) = settled(3, 3);
    let id = order(&mut mesh, group, &[]);
    mesh.run_for(secs(1));
    mesh.inflict(0, NodeFault::Wipe);
    mesh.command(1, |node, now| node.acknowledge(now, group, id));
    mesh.run_for(secs(5));
    mesh.inflict(0, NodeFault::Start);
    mesh.run_for(secs(60));
    let RollCall { acknowledged, awaited, .. } = known(&mut mesh, group, id);
    assert_eq!((acknowledged, awaited), (people(&mesh, [1]), people(&mesh, [2])));
}

#[test]
fn a_roll_call_brings_back_the_acknowledgements_that_a_sender_lost_with_its_disk() {
    let (mut mesh, group) = settled(3, 3);
    let id = order(&mut mesh, group, &[]);
    mesh.run_for(secs(1));
    mesh.command(1, |node, now| node.acknowledge(now, group, id));
    mesh.run_for(secs(5));
    mesh.restart(0, NodeFault::Wipe);
    mesh.run_for(secs(20));
    let RollCall { acknowledged, awaited, .. } = call_roll(&mut mesh, group, id, 2);
    assert_eq!((acknowledged, awaited), (people(&mesh, [1]), people(&mesh, [2])));
}

#[test]
fn in_a_crowd_each_acknowledgement_and_each_answer_costs_a_few_datagrams() {
    const CROWD: NodeIndex = 120;
    let (mut mesh, group) = settled_on(Script::start_with(1, CROWD, reference_link()), CROWD);
    let id = order(&mut mesh, group, &[]);
    mesh.run_for(secs(20));
    let start = bytes_sent(&mesh, 0..CROWD);
    mesh.run_for(secs(20));
    let rested = bytes_sent(&mesh, 0..CROWD);

    let first_second = call_roll(&mut mesh, group, id, 1);
    assert!(first_second.reached.len() <= 30, "it is not paced");
    assert_eq!(call_roll(&mut mesh, group, id, 9).missing, []);
    for node in 1..CROWD {
        mesh.command(node, |node, now| node.acknowledge(now, group, id));
    }
    mesh.run_for(secs(10));
    assert_eq!(known(&mut mesh, group, id).acknowledged, people(&mesh, 1..CROWD));
    let beyond_idling = (bytes_sent(&mesh, 0..CROWD) - rested).saturating_sub(rested - start);
    let each = beyond_idling / u64::from(CROWD);
    println!("{each} bytes for each member");
    assert!(each < 4000, "{each} bytes for each member");
}

/// Two camps of this size, which since 15 s ago only one pair joins. Node 0 is not of that pair.
fn two_camps(seed: u64, size: NodeIndex) -> (Script, GroupId) {
    let between = [cut(0..size, size..2 * size), link(size - 1, size)];
    let (mut mesh, group) = formed(seed, 2 * size, 0.0, &between);
    mesh.run_for(secs(15));
    (mesh, group)
}

#[test]
fn acknowledgements_cross_the_one_link_between_two_camps() {
    for seed in 1..=4 {
        let (mut mesh, group) = two_camps(seed, 12);
        let id = order(&mut mesh, group, &[]);
        mesh.run_for(secs(10));
        (1..24).for_each(|node| mesh.command(node, |node, now| node.acknowledge(now, group, id)));
        mesh.run_for(secs(60));
        assert_eq!(known(&mut mesh, group, id).acknowledged.len(), 23, "seed {seed}");
    }
}

#[test]
fn a_roll_call_crosses_the_one_link_between_two_camps() {
    for seed in 1..=4 {
        let (mut mesh, group) = two_camps(seed, 12);
        let id = mesh.send(0, group, "evacuate");
        assert_eq!(call_roll(&mut mesh, group, id, 60).reached.len(), 23, "seed {seed}");
    }
}

#[test]
fn a_wiped_sender_learns_again_of_an_acknowledgement_however_many_came_after_it() {
    let (mut mesh, group) = settled(3, 3);
    let ids = Vec::from_iter((0..200).map(|_| order(&mut mesh, group, &[1])));
    mesh.run_for(secs(5));
    ids.iter().for_each(|&id| mesh.command(1, |node, now| node.acknowledge(now, group, id)));
    mesh.run_for(secs(20));
    mesh.restart(0, NodeFault::Wipe);
    mesh.run_for(secs(20));
    for id in [ids[100], ids[0]] {
        assert_eq!(call_roll(&mut mesh, group, id, 20).acknowledged, people(&mesh, [1]));
    }
}

#[test]
fn an_acknowledgement_arrives_although_its_bootstrap_peer_has_left_since() {
    let (mut mesh, group) = settled(3, 3);
    let id = order(&mut mesh, group, &[1]);
    mesh.run_for(secs(5));
    mesh.inflict(0, NodeFault::Kill);
    mesh.command(1, |node, now| node.acknowledge(now, group, id));
    mesh.remove(1, group, 1);
    mesh.run_for(secs(20));
    mesh.partition([vec![0, 2], vec![1]].map(NodeSet::from_iter));
    mesh.inflict(0, NodeFault::Start);
    mesh.converge(group, [0, 2]);
    mesh.heal();
    let by = mesh.person(1);
    let acknowledged = Happening::Acknowledged(Acknowledgement { id, by });
    mesh.wait_for(secs(150), |mesh| mesh.events(0, group).contains(&acknowledged));
}

#[test]
fn an_acknowledgement_arrives_although_its_bootstrap_peer_has_deleted_the_group_which_is_then_erased()
 {
    let (mut mesh, group) = settled(4, 4);
    let id = order(&mut mesh, group, &[1]);
    mesh.run_for(secs(5));
    mesh.inflict(0, NodeFault::Kill);
    mesh.command(1, |node, now| node.acknowledge(now, group, id));
    mesh.remove(1, group, 1);
    mesh.run_for(secs(20));
    mesh.command(1, |node, now| node.delete(now, group));
    mesh.run_for(secs(600));
    mesh.inflict(0, NodeFault::Start);
    let acknowledged = Happening::Acknowledged(Acknowledgement { id, by: mesh.person(1) });
    mesh.wait_for(secs(150), |mesh| mesh.events(0, group).contains(&acknowledged));
    mesh.run_for(secs(600));
    assert_eq!(mesh.events(1, group), [Happening::Deleted]);
}

/// The same on lossy links, with camps that have never heard each other. Node 0 is not of that pair.
fn lossy_camps(seed: u64, size: NodeIndex) -> (Script, GroupId) {
    let cut = |a: std::ops::Range<NodeIndex>, b: std::ops::Range<NodeIndex>| {
        toml::from_str(&format!("a = '{a:?}'\nb = '{b:?}'\ncut = true")).unwrap()
    };
    let cuts = [cut(0..size - 1, size..2 * size), cut(size - 1..size, size + 1..2 * size)];
    settled_on(Script::start_between(seed, 2 * size, reference_link(), &cuts), 2 * size)
}

#[test]
fn acknowledgements_cross_between_camps_that_were_always_apart_on_lossy_links() {
    for seed in 1..=4 {
        let (mut mesh, group) = lossy_camps(seed, 12);
        mesh.run_for(secs(120));
        let id = order(&mut mesh, group, &[]);
        mesh.run_for(secs(10));
        (1..24).for_each(|node| mesh.command(node, |node, now| node.acknowledge(now, group, id)));
        mesh.run_for(secs(60));
        assert_eq!(known(&mut mesh, group, id).acknowledged.len(), 23, "seed {seed}");
    }
}

#[test]
fn a_roll_call_crosses_between_camps_that_were_always_apart_on_lossy_links() {
    for seed in 1..=4 {
        let (mut mesh, group) = lossy_camps(seed, 12);
        mesh.run_for(secs(120));
        let id = mesh.send(0, group, "evacuate");
        assert_eq!(call_roll(&mut mesh, group, id, 60).reached.len(), 23, "seed {seed}");
    }
}

#[test]
fn those_whom_an_order_names_stay_in_its_roll_call_when_they_are_removed() {
    let (mut mesh, group) = settled(4, 4);
    mesh.inflict(1, NodeFault::Kill);
    let id = order(&mut mesh, group, &[1, 2]);
    mesh.run_for(secs(2));
    mesh.command(2, |node, now| node.acknowledge(now, group, id));
    mesh.run_for(secs(5));
    for node in [1, 2] {
        mesh.remove(3, group, node);
    }
    mesh.run_for(secs(10));
    let RollCall { acknowledged, awaited, .. } = call_roll(&mut mesh, group, id, 2);
    assert_eq!((acknowledged, awaited), (people(&mesh, [2]), people(&mesh, [1])));
}

#[test_case::test_matrix([3, 12, 40], [1, 10])]
fn unanswered_orders_starve_no_other_roll_call(orders: usize, gap_s: u64) {
    let (mut mesh, group) = settled(45, 45);
    let mut ids = Vec::from_iter((0..orders).map(|_| order(&mut mesh, group, &[])));
    mesh.run_for(secs(5));
    // The receipts of one run say nothing of the next.
    mesh.restart(0, NodeFault::Kill);
    mesh.run_for(secs(20));
    ids.push(mesh.send(0, group, "the bridge is out"));
    mesh.run_for(secs(5));
    for _ in 0..8 {
        ids.iter().for_each(|&id| _ = mesh.command(0, |node, now| node.call_roll(now, group, id)));
        mesh.run_for(secs(gap_s));
    }
    let missing = Vec::from_iter(ids.iter().map(|&id| known(&mut mesh, group, id).missing.len()));
    assert_eq!(missing, vec![0; ids.len()]);
}
