//! An old disk gives nothing as confirmed until it has caught up with one member.

use test_case::test_case;
use tidewater_core::{
    GroupId,
    api::{Content, Extension, Marker, Symbol},
};
use tidewater_drill::{scenario::NodeFault, sim::Script};

use crate::{
    handovers::{accepted, pin},
    secs,
    sos::{open, place, raise},
};

/// Whether node 2 has the brief, the marker and the earliest call as unconfirmed.
fn doubts(mesh: &Script, group: GroupId) -> [bool; 3] {
    let (node, now) = mesh.node(2).unwrap();
    let (brief, map) = (node.brief(group).unwrap(), node.map(now, group).unwrap());
    [
        brief.pins[0].is_unconfirmed,
        map.markers[0].is_unconfirmed,
        map.sos.last().unwrap().is_unconfirmed,
    ]
}

#[test_case(NodeFault::Restore)]
#[test_case(NodeFault::Kill; "but a restart is no loss")]
fn what_it_has_is_unconfirmed_until_one_member_is_heard_after_a(fault: NodeFault) {
    let (mut mesh, group) = accepted(4, 4);
    pin(&mut mesh, 0, group, "school");
    let content = Content { position: Some(place(1, 1).position), ..Content::default() };
    let marker = [Extension::Marker(Marker { symbol: Symbol::Place })];
    mesh.command(0, |node, now| node.send_with(now, group, content, &marker, None));
    raise(&mut mesh, 0, &[group]);
    mesh.inflict(2, NodeFault::Backup);
    mesh.partition([vec![0, 1, 3], vec![2]].map(tidewater_drill::scenario::NodeSet::from_iter));
    mesh.restart(2, fault);
    mesh.run_for(secs(60));
    assert_eq!(doubts(&mesh, group), [fault == NodeFault::Restore; 3]);
    [0, 1].into_iter().for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.heal();
    mesh.run_for(secs(60));
    assert_eq!(mesh.group(2, group).unwrap().is_in_doubt, fault == NodeFault::Restore);
    assert_eq!(doubts(&mesh, group), [false; 3]);
    let id = raise(&mut mesh, 3, &[group]);
    assert!(open(&mesh, 2, group).iter().any(|it| it.sos.id == id && !it.is_unconfirmed));
}
