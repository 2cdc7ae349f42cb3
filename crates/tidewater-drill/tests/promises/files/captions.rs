//! Which file a correction has for someone who was out during the one before.

use test_case::test_case;
use tidewater_core::{
    MessageId,
    api::{Content, Extension, Revision, Version},
};
use tidewater_drill::{scenario::NodeFault, sim::Script};

use super::{PHOTO, Sent, accepted, noise, save};
use crate::secs;

/// Node 0 corrects its message as the API drafts that, with a new file or without.
fn correct(mesh: &mut Script, first: &Sent, last: MessageId, bytes: Option<&[u8]>) -> MessageId {
    let (group, of) = (first.group, first.id);
    let version = Version { group, sender: mesh.person(0), original: of, id: last };
    let id = mesh.command(0, |node, now| {
        let file_of = node.latest_file(version).map(|it| it.0);
        let replaces = Vec::from_iter((last != of).then_some(last));
        let revise = [Extension::Revise(Revision { of, replaces, is_withdrawn: false, file_of })];
        let content = Content { text: format!("after {last}"), ..Content::default() };
        let Some(bytes) = bytes else { return node.send_with(now, group, content, &revise, None) };
        let file = node.sealer(group, None)?.seal("ramp.jpg", b"", bytes)?;
        node.send_file(now, file, content, &revise, None)
    });
    mesh.run_for(secs(10));
    id
}

#[test_case(false, false; "it has missed a caption")]
#[test_case(true, false; "it has missed a caption of the second file")]
#[test_case(false, true; "it has missed the second file")]
#[test_case(true, true; "it has missed the third file")]
fn a_returner_is_given_the_latest_file_or_none(has_second: bool, misses_file: bool) {
    let (mut mesh, group) = accepted(4, 4);
    let first = save(&mut mesh, 0, group, PHOTO);
    let (mut id, mut bytes) = (first.id, first.bytes.clone());
    if has_second {
        bytes = noise(1, PHOTO);
        id = correct(&mut mesh, &first, id, Some(&bytes));
    }
    mesh.remove(0, group, 3);
    mesh.converge(group, 0..3);
    if misses_file {
        bytes = noise(2, PHOTO);
    }
    id = correct(&mut mesh, &first, id, misses_file.then_some(&bytes));
    id = correct(&mut mesh, &first, id, None);
    mesh.add(0, group, 3);
    mesh.converge(group, 0..4);
    for _ in 0..2 {
        id = correct(&mut mesh, &first, id, None);
        mesh.restart(3, NodeFault::Kill);
        let latest = Sent { id, bytes: bytes.clone(), ..first.clone() };
        latest.open(&mut mesh, 1);
        assert_eq!(latest.state(&mesh, 3).is_none(), misses_file);
        if !misses_file {
            latest.open(&mut mesh, 3);
        }
    }
}
