//! A bundle proves who wrote it, and never when.

use tidewater_core::{
    GroupId,
    api::{DeliveryState, Happening},
    forensics,
};
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use super::{appoint, carried, cross, load, start, team, wake, write};
use crate::{held, secs};

/// Loads some files, which must leave no trace in the node's log.
#[track_caller]
fn assert_no_effect(mesh: &mut Script, node: NodeIndex, group: GroupId, files: &[Vec<u8>]) {
    let before = mesh.events(node, group);
    for file in files {
        let loaded = load(mesh, node, file);
        assert_eq!((loaded.messages, loaded.updates), (0, 0));
    }
    assert_eq!(mesh.events(node, group), before);
}

#[test]
fn old_bundles_change_nothing_for_members_the_wiped_one_who_deleted_the_group_or_one_invited_anew()
{
    let (mut mesh, group) = team(start(5), 2);
    mesh.partition([0..2, 2..5]);
    (2..5).for_each(|it| _ = mesh.add(0, group, it));
    mesh.run_for(secs(1));
    let mut files = vec![write(&mut mesh, 0)];
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| mesh.agree(group, 0..5));
    (2..5).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    mesh.send(0, group, "hello");
    mesh.run_for(secs(10));
    files.extend([0, 4].map(|it| write(&mut mesh, it)));
    mesh.remove_for_cause(0, group, 4);
    mesh.remove(3, group, 3);
    mesh.converge(group, 0..3);
    mesh.command(3, |node, now| node.delete(now, group));
    mesh.wait_for(secs(60), |mesh| mesh.events(3, group).last() == Some(&Happening::Deleted));

    mesh.partition([0..2, 2..3, 3..4, 4..5]);
    mesh.restart(2, NodeFault::Wipe);
    mesh.run_for(secs(30));
    (1..4).for_each(|it| assert_no_effect(&mut mesh, it, group, &files));
    assert!(mesh.group(2, group).is_none() && mesh.group(3, group).is_none());
    assert!(files.iter().all(|it| load(&mut mesh, 1, it).taken == 0));

    mesh.heal();
    mesh.add(0, group, 3);
    mesh.run_for(secs(120));
    mesh.converge(group, 0..4);
    (1..4).for_each(|it| assert_no_effect(&mut mesh, it, group, &files));
}

#[test]
fn what_someone_wrote_in_a_seat_that_has_ended_gains_nothing_by_their_new_one() {
    let (mut mesh, group) = team(start(4), 4);
    mesh.partition([0..2, 2..4]);
    mesh.inflict(2, NodeFault::Backup);
    (2..4).for_each(|it| _ = mesh.remove(0, group, it));
    mesh.command(3, |node, now| node.rename(now, group, "by someone who stays out"));
    mesh.run_for(secs(30));
    let file = write(&mut mesh, 2);
    mesh.inflict(3, NodeFault::Kill);
    mesh.restart(2, NodeFault::Restore);
    mesh.heal();
    mesh.run_for(secs(30));
    mesh.add(0, group, 2);
    mesh.run_for(secs(30));
    mesh.converge(group, 0..3);

    assert_no_effect(&mut mesh, 0, group, &[file]);
}

/// Member 0 has removed 2 and left word of that in the box, 3. Its disk is then put back as it was before.
fn image_beside_a_box(is_hidden: bool) -> (Script, GroupId) {
    let (mut mesh, group) = team(start(4), 3);
    appoint(&mut mesh, 3, 0..2);
    mesh.inflict(2, NodeFault::Kill);
    wake(&mut mesh, 1);
    mesh.send(1, group, "from a member, and genuine");
    mesh.run_for(secs(30));
    [0, 3].into_iter().for_each(|it| mesh.inflict(it, NodeFault::Backup));
    wake(&mut mesh, 0);
    mesh.remove_for_cause(0, group, 2);
    mesh.run_for(secs(30));
    for node in [0, 3].into_iter().filter(|&it| it == 0 || is_hidden) {
        mesh.restore_image(node);
        mesh.inflict(node, NodeFault::Start);
    }
    (mesh, group)
}

#[test]
fn an_image_that_meets_a_box_which_hides_its_lost_life_seals_nothing_unasked() {
    let (mut mesh, group) = image_beside_a_box(true);
    let id = mesh.send(0, group, "secret");
    mesh.run_for(secs(600));
    assert_eq!(mesh.inbox(0, group), ["from a member, and genuine"]);
    assert!(matches!(mesh.delivery(0, group, id).state, DeliveryState::Waiting(_)));
    assert_eq!(held(&mesh, 0, group), 1);
}

#[test]
fn an_image_that_finds_its_lost_lifes_bundle_is_in_doubt_and_writes_no_mail() {
    let (mut mesh, group) = image_beside_a_box(false);
    let before = carried(&mesh, 3);
    mesh.run_for(secs(120));
    assert!(mesh.group(0, group).unwrap().is_in_doubt);
    assert_eq!(mesh.node(0).unwrap().0.images_found(), 1);
    assert!(carried(&mesh, 3) == before && forensics::bundles_in(&write(&mut mesh, 0)).is_empty());
}

#[test]
fn a_nodes_own_stick_does_not_make_it_an_image_after_a_power_cut() {
    let (mut mesh, group) = team(start(2), 2);
    mesh.send(0, group, "hello");
    cross(&mut mesh, 0, 0);
    let file = write(&mut mesh, 0);
    mesh.restart(0, NodeFault::PowerLoss);
    assert_eq!(load(&mut mesh, 0, &file).taken, 0);
    assert_eq!(mesh.node(0).unwrap().0.images_found(), 0);
}

#[test]
fn a_courier_who_hands_in_only_the_goods_hands_in_the_removal_that_came_just_before_them() {
    let (mut mesh, group) = super::two_camps();
    for count in 0..40 {
        mesh.command(0, |node, now| node.rename(now, group, &count.to_string()));
        mesh.run_for(secs(1));
    }
    cross(&mut mesh, 0, 3);
    mesh.remove_for_cause(0, group, 5);
    mesh.run_for(secs(10));
    mesh.send(0, group, "5 is out");
    mesh.run_for(secs(1));
    let bundles = forensics::bundles_in(&write(&mut mesh, 0));
    let goods = super::file_of([&bundles[bundles.len() - 2]]);
    let loaded = load(&mut mesh, 3, &goods);
    assert_eq!((loaded.messages, loaded.updates), (1, 1));
}
