//! The seats that a kit or a desk leaves to members, and which of a node's groups each is for.
//!
//! A group's present name never counts: anyone can give any group any name.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewater_core::{
    GroupId, PersonId,
    api::{Founding, Group, Member, Standing},
};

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
    /// For a group with neither, in one of its rows: whom rosters had in it before any register knew of it, as a [`Listing`].
    #[serde(default)]
    pub listed: Listing,
    /// When the list was made, by RFC 3339, if a kit has it.
    #[serde(default)]
    pub made: String,
    /// The IDs of their revoked devices, parted by semicolons, if a roster had one of those in this group.
    #[serde(default)]
    pub lost: String,
    /// From a desk outside an organisation: the IDs of its own kit's groups, parted by semicolons.
    #[serde(default)]
    pub desks_kit: String,
}

/// People, parted by semicolons. Each is the start of an ID, a space and a name, since either can change.
pub type Listing = String;

/// One person in a [`Listing`]. A roster has no IDs.
pub fn listed_as(id: Option<PersonId>, name: &str) -> String {
    format!("{:.16} {}", id.map(|it| it.to_string()).unwrap_or_default(), name.replace(';', " "))
}

/// How many of those listed are among these members.
pub fn count_listed<'a>(members: impl Iterator<Item = &'a Member>, listed: &[String]) -> usize {
    let halves = |it: &str| it.split_once(' ').map(|(id, name)| (id.to_owned(), key(name)));
    let (ids, names): (BTreeSet<_>, BTreeSet<_>) =
        members.filter_map(|it| halves(&listed_as(Some(it.id), &it.name))).unzip();
    listed
        .iter()
        .filter_map(|it| halves(it))
        .filter(|it| ids.contains(&it.0) || names.contains(&it.1))
        .count()
}

/// What a list shows of one of its groups, beside the name.
pub enum Clue<'a> {
    /// One of these devices has founded it for the roster.
    FoundedBy(&'a [PersonId]),
    /// These people, each [as listed](listed_as), have been put in it. So one of them has founded it, and most have had a seat.
    Lists(&'a [String]),
    /// The roster has this node's user in it, who may have founded it by hand.
    HasUser,
    /// Only that it is a roster's.
    Nothing,
}

/// A node's groups, and where they come from.
pub struct Known {
    pub me: PersonId,
    pub organisation: Option<PersonId>,
    pub groups: Vec<Group>,
    pub origins: Origins,
}

impl Known {
    /// The group that a roster means by this name, if only one can be meant.
    pub fn meant(&self, name: &str, clue: Clue) -> Option<GroupId> {
        let Origins { kit, foundings } = &self.origins;
        if let Some(id) = kit.iter().filter(|it| key(&it.name) == key(name)).find_map(|it| it.id) {
            return Some(id);
        }
        let begun = foundings.iter().filter(|it| key(&it.name) == key(name));
        let begun = begun
            .filter_map(|it| Some((it, self.groups.iter().find(|group| group.id == it.group)?)));
        // Anyone can make a request, with any mark and any names in it.
        let begun = Vec::from_iter(
            begun.filter(|it| !it.1.is_request || matches!(clue, Clue::FoundedBy(_))),
        );
        let fits = |founding: &Founding, group: &Group| {
            let is_a_rosters = founding.is_for_roster && group.organisation == self.organisation;
            match clue {
                Clue::FoundedBy(devices) => {
                    founding.is_for_roster && devices.contains(&founding.founder)
                }
                Clue::Lists(names) => !founding.is_by_hand && is_of(group, founding.founder, names),
                Clue::HasUser => is_a_rosters || founding.founder == self.me && begun.len() == 1,
                Clue::Nothing => is_a_rosters,
            }
        };
        match Vec::from_iter(begun.iter().filter(|it| fits(it.0, it.1)))[..] {
            [(_, only)] => Some(only.id),
            _ => None,
        }
    }

    /// Whether more than its name and its people show a group to be a roster's.
    pub fn is_a_rosters(&self, id: GroupId) -> bool {
        let Origins { kit, foundings } = &self.origins;
        kit.iter().any(|it| it.id == Some(id))
            || foundings.iter().any(|it| it.group == id && it.is_for_roster)
    }

    /// A node that has lost data may have founded a roster's group before.
    pub fn may_found(&self) -> bool {
        !self.groups.iter().any(|it| it.is_in_doubt)
    }

    /// The user's groups that have this name now. No other of that name is founded beside them.
    pub fn namesakes(&self, name: &str) -> Vec<&Group> {
        self.own().filter(|it| key(&it.name) == key(name)).collect()
    }

    /// The groups that the user is in.
    pub fn own(&self) -> impl Iterator<Item = &Group> {
        self.groups.iter().filter(|it| !it.is_request && it.standing != Standing::Out)
    }
}

fn is_of(group: &Group, founder: PersonId, listed: &[String]) -> bool {
    let seated = || group.members.iter().chain(&group.former);
    count_listed(seated().filter(|it| it.id == founder), listed) > 0
        && 2 * count_listed(seated(), listed) > listed.len()
}
