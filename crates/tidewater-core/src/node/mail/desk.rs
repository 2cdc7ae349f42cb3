//! Finding the group that a bundle is for, and having it read, whichever way it came.

use std::{collections::VecDeque, time::Duration};

use super::circular;
use crate::{
    api::Loaded,
    context::Context,
    group::mail::{Progress, Reading},
    identity,
    ids::GroupId,
    mail::bundle::{Addressee, Bundle, Cover},
    node::{consent::Consent, groups::Groups},
    tuning,
};

/// What a node lends to its mail for the length of one call.
pub struct Desk<'a> {
    pub cx: &'a mut Context,
    pub groups: &'a mut Groups,
    pub consent: &'a Consent,
    pub invitations: &'a mut VecDeque<GroupId>,
}

impl Desk<'_> {
    /// The groups that it has, and then those that it has been told of.
    pub fn groups(&self) -> Vec<GroupId> {
        let awaited = self.invitations.iter().filter(|&&id| !self.groups.is_on_disk(id));
        self.groups.ids().into_iter().chain(awaited.copied()).collect()
    }

    /// Whether a bundle could tell its group nothing.
    pub fn is_old_news(&self, addressee: Addressee, cover: &Cover) -> bool {
        let Addressee::Group(id) = addressee else { return false };
        self.groups.get(id).is_ok_and(|it| it.is_old_news(self.cx, cover))
    }

    /// Whether one more invitation would push out none whose group has yet to come.
    pub fn has_room_for_invitation(&self) -> bool {
        let awaited = self.invitations.iter().filter(|&&id| !self.groups.is_on_disk(id));
        awaited.count() < tuning::MOST_INVITATIONS
    }

    /// This node's slot in a bundle. With none it is not worth fetching.
    pub fn slot_in(&self, addressee: Addressee, cover: &Cover) -> Option<usize> {
        self.own_slot(addressee, cover).or_else(|| match addressee {
            Addressee::Group(id) => self.groups.get(id).ok()?.slot_in(cover),
            _ => None,
        })
    }

    /// Opens a bundle. One that there is nothing to read in is counted at once.
    pub fn open(&mut self, bytes: &[u8], loaded: &mut Loaded) -> Option<Reading> {
        let Some(bundle) = Bundle::decode(bytes) else {
            loaded.damaged += 1;
            return None;
        };
        let is_circular = |&it: &_| Addressee::Organisation(it).label() == bundle.cover.label;
        if let Some(organisation) = self.cx.organisation.id().filter(is_circular) {
            circular::read(self.cx, organisation, &bundle, loaded);
            return None;
        }
        let awaited = self.invitations.iter().copied().filter(|&id| !self.groups.is_on_disk(id));
        let groups = self
            .groups
            .labelled(bundle.cover.label)
            .into_iter()
            .chain(awaited)
            .map(Addressee::Group);
        let mut all = groups.chain([Addressee::Newcomer(self.cx.me)]);
        let addressee = all.find(|it| it.label() == bundle.cover.label);
        let is_open =
            |&it: &_| self.slot_in(it, &bundle.cover).is_some_and(|at| !bundle.is_shut(at));
        let Some(addressee) = addressee.filter(is_open) else {
            loaded.not_for_you += 1;
            return None;
        };
        let letter = match (self.own_slot(addressee, &bundle.cover), addressee) {
            (Some(slot), _) => bundle.open_as(slot, &self.cx.identity),
            (None, Addressee::Group(id)) => self.groups.get(id).ok()?.open_goods(&bundle),
            (None, _) => None,
        };
        match (letter, addressee) {
            (Some(letter), Addressee::Group(id)) if letter.head.group == id => {
                let given_up = self.consent.given_up(id).flatten();
                return Some(Reading::new(self.cx.now, letter, bundle.cover, given_up));
            }
            // Only the ledger that follows can show that there is anything to it.
            (Some(letter), Addressee::Newcomer(_)) => {
                self.invitations.retain(|&it| it != letter.head.group);
                self.invitations.push_front(letter.head.group);
                if self.invitations.len() > tuning::MOST_INVITATIONS {
                    self.invitations.retain(|&it| !self.groups.is_on_disk(it));
                }
                self.invitations.truncate(tuning::MOST_INVITATIONS);
                loaded.nothing_new += 1;
            }
            _ => loaded.damaged += 1,
        }
        None
    }

    /// Reads some more of one. Says how long to wait before the next turn, unless that was all.
    pub fn read_on(&mut self, reading: &mut Reading, loaded: &mut Loaded) -> Option<Duration> {
        let (id, writer, mut bytes) = (reading.group(), reading.writer(), 0);
        while bytes < tuning::MAIL_PIECE_BYTES {
            let read =
                |group: &mut crate::group::Group, cx: &mut Context| group.read_on(cx, reading);
            match self.groups.with_mail(self.cx, self.consent, (id, writer), read) {
                Some(Progress::Read(more)) => bytes += more.max(tuning::LEAST_ENCLOSURE_PRICE),
                Some(Progress::Stalled) => return Some(tuning::MAIL_RETRY),
                end @ (Some(Progress::Done) | None) => {
                    let has_group = self.groups.get(id).is_ok();
                    reading.was_short |= end.is_none() && has_group;
                    reading.count_in(loaded, has_group);
                    return None;
                }
            }
        }
        Some(Duration::ZERO)
    }

    fn own_slot(&self, addressee: Addressee, cover: &Cover) -> Option<usize> {
        cover.slot_for(addressee, identity::link_key(self.cx.me)?)
    }
}
