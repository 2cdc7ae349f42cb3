//! Where a group has admins, only they change its name and its brief.

use test_case::test_case;
use tidewater_core::{
    GroupId, MessageId,
    api::{Content, Error, Extension, Happening, Pin},
};
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use crate::{
    admins::choose,
    expiry::{GONE_S, KEEP_S, keep},
    handovers::{accepted, brief, join, pin},
    ms, organised, quick_link, refusal, secs, settled_on,
};

#[track_caller]
fn check(mesh: &Script, group: GroupId, nodes: std::ops::Range<NodeIndex>, texts: &[&str]) {
    for node in nodes {
        let mut has = brief(mesh, node, group);
        has.sort();
        assert_eq!(has, texts, "at node {node}");
    }
}

#[test]
fn a_member_is_refused_and_the_brief_from_before_the_admins_stays_until_one_replaces_it() {
    let (mut mesh, group) = accepted(5, 3);
    pin(&mut mesh, 2, group, "channel 4");
    // The chooser need not be an admin.
    choose(&mut mesh, 0, group, &[1]);
    mesh.run_for(secs(5));
    for by in [0, 2] {
        let (content, pin) = (Content::default(), [Extension::Pin(Pin::default())]);
        let pinned =
            refusal(&mut mesh, by, |it, now| it.send_with(now, group, content, &pin, None));
        let renamed = refusal(&mut mesh, by, |it, now| it.rename(now, group, "Mine"));
        assert_eq!([pinned, renamed], [Error::NotAnAdmin, Error::NotAnAdmin]);
    }
    join(&mut mesh, 1, group, 3);
    check(&mesh, group, 0..4, &["channel 4"]);
    pin(&mut mesh, 1, group, "channel 9");
    assert_eq!(mesh.events(3, group).iter().filter(|it| **it == Happening::Briefed).count(), 1);
    join(&mut mesh, 1, group, 4);
    mesh.restart(2, NodeFault::Wipe);
    mesh.run_for(secs(60));
    check(&mesh, group, 0..5, &["channel 9"]);
}

#[test]
fn admins_in_two_camps_both_keep_their_pins_and_a_summary_has_both() {
    let mut mesh = Script::start_summarising(5, 2);
    let group = mesh.create_group(0..4);
    (0..4).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    choose(&mut mesh, 0, group, &[0, 2]);
    pin(&mut mesh, 0, group, "old");
    mesh.partition([0..2, 2..5]);
    pin(&mut mesh, 0, group, "north");
    pin(&mut mesh, 2, group, "south");
    mesh.heal();
    mesh.run_for(secs(30));
    for name in 0..8 {
        mesh.command(0, |node, now| node.rename(now, group, &format!("name {name}")));
        mesh.run_for(secs(2));
    }
    join(&mut mesh, 0, group, 4);
    check(&mesh, group, 0..5, &["north", "south"]);
    pin(&mut mesh, 2, group, "all");
    check(&mesh, group, 0..5, &["all"]);
}

#[test]
fn a_members_pin_beside_an_admins_counts_nowhere() {
    let (mut mesh, group) = accepted(4, 4);
    mesh.partition([0..2, 2..4]);
    choose(&mut mesh, 0, group, &[0]);
    pin(&mut mesh, 0, group, "ours");
    pin(&mut mesh, 2, group, "theirs");
    check(&mesh, group, 2..4, &["theirs"]);
    mesh.heal();
    mesh.run_for(secs(30));
    check(&mesh, group, 0..4, &["ours"]);
}

#[test_case(&[0, 2]; "by an admin")]
#[test_case(&[0]; "by a member")]
fn the_first_admins_keep_a_brief_that_was_pinned_beside_their_choice(admins: &[NodeIndex]) {
    let (mut mesh, group) = accepted(4, 4);
    pin(&mut mesh, 0, group, "old");
    mesh.partition([0..2, 2..4]);
    pin(&mut mesh, 2, group, "new");
    choose(&mut mesh, 0, group, admins);
    mesh.heal();
    mesh.run_for(secs(30));
    check(&mesh, group, 0..4, &["new"]);
}

#[test_case(true; "after an admin's")]
#[test_case(false; "after one from before the admins")]
fn the_brief_is_put_back_after_pins_by_an_admin_who_was_reported_lost(is_named: bool) {
    let (mut mesh, group) = accepted(4, 3);
    pin(&mut mesh, 1, group, if is_named { "old" } else { "ours" });
    choose(&mut mesh, 0, group, &[0, 2]);
    is_named.then(|| pin(&mut mesh, 0, group, "ours"));
    mesh.run_for(secs(5));
    mesh.partition([0..1, 1..4]);
    let thief = mesh.person(2);
    mesh.command(0, |node, now| node.remove_for_cause(now, group, thief));
    mesh.run_for(secs(10));
    pin(&mut mesh, 2, group, "mine");
    pin(&mut mesh, 2, group, "mine again");
    check(&mesh, group, 1..2, &["mine again"]);
    mesh.heal();
    mesh.run_for(secs(60));
    check(&mesh, group, 0..2, &["ours"]);
    join(&mut mesh, 0, group, 3);
    check(&mesh, group, 3..4, &["ours"]);
}

#[test]
fn a_brief_outlasts_its_admin_and_anyone_pins_once_the_group_is_open() {
    let (mut mesh, group) = accepted(4, 3);
    choose(&mut mesh, 0, group, &[2]);
    mesh.run_for(secs(2));
    pin(&mut mesh, 2, group, "ours");
    mesh.remove(2, group, 2);
    mesh.run_for(secs(5));
    check(&mesh, group, 0..2, &["ours"]);
    pin(&mut mesh, 1, group, "anyone's");
    check(&mesh, group, 0..2, &["anyone's"]);
}

#[test]
fn an_expired_brief_is_gone_and_the_one_before_it_stays_replaced() {
    let (mut mesh, group) = accepted(3, 3);
    choose(&mut mesh, 0, group, &[0]);
    pin(&mut mesh, 0, group, "for good");
    keep(&mut mesh, 0, group, Some(KEEP_S));
    pin(&mut mesh, 0, group, "for a while");
    check(&mesh, group, 0..3, &["for a while"]);
    mesh.run_for(secs(GONE_S));
    check(&mesh, group, 0..3, &[]);
}

#[test_case(true; "of an admin")]
#[test_case(false; "who chooses the first admins")]
fn the_brief_is_put_back_after_a_thief(had_admins: bool) {
    let (mut mesh, group) = organised(5, 4);
    pin(&mut mesh, 1, group, "ours");
    had_admins.then(|| choose(&mut mesh, 0, group, &[0, 1]));
    mesh.run_for(secs(120));
    choose(&mut mesh, 0, group, &[0, 1]);
    pin(&mut mesh, 0, group, "mine");
    check(&mesh, group, 1..4, &["mine"]);
    mesh.revoke(4, 0, 30);
    mesh.run_for(secs(30));
    check(&mesh, group, 1..4, &["ours"]);
}

fn pin_by_key(mesh: &mut Script, group: GroupId) -> Result<MessageId, Error> {
    let content = Content { text: "north road".into(), ..Content::default() };
    let pin = [Extension::Pin(Pin::default())];
    mesh.call(1, |node, now| node.send_with(now, group, content, &pin, Some("pin-1"))).unwrap()
}

#[test_case(&[0, 1], Some(&[0]); "unmade")]
#[test_case(&[], Some(&[0, 1]); "one of the first admins")]
#[test_case(&[], Some(&[0]); "none of the first admins")]
#[test_case(&[0, 1], None; "removed")]
fn a_pin_that_is_retried_after_a_lost_disk_has_the_same_id(
    before: &[NodeIndex],
    after: Option<&[NodeIndex]>,
) {
    let (mut mesh, group) = accepted(3, 3);
    (!before.is_empty()).then(|| choose(&mut mesh, 0, group, before));
    mesh.run_for(secs(5));
    let id = pin_by_key(&mut mesh, group).unwrap();
    mesh.run_for(secs(5));
    match after {
        Some(admins) => choose(&mut mesh, 0, group, admins),
        None => _ = mesh.remove(0, group, 1),
    }
    mesh.run_for(secs(5));
    mesh.restart(1, NodeFault::Wipe);
    // From the moment at which the group is back, no answer may say that the pin is new or was never sent.
    while mesh.group(1, group).is_none() {
        mesh.run_for(secs(1) / 500);
    }
    for _ in 0..2000 {
        let answer = pin_by_key(&mut mesh, group);
        assert!(answer == Ok(id) || answer == Err(Error::Busy), "{answer:?}");
        mesh.run_for(secs(1) / 100);
    }
    assert_eq!(pin_by_key(&mut mesh, group), Ok(id));
}

/// Node 0 pins just after a heal, when its ledger names the other camp's pin, whose text has yet to come.
fn pin_beside_an_unseen_rival(seed: u64) -> Option<(Script, GroupId)> {
    let (mut mesh, group) = settled_on(Script::start_with(seed, 4, quick_link()), 4);
    (0..4).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    choose(&mut mesh, 0, group, &[0, 2]);
    pin(&mut mesh, 0, group, "old");
    mesh.partition([0..2, 2..4]);
    pin(&mut mesh, 2, group, "south");
    mesh.run_for(secs(30));
    mesh.heal();
    (0..60_000).find(|_| {
        mesh.run_for(ms(1));
        brief(&mesh, 0, group) != ["old"]
    })?;
    brief(&mesh, 0, group).is_empty().then_some(())?;
    pin(&mut mesh, 0, group, "north");
    Some((mesh, group))
}

#[test]
fn an_admins_pin_takes_down_no_rival_that_its_author_has_not_seen() {
    let (mut mesh, group) =
        (0..20).find_map(pin_beside_an_unseen_rival).expect("the ledger should come first");
    mesh.run_for(secs(60));
    check(&mesh, group, 0..4, &["north", "south"]);
    pin(&mut mesh, 0, group, "both");
    check(&mesh, group, 0..4, &["both"]);
}
