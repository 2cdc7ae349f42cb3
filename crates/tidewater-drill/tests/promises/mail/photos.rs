//! Texts go before files, wherever mail is handed in or dropped.

use tidewater_core::{GroupId, MessageId, api::Content};
use tidewater_drill::{
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use super::{appoint, cross, load, mail, start, write};
use crate::{ms, secs};

const PHOTO: u64 = 250_000;

/// Two groups of members 0 and 1, by their IDs. Node 2 is their box, and nobody is in reach of anybody.
fn apart() -> (Script, [GroupId; 2]) {
    let mut mesh = start(3);
    let mut groups = [(); 2].map(|()| mesh.create_group(0..2));
    groups.sort();
    groups.iter().for_each(|&it| mesh.command(1, |node, now| node.accept(now, it)));
    appoint(&mut mesh, 2, 0..2);
    mesh.run_for(secs(10));
    mesh.partition([0..1, 1..2, 2..3]);
    (mesh, groups)
}

fn send_photos(mesh: &mut Script, group: GroupId, count: usize) -> Vec<MessageId> {
    let send = |_| {
        mesh.run_for(ms(200));
        mesh.command(0, |node, now| {
            let file = node.sealer(group, None)?.seal("photo", &[], &vec![0; PHOTO as usize])?;
            node.send_file(now, file, Content::default(), &[], None)
        })
    };
    let ids = (0..count).map(send).collect();
    mesh.run_for(secs(60));
    ids
}

fn go_to_box(mesh: &mut Script, member: u32) {
    mesh.partition([NodeSet::from([member, 2]), NodeSet::from([1 - member])]);
}

fn restart_beside_box(mesh: &mut Script, group: GroupId) {
    mesh.restart(0, NodeFault::Kill);
    mesh.run_for(secs(30));
    mesh.command(0, |node, now| node.pass_over_all(now, group));
    mesh.run_for(secs(150));
}

fn in_box(mesh: &Script) -> u64 {
    mail(mesh, 2).bag.unwrap().bytes
}

/// How many of these member 1 has in full.
fn whole(mesh: &Script, group: GroupId, photos: &[MessageId]) -> usize {
    let node = mesh.node(1).unwrap().0;
    photos.iter().filter(|&&id| node.file(group, id).is_ok_and(|it| it.held == it.size)).count()
}

#[test]
fn a_text_enters_the_box_before_another_groups_photos_even_if_those_are_under_way() {
    for is_under_way in [false, true] {
        let (mut mesh, [photos, river]) = apart();
        (!is_under_way).then(|| mesh.send(0, river, "help"));
        send_photos(&mut mesh, photos, 60);
        go_to_box(&mut mesh, 0);
        mesh.wait_for(secs(90), |mesh| in_box(mesh) > 2 * PHOTO);
        is_under_way.then(|| mesh.send(0, river, "help"));
        mesh.wait_for(secs(90), |mesh| in_box(mesh) > 50 * PHOTO);
        mesh.inflict(0, NodeFault::Kill);
        cross(&mut mesh, 2, 1);
        assert_eq!(mesh.inbox(1, river), ["help"], "{is_under_way}");
    }
}

#[test]
fn photos_that_lie_in_the_box_are_not_left_again_after_a_sleep_or_a_restart() {
    let (mut mesh, [group, _]) = apart();
    let photos = send_photos(&mut mesh, group, 40);
    go_to_box(&mut mesh, 0);
    mesh.wait_for(secs(90), |mesh| in_box(mesh) > 20 * PHOTO);
    mesh.inflict(0, NodeFault::Pause);
    mesh.run_for(secs(20));
    mesh.inflict(0, NodeFault::Resume);
    mesh.run_for(secs(90));
    restart_beside_box(&mut mesh, group);
    assert!(in_box(&mesh) < 45 * PHOTO, "{} bytes", in_box(&mesh));
    cross(&mut mesh, 2, 1);
    assert_eq!(whole(&mesh, group, &photos), 40);
}

#[test]
fn texts_that_lie_in_the_box_are_not_left_again_after_a_restart() {
    let (mut mesh, [group, _]) = apart();
    for count in 0..100 {
        mesh.send(0, group, &crate::numbered(count, 1500));
        mesh.run_for(ms(200));
    }
    go_to_box(&mut mesh, 0);
    mesh.run_for(secs(150));
    let once = in_box(&mesh);
    restart_beside_box(&mut mesh, group);
    assert!(in_box(&mesh) < once * 3 / 2, "they are left again: {once}, {}", in_box(&mesh));
}

#[test]
fn photos_are_left_again_in_a_box_that_has_lost_them() {
    let (mut mesh, [group, _]) = apart();
    let photos = send_photos(&mut mesh, group, 4);
    go_to_box(&mut mesh, 0);
    mesh.run_for(secs(90));
    for is_on in [false, true] {
        mesh.command(2, |node, now| node.set_carrying(now, is_on));
    }
    mesh.run_for(secs(90));
    cross(&mut mesh, 2, 1);
    assert_eq!(whole(&mesh, group, &photos), 4);
}

#[test]
fn the_start_of_a_stick_has_every_groups_texts() {
    let (mut mesh, groups) = apart();
    groups.iter().for_each(|&it| _ = send_photos(&mut mesh, it, 6));
    let file = write(&mut mesh, 0);
    assert_eq!(load(&mut mesh, 1, &file[..file.len() / 3]).messages, 12);
}

#[test]
fn a_box_that_is_short_of_disk_drops_photos_that_came_by_stick_for_texts() {
    let (mut mesh, [photos, river]) = apart();
    send_photos(&mut mesh, photos, 9);
    cross(&mut mesh, 0, 2);
    mesh.call(2, |node, _| node.set_spare_bytes(32 << 20));
    mesh.send(1, river, "help");
    assert_eq!(cross(&mut mesh, 1, 2).incomplete, 0);
    assert!((6 * PHOTO..7 * PHOTO).contains(&in_box(&mesh)), "{} bytes", in_box(&mesh));
    assert!(cross(&mut mesh, 0, 2).incomplete > 0, "not all nine fit");
    cross(&mut mesh, 2, 0);
    assert_eq!(mesh.inbox(0, river), ["help"]);
}

#[test]
fn a_box_that_has_no_room_for_a_stick_says_so() {
    let (mut mesh, [_, river]) = apart();
    mesh.call(2, |node, _| node.set_spare_bytes(1 << 20));
    mesh.send(0, river, "help");
    let loaded = cross(&mut mesh, 0, 2);
    assert!(loaded.carried == 0 && loaded.incomplete > 0, "{loaded:?}");
}

#[test]
fn a_photo_that_was_passed_over_in_a_request_is_fetched_from_the_box_once_that_is_accepted() {
    let mut mesh = start(3);
    let group = mesh.create_group(0..2);
    appoint(&mut mesh, 2, 0..2);
    mesh.run_for(secs(10));
    go_to_box(&mut mesh, 0);
    let photos = send_photos(&mut mesh, group, 1);
    mesh.run_for(secs(90));
    go_to_box(&mut mesh, 1);
    mesh.run_for(secs(90));
    assert_eq!(mesh.node(1).unwrap().0.file(group, photos[0]).unwrap().held, 0);
    mesh.restart(1, NodeFault::Kill);
    mesh.run_for(secs(10));
    mesh.command(1, |node, now| node.accept(now, group));
    mesh.run_for(secs(90));
    assert_eq!(whole(&mesh, group, &photos), 1);
}

#[test]
fn photos_go_on_crossing_a_box_with_no_text_to_prompt_them() {
    let (mut mesh, [group, _]) = apart();
    let photos = send_photos(&mut mesh, group, 210);
    for member in [0, 1].repeat(5) {
        go_to_box(&mut mesh, member);
        mesh.run_for(secs(150));
    }
    assert_eq!(whole(&mesh, group, &photos), photos.len());
}
