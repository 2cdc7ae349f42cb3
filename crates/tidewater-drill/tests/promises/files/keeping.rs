//! Three copies at rest, while holders are lost and disks fill.

use tidewater_core::{api::Happening, ledger::settings::Setting};
use tidewater_drill::scenario::NodeFault;

use super::*;

fn cap(mesh: &mut Script, node: NodeIndex, bytes_of_one_sender: usize) {
    mesh.call(node, |node, _| node.set_file_cap(8 * bytes_of_one_sender as u64));
}

#[test]
fn a_file_is_read_after_its_holders_are_wiped_restored_and_removed_one_by_one_while_disks_fill() {
    const SHARE: usize = 4 * PLAN + 50_000;
    let (mut mesh, group) = accepted(12, 12);
    mesh.run_for(secs(5));
    (0..12).for_each(|node| mesh.inflict(node, NodeFault::Backup));
    (1..12).for_each(|node| cap(&mut mesh, node, SHARE));
    let mut files = vec![save(&mut mesh, 1, group, PLAN), save(&mut mesh, 0, group, PLAN)];
    let mut members = Vec::from_iter(1..12);
    for turn in 0..9 {
        let holders = files[turn % 2].holders(&mesh);
        let victim = *holders.iter().filter(|it| members.contains(it)).cycle().nth(turn).unwrap();
        if turn % 3 == 2 {
            mesh.remove(0, group, victim);
            mesh.inflict(victim, NodeFault::Destroy);
            members.retain(|&it| it != victim);
        } else {
            mesh.restart(victim, [NodeFault::Wipe, NodeFault::Restore][turn % 3]);
            cap(&mut mesh, victim, SHARE);
            mesh.wait_for(secs(30), |mesh| mesh.group(victim, group).is_some());
            mesh.command(victim, |node, now| node.accept(now, group));
        }
        files.extend([0; 2].map(|_| save(&mut mesh, 0, group, PHOTO)));
        mesh.run_for(secs(120));
        for (at, file) in files.iter().enumerate() {
            let states = Vec::from_iter((0..12).map(|it| file.state(&mesh, it)));
            assert!(
                file.holders(&mesh).len() >= 3,
                "file {at}, turn {turn}, victim {victim}: {states:?}"
            );
        }
    }
    assert!(
        members.iter().all(|&node| blobs(&mesh, node) < files.len() - 2),
        "nothing was evicted"
    );
    mesh.inflict(0, NodeFault::Destroy);
    cap(&mut mesh, members[0], 100 * PLAN);
    files.iter().for_each(|it| _ = it.open(&mut mesh, members[0]));
}

#[test]
fn keepers_who_are_destroyed_and_never_removed_are_replaced_after_an_hour() {
    let (mut mesh, group) = accepted(9, 9);
    let sent = save(&mut mesh, 0, group, PLAN);
    for holder in sent.holders(&mesh) {
        mesh.inflict(holder, NodeFault::Destroy);
        mesh.run_for(secs(5500));
        assert_eq!(sent.holders(&mesh).len(), 3);
    }
    let reader = (0..9).find(|&it| sent.state(&mesh, it) == Some(FileState::Absent)).unwrap();
    sent.open(&mut mesh, reader);
}

#[test]
fn the_file_of_a_sender_who_has_since_been_removed_still_gets_new_keepers() {
    let (mut mesh, group) = accepted(9, 9);
    let sent = save(&mut mesh, 0, group, PLAN);
    let holders = sent.holders(&mesh);
    let remover = (0..9).find(|it| !holders.contains(it)).unwrap();
    for holder in holders {
        mesh.remove(remover, group, holder);
        mesh.inflict(holder, NodeFault::Destroy);
        mesh.run_for(secs(90));
        assert_eq!(sent.holders(&mesh).len(), 3);
    }
}

#[test_case::test_matrix(1..=8)]
fn a_new_keeper_who_runs_out_of_room_in_mid_fetch_is_passed_over(seed: u64) {
    let (mut mesh, group) = accepted_on(Script::start_with(seed, 12, quick_link()), 12);
    let sent = save(&mut mesh, 0, group, PLAN);
    let mut holders = sent.holders(&mesh);
    let remover = (0..12).find(|it| !holders.contains(it)).unwrap();
    for holder in holders.drain(2..) {
        mesh.remove(remover, group, holder);
        mesh.inflict(holder, NodeFault::Destroy);
    }
    let fetcher = |mesh: &Script| {
        let is_under_way = |it: FileProgress| it.held > 0 && it.state == FileState::Fetching;
        (0..12).find(|&node| sent.progress(mesh, node).is_some_and(is_under_way))
    };
    for _ in 0..3 {
        mesh.wait_for(secs(180), |mesh| fetcher(mesh).is_some());
        let full = fetcher(&mesh).unwrap();
        mesh.call(full, |node, _| node.set_spare_bytes(30 << 20));
    }
    mesh.wait_for(secs(180), |mesh| sent.holders(mesh).len() >= 3);
}

#[test]
fn members_who_are_full_are_passed_over() {
    let (mut mesh, group) = accepted(12, 12);
    (1..9).for_each(|node| cap(&mut mesh, node, PHOTO));
    let sent = save(&mut mesh, 0, group, PLAN);
    assert!(sent.holders(&mesh).len() >= 3 && (1..9).all(|node| blobs(&mesh, node) == 0));
    sent.ask(&mut mesh, 1);
    assert_eq!(sent.state(&mesh, 1), Some(FileState::NoRoom));
}

#[test]
fn members_who_all_evict_at_once_leave_three_copies_and_so_does_each_side_of_a_split() {
    let (mut mesh, group) = accepted(10, 10);
    let files = [0; 6].map(|_| save(&mut mesh, 0, group, PHOTO));
    mesh.partition([0..8, 8..10]);
    (0..10).for_each(|node| cap(&mut mesh, node, 1));
    mesh.run_for(secs(2000));
    for file in &files {
        assert!(file.holders(&mesh).len() == 5 && file.is_at(&mesh, 8..10));
    }
    mesh.heal();
    mesh.run_for(secs(2000));
    files.iter().for_each(|it| assert_eq!(it.holders(&mesh).len(), 3));
}

#[test]
fn one_sender_fills_only_an_eighth_of_the_cap() {
    let (mut mesh, group) = accepted(3, 3);
    cap(&mut mesh, 2, 3 * PHOTO + 10_000);
    let flood = [0; 10].map(|_| send(&mut mesh, 0, group, PHOTO));
    mesh.run_for(secs(300));
    assert_eq!(blobs(&mesh, 2), 3);
    assert_eq!(flood.iter().filter(|it| it.is_saved(&mesh)).count(), 3);
    assert!(save(&mut mesh, 1, group, PHOTO).is_at(&mesh, [2]));
}

#[test]
fn a_deleted_group_stays_on_the_disk_until_three_members_hold_its_file() {
    let (mut mesh, group) = accepted(5, 5);
    (2..5).for_each(|node| cap(&mut mesh, node, 1));
    let sent = send(&mut mesh, 0, group, PHOTO);
    mesh.wait_for(secs(10), |mesh| sent.is_at(mesh, [1]));
    mesh.remove(1, group, 1);
    mesh.run_for(secs(10));
    mesh.command(1, |node, now| node.delete(now, group));
    mesh.run_for(secs(1800));
    assert_eq!(blobs(&mesh, 1), 1);

    mesh.inflict(0, NodeFault::Destroy);
    (2..5).for_each(|node| cap(&mut mesh, node, PLAN));
    mesh.run_for(secs(1800));
    assert_eq!((blobs(&mesh, 1), sent.holders(&mesh)), (0, vec![2, 3, 4]));
    assert_eq!(mesh.events(1, group), [Happening::Deleted]);
}

#[test]
fn a_file_expires_with_its_message() {
    let (mut mesh, group) = accepted(4, 4);
    let lasting = save(&mut mesh, 0, group, PHOTO);
    mesh.command(0, |node, now| node.set(now, group, Setting::Keep(Some(60))));
    mesh.run_for(secs(5));
    let fleeting = save(&mut mesh, 0, group, PHOTO);
    assert!(fleeting.is_at(&mesh, 0..4));
    mesh.restart(3, NodeFault::Kill);
    mesh.wait_for(secs(300), |mesh| (0..4).all(|node| crate::held(mesh, node, group) == 1));
    for node in 0..4 {
        assert_eq!(forensics::file_labels(mesh.disk(node), group).len(), 1);
        assert_eq!(fleeting.read(&mut mesh, node), Err(Error::UnknownFile));
    }
    // A blob goes with the sync that frees it.
    mesh.run_for(secs(1));
    for node in 0..4 {
        assert_eq!(blobs(&mesh, node), 1);
        lasting.open(&mut mesh, node);
    }
}

#[test]
fn a_draft_from_a_backup_is_sent_anew_with_its_file() {
    let (mut mesh, group) = super::accepted(3, 3);
    mesh.partition([0..1, 1..3]);
    mesh.restart(0, NodeFault::Kill);
    let mut sent = super::send(&mut mesh, 0, group, 100_000);
    mesh.run_for(secs(2));
    mesh.inflict(0, NodeFault::Backup);
    mesh.restart(0, NodeFault::Restore);
    mesh.heal();
    mesh.run_for(secs(300));
    assert_eq!(super::blobs(&mesh, 1), 0);
    sent.id = crate::unsent::send_anew(&mut mesh, group);
    mesh.wait_for(secs(60), |mesh| sent.is_saved(mesh));
    assert!(sent.read(&mut mesh, 1) == Ok(sent.bytes.clone()));
}

#[test_case::test_matrix([(3600, NodeFault::Kill), (300, NodeFault::PowerLoss)])]
fn lost_keepers_are_replaced_however_often_the_others_restart((run_s, fault): (u64, NodeFault)) {
    let (mut mesh, group) = accepted(8, 8);
    let sent = save(&mut mesh, 0, group, PLAN);
    let mut live = Vec::from_iter(0..8);
    for holder in sent.holders(&mesh) {
        mesh.inflict(holder, NodeFault::Destroy);
        live.retain(|&it| it != holder);
        for _ in 0..7200 / run_s {
            live.iter().for_each(|&it| mesh.restart(it, fault));
            mesh.run_for(secs(run_s));
        }
        assert!(sent.holders(&mesh).len() >= 3);
    }
}

#[test]
fn a_full_keeper_makes_room_for_what_its_user_asks_for_or_sends() {
    let (mut mesh, group) = accepted(4, 4);
    let files = [0; 12].map(|_| save(&mut mesh, 0, group, PHOTO));
    [0, 1].into_iter().for_each(|node| cap(&mut mesh, node, 3 * PHOTO));
    mesh.run_for(secs(300));
    let offer = |mesh: &mut Script| {
        mesh.call(0, |node, now| offer(node, now, group, &noise(0, PHOTO), None))
    };
    assert_eq!(offer(&mut mesh), Some(Err(Error::FilesFull)));
    cap(&mut mesh, 1, 100 * PHOTO);
    mesh.run_for(secs(60));
    let last = save(&mut mesh, 0, group, PHOTO);
    assert!(files.iter().chain([&last]).all(|it| it.holders(&mesh).len() >= 3));

    let (mut mesh, group) = accepted(4, 4);
    let files = [0; 12].map(|_| save(&mut mesh, 0, group, PHOTO));
    cap(&mut mesh, 1, 3 * PHOTO);
    save(&mut mesh, 0, group, PHOTO).open(&mut mesh, 1);
    assert!(files.iter().all(|it| it.holders(&mesh).len() >= 3));
}

#[test]
fn members_who_all_make_room_for_their_users_at_once_leave_three_copies() {
    let (mut mesh, group) = accepted(5, 5);
    let files = [0; 8].map(|_| save(&mut mesh, 0, group, PHOTO));
    (1..5).for_each(|node| cap(&mut mesh, node, PHOTO + 10_000));
    let last = send(&mut mesh, 0, group, PHOTO);
    (1..5).for_each(|node| last.ask(&mut mesh, node));
    for _ in 0..2000 {
        mesh.run_for(secs(2));
        assert!(files.iter().all(|it| it.holders(&mesh).len() >= 3));
    }
}

/// Until they destroy their copies, three who mean to are just like any others.
#[test]
#[should_panic(expected = "no copy is left")]
fn known_issue_a_file_outlasts_three_keepers_who_drop_it_once_the_others_have_evicted_it() {
    let (mut mesh, group) = accepted(6, 6);
    let sent = save(&mut mesh, 0, group, PHOTO);
    (0..6).for_each(|node| cap(&mut mesh, node, 1));
    mesh.run_for(secs(2000));
    for keeper in sent.holders(&mesh).into_iter().take(3) {
        mesh.inflict(keeper, NodeFault::Destroy);
    }
    assert!(!sent.holders(&mesh).is_empty(), "no copy is left");
}
