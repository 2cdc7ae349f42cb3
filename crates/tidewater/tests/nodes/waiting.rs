//! The waiting list and the other side of a split, from the command line.

use crate::harness::{Node, eventually, fails_saying, tidewater};

/// Boat invites a guest while Base, which has removed it with these flags, is off.
fn overturned(flags: &[&str]) -> ([Node; 4], tidewater_core::GroupId) {
    let [mut base, mut boat, mut medic, guest] = [(); 4].map(|()| Node::start());
    let group = base.found(&[&boat, &medic]);
    let inviter = boat.me().id.to_string();
    _ = [&mut boat, &mut medic].map(Node::stop);
    base.cli(&[&["group", "remove", "ops", &inviter], flags].concat());
    eventually("Boat is out", || base.group(group).unwrap().members.len() == 2);
    base.stop();

    _ = [&mut boat, &mut medic].map(Node::start_again);
    boat.cli(&["group", "add", &group.to_string(), &guest.me().card]);
    eventually("Medic has the guest", || medic.group(group).unwrap().members.len() == 4);
    base.start_again();
    eventually("Base has heard", || base.group(group).unwrap().former.len() == 2);
    ([base, boat, medic, guest], group)
}

#[test]
fn a_guest_whose_inviter_was_removed_meanwhile_is_named_and_let_in() {
    let ([base, _boat, _medic, guest], group) = overturned(&[]);
    assert_eq!(base.group(group).unwrap().waiting_list, [guest.me().id]);
    assert!(base.cli(&["group", "show", "ops"]).contains("`group let-in`"));
    assert!(base.cli(&["group", "let-in", "ops"]).starts_with("Let in "));
    eventually("the guest is in", || base.group(group).unwrap().members.len() == 3);
    guest.await_membership(group);
}

#[test]
fn after_a_removal_for_cause_there_is_nobody_to_let_in() {
    let ([base, ..], group) = overturned(&["--for-cause"]);
    assert_eq!(base.group(group).unwrap().waiting_list, []);
    fails_saying(tidewater(&base.data).args(["group", "let-in", "ops"]), "nobody waits");
}

#[test]
fn a_report_that_the_inviter_is_lost_takes_their_guest_off_every_members_list() {
    let ([base, boat, medic, _guest], group) = overturned(&[]);
    eventually("Medic offers the guest", || medic.group(group).unwrap().waiting_list.len() == 1);
    base.cli(&["lost", &boat.me().id.to_string()]);
    fails_saying(tidewater(&base.data).args(["group", "let-in", "ops"]), "nobody waits");
    eventually("Medic offers nobody", || medic.group(group).unwrap().waiting_list.is_empty());
}

/// Base and Boat remove each other, each while the other is off. Returns the code of Base's question.
fn crossed() -> ([Node; 3], tidewater_core::GroupId, String) {
    let [mut base, mut boat, mut medic] = [(); 3].map(|()| Node::start());
    let group = base.found(&[&boat, &medic]);
    let [base_id, boat_id, medic_id] = [&base, &boat, &medic].map(|it| it.me().id.to_string());
    _ = [&mut boat, &mut medic].map(Node::stop);
    [boat_id, medic_id].iter().for_each(|it| _ = base.cli(&["group", "remove", "ops", it]));
    eventually("Base is alone", || base.group(group).unwrap().members.len() == 1);
    base.stop();

    _ = [&mut boat, &mut medic].map(Node::start_again);
    boat.cli(&["group", "remove", &group.to_string(), &base_id]);
    eventually("Medic has heard", || medic.group(group).unwrap().members.len() == 2);
    base.start_again();
    eventually("Base is asked", || base.group(group).unwrap().other_side.is_some());
    let shown = base.cli(&["group", "show", "ops"]);
    let command = shown.split('`').find(|it| it.starts_with("group unite")).expect(&shown);
    ([base, boat, medic], group, command.rsplit(' ').next().unwrap().to_owned())
}

#[test]
fn the_other_sides_removal_is_taken_only_with_the_code_of_the_question() {
    let ([base, ..], group, code) = crossed();
    fails_saying(tidewater(&base.data).args(["group", "unite", "ops", "00"]), "no question has");
    base.cli(&["group", "unite", "ops", &code]);
    assert_eq!(base.group(group).unwrap().members, []);
}

#[test]
fn the_other_side_is_shut_out_from_the_command_line() {
    let ([base, ..], group, code) = crossed();
    assert!(base.cli(&["group", "shut-out", "ops", &code]).starts_with("Members: "));
    let view = base.group(group).unwrap();
    assert_eq!((view.members.len(), view.other_side), (1, None));
}

/// Base removes three members, and is itself removed for cause by Boat, who has not heard, and invites it again.
#[test]
fn all_the_removals_that_have_fallen_take_one_answer() {
    let [mut base, mut boat, mut a, mut b, mut c] = [(); 5].map(|()| Node::start());
    let group = base.found(&[&boat, &a, &b, &c]);
    let ([me, boat_id], card) = ([&base, &boat].map(|it| it.me().id.to_string()), base.me().card);
    let people = [&a, &b, &c].map(|it| it.me().id.to_string());
    _ = [&mut boat, &mut a, &mut b, &mut c].map(Node::stop);
    people.iter().for_each(|it| _ = base.cli(&["group", "remove", "ops", it]));
    eventually("the three are out", || base.group(group).unwrap().members.len() == 2);
    base.stop();

    _ = [&mut boat, &mut a, &mut b, &mut c].map(Node::start_again);
    boat.cli(&["group", "remove", &group.to_string(), &me, "--for-cause"]);
    eventually("Base is removed", || boat.group(group).unwrap().members.len() == 4);
    base.start_again();
    eventually("its removals have fallen", || base.group(group).unwrap().members.len() == 4);
    boat.cli(&["group", "add", &group.to_string(), &card]);
    base.await_membership(group);
    let withdraw = ["group", "withdraw", "ops", "--remove"];
    fails_saying(tidewater(&base.data).args(withdraw).arg(boat_id), "no open question");
    assert_eq!(base.group(group).unwrap().questions.len(), 3);

    base.cli(&[&withdraw[..], &[&people[0]]].concat());
    eventually("one is out", || base.group(group).unwrap().members.len() == 4);
    let view = base.group(group).unwrap();
    assert_eq!((view.questions, view.former[0].id), (vec![], a.me().id));
}
