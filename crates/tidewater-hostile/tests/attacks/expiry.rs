//! Members who try to make use of the time that messages are kept for.

use std::time::Duration;

use tidewater_core::{
    api::{DeliveryState, Happening},
    forensics,
    ledger::settings::Setting,
    messages::sealed::{After, Envelope},
    wire::Item,
};
use tidewater_drill::scenario::{NodeFault, NodeSet};

use crate::siege::{MOMENT, SETTLE, Siege};

/// Several times the shortest that a group may choose.
const LONG: Duration = Duration::from_secs(300);

#[test]
fn a_member_cannot_make_its_messages_vanish_sooner_than_the_group_has_chosen() {
    for keep_s in [None, Some(3600)] {
        let mut siege = Siege::start(4, 4);
        let (id, victim) = (siege.id, siege.person(0));
        siege.command(0, |node, now| node.set(now, id, Setting::Keep(keep_s)));
        siege.run_for(SETTLE);
        let mut culprit = siege.turn(3);
        culprit.forger.commit();
        let epoch = culprit.forger.falsify(|header| header.keep_s = Some(1));
        let message = culprit.forger.message(&epoch, 1, "I never said this");
        culprit.serve(victim, epoch.backlog(victim, vec![message]));
        siege.pass(SETTLE, &mut [&mut culprit]);
        siege.run_for(LONG);
        assert_eq!(siege.inbox(0, id), ["I never said this"]);
    }
}

#[test]
fn a_lasting_message_is_still_given_after_a_follower_has_expired() {
    let mut siege = Siege::start(4, 4);
    let (mut sender, id, reader) = (siege.turn(3), siege.id, siege.person(0));
    siege.command(0, |node, now| node.set(now, id, Setting::Keep(Some(60))));
    let (lasting, _) = (sender.forger.head.clone(), sender.forger.commit());
    let fleeting = sender.forger.falsify(|header| header.keep_s = Some(60));
    let envelope = Envelope { after: After::Previous, ..sender.forger.envelope(&fleeting, 2) };
    sender.serve(
        reader,
        fleeting.backlog(reader, vec![sender.forger.seal(&fleeting, envelope, "second")]),
    );
    siege.pass(3 * SETTLE, &mut [&mut sender]);
    assert_eq!(siege.ahead(0, id), ["second"]);
    siege.pass(LONG, &mut [&mut sender]);

    let first = sender.forger.message(&lasting, 1, "first");
    sender.serve(reader, lasting.backlog(reader, vec![first.clone()]));
    sender.push(reader, Item::Message(first));
    siege.pass(SETTLE + MOMENT, &mut [&mut sender]);
    let given: Vec<_> =
        siege.events(0, id).into_iter().filter(|it| it.message().is_some()).collect();
    assert!(matches!(&given[..], [Happening::Late(it)] if it.content.text == "first"), "{given:?}");
}

#[test]
fn an_expired_message_and_its_key_cannot_be_put_back_on_a_disk() {
    let mut siege = Siege::start(4, 4);
    let (id, victim) = (siege.id, siege.person(0));
    siege.command(0, |node, now| node.set(now, id, Setting::Keep(Some(60))));
    siege.run_for(MOMENT);
    siege.send(1, id, "fleeting");
    siege.run_for(MOMENT);
    let (mut hoarder, hoard) = (siege.turn(3), forensics::sealed_messages(siege.disk(3), id));
    let epoch = hoarder.forger.head.clone();
    assert_eq!(hoard[0].envelope.epoch, epoch.epoch.tag());
    siege.run_for(LONG);

    hoarder.serve(victim, epoch.backlog(victim, hoard));
    siege.pass(SETTLE, &mut [&mut hoarder]);
    let disk = siege.disk(0);
    assert_eq!(
        (forensics::sealed_messages(disk, id).len(), forensics::read_keys(disk, id).len()),
        (0, 1)
    );
}

/// It has a message kept under an epoch that nobody is in, and pushes the commit once that has aged.
#[test]
fn a_member_cannot_have_others_write_under_an_epoch_whose_time_is_up_or_nearly() {
    for age_s in [560, 900] {
        let mut siege = Siege::start(4, 4);
        let (id, reader) = (siege.id, siege.person(0));
        siege.command(0, |node, now| node.set(now, id, Setting::Keep(Some(600))));
        siege.run_for(SETTLE);
        let mut culprit = siege.turn(3);
        culprit.forger.commit();
        let aged = culprit.forger.falsify(|it| (it.height, it.keep_s) = (1000, Some(600)));
        culprit.serve(reader, aged.backlog(reader, vec![culprit.forger.message(&aged, 1, "bait")]));
        siege.pass(SETTLE, &mut [&mut culprit]);
        assert!(siege.inbox(1, id) == ["bait"] && siege.head(1).tag() != aged.tag());
        siege.run_for(Duration::from_secs(age_s));

        siege.people(0..3).into_iter().for_each(|peer| culprit.announce(peer, &aged));
        siege.pass(4 * MOMENT, &mut [&mut culprit]);
        assert!(siege.head(1).tag().height >= 1000, "it was not heeded");
        siege.send(1, id, "for ten minutes");
        siege.run_for(Duration::from_secs(590));
        assert_eq!(siege.inbox(2, id), ["for ten minutes"], "{age_s}");
    }
}

/// Messages are kept for ten minutes, and only node 0 may change that. Node 1 is cut off while node 3
/// has a bait kept under an epoch of its own, for `age_s`. Node 1's clock is `slow_s` behind.
fn writes_under_a_pushed_epoch(age_s: u64, slow_s: u32) {
    let mut siege = Siege::start(4, 4);
    (slow_s > 0).then(|| siege.inflict(1, NodeFault::Clock(-f64::from(slow_s))));
    let (id, admin) = (siege.id, siege.person(0));
    siege.command(0, |node, now| node.choose_admins(now, id, &[admin]));
    siege.command(0, |node, now| node.set(now, id, Setting::Keep(Some(600))));
    siege.run_for(SETTLE);
    let mut culprit = siege.turn(3);
    siege.partition([NodeSet::from([0, 2]), NodeSet::from([1])]);
    culprit.forger.commit();
    let aged = culprit.forger.falsify(|it| (it.height, it.keep_s) = (1000, Some(600)));
    culprit.serve(admin, aged.backlog(admin, vec![culprit.forger.message(&aged, 1, "bait")]));
    siege.pass(SETTLE, &mut [&mut culprit]);
    siege.run_for(Duration::from_secs(age_s));

    culprit.reaches = (1..2).into();
    culprit.announce(siege.person(1), &aged);
    siege.pass(4 * MOMENT, &mut [&mut culprit]);
    let message = siege.send(1, id, "for ten minutes");
    siege.heal();
    siege.wait_for(3 * SETTLE, |it| it.delivery(1, id, message).state == DeliveryState::Saved);
    siege.run_for(Duration::from_secs(120));
    for reader in [0, 2] {
        assert!(siege.inbox(reader, id).contains(&"for ten minutes".into()), "gone at {reader}");
    }
}

#[test]
fn a_saved_message_is_not_erased_early_because_its_sender_was_pushed_an_old_epoch() {
    [0, 700].into_iter().for_each(|age_s| writes_under_a_pushed_epoch(age_s, 0));
}

#[test]
fn a_slow_clock_does_not_help_to_have_a_message_erased_early() {
    writes_under_a_pushed_epoch(700, 700);
}

#[test]
fn nobody_keeps_others_messages_from_expiring_by_writing_on_under_their_epoch() {
    let mut siege = Siege::start(3, 3);
    let (id, holder) = (siege.id, siege.person(0));
    siege.command(0, |node, now| node.set(now, id, Setting::Keep(Some(60))));
    siege.run_for(SETTLE);
    siege.send(1, id, "for a minute");
    siege.run_for(MOMENT);
    let mut thief = siege.expel(2);
    for count in 1..=15 {
        let message = thief.forger.message(&thief.forger.head, count, "again");
        thief.push(holder, Item::Message(message));
        siege.pass(2 * SETTLE, &mut [&mut thief]);
        assert!(count > 1 || siege.inbox(0, id) == ["for a minute", "again"]);
    }
    assert!(siege.inbox(0, id).is_empty());
}
