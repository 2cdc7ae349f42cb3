//! A removal is of one seat, and its person may have been given the next on the other side of a split.

use tidewater_core::api::UpdateState;

use crate::{secs, settled};

/// Node 0 removes node 4 a minute after the other side has removed it and let it in again.
#[test]
fn a_removal_that_is_called_applied_is_not_undone_by_an_earlier_invitation() {
    let (mut mesh, group) = settled(5, 5);
    mesh.partition([0..2, 2..5]);
    mesh.remove(2, group, 4);
    mesh.run_for(secs(5));
    mesh.add(2, group, 4);
    mesh.run_for(secs(60));
    let removal = mesh.remove(0, group, 4);
    mesh.run_for(secs(5));
    assert_eq!(mesh.update(0, group, removal), UpdateState::Applied);

    mesh.heal();
    mesh.run_for(secs(10));
    mesh.send(0, group, "not for node 4");
    mesh.run_for(secs(10));
    assert_eq!(mesh.update(0, group, removal), UpdateState::Applied);
    assert_eq!(mesh.inbox(1, group), ["not for node 4"]);
    assert!(mesh.inbox(4, group).is_empty(), "node 4 has read it");
}
