//! Turns what the user typed into the ID of a group or a person.

use std::{collections::BTreeMap, fmt::Display};

use anyhow::{Context, Result, bail, ensure};
use tidewater_core::{
    GroupId, PersonId,
    api::{Colleague, Group, Member},
};

use crate::{
    api::{organisation::Membership, people::Person},
    client::Client,
    names::{Lookalikes, likeness, one_line, unfenced},
};

/// A shorter start of an ID could too easily be meant as a name.
const SHORTEST_PREFIX: usize = 4;

/// Every group, with names as they are shown and typed: those that look alike have their tags.
pub fn groups(client: &Client) -> Result<Vec<Group>> {
    let groups: Vec<Group> = client.get("/v1/groups")?;
    let lookalikes = lookalikes(client)?;
    Ok(groups.into_iter().map(|group| lookalikes.label_in_line(group)).collect())
}

pub fn lookalikes(client: &Client) -> Result<Lookalikes> {
    client.get("/v1/lookalikes")
}

pub fn group(client: &Client, typed: &str) -> Result<GroupId> {
    if let Ok(id) = typed.parse() {
        return Ok(id);
    }
    let groups = groups(client)?;
    let known = groups.iter().map(|group| (group.id, group.name.as_str()));
    the_one(typed, known, "group", "tidewater group list")
}

/// The group to write in. Writing accepts a request, and a stranger can give one the name that a real
/// group has had. So a name will not do for one.
pub fn group_to_write_in(client: &Client, typed: &str) -> Result<GroupId> {
    let id = group(client, typed)?;
    if !is_start_of(typed, id) {
        let groups: Vec<Group> = client.get("/v1/groups")?;
        ensure!(
            !groups.iter().any(|it| it.id == id && it.is_request),
            "{typed:?} is a request, and anyone can give one any name. Look over its members with \
             `tidewater group show {id}`, and then accept it"
        );
    }
    Ok(id)
}

pub fn person(client: &Client, typed: &str) -> Result<PersonId> {
    let groups = groups(client)?;
    let colleagues: Vec<Colleague> = client.get("/v1/organisation/colleagues")?;
    // A replacement has the name of the device that it replaces, and goes by it once it is a member.
    let in_kit = colleagues.iter().map(|it| (it.id, it.replaces.map_or(it.name.as_str(), |_| "")));
    let known = in_kit.chain(everyone(&groups).map(|member| (member.id, member.name.as_str())));
    match typed.parse() {
        Ok(id) => no_slip(id, known),
        Err(_) => the_one(typed, known, "person", "tidewater group show GROUP"),
    }
}

/// The same for a private conversation. A name will not do for someone who is only in a request.
pub fn person_to_write_to(client: &Client, typed: &str) -> Result<PersonId> {
    let (id, mut groups) = (person(client, typed)?, groups(client)?);
    let colleagues: Vec<Colleague> = client.get("/v1/organisation/colleagues")?;
    groups.retain(|it| !it.is_request);
    ensure!(
        is_start_of(typed, id)
            || everyone(&groups).any(|it| it.id == id)
            || colleagues.iter().any(|it| it.id == id),
        "{typed:?} is only in a request, and anyone can take any name; if you mean them, give {id}"
    );
    Ok(id)
}

/// Refuses a whole ID that is nearly a known one. Two keys never share a quarter of their bytes by chance.
pub fn no_slip<'a>(
    id: PersonId,
    known: impl Iterator<Item = (PersonId, &'a str)>,
) -> Result<PersonId> {
    let shared = |other: PersonId| other.0.iter().zip(&id.0).filter(|(a, b)| a == b).count();
    match known.max_by_key(|it| shared(it.0)) {
        Some((near, name)) if near != id && shared(near) >= id.0.len() / 4 => {
            bail!(
                "nothing was done: no device has that ID, which is nearly\n  {near}  {}",
                one_line(name)
            )
        }
        _ => Ok(id),
    }
}

/// The card of each person who is to be invited, whether that was typed, or their name or ID.
///
/// Whoever is invited reads what follows. So a name counts only if the organisation has given it, or,
/// on a node that has none, if it is that of a member of a group which the user has accepted.
pub fn cards(client: &Client, typed: Vec<String>) -> Result<Vec<String>> {
    let is_card = |it: &String| it.trim_start().to_lowercase().starts_with("tidewater:");
    if typed.iter().all(is_card) {
        return Ok(typed);
    }
    let groups = groups(client)?;
    let colleagues: Vec<Colleague> = client.get("/v1/organisation/colleagues")?;
    let Membership { organisation } = client.get("/v1/organisation")?;
    let is_lost = |id| organisation.iter().flat_map(|it| &it.lost).any(|it| it.person == id);
    let members = groups.iter().filter(|it| !it.is_request).flat_map(|it| &it.members);
    let members = members.filter(|it| organisation.is_none() || it.verified.is_some());
    let colleagues = colleagues.iter().map(|it| (it.id, &*it.name));
    let known = colleagues.chain(members.map(|it| (it.id, &*it.name)));
    let known = Vec::from_iter(known.filter(|it| !is_lost(it.0)));
    let card = |typed: String| {
        if is_card(&typed) {
            return Ok(typed);
        }
        let find = |_| the_one(&typed, known.iter().copied(), "colleague", "tidewater org people");
        let id: PersonId =
            typed.parse().or_else(find).context("nobody was added. A card will do for anyone")?;
        Ok(client.get::<Person>(&format!("/v1/people/{id}"))?.card)
    };
    typed.into_iter().map(card).collect()
}

/// The device that is to be reported lost, or replaced. A name will not do for one that has been
/// replaced already, since its owner's present device may be meant.
pub fn device(client: &Client, typed: &str) -> Result<PersonId> {
    let id = person(client, typed)?;
    if is_start_of(typed, id) {
        return Ok(id);
    }
    let mut colleagues: Vec<Colleague> = client.get("/v1/organisation/colleagues")?;
    let Membership { organisation } = client.get("/v1/organisation")?;
    let is_lost = |id| organisation.iter().flat_map(|it| &it.lost).any(|it| it.person == id);
    // A thief can give the device another name, and its owner's to a guest.
    let is_vouched = is_lost(id)
        || colleagues.iter().any(|it| it.id == id && likeness(&it.name) == likeness(typed))
        || everyone(&groups(client)?).any(|it| it.id == id && it.verified.is_some());
    let namesakes = colleagues.iter().filter(|it| likeness(&it.name) == likeness(typed));
    let namesakes =
        String::from_iter(namesakes.map(|it| format!("\n  {}  enrolled by that name", it.id)));
    ensure!(
        is_vouched || organisation.is_none() && namesakes.is_empty(),
        "the device that goes by {typed:?} chose that name itself, as a thief's guest could; use an \
         ID:\n  {id}  not verified{namesakes}"
    );
    let mut devices = vec![id];
    let is_next = |it: &Colleague, all: &[_]| it.replaces.is_some_and(|old| all.contains(&old));
    while let Some(at) = colleagues.iter().position(|it| is_next(it, &devices)) {
        devices.push(colleagues.swap_remove(at).id);
    }
    let ids = super::output::lines(&devices, |&id| {
        format!("  {id}  {}", if is_lost(id) { "reported lost already" } else { "in use" })
    });
    ensure!(devices.len() == 1, "{typed:?} has had several devices; use one of these IDs:\n{ids}");
    Ok(id)
}

/// Whether this is an ID, or so much of its start that nobody has made one to fit a name, like "Fede".
pub fn is_start_of(typed: &str, id: impl Display) -> bool {
    typed.len() >= 2 * SHORTEST_PREFIX && id.to_string().starts_with(&typed.to_lowercase())
}

/// The present and former members of these groups.
pub fn everyone(groups: &[Group]) -> impl Iterator<Item = &Member> {
    groups.iter().flat_map(|group| group.members.iter().chain(&group.former))
}

/// Never guesses: anyone can take any name, and the command may be a removal.
pub fn the_one<'a, Id: Copy + Ord + Display>(
    typed: &str,
    known: impl Iterator<Item = (Id, &'a str)>,
    kind: &str,
    listing: &str,
) -> Result<Id> {
    let (known, wanted) = (BTreeMap::from_iter(known), unfenced(typed).to_lowercase());
    let those = |fits: &dyn Fn(&Id, &str) -> bool| -> Vec<Id> {
        known.iter().filter(|(id, name)| fits(id, name)).map(|(id, _)| *id).collect()
    };
    let found = those(&|id, name| {
        unfenced(name).to_lowercase() == wanted
            || wanted.len() >= SHORTEST_PREFIX && id.to_string().starts_with(&wanted)
    });
    let candidates = match found[..] {
        [id] => return Ok(id),
        [] => those(&|_, name| likeness(name) == likeness(typed)),
        _ => found,
    };
    if candidates.is_empty() {
        bail!("this node knows no {kind} {typed:?}; `{listing}` shows those it does");
    }
    let ids = super::output::lines(&candidates, |id| format!("  {id}  {}", one_line(known[id])));
    bail!("it is not clear which {kind} {typed:?} is; use one of these IDs:\n{ids}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_or_the_start_of_an_id_must_fit_exactly_one() {
        let known =
            [(111_100, "North"), (111_100, "North"), (222_200, "South"), (222_299, "south")];
        let find = |typed| the_one(typed, known.into_iter(), "group", "list").ok();
        assert_eq!(find("north"), Some(111_100));
        assert_eq!(find("22229"), Some(222_299));
        assert_eq!([find("South"), find("2222"), find("11"), find("East")], [None; 4]);
    }
}
