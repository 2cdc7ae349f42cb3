//! The commands on the map.

use std::time::Duration;

use super::Node;
use crate::{
    api::{Error, GroupMap, Location, MAX_SHARING_HOURS},
    ids::GroupId,
    time::Now,
};

impl Node {
    /// Where a group's members last were, and its markers.
    pub fn map(&self, now: Now, group: GroupId) -> Result<GroupMap, Error> {
        Ok(self.listed(group)?.map(&self.cx, now))
    }

    /// Has what [`Node::locate`] is given sent to a group, for so many hours from now.
    pub fn share_location(&mut self, now: Now, group: GroupId, hours: u32) -> Result<(), Error> {
        (1..=MAX_SHARING_HOURS).contains(&hours).then_some(()).ok_or(Error::BadSharing)?;
        let time = Duration::from_hours(hours.into());
        self.command(now, group, |group, cx| {
            group.share_location(cx, Some(time)).map(|()| group.touch(cx))
        })
    }

    /// Ends that, and takes this node off the map of the members in reach.
    pub fn hide_location(&mut self, now: Now, group: GroupId) -> Result<(), Error> {
        self.command(now, group, |group, cx| group.share_location(cx, None))
    }

    /// The groups that this node shares its location with, each with the time that is left and the latest location for it.
    pub fn sharings(&self, now: Now) -> Vec<(GroupId, (Duration, Option<Location>))> {
        self.groups.iter().filter_map(|it| Some((it.id(), it.sharing(now)?))).collect()
    }

    /// Says where this node is. Only those groups are told.
    pub fn locate(&mut self, now: Now, location: Location) -> Result<(), Error> {
        location.position.is_on_earth().then_some(()).ok_or(Error::BadPosition)?;
        self.cx.set_time(now);
        for (id, _) in self.sharings(now) {
            self.groups.with(&mut self.cx, id, |group, cx| group.locate(cx, location));
        }
        Ok(())
    }
}
