//! Corrections, withdrawals, and answering an order with "unable".

use tidewater_core::{
    GroupId, MessageId,
    api::{
        Addressees, Content, Error, Extension, FateState, Happening, OrderAnswer, Revision, Version,
    },
};
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use crate::{
    expiry::{GONE_S, KEEP_S, keep},
    refusal, secs, settled,
};

fn send(
    mesh: &mut Script,
    by: NodeIndex,
    group: GroupId,
    text: &str,
    extensions: &[Extension],
) -> MessageId {
    let acknowledge = Some(Addressees::Everyone);
    let content = Content { text: text.into(), acknowledge, ..Content::default() };
    let id = mesh.command(by, |node, now| node.send_with(now, group, content, extensions, None));
    mesh.run_for(secs(2));
    id
}

fn revise(of: MessageId, replaces: &[MessageId], is_withdrawn: bool) -> [Extension; 1] {
    [Extension::Revise(Revision { of, replaces: replaces.into(), is_withdrawn, file_of: None })]
}

/// What a node says has become of a version of node 0's.
fn fate(
    mesh: &Script,
    at: NodeIndex,
    group: GroupId,
    [original, id]: [MessageId; 2],
) -> Option<(FateState, Vec<MessageId>)> {
    let version = Version { group, sender: mesh.person(0), original, id };
    mesh.node(at).unwrap().0.fate(version).map(|it| (it.state, it.current))
}

/// How many have acknowledged an order of node 0's, are unable, and are awaited.
fn counts(mesh: &mut Script, group: GroupId, id: MessageId) -> [usize; 3] {
    mesh.run_for(secs(3));
    let roll = mesh.command(0, |node, now| node.call_roll(now, group, id));
    [roll.acknowledged.len(), roll.unable.len(), roll.awaited.len()]
}

fn acknowledge(mesh: &mut Script, by: NodeIndex, group: GroupId, id: MessageId) {
    mesh.command(by, |node, now| node.acknowledge(now, group, id));
}

fn decline(mesh: &mut Script, by: NodeIndex, group: GroupId, id: MessageId) {
    mesh.command(by, |node, now| node.decline_order(now, (group, id), "no fuel".into(), None));
}

#[test]
fn a_corrected_order_must_be_acknowledged_again_and_the_old_one_no_longer_can_be() {
    let (mut mesh, group) = settled(3, 3);
    let first = send(&mut mesh, 0, group, "gate 4", &[]);
    acknowledge(&mut mesh, 1, group, first);
    let second = send(&mut mesh, 0, group, "gate 9", &revise(first, &[], false));
    assert_eq!(counts(&mut mesh, group, first), [1, 0, 1]);
    assert_eq!(counts(&mut mesh, group, second), [0, 0, 2]);
    assert_eq!(fate(&mesh, 2, group, [first; 2]), Some((FateState::Corrected, vec![second])));
    assert_eq!(fate(&mesh, 2, group, [first, second]), None);

    let off = send(&mut mesh, 0, group, "", &revise(first, &[second], true));
    mesh.restart(2, NodeFault::Kill);
    for id in [first, second] {
        assert_eq!(fate(&mesh, 2, group, [first, id]), Some((FateState::Withdrawn, vec![off])));
        assert_eq!(
            refusal(&mut mesh, 2, |node, now| node.acknowledge(now, group, id)),
            Error::Superseded
        );
    }
}

#[test]
fn two_corrections_that_do_not_name_each_other_both_stand_until_a_third_replaces_them() {
    let (mut mesh, group) = settled(3, 3);
    let first = send(&mut mesh, 0, group, "gate 4", &[]);
    let [one, other] =
        ["gate 5", "gate 6"].map(|it| send(&mut mesh, 0, group, it, &revise(first, &[], false)));
    mesh.restart(2, NodeFault::Wipe);
    mesh.run_for(secs(30));
    for node in 0..3 {
        assert_eq!(
            fate(&mesh, node, group, [first, one]),
            Some((FateState::Rivalled, vec![other]))
        );
    }
    let last = send(&mut mesh, 0, group, "gate 7", &revise(first, &[one, other], false));
    for id in [first, one, other] {
        assert_eq!(fate(&mesh, 2, group, [first, id]), Some((FateState::Corrected, vec![last])));
    }
}

#[test]
fn nobody_cancels_anothers_order() {
    let (mut mesh, group) = settled(3, 3);
    let order = send(&mut mesh, 0, group, "evacuate", &[]);
    send(&mut mesh, 1, group, "", &revise(order, &[order], true));
    assert_eq!(fate(&mesh, 2, group, [order; 2]), None);
    acknowledge(&mut mesh, 2, group, order);
    assert_eq!(counts(&mut mesh, group, order), [1, 0, 1]);
}

#[test]
fn an_order_stands_though_the_removed_thieves_of_its_senders_and_a_readers_device_cancel_and_answer_it()
 {
    let (mut mesh, group) = settled(4, 4);
    let orders = [0, 3].map(|by| send(&mut mesh, by, group, "evacuate", &[]));
    mesh.partition([0..3, 3..4]);
    mesh.remove_for_cause(0, group, 3);
    mesh.converge(group, 0..3);
    send(
        &mut mesh,
        3,
        group,
        "done",
        &[Extension::Answer(OrderAnswer { of: orders[0], can: true })],
    );
    send(&mut mesh, 3, group, "stay", &revise(orders[1], &[orders[1]], true));
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| (0..3).all(|it| mesh.inbox(it, group).contains(&"stay".into())));
    assert_eq!(counts(&mut mesh, group, orders[0])[..2], [0, 0]);
    orders.into_iter().for_each(|order| acknowledge(&mut mesh, 2, group, order));
}

#[test]
fn a_persons_latest_answer_counts_also_when_a_receipt_is_repeated_or_the_orders_sender_is_wiped() {
    let (mut mesh, group) = settled(4, 4);
    let order = send(&mut mesh, 0, group, "evacuate", &[]);
    mesh.partition([0..1, 1..4]);
    acknowledge(&mut mesh, 1, group, order);
    decline(&mut mesh, 1, group, order);
    decline(&mut mesh, 2, group, order);
    mesh.run_for(secs(20));
    mesh.heal();
    mesh.run_for(secs(20));
    assert_eq!(counts(&mut mesh, group, order), [0, 2, 1]);

    acknowledge(&mut mesh, 2, group, order);
    acknowledge(&mut mesh, 2, group, order);
    assert_eq!(counts(&mut mesh, group, order), [1, 1, 1]);
    assert_eq!(mesh.inbox(0, group).len(), 3);
    let told =
        mesh.events(0, group).into_iter().filter(|it| matches!(it, Happening::Acknowledged(_)));
    assert_eq!(told.count(), 1);

    mesh.restart(0, NodeFault::Wipe);
    mesh.run_for(secs(30));
    assert_eq!([(); 2].map(|()| counts(&mut mesh, group, order)), [[1, 1, 1]; 2]);
}

#[test]
fn an_answer_from_someone_who_was_not_asked_counts_for_nothing() {
    let (mut mesh, group) = settled(4, 4);
    let (mentions, acknowledge) = (vec![mesh.person(1)], Some(Addressees::Mentioned));
    let content = Content { mentions, acknowledge, ..Content::default() };
    let order = mesh.command(0, |node, now| node.send(now, group, content, None));
    for (by, can) in [(2, true), (3, false)] {
        send(&mut mesh, by, group, "", &[Extension::Answer(OrderAnswer { of: order, can })]);
    }
    assert_eq!(counts(&mut mesh, group, order), [0, 0, 1]);
    let declined = refusal(&mut mesh, 2, |node, now| {
        node.decline_order(now, (group, order), String::new(), None)
    });
    assert_eq!(declined, Error::NotAsked);
}

#[test]
fn a_correction_is_kept_for_as_long_as_its_original() {
    let (mut mesh, group) = settled(3, 3);
    let first = send(&mut mesh, 0, group, "gate 4", &[]);
    keep(&mut mesh, 1, group, Some(KEEP_S));
    send(&mut mesh, 0, group, "gate 9", &revise(first, &[], false));
    mesh.run_for(secs(10));
    mesh.send(0, group, "chatter");
    mesh.run_for(secs(GONE_S));
    assert_eq!(mesh.inbox(2, group), ["gate 4", "gate 9"]);
}

#[test]
fn nothing_on_the_disk_names_a_corrected_or_declined_order_once_it_has_expired() {
    let (mut mesh, group) = settled(4, 3);
    keep(&mut mesh, 0, group, Some(KEEP_S));
    let first = send(&mut mesh, 0, group, "gate 4", &[]);
    mesh.add(0, group, 3);
    mesh.converge(group, 0..4);
    decline(&mut mesh, 1, group, first);
    let second = send(&mut mesh, 0, group, "gate 9", &revise(first, &[], false));
    let names = |mesh: &Script, node, id: MessageId| {
        let rows = tidewater_core::Disk::scan(mesh.disk(node), &[], &[u8::MAX], usize::MAX);
        rows.iter().any(|(key, row)| [&key[..], &row[..]].concat().windows(16).any(|it| it == id.0))
    };
    assert!((0..4).all(|node| names(&mesh, node, first)));
    mesh.run_for(secs(2 * GONE_S));
    for node in 0..4 {
        assert!(!names(&mesh, node, first) && !names(&mesh, node, second), "node {node}");
    }
}

#[test]
fn a_correction_that_names_too_many_versions_is_refused() {
    let (mut mesh, group) = settled(2, 2);
    let many = revise(MessageId::default(), &[MessageId::default(); 17], false);
    let sent = refusal(&mut mesh, 0, |node, now| {
        node.send_with(now, group, Content::default(), &many, None)
    });
    assert_eq!(sent, Error::BadRevision);
}

#[test]
fn an_acknowledgement_from_an_old_disk_overrides_an_unable_that_it_has_forgotten() {
    let (mut mesh, group) = settled(3, 3);
    let order = send(&mut mesh, 0, group, "evacuate", &[]);
    mesh.inflict(1, NodeFault::Backup);
    decline(&mut mesh, 1, group, order);
    assert_eq!(counts(&mut mesh, group, order), [0, 1, 1]);
    mesh.partition([0..1, 1..2, 2..3]);
    mesh.restart(1, NodeFault::Restore);
    acknowledge(&mut mesh, 1, group, order);
    mesh.heal();
    mesh.run_for(secs(60));
    assert_eq!(counts(&mut mesh, group, order), [1, 0, 1], "still unable");
}

#[test]
fn an_acknowledgement_just_after_a_start_undoes_no_later_unable_even_from_a_backup() {
    for is_restored in [false, true] {
        let (mut mesh, group) = settled(3, 3);
        let order = send(&mut mesh, 0, group, "evacuate", &[]);
        mesh.partition([0..1, 1..2, 2..3]);
        mesh.restart(1, NodeFault::Kill);
        acknowledge(&mut mesh, 1, group, order);
        mesh.inflict(1, NodeFault::Backup);
        decline(&mut mesh, 1, group, order);
        mesh.heal();
        mesh.run_for(secs(60));
        is_restored.then(|| mesh.restart(1, NodeFault::Restore));
        mesh.run_for(secs(60));
        assert_eq!(counts(&mut mesh, group, order), [0, 1, 1]);
    }
}
