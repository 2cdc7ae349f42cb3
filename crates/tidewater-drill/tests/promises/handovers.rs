//! Joiners get the brief, and what a member shares with them, and nothing else of the past.

use tidewater_core::{
    Disk, GroupId, MessageId, Node,
    api::{
        Content, Error, Extension, FileState, Handover, Message, Pin, PinCopy, Quoted, Revision,
    },
    codec,
    epochs::key::ReadKey,
    forensics,
    messages::quotes::Quotes,
};
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use crate::{
    expiry::{GONE_S, KEEP_S, keep},
    secs, settled,
};

pub fn accepted(nodes: NodeIndex, members: NodeIndex) -> (Script, GroupId) {
    let (mut mesh, group) = settled(nodes, members);
    (0..members).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    (mesh, group)
}

pub fn say(
    mesh: &mut Script,
    by: NodeIndex,
    group: GroupId,
    text: &str,
    with: &[Extension],
) -> MessageId {
    let content = Content { text: text.into(), ..Content::default() };
    let id = mesh.command(by, |node, now| node.send_with(now, group, content, with, None));
    mesh.run_for(secs(2));
    id
}

pub fn revise(of: MessageId, is_withdrawn: bool) -> [Extension; 1] {
    [Extension::Revise(Revision { of, replaces: Vec::new(), is_withdrawn, file_of: None })]
}

pub fn pin(mesh: &mut Script, by: NodeIndex, group: GroupId, text: &str) -> MessageId {
    let replaces = mesh.node(by).unwrap().0.brief(group).unwrap().replaces;
    say(mesh, by, group, text, &[Extension::Pin(Pin { replaces })])
}

pub fn brief(mesh: &Script, at: NodeIndex, group: GroupId) -> Vec<String> {
    mesh.node(at).unwrap().0.brief(group).unwrap().pins.into_iter().map(|it| it.text).collect()
}

pub fn join(mesh: &mut Script, by: NodeIndex, group: GroupId, whom: NodeIndex) {
    mesh.add(by, group, whom);
    mesh.run_for(secs(30));
    mesh.command(whom, |node, now| node.accept(now, group));
}

pub fn messages(mesh: &Script, at: NodeIndex, group: GroupId) -> Vec<Message> {
    mesh.events(at, group).iter().filter_map(|it| it.message().cloned()).collect()
}

/// All that a node may share.
pub fn quotable(mesh: &Script, by: NodeIndex, group: GroupId) -> Quotes {
    let (node, _) = mesh.node(by).unwrap();
    let mut events = node.events_after(0, 10_000).unwrap();
    events.retain(|it| it.group == group);
    node.quote(events, &[]).into_iter().collect()
}

fn try_sharing(
    mesh: &mut Script,
    (by, to): (NodeIndex, NodeIndex),
    group: GroupId,
    (quotes, since_unix_s): (&Quotes, u64),
    retry_key: Option<&str>,
) -> Result<MessageId, Error> {
    let to = vec![mesh.person(to)];
    let share = |node: &mut Node, now| {
        let sealed = node.sealer(group, retry_key)?.seal_handover(quotes, to, since_unix_s)?;
        node.send_handover(now, sealed, retry_key)
    };
    mesh.call(by, share).unwrap().inspect(|_| mesh.run_for(secs(10)))
}

pub fn share(mesh: &mut Script, by: NodeIndex, group: GroupId, to: NodeIndex) -> MessageId {
    let quotes = quotable(mesh, by, group);
    try_sharing(mesh, (by, to), group, (&quotes, 0), None).unwrap()
}

/// Shares what still holds of a handover that a node was given.
pub fn pass_on(
    mesh: &mut Script,
    (by, to): (NodeIndex, NodeIndex),
    group: GroupId,
    given: MessageId,
) -> MessageId {
    let (all, handover) = open(mesh, by, group, given).unwrap();
    let (node, now) = mesh.node(by).unwrap();
    let quotes = all.pick(group, &handover, 0..all.quotes.len(), |_| true);
    let quotes = quotes.filter_map(|it| node.pass_on(now, group, it)).collect();
    try_sharing(mesh, (by, to), group, (&quotes, 0), None).unwrap()
}

fn file(mesh: &mut Script, at: NodeIndex, group: GroupId, id: MessageId) -> Vec<u8> {
    mesh.command(at, |node, now| node.fetch_file(now, group, id));
    let state = |mesh: &Script| mesh.node(at).unwrap().0.file(group, id).unwrap().state;
    mesh.wait_for(secs(60), |mesh| state(mesh) == FileState::Whole);
    mesh.command(at, |node, now| node.read_file(now, group, id, 0))
}

pub fn open(
    mesh: &mut Script,
    at: NodeIndex,
    group: GroupId,
    id: MessageId,
) -> Result<(Quotes, Handover), Error> {
    let message = messages(mesh, at, group).into_iter().find(|it| it.id == id).unwrap();
    let given = mesh.node(at).unwrap().0.handover_given(group, &message).ok();
    let handover = given.as_ref().or(message.handover()).unwrap();
    let bytes = file(mesh, at, group, id);
    Ok((
        Quotes::open(mesh.identity(at), (group, message.sender), handover, &bytes)?,
        handover.clone(),
    ))
}

pub fn read(mesh: &mut Script, at: NodeIndex, group: GroupId, id: MessageId) -> Vec<Quoted> {
    let (all, handover) = open(mesh, at, group, id).unwrap();
    let checked = all.check(group, &handover, 0..all.quotes.len());
    mesh.command(at, |node, now| node.take_quotes(now, (group, id), (checked, &all.lives())))
}

fn texts(quotes: &[Quoted]) -> Vec<(&str, bool)> {
    quotes.iter().map(|it| (&it.message.content.text[..], it.is_outdated)).collect()
}

#[test]
fn a_joiners_keys_open_what_was_shared_and_neither_withdrawn_words_nor_anothers_handover() {
    let (mut mesh, group) = accepted(5, 3);
    let [slip, wrong, _] =
        ["a slip", "gate 4", "all well"].map(|it| say(&mut mesh, 1, group, it, &[]));
    say(&mut mesh, 1, group, "", &revise(slip, true));
    say(&mut mesh, 1, group, "gate 9", &revise(wrong, false));
    let past = forensics::sealed_messages(mesh.disk(0), group);
    [3, 4].into_iter().for_each(|it| join(&mut mesh, 0, group, it));
    let id = share(&mut mesh, 0, group, 3);
    assert_eq!(texts(&read(&mut mesh, 3, group, id)), [("all well", false), ("gate 9", false)]);
    assert!(mesh.inbox(3, group).iter().all(String::is_empty));

    let (given, mut handover) = open(&mut mesh, 3, group, id).unwrap();
    let mut keys = forensics::read_keys(mesh.disk(3), group);
    keys.extend(given.quotes.iter().map(|it| ReadKey::from(*it.key)));
    let opened = past.iter().filter(|it| {
        keys.iter().any(|key| it.open(key).is_some())
            || given.quotes.iter().any(|quote| it.open_with(&quote.key).is_some())
    });
    assert_eq!((opened.count(), past.len()), (2, 5));
    assert_eq!(open(&mut mesh, 4, group, id).err(), Some(Error::NotHandedOver));
    handover.to = vec![mesh.person(4)];
    let bytes = file(&mut mesh, 4, group, id);
    assert!(Quotes::open(mesh.identity(4), (group, mesh.person(0)), &handover, &bytes).is_err());
    assert!(quotable(&mesh, 3, group).quotes.is_empty(), "a handover can be shared again");
}

#[test]
fn a_joiner_learns_of_the_other_camps_pin_and_cancellation_after_the_sharer_has_left() {
    let (mut mesh, group) = accepted(5, 4);
    pin(&mut mesh, 0, group, "channel 1");
    let [order, other] =
        ["cross the bridge", "bring water"].map(|it| say(&mut mesh, 0, group, it, &[]));
    mesh.partition([0..2, 2..5]);
    ["channel 2", "channel 3"].iter().for_each(|it| _ = pin(&mut mesh, 1, group, it));
    say(&mut mesh, 0, group, "it is out", &revise(order, true));
    say(&mut mesh, 1, group, "not mine to cancel", &revise(other, true));
    join(&mut mesh, 2, group, 4);
    let id = share(&mut mesh, 2, group, 4);
    assert_eq!(brief(&mesh, 4, group), ["channel 1"]);
    assert!(read(&mut mesh, 4, group, id).iter().all(|it| !it.is_outdated));
    mesh.remove(2, group, 2);
    mesh.run_for(secs(5));
    mesh.inflict(2, NodeFault::Kill);
    mesh.heal();
    mesh.run_for(secs(60));
    mesh.restart(4, NodeFault::Kill);
    assert_eq!(brief(&mesh, 4, group), ["channel 3"]);
    let now = [("channel 1", true), ("cross the bridge", true), ("bring water", false)];
    assert_eq!(texts(&read(&mut mesh, 4, group, id)), now);
    assert!(!mesh.inbox(4, group).contains(&"it is out".into()));
}

#[test]
fn a_joiner_who_had_to_wait_outside_after_a_heal_is_told_of_a_withdrawal_once_let_in() {
    let (mut mesh, group) = accepted(5, 4);
    let slip = say(&mut mesh, 0, group, "a slip", &[]);
    mesh.partition([0..2, 2..5]);
    say(&mut mesh, 0, group, "", &revise(slip, true));
    mesh.remove(0, group, 2);
    join(&mut mesh, 2, group, 4);
    let id = share(&mut mesh, 2, group, 4);
    mesh.heal();
    mesh.run_for(secs(60));
    crate::let_in_waiting(&mut mesh, 0, group, &[4]);
    mesh.run_for(secs(30));
    assert_eq!(texts(&read(&mut mesh, 4, group, id)), [("a slip", true)]);
}

#[test]
fn an_altered_foreign_or_older_quote_is_left_out_and_a_removed_members_is_marked() {
    let (mut mesh, group) = accepted(4, 3);
    let elsewhere = mesh.create_group(0..3);
    say(&mut mesh, 1, group, "before the hours", &[]);
    let since = mesh.node(1).unwrap().1.unix_s;
    for (by, text) in [
        (1, "put in another's mouth"),
        (1, "with another key"),
        (1, "true"),
        (2, "an accomplice's"),
    ] {
        say(&mut mesh, by, group, text, &[]);
    }
    say(&mut mesh, 1, elsewhere, "of another group", &[]);
    let (mut all, foreign) = (quotable(&mesh, 0, group), quotable(&mesh, 0, elsewhere));
    (all.quotes[1].author, all.quotes[2].key) = (mesh.person(0), all.quotes[3].key.clone());
    all.headers.extend(foreign.headers);
    all.quotes.extend(foreign.quotes);
    assert_eq!(all.quotes.len(), 6);
    mesh.remove_for_cause(1, group, 2);
    join(&mut mesh, 0, group, 3);
    let id = try_sharing(&mut mesh, (0, 3), group, (&all, since), None).unwrap();
    let read = read(&mut mesh, 3, group, id);
    assert_eq!(texts(&read), [("true", false), ("an accomplice's", false)]);
    assert!(read[0].is_by_member && !read[1].is_by_member);
}

#[test]
fn nothing_is_shared_with_a_stranger_or_the_once_distrusted_or_by_a_node_that_has_heard_nobody() {
    let (mut mesh, group) = accepted(5, 3);
    mesh.remove_for_cause(0, group, 2);
    say(&mut mesh, 0, group, "while they were out", &[]);
    [2, 3].into_iter().for_each(|it| join(&mut mesh, 0, group, it));
    assert!(mesh.roster(0, group).iter().any(|it| it == 2));
    let all = quotable(&mesh, 0, group);
    for whom in [0, 2, 4] {
        assert_eq!(
            try_sharing(&mut mesh, (0, whom), group, (&all, 0), None),
            Err(Error::BadHandover)
        );
    }
    mesh.partition([0..1, 1..5]);
    mesh.restart(0, NodeFault::Kill);
    assert_eq!(try_sharing(&mut mesh, (0, 3), group, (&all, 0), None), Err(Error::NotCaughtUp));
}

#[test]
fn a_handover_that_is_retried_after_a_wipe_is_the_same_and_a_wiped_joiner_reads_it_again() {
    let (mut mesh, group) = accepted(4, 3);
    say(&mut mesh, 1, group, "all well", &[]);
    mesh.add(0, group, 3);
    let ids = [0, 3].map(|wiped| {
        let all = quotable(&mesh, 0, group);
        let id = try_sharing(&mut mesh, (0, 3), group, (&all, 0), Some("key")).unwrap();
        mesh.restart(wiped, NodeFault::Wipe);
        mesh.run_for(secs(60));
        id
    });
    assert_eq!(ids[0], ids[1]);
    assert_eq!(messages(&mesh, 2, group).iter().filter_map(Message::handover).count(), 1);
    assert_eq!(texts(&read(&mut mesh, 3, group, ids[0])), [("all well", false)]);
}

#[test]
fn a_quoted_file_is_fetched_and_all_that_a_joiner_was_given_expires_though_the_group_now_keeps_all()
{
    let (mut mesh, group) = accepted(5, 3);
    keep(&mut mesh, 0, group, Some(KEEP_S));
    pin(&mut mesh, 1, group, "channel 1");
    let photo = mesh.command(1, |node, now| {
        let file = node.sealer(group, None)?.seal("ramp.jpg", &[], b"the ramp")?;
        node.send_file(now, file, Content::default(), &[], None)
    });
    mesh.run_for(secs(5));
    keep(&mut mesh, 0, group, None);
    join(&mut mesh, 0, group, 3);
    let id = share(&mut mesh, 0, group, 3);
    let key = read(&mut mesh, 3, group, id)[1].message.attachment().unwrap().key.0;
    mesh.run_for(secs(5));
    mesh.restart(3, NodeFault::Kill);
    assert_eq!(file(&mut mesh, 3, group, photo), b"the ramp");
    let has_key = |mesh: &Script| {
        codec::encode(&mesh.disk(3).scan(&[], &[255], usize::MAX)).windows(32).any(|it| it == key)
    };
    assert!(has_key(&mesh) && brief(&mesh, 3, group) == ["channel 1"]);

    mesh.run_for(secs(GONE_S + 60));
    assert!(!has_key(&mesh) && forensics::blobs(mesh.disk(3)).is_empty());
    join(&mut mesh, 0, group, 4);
    assert!(
        (0..5)
            .all(|it| brief(&mesh, it, group).is_empty() && messages(&mesh, it, group).is_empty())
    );
}

#[test]
fn two_camps_pins_are_both_shown_until_one_replaces_both_in_whatever_order_they_come() {
    let (mut mesh, group) = accepted(4, 4);
    pin(&mut mesh, 0, group, "first");
    mesh.partition([[0, 1], [2, 3]]);
    pin(&mut mesh, 0, group, "west");
    pin(&mut mesh, 2, group, "east");
    mesh.heal();
    mesh.run_for(secs(15));
    assert!((0..4).all(|it| brief(&mesh, it, group) == ["west", "east"]));
    mesh.commit(1, group, 1);
    pin(&mut mesh, 3, group, "both");
    mesh.restart(1, NodeFault::Wipe);
    mesh.run_for(secs(60));
    assert!((0..4).all(|it| brief(&mesh, it, group) == ["both"]));
    assert!(!messages(&mesh, 0, group).iter().any(Message::is_silent));
    assert_eq!(quotable(&mesh, 1, group).quotes.len(), 1, "a replaced brief can be shared");
}

#[test]
fn a_joiner_among_forty_is_sent_the_brief_once_and_passes_it_on_when_all_who_saw_it_pinned_are_off()
{
    let (mut mesh, group) = accepted(42, 40);
    pin(&mut mesh, 7, group, "channel 1");
    join(&mut mesh, 0, group, 40);
    mesh.commit(1, group, 3);
    mesh.run_for(secs(60));
    assert_eq!(messages(&mesh, 40, group).len(), 1);
    (0..40).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    join(&mut mesh, 40, group, 41);
    let pins = mesh.node(41).unwrap().0.brief(group).unwrap().pins;
    assert_eq!(
        (&pins[0].text[..], pins[0].by, pins[0].is_copy),
        ("channel 1", mesh.person(40), true)
    );
}

#[test]
fn a_false_copy_of_the_brief_changes_nothing_for_members_and_keeps_the_true_one_from_no_joiner() {
    let (mut mesh, group) = accepted(4, 3);
    let of = pin(&mut mesh, 0, group, "channel 1");
    mesh.add(1, group, 3);
    let copy =
        PinCopy { of, replaces: Vec::new(), text: "channel 6".into(), keep_s: None, source: None };
    say(&mut mesh, 1, group, "", &[Extension::PinCopy(copy)]);
    mesh.run_for(secs(30));
    assert_eq!(brief(&mesh, 2, group), ["channel 1"]);
    let mut both = brief(&mesh, 3, group);
    both.sort();
    assert_eq!(both, ["channel 1", "channel 6"]);
}

/// Node 5 has been handed an order of node 0's, who is cut off and has cancelled it.
fn handed_a_cancelled_order() -> (Script, GroupId, MessageId) {
    let (mut mesh, group) = accepted(6, 5);
    let order = say(&mut mesh, 0, group, "cross the bridge", &[]);
    mesh.partition([0..1, 1..6]);
    say(&mut mesh, 0, group, "it is out", &revise(order, true));
    join(&mut mesh, 1, group, 5);
    let id = share(&mut mesh, 1, group, 5);
    (mesh, group, id)
}

#[test]
fn word_of_a_cancellation_is_sent_again_if_the_joiner_has_removed_its_sender_in_a_split() {
    let (mut mesh, group, id) = handed_a_cancelled_order();
    mesh.partition([0..5, 5..6]);
    mesh.run_for(secs(60));
    let is_mark = |it: &Message| matches!(it.extensions[..], [Extension::Outdated(_)]);
    let teller = messages(&mesh, 1, group).into_iter().find(is_mark).unwrap().sender;
    mesh.command(5, |node, now| node.remove(now, group, teller));
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.run_for(secs(60));
    assert_eq!(texts(&read(&mut mesh, 5, group, id)), [("cross the bridge", true)]);
}

#[test]
fn word_of_a_cancellation_is_kept_for_as_long_as_the_handover() {
    let (mut mesh, group, id) = handed_a_cancelled_order();
    keep(&mut mesh, 1, group, Some(KEEP_S));
    mesh.heal();
    mesh.run_for(secs(120 + GONE_S));
    assert_eq!(texts(&read(&mut mesh, 5, group, id)), [("cross the bridge", true)]);
}
