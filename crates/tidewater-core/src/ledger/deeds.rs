//! What a lost key has done in a group since it was lost.
//!
//! A revocation has seen nothing of most groups, and a thief chooses the past that its updates name.
//! So a ledger can't tell by itself where a key's authority ended, but each member can: it keeps a
//! diary of the [`Deed`]s that it has taken, and when. [`reckon`] goes through that diary.
//!
//! Nothing here changes what an update means. Those whom the thief let in are put out by ordinary
//! removals, and those whom it put out come back by ordinary joins, once someone has confirmed them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{
    Ledger,
    mistakes::{FalseLoss, Mistake},
    settings::Setting,
    update::{Action, SignedUpdate, Witness},
};
use crate::{api::SeatState, ids::PersonId, organisation::notice::NoticeId};

/// A person, and whether their seat stood just before.
type Subject = (PersonId, bool);

/// What an update did, as far as it may have to be undone.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs)] // The fields say what they are.
pub enum Deed {
    /// A join.
    Invited { by: PersonId, guests: Vec<Subject> },
    /// A removal.
    Removed { by: PersonId, whom: Subject },
    /// A removal that records an officer's revocation. See [`Loss`](super::update::Loss).
    Recorded { by: PersonId, whom: Subject, officer: PersonId, notice: NoticeId, witness: Witness },
    /// These seats stood, and have been overturned.
    Fell(Vec<PersonId>),
    /// A new name for the group.
    Renamed { by: PersonId, from: String },
    /// Someone took back their seat on an officer's warrant, which concerns the key `lost`.
    Reinstated { who: Subject, officer: PersonId, lost: PersonId },
    /// A new time for which messages are kept.
    Retimed { by: PersonId, from: Option<u32> },
    /// A choice of admins.
    Appointed { by: PersonId },
}

impl Deed {
    /// The deeds of the `new` updates of a ledger, which had this name, time to keep and members before.
    pub fn of(
        ledger: &Ledger,
        (name, mut keep_s, stood): (&str, Option<u32>, &[PersonId]),
        new: &[SignedUpdate],
    ) -> Vec<Deed> {
        let subject = |person| (person, stood.binary_search(&person).is_ok());
        let mut name = name.to_owned();
        let deed = |update: &SignedUpdate| {
            let by = update.author;
            Some(match &update.action {
                Action::Join(_) | Action::Tap(_) | Action::Replace { .. } => {
                    Deed::Invited { by, guests: update.concerns().map(subject).collect() }
                }
                Action::Remove { person, loss, .. }
                    if loss.is_none() || update.puppet().is_some() =>
                {
                    Deed::Removed { by, whom: subject(*person) }
                }
                Action::Remove { person, loss: Some(loss), .. } => Deed::Recorded {
                    by,
                    whom: subject(*person),
                    officer: loss.revocation.signer,
                    notice: loss.revocation.id(),
                    witness: loss.witness,
                },
                Action::Rename(to) => {
                    Deed::Renamed { by, from: std::mem::replace(&mut name, to.clone()) }
                }
                &Action::Set(Setting::Keep(to)) => {
                    Deed::Retimed { by, from: std::mem::replace(&mut keep_s, to) }
                }
                Action::Set(Setting::Admins(_)) => Deed::Appointed { by },
                Action::Reinstate(it) => {
                    let (officer, lost) = (it.warrant.signer, it.warrant.lost);
                    Deed::Reinstated { who: subject(by), officer, lost }
                }
                _ => return None,
            })
        };
        let mut deeds: Vec<_> = new.iter().filter_map(deed).collect();
        let has_fallen = |&person: &PersonId| {
            ledger.seats.get(person).is_some_and(|seat| seat.state == SeatState::Overturned)
        };
        let fallen: Vec<_> = stood.iter().copied().filter(has_fallen).collect();
        deeds.extend((!fallen.is_empty()).then_some(Deed::Fell(fallen)));
        deeds
    }
}

/// A revocation, as one member sees it.
#[derive(Clone, Copy, Debug)]
pub struct Lost {
    /// The notice.
    pub notice: NoticeId,
    /// When the device was lost, by the diary's clock.
    pub since: u64,
    /// Until when a deed came well before the notice, by the same clock.
    pub unaware_until: u64,
    /// Whether the diary goes back that far, and how well.
    pub witness: Witness,
}

/// What is to be undone.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Reckoning {
    /// Those who stand, and have only a thief to thank for it.
    pub puppets: Vec<PersonId>,
    /// The same, whether they still stand or not.
    pub intruders: BTreeSet<PersonId>,
    /// Those of them whom this member saw come, before any word of the loss.
    pub seen_to_come: BTreeSet<PersonId>,
    /// Those who don't stand, and have only a thief to blame; each with the lost key behind it.
    pub wronged: BTreeMap<PersonId, PersonId>,
    /// Those whom a thief has removed, and nobody else has.
    pub victims: BTreeSet<PersonId>,
    /// The lost keys that a member removed after their loss, as one does who hears of it before an officer.
    pub forestalled: BTreeSet<PersonId>,
    /// The name that the group had, if a thief has changed it.
    pub name: Option<String>,
    /// Likewise its setting of how long messages are kept.
    pub keep: Option<Setting>,
    /// Whether its admins are a thief's choice, or are all thieves and puppets.
    pub is_usurped: bool,
    /// The lost keys whose records might not convince a member who was away: none is of the
    /// revocation in force, and by as good a witness who is not lost and has been here as long.
    pub unattested: BTreeSet<PersonId>,
    /// The lost keys whose revocation a witness has recorded.
    pub witnessed: BTreeSet<PersonId>,
    /// Those about whose guests some member has said that its user is asked.
    pub asking: BTreeSet<PersonId>,
}

impl Reckoning {
    /// Whether nothing is left that a member undoes unasked.
    pub fn is_clear(&self) -> bool {
        self.puppets.is_empty() && self.name.is_none() && self.keep.is_none() && !self.is_usurped
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Status {
    Rightful,
    Gone,
    /// By this lost key, or by its puppets.
    Wronged(PersonId),
    /// Let in by this key or by its puppets, or by nobody but themselves.
    Puppet(PersonId),
}

/// Goes through the diary of `me`. Deeds from before `horizon` make nobody a puppet any more, since what
/// justified them may be older than the diary.
///
/// A member who was away takes rightful deeds late, and would think them the thief's. So once a
/// witness has recorded a revocation, whomever that witness has left seated stays. That member may
/// doubt the witness too, if the lost key let it in, so those who were here earlier also record it.
/// And a witness whose clock may have been set overrules nobody who `was_there`, which says of a deed's time
/// and a loss's whether this member then took what came as it came. Nor does any witness, on a guest whom
/// such a member had before the notice: a clock can be slow and show no sign of it.
pub fn reckon(
    ledger: &Ledger,
    (me, diary): (PersonId, &[(u64, Deed)]),
    (lost, taken_back): (&BTreeMap<PersonId, Lost>, &[FalseLoss]),
    (horizon, was_there): (u64, &dyn Fn(u64, u64) -> bool),
) -> Reckoning {
    let replay = |settled, left_seated| {
        let (people, removed, witnessed, outlasted, striker, found) = Default::default();
        let mut replay = Replay {
            ledger,
            lost,
            was_there,
            settled,
            witnessed,
            left_seated,
            outlasted,
            people,
            removed,
            striker,
            found,
        };
        let mut mistakes =
            Vec::from_iter(taken_back.iter().map(|&it| Mistake::new(it, ledger, me, diary)));
        for (place, entry @ (at, deed)) in diary.iter().enumerate() {
            let (later, is_thief) =
                (&diary[place + 1..], |it| replay.thief_behind(it, *at).is_some());
            let misled_by =
                mistakes.iter_mut().filter_map(|it| it.take(entry, later, is_thief)).min();
            replay.note_outlasted(deed);
            replay.take(*at, deed, *at >= horizon, misled_by);
        }
        replay
    };
    let first = replay(BTreeMap::new(), BTreeSet::new());
    let Replay { people, removed, witnessed, found: mut reckoning, .. } =
        replay(first.witnessed, first.outlasted);
    reckoning.name.take_if(|it| it == ledger.name());
    reckoning.keep.take_if(|it| *it == Setting::Keep(ledger.settings().keep_s()));
    reckoning.witnessed = witnessed.into_keys().collect();
    reckoning.unattested = unattested(me, diary, lost);
    reckoning.victims =
        removed.into_iter().filter(|(_, rightly)| !rightly).map(|it| it.0).collect();
    for (person, status) in people {
        reckoning.intruders.extend(matches!(status, Status::Puppet(_)).then_some(person));
        match (status, ledger.seats.stands(person)) {
            (Status::Puppet(_), true) if !lost.contains_key(&person) => {
                reckoning.puppets.push(person);
            }
            (Status::Wronged(by), false) => _ = reckoning.wronged.insert(person, by),
            _ => {}
        }
    }
    if reckoning.is_usurped || !reckoning.puppets.is_empty() {
        let admins = ledger.authority().admins;
        let is_enemy = |it| lost.contains_key(it) || reckoning.puppets.contains(it);
        reckoning.is_usurped =
            !admins.is_empty() && (reckoning.is_usurped || admins.iter().all(is_enemy));
    }
    reckoning
}

/// See [`Reckoning::unattested`].
fn unattested(
    me: PersonId,
    diary: &[(u64, Deed)],
    lost: &BTreeMap<PersonId, Lost>,
) -> BTreeSet<PersonId> {
    // Those who came after this member, by way of a lost key.
    let mut juniors = BTreeSet::new();
    let mut is_attested = BTreeMap::new();
    for (_, deed) in diary {
        match deed {
            Deed::Invited { guests, .. } if guests.iter().any(|it| it.0 == me) => juniors.clear(),
            Deed::Invited { by, guests } if lost.contains_key(by) || juniors.contains(by) => {
                juniors.extend(guests.iter().filter(|it| !it.1).map(|it| it.0));
            }
            &Deed::Recorded { by, whom: (key, _), notice, witness, .. } => {
                let Some(own) = lost.get(&key).filter(|it| it.witness != Witness::No) else {
                    continue;
                };
                let is_as_good = [Witness::Sure, own.witness].contains(&witness)
                    && !juniors.contains(&by)
                    && !lost.contains_key(&by);
                *is_attested.entry(key).or_default() |=
                    notice == own.notice && (by == me || is_as_good);
            }
            _ => {}
        }
    }
    is_attested.into_iter().filter(|(_, is): &(_, bool)| !is).map(|it| it.0).collect()
}

struct Replay<'a> {
    ledger: &'a Ledger,
    lost: &'a BTreeMap<PersonId, Lost>,
    was_there: &'a dyn Fn(u64, u64) -> bool,
    /// The keys whose revocation a witness has recorded: by an earlier replay, and by this one.
    /// With each, whether that witness was sure.
    settled: BTreeMap<PersonId, bool>,
    witnessed: BTreeMap<PersonId, bool>,
    /// Each such key with those who were removed only after that record, likewise by the two replays.
    left_seated: BTreeSet<(PersonId, PersonId)>,
    outlasted: BTreeSet<(PersonId, PersonId)>,
    people: BTreeMap<PersonId, Status>,
    /// Who has been removed, and whether ever rightly.
    removed: BTreeMap<PersonId, bool>,
    /// The lost key behind the last removal, if one was.
    striker: Option<PersonId>,
    /// What needs no more than one pass through the diary.
    found: Reckoning,
}

impl Replay<'_> {
    /// An honest member may have been `misled_by` an officer's thief.
    fn take(&mut self, at: u64, deed: &Deed, is_recent: bool, misled_by: Option<PersonId>) {
        match deed {
            Deed::Invited { by, guests } => self.take_join(at, *by, guests, is_recent),
            &Deed::Removed { by, whom } => {
                let was_lost = self.lost.get(&whom.0).is_some_and(|it| it.since <= at);
                if was_lost && *self.status(whom) == Status::Rightful {
                    self.found.forestalled.insert(whom.0);
                }
                let is_puppet = matches!(self.status(whom), Status::Puppet(_));
                self.striker = self.thief_behind(by, at).or(misled_by.filter(|_| !is_puppet));
                *self.removed.entry(whom.0).or_default() |= self.striker.is_none();
                self.put_out(whom, false);
            }
            &Deed::Recorded { by, whom, officer, notice, witness } => {
                let lost = self.lost.get(&whom.0);
                let is_credible =
                    self.thief_behind(by, at).is_none() && !self.lost.contains_key(&by);
                self.found.asking.extend((witness == Witness::Asking).then_some(whom.0));
                if matches!(witness, Witness::Sure | Witness::Unsure)
                    && is_credible
                    && lost.is_some_and(|it| it.notice == notice)
                {
                    *self.witnessed.entry(whom.0).or_default() |= witness == Witness::Sure;
                }
                // A revocation that a ruling has taken back was the work of that officer's thief.
                let is_taken_back = lost.is_none() && self.lost.contains_key(&officer);
                self.striker = is_taken_back.then_some(officer).or(self.thief_behind(by, at));
                *self.removed.entry(whom.0).or_default() |= self.striker.is_none();
                self.put_out(whom, true);
            }
            Deed::Fell(people) => self.take_fall(people),
            Deed::Renamed { by, from } => {
                let earliest = self.found.name.take().unwrap_or_else(|| from.clone());
                self.found.name =
                    (misled_by.is_some() || self.is_void(*by, at)).then_some(earliest);
            }
            &Deed::Retimed { by, from } => {
                let earliest = self.found.keep.take().unwrap_or(Setting::Keep(from));
                let is_void = self.is_void(by, at) && !self.would_erase(by, at, &earliest);
                self.found.keep = (misled_by.is_some() || is_void).then_some(earliest);
            }
            &Deed::Appointed { by } => self.found.is_usurped = self.is_void(by, at),
            // A warrant gives back only what a thief took. A member who came after the loss may
            // not have seen that happen, and leaves it to those who were there.
            &Deed::Reinstated { who, officer, lost } => {
                let is_unknown = !self.people.contains_key(&who.0)
                    && !self.lost.contains_key(&officer)
                    && self.lost.get(&lost).is_some_and(|it| it.witness == Witness::No);
                let status = self.status(who);
                if *status == Status::Gone {
                    let is_doubted = is_recent && !is_unknown;
                    *status = if is_doubted { Status::Puppet(who.0) } else { Status::Rightful };
                }
            }
        }
    }

    fn take_join(&mut self, at: u64, by: PersonId, guests: &[Subject], is_recent: bool) {
        let thief = self.thief_behind(by, at);
        for &guest in guests {
            // A record says nothing of a join that comes after it, on a branch that lacks it.
            let stays = |key| {
                self.is_overruled(&self.settled, key, at)
                    && !self.saw_it_first(key, at)
                    && !self.is_overruled(&self.witnessed, key, at)
                    && self.is_left_seated(key, guest.0)
            };
            let thief = thief.filter(|&key| is_recent && !stays(key));
            if thief.is_some_and(|key| self.saw_it_first(key, at)) {
                self.found.seen_to_come.insert(guest.0);
            }
            let status = self.status(guest);
            *status = match (thief, *status) {
                (None, _) => Status::Rightful,
                (Some(key), Status::Gone) => Status::Puppet(key),
                (Some(_), unchanged) => unchanged,
            };
        }
    }

    /// A record from an old ledger overturns the lost key's rightful guests too, whom nobody meant to put
    /// out. Only a member who was here at the loss knows those from the thief's.
    fn take_fall(&mut self, people: &[PersonId]) {
        let (striker, fallen) = (self.striker, BTreeSet::from_iter(people));
        for &person in people {
            let inviter = |it: &PersonId| Some(self.ledger.seats.get(*it)?.inviter);
            let hosts = std::iter::successors(inviter(&person), inviter);
            let host = hosts.take(people.len()).find(|it| !fallen.contains(it));
            let is_witnessed =
                |it: &PersonId| self.lost.get(it).is_some_and(|it| it.witness != Witness::No);
            self.striker = striker.or(host.filter(is_witnessed));
            self.put_out((person, true), true);
        }
        self.striker = striker;
    }

    /// Whether to put this time back would have messages erased sooner, against the word of a witness,
    /// however unsure.
    fn would_erase(&self, author: PersonId, at: u64, earlier: &Setting) -> bool {
        earlier.shortens(self.ledger.settings().keep_s())
            && self.thief_behind(author, at).is_some_and(|key| self.settled.contains_key(&key))
    }

    fn is_left_seated(&self, key: PersonId, guest: PersonId) -> bool {
        self.ledger.seats.stands(guest) || self.left_seated.contains(&(key, guest))
    }

    /// Notes a removal that comes after a witness's record.
    fn note_outlasted(&mut self, deed: &Deed) {
        if let Deed::Removed { whom: (person, true), .. }
        | Deed::Recorded { whom: (person, true), .. } = *deed
        {
            self.outlasted.extend(self.witnessed.keys().map(|&key| (key, person)));
        }
    }

    /// A seat has ended. Only a member who means to end it takes away a claim to have it back.
    fn put_out(&mut self, whom: Subject, is_incidental: bool) {
        let striker = self.striker;
        let status = self.status(whom);
        *status = match (*status, striker) {
            (Status::Rightful, Some(key)) => Status::Wronged(key),
            (Status::Rightful, None) => Status::Gone,
            (Status::Wronged(_), None) if !is_incidental => Status::Gone,
            (unchanged, _) => unchanged,
        };
    }

    fn status(&mut self, (person, stood): Subject) -> &mut Status {
        self.people.entry(person).or_insert(if stood { Status::Rightful } else { Status::Gone })
    }

    /// Whether a choice is a thief's, and no witness has let it stand.
    fn is_void(&self, author: PersonId, at: u64) -> bool {
        self.thief_behind(author, at).is_some_and(|key| !self.is_overruled(&self.settled, key, at))
    }

    /// Whether one of these records outweighs this member's own date for a deed of a lost key.
    fn is_overruled(&self, records: &BTreeMap<PersonId, bool>, key: PersonId, at: u64) -> bool {
        let was_there = self.lost.get(&key).is_some_and(|it| (self.was_there)(at, it.since));
        records.get(&key).is_some_and(|&is_sure| is_sure || !was_there)
    }

    /// Whether this member took a deed of a lost key as it came, and before any word of the loss.
    fn saw_it_first(&self, key: PersonId, at: u64) -> bool {
        self.lost
            .get(&key)
            .is_some_and(|it| at < it.unaware_until && (self.was_there)(at, it.since))
    }

    /// The key that makes a deed void, if any does.
    fn thief_behind(&self, author: PersonId, at: u64) -> Option<PersonId> {
        match self.people.get(&author) {
            Some(&Status::Puppet(key)) => Some(key),
            _ => self.lost.get(&author).filter(|lost| lost.since <= at).map(|_| author),
        }
    }
}
