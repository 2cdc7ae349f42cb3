//! Messages that wait while their group chooses another time to keep them.

use tidewater_core::{GroupId, api::DeliveryState};
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use crate::{
    expiry::{GONE_S, KEEP_S, keep},
    has, head, pass_over, reference_link, secs, settled, settled_on,
};

/// These nodes start while they are cut off, and so what they write has to wait.
fn write_alone(mesh: &mut Script, group: GroupId, writers: NodeIndex, members: NodeIndex) {
    mesh.partition((0..writers).map(|it| it..it + 1).chain(std::iter::once(writers..members)));
    for writer in 0..writers {
        mesh.restart(writer, NodeFault::Kill);
        mesh.send(writer, group, &format!("{writer} has waited"));
    }
}

#[test]
fn a_message_that_waits_while_expiry_is_turned_on_is_kept_for_good() {
    let (mut mesh, group) = settled(3, 3);
    write_alone(&mut mesh, group, 1, 3);
    keep(&mut mesh, 1, group, Some(KEEP_S));
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| has(mesh, 1, group, "0 has waited"));
    mesh.run_for(secs(GONE_S));
    assert!(has(&mesh, 1, group, "0 has waited"), "it was written to be kept for good");
}

#[test]
fn a_message_that_waits_while_the_time_is_shortened_is_kept_for_the_old_one_and_no_longer() {
    let (mut mesh, group) = settled(3, 3);
    keep(&mut mesh, 1, group, Some(KEEP_S));
    write_alone(&mut mesh, group, 1, 3);
    keep(&mut mesh, 1, group, Some(60));
    mesh.restart(0, NodeFault::PowerLoss);
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| has(mesh, 1, group, "0 has waited"));
    mesh.run_for(secs(KEEP_S));
    assert!((0..3).all(|node| has(&mesh, node, group, "0 has waited")));
    mesh.run_for(secs(GONE_S - KEEP_S));
    assert!((0..3).all(|node| !has(&mesh, node, group, "0 has waited")));
}

#[test]
fn what_is_written_meanwhile_by_those_who_have_heard_expires_and_the_group_comes_to_rest() {
    for seed in 0..8 {
        let (mut mesh, group) = settled_on(Script::start_with(seed, 8, reference_link()), 8);
        write_alone(&mut mesh, group, 4, 8);
        keep(&mut mesh, 7, group, Some(KEEP_S));
        mesh.heal();
        for _ in 0..600 {
            for node in 0..8 {
                let has_heard = mesh.group(node, group).is_some_and(|it| it.keep_s.is_some());
                has_heard.then(|| mesh.send(node, group, "expires"));
            }
            mesh.run_for(secs(1) / 10);
            if (0..4).all(|it| has(&mesh, 7, group, &format!("{it} has waited"))) {
                break;
            }
        }
        mesh.run_for(secs(10));
        assert!(mesh.agree(group, 0..8), "seed {seed}");
        mesh.run_for(secs(GONE_S + 30));
        for node in 4..8 {
            let mut inbox = mesh.inbox(node, group);
            inbox.sort();
            assert_eq!(inbox, [0, 1, 2, 3].map(|it| format!("{it} has waited")), "seed {seed}");
        }
    }
}

#[test]
fn a_message_that_goes_on_waiting_causes_no_commits() {
    let (mut mesh, group) = settled(4, 4);
    write_alone(&mut mesh, group, 1, 4);
    mesh.run_for(secs(1));
    mesh.inflict(0, NodeFault::Backup);
    keep(&mut mesh, 1, group, Some(24 * 3600));
    mesh.inflict(3, NodeFault::Kill);
    mesh.restart(0, NodeFault::Restore);
    mesh.heal();
    mesh.run_for(secs(60));
    let (before, second) = (head(&mesh, 1, group), mesh.send(0, group, "second"));
    mesh.run_for(secs(60));
    assert_eq!(head(&mesh, 1, group), before);

    pass_over(&mut mesh, 0, group, &[3]);
    mesh.wait_for(secs(10), |it| it.delivery(0, group, second).state == DeliveryState::Saved);
    assert_eq!(mesh.inbox(1, group), ["second"]);
    assert_eq!(crate::unsent::offered(&mesh, group), ["0 has waited"]);
}

#[test]
fn a_message_that_waits_while_the_time_is_lengthened_or_turned_off_expires_all_the_same() {
    for after_s in [None, Some(24 * 3600)] {
        let (mut mesh, group) = settled(3, 3);
        keep(&mut mesh, 1, group, Some(KEEP_S));
        write_alone(&mut mesh, group, 1, 3);
        keep(&mut mesh, 1, group, after_s);
        mesh.heal();
        mesh.wait_for(secs(60), |mesh| has(mesh, 1, group, "0 has waited"));
        mesh.send(0, group, "later");
        mesh.run_for(secs(KEEP_S));
        assert!((0..3).all(|node| has(&mesh, node, group, "0 has waited")));
        mesh.run_for(secs(GONE_S - KEEP_S));
        assert!((1..3).all(|node| mesh.inbox(node, group) == ["later"]));
        assert!(!has(&mesh, 0, group, "0 has waited"));
    }
}
