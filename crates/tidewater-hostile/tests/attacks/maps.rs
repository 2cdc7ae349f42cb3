//! Words that aim the others' copies at a thin link.

use std::time::Duration;

use tidewater_core::{
    SiteLabel,
    wire::{Claim, Hello, Item, Label, Positions, Talk, Tone},
};
use tidewater_drill::{
    NodeIndex,
    link::Layout,
    sim::{Hardware, Mesh, Script},
};

use crate::{
    files::{is_whole, staller},
    siege::{Enemy, SETTLE, Siege},
};

const CAMP: NodeIndex = 12;
const CULPRIT: NodeIndex = 2 * CAMP - 1;
const TEXT_BYTES: usize = 400;

/// Two camps in one subnet, whose nodes read no site.
fn camps() -> (Siege, Enemy) {
    let (nodes, air) = (2 * CAMP, "air = { kbit_s = 39000, packet_us = 130 }");
    let scenario = format!(
        "nodes = {nodes}\nduration_s = 1\nbridged = true\nlink = {{ delay_ms = 2 }}
        [[cells]]\nname = 'base'\nnodes = '0..{CAMP}'\n{air}
        [[cells]]\nname = 'camp'\nnodes = '{CAMP}..{nodes}'\nparent = 'base'\n{air}
        uplink = {{ kbit_s = 250, delay_ms = 20 }}"
    );
    let mut siege = Siege::start_after(nodes, nodes, |script| {
        *script = Script::on(Mesh::new(Layout::of(&scenario.parse().unwrap()), Hardware::FAST));
    });
    siege.run_for(3 * SETTLE);
    let culprit = siege.turn(CULPRIT);
    (siege, culprit)
}

/// How often a message from the base crosses the link in its first second.
fn crossings(siege: &mut Siege) -> usize {
    let id = siege.id;
    siege.take_tapped();
    siege.send(5, id, &"x".repeat(TEXT_BYTES));
    siege.run_for(Duration::from_secs(1));
    let far = Vec::from_iter((CAMP..CULPRIT).map(|it| siege.address(it)));
    let all = siege.take_tapped().into_iter();
    all.filter(|it| it.from < CAMP && far.contains(&it.to) && it.bytes.len() > TEXT_BYTES).count()
}

/// The same after the culprit has put everyone in one place, and has been removed for half an hour of chat.
fn crossings_after_a_false_map(draw: impl Fn(Positions) -> Claim) -> usize {
    let ((mut siege, mut culprit), all) = (camps(), Vec::from_iter(0..=CULPRIT as u16));
    assert_eq!(crossings(&mut siege), 1);
    let (id, claim) =
        (siege.id, Claim { label: Label::new(1000, None), ..draw(Positions::new(&all)) });
    culprit.broadcast(siege.person(0), Item::Place(culprit.forger.head.tag(), claim));
    siege.pass(Duration::from_millis(300), &mut [&mut culprit]);
    assert!(crossings(&mut siege) > 2, "the lie was not heeded");
    siege.remove(0, id, CULPRIT);
    for turn in 0..900 {
        siege.send(turn % CULPRIT, id, "chat");
        siege.run_for(SETTLE / 5);
        siege.take_tapped();
    }
    crossings(&mut siege)
}

#[test]
fn a_false_survey_is_undone_by_a_check() {
    let count = crossings_after_a_false_map(|members| Claim { members, ..Claim::default() });
    assert!(count <= 2, "a message still crosses {count} times");
}

#[test]
fn a_false_site_is_undone_by_a_check() {
    let draw = |all| Claim { sites: [(SiteLabel([7; 4]), all)].into(), ..Claim::default() };
    let count = crossings_after_a_false_map(draw);
    assert!(count <= 2, "a message still crosses {count} times");
}

/// For some of so many files, the culprit is the one who fetches for its camp.
#[test]
#[should_panic(expected = "still waiting after 60s")]
fn known_issue_a_member_who_only_promises_to_fetch_a_file_for_its_place_delays_it_by_under_a_minute()
 {
    let (mut siege, mut culprit) = camps();
    let id = siege.id;
    (0..CULPRIT).for_each(|it| siege.command(it, |node, now| node.accept(now, id)));
    let notes = Vec::from_iter((0..30).map(|number| {
        siege.command(number % CAMP, |node, now| {
            let file = node.sealer(id, None)?.seal("note", &[], &[number as u8; 500])?;
            node.send_file(now, file, Default::default(), &[], None)
        })
    }));
    siege.pass(SETTLE / 5, &mut [&mut culprit]);
    let stall = staller(&siege, 0);
    let has_all = |siege: &Siege| notes.iter().all(|&it| is_whole(siege, CAMP, it));
    siege.endure(6 * SETTLE, &mut culprit, stall, has_all);
}

/// This attack works. Nobody can know how many others have been told the same.
#[test]
fn a_member_who_follows_everyone_has_each_send_one_copy_across_until_it_is_removed() {
    let (mut siege, mut culprit) = camps();
    let hello = Hello { is_following: true, tone: Tone::Answer, ..culprit.forger.hello() };
    siege.people(0..CAMP).into_iter().for_each(|to| culprit.talk(to, Talk::Hello(hello.clone())));
    siege.pass(SETTLE, &mut [&mut culprit]);
    let (id, count) = (siege.id, crossings(&mut siege));
    assert!((3..=CAMP as usize).contains(&count), "{count}");
    siege.remove(0, id, CULPRIT);
    siege.pass(3 * SETTLE, &mut [&mut culprit]);
    assert_eq!(crossings(&mut siege), 1);
}
