//! `tidewater group admit`: a member's node adds the people whom a later kit could not.
//!
//! It may be run again, and on any number of nodes. Each does what it can, and says what is left.

use std::{
    collections::{BTreeMap, HashMap},
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use tidewater_core::{
    PersonId,
    api::{Group, Standing},
};

use super::plan::Plan;
use crate::{
    api::{
        groups::{Cards, Created, Newcomers},
        node::{Me, Name},
    },
    cli::{
        output::{Output, lines},
        register::{Register, read_csv, write_csv},
    },
    client::Client,
    roster::{Join, key, some_of},
};

pub const FILE: &str = "joins.csv";

/// What became of one group's joins.
#[derive(Default, Serialize)]
struct Admitted {
    group: String,
    invited: Vec<String>,
    /// They have a seat, or an invitation, already.
    members: Vec<String>,
    /// They have left or been removed, or their device is lost. A file can't tell whether that still holds.
    passed_over: Vec<String>,
    /// Why this node could not do it.
    left: Option<String>,
}

/// Writes the file into a kit, if there is anyone to add.
pub(super) fn leave_file(plan: &Plan, register: &Register, kit: &Path) -> Result<()> {
    let ids = HashMap::<_, _>::from_iter(register.groups.iter().map(|it| (key(&it.name), it.id)));
    let mut joins = Vec::new();
    for (group, seats) in &plan.groups {
        for (at, &place) in seats.to_add.iter().enumerate() {
            let (name, card) = (&register.people[place].name, &register.people[place].card);
            joins.push(Join {
                group: group.clone(),
                group_id: ids.get(&key(group)).copied(),
                founds: at == 0 && !seats.is_earlier && seats.founding.is_empty(),
                name: name.clone(),
                card: card.clone(),
            });
        }
    }
    if joins.is_empty() { Ok(()) } else { write_csv(&kit.join(FILE), joins) }
}

pub fn run(file: &Path, client: &Client, out: Output) -> Result<()> {
    let file = if file.is_dir() { &file.join(FILE) } else { file };
    let mut by_group = BTreeMap::<_, Vec<_>>::new();
    let read = read_csv::<Join>(file).context("this takes the joins.csv of a later kit")?;
    for join in read {
        let card = tidewater_core::read_card(&join.card);
        let id = card.with_context(|| format!("{}, in {}", join.name, file.display()))?.id;
        by_group.entry(join.group.clone()).or_default().push((id, join));
    }
    let (Me { id: me, .. }, groups) = (client.get("/v1/me")?, client.get("/v1/groups")?);
    let here = Here { client, me, groups };
    let admit = |(group, joins): (String, Vec<_>)| {
        let outcome = here.admit(&joins);
        let left = |error| Admitted { left: Some(format!("{error:#}")), ..Admitted::default() };
        Admitted { group, ..outcome.unwrap_or_else(left) }
    };
    let all = Vec::from_iter(by_group.into_iter().map(admit));
    let is_any_done = all.is_empty() || all.iter().any(|it| it.left.is_none());
    out.show(all, |all| lines(all, describe))?;
    ensure!(is_any_done, "this node can add to none of those groups");
    Ok(())
}

struct Here<'a> {
    client: &'a Client,
    me: PersonId,
    groups: Vec<Group>,
}

impl Here<'_> {
    fn admit(&self, joins: &[(PersonId, Join)]) -> Result<Admitted> {
        let (group, mut done) = (self.group(&joins[0])?, Admitted::default());
        let cards = joins.iter().map(|(_, join)| join.card.clone()).collect();
        let Newcomers { invited } =
            self.client.post(&format!("/v1/groups/{}/newcomers", group.id), Cards { cards })?;
        for (id, Join { name, .. }) in joins {
            if invited.contains(id) {
                done.invited.push(name.clone());
            } else if group.members.iter().any(|it| it.id == *id) {
                done.members.push(name.clone());
            } else {
                done.passed_over.push(name.clone());
            }
        }
        Ok(done)
    }

    /// A name will not do for a request, since anyone can give one any name.
    fn group(&self, (person, first): &(PersonId, Join)) -> Result<Group> {
        let is_meant = |it: &&Group| match first.group_id {
            Some(id) => it.id == id,
            None => {
                !it.is_request && it.standing != Standing::Out && key(&it.name) == key(&first.group)
            }
        };
        match Vec::from_iter(self.groups.iter().filter(is_meant))[..] {
            [group] => Ok(group.clone()),
            [] if first.founds && *person == self.me => {
                let name = Name { name: first.group.clone() };
                let Created { id } = self.client.post("/v1/groups", name)?;
                self.client.get(&format!("/v1/groups/{id}"))
            }
            [] if first.founds => {
                bail!("it is new; run this on the node of {}, who founds it", first.name)
            }
            [] => bail!("this node is not in it; run this on a member's too"),
            _ => bail!("this node is in several groups of that name; use `tidewater group add`"),
        }
    }
}

fn describe(Admitted { group, invited, members, passed_over, left }: &Admitted) -> String {
    let parts = [
        ("invited", invited),
        ("in it already:", members),
        ("removed or lost, so not added unless by `tidewater group add`:", passed_over),
    ];
    let parts = parts.iter().filter(|it| !it.1.is_empty());
    let parts = parts.map(|(words, names)| format!("{words} {}", some_of(*names)));
    let left = left.iter().map(|why| format!("NOT DONE, {why}"));
    format!("{group}: {}", Vec::from_iter(parts.chain(left)).join("; "))
}
