//! Whose devices a desk knows of. Any desk may have enrolled them, so it goes by its groups as well as its own list.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewater_api::Problem;
use tidewater_core::{
    Node, Now, PersonId,
    api::{Error, Member, SeatState},
};
use tokio::task::spawn_blocking;
use utoipa::ToSchema;

use super::{
    Gate,
    desk::{Enrolled, Recruit},
    seating::own_groups,
};
use crate::{
    driver::CallError,
    roster::{key, look},
};

/// A device that has a recruit's name, and that no other has replaced.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Namesake {
    /// Its key.
    pub id: PersonId,
    /// Its name, which may only look like the one that was asked for.
    pub name: String,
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
    /// The devices that have this name, or else one that looks like it. Those in use come first.
    ///
    /// Two names that the desk's roster lists are two people's, however alike they look.
    pub async fn namesakes(&self, name: String) -> Result<Vec<Namesake>, Problem> {
        let (enrolled, listed) = (self.enrolled()?, self.roster()?);
        let known = self.camp.node.read(move |node, now| Ok(named(node, now, enrolled))).await?;
        let find = move || {
            let listed = BTreeSet::from_iter(listed.iter().map(|it| key(&it.name)));
            let (own, own_look) = (key(&name), look(&name));
            let is_alike = |it: &(PersonId, String)| {
                let other = key(&it.1);
                let are_two = other != own && listed.contains(&own) && listed.contains(&other);
                (!are_two && look(&it.1) == own_look).then_some((other == own, it.clone()))
            };
            Vec::from_iter(known.iter().filter_map(is_alike))
        };
        let alike = spawn_blocking(find).await.map_err(|_| CallError::Stopping)?;
        Ok(self.camp.node.read(move |node, _| Ok(describe(node, alike))).await?)
    }

    /// The names that several members of the desk's groups have.
    pub async fn shared_names(&self) -> Result<Vec<SharedName>, Problem> {
        let mut all = BTreeMap::<_, SharedName>::new();
        for member in self.camp.node.read(|node, now| Ok(certified(node, now))).await? {
            let Member { id, name, is_lost: false, seat: SeatState::Standing, .. } = member else {
                continue;
            };
            all.entry(key(&name)).or_insert(SharedName { name, devices: vec![] }).devices.push(id);
        }
        Ok(all.into_values().filter(|it| it.devices.len() > 1).collect())
    }

    /// Those whom a roster lacks, and who have been enrolled all the same. They have no groups: a replacement gets the
    /// lost device's from their members, and another person of that name must get none of them.
    pub(super) async fn others(&self, roster: &[Recruit]) -> Result<Vec<Recruit>, Problem> {
        let mut others = BTreeMap::new();
        for member in self.camp.node.read(|node, now| Ok(certified(node, now))).await? {
            let (name, role) = (member.name, member.verified.map(|it| it.role).unwrap_or_default());
            others.entry(key(&name)).or_insert(Recruit { name, role, ..Recruit::default() });
        }
        roster.iter().for_each(|it| _ = others.remove(&key(&it.name)));
        Ok(others.into_values().collect())
    }
}

/// The people in the desk's groups whom the organisation vouches for, each with a seat that stands if they have any.
fn certified(node: &Node, now: Now) -> Vec<Member> {
    let members = own_groups(node, now).into_iter().flat_map(|it| it.members);
    let is_person = |it: &Member| it.verified.as_ref().is_some_and(|it| !it.is_box());
    let mut all = Vec::from_iter(members.filter(|it| is_person(it) && it.id != node.id()));
    all.sort_by_key(|it| (it.id, it.seat != SeatState::Standing));
    all.dedup_by_key(|it| it.id);
    all
}

/// Each device that the desk knows of, with its name.
fn named(node: &Node, now: Now, enrolled: Vec<Enrolled>) -> BTreeSet<(PersonId, String)> {
    let organisation = node.organisation();
    // Nobody vouches any more for those whom a box has enrolled before it was shut out.
    let counts = |it: &Member| {
        it.verified.is_some() || organisation.is_some() && it.seat == SeatState::Standing
    };
    let members = own_groups(node, now).into_iter().flat_map(|it| it.members);
    let members = members.filter(|it| counts(it) && it.id != node.id());
    let lost = organisation.iter().flat_map(|it| &it.lost);
    let known = node.colleagues().into_iter().map(|it| (it.id, it.name));
    let known = known.chain(members.map(|it| (it.id, it.name)));
    let known = known.chain(enrolled.into_iter().map(|it| (it.id, it.name)));
    known.chain(lost.filter_map(|it| Some((it.person, it.name.clone()?)))).collect()
}

/// Takes those that have the very name, if any does. Outside an organisation nothing replaces a lost device, so that
/// is left out.
fn describe(node: &Node, alike: Vec<(bool, (PersonId, String))>) -> Vec<Namesake> {
    let lost = node.organisation().map(|it| it.lost).unwrap_or_default();
    let describe = |(is_same, (id, name))| {
        let (counts, is_revoked) = match lost.iter().find(|it| it.person == id) {
            Some(lost) => (lost.replacements.is_empty(), true),
            None => (node.may_seat(id) != Err(Error::ReportedLost), false),
        };
        counts.then_some((is_same, Namesake { id, name, is_revoked }))
    };
    let (same, others): (Vec<_>, Vec<_>) =
        alike.into_iter().filter_map(describe).partition(|it| it.0);
    let mut all =
        Vec::from_iter(if same.is_empty() { others } else { same }.into_iter().map(|it| it.1));
    all.sort_by_key(|it| (it.is_revoked, it.id));
    all.dedup_by_key(|it| it.id);
    all
}
