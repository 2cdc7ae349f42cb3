//! Founding groups: at once, or by a plan that has fixed the group's ID beforehand.

use rand::RngExt;

use super::{Node, checked};
use crate::{
    api::Error,
    codec,
    group::{Group, recovery::doubt},
    identity::{Card, Profile, Signed},
    ids::GroupId,
    ledger::update::{Action, Update},
    time::Now,
};

/// A founding that lacks only its founder's signature. A group's ID is the hash of that update, so whoever has
/// the founder's card can name the group before it is there.
pub struct PlannedGroup(Update);

impl PlannedGroup {
    /// `founder` is a card. `nonce` is any text that no other plan has.
    pub fn new(name: &str, founder: &str, nonce: &str) -> Result<PlannedGroup, Error> {
        let (founder, nonce) = (Card::from_text(founder)?, codec::hash("planned group", &nonce));
        Ok(PlannedGroup(Update::founding(founder.profile, checked(name)?, nonce)))
    }

    /// The ID that the group will have.
    pub fn id(&self) -> GroupId {
        GroupId(self.0.id().0)
    }

    fn founder(&self) -> &Signed<Profile> {
        &self.0.invites()[0].profile
    }
}

impl Node {
    /// Founds a group of one.
    pub fn create_group(&mut self, now: Now, name: &str) -> Result<GroupId, Error> {
        self.cx.set_time(now);
        let (name, founder) = (checked(name)?, self.cx.own.profile().clone());
        let is_retried = |group: &&Group| {
            let founding = self.cx.retry_tag.zip(group.founding());
            founding.is_some_and(|(tag, it)| {
                matches!(&it.action, Action::Found { name: given, .. } if *given == name)
                    && it.has_tag(&self.cx.identity, tag)
            })
        };
        if let Some(group) = self.groups.iter().find(is_retried) {
            return Ok(group.id());
        }
        let founding = Update::founding(founder, name, self.cx.rng.random());
        self.found(now, founding)
    }

    /// Founds a planned group, unless this node has it. Only the disk that made the plan's card may: an empty
    /// one, or a copy, has another card tag, and can't know whom it has removed from the group before.
    /// Nor may one that has been enrolled since, whose group would be in no organisation.
    pub fn create_planned_group(&mut self, now: Now, plan: PlannedGroup) -> Result<GroupId, Error> {
        self.cx.set_time(now);
        let (id, founder) = (plan.id(), plan.founder());
        let fits = |it: &Profile| (it.person, it.card, it.certificate.is_some());
        if doubt::was_deleted(&self.cx.records, id) {
            Err(Error::NotAMember)
        } else if self.groups.get(id).is_ok() {
            Ok(id)
        } else if fits(founder) == fits(self.cx.own.profile()) {
            self.found(now, plan.0)
        } else {
            Err(Error::NotTheFounder)
        }
    }

    /// The name with which a group was founded.
    pub fn first_name_of(&self, group: GroupId) -> Option<String> {
        let update = self.groups.get(group).ok()?.founding()?;
        let Action::Found { name, .. } = &update.action else { return None };
        Some(name.clone())
    }

    fn found(&mut self, now: Now, founding: Update) -> Result<GroupId, Error> {
        let group = Group::found(&mut self.cx, founding);
        let id = group.id();
        self.groups.insert(&mut self.cx, group);
        self.command(now, id, |_, _| Ok(id))
    }
}
