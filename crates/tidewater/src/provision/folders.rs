//! Makes a plan's data folders.
//!
//! No network is used. Each person's node is opened once to make its card; then the first newcomer
//! listed in each new group founds it, adds the rest as if they were out of reach, and chooses its
//! admins. The invitations go out when that founder's node starts, and each member has accepted them already.
//!
//! Nobody needs an address. Those who have none find each other when they are on one network, or
//! through the first few who do have one, whose cards they are given as contacts.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    net::SocketAddr,
    path::Path,
};

use anyhow::{Context, Result};
use rayon::prelude::*;
use tidewater_core::{
    Config, Node, Now,
    identity::Card,
    organisation::notice::{Enrolment, Signatory},
};

use super::{
    plan::{Plan, Seats},
    register::{self, Entry, Founded, Register},
};
use crate::{
    driver::{Clock, Recipe},
    folder::{Folder, create_private_dir, write_private},
    identity::Secret,
    kit::{self, KitGroup, RosterGroup},
    roster::{Person, key},
};

/// As many contacts as a node keeps.
const ANCHORS: usize = 3;

/// Enough to tell whose a folder is, and within any file system's limit at four bytes each.
const MOST_LETTERS: usize = 60;

/// A data folder that lacks only its identity, without which nothing in it can be opened.
pub struct Keyless {
    pub name: String,
    pub secret: Secret,
    pub papers: Vec<u8>,
}

/// Makes them in `into`, enters all that is new in the register, and returns each newcomer's folder.
pub fn make(
    plan: &Plan,
    (into, first_at): (&Path, &[SocketAddr]),
    register: &mut Register,
    signatory: Option<&Signatory>,
) -> Result<Vec<Keyless>> {
    let first = register.people.len();
    let mut folders =
        Vec::from_iter(plan.newcomers.iter().enumerate().map(|(at, person)| Keyless {
            name: folder_name(at, &person.name),
            secret: Secret::generate(),
            papers: Vec::new(),
        }));
    let begin = |(at, (it, person)): (_, (&Keyless, _))| {
        let addresses = if at == 0 { first_at } else { &[] };
        begin(&into.join(&it.name), &it.secret, (person, addresses), signatory)
    };
    let begun = folders.par_iter().zip(&plan.newcomers).enumerate().map(begin);
    let (recipes, entries): (Vec<_>, Vec<_>) = begun.collect::<Result<_>>()?;
    register.people.extend(entries);
    for (group, seats) in &plan.groups {
        for &place in seats.to_add.iter().filter(|&&it| it < first) {
            let entry = &mut register.people[place];
            let others = entry.groups().filter(|it| key(it) != key(group));
            entry.groups = Vec::from_iter(others.chain([&**group])).join(";");
        }
    }
    let founded = found_groups(plan, &register.people, |place| &recipes[place - first])?;
    register.groups.extend(founded);
    let of_phones = BTreeSet::from_iter(plan.phones.iter().flat_map(|it| &it.groups));
    let with_id =
        |name: &String| Some(RosterGroup { name: name.clone(), id: register.id_of(name)? });
    let of_phones = Vec::from_iter(of_phones.into_iter().filter_map(with_id));

    let cards = register::cards(register)?;
    debug_assert!(register.revoked_without_notice().next().is_none(), "a kit has every revocation");
    let (earlier, new) = cards.split_at(cards.len() - recipes.len());
    let anchors =
        new.iter().chain(earlier).filter(|it| !it.profile.whereabouts.addresses.is_empty());
    let anchors = Vec::from_iter(anchors.take(ANCHORS).map(Card::to_text));
    let founded = HashMap::<_, _>::from_iter(register.groups.iter().map(|it| (key(&it.name), it)));
    let expected = |name: &String| {
        let (group, is_earlier) = (founded.get(&key(name)), plan.groups[name].is_earlier);
        let founder = group.filter(|_| !is_earlier).map(|it| it.founder.clone());
        KitGroup { name: name.clone(), id: group.and_then(|it| it.id), founder }
    };
    recipes.par_iter().zip(&plan.newcomers).zip(&mut folders).enumerate().try_for_each(
        |(at, ((recipe, person), folder))| {
            let groups = Vec::from_iter(person.groups.iter().map(expected));
            let (place, identity) = (Folder::at(&recipe.folder), &recipe.identity);
            kit::save(&place, identity, &groups)?;
            if !plan.phones.is_empty() && (person.is_officer || signatory.is_none()) {
                kit::save_ids(&place, identity, &plan.fingerprint, &of_phones)?;
            }
            with_node(recipe, |node, now| {
                if let Some(signatory) = signatory {
                    let (entry, place) = (&register.people[first + at], earlier.len() + at);
                    node.enrol(now, &register::enrolment(signatory, entry, place, &cards, true)?)?;
                    for notice in register.revoked.values().flatten() {
                        node.take_notice(now, notice)?;
                    }
                }
                for card in anchors.iter().filter(|_| recipe.config.addresses.is_empty()) {
                    node.meet(now, card)?;
                }
                groups.iter().filter_map(|it| it.id).for_each(|id| node.accept_in_advance(id));
                folder.papers = node.papers().unwrap_or_default();
                Ok(())
            })
        },
    )?;
    Ok(folders)
}

/// Writes each one's identity.
pub fn give_keys(folders: &[Keyless], kit: &Path) -> Result<()> {
    folders.par_iter().try_for_each(|Keyless { name, secret, papers }| {
        secret.save_with(&Folder::at(kit.join(name)).identity(), None, papers)
    })
}

/// Makes someone's folder and card.
fn begin(
    path: &Path,
    secret: &Secret,
    (person, addresses): (&Person, &[SocketAddr]),
    signatory: Option<&Signatory>,
) -> Result<(Recipe, Entry)> {
    let Person { name, role, is_officer, address, site, groups, .. } = person.clone();
    create_private_dir(path)?;
    let keys = [("advertise", address.map(|it| it.to_string())), ("site", site)];
    let keys = BTreeMap::from_iter(keys.into_iter().filter_map(|(key, value)| Some((key, value?))));
    write_private(&Folder::at(path).config(), toml::to_string(&keys)?.as_bytes())?;
    let addresses = address.map_or_else(|| addresses.to_vec(), |it| vec![it]);
    let config = Config { addresses, ..Config::default() };
    let recipe = Recipe { folder: path.to_owned(), identity: secret.identity(), config };
    let id = recipe.identity.id();
    let card = with_node(&recipe, |node, now| {
        node.set_name(now, &name)?;
        // Colleagues' cards are to have their certificates, so each is enrolled twice.
        if let Some(signatory) = signatory {
            let certificate = signatory.certify(id, (&name, &role), is_officer)?;
            node.enrol(now, &Enrolment { certificate, colleagues: Vec::new() }.to_text())?;
        }
        Ok(node.card())
    })?;
    let groups = Vec::from_iter(groups).join(";");
    Ok((recipe, Entry { name, role, is_officer, groups, id, card }))
}

fn found_groups<'a>(
    plan: &Plan,
    people: &[Entry],
    recipe: impl Fn(usize) -> &'a Recipe + Sync,
) -> Result<Vec<Founded>> {
    let mut by_founder = BTreeMap::<_, Vec<_>>::new();
    for (name, seats) in &plan.groups {
        if let Some(&founder) = seats.founding.first() {
            by_founder.entry(founder).or_default().push((name, seats));
        }
    }
    let found = |(founder, groups): (usize, Vec<(&String, &Seats)>)| {
        with_node(recipe(founder), |node, now| {
            let found = |(name, Seats { founding, admins, .. }): (&String, &Seats)| {
                let id = node.create_group(now, name)?;
                node.add(
                    now,
                    id,
                    &Vec::from_iter(founding[1..].iter().map(|&it| people[it].card.clone())),
                )?;
                let admins = admins.iter().filter(|it| founding.contains(it));
                let admins = Vec::from_iter(admins.map(|&it| people[it].id));
                if !admins.is_empty() {
                    // Nobody can have pinned yet, so readers take only admins' pins from the start.
                    // It comes first, since the founder may be no admin.
                    node.set(
                        now,
                        id,
                        tidewater_core::ledger::settings::Setting::Brief(Vec::new()),
                    )?;
                    node.choose_admins(now, id, &admins)?;
                }
                let (name, founder) = (name.clone(), people[founder].name.clone());
                Ok(Founded { name, id: Some(id), founder, members: founding.len() })
            };
            groups.into_iter().map(found).collect()
        })
    };
    let mut founded =
        by_founder.into_par_iter().map(found).collect::<Result<Vec<Vec<_>>>>()?.concat();
    founded.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(founded)
}

/// Opens a folder's node, and keeps what `act` does to it.
fn with_node<T>(recipe: &Recipe, act: impl FnOnce(&mut Node, Now) -> Result<T>) -> Result<T> {
    let work = || {
        let clock = Clock::start();
        let mut opened = recipe.open_kit(clock.now())?;
        let outcome = act(&mut opened.node, clock.now())?;
        opened.sync(clock.now())?;
        opened.close()?;
        anyhow::Ok(outcome)
    };
    work().with_context(|| format!("can't make {}", recipe.folder.display()))
}

/// Numbered, because two names may differ only in what a folder's name can't have.
fn folder_name(place: usize, name: &str) -> String {
    let plain = name.to_lowercase().replace(|c: char| !c.is_alphanumeric(), "-");
    format!("{:04}-{plain:.MOST_LETTERS$}", place + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_cannot_lead_out_of_the_folder() {
        assert_eq!(folder_name(0, "../Boat 1"), "0001----boat-1");
    }
}
