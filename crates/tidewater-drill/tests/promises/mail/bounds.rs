//! What mail can cost a carrier and a reader.

use tidewater_core::{
    Entropy, GroupId, MessageId,
    api::Content,
    codec, forensics,
    mail::{
        bundle::{Addressee, Bundle},
        letter::{Enclosure, Letter, Letterhead},
    },
};
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use super::{
    appoint, carried, cross, file_of, mail, opened_by, seed, start, team, try_load, two_camps,
    wake, write,
};
use crate::{ms, numbered, secs};

/// A member sends about a megabyte of texts and files.
fn pour(mesh: &mut Script, by: NodeIndex, group: GroupId) -> Vec<MessageId> {
    let mut ids = Vec::new();
    for count in 0..4 {
        let content = Content { text: numbered(count, 16_000), ..Content::default() };
        let sent = mesh.call(by, |node, now| {
            let file = node.sealer(group, None)?.seal("noise", &[], &vec![0; 250_000])?;
            node.visit_carriers(now);
            node.send_file(now, file, content, &[], None)
        });
        ids.extend(sent.unwrap());
    }
    mesh.run_for(ms(1000));
    ids
}

#[test]
fn a_member_who_streams_bundles_and_files_is_removed_in_ten_seconds_and_in_bounded_memory() {
    let (mut mesh, group) = team(start(5), 4);
    appoint(&mut mesh, 4, 0..4);
    mesh.partition([0..3, 3..4]);
    let stream = |mesh: &mut Script, seconds| {
        let mut ids = Vec::new();
        for _ in 0..seconds {
            mesh.call(3, |node, now| node.refresh(now, group));
            ids.extend(pour(mesh, 3, group));
            (0..3).for_each(|it| _ = mesh.call(it, |node, now| node.visit_carriers(now)));
        }
        ids
    };
    stream(&mut mesh, 40);
    // Its own node takes no more until that has arrived.
    mesh.run_for(secs(130));
    let mut later = stream(&mut mesh, 5);
    assert!(mesh.inbox(0, group).len() > 50);
    // Its node stops once it hears that it is out, so it writes more beforehand.
    mesh.partition([[0, 1, 2, 4].into(), super::NodeSet::from([3])]);
    later.extend(pour(&mut mesh, 3, group));
    let stick = write(&mut mesh, 3);
    mesh.remove_for_cause(1, group, 3);
    mesh.run_for(secs(1));
    later.retain(|&id| mesh.node(0).unwrap().0.file(group, id).is_err());
    mesh.partition([0..3, 3..4]);
    stream(&mut mesh, 9);
    let epoch = mesh.epoch(0, group).unwrap();
    assert!(mesh.agree(group, 0..3) && epoch.roster.len() == 3);

    stream(&mut mesh, 30);
    super::load(&mut mesh, 0, &stick);
    assert_eq!(mesh.epoch(0, group).unwrap(), epoch);
    let files =
        Vec::from_iter(later.iter().filter_map(|&id| mesh.node(0).unwrap().0.file(group, id).ok()));
    assert!(!files.is_empty() && files.iter().all(|it| it.held == 0), "{files:?}");
    assert!(mail(&mesh, 4).bag.unwrap().bytes <= 32 << 20);
    for node in [0, 4] {
        mesh.take_remains(node);
        mesh.inflict(node, NodeFault::Kill);
        let remains = mesh.take_remains(node).unwrap();
        let bytes = allocation_counter::measure(|| drop(remains)).bytes_current.unsigned_abs();
        assert!(bytes < 8 << 20, "node {node} holds {bytes} bytes");
    }
}

#[test]
fn someone_who_floods_a_box_pushes_out_only_their_own_bundles() {
    let (mut mesh, group) = team(start(5), 2);
    let noisy = mesh.create_group(3..5);
    mesh.inflict(4, NodeFault::Kill);
    appoint(&mut mesh, 2, [0, 1, 3]);
    wake(&mut mesh, 0);
    mesh.send(0, group, "still there");
    mesh.run_for(secs(10));
    (0..90).for_each(|_| _ = pour(&mut mesh, 3, noisy));

    let bytes: usize = carried(&mesh, 2).iter().map(Vec::len).sum();
    assert!((31 << 20..=32 << 20).contains(&bytes), "{bytes} bytes");
    wake(&mut mesh, 1);
    mesh.wait_for(secs(10), |mesh| mesh.inbox(1, group) == ["still there"]);
}

#[test]
fn a_bundle_is_carried_for_a_fortnight_however_many_sticks_it_is_put_on() {
    let (mut mesh, group) = team(start(4), 2);
    appoint(&mut mesh, 2, [0]);
    mesh.command(3, |node, now| node.set_carrying(now, true));
    wake(&mut mesh, 0);
    mesh.send(0, group, "hello");
    mesh.run_for(secs(10));
    mesh.inflict(0, NodeFault::Kill);

    // Node 3 is off meanwhile, so only the stick can tell it of those days.
    mesh.inflict(3, NodeFault::Kill);
    super::suspend(&mut mesh, 2..3, 13);
    mesh.inflict(3, NodeFault::Start);
    assert!(cross(&mut mesh, 2, 3).carried > 0);
    mesh.inflict(2, NodeFault::Kill);
    super::suspend(&mut mesh, 3..4, 1);
    mesh.inflict(2, NodeFault::Start);
    mesh.run_for(secs(20));
    assert!(carried(&mesh, 3).is_empty() && !carried(&mesh, 2).is_empty());
    mesh.command(2, |node, now| node.set_carrying(now, false));
    mesh.run_for(secs(1));
    assert!(carried(&mesh, 2).is_empty());
}

#[test]
fn no_nonsense_that_a_member_signs_and_mails_breaks_a_reader() {
    let (mut mesh, group) = two_camps();
    mesh.add(0, group, 6);
    mesh.commit(1, group, 2);
    mesh.command(0, |node, now| {
        let file = node.sealer(group, None)?.seal("note", &[], b"a note")?;
        node.send_file(now, file, Content::default(), &[], None)
    });
    mesh.run_for(secs(10));
    let bundles = forensics::bundles_in(&write(&mut mesh, 0));
    let sound = opened_by(&mesh, 3, group, &bundles);
    let key = forensics::own_leaf(mesh.disk(3), group).unwrap().0.mail_key.unwrap();
    let (writer, seat) = (mesh.person(0), Some(tidewater_core::UpdateId(group.0)));
    let mail_it = |mesh: &mut Script, serial: u64, enclosures: Vec<u8>| {
        let head =
            Letterhead { group, writer, seat, card: [0; 8], mark: Default::default(), serial };
        let (letter, rng) = (Letter { head, enclosures: enclosures.into() }, Entropy::new([1; 32]));
        let bundle =
            Bundle::seal(mesh.identity(0), &letter, (Addressee::Group(group), &[key]), rng);
        try_load(mesh, 3, &file_of([&codec::encode(&bundle)])).unwrap()
    };

    let mut rng = fastrand::Rng::with_seed(seed());
    for serial in 1..3000 {
        let mut enclosures = Vec::new();
        for _ in 0..3 {
            let mut bytes = codec::encode(&sound[rng.usize(..sound.len())]);
            let at = rng.usize(..bytes.len());
            match rng.u8(..4) {
                0 => bytes[at] = rng.u8(..),
                1 => _ = bytes.splice(at..=at, [0xff, 0xff, 0xff, 0xff, 0x0f]),
                _ => {}
            }
            enclosures.extend(bytes);
        }
        mail_it(&mut mesh, serial, enclosures);
        // A false inventory is acted on only when something is written.
        (serial % 10 == 0).then(|| write(&mut mesh, 3));
    }
    let empties = codec::encode(&Enclosure::Leaves(Vec::new())).repeat(1 << 20);
    assert_eq!(mail_it(&mut mesh, 3000, empties).damaged, 1);

    mesh.send(1, group, "still here");
    cross(&mut mesh, 1, 3);
    assert_eq!(mesh.inbox(4, group).last().unwrap(), "still here");
}

#[test]
fn files_that_do_not_all_fit_keep_no_later_message_out_of_the_mail() {
    let (mut mesh, group) = team(start(3), 2);
    mesh.partition([0..1, 1..2, 2..3]);
    (0..20).for_each(|_| _ = pour(&mut mesh, 0, group));
    mesh.run_for(secs(60));
    mesh.commit(0, group, 1);
    mesh.send(0, group, "the latest");
    mesh.partition([[0, 2].into(), super::NodeSet::from([1])]);
    appoint(&mut mesh, 2, [0]);
    mesh.run_for(secs(120));
    mesh.inflict(0, NodeFault::Kill);

    assert!((16 << 20..18 << 20).contains(&mail(&mesh, 2).bag.unwrap().bytes));
    assert_eq!(cross(&mut mesh, 2, 1).messages, 81);
}

#[test]
fn a_users_files_push_none_of_their_messages_out_of_a_box_even_after_its_restart() {
    let mut mesh = start(3);
    let groups = [(); 3].map(|()| mesh.create_group(0..2));
    groups.iter().for_each(|&it| mesh.command(1, |node, now| node.accept(now, it)));
    mesh.run_for(secs(10));
    mesh.partition([[0, 2].into(), super::NodeSet::from([1])]);
    appoint(&mut mesh, 2, [0]);
    for group in groups {
        mesh.send(0, group, "an order");
        (0..14).for_each(|_| _ = pour(&mut mesh, 0, group));
        mesh.run_for(secs(90));
        mesh.restart(2, NodeFault::Kill);
    }
    mesh.inflict(0, NodeFault::Kill);
    cross(&mut mesh, 2, 1);
    assert!(mail(&mesh, 2).bag.unwrap().bytes > 31 << 20);
    assert_eq!(groups.map(|it| mesh.inbox(1, it).len()), [57; 3]);
}

#[test]
fn a_member_who_streams_on_a_link_to_the_others_is_removed_in_ten_seconds() {
    let (mut mesh, group) = team(start(5), 4);
    appoint(&mut mesh, 4, 0..4);
    let stream = |mesh: &mut Script| {
        for _ in 0..10 {
            mesh.call(3, |node, now| node.refresh(now, group));
            pour(mesh, 3, group);
        }
    };
    stream(&mut mesh);
    assert!(mesh.inbox(0, group).len() > 10);
    mesh.remove_for_cause(1, group, 3);
    stream(&mut mesh);
    assert!(mesh.agree(group, 0..3) && mesh.epoch(0, group).unwrap().roster.len() == 3);
}
