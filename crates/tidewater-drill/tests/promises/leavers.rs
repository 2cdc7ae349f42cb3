//! Messages that are owed to people who have left, or are held by them.

use tidewater_core::api::DeliveryState;
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use crate::{held, save, secs, settled, settled_on};

#[test]
fn a_node_that_has_declined_a_group_is_not_counted_as_a_holder() {
    let (mut mesh, group) = settled(4, 4);
    mesh.inflict(3, NodeFault::Kill);
    mesh.partition([0..1, 1..2, 2..3]);
    (1..3).for_each(|node| mesh.command(node, |node, now| node.delete(now, group)));
    let id = mesh.send(0, group, "evacuate");
    mesh.run_for(secs(1));
    mesh.heal();
    mesh.run_for(secs(60));
    let copies = (0..3).filter(|&node| held(&mesh, node, group) > 0).count();
    let state = mesh.delivery(0, group, id).state;
    assert!(state != DeliveryState::Saved || copies == 3, "{state:?}, and on {copies} disk");
}

fn leave_while_a_reader_is_away(deletes: bool) {
    let (mut mesh, group) = settled(5, 4);
    mesh.inflict(3, NodeFault::Kill);
    save(&mut mesh, 0, group, "handover notes");
    mesh.add(0, group, 4);
    mesh.run_for(secs(10));
    for node in 0..3 {
        mesh.remove(node, group, node);
        mesh.run_for(secs(10));
        if deletes {
            mesh.command(node, |node, now| node.delete(now, group));
        }
    }
    mesh.run_for(secs(10));
    mesh.inflict(3, NodeFault::Start);
    mesh.run_for(secs(3600));
    assert_eq!(mesh.inbox(3, group), ["handover notes"], "no disk has failed");
}

#[test]
fn holders_who_leave_and_delete_do_not_destroy_what_a_member_is_still_owed() {
    leave_while_a_reader_is_away(true);
}

#[test]
fn holders_who_only_leave_hand_it_on() {
    leave_while_a_reader_is_away(false);
}

/// Node 3 is off from before its invitation until after its removal, and after that of `leavers` more.
fn be_away_while_others_leave(leavers: NodeIndex) {
    let (mut mesh, group) = settled_on(Script::start_summarising(4 + leavers, 8), 3);
    mesh.inflict(3, NodeFault::Kill);
    mesh.add(0, group, 3);
    mesh.run_for(secs(5));
    save(&mut mesh, 0, group, "for 3 too");
    mesh.remove(0, group, 3);
    for guest in 4..4 + leavers {
        mesh.add(0, group, guest);
        mesh.run_for(secs(5));
        mesh.remove(0, group, guest);
        mesh.run_for(secs(5));
        mesh.inflict(guest, NodeFault::Kill);
    }
    mesh.inflict(3, NodeFault::Start);
    mesh.run_for(secs(3600));
    assert_eq!(mesh.inbox(3, group), ["for 3 too"]);
}

#[test]
fn someone_who_is_still_owed_a_message_is_looked_for_however_many_have_left_since() {
    be_away_while_others_leave(90);
}

#[test]
fn someone_who_is_among_the_last_to_leave_is_looked_for() {
    be_away_while_others_leave(50);
}
