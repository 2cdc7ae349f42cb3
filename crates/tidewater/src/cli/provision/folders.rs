//! Makes a plan's data folders.
//!
//! No network is used. Each person's node is opened once to make its card; then the first newcomer
//! listed in each new group founds it and adds the rest, as if they were out of reach. The
//! invitations go out when that founder's node starts, and each member has accepted them already.
//!
//! Nobody needs an address. Those who have none find each other when they are on one network, or
//! through the first few who do have one, whose cards they are given as contacts.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    path::Path,
};

use anyhow::{Context, Result};
use rayon::prelude::*;
use tidewater_core::{
    Config, Node, Now,
    identity::Card,
    organisation::notice::{Enrolment, Signatory},
};

use super::plan::Plan;
use crate::{
    cli::{
        charter,
        register::{Entry, Founded, Register},
    },
    driver::{Clock, Recipe},
    folder::{Folder, create_private_dir, write_private},
    identity::Secret,
    kit::{self, KitGroup, Taken},
    roster::{Person, key},
};

/// As many contacts as a node keeps.
const ANCHORS: usize = 3;

/// Enough to tell whose a folder is, and within any file system's limit at four bytes each.
const MOST_LETTERS: usize = 60;

/// A data folder that lacks only its identity, without which nothing in it can be opened.
pub struct Keyless {
    pub name: String,
    secret: Secret,
    papers: Vec<u8>,
}

/// Makes them in `into`, enters all that is new in the register, and returns each newcomer's folder.
pub fn make(
    plan: &Plan,
    into: &Path,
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
    let begin =
        |(it, person): (&Keyless, _)| begin(&into.join(&it.name), &it.secret, person, signatory);
    let begun = folders.par_iter().zip(&plan.newcomers).map(begin);
    let (recipes, entries): (Vec<_>, Vec<_>) = begun.collect::<Result<_>>()?;
    register.people.extend(entries);
    for (group, seats) in &plan.groups {
        for &place in seats.to_add.iter().filter(|&&it| it < first) {
            let entry = &mut register.people[place];
            entry.groups = Vec::from_iter(entry.groups().chain([&**group])).join(";");
        }
    }
    let founded = found_groups(plan, &register.people, |place| &recipes[place - first])?;
    register.groups.extend(founded);
    let taken = leave_to_desks(plan, register);

    let cards = charter::cards(register)?;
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
            let mut groups = Vec::from_iter(person.groups.iter().map(expected));
            let own = Vec::from_iter(groups.iter().filter_map(|it| it.id));
            // An officer's desk enrols phones for any of the roster's groups.
            if person.is_officer {
                let others =
                    register.groups.iter().filter(|it| it.id.is_some_and(|id| !own.contains(&id)));
                groups.extend(others.map(|it| KitGroup {
                    name: it.name.clone(),
                    id: it.id,
                    founder: None,
                }));
            }
            kit::save(&Folder::at(&recipe.folder), &recipe.identity, &groups)?;
            taken.save(&Folder::at(&recipe.folder), &recipe.identity)?;
            with_node(recipe, |node, now| {
                if let Some(signatory) = signatory {
                    let (entry, place) = (&register.people[first + at], earlier.len() + at);
                    node.enrol(now, &charter::enrolment(signatory, entry, place, &cards, true)?)?;
                    for notice in register.revoked.values().flatten() {
                        node.take_notice(now, notice)?;
                    }
                }
                for card in anchors.iter().filter(|_| person.address.is_none()) {
                    node.meet(now, card)?;
                }
                own.iter().for_each(|&id| node.accept_in_advance(id));
                folder.papers = node.papers().unwrap_or_default();
                Ok(())
            })
        },
    )?;
    Ok(folders)
}

/// Enters the new groups that a desk founds, and returns the names of all that none does.
fn leave_to_desks(plan: &Plan, Register { people, groups, .. }: &mut Register) -> Taken {
    let of_desk =
        |name: &String| Founded { name: name.clone(), is_a_desks: true, ..Founded::default() };
    groups.extend(plan.desks.iter().map(of_desk));
    let desks =
        BTreeSet::from_iter(groups.iter().filter(|it| it.is_a_desks).map(|it| key(&it.name)));
    Taken::of(people.iter().flat_map(Entry::groups).filter(|it| !desks.contains(&key(it))))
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
    person: &Person,
    signatory: Option<&Signatory>,
) -> Result<(Recipe, Entry)> {
    let Person { name, role, is_officer, address, site, groups, .. } = person.clone();
    create_private_dir(path)?;
    let keys = [("advertise", address.map(|it| it.to_string())), ("site", site)];
    let keys = BTreeMap::from_iter(keys.into_iter().filter_map(|(key, value)| Some((key, value?))));
    write_private(&Folder::at(path).config(), toml::to_string(&keys)?.as_bytes())?;
    let config = Config { addresses: Vec::from_iter(address), ..Config::default() };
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
        if let Some((&founder, others)) = seats.founding.split_first() {
            by_founder.entry(founder).or_default().push((name, others));
        }
    }
    let found = |(founder, groups): (usize, Vec<(&String, &[usize])>)| {
        with_node(recipe(founder), |node, now| {
            let found = |(name, others): (&String, &[usize])| {
                let id = node.create_group_for_roster(now, name)?;
                node.add(
                    now,
                    id,
                    &Vec::from_iter(others.iter().map(|&it| people[it].card.clone())),
                )?;
                let founder_id = Some(people[founder].id);
                let (name, founder) = (name.clone(), people[founder].name.clone());
                Ok(Founded {
                    name,
                    id: Some(id),
                    founder,
                    members: 1 + others.len(),
                    founder_id,
                    ..Founded::default()
                })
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
