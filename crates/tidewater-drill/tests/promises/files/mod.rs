//! Files: read whole and right or not at all, by those who may, for as long as their messages last.

mod captions;
mod keeping;
mod links;
mod mailed;
mod secrecy;
mod sending;
mod shift_swarm;
mod shifts;

use std::time::Duration;

use tidewater_core::{
    GroupId, MessageId, Node, Now,
    api::{Content, DeliveryState, Error, FileProgress, FileState},
    codec, forensics,
};
use tidewater_drill::{NodeIndex, scenario::NodeSet, sim::Script};

use crate::{ms, quick_link, secs, settled_on};

/// Every reader fetches this much unasked,
const PHOTO: usize = 200_000;
/// and only the keepers this.
const PLAN: usize = 600_000;

/// A message with a file.
#[derive(Clone)]
struct Sent {
    by: NodeIndex,
    group: GroupId,
    id: MessageId,
    bytes: Vec<u8>,
}

/// A group that all of its members have accepted.
fn accepted(nodes: NodeIndex, members: NodeIndex) -> (Script, GroupId) {
    accepted_on(Script::start_with(seed(), nodes, quick_link()), members)
}

/// `FILE_SEED` gives every story another course.
pub fn seed() -> u64 {
    std::env::var("FILE_SEED").map_or(1, |it| it.parse().unwrap())
}

fn accepted_on(mesh: Script, members: NodeIndex) -> (Script, GroupId) {
    let (mut mesh, group) = settled_on(mesh, members);
    (0..members).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    (mesh, group)
}

/// Bytes in which no two blocks are alike.
fn noise(salt: u64, size: usize) -> Vec<u8> {
    (0..).flat_map(|at: u32| codec::hash::<32, _>("noise", &(salt, at))).take(size).collect()
}

fn offer(
    node: &mut Node,
    now: Now,
    group: GroupId,
    bytes: &[u8],
    retry_key: Option<&str>,
) -> Result<MessageId, Error> {
    let file = node.sealer(group, retry_key)?.seal("ramp.jpg", b"preview", bytes)?;
    node.send_file(
        now,
        file,
        Content { text: "the ramp".into(), ..Content::default() },
        &[],
        retry_key,
    )
}

#[track_caller]
fn send(mesh: &mut Script, by: NodeIndex, group: GroupId, size: usize) -> Sent {
    let bytes = noise(mesh.now(), size);
    let id = mesh.command(by, |node, now| offer(node, now, group, &bytes, None));
    mesh.run_for(ms(10));
    Sent { by, group, id, bytes }
}

/// The same, and waits until it is saved and the keepers have had their time.
#[track_caller]
fn save(mesh: &mut Script, by: NodeIndex, group: GroupId, size: usize) -> Sent {
    let sent = send(mesh, by, group, size);
    mesh.wait_for(secs(60), |mesh| sent.is_saved(mesh));
    mesh.run_for(secs(20));
    sent
}

/// How many blobs are on a node's disk, whole or not.
fn blobs(mesh: &Script, node: NodeIndex) -> usize {
    forensics::blobs(mesh.disk(node)).len()
}

impl Sent {
    fn is_saved(&self, mesh: &Script) -> bool {
        mesh.delivery(self.by, self.group, self.id).state == DeliveryState::Saved
    }

    fn progress(&self, mesh: &Script, node: NodeIndex) -> Option<FileProgress> {
        mesh.node(node)?.0.file(self.group, self.id).ok()
    }

    fn state(&self, mesh: &Script, node: NodeIndex) -> Option<FileState> {
        self.progress(mesh, node).map(|it| it.state)
    }

    fn is_at(&self, mesh: &Script, nodes: impl Into<NodeSet>) -> bool {
        nodes.into().iter().all(|node| self.state(mesh, node) == Some(FileState::Whole))
    }

    /// The running nodes that have all of it.
    fn holders(&self, mesh: &Script) -> Vec<NodeIndex> {
        (0..mesh.nodes()).filter(|&node| self.is_at(mesh, [node])).collect()
    }

    #[track_caller]
    fn ask(&self, mesh: &mut Script, node: NodeIndex) {
        mesh.wait_for(secs(30), |mesh| self.state(mesh, node).is_some());
        mesh.command(node, |node, now| node.fetch_file(now, self.group, self.id));
    }

    fn read(&self, mesh: &mut Script, node: NodeIndex) -> Result<Vec<u8>, Error> {
        let mut bytes = Vec::new();
        loop {
            let read =
                |node: &mut Node, now| node.read_file(now, self.group, self.id, bytes.len() as u32);
            match mesh.call(node, read).unwrap()? {
                more if more.is_empty() => return Ok(bytes),
                more => bytes.extend(more),
            }
        }
    }

    /// A node's user asks for it, and gets the very bytes. Returns how long that took.
    #[track_caller]
    fn open(&self, mesh: &mut Script, node: NodeIndex) -> Duration {
        self.ask(mesh, node);
        let waited = mesh.wait_for(secs(120), |mesh| self.is_at(mesh, [node]));
        assert!(self.read(mesh, node).unwrap() == self.bytes);
        waited
    }
}
