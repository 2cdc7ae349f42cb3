//! The seats that a kit or a desk leaves to members, and which of a node's groups each is for.
//!
//! A group's present name never counts: anyone can give any group any name.

use serde::{Deserialize, Serialize};
use tidewater_core::{GroupId, PersonId, api::Founding};

use super::key;
use crate::{api::rosters::Origins, tables::any_case};

/// One person whom one group is to gain.
#[derive(Default, Serialize, Deserialize)]
pub struct Join {
    pub group: String,
    /// If the list's maker knew it.
    pub group_id: Option<GroupId>,
    /// Whether they are the first in a new group of which nobody is a newcomer, and so found it.
    #[serde(deserialize_with = "any_case")]
    pub founds: bool,
    pub name: String,
    pub card: String,
    /// For a group with no ID: whom the roster has found it, if the list's maker knew that.
    #[serde(default)]
    pub founder_id: Option<PersonId>,
    /// Whether that was under a release which did not mark a roster's groups.
    #[serde(default, deserialize_with = "any_case")]
    pub is_unmarked: bool,
}

/// The groups that one of these people founded under this name.
pub fn founded_by<'a>(
    origins: &'a Origins,
    founders: &[PersonId],
    name: &str,
) -> Vec<&'a Founding> {
    let fits = |it: &&Founding| founders.contains(&it.founder) && key(&it.name) == key(name);
    origins.foundings.iter().filter(fits).collect()
}

/// The group that a node knows first-hand as the roster's: its kit lists it, or it has founded it as that.
pub fn first_hand(origins: &Origins, me: PersonId, name: &str) -> Option<GroupId> {
    let listed = origins.kit.iter().filter(|it| key(&it.name) == key(name)).find_map(|it| it.id);
    listed.or_else(|| {
        Some(founded_by(origins, &[me], name).iter().find(|it| it.is_for_roster)?.group)
    })
}
