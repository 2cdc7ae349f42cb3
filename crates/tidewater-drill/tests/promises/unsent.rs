//! Drafts that go back to their user.

use tidewater_core::{
    GroupId, MessageId,
    api::{Content, DeliveryState, Error, Extension, Happening, Part, Revision, Standing},
    ledger::settings::Setting,
};
use tidewater_drill::{scenario::NodeFault, sim::Script};

use crate::{has, lost_disks::back_up_a_waiting_message, pass_over, save, secs, settled};

/// The texts that node 0 offers its user.
pub fn offered(mesh: &Script, group: GroupId) -> Vec<String> {
    let drafts = mesh.node(0).unwrap().0.unsent(group).unwrap();
    assert_eq!(mesh.group(0, group).unwrap().unsent, Vec::from_iter(drafts.iter().map(|it| it.id)));
    drafts.into_iter().map(|it| it.content.text).collect()
}

/// Node 0's user is offered a draft, and sends it.
#[track_caller]
pub fn send_anew(mesh: &mut Script, group: GroupId) -> MessageId {
    mesh.wait_for(secs(60), |mesh| !offered(mesh, group).is_empty());
    let draft = mesh.group(0, group).unwrap().unsent[0];
    mesh.command(0, |node, now| node.send_anew(now, group, draft))
}

/// Node 0 writes "cross" out of everyone's reach, and is backed up.
fn back_up_a_draft(mesh: &mut Script, group: GroupId) -> MessageId {
    mesh.partition([0..1, 1..3]);
    mesh.restart(0, NodeFault::Kill);
    let draft = mesh.send(0, group, "cross");
    mesh.run_for(secs(2));
    mesh.inflict(0, NodeFault::Backup);
    draft
}

#[test]
fn a_draft_in_a_backup_does_not_overrule_what_another_disk_has_sent_however_its_clock_was_set() {
    for wrong_by_s in [-3600.0, 0.0, 3600.0] {
        let (mut mesh, group) = settled(3, 3);
        save(&mut mesh, 0, group, "zero");
        let draft = back_up_a_draft(&mut mesh, group);
        mesh.inflict(0, NodeFault::Clock(wrong_by_s));
        mesh.restart(0, NodeFault::Wipe);
        mesh.heal();
        mesh.wait_for(secs(120), |mesh| mesh.standing(0, group) == Some(Standing::Member));
        save(&mut mesh, 0, group, "do not cross");
        mesh.restart(0, NodeFault::Restore);
        save(&mut mesh, 0, group, "next");
        for _ in 0..2 {
            mesh.run_for(secs(30));
            assert_eq!(mesh.inbox(1, group), ["zero", "do not cross", "next"]);
            assert!(!has(&mesh, 1, group, "cross"));
            assert_eq!(mesh.delivery(0, group, draft).state, DeliveryState::Unsent);
            assert_eq!(offered(&mesh, group), ["cross"]);
            mesh.restart(0, NodeFault::Restore);
        }
    }
}

#[test]
fn a_draft_that_was_sent_anew_is_saved_and_is_not_offered_when_its_backup_is_put_back_again() {
    let (mut mesh, group) = settled(3, 3);
    let draft = back_up_a_draft(&mut mesh, group);
    mesh.restart(0, NodeFault::Restore);
    mesh.heal();
    let sent = send_anew(&mut mesh, group);
    assert_eq!(mesh.command(0, |node, now| node.send_anew(now, group, draft)), sent);
    save(&mut mesh, 0, group, "next");
    assert_eq!(mesh.delivery(0, group, sent).state, DeliveryState::Saved);
    mesh.restart(0, NodeFault::Restore);
    for _ in 0..600 {
        assert_eq!(offered(&mesh, group), [""; 0]);
        mesh.run_for(secs(1) / 10);
    }
    assert!(mesh.events(0, group).contains(&Happening::Discarded(draft)));
    assert_eq!(mesh.inbox(1, group), ["cross", "next"]);
}

#[test]
fn only_the_backups_drafts_go_back_however_often_the_node_restarts_and_a_discarded_one_stays_so() {
    let (mut mesh, group) = settled(3, 3);
    let draft = back_up_a_draft(&mut mesh, group);
    mesh.restart(0, NodeFault::Restore);
    mesh.send(0, group, "written since");
    mesh.run_for(secs(1));
    mesh.restart(0, NodeFault::PowerLoss);
    mesh.heal();
    mesh.run_for(secs(30));
    mesh.restart(0, NodeFault::PowerLoss);
    assert_eq!(offered(&mesh, group), ["cross"]);
    mesh.command(0, |node, now| node.discard(now, group, draft));
    mesh.run_for(secs(1));
    mesh.restart(0, NodeFault::PowerLoss);
    let refusal = crate::refusal(&mut mesh, 0, |node, now| node.send_anew(now, group, draft));
    mesh.run_for(secs(30));
    assert_eq!((refusal, offered(&mesh, group).len()), (Error::UnknownMessage, 0));
    assert_eq!(mesh.inbox(1, group), ["written since"]);
}

#[test]
fn a_draft_in_an_image_goes_back_once_a_member_gives_that_away() {
    let (mut mesh, group) = settled(3, 3);
    back_up_a_draft(&mut mesh, group);
    mesh.restart(0, NodeFault::Wipe);
    mesh.heal();
    mesh.run_for(secs(60));
    mesh.restore_image(0);
    mesh.inflict(0, NodeFault::Start);
    mesh.run_for(secs(60));
    assert_eq!(offered(&mesh, group), ["cross"]);
    assert!(!has(&mesh, 1, group, "cross"));
}

#[test]
fn a_draft_is_offered_no_more_once_a_member_who_was_passed_over_turns_out_to_hold_it() {
    for is_discarded in [false, true] {
        let (mut mesh, group) = settled(4, 4);
        mesh.partition([0..3, 3..4]);
        let id = back_up_a_waiting_message(&mut mesh, group);
        let is_saved = |mesh: &Script| mesh.delivery(0, group, id).state == DeliveryState::Saved;
        mesh.wait_for(secs(60), is_saved);
        (1..3).for_each(|node| mesh.inflict(node, NodeFault::Kill));
        mesh.restart(0, NodeFault::Restore);
        mesh.heal();
        pass_over(&mut mesh, 0, group, &[1, 2]);
        mesh.wait_for(secs(30), |mesh| offered(mesh, group) == ["in the backup"]);
        is_discarded.then(|| mesh.command(0, |node, now| node.discard(now, group, id)));
        (1..3).for_each(|node| mesh.inflict(node, NodeFault::Start));
        mesh.wait_for(secs(60), |it| is_saved(it) && it.inbox(3, group) == ["in the backup"]);
        assert_eq!(offered(&mesh, group), [""; 0]);
        let is_on_screen = mesh.events(0, group).iter().rev().find_map(|what| match what {
            Happening::Accepted(_) => Some(true),
            Happening::Discarded(_) => Some(false),
            _ => None,
        });
        assert_eq!(is_on_screen, Some(true));
    }
}

#[test]
fn a_draft_is_sent_anew_with_all_that_it_carried() {
    let (mut mesh, group) = settled(3, 3);
    mesh.partition([0..1, 1..3]);
    mesh.restart(0, NodeFault::Kill);
    let content = Content { text: "cross".into(), urgent: true, ..Content::default() };
    let more = vec![Extension::Unknown(Part { kind: 40_000, bytes: vec![1] })];
    mesh.command(0, |node, now| node.send_with(now, group, content.clone(), &more, Some("key")));
    mesh.run_for(secs(1));
    mesh.inflict(0, NodeFault::Backup);
    mesh.restart(0, NodeFault::Restore);
    mesh.heal();
    send_anew(&mut mesh, group);
    mesh.run_for(secs(5));
    let shown = mesh.events(1, group).iter().find_map(Happening::message).cloned().unwrap();
    assert_eq!((shown.content, shown.extensions), (content, more));
}

#[test]
fn a_draft_that_was_written_to_expire_is_offered_only_for_that_long() {
    let (mut mesh, group) = settled(3, 3);
    mesh.command(0, |node, now| node.set(now, group, Setting::Keep(Some(60))));
    mesh.run_for(secs(5));
    back_up_a_draft(&mut mesh, group);
    mesh.restart(0, NodeFault::Restore);
    mesh.heal();
    mesh.wait_for(secs(30), |mesh| offered(mesh, group) == ["cross"]);
    mesh.run_for(secs(300));
    assert!(offered(&mesh, group).is_empty() && !has(&mesh, 0, group, "cross"));
}

#[test]
fn a_withdrawal_that_is_sent_anew_withdraws_what_its_draft_was_sent_anew_as() {
    let (mut mesh, group) = settled(3, 3);
    let of = back_up_a_draft(&mut mesh, group);
    let more = [Extension::Revise(Revision {
        of,
        replaces: Vec::new(),
        is_withdrawn: true,
        file_of: None,
    })];
    mesh.command(0, |node, now| node.send_with(now, group, Content::default(), &more, None));
    mesh.run_for(secs(1));
    mesh.inflict(0, NodeFault::Backup);
    mesh.restart(0, NodeFault::Restore);
    mesh.heal();
    let [sent, _] = [(); 2].map(|()| send_anew(&mut mesh, group));
    mesh.run_for(secs(5));
    let withdrawn = mesh.events(1, group).iter().find_map(|it| Some(it.message()?.revision()?.of));
    assert_eq!(withdrawn, Some(sent));
}

#[test]
fn a_withdrawal_is_not_sent_before_its_original_and_what_has_been_sent_is_not_called_discarded() {
    let (mut mesh, group) = settled(3, 3);
    let saved = save(&mut mesh, 0, group, "zero");
    let of = back_up_a_draft(&mut mesh, group);
    let revise = [Extension::Revise(Revision {
        of,
        replaces: Vec::new(),
        is_withdrawn: true,
        file_of: None,
    })];
    let off =
        mesh.command(0, |node, now| node.send_with(now, group, Content::default(), &revise, None));
    mesh.run_for(secs(2));
    mesh.inflict(0, NodeFault::Backup);
    mesh.restart(0, NodeFault::Restore);
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| offered(mesh, group).len() == 2);
    let refusal = crate::refusal(&mut mesh, 0, |node, now| node.send_anew(now, group, off));
    assert_eq!(refusal, Error::OriginalUnsent);
    send_anew(&mut mesh, group);
    for id in [saved, of] {
        assert_eq!(
            crate::refusal(&mut mesh, 0, |node, now| node.discard(now, group, id)),
            Error::NotUnsent
        );
    }
}

#[test]
fn a_draft_that_was_deleted_with_its_group_is_not_offered_after_a_new_invitation() {
    let (mut mesh, group) = crate::settled(3, 3);
    crate::save(&mut mesh, 1, group, "hello");
    mesh.partition([0..1, 1..3]);
    mesh.restart(0, NodeFault::Kill);
    mesh.send(0, group, "the dam");
    mesh.remove(1, group, 0);
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| offered(mesh, group) == ["the dam"]);
    mesh.command(0, |node, now| node.delete(now, group));
    mesh.run_for(secs(10));
    mesh.add(1, group, 0);
    mesh.converge(group, 0..3);
    assert!(offered(&mesh, group).is_empty());
}

/// Node 0 writes while it is out of reach and is removed, and is then added again.
fn have_it_come_back(
    mesh: &mut Script,
    group: GroupId,
    write: impl FnOnce(&mut Script) -> MessageId,
) {
    mesh.partition([0..1, 1..4]);
    mesh.restart(0, NodeFault::Kill);
    let id = write(mesh);
    mesh.remove(1, group, 0);
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| mesh.delivery(0, group, id).state == DeliveryState::Unsent);
    mesh.add(1, group, 0);
    mesh.converge(group, 0..4);
}

#[test_case::test_matrix([0, 1, 2])]
fn a_draft_that_went_out_at_a_later_sending_is_not_offered_after_a_restore(backed_up_after: u32) {
    let (mut mesh, group) = settled(4, 4);
    have_it_come_back(&mut mesh, group, |mesh| mesh.send(0, group, "one truck"));
    for sendings in 0..3 {
        mesh.run_for(secs(5));
        (sendings == backed_up_after).then(|| mesh.inflict(0, NodeFault::Backup));
        have_it_come_back(&mut mesh, group, |mesh| send_anew(mesh, group));
    }
    let last = send_anew(&mut mesh, group);
    mesh.wait_for(secs(30), |mesh| mesh.delivery(0, group, last).state == DeliveryState::Saved);
    mesh.restart(0, NodeFault::Restore);
    mesh.run_for(secs(60));
    assert_eq!(offered(&mesh, group), [""; 0]);
    assert_eq!(mesh.inbox(1, group), ["one truck"]);
}

#[test]
fn a_private_message_is_handed_back_if_its_reader_turns_out_to_have_left() {
    let mut mesh = Script::start(2);
    let group = mesh.command(0, |node, now| node.create_group(now, tidewater_core::api::DIRECT));
    mesh.add(0, group, 1);
    mesh.converge(group, 0..2);
    mesh.inflict(0, NodeFault::Kill);
    mesh.remove(1, group, 1);
    mesh.run_for(secs(5));
    mesh.inflict(0, NodeFault::Start);
    let id = mesh.send(0, group, "where are you?");
    mesh.run_for(secs(30));
    assert_eq!(mesh.roster(0, group), (0..1).into());
    assert_eq!(mesh.group(0, group).unwrap().unsent, [id]);
}
