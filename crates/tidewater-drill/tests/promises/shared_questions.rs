//! A question about a member binds the whole group, joiners and wiped members too, and one answer ends it for all.
//!
//! `QUESTION_SEEDS=24..500` runs more of the stories that are drawn at random.

use fastrand::Rng;
use test_case::test_matrix;
use tidewater_core::{GroupId, api::Standing, forensics, ledger::update::Action};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{
    admins::choose,
    handovers::{self, revise, say},
    has, reference_link, save, secs, settled, settled_on,
};

/// The member whom the other side removes. Nodes 1 and 2 are that side, and node 0 removes them.
pub const ACCUSED: NodeIndex = 3;

/// The two sides remove people and meet again. If that is `for_cause`, the removal of `whom` falls.
fn split(mesh: &mut Script, group: GroupId, whom: &[NodeIndex], for_cause: bool) {
    let ours = NodeSet::from_iter([0].into_iter().chain(3..mesh.nodes()));
    mesh.partition([ours, (1..3).into()]);
    let remove = if for_cause { Script::remove_for_cause } else { Script::remove };
    (1..3).for_each(|it| _ = remove(mesh, 0, group, it));
    whom.iter().for_each(|&it| _ = mesh.remove(1, group, it));
    mesh.run_for(secs(10));
    mesh.heal();
    mesh.run_for(secs(20));
}

fn is_asked(mesh: &Script, node: NodeIndex, group: GroupId, whom: NodeIndex) -> bool {
    mesh.group(node, group).unwrap().questions.contains(&mesh.person(whom))
}

pub fn let_stay(mesh: &mut Script, by: NodeIndex, group: GroupId, whom: NodeIndex) {
    let person = mesh.person(whom);
    mesh.command(by, |node, now| node.withdraw(now, group, person));
}

fn rename_often(mesh: &mut Script, by: NodeIndex, group: GroupId) {
    for count in 0..12 {
        mesh.command(by, |node, now| node.rename(now, group, &format!("{by}: {count}")));
        mesh.run_for(secs(1));
    }
}

/// The texts that a node has been handed, sorted.
pub fn handed(mesh: &mut Script, node: NodeIndex, group: GroupId) -> Vec<String> {
    let given = mesh.node(node).unwrap().0.handovers_given(group);
    let quotes = given.into_iter().flat_map(|it| handovers::read(mesh, node, group, it));
    let mut texts = Vec::from_iter(quotes.map(|it| it.message.content.text));
    texts.sort();
    texts
}

/// How many of the updates in node 0's ledger are so.
fn count(mesh: &Script, group: GroupId, is_so: fn(&Action) -> bool) -> usize {
    forensics::ledger(mesh.disk(0), group).updates().filter(|it| is_so(&it.action)).count()
}

#[test]
fn talk_goes_on_without_whom_the_other_side_has_removed_and_one_no_brings_them_back() {
    let (mut mesh, group) = settled(6, 6);
    split(&mut mesh, group, &[ACCUSED], false);
    assert_eq!(mesh.standing(ACCUSED, group), Some(Standing::Member), "nothing has waited yet");
    mesh.send(4, group, "meanwhile");
    mesh.wait_for(secs(10), |mesh| has(mesh, 5, group, "meanwhile"));
    let view = mesh.group(5, group).unwrap();
    assert_eq!((view.waiting_list, view.waiting_singly), (vec![], vec![mesh.person(ACCUSED)]));

    mesh.command(5, |node, now| node.shut_out(now, group, view.other_side.unwrap().id));
    mesh.converge(group, [0, 3, 4, 5]);
    mesh.send(0, group, "after");
    mesh.wait_for(secs(10), |mesh| has(mesh, ACCUSED, group, "after"));
    mesh.run_for(secs(10));
    assert_eq!(handed(&mut mesh, ACCUSED, group), ["meanwhile"]);
}

/// Node 4 has written, so the accused is held. The other side is gone.
pub fn held(mesh: Script, members: NodeIndex) -> (Script, GroupId) {
    let (mut mesh, group) = settled_on(mesh, members);
    split(&mut mesh, group, &[ACCUSED], false);
    (1..3).for_each(|it| mesh.inflict(it, NodeFault::Destroy));
    save(&mut mesh, 4, group, "meanwhile");
    mesh.wait_for(secs(10), |mesh| mesh.standing(ACCUSED, group) == Some(Standing::Out));
    (mesh, group)
}

#[test]
fn whoever_is_let_back_gets_what_still_holds_and_nothing_from_before_their_join() {
    let (mut mesh, group) = settled(7, 3);
    save(&mut mesh, 0, group, "before the join");
    (3..7).for_each(|it| handovers::join(&mut mesh, 0, group, it));
    split(&mut mesh, group, &[ACCUSED], false);
    let [slip, wrong, _] =
        ["a slip", "gate 4", "all well"].map(|it| say(&mut mesh, 0, group, it, &[]));
    say(&mut mesh, 0, group, "", &revise(slip, true));
    say(&mut mesh, 0, group, "gate 9", &revise(wrong, false));
    let_stay(&mut mesh, 5, group, ACCUSED);
    mesh.run_for(secs(30));
    assert_eq!(handed(&mut mesh, ACCUSED, group), ["all well", "gate 9"]);
}

#[test]
fn a_sender_who_is_cut_off_at_the_answer_hands_over_later_and_behind_summaries() {
    let (mut mesh, group) = held(Script::start_summarising(7, 2), 7);
    mesh.partition([NodeSet::from_iter([0, 1, 2, 3, 5, 6]), [4].into()]);
    let_stay(&mut mesh, 5, group, ACCUSED);
    (0..300)
        .for_each(|it| _ = (mesh.send(4, group, &format!("{it:03}")), mesh.run_for(secs(1) / 10)));
    rename_often(&mut mesh, 0, group);
    mesh.inflict(4, NodeFault::Kill);
    mesh.heal();
    mesh.inflict(4, NodeFault::Start);
    mesh.run_for(secs(60));
    let all = (0..300).map(|it| format!("{it:03}")).chain(["meanwhile".into()]);
    assert_eq!(handed(&mut mesh, ACCUSED, group), Vec::from_iter(all));
}

#[test_matrix([NodeFault::Kill, NodeFault::Wipe, NodeFault::Restore], [false, true])]
fn it_is_handed_over_once_whatever_becomes_of_its_senders_disk(fault: NodeFault, is_before: bool) {
    let (mut mesh, group) = held(Script::start(7), 7);
    mesh.inflict(4, NodeFault::Backup);
    is_before.then(|| (mesh.restart(4, fault), mesh.run_for(secs(30))));
    let_stay(&mut mesh, 5, group, ACCUSED);
    mesh.run_for(secs(30));
    (!is_before).then(|| (mesh.restart(4, fault), mesh.run_for(secs(30))));
    mesh.command(4, |node, now| node.pass_over_all(now, group));
    mesh.run_for(secs(30));
    assert_eq!(handed(&mut mesh, ACCUSED, group), ["meanwhile"]);
}

#[test]
fn it_is_handed_over_for_no_longer_than_messages_are_kept() {
    let (mut mesh, group) = held(Script::start(7), 7);
    crate::expiry::keep(&mut mesh, 0, group, Some(crate::expiry::KEEP_S));
    save(&mut mesh, 4, group, "brief");
    let_stay(&mut mesh, 5, group, ACCUSED);
    mesh.run_for(secs(15));
    assert_eq!(handed(&mut mesh, ACCUSED, group), ["brief", "meanwhile"]);
    mesh.run_for(secs(2 * crate::expiry::GONE_S));
    assert_eq!(handed(&mut mesh, ACCUSED, group), [""; 0]);
}

/// Node 4 removes the accused out of reach of node 5, who lets them stay.
#[test]
fn a_sender_who_has_removed_them_hands_over_nothing_even_once_they_are_invited_again() {
    let (mut mesh, group) = held(Script::start(7), 7);
    mesh.partition([NodeSet::from_iter([0, 1, 2, 3, 5, 6]), [4].into()]);
    mesh.remove(4, group, ACCUSED);
    mesh.send(4, group, "secret");
    let_stay(&mut mesh, 5, group, ACCUSED);
    mesh.run_for(secs(30));
    mesh.heal();
    mesh.run_for(secs(30));
    handovers::join(&mut mesh, 0, group, ACCUSED);
    assert_eq!(handed(&mut mesh, ACCUSED, group), [""; 0]);
}

#[test]
fn a_guest_who_is_let_in_after_the_other_sides_removal_of_their_host_is_handed_nothing() {
    let (mut mesh, group) = settled(9, 8);
    mesh.partition([NodeSet::from_iter([0].into_iter().chain(3..9)), (1..3).into()]);
    mesh.add(ACCUSED, group, 8);
    split(&mut mesh, group, &[ACCUSED], false);
    save(&mut mesh, 4, group, "secret");
    crate::unite(&mut mesh, 0, group);
    mesh.run_for(secs(20));
    handovers::join(&mut mesh, 0, group, 8);
    assert_eq!(mesh.standing(8, group), Some(Standing::Member));
    assert_eq!(handed(&mut mesh, 8, group), [""; 0]);
}

/// Node 8 is invited during the split, and node 9 once the question is open.
/// Node 5 answers out of reach of node 4, whose message has the accused held.
#[test_matrix([false, true], [4, 5])]
fn an_answer_beside_a_hold_brings_them_back_with_all_that_was_said(is_no: bool, off: NodeIndex) {
    let (mut mesh, group) = settled(7, 7);
    split(&mut mesh, group, &[ACCUSED], false);
    let other_side = mesh.group(5, group).unwrap().other_side.unwrap().id;
    (1..3).for_each(|it| mesh.inflict(it, NodeFault::Destroy));
    mesh.partition([NodeSet::from_iter([1, 2, 3, 4, 6]), [0, 5].into()]);
    mesh.send(4, group, "meanwhile");
    match is_no {
        true => _ = mesh.command(5, |node, now| node.shut_out(now, group, other_side)),
        false => let_stay(&mut mesh, 5, group, ACCUSED),
    }
    mesh.run_for(secs(30));
    assert_eq!(mesh.standing(ACCUSED, group), Some(Standing::Out));
    mesh.inflict(off, NodeFault::Kill);
    mesh.heal();
    mesh.send(0, group, "at the heal");
    mesh.run_for(secs(30));
    assert_eq!(mesh.standing(ACCUSED, group), Some(Standing::Member));
    mesh.inflict(off, NodeFault::Start);
    mesh.run_for(secs(30));
    let handed = handed(&mut mesh, ACCUSED, group);
    for text in ["meanwhile", "at the heal"] {
        assert!(has(&mesh, ACCUSED, group, text) || handed.contains(&text.into()), "{text}");
    }
}

#[test_matrix([false, true])]
fn an_answer_brings_them_back_also_once_a_summary_hides_the_hold(is_no: bool) {
    let (mut mesh, group) = settled_on(Script::start_summarising(7, 2), 7);
    split(&mut mesh, group, &[ACCUSED], false);
    save(&mut mesh, 4, group, "meanwhile");
    rename_often(&mut mesh, 0, group);
    mesh.restart(5, NodeFault::Kill);
    mesh.run_for(secs(30));
    let other_side = mesh.group(5, group).unwrap().other_side.unwrap().id;
    match is_no {
        true => _ = mesh.command(5, |node, now| node.shut_out(now, group, other_side)),
        false => let_stay(&mut mesh, 5, group, ACCUSED),
    }
    mesh.run_for(secs(30));
    assert_eq!(mesh.standing(ACCUSED, group), Some(Standing::Member));
    assert_eq!(handed(&mut mesh, ACCUSED, group), ["meanwhile"]);
}

#[test]
fn the_guests_of_someone_in_question_read_nothing() {
    for for_cause in [false, true] {
        let (mut mesh, group) = settled(10, 8);
        mesh.partition([NodeSet::from_iter([0].into_iter().chain(3..10)), (1..3).into()]);
        (!for_cause).then(|| mesh.add(ACCUSED, group, 8));
        split(&mut mesh, group, &[ACCUSED], for_cause);
        mesh.add(ACCUSED, group, 9);
        mesh.run_for(secs(5));
        for_cause.then(|| mesh.remove(0, group, ACCUSED));
        mesh.send(4, group, "secret");
        mesh.run_for(secs(20));
        assert_eq!(
            [0, 3, 8, 9].map(|it| has(&mesh, it, group, "secret")),
            [!for_cause, false, false, false]
        );
    }
}

#[test]
fn a_former_member_has_neither_most_of_a_group_held_nor_an_admin() {
    for whom in [&[3, 4, 5][..], &[3]] {
        let (mut mesh, group) = settled(6, 6);
        (whom.len() == 1).then(|| choose(&mut mesh, 0, group, &[0, 1, 3]));
        mesh.run_for(secs(5));
        split(&mut mesh, group, whom, false);
        mesh.send(0, group, "secret");
        mesh.run_for(secs(30));
        assert!(mesh.agree(group, [0, 3, 4, 5]) && is_asked(&mesh, 0, group, ACCUSED));
        assert!(!has(&mesh, ACCUSED, group, "secret"));
    }
}

#[test]
fn those_in_question_answer_for_nobody_else_and_nor_do_their_new_guests() {
    let (mut mesh, group) = settled(7, 6);
    split(&mut mesh, group, &[3, 4], true);
    let_stay(&mut mesh, 3, group, 4);
    let_stay(&mut mesh, 4, group, 3);
    mesh.add(3, group, 6);
    mesh.run_for(secs(10));
    let people = [3, 4].map(|it| mesh.person(it));
    mesh.command(6, |node, now| node.answer_questions(now, group, &people, &[]));
    mesh.run_for(secs(5));
    mesh.remove(6, group, 6);
    mesh.remove(0, group, 4);
    mesh.send(5, group, "secret");
    mesh.run_for(secs(20));
    assert!(!has(&mesh, 3, group, "secret"));
    let_stay(&mut mesh, 0, group, 3);
    mesh.wait_for(secs(10), |mesh| has(mesh, 3, group, "secret"));
}

#[test]
fn a_few_of_two_hundred_members_sign_anything_about_one_question() {
    let (mut mesh, group) = settled(200, 200);
    split(&mut mesh, group, &[ACCUSED], false);
    assert!((4..200).all(|it| is_asked(&mesh, it, group, ACCUSED)));
    (4..200).step_by(2).for_each(|it| _ = mesh.send(it, group, "all at once"));
    mesh.wait_for(secs(10), |mesh| mesh.inbox(0, group).len() == 98);
    let_stay(&mut mesh, 0, group, ACCUSED);
    mesh.converge(group, NodeSet::from_iter([0].into_iter().chain(3..200)));
    let signed = [
        count(&mesh, group, |it| matches!(it, Action::Question(_))),
        count(&mesh, group, |it| matches!(it, Action::Hold(_))),
        count(&mesh, group, |it| matches!(it, Action::Tap(_) | Action::LetStay(_))),
    ];
    assert!(signed.iter().all(|it| (1..=4).contains(it)), "{signed:?}");
}

#[test]
fn a_few_sign_an_answer_that_all_give_at_once() {
    let (mut mesh, group) = settled(60, 60);
    split(&mut mesh, group, &[ACCUSED], true);
    (4..60).for_each(|it| let_stay(&mut mesh, it, group, ACCUSED));
    mesh.run_for(secs(10));
    assert!(!is_asked(&mesh, 0, group, ACCUSED));
    assert!(count(&mesh, group, |it| matches!(it, Action::LetStay(_))) <= 4);
}

/// The founder is lost, and may have been so before it added the outsiders 2 and 3 together with node 1.
#[test]
fn outsiders_are_asked_about_a_lost_devices_guest_too_and_one_answer_serves_later_joiners() {
    let mut mesh = Script::start(6);
    mesh.enrol([0, 1, 4, 5], [5]);
    mesh.run_for(secs(60));
    let (mut mesh, group) = settled_on(mesh, 4);
    mesh.inflict(0, NodeFault::Destroy);
    mesh.revoke(5, 0, 3600);
    mesh.run_for(secs(30));
    mesh.send(2, group, "secret");
    mesh.run_for(secs(10));
    let_stay(&mut mesh, 3, group, 2);
    mesh.run_for(secs(10));
    assert!(!has(&mesh, 3, group, "secret") && is_asked(&mesh, 1, group, 2));

    (2..4).for_each(|it| let_stay(&mut mesh, 1, group, it));
    mesh.wait_for(secs(10), |mesh| has(mesh, 3, group, "secret"));
    mesh.add(1, group, 4);
    mesh.converge(group, 1..5);
    mesh.send(4, group, "hello");
    mesh.wait_for(secs(10), |mesh| has(mesh, 3, group, "hello"));
}

/// People join, leave, restart and lose their disks while a question is open, and then one member answers it.
fn play(seed: u64) {
    let mut rng = Rng::with_seed(seed);
    let (members, for_cause, has_admins) = (rng.u32(7..11), rng.bool(), rng.u8(..3) == 0);
    let mesh = match rng.bool() {
        true => Script::start_summarising(members + 3, rng.usize(2..6)),
        false => Script::start_with(seed, members + 3, reference_link()),
    };
    let (mut mesh, group) = settled_on(mesh, members);
    has_admins.then(|| choose(&mut mesh, 0, group, &[0, 1]));
    mesh.run_for(secs(5));
    split(&mut mesh, group, &[ACCUSED], for_cause);
    let (mut others, mut guests) = (Vec::from_iter(4..members), members..members + 3);
    let is_other_side_off = rng.bool();
    (1..3).filter(|_| is_other_side_off).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    let (mut written, mut wiped) = (Vec::new(), Vec::new());
    for step in 0..8 {
        let mut node = rng.choice(&others).copied().unwrap();
        match rng.u8(..7) {
            0 | 1 if !guests.is_empty() => {
                let host = if has_admins { 0 } else { node };
                node = guests.next().unwrap();
                mesh.add(host, group, node);
                others.push(node);
            }
            2 if !is_other_side_off => {
                mesh.restart(node, NodeFault::Wipe);
                wiped.push(node);
            }
            3 => mesh.restart(node, NodeFault::PowerLoss),
            4 if others.len() > 2 => {
                mesh.remove(node, group, node);
                others.retain(|&it| it != node);
                node = 0;
            }
            5 => rename_often(&mut mesh, 0, group),
            _ => {}
        }
        mesh.wait_for(secs(60), |mesh| mesh.standing(node, group) == Some(Standing::Member));
        if rng.bool() {
            mesh.send(node, group, &format!("secret {step}"));
            written.push((node, format!("secret {step}")));
        }
        mesh.run_for(secs(20));
        assert_eq!(mesh.inbox(ACCUSED, group), [""; 0], "it is read in step {step}");
        assert!(!for_cause || is_asked(&mesh, node, group, ACCUSED), "node {node} is not asked");
        assert!(for_cause || written.iter().all(|it| has(&mesh, 0, group, &it.1)), "talk waits");
    }

    let (by, stays) =
        (if has_admins { 0 } else { rng.choice(&others).copied().unwrap() }, rng.bool());
    let is_held = !is_asked(&mesh, by, group, ACCUSED);
    match stays {
        true if is_held => _ = mesh.add(by, group, ACCUSED),
        true => let_stay(&mut mesh, by, group, ACCUSED),
        false => _ = mesh.remove(by, group, ACCUSED),
    }
    let all = NodeSet::from_iter(others.iter().copied().chain([0]).chain(stays.then_some(ACCUSED)));
    mesh.converge(group, all);
    mesh.run_for(secs(10));
    // A wiped member may have applied the removal itself, and so it takes its own user's word.
    for &node in others.iter().chain([&0]).filter(|it| !wiped.contains(it)) {
        assert!(!is_asked(&mesh, node, group, ACCUSED), "node {node} is still asked");
    }
    mesh.send(0, group, "after");
    mesh.run_for(secs(10));
    assert_eq!(has(&mesh, ACCUSED, group, "after"), stays);
    others.push(0);
    written.retain(|it| stays && is_held && others.contains(&it.0));
    check_handed(&mut mesh, group, written);
}

/// The accused is handed just these texts, once each sender's own user has let them stay. But a wiped member may have
/// brought in the other side's removal, and a new seat is owed nothing.
fn check_handed(mesh: &mut Script, group: GroupId, mut written: Vec<(NodeIndex, String)>) {
    written.retain(|_| crate::member(mesh, 0, group, ACCUSED).generation == 0);
    for &(sender, _) in &written {
        if is_asked(mesh, sender, group, ACCUSED) {
            let_stay(mesh, sender, group, ACCUSED);
        }
    }
    mesh.run_for(secs(10));
    assert_eq!(handed(mesh, ACCUSED, group), Vec::from_iter(written.into_iter().map(|it| it.1)));
}

#[test_matrix([0, 1, 2, 3])]
fn nobody_writes_to_a_member_in_question_until_one_has_answered(share: u64) {
    let seeds = std::env::var("QUESTION_SEEDS").unwrap_or("0..24".into());
    let (first, end) = seeds.split_once("..").expect("a range");
    let seeds = (first.parse().unwrap()..end.parse().unwrap()).filter(|it: &u64| it % 4 == share);
    let failed = seeds.filter(|&seed| std::panic::catch_unwind(|| play(seed)).is_err());
    assert_eq!(Vec::from_iter(failed), [0u64; 0]);
}
