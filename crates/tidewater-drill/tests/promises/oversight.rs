//! An order outlives its sender's shift: admins and reliefs see its answers, and can call it off.

use tidewater_core::{
    GroupId, MessageId, PersonId,
    api::{CallOff, Error, Extension, FateState, RollCall, Version},
    organisation::notice::Enrolment,
};
use tidewater_drill::{
    NodeIndex,
    scenario::NodeSet,
    sim::{Hardware, Script},
};

use crate::{
    admins::choose,
    expiry::{GONE_S, KEEP_S, keep},
    handovers::{accepted, join, pass_on, revise, say, share},
    marks::marked,
    present::to_everyone,
    quick_link, secs, settled_on,
    shared_questions::{ACCUSED, held, let_stay},
};

/// One order, of node 1's.
struct Shift {
    mesh: Script,
    group: GroupId,
    id: MessageId,
}

impl Shift {
    /// Node 0 is the admin of five members, and there are two more nodes.
    fn begin() -> Shift {
        let (mut mesh, group) = accepted(7, 5);
        choose(&mut mesh, 0, group, &[0]);
        Shift::on(mesh, group)
    }

    fn on(mut mesh: Script, group: GroupId) -> Shift {
        let id = give(&mut mesh, 1, group);
        Shift { mesh, group, id }
    }

    fn acknowledge(&mut self, by: NodeIndex) {
        let Shift { group, id, .. } = *self;
        self.mesh.command(by, |node, now| node.acknowledge(now, group, id));
        self.mesh.run_for(secs(5));
    }

    fn look(&mut self, by: NodeIndex) -> Result<RollCall, Error> {
        look(&mut self.mesh, by, self.group, self.id)
    }

    fn call_off(&mut self, by: NodeIndex) -> Result<MessageId, Error> {
        let order = (self.group, self.id);
        let sent = self.mesh.call(by, |node, now| node.call_off(now, order, "off".into(), None));
        self.mesh.run_for(secs(10));
        sent.unwrap()
    }

    fn remove(&mut self, by: NodeIndex, whom: NodeIndex) {
        let (group, person) = (self.group, self.mesh.person(whom));
        self.mesh.command(by, |node, now| node.remove(now, group, person));
        self.mesh.run_for(secs(30));
    }

    fn fate(&self, at: NodeIndex) -> Option<FateState> {
        let Shift { group, id, .. } = *self;
        let version = Version { group, sender: self.mesh.person(1), original: id, id };
        self.mesh.node(at).unwrap().0.fate(version).map(|it| it.state)
    }

    fn people<const N: usize>(&self, nodes: [NodeIndex; N]) -> Vec<PersonId> {
        let mut people = nodes.map(|it| self.mesh.person(it));
        people.sort();
        people.to_vec()
    }
}

fn give(mesh: &mut Script, by: NodeIndex, group: GroupId) -> MessageId {
    let order = to_everyone("leave the valley");
    let id = mesh.command(by, |node, now| node.send_with(now, group, order, &[], None));
    mesh.run_for(secs(10));
    id
}

/// The roll call, once it has been on the screen for a while.
pub fn look(
    mesh: &mut Script,
    by: NodeIndex,
    group: GroupId,
    id: MessageId,
) -> Result<RollCall, Error> {
    for _ in 0..10 {
        mesh.call(by, |node, now| node.oversee(now, (group, id), true)).unwrap()?;
        mesh.run_for(secs(1));
    }
    mesh.call(by, |node, now| node.oversee(now, (group, id), false)).unwrap()
}

const OFF: Option<FateState> = Some(FateState::Withdrawn);

#[test]
fn an_admin_sees_the_answers_that_only_a_sender_who_has_left_was_given_and_calls_the_order_off() {
    let mut it = Shift::begin();
    [2, 3].into_iter().for_each(|by| it.acknowledge(by));
    it.remove(1, 1);
    assert_eq!(it.look(2), Err(Error::UnknownMessage));
    assert_eq!(it.call_off(2), Err(Error::NotAnAdmin));
    let call = it.look(0).unwrap();
    assert_eq!((call.acknowledged, call.awaited), (it.people([2, 3]), it.people([0, 4])));
    assert!(call.missing.is_empty() && call.gone.is_empty());

    it.call_off(0).unwrap();
    assert_eq!([0, 2, 3, 4].map(|at| it.fate(at)), [OFF; 4]);
    assert_eq!(it.call_off(0), Err(Error::Superseded));
    let Shift { group, id, .. } = it;
    assert_eq!(
        it.mesh.call(4, |node, now| node.acknowledge(now, group, id)),
        Some(Err(Error::Superseded))
    );
    // Its sender could not read that.
    join(&mut it.mesh, 0, group, 1);
    assert_eq!(it.fate(1), OFF);
}

#[test]
fn a_relief_oversees_what_its_sender_has_handed_them_and_no_other_order() {
    let mut it = Shift::begin();
    let group = it.group;
    it.acknowledge(2);
    [5, 6].into_iter().for_each(|whom| join(&mut it.mesh, 0, group, whom));
    share(&mut it.mesh, 1, group, 5);
    share(&mut it.mesh, 2, group, 6);
    let later = give(&mut it.mesh, 1, group);
    it.remove(1, 1);
    assert_eq!(look(&mut it.mesh, 5, group, later), Err(Error::UnknownMessage));
    assert_eq!((it.look(6), it.call_off(6)), (Err(Error::UnknownMessage), Err(Error::NotAnAdmin)));

    let call = it.look(5).unwrap();
    assert_eq!((call.acknowledged, call.awaited), (it.people([2]), it.people([0, 3, 4])));
    assert!(call.missing.is_empty() && call.left_out.len() == 2);
    it.call_off(5).unwrap();
    assert_eq!([0, 2, 3, 4, 5, 6].map(|at| it.fate(at)), [OFF; 6]);
}

/// Node 5 is the relief of the order's sender, and node 6, who joins later still, is its relief.
fn hand_over_twice(it: &mut Shift, between: u64) {
    join(&mut it.mesh, 0, it.group, 5);
    let first = share(&mut it.mesh, 1, it.group, 5);
    it.mesh.run_for(secs(between));
    join(&mut it.mesh, 0, it.group, 6);
    pass_on(&mut it.mesh, (5, 6), it.group, first);
}

#[test]
fn the_third_shift_oversees_an_order_although_it_cannot_read_the_first_handover() {
    let mut it = Shift::begin();
    it.acknowledge(2);
    hand_over_twice(&mut it, 0);
    [1, 5].into_iter().for_each(|node| it.remove(node, node));
    assert_eq!(it.look(6).map(|it| it.acknowledged), Ok(it.people([2])));
    it.call_off(6).unwrap();
    assert_eq!([0, 2, 3, 4, 6].map(|at| it.fate(at)), [OFF; 5]);
}

#[test]
fn the_third_shift_is_believed_after_the_first_handover_has_expired() {
    let mut it = Shift::begin();
    keep(&mut it.mesh, 0, it.group, Some(3600));
    hand_over_twice(&mut it, 2400);
    let group = it.group;
    it.mesh.wait_for(secs(3600), |mesh| mesh.node(5).unwrap().0.handed_orders(group).is_empty());
    it.mesh.run_for(secs(60));
    it.call_off(6).unwrap();
    assert_eq!([0, 1, 2, 6].map(|at| it.fate(at)), [OFF; 4]);
}

#[test]
fn someone_who_was_only_shown_an_order_makes_nobody_its_overseer() {
    let mut it = Shift::begin();
    join(&mut it.mesh, 0, it.group, 5);
    let first = share(&mut it.mesh, 2, it.group, 5);
    join(&mut it.mesh, 0, it.group, 6);
    pass_on(&mut it.mesh, (5, 6), it.group, first);
    assert_eq!(it.mesh.node(6).unwrap().0.handed_orders(it.group).len(), 1);
    assert_eq!((it.look(6), it.call_off(6)), (Err(Error::UnknownMessage), Err(Error::NotAnAdmin)));
}

#[test]
fn a_member_who_was_held_is_no_relief_for_being_handed_what_they_missed() {
    let (mut mesh, group) = held(Script::start(6), 6);
    mesh.command(ACCUSED, |node, now| node.accept(now, group));
    let id = give(&mut mesh, 4, group);
    let_stay(&mut mesh, 5, group, ACCUSED);
    mesh.run_for(secs(30));
    assert_eq!(mesh.node(ACCUSED).unwrap().0.handed_orders(group).len(), 1);
    let mut it = Shift { mesh, group, id };
    assert_eq!(it.call_off(ACCUSED), Err(Error::NotAnAdmin));
    assert_eq!(it.look(ACCUSED), Err(Error::UnknownMessage));

    // Nor do the others take the word of a device that goes past that refusal.
    let sender = it.mesh.person(4);
    say(&mut it.mesh, ACCUSED, group, "off", &[Extension::CallOff(CallOff { of: id, sender })]);
    let fate = it.mesh.node(5).unwrap().0.fate(Version { group, sender, original: id, id });
    assert_eq!(fate.map(|it| it.state), Some(FateState::Unknown));
}

#[test]
fn a_thiefs_handover_makes_no_relief_even_for_those_who_had_taken_it() {
    let mut it = Shift::begin();
    it.mesh.partition([0..1, 1..7]);
    it.mesh.remove_for_cause(0, it.group, 1);
    it.mesh.run_for(secs(60));
    share(&mut it.mesh, 1, it.group, 2);
    assert!(it.look(2).is_ok());
    it.mesh.heal();
    it.mesh.run_for(secs(120));
    assert_eq!(it.call_off(2), Err(Error::NotAnAdmin));
}

#[test]
fn an_order_stays_off_when_the_handover_that_made_the_relief_has_expired() {
    let mut it = Shift::begin();
    let group = it.group;
    keep(&mut it.mesh, 0, group, Some(KEEP_S));
    join(&mut it.mesh, 0, group, 5);
    share(&mut it.mesh, 1, group, 5);
    assert_eq!(it.look(5).unwrap().reached.len(), 4);
    it.call_off(5).unwrap();
    it.mesh.run_for(secs(GONE_S));
    assert!(it.mesh.node(5).unwrap().0.handed_orders(group).is_empty());
    assert_eq!([0, 1, 2].map(|at| it.fate(at)), [OFF; 3]);
}

#[test_case::test_case(None)]
#[test_case::test_case(Some(4))]
fn an_order_is_off_for_someone_who_hears_of_that_after_its_caller_has_left(
    summary_period: Option<usize>,
) {
    let layout = tidewater_drill::link::Layout::flat(1, 7, quick_link());
    let hardware = Hardware { summary_period, ..Hardware::FAST };
    let (mut mesh, group) = settled_on(Script::start_on(layout, hardware), 5);
    (0..5).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    choose(&mut mesh, 0, group, &[0, 2]);
    let mut it = Shift::on(mesh, group);
    it.mesh.partition([
        (0..4).chain(5..7).collect(),
        (4..5).collect::<tidewater_drill::scenario::NodeSet>(),
    ]);
    it.call_off(2).unwrap();
    it.remove(2, 2);
    choose(&mut it.mesh, 0, group, &[0]);
    it.mesh.heal();
    for _ in 0..8 {
        join(&mut it.mesh, 0, group, 5);
        it.remove(0, 5);
    }
    assert_eq!([0, 1, 3, 4].map(|at| it.fate(at)), [OFF; 4]);
}

#[test]
fn a_volunteers_tampered_device_ends_no_order() {
    let mut it = Shift::begin();
    let end = Extension::CallOff(CallOff { of: it.id, sender: it.mesh.person(1) });
    say(&mut it.mesh, 2, it.group, "off", &[end]);
    assert_eq!([0, 1, 3].map(|at| it.fate(at)), [Some(FateState::Unknown); 3]);
    it.acknowledge(3);
}

#[test]
fn what_the_thief_of_an_admins_device_calls_off_after_its_removal_stands_again() {
    let (mut mesh, group) = accepted(5, 5);
    choose(&mut mesh, 0, group, &[0, 2]);
    let mut it = Shift::on(mesh, group);
    it.mesh.partition([[0, 1, 3], [2, 4, 4]].map(tidewater_drill::scenario::NodeSet::from_iter));
    let thief = it.mesh.person(2);
    it.mesh.command(0, |node, now| node.remove_for_cause(now, group, thief));
    it.mesh.run_for(secs(60));
    it.call_off(2).unwrap();
    assert_eq!(it.fate(4), OFF);
    it.mesh.heal();
    it.mesh.run_for(secs(120));
    assert_eq!(marked(&it.mesh, 4, group), ["off"]);
    assert_eq!([0, 1, 3, 4].map(|at| it.fate(at)), [None; 4]);
}

#[test]
fn no_order_asks_a_box() {
    let mut mesh = Script::start_with(1, 4, quick_link());
    mesh.enrol(0..3, 0..1);
    let certificate =
        Script::organisation().certify(mesh.person(3), ("North", "Box"), false).unwrap();
    mesh.enrol_with(3, &Enrolment { certificate, colleagues: Vec::new() }.to_text());
    let (mut mesh, group) = settled_on(mesh, 4);
    choose(&mut mesh, 0, group, &[0, 3]);
    let mut it = Shift::on(mesh, group);
    assert!(!it.mesh.node(3).unwrap().0.awaits_answer(group, it.id));
    [0, 2].into_iter().for_each(|by| it.acknowledge(by));
    for at in [0, 1, 3] {
        let call = it.look(at).unwrap();
        assert_eq!(
            (call.acknowledged, call.awaited, call.reached.len()),
            (it.people([0, 2]), vec![], 3)
        );
    }
}

#[test]
fn a_call_off_ends_a_correction_that_has_crossed_it_also_for_someone_who_was_out() {
    let mut it = Shift::begin();
    let (group, original, sender) = (it.group, it.id, it.mesh.person(1));
    it.mesh.partition(
        [&[0, 2, 3, 5, 6][..], &[1, 4]].map(|it| it.iter().copied().collect::<NodeSet>()),
    );
    let (text, with) = (to_everyone("leave it by noon"), revise(original, false));
    let id = it.mesh.command(1, |node, now| node.send_with(now, group, text, &with, None));
    it.remove(0, 4);
    it.call_off(0).unwrap();
    it.mesh.heal();
    it.mesh.run_for(secs(60));
    join(&mut it.mesh, 0, group, 4);
    for at in 0..5 {
        let node = it.mesh.node(at).unwrap().0;
        let fate = node.fate(Version { group, sender, original, id });
        assert_eq!(
            (fate.map(|it| it.state), node.awaits_answer(group, id)),
            (OFF, false),
            "at {at}"
        );
    }
}

#[test]
fn an_order_has_not_reached_a_later_joiner_who_has_deleted_the_group() {
    let mut it = Shift::begin();
    let group = it.group;
    join(&mut it.mesh, 0, group, 5);
    let second = give(&mut it.mesh, 1, group);
    it.remove(0, 5);
    it.mesh.command(5, |node, now| node.delete(now, group));
    it.mesh.run_for(secs(5));
    join(&mut it.mesh, 0, group, 5);
    it.look(1).unwrap();
    look(&mut it.mesh, 1, group, second).unwrap();
    let call = it.look(1).unwrap();
    assert_eq!((call.left_out, call.reached), (it.people([5]), it.people([0, 2, 3, 4])));
}
