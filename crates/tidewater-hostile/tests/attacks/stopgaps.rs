//! Stopgaps that a sender must not seal under. Each is only its author's word.

use std::time::Duration;

use tidewater_core::{
    api::UpdateState,
    epochs::{
        header::{EpochTag, Header},
        roster::Roster,
    },
    wire::{Duty, Hello, Item, Talk},
};
use tidewater_drill::NodeIndex;
use tidewater_hostile::Forged;

use crate::{
    siege::{Enemy, MOMENT, SETTLE, Siege},
    stalling::rumour,
};

/// Nodes 0 to 2 are honest, 3 is hostile, and 4 is removed. No commit carries that out, since the
/// culprit speaks of a better head, and so every gate is shut.
struct Stall {
    siege: Siege,
    culprit: Enemy,
    former: Enemy,
}

impl Stall {
    fn begin() -> Stall {
        let mut stall = Stall::before_the_removal();
        stall.shut();
        stall
    }

    fn before_the_removal() -> Stall {
        let mut siege = Siege::start(5, 6);
        Stall { culprit: siege.turn(3), former: siege.turn(4), siege }
    }

    fn shut(&mut self) {
        let id = self.siege.id;
        self.pass(MOMENT);
        self.siege.remove(0, id, 4);
        self.pass(MOMENT);
        assert!(self.siege.roster(0, id).contains(4));
    }

    fn pass(&mut self, span: Duration) {
        let mut rumour = rumour(self.siege.people(0..3), (10, 0));
        for _ in 0..span.as_millis() / 10 {
            rumour(&mut self.culprit);
            self.siege.pass(MOMENT / 50, &mut [&mut self.culprit, &mut self.former]);
        }
    }

    /// Gives node 0 the culprit's stopgap for these nodes.
    fn offer(&mut self, nodes: &[NodeIndex], has_key: bool) -> Forged {
        let stopgap =
            self.culprit.forger.stopgap(nodes.iter().map(|&node| self.siege.person(node)));
        self.push(&stopgap, has_key);
        stopgap
    }

    fn push(&mut self, epoch: &Forged, has_key: bool) {
        let key = has_key.then(|| epoch.key());
        let push = self.culprit.forger.push(epoch.items().remove(0), Duty::None, key);
        self.culprit.intruder.say(self.siege.person(0), &push);
        self.siege.pass(MOMENT / 5, &mut [&mut self.culprit, &mut self.former]);
    }

    /// The epoch that node 0's next message is sealed under. It must reach the honest, and not the
    /// removed member.
    #[track_caller]
    fn send(&mut self) -> EpochTag {
        let id = self.siege.id;
        let message = self.siege.send(0, id, "meanwhile");
        self.pass(MOMENT);
        assert!((1..3).all(|node| self.siege.inbox(node, id) == ["meanwhile"]));
        assert!(!self.former.overheard().iter().any(|item| matches!(item, Item::Message(_))));
        self.siege.delivery(0, id, message).epoch.expect("it is sealed").into()
    }
}

#[test]
fn a_members_stopgap_for_everyone_is_sealed_under() {
    let mut stall = Stall::begin();
    let stopgap = stall.offer(&[0, 1, 2], true);
    assert_eq!(stall.send(), stopgap.tag());
}

#[test]
fn a_stopgap_that_omits_a_member_or_lists_anyone_without_a_seat_is_not_sealed_under() {
    for nodes in [&[0, 1][..], &[0, 1, 2, 4], &[0, 1, 2, 5]] {
        let mut stall = Stall::begin();
        let stopgap = stall.offer(nodes, true);
        assert_ne!(stall.send(), stopgap.tag());
    }
}

#[test]
fn a_stopgap_that_omits_the_senders_guest_is_not_sealed_under() {
    let mut stall = Stall::begin();
    let (stopgap, id) = (stall.offer(&[0, 1, 2], true), stall.siege.id);
    stall.siege.add(0, id, 5);
    assert_ne!(stall.send(), stopgap.tag());
}

#[test]
fn a_stopgap_whose_key_is_withheld_holds_up_no_message() {
    let mut stall = Stall::begin();
    let stopgap = stall.offer(&[0, 1, 2], false);
    assert_ne!(stall.send(), stopgap.tag());
}

#[test]
fn an_epoch_that_is_no_stopgap_is_not_taken_for_one() {
    let mut stall = Stall::begin();
    let root = stall.culprit.forger.invent(0, stall.siege.people(0..3));
    stall.push(&root, true);
    assert_ne!(stall.send(), root.tag());
}

#[test]
fn a_removed_members_stopgap_is_not_sealed_under_whether_it_lists_its_author_or_not() {
    for is_listed in [true, false] {
        let mut stall = Stall::begin();
        let mut stopgap = stall.former.forger.stopgap(stall.siege.people(0..4));
        if !is_listed {
            let roster = Roster::new(stall.siege.people(0..4));
            let header = Header { roster: roster.hash(), ..(*stopgap.epoch.header).clone() };
            stopgap.epoch = stall.former.forger.sign(header, roster);
        }
        // Its notice is dropped, but the proof that comes with any message is looked at.
        let mut forged = stall.former.forger.message(&stopgap, 1, "");
        forged.envelope.urgent = true;
        stall.former.talk(stall.siege.person(0), Talk::Backlog(stopgap.backlog(vec![forged])));
        stall.push(&stopgap, true);
        assert_ne!(stall.send(), stopgap.tag());
    }
}

#[test]
fn a_stopgap_is_sealed_under_for_thirty_seconds_also_after_a_refresh() {
    for (wait, is_used) in [(2 * SETTLE, true), (3 * SETTLE, false)] {
        let mut stall = Stall::before_the_removal();
        let (stopgap, id) = (stall.offer(&[0, 1, 2], true), stall.siege.id);
        let refresh = stall.siege.refresh(0, id);
        stall.siege.pass(wait, &mut [&mut stall.culprit]);
        assert_eq!(stall.siege.update(0, id, refresh), UpdateState::Applied);
        stall.shut();
        assert_eq!(stall.send() == stopgap.tag(), is_used);
    }
}

#[test]
fn a_stopgap_is_no_claim_and_is_never_entered_even_if_it_is_claimed() {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, id, peers) = (siege.turn(3), siege.id, siege.people(0..3));
    let (stopgap, head) = (culprit.forger.stopgap(peers.clone()), siege.head(0).tag());
    let is_chased = |talk: &Talk| matches!(talk, Talk::AskWay(_) | Talk::AskPieces(_));
    culprit.push(peers[0], stopgap.items().remove(0));
    siege.pass(SETTLE, &mut [&mut culprit]);
    assert!(!culprit.was_told(is_chased));

    let hello = Hello { head: Some(stopgap.tag()), ..culprit.forger.hello() };
    let claim = |culprit: &mut Enemy| {
        peers.iter().for_each(|&peer| culprit.talk(peer, Talk::Hello(hello.clone())));
    };
    siege.suffer(SETTLE, &mut culprit, claim);
    assert!(culprit.was_told(is_chased));
    assert!(siege.agree(id, 0..3) && siege.head(0).tag() == head);
    siege.outlast(0..3, &mut culprit, claim);
}
