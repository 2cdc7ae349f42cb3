//! Mail: members who have no link reach each other through someone who can only delay.

mod ages;
mod bounds;
mod carriers;
mod crowds;
mod custody;
mod orders;
mod photos;
mod replays;
mod revocations;
mod secrecy;
mod sos;
mod sticks;
mod syncs;
mod wakes;

use tidewater_core::{
    GroupId, Loading, MessageId, Stick,
    api::{Addressees, Content, Error, Loaded, Mail, RollCall},
    forensics,
    mail::{letter::Enclosure, stick},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{ms, quick_link, secs, settled_on};

/// `MAIL_SEED` gives every story another course.
fn seed() -> u64 {
    std::env::var("MAIL_SEED").map_or(1, |it| it.parse().unwrap())
}

fn start(nodes: NodeIndex) -> Script {
    Script::start_with(seed(), nodes, quick_link())
}

/// A group that all of its members have accepted.
fn team(mesh: Script, members: NodeIndex) -> (Script, GroupId) {
    let (mut mesh, group) = settled_on(mesh, members);
    (0..members).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    (mesh, group)
}

/// Members 0 to 2 in the west and 3 to 5 in the east. Node 6 is in the west and 7 in the east.
fn two_camps() -> (Script, GroupId) {
    let (mut mesh, group) = team(start(8), 6);
    mesh.partition([[0, 1, 2, 6], [3, 4, 5, 7]]);
    (mesh, group)
}

fn write(mesh: &mut Script, node: NodeIndex) -> Vec<u8> {
    let (mut stick, mut file) = (Stick::default(), Vec::new());
    while let Some(bytes) = mesh.call(node, |node, now| node.write_mail(now, &mut stick)).unwrap() {
        mesh.run_for(ms(10));
        file.extend(bytes);
    }
    file
}

fn try_load(mesh: &mut Script, node: NodeIndex, file: &[u8]) -> Result<Loaded, Error> {
    let mut loading = Loading::default();
    for piece in file.chunks(100_000) {
        loading.push(piece)?;
        while let Some(wait) =
            mesh.call(node, |node, now| node.load_mail(now, &mut loading)).unwrap()
        {
            mesh.run_for(wait.max(ms(5)));
        }
    }
    loading.finish()
}

fn load(mesh: &mut Script, node: NodeIndex, file: &[u8]) -> Loaded {
    let loaded = try_load(mesh, node, file).unwrap();
    mesh.run_for(secs(10));
    loaded
}

/// A stick is written at one node and loaded at another, whose camp then has its ten seconds.
pub fn cross(mesh: &mut Script, from: NodeIndex, to: NodeIndex) -> Loaded {
    mesh.run_for(secs(1));
    let file = write(mesh, from);
    load(mesh, to, &file)
}

/// A file of these bundles.
fn file_of<'a>(bundles: impl IntoIterator<Item = &'a Vec<u8>>) -> Vec<u8> {
    let records = bundles.into_iter().flat_map(|it| stick::record(it, 0));
    [stick::HEADER, &Vec::from_iter(records), stick::END].concat()
}

/// All that a node's identity and disk open of some bundles.
fn opened_by(
    mesh: &Script,
    thief: NodeIndex,
    group: GroupId,
    bundles: &[Vec<u8>],
) -> Vec<Enclosure> {
    let secrets = forensics::mail_secrets(mesh.disk(thief), group);
    bundles
        .iter()
        .flat_map(|it| forensics::open_slots(it, mesh.identity(thief), &secrets))
        .collect()
}

/// How many read keys, and how many messages, are among them.
fn goods_in(enclosures: &[Enclosure]) -> (usize, usize) {
    let keys = enclosures.iter().filter(|it| matches!(it, Enclosure::Epoch(..))).count();
    let messages =
        enclosures.iter().map(|it| if let Enclosure::Messages(all) = it { all.len() } else { 0 });
    (keys, messages.sum())
}

/// A node becomes a box or a courier, and these users name it.
fn appoint(mesh: &mut Script, carrier: NodeIndex, users: impl Into<NodeSet>) {
    mesh.command(carrier, |node, now| node.set_carrying(now, true));
    let card = mesh.card(carrier);
    users
        .into()
        .iter()
        .for_each(|it| _ = mesh.command(it, |node, now| node.use_carrier(now, &card)));
    mesh.run_for(secs(2));
}

fn mail(mesh: &Script, node: NodeIndex) -> Mail {
    let (node, now) = mesh.node(node).unwrap();
    node.mail(now)
}

fn carried(mesh: &Script, carrier: NodeIndex) -> Vec<Vec<u8>> {
    forensics::blobs(mesh.disk(carrier)).into_values().collect()
}

/// Of members 0 and 1, one wakes as the other falls asleep. Nothing reaches a sleeper's socket.
fn wake(mesh: &mut Script, member: NodeIndex) {
    let sleeper = 1 - member;
    let others: NodeSet = (0..mesh.nodes()).filter(|&it| it != sleeper).collect();
    mesh.inflict(sleeper, NodeFault::Pause);
    mesh.partition([NodeSet::from([sleeper]), others]);
    mesh.run_for(secs(20));
    mesh.inflict(member, NodeFault::Resume);
}

/// These nodes, which are all that run, are suspended for so many days.
fn suspend(mesh: &mut Script, nodes: std::ops::Range<NodeIndex>, days: u64) {
    nodes.clone().for_each(|it| mesh.inflict(it, NodeFault::Pause));
    mesh.run_for(secs(days * 24 * 3600));
    nodes.for_each(|it| mesh.inflict(it, NodeFault::Resume));
}

fn order(mesh: &mut Script, by: NodeIndex, group: GroupId, text: &str) -> MessageId {
    let content = Content {
        text: text.into(),
        acknowledge: Some(Addressees::Everyone),
        ..Content::default()
    };
    mesh.command(by, |node, now| node.send(now, group, content, None))
}

fn roll_call(mesh: &mut Script, by: NodeIndex, group: GroupId, id: MessageId) -> RollCall {
    mesh.command(by, |node, now| node.roll_call(now, group, id))
}
