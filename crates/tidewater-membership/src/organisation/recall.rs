//! What a node that has lost its disk must hear before it seals anything, in any group.
//!
//! It may have forgotten a revocation. A group's own doubt does not bring that back if its other
//! members lack the notice, as the thief in a direct conversation does. Those whom this node told, or
//! heard it from, are its contacts and the colleagues in its groups. So each of them must show that it
//! has no notice which this node lacks, or be passed over by the user.
//!
//! What it holds already needs less, or one dead colleague would keep that from everyone: it is given to a peer
//! once any other colleague is accounted for, and each officer among them. Only the signer of a revocation is sure to hold it.
//!
//! A wiped node learns of its groups one by one, so more can be added until it first seals a message,
//! or has long waited for nobody.

use std::{collections::BTreeSet, time::Duration};

use crate::{
    identity::CardTag,
    ids::PersonId,
    records::{Key, Records, Table},
    time::Instant,
    tuning,
};

/// A colleague, the loss that the row is about, and whether they are accounted for.
pub type Row = (PersonId, CardTag, bool);

/// Who has yet to be heard.
#[derive(Default)]
pub struct Recall {
    /// The card tag that was drawn at the latest loss,
    loss: Option<CardTag>,
    /// and whether that has yet to be settled.
    is_open: bool,
    owed: BTreeSet<PersonId>,
    done: BTreeSet<PersonId>,
    /// Those of them who are colleagues, and so have a row.
    witnesses: BTreeSet<PersonId>,
    /// The officers among those who are owed or done. Each start finds them anew.
    officers: BTreeSet<PersonId>,
    /// When it last began or ceased to wait.
    since: Instant,
    /// Who was asked last, when the next are, and how long it is to those after them.
    asked: PersonId,
    ask_at: Instant,
    wait: Duration,
}

impl Recall {
    /// The disk knows of a loss, and has this card tag. Says whether that is news.
    pub fn on_loss(&mut self, records: &Records, now: Instant, loss: CardTag) -> bool {
        if self.loss == Some(loss) {
            return false;
        }
        let is_open = records.get(&settled_key()) != Some(loss);
        *self = Recall { loss: Some(loss), is_open, since: now, ..Recall::default() };
        for (person, of, is_done) in records.scan::<Row>(&rows_key(), usize::MAX) {
            // Whoever was not heard after an earlier loss still has to be.
            if is_open && of == loss && is_done {
                self.done.insert(person);
                self.witnesses.insert(person);
            } else if is_open {
                self.owed.insert(person);
            }
        }
        true
    }

    /// The loss, while colleagues are still added.
    pub fn open_loss(&self) -> Option<CardTag> {
        self.loss.filter(|_| self.is_open)
    }

    /// These colleagues have to be heard, unless they have been.
    pub fn add(&mut self, records: &mut Records, now: Instant, people: &[PersonId]) {
        let Some(loss) = self.open_loss() else { return };
        for &person in people.iter().filter(|it| !self.done.contains(it)) {
            if self.owed.is_empty() {
                (self.since, self.wait) = (now, Duration::ZERO);
                self.ask_at = now + tuning::BULLETIN_WAIT;
            }
            if self.owed.insert(person) {
                records.put(&rows_key().and(person.0), &(person, loss, false));
            }
        }
    }

    /// These are officers.
    pub fn note_officers(&mut self, people: impl IntoIterator<Item = PersonId>) {
        self.officers.extend(people);
    }

    /// This colleague has been heard, passed over or revoked.
    pub fn account_for(&mut self, records: &mut Records, now: Instant, person: PersonId) {
        let Some(loss) = self.open_loss() else { return };
        if self.owed.remove(&person) {
            self.wait = Duration::ZERO;
            self.since = if self.owed.is_empty() { now } else { self.since };
            self.add_witness(records, loss, person);
        } else if self.done.len() >= tuning::MOST_TOLD {
            // Anyone can make up keys.
            return;
        }
        self.done.insert(person);
    }

    /// This peer has shown the same notices, whether or not it was waited for. Two such speak for all but the officers.
    pub fn on_same_notices(&mut self, records: &mut Records, person: PersonId) {
        if let Some(loss) =
            self.open_loss().filter(|_| self.is_waiting() && self.witnesses.len() < 2)
        {
            self.add_witness(records, loss, person);
        }
    }

    fn add_witness(&mut self, records: &mut Records, loss: CardTag, person: PersonId) {
        debug_assert!(!self.owed.contains(&person), "nobody who is waited for is a witness");
        self.done.insert(person);
        if self.witnesses.insert(person) {
            records.put(&rows_key().and(person.0), &(person, loss, true));
        }
    }

    /// Whether this peer may be revoked, for all that any other colleague has said since the loss.
    pub fn doubts(&self, peer: PersonId) -> bool {
        self.owed.iter().any(|&it| it != peer) && self.witnesses.iter().all(|&it| it == peer)
            || self.owed.intersection(&self.officers).any(|&it| it != peer)
    }

    /// Whether it [doubts](Recall::doubts) anyone at all.
    pub fn doubts_someone(&self) -> bool {
        self.is_waiting() && (self.witnesses.len() < 2 || !self.owed.is_disjoint(&self.officers))
    }

    /// Whether this peer is waited for, or has been heard as a colleague.
    pub fn knows(&self, peer: PersonId) -> bool {
        self.owed.contains(&peer) || self.witnesses.contains(&peer)
    }

    /// Whether nothing may be sealed.
    pub fn is_waiting(&self) -> bool {
        !self.owed.is_empty()
    }

    /// Those for whom it waits.
    pub fn owed(&self) -> &BTreeSet<PersonId> {
        &self.owed
    }

    /// The same, once they have had their time.
    pub fn holdouts(&self, now: Instant) -> Option<&BTreeSet<PersonId>> {
        (now >= self.since + tuning::LISTEN_LIMITS.0).then_some(&self.owed)
    }

    /// Ends it if it has long waited for nobody.
    pub fn end_if_idle(&mut self, records: &mut Records, now: Instant) {
        if !self.is_waiting() && !self.done.is_empty() && now >= self.since + tuning::RECALL_LIFE {
            self.end(records);
        }
    }

    /// Nobody more is added for this loss.
    pub fn end(&mut self, records: &mut Records) {
        if let Some(loss) = self.open_loss() {
            records.erase_all(&rows_key());
            records.put(&settled_key(), &loss);
            *self = Recall { loss: self.loss, ..Recall::default() };
        }
    }

    /// When [`Recall::poll`] is next due.
    pub fn deadline(&self) -> Option<Instant> {
        self.is_waiting().then_some(self.ask_at)
    }

    /// Whom to ask now. They take turns, which grow rarer while nobody answers.
    pub fn poll(&mut self, now: Instant) -> Vec<PersonId> {
        if self.deadline().is_none_or(|at| now < at) {
            return Vec::new();
        }
        self.wait = (2 * self.wait).clamp(tuning::BULLETIN_WAIT, tuning::CONTACT_ROUND);
        self.ask_at = now + self.wait;
        let (earlier, later): (Vec<_>, Vec<_>) =
            self.owed.iter().partition(|&&it| it <= self.asked);
        let next = Vec::from_iter(later.into_iter().chain(earlier).take(tuning::MOST_CALLERS));
        self.asked = next.last().copied().unwrap_or_default();
        next
    }
}

fn rows_key() -> Key {
    Key::own(Table::Doubt).and("colleague")
}

fn settled_key() -> Key {
    Key::own(Table::Doubt).and("recalled")
}
