//! A carrier whose power goes before its disk has synced.

use tidewater_core::api::CarrierState;
use tidewater_drill::scenario::NodeFault;

use super::{appoint, carried, mail, start, team, wake};
use crate::secs;

#[test]
fn no_blob_leaves_the_disk_before_the_sync_that_frees_it() {
    let (mut mesh, group) = team(start(3), 2);
    appoint(&mut mesh, 2, [0]);
    wake(&mut mesh, 0);
    mesh.send(0, group, "hello");
    mesh.run_for(secs(20));
    let bundles = carried(&mesh, 2);
    mesh.call(2, |node, now| node.set_carrying(now, false));
    mesh.restart(2, NodeFault::PowerLoss);
    assert!(mail(&mesh, 2).bag.is_some_and(|it| it.bundles > 0));
    assert!(carried(&mesh, 2) == bundles);
}

#[test]
fn a_visit_is_not_over_before_the_box_has_synced_what_was_left() {
    let (mut mesh, group) = team(start(3), 2);
    appoint(&mut mesh, 2, [0]);
    wake(&mut mesh, 0);
    mesh.run_for(secs(20));
    mesh.set_sync_time(2, 2_000_000);
    mesh.send(0, group, "hello");
    mesh.command(0, |node, now| {
        node.visit_carriers(now);
        Ok(())
    });
    mesh.wait_for(secs(60), |mesh| mail(mesh, 0).carriers[0].state == CarrierState::Visited);
    let bytes = |mesh: &_| mail(mesh, 2).bag.unwrap().bytes;
    let taken = bytes(&mesh);
    mesh.inflict(0, NodeFault::Kill);
    mesh.restart(2, NodeFault::PowerLoss);
    assert_eq!(bytes(&mesh), taken);
}
