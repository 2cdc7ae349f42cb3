//! Where a lost key's authority ended, and what is to be undone.
//!
//! A revocation has seen nothing of most groups, and a thief chooses the past that its updates name.
//! So a member who was there turns the officer's time into the heads that the ledger then had, and puts that
//! [`Date`] in its record. From then on anyone can read from the ledger what the thief did.
//!
//! Where dates differ, the earlier one shuts people out, and the later one offers them to a user.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

pub use super::blame::Undoing;
use super::{
    Ledger,
    blame::{Beliefs, Blame, Status},
    deeds::{ADMINS, BRIEF, Deed, Kind, NAME, Story, TOPICS},
    questions::{Grounds, Question},
    seats::Seat,
    settings::{SeatId, Setting},
    update::{Action, Certainty, Date, Loss, SignedUpdate, Witness},
};
use crate::{
    ids::{PersonId, UpdateId},
    notice::{NoticeId, Rulings},
    tuning,
};

/// When a member took an update.
#[derive(Clone, Copy, Debug)]
pub struct Taken {
    /// Its wall clock.
    pub at: u64,
    /// Since when it had run with a steady clock.
    pub steady_since: u64,
    /// Counts the diary's entries.
    pub number: u64,
}

/// All that a member has beside the ledger.
#[derive(Debug, Default)]
pub struct Notes {
    /// The updates since its first ledger.
    pub taken: BTreeMap<UpdateId, Taken>,
    /// Those whom its user has let stay, each with the number of that entry.
    pub staying: BTreeMap<PersonId, u64>,
    /// The seats that its user does not want given back.
    pub declined: BTreeSet<(PersonId, u32)>,
}

impl Notes {
    pub(super) fn lets_stay(&self, person: PersonId, join: UpdateId) -> bool {
        let is_later = |&number| self.taken.get(&join).is_none_or(|it| it.number < number);
        self.staying.get(&person).is_some_and(is_later)
    }
}

/// A revocation, by one member's clock.
#[derive(Clone, Copy, Debug)]
pub struct Lost {
    /// The notice.
    pub notice: NoticeId,
    /// When it came.
    pub heard_at: u64,
    /// When the device was lost if the notice came at once.
    pub latest: u64,
    /// The same, or by the officer's clock if that is earlier.
    pub since: u64,
    /// The same if no time has passed while this node was off or asleep.
    pub earliest: u64,
    /// Whether the diary goes back that far, and how well.
    pub certainty: Certainty,
    /// Whether it is new enough to ask anyone about.
    pub is_open: bool,
}

/// What one member goes by.
#[derive(Clone, Copy)]
pub struct Case<'a> {
    /// That member.
    pub me: PersonId,
    /// Its diary.
    pub diary: &'a Notes,
    /// The revocations in force.
    pub lost: &'a BTreeMap<PersonId, Lost>,
    /// Whether they are by the group's organisation, so that any member can record them.
    pub is_official: bool,
    /// Those for whom the organisation does not vouch, if that member came after a loss.
    pub outsiders: &'a BTreeSet<PersonId>,
    /// What takes others back.
    pub rulings: &'a Rulings,
    /// What was taken before these makes no puppet, and no suspect: what justified it may be older than the diary.
    pub horizons: (u64, u64),
}

/// What is to be undone.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TheftAnalysis {
    /// Those who stand, and have only a thief to thank for it: each with the lost key behind that, and
    /// with what this member can say in their removal.
    pub puppets: BTreeMap<PersonId, (PersonId, Witness)>,
    /// Those who stand by a lost key's join that nobody has dated for certain, each with that key.
    pub suspects: BTreeMap<PersonId, PersonId>,
    /// The puppets, whether they still stand or not.
    pub intruders: BTreeSet<PersonId>,
    /// Those, and whoever else this member has seen come in what may have been the thief's time.
    pub removable: BTreeSet<PersonId>,
    /// Those who don't stand, and have only a thief to blame; each with the lost key behind it.
    pub wronged: BTreeMap<PersonId, PersonId>,
    /// Those whom a lost key has removed without cause, where nobody is left who could say when.
    pub undated: BTreeSet<PersonId>,
    /// Those who have been put out as puppets, and by another date are none.
    pub disputed: Vec<PersonId>,
    /// Those whom a thief has removed, and nobody else has.
    pub victims: BTreeSet<PersonId>,
    /// The lost keys that a member removed after their loss, as one does who hears of it before an officer.
    pub forestalled: BTreeSet<PersonId>,
    /// Those that were removed for a cause that only a user can tell from an expulsion.
    pub unexplained: BTreeSet<PersonId>,
    /// The lost key behind it, if a thief's choice has made someone an admin, or they are all thieves and puppets.
    pub usurper: Option<PersonId>,
    /// The name, time to keep, admins and brief to put back unasked.
    pub undoings: Vec<Undoing>,
    /// Those that would erase messages sooner or give someone a right, and so take a user's word. Two members who were cut off
    /// take the owner's choices for a thief's, just as two witnesses do a thief's.
    pub to_ask: Vec<Undoing>,
    /// This member's date for each loss.
    pub dates: BTreeMap<PersonId, Date>,
    /// The lost keys for which that says more than any record does.
    pub unattested: BTreeSet<PersonId>,
    /// Everyone whom a loss touches by any date, with their seats.
    concerned: BTreeMap<PersonId, Option<Seat>>,
    /// The updates whose name and settings held, if it has been worked out at all.
    choices: Option<[Option<UpdateId>; 3]>,
}

/// When a deed was done, as far as one member can tell.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Timing {
    Before,
    /// Before the loss by a wall clock, and not by running time alone.
    Shortly,
    /// It came with this member's first ledger, and no witness has spoken.
    Unknown,
    /// After it, on a record's word alone. Anyone may sign one, so nothing is done about it unasked.
    Alleged,
    /// After it if the officer's clock agrees with this one, and the deed was not long on its way.
    Likely,
    After,
}

/// A record of a revocation in force.
struct Record {
    by: PersonId,
    certainty: Certainty,
    /// For each deed, whether it dates that before the loss, if it says.
    is_before: Vec<Option<bool>>,
}

/// Works out who is who in a ledger, of which `story` is the latest part.
pub fn reckon(ledger: &Ledger, story: &Story, case: &Case) -> TheftAnalysis {
    let keys = BTreeSet::from_iter(story.deeds.iter().filter_map(|it| case.key_of(it)));
    let mut timings = vec![Timing::Before; story.deeds.len()];
    keys.iter().for_each(|&key| _ = case.time(story, key, &[], &mut timings));
    // The story is read in several ways, which mostly come to the same.
    let mut readings = BTreeMap::new();
    let mut read = |timings: &[Timing], horizon, is_thiefs: fn(Timing) -> bool| {
        let thiefs = Vec::from_iter(timings.iter().copied().map(is_thiefs));
        let case = &Case { horizons: (horizon, horizon), ..*case };
        let blame = |(thiefs, _): &(Vec<bool>, _)| {
            Rc::new(Blame::of(story, case, thiefs, &Beliefs::default()))
        };
        Rc::clone(readings.entry((thiefs, horizon)).or_insert_with_key(blame))
    };
    let (usual, wary) = case.horizons;
    // A record is believed only from someone who is rightful without any.
    let unaided = read(&timings, wary, |it| it > Timing::Before);
    let by_diary = timings.clone();
    let mut unattested = BTreeSet::new();
    // The choices that a witness has cleared, and that a member may have undone.
    let mut cleared = BTreeSet::new();
    let mut presumed = BTreeSet::new();
    for &key in &keys {
        let records = case.records(story, key, |it| it == case.me || !unaided.is_intruder(it));
        presumed.extend(case.time(story, key, &records, &mut timings));
        unattested.extend(case.knows_better(story, key, &records, &timings).then_some(key));
        let is_choice = |it: &Deed| it.by == key && matches!(it.kind, Kind::Chose(..));
        for (at, deed) in story.deeds.iter().enumerate().filter(|it| is_choice(it.1)) {
            let is_vouched = records.iter().any(|it| it.clears(at));
            // Whoever has deposed the admins may have no right to choose them again.
            let is_witness = matches!(deed.kind, Kind::Chose(ADMINS, _))
                && records.iter().any(|it| it.by == case.me && it.clears(at));
            let was_misled = is_vouched && by_diary[at] >= Timing::Likely;
            cleared.extend((case.lost[&key].is_open && (was_misled || is_witness)).then_some(at));
        }
    }
    let own = read(&timings, usual, |it| it >= Timing::Likely);
    let seen = read(&timings, wary, |it| it == Timing::Shortly || it >= Timing::Likely);
    let alleged = read(&timings, usual, |it| it >= Timing::Alleged);
    let best = read(&timings, usual, |it| it > Timing::Shortly && it != Timing::Likely);
    let worst = read(&timings, wary, |it| it > Timing::Before);
    let worst = read_for_suspects(ledger, (story, case, &timings), presumed, worst);
    let mut found =
        TheftAnalysis { unattested, choices: Some(ledger.choices()), ..TheftAnalysis::default() };
    found.find_intruders(ledger, (story, case, &timings), [&own, &seen, &worst]);
    found.find_offers(ledger, case, [&alleged, &best]);
    found.find_forestalled(story, &timings, &alleged);
    found.find_undated(ledger, (story, case), &best);
    let amends = |topic: usize| {
        let deed = &story.deeds[own.displaced[topic].filter(|it| cleared.contains(it))?];
        let Kind::Chose(_, action) = &deed.kind else { return None };
        Some(Undoing { action: (**action).clone(), key: deed.by, is_amends: true })
    };
    let due = (0..TOPICS).filter_map(|it| own.due[it].clone().or_else(|| amends(it)));
    found.find_undoings(ledger, case, &own, due);
    found.ask_on_a_records_word(ledger, &own, &alleged);
    let touched = readings.values().chain([&worst]).flat_map(|it| it.concerned());
    let concerned = touched.chain(case.lost.keys().chain(found.wronged.keys()).copied());
    found.concerned = concerned.map(|it| (it, ledger.seats.get(it))).collect();
    found.find_dates(ledger, (story, case), &timings);
    found
}

/// The `worst` reading, amended by the deeds that are only `presumed` to be their owners', and by users' answers.
fn read_for_suspects(
    ledger: &Ledger,
    (story, case, timings): (&Story, &Case, &[Timing]),
    presumed: BTreeSet<usize>,
    mut worst: Rc<Blame>,
) -> Rc<Blame> {
    let wary = case.horizons.1;
    let read_worst = |beliefs: &Beliefs| {
        let thiefs = Vec::from_iter(timings.iter().map(|&it| it > Timing::Before));
        Rc::new(Blame::of(story, &Case { horizons: (wary, wary), ..*case }, &thiefs, beliefs))
    };
    let mut beliefs = Beliefs { presumed, ..Beliefs::default() };
    if !beliefs.presumed.is_empty() && !case.outsiders.is_empty() {
        worst = read_worst(&beliefs);
    }
    // One answer about a suspect serves all, if it is by someone whom no reading makes a thief's.
    for &(by, Question { person, generation, grounds }) in &story.answers {
        if let Grounds::LostInviter(key) = grounds
            && !(worst.is_intruder(by) || case.lost.contains_key(&by))
            && ledger.seats.get(person).is_some_and(|it| it.generation == generation)
        {
            beliefs.staying.insert((person, key));
        }
    }
    if !beliefs.staying.is_empty() {
        worst = read_worst(&beliefs);
    }
    worst
}

impl TheftAnalysis {
    /// Whether it still holds now that the ledger has these `new` updates. That spares a busy group the reading of
    /// weeks of them for each one.
    pub fn outlasts<'a>(
        &self,
        ledger: &Ledger,
        mut new: impl Iterator<Item = &'a SignedUpdate>,
    ) -> bool {
        let is_apart = |it: &SignedUpdate| {
            it.notices().next().is_none()
                && !matches!(it.action, Action::LetStay(_))
                && !it.concerns().chain([it.author]).any(|it| self.concerned.contains_key(&it))
        };
        self.choices == Some(ledger.choices())
            && self.puppets.is_empty()
            && self.undoings.is_empty()
            && self.usurper.is_none()
            && self.to_ask.is_empty()
            && self.undated.is_empty()
            && ledger.seats.standing().len() > 1
            && new.all(is_apart)
            && self.concerned.iter().all(|(&it, seat)| ledger.seats.get(it) == *seat)
    }

    /// Works out this member's date for each loss.
    fn find_dates(&mut self, ledger: &Ledger, (story, case): (&Story, &Case), timings: &[Timing]) {
        for (&key, lost) in case.lost.iter().filter(|it| ledger.seats.get(*it.0).is_some()) {
            let is_late =
                |at| timings[at] >= Timing::Alleged && case.key_of(&story.deeds[at]) == Some(key);
            let mut heads = story.heads_without(is_late);
            heads.truncate(tuning::MOST_HEADS);
            let can_tell = self.suspects.is_empty() && !heads.is_empty();
            let certainty = if can_tell { lost.certainty } else { Certainty::None };
            self.unattested.retain(|it| *it != key || certainty > Certainty::None);
            self.dates.insert(key, Date { heads, certainty, undone: Vec::new() });
        }
    }

    fn find_intruders(
        &mut self,
        ledger: &Ledger,
        (story, case, timings): (&Story, &Case, &[Timing]),
        [own, seen, worst]: [&Blame; 3],
    ) {
        let mut sightings = BTreeMap::new();
        for (deed, &timing) in story.deeds.iter().zip(timings) {
            if let Kind::Invited(guests) = &deed.kind {
                let is_after = timing == Timing::After
                    || own.is_intruder(deed.by)
                        && matches!(sightings.get(&deed.by), Some((_, true)));
                sightings.extend(guests.iter().map(|it| (it.0, (deed, is_after))));
            }
        }
        for (&person, it) in &own.people {
            self.intruders.extend(own.is_intruder(person).then_some(person));
            let is_removable = own.is_intruder(person) || seen.is_intruder(person);
            self.removable.extend(is_removable.then_some(person));
            self.victims.extend(it.is_victim().then_some(person));
            if person == case.me || case.lost.contains_key(&person) || !ledger.seats.stands(person)
            {
                continue;
            }
            // An outsider who came after the loss may be the thief's guest itself, so it only asks about colleagues.
            let may_judge = !case.outsiders.contains(&case.me) || case.outsiders.contains(&person);
            if let (Status::Puppet(key), true) = (it.status, may_judge) {
                let sighting = sightings.get(&person).filter(|it| case.saw_first(key, it.0));
                let witness = |it: &(_, bool)| if it.1 { Witness::Sure } else { Witness::Unsure };
                self.puppets.insert(person, (key, sighting.map_or(Witness::No, witness)));
            } else if let Status::Puppet(key) = worst.get(person).status {
                self.suspects.insert(person, key);
            }
        }
    }

    /// Finds those who are out, and whom the user may want back.
    fn find_offers(&mut self, ledger: &Ledger, case: &Case, [alleged, best]: [&Blame; 2]) {
        for (&person, it) in &alleged.people {
            let seat = (person, ledger.seats.get(person).map_or(0, |it| it.generation));
            if ledger.seats.stands(person) || case.diary.declined.contains(&seat) {
                continue;
            }
            match (it.status, best.get(person).status) {
                (Status::Wronged(key), _) => _ = self.wronged.insert(person, key),
                (_, Status::Puppet(_)) => {}
                (Status::Rightful, _) => {
                    self.wronged.extend(alleged.cause_of_fall(person, case).map(|it| (person, it)));
                }
                (Status::Mistaken(_), _) | (_, Status::Mistaken(false)) => {
                    self.disputed.push(person)
                }
                _ => {}
            }
        }
    }

    /// A removal that nobody has dated counts only if it says that it is for the loss.
    fn find_forestalled(&mut self, story: &Story, timings: &[Timing], alleged: &Blame) {
        let counts = |&&(_, at): &&(PersonId, usize)| match timings[at] {
            Timing::Unknown => {
                story.removals.get(&story.deeds[at].id).is_some_and(|it| it.is_for_loss)
            }
            timing => timing > Timing::Unknown,
        };
        self.forestalled = alleged.dismissed.iter().filter(counts).map(|it| it.0).collect();
        let undated = alleged.dismissed.iter().filter(|it| timings[it.1] == Timing::Unknown);
        self.unexplained = undated.map(|it| it.0).collect();
    }

    /// Any other member may be a witness. With none, only the user can tell a victim from the rightly removed.
    fn find_undated(&mut self, ledger: &Ledger, (story, case): (&Story, &Case), best: &Blame) {
        let is_undated = |&person: &PersonId| {
            let seat = (person, ledger.seats.get(person).map_or(0, |it| it.generation));
            ledger.seats.standing() == [case.me]
                && person != case.me
                && matches!(best.get(person).status, Status::Wronged(_))
                && !self.wronged.contains_key(&person)
                && !story.distrusted.contains(&person)
                && !case.diary.declined.contains(&seat)
        };
        self.undated = best.people.keys().copied().filter(is_undated).collect();
    }

    /// Asks about the choices that only a record makes a thief's. A replacement has no diary of the theft, and may be the
    /// only one who can answer.
    fn ask_on_a_records_word(&mut self, ledger: &Ledger, own: &Blame, alleged: &Blame) {
        let (admins, keep_s) = (ledger.authority().admins, ledger.keep_s());
        let is_unmade = |&(person, generation): &SeatId| {
            ledger.seats.standing_seat(person).is_some_and(|it| it.generation == generation)
                && !admins.contains(&person)
        };
        let due = own.due.iter().zip(&alleged.due).filter(|it| it.0.is_none());
        for it in due.filter_map(|it| it.1.clone()).filter(|it| !it.is_amends) {
            match &it.action {
                Action::Set(keep) if keep.shortens(keep_s) => self.to_ask.push(it),
                Action::Set(Setting::Admins(seats)) => {
                    let earlier = Vec::from_iter(ledger.settings.with_successors(seats));
                    if earlier.iter().any(is_unmade) && !ledger.seats.stands(it.key) {
                        let action = Action::Set(Setting::Admins(earlier));
                        self.to_ask.push(Undoing { action, ..it });
                    }
                }
                _ => {}
            }
        }
    }

    /// Keeps those that are `due` and would change something, as far as they are safe whoever made the choice.
    fn find_undoings(
        &mut self,
        ledger: &Ledger,
        case: &Case,
        own: &Blame,
        due: impl Iterator<Item = Undoing>,
    ) {
        let (admins, keep_s) = (ledger.authority().admins, ledger.keep_s());
        let is_enemy = |it: &PersonId| case.lost.contains_key(it) || self.puppets.contains_key(it);
        let stands = |&(person, generation): &SeatId| {
            ledger.seats.standing_seat(person).is_some_and(|it| it.generation == generation)
        };
        // An ended seat gives no right, and stays listed for whoever continues it. A record ends a lost key's.
        let listed = |list: &[SeatId]| {
            let mut all = ledger.settings.with_successors(list);
            all.retain(|it| {
                !stands(it) || !is_enemy(&it.0) || case.is_official && case.lost.contains_key(&it.0)
            });
            all
        };
        // Their records end the seats of lost admins, and leave the owner's list, which keeps the group closed.
        let will_go = case.is_official && admins.iter().all(|it| case.lost.contains_key(it));
        let master =
            self.puppets.values().next().filter(|_| !will_go && admins.iter().all(is_enemy));
        let mut usurper = own.usurper;
        for mut it in due {
            match &mut it.action {
                _ if it.is_amends => {}
                Action::Set(keep) if keep.shortens(keep_s) => {
                    self.to_ask.push(it);
                    continue;
                }
                // Whoever is on both lists is safe. With nobody, the lost key's seat keeps the group closed.
                Action::Set(Setting::Admins(seats)) if !own.seized.is_empty() => {
                    let (earlier, seized) = (listed(seats), listed(&own.seized));
                    seats.retain(|it| !stands(it) || is_enemy(&it.0) || seized.contains(it));
                    let lost =
                        ledger.seats.get(it.key).filter(|_| seats.is_empty() && case.is_official);
                    seats.extend(lost.map(|seat| (it.key, seat.generation)));
                    let safe = listed(seats);
                    usurper
                        .take_if(|_| admins.iter().all(|&it| safe.iter().any(|seat| seat.0 == it)));
                    if safe != earlier {
                        let action = Action::Set(Setting::Admins(earlier.into_iter().collect()));
                        self.to_ask.push(Undoing { action, ..it });
                    }
                }
                _ => {}
            }
            // A later ruling may yet uphold the revocation, so its victim has to have been brought back.
            let is_time =
                !it.is_amends || ledger.seats.stands(it.key) || case.lost.contains_key(&it.key);
            let was_mistake = it.is_amends && case.lost.contains_key(&it.key);
            let is_due = match &mut it.action {
                Action::Set(Setting::Admins(seats)) if seats.is_empty() && was_mistake => {
                    !admins.is_empty() && own.due[ADMINS].is_none()
                }
                Action::Rename(name) => is_time && name != ledger.name(),
                Action::Set(Setting::Brief(pins)) => {
                    is_time && Some(&pins[..]) != ledger.settings.brief()
                }
                // With none of them left, it still says whether the group is open, and whose replacement is an admin.
                Action::Set(Setting::Admins(seats))
                    if listed(seats).iter().all(|it| !stands(it) || is_enemy(&it.0)) =>
                {
                    !it.is_amends && admins.is_empty() && ledger.settings.admins() != Some(seats)
                }
                Action::Set(Setting::Admins(seats)) => {
                    let due = listed(seats);
                    *seats = due.iter().copied().collect();
                    is_time && due != listed(ledger.settings.admins().unwrap_or_default())
                }
                Action::Set(keep) if keep.shortens(keep_s) => is_time,
                keep => *keep != Action::Set(Setting::Keep(keep_s)),
            };
            self.undoings.extend(is_due.then_some(it));
        }
        self.usurper = usurper.or(master.map(|it| it.0)).filter(|_| !admins.is_empty());
    }
}

impl Record {
    fn clears(&self, at: usize) -> bool {
        self.certainty > Certainty::None && self.is_before[at] == Some(true)
    }
}

impl Case<'_> {
    pub(super) fn is_recent(&self, deed: &Deed) -> bool {
        self.diary.taken.get(&deed.id).is_none_or(|it| it.at >= self.horizons.0)
    }

    /// The updates, with their authors, that a record says were made on its revocation's word.
    ///
    /// One without a date does not say. If it matters, those are taken to be what came with it: the
    /// removals of the key's guests, and its author's choices.
    pub(super) fn undone_with(
        &self,
        story: &Story,
        record: &Deed,
        loss: &Loss,
    ) -> Vec<(UpdateId, PersonId)> {
        if let Witness::Dated(date) = &loss.witness {
            return date.undone.iter().map(|&it| (it, record.by)).collect();
        }
        let (key, taken_at) =
            (loss.revocation.lost, |it: &Deed| Some(self.diary.taken.get(&it.id)?.at));
        let is_record = matches!(record.kind, Kind::Removed(whom, _) if whom == key);
        let matters = is_record && self.rulings.take_back(&loss.revocation);
        let Some(recorded_at) = taken_at(record).filter(|_| matters) else { return Vec::new() };
        let (guests, past) = (story.stems(key), story.past(&[record.id]));
        let is_undoing = |&(it, is_earlier): &(&Deed, bool)| {
            taken_at(it).is_some_and(|at| {
                (recorded_at.saturating_sub(tuning::CLOCK_SLACK_S)
                    ..=recorded_at + tuning::CATCHING_UP_S)
                    .contains(&at)
            }) && match it.kind {
                Kind::Removed(whom, _) => whom != it.by && guests.contains_key(&whom),
                Kind::Chose(..) => it.by == record.by && is_earlier,
                _ => false,
            }
        };
        story.deeds.iter().zip(past).filter(is_undoing).map(|(it, _)| (it.id, it.by)).collect()
    }

    /// The lost key that did a deed, or that a member removed by it.
    fn key_of(&self, deed: &Deed) -> Option<PersonId> {
        let removed = if let Kind::Removed(whom, None) = deed.kind { Some(whom) } else { None };
        let mut keys = [deed.by].into_iter().chain(removed);
        keys.find(|it| self.lost.contains_key(it) && !matches!(deed.kind, Kind::Nothing))
    }

    /// Whether this member took a deed as it came, and not in catching up.
    fn was_there(&self, key: PersonId, deed: &Deed) -> bool {
        self.lost.get(&key).zip(self.diary.taken.get(&deed.id)).is_some_and(|(lost, it)| {
            it.steady_since < lost.since
                || it.steady_since.saturating_add(tuning::CATCHING_UP_S) <= it.at
        })
    }

    /// Whether that was also before any word of the loss.
    fn saw_first(&self, key: PersonId, deed: &Deed) -> bool {
        self.was_there(key, deed)
            && self.diary.taken[&deed.id].at.saturating_add(tuning::CLOCK_SLACK_S)
                < self.lost[&key].heard_at
    }

    /// The last record of a key's revocation by each who is not lost, and `is_credible`.
    fn records(
        &self,
        story: &Story,
        key: PersonId,
        is_credible: impl Fn(PersonId) -> bool,
    ) -> Vec<Record> {
        let of_key = story.deeds.iter().filter_map(|it| match &it.kind {
            Kind::Removed(whom, Some(loss)) if *whom == key && !it.is_dropped => {
                Some((it.by, (it.id, &**loss)))
            }
            _ => None,
        });
        let mut last = BTreeMap::from_iter(
            of_key.filter(|(_, it)| it.1.revocation.id() == self.lost[&key].notice),
        );
        last.retain(|&by, _| !self.lost.contains_key(&by) && is_credible(by));
        let record = |(by, (id, loss)): (PersonId, (UpdateId, &Loss))| {
            let (certainty, is_before) = match &loss.witness {
                Witness::Dated(it) => {
                    let has_date = !it.heads.is_empty();
                    // If the date lies before the story, its author has dealt with whoever came between.
                    let past =
                        story.past(&[&it.heads, story.summarised.as_slice()].concat()).into_iter();
                    (it.certainty, past.map(|is| has_date.then_some(is)).collect())
                }
                Witness::Sure => (Certainty::Sure, let_stand(story, id)),
                Witness::Unsure => (Certainty::Unsure, let_stand(story, id)),
                Witness::No | Witness::Asking => return None,
            };
            Some(Record { by, certainty, is_before })
        };
        last.into_iter().filter_map(record).collect()
    }

    /// Times the deeds of one lost key, by the diary and these records. Gives the places of those that are only presumed
    /// to be its owner's.
    fn time(
        &self,
        story: &Story,
        key: PersonId,
        records: &[Record],
        timings: &mut [Timing],
    ) -> Vec<usize> {
        let (lost, mut presumed) = (&self.lost[&key], Vec::new());
        let came_later =
            lost.is_open && lost.certainty == Certainty::None && !story.recorded.contains(&key);
        // Whatever led up to this member's own coming is as rightful as it is.
        let stem = story.stems(key).get(&self.me).map(|&at| story.deeds[at].id);
        let led_here = story.past(stem.as_slice());
        for (at, deed) in story.deeds.iter().enumerate().filter(|it| self.key_of(it.1) == Some(key))
        {
            let own = match self.diary.taken.get(&deed.id).map(|it| it.at) {
                None if came_later => Timing::Unknown,
                Some(then) if then >= lost.since => {
                    let is_late = then.saturating_add(tuning::CLOCK_SLACK_S) >= lost.latest;
                    if is_late && self.was_there(key, deed) {
                        Timing::After
                    } else {
                        Timing::Likely
                    }
                }
                Some(then) if then >= lost.earliest => Timing::Shortly,
                _ => Timing::Before,
            };
            let heard =
                records.iter().filter(|it| it.clears(at) || it.is_before[at] == Some(false));
            let word = heard.map(|it| (it.certainty, it.clears(at))).max();
            // A clock can be slow and show no sign of it, so no record clears a guest whom this member saw come.
            let outweighs = |certainty| match (certainty, &deed.kind) {
                (Certainty::Sure, Kind::Chose(..)) => true,
                (Certainty::Sure, _) => !self.saw_first(key, deed),
                _ => !self.was_there(key, deed),
            };
            // A witness with a wrong clock must not have a thief's expiry erase messages.
            let is_harmless = matches!(deed.kind, Kind::Chose(NAME | ADMINS | BRIEF, _));
            timings[at] = match word {
                _ if own == Timing::Before => own,
                _ if is_harmless && records.iter().any(|it| it.clears(at)) => Timing::Before,
                Some((by, true)) if own < Timing::Likely || outweighs(by) => Timing::Before,
                Some((_, false)) if own < Timing::Likely => Timing::Alleged,
                None if own == Timing::Unknown && led_here[at] => {
                    presumed.push(at);
                    Timing::Before
                }
                _ => own,
            };
        }
        presumed
    }

    /// Whether no record would convince everyone whom this member's would: none is as certain, dates as
    /// much before the loss, and is by someone who owes the lost key no more.
    fn knows_better(
        &self,
        story: &Story,
        key: PersonId,
        records: &[Record],
        timings: &[Timing],
    ) -> bool {
        let (lost, stems) = (&self.lost[&key], story.stems(key));
        let led_here = story.past(stems.get(&self.me).map(|&at| story.deeds[at].id).as_slice());
        let is_owners = |&at: &usize| {
            timings[at] < Timing::Alleged && self.key_of(&story.deeds[at]) == Some(key)
        };
        let owners = Vec::from_iter((0..timings.len()).filter(is_owners));
        let is_as_good = |it: &Record| {
            it.by == self.me && it.certainty > Certainty::None
                || it.certainty >= lost.certainty
                    && stems.get(&it.by).is_none_or(|&at| led_here[at])
                    && owners.iter().all(|&at| it.is_before[at] != Some(false))
        };
        lost.is_open && !records.iter().any(is_as_good)
    }
}

/// What a witness's record without a date vouches for: the choices before it, and the joins whose guests
/// it had not all seen removed.
fn let_stand(story: &Story, record: UpdateId) -> Vec<Option<bool>> {
    let deeds = story.deeds.iter().zip(story.past(&[record]));
    let removed = BTreeSet::from_iter(deeds.clone().filter_map(|(it, is_seen)| match it.kind {
        Kind::Removed(whom, _) if is_seen => Some(whom),
        _ => None,
    }));
    let stands = |deed: &Deed| match &deed.kind {
        Kind::Invited(guests) => guests.iter().any(|it| !removed.contains(&it.0)),
        kind => matches!(kind, Kind::Chose(..)),
    };
    deeds.map(|(it, is_seen)| (is_seen && stands(it)).then_some(true)).collect()
}
