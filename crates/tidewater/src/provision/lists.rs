//! What a kit leaves to running nodes: `joins.csv` for a member's, and `phones.csv` for a desk.
//!
//! Each row has its group's ID. The name beside it is only for people: anyone can give any group any name.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_core::{GroupId, PersonId};

use super::{plan::Plan, register::Register};
use crate::{roster::Person, tables::any_case};

pub const JOINS: &str = "joins.csv";
pub const PHONES: &str = "phones.csv";

/// One person whom one group is to gain.
#[derive(Default, Serialize, Deserialize)]
pub struct Join {
    pub group: String,
    /// None where no register has it. The row is then refused, until the user has written it in.
    pub group_id: Option<GroupId>,
    pub name: String,
    pub card: String,
    /// Whether the kit makes them an admin of this group, which is new.
    #[serde(default, deserialize_with = "any_case")]
    pub is_admin: bool,
    /// The IDs of their revoked devices, parted by semicolons, if a roster had one of those in this group.
    #[serde(default)]
    pub lost: String,
    /// If their node is to found the group: what makes, with its name and their card, its ID.
    #[serde(default)]
    pub nonce: String,
}

/// One group of someone who has only a phone. Someone who has no group has one row, with none.
#[derive(Serialize, Deserialize)]
pub struct PhoneSeat {
    pub name: String,
    pub role: String,
    pub group: String,
    /// The column has to be there, since a roster can have the other three.
    #[serde(deserialize_with = "Option::deserialize")]
    pub group_id: Option<GroupId>,
    /// Whether they are to be one of its admins.
    #[serde(default, deserialize_with = "any_case")]
    pub is_admin: bool,
}

/// The rows of `joins.csv`. `register` has the kit's people and groups, and `nonces` those of the planned ones.
pub fn joins(plan: &Plan, register: &Register, nonces: &BTreeMap<&str, String>) -> Vec<Join> {
    let mut joins = Vec::new();
    for (group, seats) in &plan.groups {
        let (group_id, mut nonce) = (register.id_of(group), nonces.get(&**group).cloned());
        for place in &seats.to_add {
            let person = &register.people[*place];
            let lost = register.lost_in(group, &person.name);
            joins.push(Join {
                group: group.clone(),
                group_id,
                name: person.name.clone(),
                card: person.card.clone(),
                is_admin: seats.admins.contains(place),
                lost: Vec::from_iter(lost.iter().map(PersonId::to_string)).join(";"),
                nonce: nonce.take().unwrap_or_default(),
            });
        }
    }
    joins
}

impl PhoneSeat {
    /// The rows for those of these people who have only a phone.
    pub fn of(people: &[Person], id_of: impl Fn(&str) -> Option<GroupId>) -> Vec<PhoneSeat> {
        let mut rows = Vec::new();
        for Person { name, role, groups, admin_of, .. } in
            people.iter().filter(|it| it.has_only_phone)
        {
            let groups = groups.iter().cloned().chain(groups.is_empty().then(String::new));
            rows.extend(groups.map(|group| PhoneSeat {
                name: name.clone(),
                role: role.clone(),
                group_id: id_of(&group),
                is_admin: admin_of.contains(&group),
                group,
            }));
        }
        rows
    }
}
