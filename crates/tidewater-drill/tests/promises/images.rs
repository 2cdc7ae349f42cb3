//! An image of a whole disk, put back so that its files show no sign.
//!
//! Node 0 applies the removal of node 2 after the image is taken, and only node 1 has it too.

use tidewater_core::{GroupId, api::DeliveryState};
use tidewater_drill::{
    scenario::{LinkKeys, NodeFault, NodeSet},
    sim::Script,
};

use crate::{ms, numbered, pass_over, quick_link, reference_link, secs, settled};

const SECRET: &str = "not for 2";

fn remove_and_put_back_the_image(mesh: &mut Script, group: GroupId) {
    mesh.partition([0..2, 2..5]);
    mesh.remove(0, group, 2);
    mesh.run_for(secs(5));
    mesh.restore_image(0);
}

/// Node 0 starts and writes, and its witness is away for a minute.
#[track_caller]
fn write_without_the_witness(mesh: &mut Script, group: GroupId) {
    mesh.partition([NodeSet::from([0, 2, 3, 4]), [1].into()]);
    mesh.inflict(0, NodeFault::Start);
    mesh.send(0, group, SECRET);
    mesh.run_for(secs(60));
    mesh.heal();
    let has_read = |mesh: &Script, node| mesh.inbox(node, group).iter().any(|it| it == SECRET);
    mesh.wait_for(secs(30), |mesh| has_read(mesh, 3));
    mesh.run_for(secs(10));
    assert!(!has_read(mesh, 2), "the removed member has read it");
}

#[test]
fn an_image_is_found_out_by_a_message_that_was_written_after_it() {
    let (mut mesh, group) = settled(5, 5);
    mesh.inflict(0, NodeFault::Backup);
    mesh.send(0, group, "after the image");
    mesh.run_for(secs(2));
    remove_and_put_back_the_image(&mut mesh, group);
    write_without_the_witness(&mut mesh, group);
    assert_eq!(mesh.inbox(3, group), ["after the image", SECRET]);
}

/// Only node 3 has the message, and it takes a minute or more to come.
#[test]
fn an_image_writes_nothing_before_a_long_message_of_its_own_that_is_behind_a_thin_link() {
    for (kbit_s, loss) in [(4.0, 0.0), (8.0, 0.0), (16.0, 0.25)] {
        let (mut mesh, group) = settled(4, 4);
        let long = numbered(0, 16_000);
        mesh.inflict(0, NodeFault::Backup);
        mesh.partition([NodeSet::from([0, 3]), [1, 2].into()]);
        mesh.send(0, group, &long);
        mesh.run_for(secs(5));
        mesh.restore_image(0);
        mesh.set_link(LinkKeys { node_kbit_s: Some(kbit_s), loss: Some(loss), ..quick_link() });
        mesh.heal();
        mesh.inflict(0, NodeFault::Start);
        mesh.send(0, group, "later");
        mesh.run_for(secs(60));
        mesh.set_link(reference_link());
        mesh.wait_for(secs(120), |mesh| mesh.inbox(1, group).len() == 2);
        assert!(mesh.inbox(1, group) == [&long, "later"], "out of order at {kbit_s} kbit/s");
    }
}

/// The holder falls silent just after it was first heard, as it does when a start fills a thin link.
#[test]
fn an_image_waits_for_a_holder_who_was_heard_and_is_then_found_down() {
    for cut_after_ms in (0..400).step_by(40) {
        let (mut mesh, group) = settled(4, 4);
        mesh.inflict(0, NodeFault::Backup);
        mesh.partition([NodeSet::from([0, 3]), [1, 2].into()]);
        mesh.send(0, group, "earlier");
        mesh.run_for(secs(5));
        mesh.restore_image(0);
        mesh.inflict(0, NodeFault::Start);
        mesh.send(0, group, "later");
        let holder = mesh.person(3);
        let is_heard = |mesh: &Script| {
            let (node, now) = mesh.node(0).unwrap();
            node.peers(now).iter().any(|it| it.id == holder && it.last_heard_ms_ago.is_some())
        };
        for _ in 0..5_000 {
            if is_heard(&mesh) {
                break;
            }
            mesh.run_for(ms(1));
        }
        mesh.run_for(ms(cut_after_ms));
        mesh.partition([0..3, 3..4]);
        mesh.run_for(secs(14));
        mesh.heal();
        mesh.wait_for(secs(60), |mesh| mesh.inbox(1, group).len() == 2);
        assert_eq!(mesh.inbox(1, group), ["earlier", "later"], "cut after {cut_after_ms} ms");
    }
}

/// On a thin link the holder's handshake ends just after the failure detector has given it up.
#[test]
fn an_image_waits_for_a_holder_who_is_first_heard_after_three_seconds() {
    let (mut mesh, group) = settled(4, 4);
    mesh.inflict(0, NodeFault::Backup);
    mesh.partition([NodeSet::from([0, 3]), [1, 2].into()]);
    mesh.send(0, group, "earlier");
    mesh.run_for(secs(5));
    mesh.restore_image(0);
    mesh.partition([0..3, 3..4]);
    mesh.inflict(0, NodeFault::Start);
    mesh.send(0, group, "later");
    mesh.run_for(secs(3));
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| mesh.inbox(1, group).len() == 2);
    assert_eq!(mesh.inbox(1, group), ["earlier", "later"]);
}

#[test]
fn an_image_is_found_out_by_an_update_that_was_signed_after_it() {
    for has_lost_a_disk in [false, true] {
        let (mut mesh, group) = settled(5, 5);
        has_lost_a_disk.then(|| mesh.restart(0, NodeFault::Wipe));
        mesh.run_for(secs(30));
        mesh.inflict(0, NodeFault::Backup);
        mesh.command(0, |node, now| node.rename(now, group, "after the image"));
        mesh.run_for(secs(5));
        remove_and_put_back_the_image(&mut mesh, group);
        write_without_the_witness(&mut mesh, group);
    }
}

#[test]
fn an_image_of_a_running_node_is_found_out_if_that_ran_on_for_over_an_hour() {
    let (mut mesh, group) = settled(5, 5);
    mesh.inflict(0, NodeFault::Backup);
    mesh.run_for(secs(70 * 60));
    remove_and_put_back_the_image(&mut mesh, group);
    write_without_the_witness(&mut mesh, group);
}

#[test]
fn a_power_cut_after_a_long_run_is_not_taken_for_an_image() {
    let (mut mesh, group) = settled(5, 5);
    mesh.inflict(4, NodeFault::Destroy);
    mesh.run_for(secs(130 * 60));
    mesh.restart(0, NodeFault::PowerLoss);
    let message = mesh.send(0, group, "no question");
    mesh.wait_for(secs(30), |m| m.delivery(0, group, message).state == DeliveryState::Saved);
}

#[test]
fn an_image_is_found_out_by_any_member_who_has_seen_a_later_run() {
    let (mut mesh, group) = settled(5, 5);
    mesh.inflict(0, NodeFault::Backup);
    mesh.partition([NodeSet::from([0, 1, 4]), [2, 3].into()]);
    mesh.restart(0, NodeFault::Kill);
    mesh.run_for(secs(10));
    mesh.restart(4, NodeFault::Kill);
    remove_and_put_back_the_image(&mut mesh, group);
    write_without_the_witness(&mut mesh, group);
}

#[test]
fn an_image_of_a_disk_that_had_been_wiped_is_found_out_by_the_runs_after_a_second_loss() {
    for (loss, restarts) in [(NodeFault::Wipe, 0), (NodeFault::Restore, 4)] {
        let (mut mesh, group) = settled(5, 5);
        let faults = [NodeFault::Wipe, loss].into_iter().chain(vec![NodeFault::Kill; restarts]);
        for (turn, fault) in faults.enumerate() {
            mesh.restart(0, fault);
            mesh.run_for(secs(30));
            (turn == 0).then(|| mesh.inflict(0, NodeFault::Backup));
        }
        remove_and_put_back_the_image(&mut mesh, group);
        write_without_the_witness(&mut mesh, group);
    }
}

#[test]
fn an_image_is_found_out_however_many_disks_have_been_lost_since() {
    for loss in [NodeFault::Wipe, NodeFault::Restore] {
        let (mut mesh, group) = settled(5, 5);
        for (turn, fault) in [NodeFault::Wipe, loss, loss, loss, loss].into_iter().enumerate() {
            mesh.restart(0, fault);
            mesh.run_for(secs(30));
            (turn == 0).then(|| mesh.inflict(0, NodeFault::Backup));
        }
        remove_and_put_back_the_image(&mut mesh, group);
        write_without_the_witness(&mut mesh, group);
    }
}

#[test]
fn a_disk_that_follows_many_lost_ones_needs_no_tap_after_a_plain_restart() {
    let (mut mesh, group) = settled(5, 5);
    for _ in 0..4 {
        mesh.restart(0, NodeFault::Wipe);
        mesh.run_for(secs(30));
    }
    mesh.inflict(4, NodeFault::Destroy);
    mesh.restart(0, NodeFault::Kill);
    let message = mesh.send(0, group, "no question");
    mesh.wait_for(secs(30), |m| m.delivery(0, group, message).state == DeliveryState::Saved);
}

/// Node 0 starts and loses power, so many times. Some runs are just long enough to be heard, and not answered.
fn flicker(mesh: &mut Script, times: usize, run_ms: u64) {
    for _ in 0..times {
        mesh.inflict(0, NodeFault::Start);
        mesh.run_for(ms(run_ms));
        mesh.inflict(0, NodeFault::PowerLoss);
    }
}

/// The image is made after so many short runs, and all have seen a later one.
fn assert_is_found_out(short_runs: usize, power_losses: usize) {
    for run_ms in (40..200).step_by(20) {
        let (mut mesh, group) = settled(5, 5);
        mesh.run_for(secs(30));
        for _ in 0..short_runs {
            mesh.restart(0, NodeFault::Kill);
            mesh.run_for(secs(5));
        }
        mesh.inflict(0, NodeFault::Backup);
        mesh.restart(0, NodeFault::Kill);
        mesh.run_for(secs(10));
        remove_and_put_back_the_image(&mut mesh, group);
        mesh.partition([NodeSet::from([0, 2, 3, 4]), [1].into()]);
        flicker(&mut mesh, power_losses, run_ms);
        write_without_the_witness(&mut mesh, group);
    }
}

#[test]
fn an_image_is_found_out_although_it_loses_power_again_and_again_as_it_starts() {
    assert_is_found_out(0, 10);
}

#[test]
fn an_image_that_was_made_among_short_runs_is_found_out() {
    [3, 15].into_iter().for_each(|short_runs| assert_is_found_out(short_runs, 20));
}

#[test]
fn a_node_that_loses_power_again_and_again_is_not_taken_for_an_image() {
    for (run_ms, losses) in [(1, 0), (5, 1), (20, 2), (60, 0), (100, 1), (160, 2), (2_000, 3)] {
        let (mut mesh, group) = settled(5, 5);
        for loss in [NodeFault::Wipe, NodeFault::Restore, NodeFault::Wipe].into_iter().take(losses)
        {
            mesh.inflict(0, NodeFault::Backup);
            mesh.restart(0, loss);
            mesh.run_for(secs(30));
        }
        mesh.inflict(4, NodeFault::Destroy);
        mesh.inflict(0, NodeFault::PowerLoss);
        for _ in 0..6 {
            mesh.partition([0..1, 1..5]);
            flicker(&mut mesh, 10, run_ms);
            mesh.heal();
            flicker(&mut mesh, 2, run_ms);
        }
        mesh.inflict(0, NodeFault::Start);
        let message = mesh.send(0, group, "no question");
        mesh.wait_for(secs(30), |m| m.delivery(0, group, message).state == DeliveryState::Saved);
    }
}

#[test]
fn an_image_that_one_group_gives_away_is_doubted_in_all() {
    let (mut mesh, group) = settled(5, 5);
    let other = mesh.create_group([0, 4]);
    mesh.run_for(secs(5));
    mesh.inflict(0, NodeFault::Backup);
    mesh.send(0, other, "after the image");
    mesh.run_for(secs(2));
    remove_and_put_back_the_image(&mut mesh, group);
    write_without_the_witness(&mut mesh, group);
}

#[test]
fn an_image_that_is_put_back_unnoticed_still_hears_a_witness_who_is_at_hand() {
    let (mut mesh, group) = settled(5, 5);
    mesh.inflict(0, NodeFault::Backup);
    remove_and_put_back_the_image(&mut mesh, group);
    mesh.heal();
    mesh.inflict(0, NodeFault::Start);
    mesh.send(0, group, SECRET);
    mesh.wait_for(secs(30), |mesh| mesh.inbox(3, group) == [SECRET]);
    mesh.run_for(secs(30));
    assert_eq!(mesh.inbox(2, group), [""; 0]);
}

#[test]
fn what_comes_back_of_a_loss_that_is_settled_is_not_taken_for_an_image() {
    let (mut mesh, group) = settled(5, 5);
    mesh.inflict(0, NodeFault::Backup);
    mesh.partition([0..2, 2..5]);
    mesh.restart(0, NodeFault::Kill);
    mesh.send(0, group, "only 1 has this, and has seen this run");
    mesh.run_for(secs(30));
    mesh.inflict(4, NodeFault::Destroy);
    mesh.partition([NodeSet::from([0, 2, 3]), [1].into()]);
    mesh.restart(0, NodeFault::Restore);
    pass_over(&mut mesh, 0, group, &[1, 4]);
    mesh.run_for(secs(5));
    mesh.restart(0, NodeFault::Kill);
    mesh.heal();
    mesh.run_for(secs(30));
    let message = mesh.send(0, group, "no second question");
    mesh.wait_for(secs(10), |m| m.delivery(0, group, message).state == DeliveryState::Saved);
}

/// Node 0 meets just what it would after a plain restart beside a dead member, where it has to send.
#[test]
#[should_panic(expected = "the removed member has read it")]
fn known_issue_an_image_that_nothing_gives_away_seals_nothing_for_the_removed() {
    let (mut mesh, group) = settled(5, 5);
    mesh.inflict(0, NodeFault::Backup);
    remove_and_put_back_the_image(&mut mesh, group);
    write_without_the_witness(&mut mesh, group);
}
