//! What members are told and offered once a device has been reported lost.

use tidewater_core::api::{Error, Happening};

use crate::{organised, refusal, secs, settled};

#[test]
fn a_report_that_could_remove_nobody_is_not_called_a_removal_when_the_group_is_joined_anew() {
    let (mut mesh, group) = settled(3, 3);
    let [admin, _, lost] = [0, 1, 2].map(|node| mesh.person(node));
    mesh.command(0, |node, now| node.choose_admins(now, group, &[admin]));
    mesh.run_for(secs(5));
    let error = refusal(&mut mesh, 1, |node, now| node.remove_if_member(now, group, lost));
    assert_eq!(error, Error::NotAnAdmin);
    mesh.call(1, |node, _| node.note_lost(lost));

    mesh.remove(1, group, 1);
    mesh.run_for(secs(10));
    mesh.command(1, |node, now| node.delete(now, group));
    mesh.run_for(secs(60));
    mesh.add(0, group, 1);
    mesh.run_for(secs(60));
    mesh.converge(group, 0..3);
    assert_eq!(mesh.group(1, group).unwrap().questions, []);
}

#[test]
fn nobody_is_said_to_have_claimed_anything_when_the_only_admins_device_is_lost() {
    let (mut mesh, group) = organised(5, 4);
    let admin = mesh.person(0);
    mesh.command(0, |node, now| node.choose_admins(now, group, &[admin]));
    mesh.run_for(secs(60));
    mesh.revoke(4, 0, 0);
    mesh.run_for(secs(30));
    mesh.converge(group, 1..4);
    for node in 1..4 {
        let told = |what| if let Happening::Authority(it) = what { Some(it) } else { None };
        let told = Vec::from_iter(mesh.events(node, group).into_iter().filter_map(told));
        let told = Vec::from_iter(told.into_iter().map(|it| (it.admins, it.claimant)));
        assert_eq!(told, [(vec![admin], None), (Vec::new(), None)], "node {node}");
    }
}
