//! A call for help stays open at every member until someone closes it.

use test_case::test_case;
use tidewater_core::{
    GroupId, MessageId,
    api::{Content, Error, Extension, Location, OpenSos, Position, Sos, SosStep},
    codec,
};
use tidewater_drill::{
    NodeIndex,
    scenario::{LinkKeys, NodeFault},
    sim::Script,
};

use crate::{
    expiry::{GONE_S, KEEP_S, keep},
    handovers::{accepted, join, messages},
    reference_link, secs,
};

/// A place, `step` hundred metres to the north of another.
pub fn place(step: i32, accuracy_m: u32) -> Location {
    let position = Position { lat_e7: 112_440_000 + 9000 * step, lon_e7: 1_250_035_000 };
    Location { position, accuracy_m: Some(accuracy_m) }
}

pub fn raise(mesh: &mut Script, by: NodeIndex, groups: &[GroupId]) -> MessageId {
    let id = mesh.command(by, |node, now| node.raise_sos(now, groups, None));
    mesh.run_for(secs(2));
    id
}

pub fn locate(mesh: &mut Script, by: NodeIndex, location: Location) {
    mesh.command(by, |node, now| node.locate(now, location));
    mesh.run_for(secs(2));
}

pub fn respond(mesh: &mut Script, by: NodeIndex, id: MessageId) {
    mesh.command(by, |node, now| node.respond_to_sos(now, id));
    mesh.run_for(secs(2));
}

pub fn close(mesh: &mut Script, by: NodeIndex, id: MessageId) {
    mesh.command(by, |node, now| node.close_sos(now, id));
    mesh.run_for(secs(2));
}

pub fn open(mesh: &Script, at: NodeIndex, group: GroupId) -> Vec<OpenSos> {
    let (node, now) = mesh.node(at).unwrap();
    node.map(now, group).map(|it| it.sos).unwrap_or_default()
}

pub fn location_at(mesh: &Script, at: NodeIndex, group: GroupId) -> Option<Location> {
    open(mesh, at, group)[0].located.map(|it| it.location)
}

fn count(mesh: &Script, at: NodeIndex, group: GroupId, step: SosStep) -> usize {
    messages(mesh, at, group).iter().filter(|it| it.sos().is_some_and(|it| it.step == step)).count()
}

#[track_caller]
pub fn assert_closed(mesh: &Script, group: GroupId, nodes: std::ops::Range<NodeIndex>) {
    nodes.for_each(|it| assert_eq!(open(mesh, it, group), [], "at node {it}"));
}

pub fn ids(mesh: &Script, at: NodeIndex, group: GroupId) -> Vec<MessageId> {
    open(mesh, at, group).iter().map(|it| it.sos.id).collect()
}

pub fn lapsed(mesh: &Script, at: NodeIndex) -> Option<MessageId> {
    let (node, now) = mesh.node(at).unwrap();
    node.lapsed_sos(now).map(|it| it.1.id)
}

#[test]
fn it_goes_with_no_position_and_those_follow_at_a_pace_until_it_is_closed() {
    let (mut mesh, group) = accepted(3, 3);
    let id = raise(&mut mesh, 0, &[group]);
    assert_eq!(count(&mesh, 1, group, SosStep::Raise), 1);
    assert_eq!(location_at(&mesh, 1, group), None);
    // The first goes at once, as does a far better one. A move waits for its minute.
    for (given, shown) in [(0, 0), (1, 0), (2, 2), (3, 2)] {
        let accuracy_m = |step| if step < 2 { 500 } else { 10 };
        locate(&mut mesh, 0, place(given, accuracy_m(given)));
        assert_eq!(location_at(&mesh, 1, group), Some(place(shown, accuracy_m(shown))));
    }
    mesh.run_for(secs(60));
    locate(&mut mesh, 0, place(2, 10));
    assert!((64..70).contains(&open(&mesh, 1, group)[0].located.unwrap().age_s));
    locate(&mut mesh, 0, place(3, 10));
    assert_eq!(location_at(&mesh, 2, group), Some(place(3, 10)));

    respond(&mut mesh, 1, id);
    assert_eq!(open(&mesh, 0, group)[0].sos.responders, [mesh.person(1)]);
    close(&mut mesh, 2, id);
    assert_closed(&mesh, group, 0..3);
    mesh.run_for(secs(700));
    locate(&mut mesh, 0, place(9, 1));
    assert_eq!(count(&mesh, 1, group, SosStep::Locate), 3);
    assert_eq!(
        count(&mesh, 1, group, SosStep::Copy) + count(&mesh, 1, group, SosStep::CopyClosed),
        0
    );
    assert_eq!(mesh.call(1, |node, now| node.respond_to_sos(now, id)), Some(Err(Error::NoOpenSos)));
    assert_ne!(raise(&mut mesh, 0, &[group]), id);
}

#[test_case(NodeFault::Kill)]
#[test_case(NodeFault::Wipe)]
fn a_joiner_has_all_of_it_though_the_caller_is_gone_and_still_after_a(fault: NodeFault) {
    let (mut mesh, group) = accepted(5, 4);
    let id = raise(&mut mesh, 0, &[group]);
    locate(&mut mesh, 0, place(1, 10));
    respond(&mut mesh, 1, id);
    mesh.inflict(0, NodeFault::Kill);
    join(&mut mesh, 2, group, 4);
    let [given, first] = [4, 1].map(|it| open(&mesh, it, group).remove(0));
    assert_eq!((&given.sos, given.passed_on_by), (&first.sos, Some(mesh.person(2))));
    assert!(given.located.unwrap().age_s >= 30);
    mesh.restart(4, fault);
    mesh.run_for(secs(120));
    assert_eq!(open(&mesh, 4, group)[0].sos, first.sos);
    assert_eq!(count(&mesh, 1, group, SosStep::Copy), 1);
}

#[test]
fn whoever_was_out_or_across_a_split_when_it_was_closed_is_told() {
    let (mut mesh, group) = accepted(5, 4);
    let id = raise(&mut mesh, 0, &[group]);
    mesh.remove(1, group, 1);
    mesh.run_for(secs(10));
    mesh.partition([0..2, 2..5]);
    close(&mut mesh, 0, id);
    join(&mut mesh, 2, group, 4);
    assert_eq!(open(&mesh, 4, group).len(), 1);
    mesh.heal();
    mesh.run_for(secs(60));
    join(&mut mesh, 2, group, 1);
    assert_closed(&mesh, group, 0..5);
}

#[test]
fn a_call_that_crossed_its_callers_removal_does_not_swallow_their_next() {
    let (mut mesh, group) = accepted(4, 4);
    mesh.partition([0..3, 3..4]);
    mesh.remove(0, group, 3);
    mesh.run_for(secs(10));
    let old = raise(&mut mesh, 3, &[group]);
    mesh.heal();
    mesh.run_for(secs(60));
    join(&mut mesh, 0, group, 3);
    let shown =
        |at| Vec::from_iter(open(&mesh, at, group).iter().map(|it| (it.sos.id, it.is_unconfirmed)));
    (0..4).for_each(|at| assert_eq!(shown(at), [(old, false)]));
    let new = raise(&mut mesh, 3, &[group]);
    assert!(new != old && (0..4).all(|at| ids(&mesh, at, group) == [new]));
}

#[test]
fn a_closing_in_one_group_ends_it_in_the_callers_others() {
    let (mut mesh, north) = accepted(4, 2);
    let south = mesh.create_group([0, 2, 3]);
    [0, 2, 3].into_iter().for_each(|it| mesh.command(it, |node, now| node.accept(now, south)));
    let id = raise(&mut mesh, 0, &[north, south]);
    assert_eq!(open(&mesh, 3, south)[0].sos.id, id);
    close(&mut mesh, 1, id);
    mesh.run_for(secs(5));
    assert_closed(&mesh, south, 0..4);
    assert_eq!(count(&mesh, 3, south, SosStep::CloseElsewhere), 1);
}

#[test]
fn anothers_word_that_someone_has_called_does_not_have_them_followed() {
    let (mut mesh, group) = accepted(3, 3);
    let (caller, id) = (mesh.person(0), MessageId([7; _]));
    let sos = Sos {
        step: SosStep::Raise,
        caller,
        id,
        raised_at_unix_s: 0,
        sighting: None,
        responders: vec![],
        source: None,
    };
    let with = [Extension::Sos(sos)];
    mesh.command(1, |node, now| node.send_with(now, group, Content::default(), &with, None));
    mesh.run_for(secs(2));
    locate(&mut mesh, 0, place(1, 10));
    let shown = open(&mesh, 2, group).remove(0);
    assert_eq!((shown.located, shown.passed_on_by), (None, Some(mesh.person(1))));
}

#[test]
fn a_thiefs_closing_and_position_do_not_count() {
    let (mut mesh, group) = accepted(4, 4);
    let id = raise(&mut mesh, 0, &[group]);
    locate(&mut mesh, 0, place(1, 10));
    mesh.partition([0..2, 2..4]);
    mesh.remove_for_cause(0, group, 3);
    mesh.run_for(secs(60));
    close(&mut mesh, 3, id);
    assert_closed(&mesh, group, 2..4);
    mesh.heal();
    mesh.run_for(secs(120));
    (0..3).for_each(|it| assert_eq!(location_at(&mesh, it, group), Some(place(1, 10))));
}

#[test]
fn it_is_taken_while_other_messages_are_refused() {
    let (mut mesh, group) = accepted(3, 3);
    mesh.partition([0..1, 1..3]);
    let chat = || Content { text: "chat".into(), urgent: true, ..Content::default() };
    while mesh.call(0, |node, now| node.send(now, group, chat(), None)).unwrap().is_ok() {}
    raise(&mut mesh, 0, &[group]);
    mesh.heal();
    mesh.wait_for(secs(120), |mesh| !open(mesh, 1, group).is_empty());
}

#[test]
fn a_closing_outlasts_a_later_copy_and_then_nothing_is_left() {
    let (mut mesh, group) = accepted(5, 4);
    keep(&mut mesh, 0, group, Some(KEEP_S));
    let id = raise(&mut mesh, 0, &[group]);
    locate(&mut mesh, 0, place(1, 10));
    mesh.partition([0..2, 2..5]);
    close(&mut mesh, 0, id);
    mesh.run_for(secs(KEEP_S / 2));
    join(&mut mesh, 2, group, 4);
    mesh.heal();
    mesh.run_for(secs(60));
    for _ in 0..3 * GONE_S / 20 {
        assert_closed(&mesh, group, 0..5);
        mesh.run_for(secs(20));
    }
    for at in 0..5 {
        assert!(messages(&mesh, at, group).is_empty());
        let has = |bytes: &[u8], part: &[u8]| bytes.windows(part.len()).any(|it| it == part);
        let position = codec::encode(&place(1, 10).position);
        let mut rows = mesh.disk(at).rows().into_iter();
        assert!(!rows.any(|(key, row)| has(&key, &id.0) || has(&row, &position)), "at {at}");
    }
}

#[test]
fn a_closing_is_kept_for_as_long_as_what_it_closes() {
    let (mut mesh, group) = accepted(3, 3);
    let id = raise(&mut mesh, 0, &[group]);
    keep(&mut mesh, 0, group, Some(KEEP_S));
    mesh.partition([0..2, 2..3]);
    close(&mut mesh, 0, id);
    mesh.run_for(secs(3 * GONE_S));
    mesh.heal();
    mesh.run_for(secs(120));
    assert_closed(&mesh, group, 0..3);
    assert_eq!(count(&mesh, 2, group, SosStep::Close), 1);
}

#[test]
fn a_second_call_is_not_ended_by_a_closing_of_the_first_that_its_caller_has_not_heard() {
    let (mut mesh, group) = accepted(3, 3);
    let first = raise(&mut mesh, 0, &[group]);
    respond(&mut mesh, 1, first);
    mesh.partition([0..1, 1..3]);
    close(&mut mesh, 2, first);
    let second = mesh.command(0, |node, now| node.raise_sos(now, &[group], Some(place(5, 10))));
    assert_eq!(open(&mesh, 0, group)[0].sos.responders, []);
    mesh.heal();
    mesh.run_for(secs(60));
    for at in 0..3 {
        assert_eq!(ids(&mesh, at, group), [second]);
        let last = messages(&mesh, at, group).into_iter().find_map(|it| it.content.position);
        assert_eq!(last, Some(place(5, 10).position));
    }
}

#[test]
fn a_second_call_takes_the_firsts_place_and_has_its_position_until_there_is_another() {
    let (mut mesh, group) = accepted(3, 3);
    let first = raise(&mut mesh, 0, &[group]);
    locate(&mut mesh, 0, place(1, 10));
    mesh.run_for(secs(30));
    let second = raise(&mut mesh, 0, &[group]);
    assert!(second != first && ids(&mesh, 1, group) == [second]);
    let located = open(&mesh, 1, group)[0].located.unwrap();
    assert!(located.location == place(1, 10) && located.age_s >= 30);
    locate(&mut mesh, 0, place(2, 10));
    assert_eq!(location_at(&mesh, 1, group), Some(place(2, 10)));
    let logged = messages(&mesh, 1, group).into_iter().filter_map(|it| it.content.position);
    assert_eq!(Vec::from_iter(logged), [1, 2].map(|it| place(it, 10).position));
}

#[test]
fn it_goes_to_a_group_that_its_caller_joins_later_also_after_a_restart() {
    let (mut mesh, all) = accepted(4, 2);
    let id = raise(&mut mesh, 0, &[all]);
    locate(&mut mesh, 0, place(1, 10));
    mesh.restart(0, NodeFault::Kill);
    let [rescue, strangers] = [1, 3].map(|by| {
        let group = mesh.command(by, |node, now| node.create_group(now, "Rescue"));
        _ = [2, 0].map(|whom| mesh.add(by, group, whom));
        group
    });
    mesh.run_for(secs(60));
    assert_eq!(ids(&mesh, 2, rescue), [id]);
    assert_eq!(location_at(&mesh, 2, rescue), Some(place(1, 10)));
    assert_eq!(count(&mesh, 2, rescue, SosStep::Raise), 1);
    assert!(mesh.group(0, strangers).unwrap().is_request);
    assert_eq!(ids(&mesh, 3, strangers), []);
}

#[test]
fn it_goes_to_a_group_that_comes_back_after_a_lost_disk() {
    let (mut mesh, all) = accepted(3, 2);
    let boats = mesh.create_group([0, 2]);
    [0, 2].into_iter().for_each(|it| mesh.command(it, |node, now| node.accept(now, boats)));
    mesh.run_for(secs(120));
    mesh.partition([0..2, 2..3]);
    mesh.restart(0, NodeFault::Wipe);
    mesh.wait_for(secs(300), |mesh| mesh.roster(0, all).contains(0));
    mesh.command(0, |node, now| node.accept(now, all));
    let id = raise(&mut mesh, 0, &[all]);
    mesh.heal();
    mesh.wait_for(secs(300), |mesh| mesh.roster(0, boats).contains(0));
    mesh.wait_for(secs(300), |mesh| ids(mesh, 2, boats) == [id]);
}

#[test]
fn a_call_in_a_backup_does_not_ring_a_later_group() {
    let (mut mesh, all) = accepted(3, 2);
    let id = raise(&mut mesh, 0, &[all]);
    mesh.inflict(0, NodeFault::Backup);
    close(&mut mesh, 1, id);
    let later = mesh.create_group([0, 2]);
    [0, 2].into_iter().for_each(|it| mesh.command(it, |node, now| node.accept(now, later)));
    mesh.run_for(secs(120));
    mesh.partition([[0, 2], [1, 1]]);
    mesh.restart(0, NodeFault::Restore);
    mesh.wait_for(secs(300), |mesh| mesh.roster(0, later).contains(0));
    mesh.command(0, |node, now| node.accept(now, later));
    mesh.run_for(secs(30));
    mesh.heal();
    mesh.run_for(secs(120));
    assert_eq!((count(&mesh, 2, later, SosStep::Raise), lapsed(&mesh, 0)), (0, None));
}

#[test_case(true; "its caller is removed")]
#[test_case(false; "it waits in a backup")]
fn a_call_that_nobody_has_heard_stays_with_its_caller_when(is_removed: bool) {
    let (mut mesh, group) = accepted(3, 3);
    mesh.partition([0..2, 2..3]);
    if is_removed {
        mesh.remove(0, group, 2);
    } else {
        mesh.restart(2, NodeFault::Kill);
    }
    mesh.run_for(secs(10));
    let id = raise(&mut mesh, 2, &[group]);
    assert_eq!(lapsed(&mesh, 2), None);
    if !is_removed {
        mesh.inflict(2, NodeFault::Backup);
        mesh.restart(2, NodeFault::Restore);
    }
    mesh.heal();
    mesh.run_for(secs(120));
    assert_closed(&mesh, group, 2..3);
    let doubts = |at| Vec::from_iter(open(&mesh, at, group).iter().map(|it| it.is_unconfirmed));
    (0..2).for_each(|at| assert_eq!(doubts(at), Vec::from_iter(is_removed.then_some(true))));
    mesh.restart(2, NodeFault::Kill);
    assert_eq!(lapsed(&mesh, 2), Some(id));
    close(&mut mesh, 2, id);
    assert_eq!(lapsed(&mesh, 2), None);
}

#[test]
fn it_has_not_reached_someone_to_whom_the_group_is_a_request_until_they_accept() {
    let (mut mesh, _) = accepted(2, 1);
    let group = mesh.command(0, |node, now| node.create_group(now, "River"));
    mesh.add(0, group, 1);
    mesh.run_for(secs(30));
    assert!(mesh.group(1, group).unwrap().is_request);
    raise(&mut mesh, 0, &[group]);
    let message = open(&mesh, 0, group)[0].message.unwrap();
    let reached = |mesh: &mut Script| {
        mesh.run_for(secs(120));
        mesh.command(0, |node, now| node.note_reached(now, group, message))
    };
    assert_eq!(reached(&mut mesh), []);
    mesh.command(1, |node, now| node.accept(now, group));
    assert_eq!(reached(&mut mesh), [mesh.person(1)]);
}

#[test_case(false)]
#[test_case(true; "its caller was off meanwhile")]
fn it_has_reached_a_later_joiner_and_stays_so(was_off: bool) {
    let (mut mesh, group) = accepted(4, 3);
    raise(&mut mesh, 0, &[group]);
    let message = open(&mesh, 0, group)[0].message.unwrap();
    let has_reached = |mesh: &mut Script| {
        let joiner = mesh.person(3);
        let mut look = || {
            mesh.run_for(secs(10));
            mesh.command(0, |node, now| node.note_reached(now, group, message))
        };
        [look(), look(), look()][2].contains(&joiner)
    };
    assert!(!has_reached(&mut mesh));
    was_off.then(|| mesh.inflict(0, NodeFault::Kill));
    join(&mut mesh, 1, group, 3);
    was_off.then(|| mesh.inflict(0, NodeFault::Start));
    assert!(has_reached(&mut mesh), "the joiner is left out");
    mesh.inflict(3, NodeFault::Kill);
    locate(&mut mesh, 0, place(1, 10));
    assert!(has_reached(&mut mesh));
}

#[test]
fn it_passes_its_callers_own_backlog_on_a_thin_link() {
    let (mut mesh, group) = accepted(3, 3);
    mesh.set_link(LinkKeys { node_kbit_s: Some(64.0), ..reference_link() });
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..100 {
        mesh.send(0, group, &String::from_iter((0..4000).map(|_| rng.alphanumeric())));
    }
    mesh.run_for(secs(5));
    raise(&mut mesh, 0, &[group]);
    mesh.wait_for(secs(20), |mesh| (1..3).all(|it| !open(mesh, it, group).is_empty()));
    assert!((1..3).all(|it| mesh.inbox(it, group).len() < 50), "the backlog was through");
}
