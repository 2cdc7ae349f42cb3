//! Whose devices a desk knows of. Any desk may have enrolled them, so it goes by its groups as well as its own list.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_api::Problem;
use tidewater_core::{
    Node, Now, PersonId,
    api::{Error, Member, SeatState},
};
use utoipa::ToSchema;

use super::{
    Gate,
    desk::{Enrolled, Recruit},
    seating::own_groups,
};
use crate::{kit::RosterGroup, roster::key};

/// A device that has a recruit's name, and that no other has replaced.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Namesake {
    /// Its key.
    pub id: PersonId,
    /// Whether the organisation has revoked it, so that a phone can replace it.
    pub is_revoked: bool,
}

/// A name that the organisation has given to several devices in use. Two desks may have done that while they were apart.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct SharedName {
    /// The name.
    pub name: String,
    /// Their keys.
    pub devices: Vec<PersonId>,
}

impl Gate {
    /// The devices that have this name, those in use first.
    pub async fn namesakes(&self, name: String) -> Result<Vec<Namesake>, Problem> {
        let enrolled = self.enrolled()?;
        Ok(self.camp.node.read(move |node, now| Ok(namesakes(node, now, &name, &enrolled))).await?)
    }

    /// The names that several members of the desk's groups have.
    pub async fn shared_names(&self) -> Result<Vec<SharedName>, Problem> {
        let mut all = BTreeMap::<_, SharedName>::new();
        for (member, _) in self.camp.node.read(|node, now| Ok(certified(node, now))).await? {
            let Member { id, name, is_lost: false, seat: SeatState::Standing, .. } = member else {
                continue;
            };
            all.entry(key(&name)).or_insert(SharedName { name, devices: vec![] }).devices.push(id);
        }
        Ok(all.into_values().filter(|it| it.devices.len() > 1).collect())
    }

    /// A roster, and after it those whom it lacks and who have been enrolled all the same.
    pub(super) async fn with_others(&self, roster: Vec<Recruit>) -> Result<Vec<Recruit>, Problem> {
        let mut others = BTreeMap::new();
        for (member, ids) in self.camp.node.read(|node, now| Ok(certified(node, now))).await? {
            let (name, role) = (member.name, member.verified.map(|it| it.role).unwrap_or_default());
            others.entry(key(&name)).or_insert(Recruit { name, role, ids, ..Recruit::default() });
        }
        roster.iter().for_each(|it| _ = others.remove(&key(&it.name)));
        Ok(roster.into_iter().chain(others.into_values()).collect())
    }
}

/// The people in the desk's groups whom the organisation vouches for, each with the groups in which they stand.
fn certified(node: &Node, now: Now) -> Vec<(Member, Vec<RosterGroup>)> {
    let mut all = BTreeMap::new();
    for group in own_groups(node, now) {
        let is_person = |it: &Member| it.verified.as_ref().is_some_and(|it| !it.is_box());
        for member in group.members.into_iter().filter(|it| is_person(it) && it.id != node.id()) {
            let (kept, groups) = all.entry(member.id).or_insert((member.clone(), Vec::new()));
            if member.seat == SeatState::Standing {
                kept.seat = member.seat;
                groups.push(RosterGroup { name: group.name.clone(), id: group.id });
            }
        }
    }
    all.into_values().collect()
}

/// Outside an organisation nothing replaces a lost device, so that is left out.
pub(super) fn namesakes(node: &Node, now: Now, name: &str, enrolled: &[Enrolled]) -> Vec<Namesake> {
    let (colleagues, name, organisation) = (node.colleagues(), key(name), node.organisation());
    // Nobody vouches any more for those whom a box has enrolled before it was shut out.
    let counts = |it: &Member| {
        it.verified.is_some() || organisation.is_some() && it.seat == SeatState::Standing
    };
    let members = own_groups(node, now).into_iter().flat_map(|it| it.members);
    let members = Vec::from_iter(members.filter(|it| counts(it) && it.id != node.id()));
    let lost = organisation.map(|it| it.lost).unwrap_or_default();
    let known = colleagues.iter().map(|it| (it.id, &it.name));
    let known = known.chain(members.iter().map(|it| (it.id, &it.name)));
    let known = known.chain(enrolled.iter().map(|it| (it.id, &it.name)));
    let known = known.chain(lost.iter().filter_map(|it| Some((it.person, it.name.as_ref()?))));
    let describe = |(id, _)| match lost.iter().find(|it| it.person == id) {
        Some(lost) => lost.replacements.is_empty().then_some(Namesake { id, is_revoked: true }),
        None => (node.may_seat(id) != Err(Error::ReportedLost))
            .then_some(Namesake { id, is_revoked: false }),
    };
    let mut all = Vec::from_iter(known.filter(|it| key(it.1) == name).filter_map(describe));
    all.sort_by_key(|it| (it.is_revoked, it.id));
    all.dedup_by_key(|it| it.id);
    all
}
