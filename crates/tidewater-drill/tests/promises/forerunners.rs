//! After a heal, a message comes ahead of the removal that its sender had made.

use tidewater_core::{
    GroupId,
    api::{Content, Extension, Pin},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{LinkKeys, NodeSet},
    sim::Script,
};

use crate::{has, member, ms, quick_link, secs, settled_on};

const OUT: NodeIndex = 4;

pub fn pin(mesh: &mut Script, by: NodeIndex, group: GroupId) {
    let content = Content { text: "the new code".into(), ..Content::default() };
    mesh.command(by, |node, now| {
        let pin = [Extension::Pin(Pin { replaces: node.brief(group)?.replaces })];
        node.send_with(now, group, content, &pin, None)
    });
}

/// Node 0 removes [`OUT`] during a split, and pins texts from the heal on. Returns as soon as a member of the other side has been
/// shown one, with that member, unless the ledger has been quicker.
fn overtaken(seed: u64) -> Option<(Script, GroupId, NodeIndex)> {
    let link = LinkKeys {
        jitter_ms: Some(10.0),
        loss: Some(0.02),
        node_kbit_s: Some(1000.0),
        ..quick_link()
    };
    let (mut mesh, group) = settled_on(Script::start_with(seed, 5, link), 5);
    (0..5).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    mesh.partition([0..2, 2..5]);
    for step in 0..300 {
        mesh.command(0, |node, now| node.rename(now, group, &format!("{step:x<80}")));
        mesh.run_for(ms(100));
    }
    mesh.remove(0, group, OUT);
    mesh.run_for(secs(5));
    mesh.heal();
    let reader = |mesh: &Script| (2..OUT).find(|&it| !mesh.inbox(it, group).is_empty());
    for step in 0..3000 {
        if reader(&mesh).is_some() {
            break;
        } else if step % 20 == 0 {
            pin(&mut mesh, 0, group);
        }
        mesh.run_for(ms(10));
    }
    let reader = reader(&mesh).filter(|&it| !member(&mesh, it, group, OUT).is_removed)?;
    Some((mesh, group, reader))
}

fn whenever_overtaken(go_on: impl Fn(Script, GroupId, NodeIndex)) {
    let mut races = 0;
    for (mesh, group, reader) in (0..12).filter_map(overtaken) {
        go_on(mesh, group, reader);
        races += 1;
    }
    assert!(races >= 3, "the message came first only {races} times");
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

/// A liar's epoch looks the same, so the wait has an end.
#[test]
#[should_panic(expected = "the removed member reads")]
fn known_issue_a_removal_that_never_follows_its_authors_message_holds_for_the_answer() {
    whenever_overtaken(|mut mesh, group, reader| {
        split_again(&mut mesh, reader);
        mesh.send(reader, group, "understood");
        mesh.run_for(secs(30));
        assert!(!has(&mesh, OUT, group, "understood"), "the removed member reads");
    });
}
