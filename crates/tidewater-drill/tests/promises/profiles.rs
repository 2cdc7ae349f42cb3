//! A disk that is put back from before its owner's latest name or certificate.

use tidewater_core::{GroupId, organisation::notice::Enrolment};
use tidewater_drill::{
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{member, organised, secs, settled};

fn put_back(mesh: &mut Script, is_image: bool) {
    match is_image {
        true => mesh.restore_image(0),
        false => mesh.inflict(0, NodeFault::Restore),
    }
    mesh.inflict(0, NodeFault::Start);
}

fn rename(mesh: &mut Script, name: &str) {
    mesh.command(0, |node, now| node.set_name(now, name));
    mesh.run_for(secs(5));
}

fn certify(mesh: &mut Script, name: &str, is_officer: bool) {
    let made = Script::organisation().certify(mesh.person(0), (name, "chief"), is_officer);
    let enrolment = Enrolment { certificate: made.unwrap(), colleagues: Vec::new() };
    mesh.enrol_with(0, &enrolment.to_text());
    mesh.run_for(secs(5));
}

#[track_caller]
fn assert_is_called(mesh: &mut Script, groups: &[(u32, GroupId)], name: &str) {
    mesh.run_for(secs(30));
    assert_eq!(mesh.node(0).unwrap().0.name(), Some(name));
    for &(node, group) in groups {
        assert_eq!(member(mesh, node, group, 0).name, name);
    }
}

#[test]
fn an_old_disk_gets_back_the_certificate_that_it_lacks() {
    for (is_image, is_officer) in [(false, true), (false, false), (true, true), (true, false)] {
        let (mut mesh, group) = organised(4, 2);
        certify(&mut mesh, "Ana", !is_officer);
        mesh.inflict(0, NodeFault::Backup);
        certify(&mut mesh, "Ana R", is_officer);
        put_back(&mut mesh, is_image);
        assert_is_called(&mut mesh, &[(1, group)], "Ana R");
        assert_eq!(member(&mesh, 1, group, 0).verified.unwrap().is_officer, is_officer);
    }
}

#[test]
fn an_old_disk_gets_back_its_latest_name_in_whichever_order_it_meets_its_groups() {
    for (is_image, first) in [(false, 1), (false, 2), (true, 1), (true, 2)] {
        let mut mesh = Script::start(3);
        let groups = [1, 2].map(|node| (node, mesh.create_group([0, node])));
        rename(&mut mesh, "Ana");
        mesh.inflict(0, NodeFault::Backup);
        rename(&mut mesh, "Boat 7");
        mesh.partition([0..2, 2..3]);
        rename(&mut mesh, "Boat 8");
        mesh.partition([NodeSet::from([0, first]), [3 - first].into()]);
        put_back(&mut mesh, is_image);
        mesh.run_for(secs(30));
        mesh.heal();
        assert_is_called(&mut mesh, &groups, "Boat 8");
    }
}

/// Its new address goes into the ledger with the old name, and with the highest version.
#[test]
fn an_old_disk_that_has_moved_before_it_meets_anyone_gets_back_its_latest_name() {
    let (mut mesh, group) = settled(3, 3);
    rename(&mut mesh, "Ana");
    mesh.inflict(0, NodeFault::Backup);
    rename(&mut mesh, "Boat 7");
    mesh.partition([0..1, 1..3]);
    put_back(&mut mesh, false);
    mesh.run_for(secs(30));
    let addresses = [mesh.address(0), "192.0.2.1:4747".parse().unwrap()];
    mesh.command(0, |node, now| {
        node.set_addresses(now, &addresses);
        Ok(())
    });
    mesh.run_for(secs(30));
    mesh.heal();
    assert_is_called(&mut mesh, &[(1, group)], "Boat 7");
}

#[test]
fn a_name_that_is_chosen_after_the_loss_stays_and_so_does_an_earlier_one_that_is_taken_again() {
    for (loss, name) in [(NodeFault::Restore, "Ana"), (NodeFault::Wipe, "Cy")] {
        let (mut mesh, group) = settled(3, 3);
        rename(&mut mesh, "Ana");
        mesh.inflict(0, NodeFault::Backup);
        // Each has a higher version, which so runs ahead of the clock.
        for number in 0..30 {
            mesh.command(0, |node, now| node.set_name(now, &format!("Boat {number}")));
        }
        mesh.run_for(secs(5));
        mesh.partition([0..1, 1..3]);
        mesh.restart(0, loss);
        rename(&mut mesh, name);
        mesh.heal();
        assert_is_called(&mut mesh, &[(1, group)], name);
        mesh.inflict(0, NodeFault::Backup);
        put_back(&mut mesh, false);
        assert_is_called(&mut mesh, &[(1, group)], name);
    }
}

#[test]
fn an_old_disk_in_no_group_gets_back_its_office() {
    let mut mesh = Script::start(3);
    mesh.enrol(0..3, [2]);
    mesh.run_for(secs(60));
    mesh.inflict(0, NodeFault::Backup);
    certify(&mut mesh, "Ana", true);
    mesh.run_for(secs(600));
    mesh.restart(0, NodeFault::Restore);
    mesh.wait_for(secs(600), |mesh| {
        mesh.node(0).unwrap().0.organisation().unwrap().verified.unwrap().is_officer
    });
}
