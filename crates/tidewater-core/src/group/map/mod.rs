//! Where a group's members are. [`sharing`] sends this node's [fixes](crate::messages::fix), and
//! [`sightings`] keeps the last of each member's. [`handing`] gives their [`originals`] to whoever has missed one.
//!
//! In a group in which nobody shares, it says nothing, draws no randomness and has no deadline.

pub(super) mod handing;
pub(crate) mod originals;
pub(crate) mod sharing;
pub(crate) mod sightings;

use std::time::Duration;

use super::Group;
use crate::{
    api::{Error, GroupMap, Located, Location, MarkedPlace, OpenSos},
    context::Context,
    messages::{
        markers::{self, Bookmark},
        sos::{self, OwnCall},
    },
    time::Now,
};

impl Group {
    /// With the first page of markers, and where the next begins. The node adds the calls for help.
    pub fn map(&self, cx: &Context, now: Now) -> (GroupMap, Option<Bookmark>) {
        let mut members = self.common.sightings.all(cx, now);
        members
            .retain(|it| self.common.clears(it.person) && !cx.organisation.is_revoked(it.person));
        members.retain(|it| it.person != cx.me || !self.sharing.is_hiding);
        // No fix leaves before a member has answered, and so none would come to someone who is alone.
        if self.common.keys.book.seats().standing() == [cx.me]
            && let Some(own) = self.sharing.unsent(cx.me, now.instant)
        {
            members = vec![own];
        }
        let (markers, next) = self.markers(cx, &Bookmark::default());
        (GroupMap { members, markers, sos: Vec::new() }, next)
    }

    pub fn markers(&self, cx: &Context, from: &Bookmark) -> (Vec<MarkedPlace>, Option<Bookmark>) {
        let (mut markers, next) = markers::page(self.common.present(cx), from);
        if !self.is_current(cx) {
            markers.iter_mut().for_each(|it| it.is_unconfirmed = true);
        }
        (markers, next)
    }

    /// Without a seat, the user could neither close one nor learn that it is closed.
    pub fn open_sos(&self, cx: &Context, now: Now) -> Vec<OpenSos> {
        let clock = |person, had_for_s| {
            cx.symptoms.clock_since(now.instant, person, Duration::from_secs(had_for_s))
        };
        let open = || sos::open(self.common.present(cx), &self.waiting(cx), now.unix_s, clock);
        if self.seats(cx.me) { open() } else { Vec::new() }
    }

    /// Those of them that are in the user's name.
    pub fn own_sos(&self, cx: &Context, now: Now) -> Vec<OwnCall> {
        let own = || sos::own(self.common.present(cx), &self.waiting(cx), now.unix_s);
        if self.seats(cx.me) { own() } else { Vec::new() }
    }

    /// Whether the user has had an earlier seat.
    pub fn is_back(&self, cx: &Context) -> bool {
        self.common.present(cx).is_back(cx.me)
    }

    /// Where the user is on this group's map, or is about to be.
    pub fn own_location(&self, cx: &Context, now: Now) -> Option<Located> {
        let sent = || self.common.sightings.own(cx).filter(|_| !self.sharing.is_hiding);
        self.sharing.unsent(cx.me, now.instant).or_else(sent)
    }

    /// With no time, it ends the sharing and takes this node off the map.
    pub fn share_location(
        &mut self,
        cx: &mut Context,
        time: Option<Duration>,
    ) -> Result<(), Error> {
        (time.is_none() || self.seats(cx.me)).then_some(()).ok_or(Error::NotAMember)?;
        self.sharing.set(cx, self.common.id, time);
        Ok(())
    }

    pub fn sharing(&self, now: Now) -> Option<(Duration, Option<Location>)> {
        Some((self.sharing.left(now.instant)?, self.sharing.here()))
    }

    pub fn locate(&mut self, cx: &mut Context, location: Location) {
        self.sharing.locate(cx, self.common.id, location);
    }
}
