//! Turns what the user typed into the ID of a group or a person.

use std::{collections::BTreeSet, fmt::Display};

use anyhow::{Result, bail};
use tidewater_core::{
    GroupId, PersonId,
    api::{Group, Member},
};

use crate::client::Client;

/// A shorter start of an ID could too easily be meant as a name.
const SHORTEST_PREFIX: usize = 4;

pub fn group(client: &Client, typed: &str) -> Result<GroupId> {
    if let Ok(id) = typed.parse() {
        return Ok(id);
    }
    let groups: Vec<Group> = client.get("/v1/groups")?;
    let known = groups.iter().map(|group| (group.id, group.name.as_str()));
    the_one(typed, known, "group", "tidewater group list")
}

pub fn person(client: &Client, typed: &str) -> Result<PersonId> {
    if let Ok(id) = typed.parse() {
        return Ok(id);
    }
    let groups: Vec<Group> = client.get("/v1/groups")?;
    let known = everyone(&groups).map(|member| (member.id, member.name.as_str()));
    the_one(typed, known, "person", "tidewater group show GROUP")
}

/// The present and former members of these groups.
pub fn everyone(groups: &[Group]) -> impl Iterator<Item = &Member> {
    groups.iter().flat_map(|group| group.members.iter().chain(&group.former))
}

/// Never guesses: anyone can take any name, and the command may be a removal.
fn the_one<'a, Id: Copy + Ord + Display>(
    typed: &str,
    known: impl Iterator<Item = (Id, &'a str)>,
    kind: &str,
    listing: &str,
) -> Result<Id> {
    let wanted = typed.to_lowercase();
    let fits = |(id, name): &(Id, &str)| {
        name.to_lowercase() == wanted
            || wanted.len() >= SHORTEST_PREFIX && id.to_string().starts_with(&wanted)
    };
    let found: BTreeSet<Id> = known.filter(fits).map(|(id, _)| id).collect();
    match Vec::from_iter(found)[..] {
        [id] => Ok(id),
        [] => bail!("this node knows no {kind} {typed:?}; `{listing}` shows those it does"),
        ref several => {
            let ids = super::output::lines(several, |id| format!("  {id}"));
            bail!("more than one {kind} fits {typed:?}; use one of these IDs:\n{ids}")
        }
    }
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
