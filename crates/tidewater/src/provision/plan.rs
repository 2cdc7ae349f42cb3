//! What a roster asks for that no earlier kit has done. A person is known by their name, and so is a group.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    net::SocketAddr,
};

use anyhow::{Result, ensure};
use tidewater_core::identity::Card;

use super::register::{Entry, Register};
use crate::{
    kit::RosterGroup,
    roster::{Person, Roster, key, look, lookalikes, some_of},
};

/// What only the user can know. A plan that lacks an answer asks for it by a refusal.
#[derive(Default)]
pub struct Answers {
    /// Whether nothing will be made, so that questions are only noted.
    pub is_preview: bool,
    /// No new name is that of someone whom the roster no longer lists.
    pub is_nobody_renamed: bool,
    /// Groups whose names only look alike are different groups.
    pub is_as_spelled: bool,
    /// The name of the person whose node founds the groups that have only phones.
    pub desk: Option<String>,
    /// Groups that are there already, whatever the register says.
    pub group_ids: Vec<RosterGroup>,
    /// Whether the new groups are left without admins.
    pub has_no_admins: bool,
    /// Whether the kit is an organisation's.
    pub has_charter: bool,
}

#[derive(Default)]
pub struct Plan {
    /// Those who get a folder. They follow the register's people, and have the places after theirs.
    pub newcomers: Vec<Person>,
    /// The names of those who have had one.
    pub known: Vec<String>,
    pub groups: BTreeMap<String, Seats>,
    /// Those who enrol at a desk.
    pub phones: Vec<Person>,
    /// The user's IDs, for the register.
    pub group_ids: Vec<RosterGroup>,
    /// The roster's.
    pub fingerprint: String,
    pub notes: Vec<String>,
}

/// Whom one group gains, as places in the register once that has the newcomers.
#[derive(Default)]
pub struct Seats {
    /// Whether an earlier roster had the group.
    pub is_earlier: bool,
    /// The newcomers of a new group. The first founds it, and invites the rest.
    pub founding: Vec<usize>,
    /// Those whom a running node has to add: only a member can add to an earlier group, and only a
    /// running node knows whether an earlier device has been lost since. In a new group that has no
    /// newcomers, the first founds it.
    pub to_add: Vec<usize>,
    /// The admins of a new group.
    pub admins: Vec<usize>,
}

impl Answers {
    /// An ID under a mistyped name would leave the real group to be founded again.
    fn check_ids(&self, roster: &Roster) -> Result<()> {
        let listed =
            BTreeSet::from_iter(roster.people.iter().flat_map(|it| &it.groups).map(|it| key(it)));
        for RosterGroup { name, .. } in &self.group_ids {
            ensure!(listed.contains(&key(name)), "the roster has no group {name:?}");
        }
        Ok(())
    }
}

impl Seats {
    /// All of them, the founder first.
    pub fn all(&self) -> impl Iterator<Item = usize> + Clone {
        self.founding.iter().chain(&self.to_add).copied()
    }
}

impl Plan {
    pub fn of(roster: Roster, register: &Register, answers: &Answers) -> Result<Plan> {
        answers.check_ids(&roster)?;
        let (fingerprint, Roster { people, notes }) = (roster.fingerprint(), roster);
        let (phones, people) = people.into_iter().partition::<Vec<_>, _>(|it| it.has_only_phone);
        let mut places = HashMap::<_, Vec<_>>::new();
        places.extend(register.people.iter().map(|it| (key(&it.name), Vec::new())));
        for (place, entry) in register.in_use() {
            places.entry(key(&entry.name)).or_default().push(place);
        }
        let earlier = register.people.iter().flat_map(Entry::groups);
        let earlier = earlier.chain(register.groups.iter().map(|it| &*it.name));
        let earlier = earlier.chain(answers.group_ids.iter().map(|it| &*it.name));
        let alike = new_lookalikes(earlier.clone(), people.iter().chain(&phones));
        let earlier = BTreeSet::from_iter(earlier.map(key));

        // The earlier kits' rows for these groups have no ID, so their people may never have been added.
        let unknown = answers.group_ids.iter().filter(|it| register.id_of(&it.name).is_none());
        let newly_known = BTreeSet::from_iter(unknown.map(|it| key(&it.name)));

        let (group_ids, mut marks) = (answers.group_ids.clone(), BTreeSet::new());
        let mut plan = Plan { phones, group_ids, fingerprint, notes, ..Plan::default() };
        plan.ask_about_spellings(&alike, answers)?;
        for person in people {
            marks.extend(person.admin_of.iter().map(|it| (it.clone(), key(&person.name))));
            let Some(places) = places.get(&key(&person.name)) else {
                let place = register.people.len() + plan.newcomers.len();
                for group in &person.groups {
                    let seats = plan.seats(group, earlier.contains(&key(group)));
                    if seats.is_earlier { &mut seats.to_add } else { &mut seats.founding }
                        .push(place);
                }
                plan.newcomers.push(person);
                continue;
            };
            let entries = Vec::from_iter(places.iter().map(|&it| &register.people[it]));
            let had = BTreeSet::from_iter(entries.iter().flat_map(|it| it.groups()).map(key));
            let gained = Vec::from_iter(person.groups.iter().filter(|it| !had.contains(&key(it))));
            if let [place] = places[..] {
                let was_listed = |it: &&&String| !register.lost_in(it, &person.name).is_empty();
                let listed = some_of(gained.iter().filter(was_listed));
                plan.notes.extend((!listed.is_empty()).then(|| {
                    format!(
                        "A lost device of {} was listed in {listed}. `group admit` adds the new one only \
                         where that never had a seat. Elsewhere they may have been removed.",
                        person.name
                    )
                }));
                let is_due = |it: &&String| gained.contains(it) || newly_known.contains(&key(it));
                for group in person.groups.iter().filter(is_due) {
                    plan.seats(group, earlier.contains(&key(group))).to_add.push(place);
                }
                plan.notes.extend(changes(&person, entries[0]));
            } else if places.is_empty() {
                plan.notes.push(format!(
                    "The device of {} is revoked, and gets no seat. Have a member confirm or add their new one. For \
                     groups that they did not have, enter it with `tidewater charter DIR certify` and give the roster again.",
                    person.name
                ));
            } else if !gained.is_empty() {
                let (name, ids) = (&person.name, some_of(entries.iter().map(|it| it.id)));
                let groups = some_of(gained);
                plan.notes.push(format!(
                    "Several devices are called {name}: {ids}. Have a member add the right one to {groups}."
                ));
            }
            plan.known.push(person.name);
        }
        plan.check_newcomers(register, !answers.is_nobody_renamed && !answers.is_preview)?;
        plan.seat_desk(register, answers, &earlier)?;
        plan.choose_founders(register, answers)?;
        plan.choose_admins(register, answers, &marks);
        plan.note_the_rest(register, &earlier);
        plan.ask_about_revocations(register, answers)?;
        Ok(plan)
    }

    /// Has the desk's node found each new group in which nobody has a folder.
    fn seat_desk(
        &mut self,
        register: &Register,
        answers: &Answers,
        earlier: &BTreeSet<String>,
    ) -> Result<()> {
        let named = answers.desk.as_deref().map(key);
        let is_desk =
            |name: &str, is_officer| named.as_ref().map_or(is_officer, |it| *it == key(name));
        let old =
            register.in_use().filter(|it| is_desk(&it.1.name, it.1.is_officer)).map(|it| it.0);
        let new = (register.people.len()..).zip(&self.newcomers);
        let new = new.filter(|it| is_desk(&it.1.name, it.1.is_officer)).map(|it| it.0);
        let desks = Vec::from_iter(old.chain(new));
        if let Some(name) = &answers.desk {
            ensure!(
                desks.len() == 1,
                "the desk needs a folder, and {} are called {name:?}",
                desks.len()
            );
        }
        let mut groups = BTreeSet::from_iter(self.phones.iter().flat_map(|it| it.groups.clone()));
        groups.retain(|it| !earlier.contains(&key(it)) && !self.groups.contains_key(it));
        if groups.is_empty() {
            return Ok(());
        }
        let names = some_of(&groups);
        let [desk] = desks[..] else {
            return self.ask(answers, format!(
                "everyone in {names} has only a phone. Say with --desk NAME whose node is the desk, which founds those groups"
            ));
        };
        let name = self.name(desk, &register.people);
        self.notes
            .push(format!("As the desk, {name} founds {names}, and reads there until it leaves."));
        for group in groups {
            let seats = self.seats(&group, false);
            if desk < register.people.len() { &mut seats.to_add } else { &mut seats.founding }
                .push(desk);
        }
        Ok(())
    }

    /// A group is in the organisation that its founder's card names. `charter certify` has seen a card from before
    /// its owner was enrolled, so such a one founds none.
    fn choose_founders(&mut self, register: &Register, answers: &Answers) -> Result<()> {
        let may_found = |&place: &usize| {
            let card = Card::from_text(&register.people[place].card);
            !answers.has_charter || card.is_ok_and(|it| it.profile.certificate.is_some())
        };
        for name in Vec::from_iter(self.planned().map(|it| it.0.clone())) {
            let people = &mut self.seats(&name, false).to_add;
            let Some(at) = people.iter().position(may_found) else {
                let who = &register.people[people[0]].name;
                self.ask(answers, format!(
                    "{name} would be in no organisation: the register has the card of {who} from before they \
                     were enrolled. Give their present card to `tidewater charter DIR certify`"
                ))?;
                continue;
            };
            people[..=at].rotate_right(1);
        }
        Ok(())
    }

    /// Gives each new group as admins those whom the roster `marks`, or else its officers. If it marks only phones and
    /// there is no officer, it is the founder, since only an admin can give them the office.
    fn choose_admins(
        &mut self,
        register: &Register,
        answers: &Answers,
        marks: &BTreeSet<(String, String)>,
    ) {
        if answers.has_no_admins {
            return self.phones.iter_mut().for_each(|it| it.admin_of.clear());
        }
        let person = |place: usize| match register.people.get(place) {
            Some(Entry { name, is_officer, .. }) => (key(name), *is_officer),
            None => {
                let Person { name, is_officer, .. } =
                    &self.newcomers[place - register.people.len()];
                (key(name), *is_officer)
            }
        };
        let mut open = Vec::new();
        for (group, seats) in self.groups.iter_mut().filter(|it| !it.1.is_earlier) {
            let is_marked = |&it: &usize| marks.contains(&(group.clone(), person(it).0));
            seats.admins = seats.all().filter(is_marked).collect();
            if seats.admins.is_empty() {
                seats.admins = seats.all().filter(|&it| person(it).1).collect();
            }
            if seats.admins.is_empty() && self.phones.iter().any(|it| it.admin_of.contains(group)) {
                seats.admins = seats.all().take(1).collect();
            }
            open.extend(seats.admins.is_empty().then_some(group));
        }
        if !open.is_empty() {
            self.notes.push(format!(
                "With no admins, so that any member can remove any other: {}. To have some, write yes for them in a column Admin.",
                some_of(open)
            ));
        }
    }

    /// Says whose names look alike, who is left to the desk, and which of the groups that gain someone have no ID.
    fn note_the_rest(&mut self, register: &Register, earlier: &BTreeSet<String>) {
        let new = self.newcomers.iter().chain(&self.phones).map(|it| &it.name);
        for names in lookalikes(self.known.iter().chain(new).map(String::as_str)) {
            let names = some_of(names);
            self.notes
                .push(format!("Names that look alike, and count as different people: {names}."));
        }
        let phones = some_of(self.phones.iter().map(|it| &it.name));
        if !phones.is_empty() {
            self.notes
                .push(format!("With only a phone, so left to `tidewater desk enrol`: {phones}."));
        }
        let gaining = self.groups.keys().chain(self.phones.iter().flat_map(|it| &it.groups));
        let lacks_id = |group: &&String| {
            earlier.contains(&key(group))
                && register.id_of(group).is_none()
                && self.group_ids.iter().all(|it| key(&it.name) != key(group))
        };
        let unknown = some_of(BTreeSet::from_iter(gaining).into_iter().filter(lacks_id));
        if !unknown.is_empty() {
            self.notes.push(format!(
                "No register has the ID of {unknown}, so `group admit` and the desk refuse those rows. Make \
                 a further kit with --group-id GROUP=ID for each, and use its lists too. `tidewater group show GROUP` on a member's node has the ID."
            ));
        }
    }

    fn ask_about_revocations(&mut self, register: &Register, answers: &Answers) -> Result<()> {
        let old = Vec::from_iter(register.revoked_without_notice().map(|id| {
            let name = register.people.iter().find(|it| it.id == id).map(|it| &*it.name);
            format!("{:.8} ({})", id.to_string(), name.unwrap_or("not in the register"))
        }));
        if !old.is_empty() {
            let old = old.join(", ");
            self.ask(answers, format!(
                "a kit would put in force, for good, what an earlier release has revoked: {old}. Delete \
                 the line of any device that is in use from the charter's file `revoked`, and give \
                 --still-lost for the rest"
            ))?;
        }
        Ok(())
    }

    fn ask_about_spellings(&mut self, alike: &str, answers: &Answers) -> Result<()> {
        if alike.is_empty() || answers.is_as_spelled {
            return Ok(());
        }
        self.ask(answers, format!(
            "these groups' names look alike: {alike}. For one group, spell it in one way. If they differ, give --as-spelled"
        ))
    }

    fn ask(&mut self, answers: &Answers, question: String) -> Result<()> {
        ensure!(answers.is_preview, "nothing was made, since {question}");
        self.notes.push(format!("To be settled first: {question}."));
        Ok(())
    }

    /// Someone whose name has been respelled must not get a second identity unnoticed.
    fn check_newcomers(&mut self, register: &Register, may_be_renamed: bool) -> Result<()> {
        let listed = BTreeSet::from_iter(self.known.iter().map(|it| key(it)));
        let absent = register.people.iter().filter(|it| !listed.contains(&key(&it.name)));
        let gone = some_of(absent.clone().filter(|it| it.is_officer).map(|it| &it.name));
        let left_out = some_of(absent.clone().map(|it| &it.name));
        // A roster with none of the earlier people is a list of newcomers, and leaves nobody out.
        let traces =
            Vec::from_iter(absent.clone().filter(|_| !self.known.is_empty()).map(Trace::of));
        let absent = HashMap::<_, _>::from_iter(absent.map(|it| (look(&it.name), &it.name)));
        let alike = self.newcomers.iter().filter_map(|Person { name, .. }| {
            Some(format!("{name:?} looks like {:?}", absent.get(&look(name))?))
        });
        let alike = some_of(alike);
        ensure!(
            alike.is_empty(),
            "nothing was made, since a new name looks like one in an earlier kit: {alike}. For the \
             same person, spell it as before. For another, list both"
        );
        let officers = self.newcomers.iter().filter(|it| it.is_officer);
        let officers = some_of(officers.map(|it| &it.name));
        ensure!(
            officers.is_empty() || gone.is_empty() || self.known.is_empty(),
            "nothing was made, since this roster has a new officer ({officers}) and lacks an earlier \
             one ({gone}). For the same person, spell the name as before. For another, list both"
        );
        if !officers.is_empty() && !register.people.is_empty() {
            self.notes.push(format!("New officers, beside any of the earlier kits: {officers}."));
        }
        let renamed = some_of(self.newcomers.iter().filter_map(|person| {
            let words = words(&person.name);
            let trace = traces.iter().find(|it| it.fits(&words, person.address))?;
            Some(format!("{:?} may be {:?}", person.name, trace.name))
        }));
        ensure!(
            renamed.is_empty(),
            "nothing was made, since someone new has the address, or part of the name, of someone \
             whom the roster no longer lists: {renamed}. For the same person, spell it as before. \
             For another, list both, or only the new rows"
        );
        if !traces.is_empty() && !self.newcomers.is_empty() {
            let new = some_of(self.newcomers.iter().map(|it| &it.name));
            ensure!(
                !may_be_renamed,
                "nothing was made, since this roster has new people ({new}) and lacks earlier ones \
                 ({left_out}). For the same person, spell the name as before. If all are others, give --not-renamed"
            );
            self.notes.push(format!(
                "In an earlier kit, and no longer listed: {left_out}. Whoever of them is listed \
                 under another name gets a second identity."
            ));
        }
        Ok(())
    }

    /// The new groups that have no newcomer, so that a running node has to found them.
    pub fn planned(&self) -> impl Iterator<Item = (&String, &Seats)> {
        self.groups.iter().filter(|it| !it.1.is_earlier && it.1.founding.is_empty())
    }

    /// Whether there is nothing to make or to note.
    pub fn is_empty(&self) -> bool {
        self.newcomers.is_empty()
            && self.groups.is_empty()
            && self.phones.is_empty()
            && self.group_ids.is_empty()
    }

    fn seats(&mut self, group: &str, is_earlier: bool) -> &mut Seats {
        self.groups.entry(group.to_owned()).or_insert(Seats { is_earlier, ..Seats::default() })
    }

    /// The name of the person at a place. `earlier` is the register's people before this kit.
    pub fn name<'a>(&'a self, place: usize, earlier: &'a [Entry]) -> &'a str {
        earlier
            .get(place)
            .map_or_else(|| &self.newcomers[place - earlier.len()].name, |it| &it.name)
    }
}

/// What would show that a newcomer is an earlier person under another name.
struct Trace<'a> {
    name: &'a str,
    words: BTreeSet<String>,
    addresses: Vec<SocketAddr>,
}

impl Trace<'_> {
    fn of(Entry { name, card, .. }: &Entry) -> Trace<'_> {
        let addresses = Card::from_text(card).map(|it| it.profile.whereabouts.addresses.clone());
        Trace { name, words: words(name), addresses: addresses.unwrap_or_default() }
    }

    fn fits(&self, words: &BTreeSet<String>, address: Option<SocketAddr>) -> bool {
        let is_part = words.is_subset(&self.words) || words.is_superset(&self.words);
        is_part && !words.is_disjoint(&self.words)
            || address.is_some_and(|it| self.addresses.contains(&it))
    }
}

/// The names of groups that look alike, unless `earlier` kits have already told them apart.
fn new_lookalikes<'a>(
    earlier: impl Iterator<Item = &'a str> + Clone,
    people: impl Iterator<Item = &'a Person>,
) -> String {
    let listed = people.flat_map(|it| &it.groups).map(String::as_str);
    let (sets, earlier) = (lookalikes(earlier.clone().chain(listed)), BTreeSet::from_iter(earlier));
    let new = sets.iter().filter(|set| set.iter().any(|it| !earlier.contains(it)));
    some_of(new.map(|set| format!("\"{}\"", set.join("\" and \""))))
}

fn words(name: &str) -> BTreeSet<String> {
    key(name).split([' ', ',']).filter(|it| !it.is_empty()).map(str::to_owned).collect()
}

/// What has changed for someone that no kit can carry out.
fn changes(person: &Person, entry: &Entry) -> Vec<String> {
    let (name, mut notes) = (&person.name, Vec::new());
    let listed = BTreeSet::from_iter(person.groups.iter().map(|it| key(it)));
    let dropped = Vec::from_iter(entry.groups().filter(|it| !listed.contains(&key(it))));
    if !dropped.is_empty() {
        let groups = some_of(dropped);
        notes.push(format!(
            "{name} is no longer listed in {groups}, and stays until a member removes them."
        ));
    }
    if entry.is_officer && !person.is_officer {
        notes.push(format!(
            "{name} is no longer listed as an officer, and stays one until the device is revoked."
        ));
    } else if (&entry.role, entry.is_officer) != (&person.role, person.is_officer) {
        notes.push(format!(
            "{name} has another role or office here, which takes `tidewater charter DIR certify`."
        ));
    }
    notes
}
