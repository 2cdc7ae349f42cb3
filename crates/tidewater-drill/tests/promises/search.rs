//! What a station's log is made from: searches of the event log, marks and earlier names.

use tidewater_core::{
    GroupId, Node,
    api::{Event, Happening, Pick, Sieve},
};
use tidewater_drill::{scenario::NodeFault, sim::Script};

use crate::{
    expiry::{GONE_S, KEEP_S, keep},
    secs, settled, settled_on,
};

/// What a search finds, and how many slices it reads for that.
fn search(node: &mut Node, groups: Option<GroupId>, pick: Pick) -> (Vec<Event>, usize) {
    let sieve = Sieve { groups: groups.map(|it| [it].into()), pick };
    let (mut after, mut slices) = (0, Vec::new());
    loop {
        let list = node.shortlist(&sieve, after).unwrap();
        slices.extend(list.slices);
        after = list.until;
        if list.is_end {
            return (slices.iter().flat_map(|&it| node.sift(&sieve, it)).collect(), slices.len());
        }
    }
}

/// Each search finds what a reading of the whole log would. One for a moment reads little.
fn assert_searches_are_exact(node: &mut Node, group: GroupId) {
    let mut all = node.events_after(0, usize::MAX).unwrap();
    all.retain(|it| !matches!(it.what, Happening::Epoch(_) | Happening::Update(_)));
    let those =
        |fits: &dyn Fn(&Event) -> bool| Vec::from_iter(all.iter().filter(|it| fits(it)).cloned());
    assert_eq!(search(node, None, Pick::All).0, all);
    assert_eq!(search(node, Some(group), Pick::All).0, those(&|it| it.group == group));
    for event in all.iter().filter(|it| it.what.message().is_some()).step_by(37) {
        let (id, at) = (event.entry().unwrap(), event.at_unix_s.unwrap());
        let (found, slices) = search(node, None, Pick::Entries([id].into()));
        assert_eq!((found, slices), (those(&|it| it.entry() == Some(id)), 1));
        let is_then = |it: &Event| {
            it.at_unix_s == Some(at) || it.what.message().is_some_and(|it| it.sent_at_unix_s == at)
        };
        let (found, slices) = search(node, None, Pick::Period(at..at + 1));
        assert_eq!(found, those(&is_then));
        assert!(slices <= 3, "{slices} slices for one second");
    }
}

#[test]
fn a_search_is_exact_through_crashes_and_expiry_and_a_mark_goes_with_its_message() {
    let (mut mesh, kept) = settled(3, 3);
    let expiring = mesh.create_group(0..3);
    keep(&mut mesh, 0, expiring, Some(KEEP_S));
    let marked = [kept, expiring].map(|group| (group, mesh.send(1, group, "Marked")));
    mesh.run_for(secs(1));
    for (group, id) in marked {
        mesh.command(0, |node, _| node.mark(group, id, true));
    }
    for round in 0..400 {
        mesh.send(round % 3, if round % 5 < 2 { expiring } else { kept }, "chatter");
        mesh.run_for(secs(1));
        if round % 150 == 149 {
            mesh.restart(0, NodeFault::Kill);
        }
    }
    let marks = |node: &Node| marked.map(|(group, _)| node.marked(group).len());
    for (wait_s, expected) in [(10, [1, 1]), (GONE_S - 300, [1, 0]), (GONE_S, [1, 0])] {
        mesh.run_for(secs(wait_s));
        mesh.command(0, |node, _| {
            assert_searches_are_exact(node, expiring);
            assert_eq!(marks(node), expected);
            let slices = marked.map(|(_, id)| search(node, None, Pick::Entries([id].into())).1);
            assert!(slices == expected || wait_s != GONE_S, "an outline has outlasted its message");
            Ok(())
        });
    }
}

#[test]
fn an_earlier_name_is_known_after_the_ledger_has_been_folded() {
    let (mut mesh, group) = settled_on(Script::start_summarising(4, 4), 3);
    for name in ["Day desk", "Night desk"] {
        mesh.command(1, |node, now| node.set_name(now, name));
        mesh.run_for(secs(5));
    }
    for round in 0..30 {
        mesh.command(0, |node, now| node.rename(now, group, &format!("River {round}")));
        mesh.run_for(secs(30));
    }
    mesh.restart(2, NodeFault::Kill);
    let renamed = mesh.command(2, |node, _| node.renamed(group));
    let desk = renamed.into_iter().find(|it| it.person == mesh.person(1)).unwrap();
    let names = Vec::from_iter(desk.names.into_iter().map(|it| it.name));
    assert!(names.ends_with(&["Day desk".into(), "Night desk".into()]), "{names:?}");
}
