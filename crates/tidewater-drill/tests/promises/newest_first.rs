//! What must not wait for a long backlog: urgent messages, the last screen, and a lost life's last words.

use tidewater_core::{
    GroupId, MessageId,
    api::{Content, DeliveryState},
    codec,
    wire::{Answer, Frame, Talk},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{LinkKeys, NodeFault, NodeSet},
    sim::Script,
};

use crate::{has, late, ms, numbered, quick_link, reference_link, secs, settled, shown, tap};

const AWAY: NodeIndex = 3;

/// Nodes 0 and 1 write these messages. A thousand take four seconds of the reference link.
fn chat(mesh: &mut Script, group: GroupId, numbers: std::ops::Range<usize>) {
    for number in numbers {
        mesh.send(number as NodeIndex % 2, group, &numbered(number, 700));
        mesh.run_for(ms(100));
    }
}

fn order(mesh: &mut Script, by: NodeIndex, group: GroupId, text: &str) {
    let content = Content { text: text.to_owned(), urgent: true, ..Content::default() };
    mesh.command(by, |node, now| node.trying(true, |it| it.send(now, group, content, Some(text))));
}

/// Node 0's client does not say whether this is a retry.
fn send_keyed(mesh: &mut Script, group: GroupId, text: &str) -> MessageId {
    let content = Content { text: text.to_owned(), ..Content::default() };
    mesh.command(0, |node, now| node.send(now, group, content, Some(text)))
}

fn try_first(mesh: &mut Script, group: GroupId, text: &str) -> MessageId {
    let content = Content { text: text.to_owned(), ..Content::default() };
    mesh.command(0, |node, now| node.trying(true, |it| it.send(now, group, content, Some(text))))
}

/// Starts a node on the reference link, and lets it find its group.
fn come_back(mesh: &mut Script, node: NodeIndex, group: GroupId) {
    mesh.run_for(secs(5));
    mesh.set_link(reference_link());
    mesh.inflict(node, NodeFault::Start);
    mesh.wait_for(secs(10), |mesh| mesh.group(node, group).is_some());
}

/// The numbers of one sender's messages in a node's inbox.
fn numbers(mesh: &Script, node: NodeIndex, group: GroupId, sender: usize) -> Vec<usize> {
    let inbox = mesh.inbox(node, group);
    let numbers = inbox.iter().filter_map(|it| it.trim_end_matches('~').parse().ok());
    numbers.filter(|number| number % 2 == sender).collect()
}

#[test_case::test_matrix([1, 30])]
fn urgent_messages_and_the_last_screen_come_in_three_seconds_behind_a_long_backlog(epochs: usize) {
    let (mut mesh, group) = settled(4, 4);
    mesh.inflict(AWAY, NodeFault::Kill);
    for step in 0..30 {
        order(&mut mesh, 0, group, &format!("order {step}"));
        chat(&mut mesh, group, 100 * step..100 * (step + 1));
        mesh.commit(2, group, u32::from(step + 1 < epochs));
    }
    come_back(&mut mesh, AWAY, group);
    mesh.run_for(secs(3));
    let orders = (0..30).map(|step| format!("order {step}"));
    let given = [mesh.ahead(AWAY, group), mesh.inbox(AWAY, group)].concat();
    for text in orders.clone().chain((2940..3000).map(|it| numbered(it, 700))) {
        assert!(given.contains(&text), "{text:.12} has not come");
    }
    mesh.send(1, group, "live");
    mesh.run_for(secs(2));
    assert!(has(&mesh, AWAY, group, "live") && mesh.inbox(AWAY, group).len() < 2000);

    mesh.run_for(secs(40));
    for sender in 0..2 {
        assert_eq!(numbers(&mesh, AWAY, group, sender), Vec::from_iter((sender..3000).step_by(2)));
    }
    assert_eq!(shown(&mesh, AWAY, group, "order"), Vec::from_iter(orders));
    assert!(mesh.ahead(AWAY, group).len() < 100, "the backlog itself was offered ahead");
}

#[test]
fn the_latest_order_of_each_of_eight_groups_comes_in_three_seconds() {
    let mut mesh = Script::start(4);
    let groups = [(); 8].map(|()| mesh.create_group(0..4));
    mesh.run_for(secs(5));
    mesh.inflict(AWAY, NodeFault::Kill);
    for group in groups {
        chat(&mut mesh, group, 0..300);
        order(&mut mesh, 0, group, "evacuate");
        chat(&mut mesh, group, 300..340);
        (0..64).for_each(|number| _ = mesh.send(2, group, &format!("screen {number}")));
    }
    come_back(&mut mesh, AWAY, groups[0]);
    mesh.run_for(secs(3));
    for group in groups {
        assert!(has(&mesh, AWAY, group, "evacuate") && has(&mesh, AWAY, group, "screen 63"));
    }
}

#[test]
fn a_removed_member_is_named_no_urgent_message_from_after_its_removal() {
    let (mut mesh, group) = settled(4, 4);
    mesh.inflict(AWAY, NodeFault::Kill);
    chat(&mut mesh, group, 0..1000);
    order(&mut mesh, 0, group, "for all");
    mesh.run_for(secs(1));
    let last_height = crate::head(&mesh, 0, group).height;
    mesh.remove(0, group, AWAY);
    mesh.run_for(secs(1));
    order(&mut mesh, 0, group, "secret");
    come_back(&mut mesh, AWAY, group);
    let frames = tap(&mut mesh, AWAY);
    mesh.run_for(secs(20));
    let names = |bytes: Vec<u8>| match codec::decode(&bytes) {
        Some(Frame::Talk(_, Talk::Answer(_, Answer::Latest(shelves)))) => shelves,
        _ => Vec::new(),
    };
    let heights = frames.try_iter().flat_map(names).map(|shelf| shelf.epoch.height);
    assert_eq!(heights.max(), Some(last_height));
    assert!(has(&mesh, AWAY, group, "for all") && !has(&mesh, AWAY, group, "secret"));
}

#[test_case::test_matrix([NodeFault::Wipe, NodeFault::Restore])]
fn an_order_goes_out_in_three_seconds_after_a_lost_disk_behind_a_long_history(loss: NodeFault) {
    let (mut mesh, group) = settled(4, 4);
    mesh.inflict(0, NodeFault::Backup);
    chat(&mut mesh, group, 0..3000);
    // This reader will be given the order before the last of what came before it.
    mesh.inflict(AWAY, NodeFault::Kill);
    chat(&mut mesh, group, 3000..4000);
    mesh.run_for(secs(1));
    mesh.inflict(0, loss);
    come_back(&mut mesh, 0, group);
    mesh.inflict(AWAY, NodeFault::Start);
    order(&mut mesh, 0, group, "4000");
    mesh.run_for(secs(3));
    assert!(mesh.inbox(1, group).last().unwrap() == "4000", "it has not gone out");

    mesh.send(0, group, "4002");
    mesh.run_for(secs(60));
    mesh.send(0, group, "4004");
    mesh.run_for(secs(3));
    for reader in [1, AWAY] {
        assert_eq!(numbers(&mesh, reader, group, 0), Vec::from_iter((0..=4004).step_by(2)));
        assert_eq!(late(&mesh, reader, group), [""; 0]);
    }
}

/// The sender's last messages do not list that reader, so they don't say what it has to be shown first.
#[test]
fn a_reader_who_was_out_meanwhile_is_shown_a_wiped_senders_old_message_before_its_new_one() {
    let (mut mesh, group) = settled(4, 4);
    mesh.inflict(AWAY, NodeFault::Kill);
    mesh.send(0, group, "said before");
    mesh.run_for(secs(1));
    mesh.remove(0, group, AWAY);
    mesh.run_for(secs(1));
    chat(&mut mesh, group, 0..4000);
    mesh.inflict(0, NodeFault::Wipe);
    come_back(&mut mesh, 0, group);
    mesh.wait_for(secs(3), |mesh| mesh.group(0, group).unwrap().waiting.is_none());
    mesh.add(0, group, AWAY);
    mesh.send(0, group, "said after");
    mesh.run_for(secs(2));
    let sealed = tidewater_core::forensics::sealed_messages(mesh.disk(0), group);
    let last = sealed.iter().max_by_key(|it| it.envelope.epoch).unwrap();
    let [(reader, _)] = last.envelope.except[..] else { panic!("one reader has another past") };
    assert_eq!(Vec::from_iter(last.envelope.after_for(reader).iter().map(|it| it.count)), [1]);
    mesh.inflict(AWAY, NodeFault::Start);
    mesh.run_for(secs(30));
    assert_eq!(mesh.inbox(AWAY, group), ["said before", "said after"]);
}

/// Node 0 is back without a message from the middle of its history, since which node 3 has joined.
fn lose_a_message_from_before_a_join(loss: NodeFault) -> (Script, GroupId, MessageId) {
    let (mut mesh, group) = settled(4, 3);
    mesh.inflict(0, NodeFault::Backup);
    chat(&mut mesh, group, 0..3000);
    let id = send_keyed(&mut mesh, group, "once");
    chat(&mut mesh, group, 3000..3200);
    mesh.add(1, group, 3);
    mesh.run_for(secs(5));
    mesh.inflict(0, loss);
    come_back(&mut mesh, 0, group);
    (mesh, group, id)
}

#[test_case::test_matrix([false, true])]
fn a_retry_is_not_sealed_for_a_later_joiner_while_no_holder_is_in_reach(is_restarted: bool) {
    let (mut mesh, group, id) = lose_a_message_from_before_a_join(NodeFault::Wipe);
    mesh.wait_for(secs(10), |mesh| mesh.group(0, group).unwrap().waiting.is_none());
    mesh.partition([0..1, 1..4]);
    if is_restarted {
        mesh.run_for(secs(5));
        mesh.partition([[0, 3], [1, 2]].map(NodeSet::from_iter));
        mesh.restart(0, NodeFault::Kill);
    }
    assert_eq!(send_keyed(&mut mesh, group, "once"), id);
    mesh.run_for(secs(3600));
    mesh.heal();
    mesh.run_for(secs(60));
    assert!(!has(&mesh, 3, group, "once"), "the joiner reads it");
    assert_eq!(mesh.delivery(0, group, id).state, DeliveryState::Saved);
}

#[test_case::test_matrix([NodeFault::Wipe, NodeFault::Restore])]
fn a_retry_from_the_middle_of_a_lost_history_is_not_sealed_for_a_later_joiner(loss: NodeFault) {
    let (mut mesh, group, id) = lose_a_message_from_before_a_join(loss);
    assert_eq!(send_keyed(&mut mesh, group, "once"), id);
    send_keyed(&mut mesh, group, "once more");
    mesh.run_for(secs(60));
    assert_eq!(mesh.inbox(3, group), ["once more"]);
    assert_eq!(shown(&mesh, 2, group, "once"), ["once", "once more"]);
    assert_eq!(mesh.delivery(0, group, id).state, DeliveryState::Saved);
}

/// Node 0 has lost its disk, and has gone on behind a backlog that takes minutes. The `absent` have yet to answer it.
fn go_on_behind_a_backlog(mesh: &mut Script, group: GroupId, absent: Option<NodeIndex>) {
    mesh.inflict(0, NodeFault::Wipe);
    mesh.run_for(secs(5));
    mesh.set_link(LinkKeys { node_kbit_s: Some(64.0), ..quick_link() });
    absent.into_iter().for_each(|it| mesh.partition([0..it, it..it + 1]));
    mesh.inflict(0, NodeFault::Start);
    mesh.wait_for(secs(30), |mesh| mesh.group(0, group).is_some());
    mesh.run_for(secs(15));
    mesh.heal();
    let first = try_first(mesh, group, "back");
    mesh.wait_for(secs(120), |mesh| mesh.delivery(0, group, first).state == DeliveryState::Saved);
}

/// Whether node 0 seals so many new orders in that time, with its backlog still coming.
fn seals_orders(mesh: &mut Script, group: GroupId, count: usize, seconds: u64) -> bool {
    let ids = Vec::from_iter((0..count).map(|it| try_first(mesh, group, &format!("order {it}"))));
    mesh.run_for(secs(seconds));
    assert!(mesh.inbox(0, group).len() < 2900, "the backlog has come");
    let state = |&id| mesh.delivery(0, group, id).state;
    ids.iter().map(state).all(|it| matches!(it, DeliveryState::Sent | DeliveryState::Saved))
}

#[test]
fn a_first_try_goes_out_though_the_holder_who_answered_first_has_died() {
    let (mut mesh, group) = settled(3, 3);
    chat(&mut mesh, group, 0..3000);
    go_on_behind_a_backlog(&mut mesh, group, Some(2));
    mesh.partition([vec![0, 2], vec![1]].map(NodeSet::from_iter));
    mesh.run_for(secs(10));
    assert!(seals_orders(&mut mesh, group, 1, 20));
}

#[test_case::test_matrix([1, 2, 3])]
fn a_holder_who_has_just_died_holds_up_no_keyed_message(dead: NodeIndex) {
    let (mut mesh, group) = settled(4, 4);
    chat(&mut mesh, group, 0..3000);
    go_on_behind_a_backlog(&mut mesh, group, None);
    mesh.partition([NodeSet::from_iter((0..4).filter(|&it| it != dead)), (dead..dead + 1).into()]);
    assert!(seals_orders(&mut mesh, group, 1, 5));
}

#[test]
fn a_new_key_that_is_not_called_a_first_try_holds_up_no_order() {
    let (mut mesh, group) = settled(3, 3);
    chat(&mut mesh, group, 0..3000);
    go_on_behind_a_backlog(&mut mesh, group, None);
    send_keyed(&mut mesh, group, "new");
    assert!(seals_orders(&mut mesh, group, 1, 20), "it waits for the whole history");
}

/// One who holds all is enough. Where the first message was for nobody else, everyone has to answer.
#[test_case::test_matrix([true, false])]
fn twenty_keys_and_a_retry_among_them_take_one_question(does_one_hold_all: bool) {
    let (mut mesh, group) = settled(4, 1);
    (!does_one_hold_all).then(|| mesh.send(0, group, "alone"));
    (1..4).for_each(|it| _ = mesh.add(0, group, it));
    mesh.run_for(secs(30));
    chat(&mut mesh, group, 0..2800);
    let once = send_keyed(&mut mesh, group, "once");
    chat(&mut mesh, group, 2800..3000);
    go_on_behind_a_backlog(&mut mesh, group, None);
    does_one_hold_all.then(|| mesh.inflict(1, NodeFault::Kill));
    let texts = Vec::from_iter((0..20).map(|it| format!("key {it}")));
    for (at, text) in texts.iter().enumerate() {
        (at == 10).then(|| assert_eq!(send_keyed(&mut mesh, group, "once"), once));
        send_keyed(&mut mesh, group, text);
    }
    assert!(seals_orders(&mut mesh, group, 1, 20), "they wait for the whole history");
    mesh.run_for(secs(20));
    assert_eq!(shown(&mesh, 2, group, "key"), texts);
    assert_eq!(shown(&mesh, 2, group, "once"), ["once"]);
}

/// The joiner has had all of the sender's latest run, and nothing of the one before.
#[test]
fn a_joiner_who_has_a_whole_run_does_not_speak_for_an_earlier_one() {
    let (mut mesh, group) = settled(4, 3);
    chat(&mut mesh, group, 0..3000);
    send_keyed(&mut mesh, group, "once");
    chat(&mut mesh, group, 3000..3200);
    mesh.add(1, group, 3);
    mesh.restart(0, NodeFault::Kill);
    mesh.run_for(secs(30));
    chat(&mut mesh, group, 3200..3210);
    go_on_behind_a_backlog(&mut mesh, group, None);
    mesh.partition([[0, 3], [1, 2]].map(NodeSet::from_iter));
    let id = send_keyed(&mut mesh, group, "once");
    mesh.run_for(secs(120));
    assert!(matches!(mesh.delivery(0, group, id).state, DeliveryState::Waiting(_)));
    mesh.heal();
    mesh.wait_for(secs(120), |mesh| mesh.delivery(0, group, id).state == DeliveryState::Saved);
    assert!(!has(&mesh, 3, group, "once"));
}

#[test]
fn twenty_first_tries_behind_a_lost_history_are_sealed_in_a_second() {
    let (mut mesh, group) = settled(3, 3);
    chat(&mut mesh, group, 0..3000);
    go_on_behind_a_backlog(&mut mesh, group, None);
    assert!(seals_orders(&mut mesh, group, 20, 1), "they go one at a time");
}

/// Node 0 is left with node 3, who joined after "once" and holds some later messages of node 0's.
fn be_left_with_a_later_joiner() -> (Script, GroupId) {
    let (mut mesh, group) = settled(4, 3);
    chat(&mut mesh, group, 0..3000);
    send_keyed(&mut mesh, group, "once");
    chat(&mut mesh, group, 3000..3200);
    mesh.add(1, group, 3);
    mesh.run_for(secs(5));
    chat(&mut mesh, group, 3200..3210);
    go_on_behind_a_backlog(&mut mesh, group, None);
    mesh.partition([[0, 3], [1, 2]].map(NodeSet::from_iter));
    (mesh, group)
}

#[test]
fn a_later_joiners_word_does_not_have_a_retry_sealed_for_it() {
    let (mut mesh, group) = be_left_with_a_later_joiner();
    send_keyed(&mut mesh, group, "once");
    send_keyed(&mut mesh, group, "once more");
    mesh.run_for(secs(120));
    mesh.heal();
    mesh.set_link(reference_link());
    mesh.wait_for(secs(50), |mesh| has(mesh, 3, group, "once more"));
    assert!(!has(&mesh, 3, group, "once"));
}

#[test]
fn a_first_try_is_sealed_with_only_a_later_joiner_in_reach() {
    let (mut mesh, group) = be_left_with_a_later_joiner();
    assert!(seals_orders(&mut mesh, group, 1, 20), "it waits for a holder");
}

/// If the user passes over all who may hold it, it is sealed again.
#[test_case::test_matrix([false, true])]
fn a_retry_of_a_message_from_the_middle_of_a_lost_history_is_shown_once(is_cut_off: bool) {
    let (mut mesh, group) = settled(3, 3);
    chat(&mut mesh, group, 0..3000);
    let content = Content { text: "once".to_owned(), ..Content::default() };
    let send = |mesh: &mut Script| {
        mesh.command(0, |node, now| node.send(now, group, content.clone(), Some("key")))
    };
    let id = send(&mut mesh);
    chat(&mut mesh, group, 3000..3100);
    mesh.commit(1, group, 1);
    mesh.inflict(0, NodeFault::Wipe);
    come_back(&mut mesh, 0, group);
    if is_cut_off {
        mesh.wait_for(secs(3), |mesh| mesh.group(0, group).unwrap().waiting.is_none());
        mesh.partition([0..1, 1..3]);
    }
    assert_eq!(send(&mut mesh), id);
    mesh.send(0, group, "once more");
    if is_cut_off {
        mesh.wait_for(secs(190), |mesh| mesh.group(0, group).unwrap().unheard.len() == 2);
        assert!(mesh.group(0, group).unwrap().is_in_doubt, "no client offers to pass them over");
        mesh.command(0, |node, now| node.pass_over_all(now, group));
        assert_eq!(mesh.delivery(0, group, id).state, DeliveryState::Sent);
        mesh.heal();
    }
    mesh.wait_for(secs(30), |mesh| has(mesh, 2, group, "once more"));
    mesh.run_for(secs(3));
    assert_eq!(shown(&mesh, 2, group, "once"), ["once", "once more"]);
    mesh.set_link(quick_link());
    mesh.run_for(secs(30));
    assert_eq!(shown(&mesh, 2, group, "once"), ["once", "once more"]);

    // This reader is offered any second sealing ahead, long before the first has its turn.
    mesh.inflict(2, NodeFault::Wipe);
    come_back(&mut mesh, 2, group);
    mesh.run_for(secs(60));
    assert_eq!(mesh.ahead(2, group).contains(&"once".to_owned()), is_cut_off);
    assert_eq!(shown(&mesh, 2, group, "once"), ["once", "once more"]);
    let inbox = mesh.inbox(2, group);
    let at = |text: &str| inbox.iter().position(|it| it == text).unwrap();
    assert!(at("once") < at(&numbered(3000, 700)), "it is shown after later ones");
}
