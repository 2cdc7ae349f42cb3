//! After a heal, a message comes ahead of the removal that its sender had made.

use std::cell::Cell;

use test_case::test_case;
use tidewater_core::{
    GroupId, MessageId,
    api::{Content, Error, Extension, Pin},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{LinkKeys, NodeFault, NodeSet},
    sim::Script,
};

use crate::{has, member, ms, quick_link, secs, settled_on};

const OUT: NodeIndex = 4;

pub fn pin(mesh: &mut Script, by: NodeIndex, group: GroupId) {
    try_to_pin(mesh, by, group).unwrap();
}

/// A node is busy while it sends a long ledger.
fn try_to_pin(mesh: &mut Script, by: NodeIndex, group: GroupId) -> Result<MessageId, Error> {
    let content = Content { text: "the new code".into(), ..Content::default() };
    let sent = mesh.call(by, |node, now| {
        let pin = [Extension::Pin(Pin { replaces: node.brief(group)?.replaces })];
        node.send_with(now, group, content, &pin, None)
    });
    sent.unwrap()
}

/// Node 0 removes [`OUT`] during a split, and pins texts from the heal on. Returns as soon as a member of the other side has been
/// shown one, with that member, unless the ledger has been quicker. If [`OUT`] `is_newest`, node 0 has signed nothing
/// that shows that it ever knew of them.
fn overtaken(seed: u64, is_newest: bool) -> Option<(Script, GroupId, NodeIndex)> {
    let members = if is_newest { OUT } else { 5 };
    let (mut mesh, group) = settled_on(Script::start_with(seed, 5, thin_link()), members);
    if is_newest {
        mesh.add(2, group, OUT);
        mesh.converge(group, 0..5);
    }
    let reader = race(&mut mesh, group, |mesh| _ = mesh.remove(0, group, OUT));
    let reader = reader.filter(|&it| !member(&mesh, it, group, OUT).is_removed)?;
    Some((mesh, group, reader))
}

fn thin_link() -> LinkKeys {
    LinkKeys { jitter_ms: Some(10.0), loss: Some(0.02), node_kbit_s: Some(1000.0), ..quick_link() }
}

/// Node 0's ledger grows long in a split, which ends with a `change`. Returns the first beyond it to be shown a pin.
fn race(mesh: &mut Script, group: GroupId, change: impl FnOnce(&mut Script)) -> Option<NodeIndex> {
    let members = mesh.roster(0, group);
    members.iter().for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    mesh.partition([0..2, 2..5]);
    for step in 0..300 {
        mesh.command(0, |node, now| node.rename(now, group, &format!("{step:x<80}")));
        mesh.run_for(ms(100));
    }
    change(mesh);
    mesh.run_for(secs(5));
    mesh.heal();
    let reader = |mesh: &Script| (2..OUT).find(|&it| !mesh.inbox(it, group).is_empty());
    for step in 0..3000 {
        if reader(mesh).is_some() {
            break;
        } else if step % 20 == 0 {
            assert!(matches!(try_to_pin(mesh, 0, group), Ok(_) | Err(Error::Busy)));
        }
        mesh.run_for(ms(10));
    }
    reader(mesh)
}

fn whenever_overtaken(go_on: impl Fn(Script, GroupId, NodeIndex)) {
    for is_newest in [false, true] {
        let mut races = 0;
        for (mesh, group, reader) in (0..12).filter_map(|seed| overtaken(seed, is_newest)) {
            go_on(mesh, group, reader);
            races += 1;
        }
        assert!(races >= 3, "the message came first only {races} times");
    }
}

fn split_again(mesh: &mut Script, reader: NodeIndex) {
    mesh.partition([NodeSet::from([reader, OUT]), (0..OUT).filter(|&it| it != reader).collect()]);
}

#[test]
fn an_answer_to_a_message_that_overtook_a_removal_waits_for_that_removal() {
    whenever_overtaken(|mut mesh, group, reader| {
        mesh.send(reader, group, "understood");
        mesh.run_for(secs(30));
        assert!(has(&mesh, 0, group, "understood"));
        assert!(!has(&mesh, OUT, group, "understood"), "the removed member reads");
    });
}

#[test]
fn a_brief_that_overtook_a_removal_is_not_copied_to_the_removed_member() {
    whenever_overtaken(|mut mesh, group, reader| {
        split_again(&mut mesh, reader);
        mesh.run_for(secs(300));
        let pins = |at| mesh.node(at).unwrap().0.brief(group).unwrap().pins.len();
        assert_eq!([reader, OUT].map(pins), [1, 0]);
    });
}

/// The link breaks again, and the reader answers, after a `fault` if there is one.
fn whenever_asked(fault: Option<NodeFault>, go_on: impl Fn(Script, GroupId, NodeIndex)) {
    let asked = Cell::new(0);
    whenever_overtaken(|mut mesh, group, reader| {
        split_again(&mut mesh, reader);
        fault.inspect(|&fault| mesh.restart(reader, fault));
        mesh.send(reader, group, "understood");
        mesh.run_for(secs(30));
        assert!(!has(&mesh, OUT, group, "understood"), "the removed member reads");
        // The ledger may have been on its way.
        if !member(&mesh, reader, group, OUT).is_removed {
            assert_eq!(mesh.group(reader, group).unwrap().questions, [mesh.person(OUT)]);
            asked.set(asked.get() + 1);
            go_on(mesh, group, reader);
        }
    });
    assert!(asked.get() >= 6, "the ledger stayed away only {} times", asked.get());
}

#[test_case(None; "at once")]
#[test_case(Some(NodeFault::PowerLoss); "after a power cut")]
fn a_removal_that_never_follows_its_authors_message_holds_for_the_answer(fault: Option<NodeFault>) {
    whenever_asked(fault, |mut mesh, group, reader| {
        mesh.heal();
        mesh.wait_for(secs(30), |mesh| has(mesh, 0, group, "understood"));
        assert_eq!(mesh.group(reader, group).unwrap().questions, []);
        mesh.run_for(secs(10));
        assert!(!has(&mesh, OUT, group, "understood"), "the removed member reads");
    });
}

#[test]
fn one_answer_about_a_removal_that_never_comes_releases_the_messages() {
    whenever_asked(None, |mut mesh, group, reader| {
        let stay = [mesh.person(OUT)];
        mesh.command(reader, |node, now| node.answer_questions(now, group, &stay, &[]));
        mesh.wait_for(secs(5), |mesh| has(mesh, OUT, group, "understood"));
    });
}

/// Node 4 joins on the reader's side, so that node 0's epoch leaves it out too.
#[test]
fn a_message_from_a_side_that_has_not_heard_of_a_joiner_raises_no_question() {
    let mut races = 0;
    for seed in 0..12 {
        let (mut mesh, group) = settled_on(Script::start_with(seed, 5, thin_link()), 4);
        let race = race(&mut mesh, group, |mesh| _ = mesh.add(2, group, 4));
        let Some(reader) = race else { continue };
        split_again(&mut mesh, reader);
        let id = mesh.send(reader, group, "welcome");
        mesh.run_for(secs(3));
        let state = mesh.delivery(reader, group, id);
        mesh.run_for(secs(30));
        let [near, far] = [reader, 0].map(|it| mesh.group(it, group).unwrap());
        assert!(near.questions.is_empty() && has(&mesh, 4, group, "welcome"));
        if near.name != far.name {
            assert!(state.epoch.is_some(), "seed {seed}: {state:?}");
            races += 1;
        }
    }
    assert!(races >= 3, "the message came first only {races} times");
}

#[test]
fn the_removal_of_the_newest_member_holds_for_an_answer_behind_sixteen_later_ones() {
    for seed in 0..12 {
        let (mut mesh, group) = settled_on(Script::start_with(seed, 21, thin_link()), OUT);
        mesh.add(2, group, OUT);
        mesh.converge(group, 0..5);
        let cards = Vec::from_iter((5..21).map(|it| mesh.card(it)));
        (5..21).for_each(|it| mesh.inflict(it, NodeFault::Kill));
        let race = race(&mut mesh, group, |mesh| {
            mesh.refresh(2, group);
            mesh.command(0, |node, now| node.add(now, group, &cards));
            (OUT..21).for_each(|it| _ = mesh.remove(0, group, it));
        });
        let Some(reader) = race else { continue };
        split_again(&mut mesh, reader);
        mesh.send(reader, group, "understood");
        mesh.run_for(secs(30));
        assert!(!has(&mesh, OUT, group, "understood"), "the removed member reads");
    }
}
