//! What the history says of one message.

use super::{CallFacts, Life, Moment};
use crate::history::{Command, DeliveryState, EpochId, Event, Id, Message, Micros, Node, Text};

pub struct MessageFacts {
    pub id: Id,
    pub sender: Node,
    /// The call that sent it. Only a forged message has none, or a handover.
    pub call: Option<CallFacts>,
    pub is_handover: bool,
    /// When the sender's client was given its ID.
    pub replied: Option<Moment>,
    /// When the sender's log first had it, in the life that sent it.
    pub logged: Option<Moment>,
    /// When each later life of the sender got it back.
    pub got_back: Vec<(Moment, Life)>,
    /// The last life of the sender that found it on a restored disk.
    pub restored_in: Option<Life>,
    /// One, unless a restored sender sealed it again.
    pub seals: Vec<Seal>,
    pub saved: Option<Saved>,
    pub unsent: Option<Moment>,
    pub showings: Vec<Showing>,
    /// The times that it was offered while an earlier one was missing.
    pub ahead: Vec<Showing>,
    /// The times that it was handed over after a later one had been shown.
    pub late: Vec<Showing>,
    /// For the showings that the drill read late: when each was durable, and whose it is.
    pub shown_late: Vec<(Micros, Node)>,
    /// Readers who were given another sender or text than the call's.
    pub garbled: Vec<(Moment, Node)>,
}

#[derive(Clone, Copy)]
pub struct Seal {
    pub epoch: EpochId,
    /// When, and in which life, the sender said so. Its disk may have gone before it could.
    pub reported: Option<(Moment, Life)>,
    /// The last life of the sender whose log had it sealed so.
    pub held_in: Option<Life>,
}

/// The first report that a message is saved.
pub struct Saved {
    pub reported: Moment,
    /// When that report was durable, which is earlier if the drill read it late.
    pub made_at: Micros,
    pub epoch: Option<EpochId>,
    pub holders: Vec<Node>,
}

/// There are fifteen million of these in a run at full scale.
#[derive(Clone, Copy)]
pub struct Showing {
    pub at: Micros,
    pub reader: Node,
    pub life: Life,
    /// Which of the message's seals the reader has.
    pub seal: u16,
}

impl MessageFacts {
    pub fn new(id: Id, sender: Node, call: Option<CallFacts>) -> MessageFacts {
        MessageFacts {
            id,
            sender,
            call,
            is_handover: false,
            replied: None,
            logged: None,
            got_back: Vec::new(),
            restored_in: None,
            seals: Vec::new(),
            saved: None,
            unsent: None,
            showings: Vec::new(),
            ahead: Vec::new(),
            late: Vec::new(),
            shown_late: Vec::new(),
            garbled: Vec::new(),
        }
    }

    pub fn text(&self) -> Option<Text> {
        match self.call?.command {
            Command::Send(text) | Command::Probe(text) => Some(text),
            _ => None,
        }
    }

    /// The epoch whose members it is for.
    pub fn epoch(&self) -> Option<EpochId> {
        let saved = self.saved.as_ref().and_then(|saved| saved.epoch);
        saved.or(self.seals.first().map(|seal| seal.epoch))
    }

    /// Whether it was certainly sent before `other`, by the same life of the same sender. Calls
    /// that overlapped are in the order of the sender's log.
    pub fn precedes(&self, other: &MessageFacts) -> bool {
        let before = |a: Option<Moment>, b: Option<Moment>| a.zip(b).is_some_and(|(a, b)| a < b);
        let called = |message: &MessageFacts| message.call.map(|call| call.made);
        before(self.replied, called(other))
            || (before(self.logged, other.logged) && !before(other.replied, called(self)))
    }

    /// Every time that a client was given it, in its inbox or out of turn.
    pub fn readings(&self) -> impl Iterator<Item = &Showing> + Clone {
        self.showings.iter().chain(&self.ahead).chain(&self.late)
    }

    /// A client is given it.
    pub fn read(&mut self, now: Moment, event: &Event, life: Life, message: &Message) -> Showing {
        let reader = event.node;
        self.is_handover |= message.text == Text::HANDOVER;
        self.shown_late.extend(event.lag.map(|lag| (now.at.saturating_sub(lag), reader)));
        if message.sender != self.sender || self.text().is_some_and(|text| text != message.text) {
            self.garbled.push((now, reader));
        }
        self.seal(message.epoch, None, None);
        let seal = self.seals.iter().position(|seal| Some(seal.epoch) == message.epoch);
        Showing { at: now.at, reader, life, seal: seal.unwrap_or(0) as u16 }
    }

    pub fn accept(&mut self, now: Moment, life: Life, epoch: Option<EpochId>) {
        let sent_in_this_life = self.call.is_some_and(|call| call.life == life);
        if sent_in_this_life {
            self.logged.get_or_insert(now);
        } else {
            self.got_back.push((now, life));
        }
        self.seal(epoch, sent_in_this_life.then_some((now, life)), Some(life));
    }

    pub fn deliver(
        &mut self,
        (now, life): (Moment, Life),
        lag: Option<Micros>,
        state: DeliveryState,
        epoch: Option<EpochId>,
        holders: &[Node],
    ) {
        // A later life may be going over its old log, which says nothing of when it sealed. Only
        // an epoch that nobody has named before is then news.
        let sent_in_this_life = self.call.is_some_and(|call| call.life == life);
        let news = self.seals.iter().all(|seal| Some(seal.epoch) != epoch);
        let first_hand = sent_in_this_life || (news && !self.seals.is_empty());
        self.seal(epoch, first_hand.then_some((now, life)), Some(life));
        match state {
            DeliveryState::Saved if self.saved.is_none() => {
                let made_at = now.at.saturating_sub(lag.unwrap_or(0));
                self.saved =
                    Some(Saved { reported: now, made_at, epoch, holders: holders.to_vec() });
            }
            DeliveryState::Unsent if sent_in_this_life => self.unsent = Some(now),
            _ => {}
        }
    }

    fn seal(
        &mut self,
        epoch: Option<EpochId>,
        reported: Option<(Moment, Life)>,
        held_in: Option<Life>,
    ) {
        let Some(epoch) = epoch else { return };
        match self.seals.iter_mut().find(|seal| seal.epoch == epoch) {
            Some(seal) => {
                seal.reported = seal.reported.or(reported);
                seal.held_in = seal.held_in.max(held_in);
            }
            None => self.seals.push(Seal { epoch, reported, held_in }),
        }
    }
}
