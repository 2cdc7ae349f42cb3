//! What a roster asks for that no earlier kit has done. A person is known by their name, and so is a group.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    net::SocketAddr,
};

use anyhow::{Context, Result, ensure};
use tidewater_core::identity::Card;

use crate::{
    cli::{
        args::ProvisionArgs,
        output::short,
        register::{Entry, Register},
    },
    names::likeness,
    roster::{Person, Roster, key, some_of},
};

#[derive(Default)]
pub struct Plan {
    /// Those who get a folder. They follow the register's people, and have the places after theirs.
    pub newcomers: Vec<Person>,
    /// The names of those who have had one.
    pub known: Vec<String>,
    pub groups: BTreeMap<String, Seats>,
    /// The new groups that are left to a desk: everyone in them has only a phone, or it has founded them.
    pub desks: BTreeSet<String>,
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
    /// running node knows whether an earlier device has been lost since.
    pub to_add: Vec<usize>,
}

impl Plan {
    /// What only the user can know is asked for by a refusal, unless `args` has it or is for a preview.
    pub fn of(roster: Roster, register: &Register, args: &ProvisionArgs) -> Result<Plan> {
        let phones = roster.people.iter().filter(|it| it.has_only_phone);
        let mut desks = BTreeSet::from_iter(phones.flat_map(|it| it.groups.clone()));
        for name in &args.at_desk {
            // A roster of only the new rows may lack the phones for which the desk founded it.
            let mut listed = roster.people.iter().flat_map(|it| &it.groups);
            let group = listed.find(|it| key(it) == key(name));
            desks.insert(
                group.with_context(|| format!("the roster has no group {name:?}"))?.clone(),
            );
        }
        let Roster { people, notes } = roster.without_phones();
        let mut places = HashMap::<_, Vec<_>>::new();
        places.extend(register.people.iter().map(|it| (key(&it.name), Vec::new())));
        for (place, entry) in register.in_use() {
            places.entry(key(&entry.name)).or_default().push(place);
        }
        let earlier = BTreeSet::from_iter(register.people.iter().flat_map(Entry::groups));
        let of_desks = register.groups.iter().filter(|it| it.is_a_desks).map(|it| &*it.name);
        let mut earlier = BTreeSet::from_iter(earlier.into_iter().chain(of_desks).map(key));
        desks.retain(|it| !earlier.contains(&key(it)));
        earlier.extend(args.at_desk.iter().map(|it| key(it)));
        let with_folders = BTreeSet::from_iter(people.iter().flat_map(|it| &it.groups));
        let is_the_kits = |it: &String| with_folders.contains(it) && !earlier.contains(&key(it));
        let unsure = Vec::from_iter(desks.extract_if(.., is_the_kits)).join(", ");

        let mut plan = Plan { desks, notes, ..Plan::default() };
        for person in people {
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
                for group in gained {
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
        plan.check_newcomers(register, !args.not_renamed && !args.preview)?;
        plan.ask_about_the_past(register, args, &unsure)?;
        Ok(plan)
    }

    /// `unsure` names the new groups that have both phones and folders. A question names all that its answer covers.
    fn ask_about_the_past(
        &mut self,
        register: &Register,
        args: &ProvisionArgs,
        unsure: &str,
    ) -> Result<()> {
        // A desk founds a group of phones from any roster, and no register hears of that.
        if !unsure.is_empty() && !register.people.is_empty() && !args.not_at_desk {
            self.ask(args, format!(
                "this roster has new groups with people who have only a phone, which a desk may have founded \
                 already: {unsure}. Give --at-desk GROUP for each that `tidewater desk list` shows \
                 for anyone without \"(a member has to add them)\", and --not-at-desk for the rest"
            ))?;
        }
        let old = Vec::from_iter(register.revoked_without_notice().map(|id| {
            let name = register.people.iter().find(|it| it.id == id).map(|it| &*it.name);
            format!("{} ({})", short(id), name.unwrap_or("not in the register"))
        }));
        if !old.is_empty() {
            let old = old.join(", ");
            self.ask(args, format!(
                "a kit would put in force, for good, what an earlier release has revoked: {old}. Delete \
                 the line of any device that is in use from the charter's file `revoked`, and give \
                 --still-lost for the rest"
            ))?;
        }
        Ok(())
    }

    fn ask(&mut self, args: &ProvisionArgs, question: String) -> Result<()> {
        ensure!(args.preview, "nothing was made, since {question}");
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
        let absent = HashMap::<_, _>::from_iter(absent.map(|it| (likeness(&it.name), &it.name)));
        let alike = self.newcomers.iter().filter_map(|Person { name, .. }| {
            let likeness = Some(likeness(name)).filter(|it| !it.is_empty())?;
            Some(format!("{name:?} looks like {:?}", absent.get(&likeness)?))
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
