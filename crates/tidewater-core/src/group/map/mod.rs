//! Where a group's members are. [`sharing`] sends this node's [fixes](crate::messages::fix), and
//! [`sightings`] keeps the last of each member's.
//!
//! In a group in which nobody shares, it says nothing, draws no randomness and has no deadline.

pub(crate) mod sharing;
pub(crate) mod sightings;

use std::time::Duration;

use super::Group;
use crate::{
    api::{Error, GroupMap, Location, Standing},
    context::Context,
    messages::markers,
    time::Now,
};

impl Group {
    pub fn map(&self, cx: &Context, now: Now) -> GroupMap {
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
        let mut markers = markers::list(self.common.present(cx));
        // Whoever reads nothing new is not told what has come off since.
        let standing = self.hellos.presence.standing(cx, &self.common.keys);
        if matches!(standing, Standing::Out | Standing::Refused | Standing::Stranded) {
            markers.iter_mut().for_each(|it| it.is_unconfirmed = true);
        }
        GroupMap { members, markers }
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

    pub fn locate(&mut self, cx: &Context, location: Location) {
        self.sharing.locate(cx.now, location);
    }
}
