//! The commands on the map.

use std::time::Duration;

use super::Node;
use crate::{
    api::{Error, GroupMap, Location, MAX_SHARING_HOURS},
    ids::GroupId,
    messages::markers::Bookmark,
    time::Now,
};

impl Node {
    /// Where a group's members last were, and its markers.
    pub fn map(&self, now: Now, group: GroupId) -> Result<GroupMap, Error> {
        let (mut map, mut next) = self.start_of_map(now, group)?;
        while let Some(from) = next {
            next = self.continue_map(group, &mut map, &from)?;
        }
        Ok(map)
    }

    /// The same in steps, between which the node can do other work. Each says where the next begins, if one is needed.
    pub fn start_of_map(
        &self,
        now: Now,
        group: GroupId,
    ) -> Result<(GroupMap, Option<Bookmark>), Error> {
        let group = self.listed(group)?;
        let (map, next) = group.map(&self.cx, now);
        let sos = self.open_sos_in(now, [group].into_iter()).into_iter().map(|it| it.1).collect();
        Ok((GroupMap { sos, ..map }, next))
    }

    /// Adds the next page of markers to that.
    pub fn continue_map(
        &self,
        group: GroupId,
        map: &mut GroupMap,
        from: &Bookmark,
    ) -> Result<Option<Bookmark>, Error> {
        let (markers, next) = self.listed(group)?.markers(&self.cx, from);
        map.add(markers);
        Ok(next)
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

    /// Says where this node is. Only those groups are told, and those in which the user's SOS is open.
    pub fn locate(&mut self, now: Now, location: Location) -> Result<(), Error> {
        location.position.is_on_earth().then_some(()).ok_or(Error::BadPosition)?;
        self.cx.set_time(now);
        for (id, _) in self.sharings(now) {
            self.groups.with(&mut self.cx, id, |group, cx| group.locate(cx, location));
        }
        self.follow_own_sos(now, location);
        Ok(())
    }
}
