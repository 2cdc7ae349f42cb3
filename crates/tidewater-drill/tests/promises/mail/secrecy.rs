//! Who can open what, with every bundle in hand.

use tidewater_core::{Stick, codec, forensics, ledger::settings::Setting, wire::Frame};
use tidewater_drill::scenario::NodeFault;

use super::{cross, goods_in, opened_by, start, team, two_camps, write};
use crate::{ms, numbered, secs, tap};

#[test]
fn the_mail_keys_on_a_disk_that_is_stolen_after_a_refresh_open_no_frame() {
    let (mut mesh, group) = team(start(3), 3);
    let frames = tap(&mut mesh, 1);
    mesh.commit(0, group, 3);
    let (leaf, secret) = forensics::own_leaf(mesh.disk(1), group).unwrap();
    mesh.commit(1, group, 1);

    let frames = frames.try_iter().filter_map(|it| codec::decode::<Frame>(&it));
    let keys = Vec::from_iter(frames.flat_map(|it| forensics::sealed_keys(&it)));
    let opens = |secret| keys.iter().any(|(epoch, key)| key.open(*epoch, &leaf, secret).is_some());
    let stolen = forensics::mail_secrets(mesh.disk(1), group);
    assert!(stolen.iter().any(|it| Some(it.public()) == leaf.mail_key));
    assert!(opens(&secret) && !stolen.iter().any(opens));
}

#[test]
fn a_disk_that_is_stolen_once_messages_have_expired_opens_none_of_their_bundles() {
    for is_lifted in [false, true] {
        let (mut mesh, group) = team(start(2), 2);
        mesh.command(0, |node, now| node.set(now, group, Setting::Keep(Some(600))));
        mesh.run_for(secs(5));
        mesh.partition([0..1, 1..2]);
        mesh.send(0, group, "for ten minutes");
        mesh.run_for(secs(5));
        let bundles = forensics::bundles_in(&write(&mut mesh, 0));
        assert_eq!(goods_in(&opened_by(&mesh, 1, group, &bundles)).1, 1);

        if is_lifted {
            mesh.command(1, |node, now| node.set(now, group, Setting::Keep(None)));
            mesh.run_for(secs(300));
            mesh.inflict(1, NodeFault::Clock(-300.0));
        }
        mesh.run_for(secs(if is_lifted { 320 } else { 620 }));
        assert_eq!(goods_in(&opened_by(&mesh, 1, group, &bundles)), (0, 0));
    }
}

#[test]
fn after_all_mail_keys_have_run_out_one_more_crossing_brings_new_ones() {
    let (mut mesh, group) = two_camps();
    mesh.send(0, group, "late");
    super::suspend(&mut mesh, 0..8, 29);
    mesh.run_for(secs(30));
    assert_eq!(cross(&mut mesh, 0, 3).messages, 0);
    cross(&mut mesh, 3, 0);
    cross(&mut mesh, 0, 3);
    (3..6).for_each(|it| assert_eq!(mesh.inbox(it, group), ["late"]));
}

#[test]
fn a_revoked_thiefs_puppet_who_is_still_listed_gets_no_earlier_ciphertext() {
    let mut mesh = start(6);
    mesh.enrol([0, 1, 2, 3, 5], [5]);
    let (mut mesh, group) = team(mesh, 4);
    mesh.inflict(3, NodeFault::Kill);
    mesh.partition([[0, 5], [1, 2]]);
    // The thief, 3, has this one's key. It never gets the message, and 1 still lacks it.
    mesh.send(0, group, "earlier");
    mesh.run_for(secs(100));
    mesh.add(0, group, 4);
    mesh.run_for(secs(100));
    mesh.revoke(5, 3, 10);
    mesh.run_for(secs(30));
    mesh.send(0, group, "later");
    mesh.run_for(secs(5));

    let bundles = forensics::bundles_in(&write(&mut mesh, 0));
    let messages = [1, 3, 4].map(|it| goods_in(&opened_by(&mesh, it, group, &bundles)).1);
    assert_eq!(messages, [2, 0, 1]);
    cross(&mut mesh, 0, 1);
    assert_eq!(mesh.node(2).unwrap().0.organisation().unwrap().lost.len(), 1);
}

#[test]
fn nobody_gets_a_key_or_a_message_from_a_writer_who_has_applied_their_removal_meanwhile() {
    let (mut mesh, group) = two_camps();
    for count in 0..80 {
        mesh.send(0, group, &numbered(count, 16_000));
        mesh.run_for(ms(200));
    }
    let (mut stick, mut file) = (Stick::default(), Vec::new());
    let mut go_on = |mesh: &mut super::Script| {
        mesh.call(0, |node, now| node.write_mail(now, &mut stick)).unwrap()
    };
    file.extend(go_on(&mut mesh).unwrap());
    let before = forensics::bundles_in(&file).len();
    mesh.remove(0, group, 5);
    file.extend(std::iter::from_fn(|| go_on(&mut mesh)).flatten());

    let after = forensics::bundles_in(&file).split_off(before);
    assert!(goods_in(&opened_by(&mesh, 4, group, &after)).1 > 0);
    assert!(opened_by(&mesh, 5, group, &after).is_empty());
}

/// Node 5 has been removed in the west, and carries a stick east. It leaves out the bundle that has the ledger.
#[test]
fn a_courier_who_drops_its_own_removal_from_a_stick_is_copied_no_brief() {
    let (mut mesh, group) = two_camps();
    mesh.remove(0, group, 5);
    // More than the other bundles repeat.
    for step in 0..30 {
        mesh.command(0, |node, now| node.rename(now, group, &numbered(step, 80)));
        mesh.run_for(secs(1));
    }
    crate::premature_messages::pin(&mut mesh, 0, group);
    mesh.run_for(secs(120));
    let bundles = forensics::bundles_in(&write(&mut mesh, 0));
    super::load(&mut mesh, 3, &super::file_of(&bundles[1..]));
    mesh.run_for(secs(120));
    assert!(mesh.roster(3, group).contains(5));
    let pins = |at| mesh.node(at).unwrap().0.brief(group).unwrap().pins.len();
    assert_eq!([3, 4, 5].map(pins), [1, 1, 0]);
}

/// The same, but node 5 is the newest member, and nothing that node 0 has signed shows that it knew of them.
#[test]
fn a_courier_who_drops_its_own_removal_from_a_stick_reads_no_answer() {
    let (mut mesh, group) = team(start(6), 5);
    mesh.add(3, group, 5);
    mesh.run_for(secs(20));
    mesh.partition([0..3, 3..6]);
    mesh.commit(0, group, 2);
    mesh.remove(0, group, 5);
    for step in 0..30 {
        mesh.command(0, |node, now| node.rename(now, group, &numbered(step, 80)));
        mesh.run_for(secs(1));
    }
    mesh.send(0, group, "they are out");
    mesh.run_for(secs(120));
    let bundles = forensics::bundles_in(&write(&mut mesh, 0));
    super::load(&mut mesh, 3, &super::file_of(&bundles[1..]));
    mesh.wait_for(secs(30), |mesh| mesh.inbox(3, group) == ["they are out"]);
    mesh.send(3, group, "understood");
    mesh.run_for(secs(60));
    assert_eq!(mesh.inbox(5, group), [""; 0]);
    assert_eq!(mesh.group(3, group).unwrap().questions, [mesh.person(5)]);
}

#[test]
fn a_brief_whose_ledger_never_comes_is_copied_for_someone_who_is_invited_afterwards() {
    let (mut mesh, group) = team(start(6), 5);
    mesh.partition([0..3, 3..6]);
    for step in 0..30 {
        mesh.command(0, |node, now| node.rename(now, group, &numbered(step, 80)));
        mesh.run_for(secs(1));
    }
    mesh.commit(0, group, 1);
    crate::premature_messages::pin(&mut mesh, 0, group);
    mesh.run_for(secs(120));
    let bundles = forensics::bundles_in(&write(&mut mesh, 0));
    super::load(&mut mesh, 3, &super::file_of(&bundles[1..]));
    mesh.run_for(secs(120));
    assert_ne!(mesh.group(3, group).unwrap().name, mesh.group(0, group).unwrap().name);
    mesh.add(3, group, 5);
    mesh.run_for(secs(120));
    assert_eq!(crate::handovers::brief(&mesh, 5, group), ["the new code"]);
}
