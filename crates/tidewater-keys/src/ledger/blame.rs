//! Who is who after a theft, given which of a lost key's [deeds](super::deeds) are its thief's.
//!
//! Nothing here changes what an update means. Those whom the thief let in are put out by removals,
//! and those whom it put out come back by joins, at a user's word.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    deeds::{ADMINS, Deed, Kind, Story, TOPICS},
    settings::{SeatId, Setting},
    theft_analysis::Case,
    update::{Action, Certainty, Loss, Witness},
    waiting::reach,
};
use crate::{ids::PersonId, notice::Notice};

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Status {
    #[default]
    Gone,
    Rightful,
    /// Put out by this lost key's thief, or by its puppets.
    Wronged(PersonId),
    /// Let in by one of those, or by nobody but themselves.
    Puppet(PersonId),
    /// Put out by a member who took them for a puppet, and whether that member was sure.
    Mistaken(bool),
}

#[derive(Clone, Copy, Default)]
pub(super) struct Person {
    pub status: Status,
    /// Whose join of theirs has fallen, if no other holds.
    fallen_host: Option<PersonId>,
    /// The lost key behind their last removal, if one was.
    striker: Option<PersonId>,
    /// Whether they have been removed by a thief, and by anyone else.
    removals: (bool, bool),
    /// Whether this node has seen anything happen to them.
    is_followed: bool,
    /// Whether a thief let them in too long ago for that to count.
    has_lapsed: bool,
    /// Whether they have come only by way of someone who had been removed. No member's word is behind them.
    is_smuggled: bool,
}

impl Person {
    pub fn is_victim(&self) -> bool {
        self.removals == (true, false)
    }
}

/// A choice that is to be put back.
#[derive(Clone, Debug, PartialEq)]
pub struct Undoing {
    /// What would do that.
    pub action: Action,
    /// The revoked key on whose account it is due.
    pub key: PersonId,
    /// Whether it was that key's owner's, and was undone by mistake, or on a revocation which has been taken back.
    pub is_amends: bool,
}

/// What goes into the search for suspects, and into no other reading of a story.
#[derive(Default)]
pub(super) struct Beliefs {
    /// The places of the deeds that are only presumed to be their owners'.
    pub presumed: BTreeSet<usize>,
    /// The guests whom a member has let stay, each with the lost key that brought them.
    pub staying: BTreeSet<(PersonId, PersonId)>,
}

/// What a story comes to.
#[derive(Default)]
pub(super) struct Blame {
    pub people: BTreeMap<PersonId, Person>,
    /// The lost keys that had rightful seats, each with the place of a removal that is no record.
    pub dismissed: Vec<(PersonId, usize)>,
    /// By topic.
    pub due: [Option<Undoing>; TOPICS],
    /// By topic, the place of the last rightful choice, if members have since undone something in its author's name.
    pub displaced: [Option<usize>; TOPICS],
    /// The lost key behind the last choice of admins, if one is.
    pub usurper: Option<PersonId>,
    /// A thief's last choice of admins.
    pub seized: Vec<SeatId>,
    /// Those whom a thief has invited, and who seem to have a right to a seat without that.
    seconded: BTreeSet<PersonId>,
}

impl Blame {
    /// Goes through a story, in which the deeds of lost keys at some places are their thieves'. So are the
    /// invitations of outsiders at the `presumed` places: a thief can seat its own device beside this member.
    pub fn of(story: &Story, case: &Case, is_thiefs: &[bool], beliefs: &Beliefs) -> Blame {
        let read = |unsound: &_| Blame::read(story, case, (is_thiefs, beliefs), unsound);
        let blame = read(&BTreeSet::new());
        let unsound = blame.unsound_joins(story, case, is_thiefs);
        if unsound.is_empty() { blame } else { read(&unsound) }
    }

    /// The places of the joins that lead to the seconded, and lie beside a member's removal of their author.
    /// A thief who has a former member's key too can make any number of those.
    fn unsound_joins(&self, story: &Story, case: &Case, is_thiefs: &[bool]) -> BTreeSet<usize> {
        let deeds = || story.deeds.iter().enumerate().filter(|it| !it.1.is_dropped);
        let invitations = || {
            deeds().flat_map(|(at, deed)| {
                let guests = if let Kind::Invited(guests) = &deed.kind { &guests[..] } else { &[] };
                guests.iter().map(move |guest| (at, guest.0, deed.by))
            })
        };
        let mut unsound = BTreeSet::new();
        if self.seconded.is_empty() {
            return unsound;
        }
        let line = reach(self.seconded.iter().copied(), invitations().map(|it| (it.1, it.2)));
        let mut joins = BTreeMap::<_, BTreeSet<_>>::new();
        for (at, _, host) in invitations().filter(|it| line.contains(&it.1)) {
            joins.entry(host).or_default().insert(at);
        }
        for (at, deed) in deeds() {
            if let Kind::Removed(host, _) = deed.kind
                && let Some(joins) = joins.get(&host).filter(|_| !case.lost.contains_key(&host))
                && self.thief_behind(case, deed.by, is_thiefs[at]).is_none()
            {
                let beside = story.beside(deed.id);
                unsound.extend(joins.iter().filter(|&&it| beside[it]));
            }
        }
        unsound
    }

    /// The lost key behind a deed by this person, which `is_thiefs` if it is by such a key.
    fn thief_behind(&self, case: &Case, by: PersonId, is_thiefs: bool) -> Option<PersonId> {
        match self.get(by).status {
            Status::Puppet(key) => Some(key),
            _ => (case.lost.contains_key(&by) && is_thiefs).then_some(by),
        }
    }

    fn read(
        story: &Story,
        case: &Case,
        (is_thiefs, Beliefs { presumed, staying }): (&[bool], &Beliefs),
        unsound: &BTreeSet<usize>,
    ) -> Blame {
        let mut grounds = BTreeMap::new();
        for deed in &story.deeds {
            if let Kind::Removed(_, Some(loss)) = &deed.kind {
                let undone = case.undone_with(story, deed, loss);
                grounds.extend(undone.into_iter().map(|it| (it, &loss.revocation)));
            }
        }
        let (mut blame, mut choices) = (Blame::default(), story.choices.each_ref());
        let mut rightful = [None; TOPICS];
        for (at, deed @ &Deed { id, by, .. }) in story.deeds.iter().enumerate() {
            let thief = blame.thief_behind(case, by, is_thiefs[at]);
            let grounds = grounds.get(&(id, by)).copied();
            match &deed.kind {
                Kind::Invited(guests) => {
                    let is_smuggled = unsound.contains(&at) || blame.get(by).is_smuggled;
                    for &guest in guests {
                        let is_doubted = presumed.contains(&at)
                            && guest.0 != case.me
                            && case.outsiders.contains(&guest.0);
                        let thief = thief.or(is_doubted.then_some(by));
                        let thief = thief.filter(|&key| !staying.contains(&(guest.0, key)));
                        blame.invite(case, deed, (thief, is_smuggled && by != case.me), guest);
                    }
                }
                &Kind::Removed(whom, ref loss) => {
                    let is_rightful = blame.get(whom).status == Status::Rightful;
                    let is_dismissal =
                        is_rightful && loss.is_none() && case.lost.contains_key(&whom);
                    blame.dismissed.extend(is_dismissal.then_some((whom, at)));
                    blame.remove(case, deed, (whom, thief), (loss.as_deref(), grounds));
                }
                Kind::Held(people) if thief.is_some() => {
                    people
                        .iter()
                        .for_each(|&it| blame.remove(case, deed, (it, thief), (None, None)));
                }
                &Kind::Reinstated(officer, key) => blame.reinstate(case, deed, (officer, key)),
                &Kind::Chose(topic, ref action) => {
                    let before = std::mem::replace(&mut choices[topic], action);
                    let is_members = thief.is_none() && grounds.is_none();
                    if !(is_members && blame.follow_change(story, before, action)) {
                        blame.choose(case, (topic, before), thief, grounds);
                    }
                    if let (Some(_), Action::Set(Setting::Admins(list))) = (thief, &**action) {
                        blame.seized.clone_from(list);
                    }
                    if is_members {
                        rightful[topic] = Some(at);
                    }
                    blame.displaced[topic] = rightful[topic]
                        .filter(|&at| grounds.is_some_and(|it| it.lost == story.deeds[at].by));
                }
                Kind::Held(_) | Kind::Nothing => {}
            }
        }
        blame
    }

    pub fn get(&self, person: PersonId) -> Person {
        self.people.get(&person).copied().unwrap_or_default()
    }

    /// Those whom a theft has touched, or whose return would make a choice due.
    pub fn concerned(&self) -> impl Iterator<Item = PersonId> {
        let is_touched =
            |it: &Person| it.removals.0 || !matches!(it.status, Status::Gone | Status::Rightful);
        let touched = self.people.iter().filter(move |it| is_touched(it.1)).map(|it| *it.0);
        touched.chain(self.due.iter().flatten().map(|it| it.key))
    }

    pub fn is_intruder(&self, person: PersonId) -> bool {
        matches!(self.get(person).status, Status::Puppet(_))
    }

    /// The lost key that has cost someone a rightful seat in passing: by the removal of their host, by
    /// its own record from an old ledger, or by a removal that their join had not seen.
    pub fn cause_of_fall(&self, person: PersonId, case: &Case) -> Option<PersonId> {
        let hosts = std::iter::successors(Some(person), |&it| self.get(it).fallen_host);
        let host = hosts.take(self.people.len()).last()?;
        self.get(host)
            .striker
            .or(Some(host).filter(|it| *it != person && case.lost.contains_key(it)))
    }

    /// Someone as a deed finds them. A join that has fallen through no thief's fault gives no claim.
    fn meet(&mut self, case: &Case, deed: &Deed, person: PersonId) -> &mut Person {
        let is_out =
            self.get(person).fallen_host.is_some() && self.cause_of_fall(person, case).is_none();
        let it = self.people.entry(person).or_default();
        if is_out && it.status == Status::Rightful {
            it.status = Status::Gone;
        }
        it.is_followed |= case.diary.taken.contains_key(&deed.id);
        it
    }

    fn invite(
        &mut self,
        case: &Case,
        deed: &Deed,
        (thief, is_smuggled): (Option<PersonId>, bool),
        (guest, has_fallen): (PersonId, bool),
    ) {
        let it = self.meet(case, deed, guest);
        let has_claim =
            matches!(it.status, Status::Rightful | Status::Wronged(_)) && !it.is_smuggled;
        match thief.filter(|_| guest != deed.by && !case.diary.lets_stay(guest, deed.id)) {
            Some(key) if case.is_recent(deed) => {
                if has_claim {
                    self.seconded.insert(guest);
                } else if !matches!(it.status, Status::Puppet(_)) {
                    it.status = Status::Puppet(key);
                }
            }
            // Nor does a smuggler's word make good a thief's.
            None if is_smuggled && matches!(it.status, Status::Puppet(_)) => {}
            thief => {
                let was_puppet = matches!(it.status, Status::Puppet(_));
                it.is_smuggled = is_smuggled && !has_claim;
                let has_another = it.status == Status::Rightful && it.fallen_host.is_none();
                it.fallen_host = (has_fallen && !has_another).then_some(deed.by);
                (it.status, it.has_lapsed) = (Status::Rightful, thief.is_some());
                self.seconded.extend(was_puppet.then_some(guest));
            }
        }
    }

    /// Only a member who means to end a seat takes away a claim to have it back.
    fn remove(
        &mut self,
        case: &Case,
        deed: &Deed,
        (whom, thief): (PersonId, Option<PersonId>),
        (loss, grounds): (Option<&Loss>, Option<&Notice>),
    ) {
        let unasked = loss.filter(|it| it.witness != Witness::Asking || it.revocation.lost == whom);
        let notice = unasked.map(|it| &it.revocation).or(grounds);
        // A device that gives itself up is no victim.
        let thief = thief.filter(|_| whom != deed.by || loss.is_none());
        // A revocation that a ruling has taken back was the work of that officer's thief.
        let striker = notice.filter(|it| case.rulings.take_back(it)).map(|it| it.signer).or(thief);
        if deed.is_dropped && notice.is_some() && striker.is_none() {
            return;
        }
        let is_followed = self.get(whom).is_followed;
        let may_know_better = |key| {
            case.lost
                .get(&key)
                .is_some_and(|it| it.is_open && (is_followed || it.certainty > Certainty::None))
        };
        let it = self.meet(case, deed, whom);
        it.striker = striker;
        it.removals = (it.removals.0 || striker.is_some(), it.removals.1 || striker.is_none());
        let is_sure = loss.is_some_and(|it| it.witness == Witness::Sure);
        it.status = match (it.status, striker, notice.map(|it| it.lost)) {
            (Status::Rightful, Some(key), _) => Status::Wronged(key),
            (Status::Gone | Status::Puppet(_), ..) | (_, Some(_), _) => it.status,
            (Status::Wronged(_), _, Some(key)) if key == whom => it.status,
            (was, _, Some(key)) if key != whom && may_know_better(key) && !it.has_lapsed => {
                Status::Mistaken(is_sure || was == Status::Mistaken(true))
            }
            _ => Status::Gone,
        };
    }

    /// A warrant gives back only what a thief took. A member who came after the loss may not have seen
    /// that happen, and leaves it to those who were there.
    fn reinstate(&mut self, case: &Case, deed: &Deed, (officer, key): (PersonId, PersonId)) {
        let is_unknown = !case.diary.taken.contains_key(&deed.id)
            || !self.get(deed.by).is_followed
                && !case.lost.contains_key(&officer)
                && case.lost.get(&key).is_some_and(|it| it.certainty == Certainty::None);
        let is_doubted =
            case.is_recent(deed) && !is_unknown && !case.diary.lets_stay(deed.by, deed.id);
        let it = self.meet(case, deed, deed.by);
        if matches!(it.status, Status::Gone | Status::Mistaken(_)) {
            it.status = if is_doubted { Status::Puppet(deed.by) } else { Status::Rightful };
        }
    }

    /// Makes the changes of a member's list in the one that is due, and says whether that then still is.
    ///
    /// Whoever makes or unmakes an admin repeats the rest of a thief's list, and has not chosen that. A list that
    /// changes nothing is a user's word that the thief's stands, and so is one that opens or closes the group.
    fn follow_change(&mut self, story: &Story, before: &Action, after: &Action) -> bool {
        let offices = |action: &Action| match action {
            Action::Set(Setting::Admins(list)) if !list.is_empty() => {
                Some(story.settings.with_successors(list))
            }
            _ => None,
        };
        let Some(undoing) = self.due[ADMINS].as_mut().filter(|it| !it.is_amends) else {
            return false;
        };
        let [Some(due), Some(before), Some(after)] = [&undoing.action, before, after].map(offices)
        else {
            return false;
        };
        let (made, unmade) = (&after - &before, &before - &after);
        let changed = |list: &BTreeSet<SeatId>| &(list | &made) - &unmade;
        let due = changed(&due);
        if before == after || due == after || due.is_empty() {
            return false;
        }
        undoing.action = Action::Set(Setting::Admins(due.into_iter().collect()));
        self.seized = changed(&story.settings.with_successors(&self.seized)).into_iter().collect();
        true
    }

    fn choose(
        &mut self,
        case: &Case,
        (topic, before): (usize, &Action),
        thief: Option<PersonId>,
        grounds: Option<&Notice>,
    ) {
        let wronged = grounds.filter(|it| case.rulings.take_back(it)).map(|it| it.lost);
        match thief.or(wronged) {
            Some(_) if *before == Action::Merge => {}
            Some(key) => {
                let first = || Undoing { action: before.clone(), key, is_amends: thief.is_none() };
                self.due[topic].get_or_insert_with(first);
            }
            // To put admins back can take several steps, and some of them may have to return first.
            None if topic == ADMINS && grounds.is_some() => {}
            None => self.due[topic] = None,
        }
        if topic == ADMINS {
            self.usurper = thief;
        }
    }
}
