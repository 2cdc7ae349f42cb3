//! Messages that are sealed, and have yet to be saved.

use tidewater_core::{
    GroupId, MessageId,
    api::{Content, DeliveryState, Error},
};
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use crate::{ms, pass_over, secs, settled};

fn try_send(
    mesh: &mut Script,
    by: NodeIndex,
    group: GroupId,
    text: &str,
) -> Result<MessageId, Error> {
    let content = Content { text: text.to_owned(), ..Content::default() };
    mesh.call(by, |node, now| node.send(now, group, content, None)).expect("the node is stopped")
}

/// The last of `members` dies. Node 0 writes as much as three messages a minute come to in a day. Then
/// the dead member is removed, and two people are added.
fn write_for_a_day_beside_a_dead_member(members: NodeIndex) {
    let (mut mesh, group) = settled(6, members);
    mesh.inflict(members - 1, NodeFault::Destroy);
    let mut refused = 0;
    for _ in 0..24 * 60 * 3 {
        refused += u32::from(try_send(&mut mesh, 0, group, "status").is_err());
        mesh.run_for(ms(200));
    }
    mesh.remove(0, group, members - 1);
    (4..6).for_each(|node| _ = mesh.add(0, group, node));
    mesh.run_for(secs(600));
    mesh.restart(0, NodeFault::Kill);
    mesh.run_for(secs(600));
    assert_eq!(mesh.roster(0, group), (0..members - 1).chain(4..6).collect());
    let last = try_send(&mut mesh, 0, group, "evacuate").map(drop);
    assert_eq!((refused, last), (0, Ok(())), "sends refused in the day, and the last send");
}

#[test]
fn a_group_of_three_that_loses_a_member_does_not_silence_the_others_for_good() {
    write_for_a_day_beside_a_dead_member(3);
}

#[test]
fn a_group_of_four_that_loses_a_member_goes_on() {
    write_for_a_day_beside_a_dead_member(4);
}

/// A leftover is sealed a second time, for an epoch with a joiner. Those who hold only the first
/// sealing are asked for receipts.
#[test]
fn a_receipt_for_another_sealing_does_not_make_a_message_saved() {
    let (mut mesh, group) = settled(5, 4);
    mesh.partition([0..3, 3..5]);
    mesh.restart(0, NodeFault::Kill);
    let id = mesh.send(0, group, "in the backup");
    mesh.run_for(ms(10));
    mesh.inflict(0, NodeFault::Backup);
    mesh.wait_for(secs(30), |mesh| mesh.delivery(0, group, id).state == DeliveryState::Saved);
    mesh.inflict(0, NodeFault::Restore);
    // Node 4 is invited, and is off until the end.
    mesh.inflict(4, NodeFault::Kill);
    mesh.add(3, group, 4);
    mesh.partition([[0, 3], [1, 2]]);
    mesh.inflict(0, NodeFault::Start);
    pass_over(&mut mesh, 0, group, &[1, 2, 4]);
    mesh.wait_for(secs(60), |mesh| mesh.delivery(0, group, id).state == DeliveryState::Sent);
    mesh.inflict(3, NodeFault::Kill);
    mesh.run_for(secs(30));
    mesh.heal();
    for _ in 0..60_000 {
        if mesh.delivery(0, group, id).state == DeliveryState::Saved {
            break;
        }
        mesh.run_for(ms(1));
    }
    let delivery = mesh.delivery(0, group, id);
    assert_eq!(delivery.state, DeliveryState::Saved);
    assert_eq!(delivery.epoch, mesh.epoch(0, group).map(|it| it.id));
    assert_eq!(mesh.roster(0, group), (0..5).into(), "it is saved for an epoch that lists 4");
    mesh.inflict(0, NodeFault::Destroy);
    (3..5).for_each(|node| mesh.inflict(node, NodeFault::Start));
    mesh.run_for(secs(3600));
    assert_eq!(mesh.inbox(4, group), ["in the backup"], "both holders have kept their disks");
}
