//! Which of the groups that this node was provisioned for have yet to come, and which of an organisation's have no admins.

use tidewater_core::api::{Group, Standing};

use super::{Findings, Level};
use crate::{
    client::Client,
    kit::KitGroup,
    names::DIRECT,
    roster::{key, some_of},
};

impl Findings {
    pub(super) fn examine_kit(&mut self, client: &Client, groups: &[Group]) {
        let awaited: Vec<KitGroup> = match client.get("/v1/me/awaited") {
            Ok(awaited) => awaited,
            Err(error) => return self.add(Level::Warning, "kit", format!("{error:#}")),
        };
        for KitGroup { name, id, founder } in awaited {
            let namesake = own(groups).find(|it| key(&it.name) == key(&name));
            let advice = match (namesake, founder) {
                (Some(other), _) => format!(
                    "has not come, but this node is in another of that name, {}. If the kit's group \
                     was lost and made again, that is the one; otherwise ask whoever made the kit",
                    other.id
                ),
                (None, Some(founder)) => {
                    format!("waits for {founder}, who founds it; start that node within reach")
                }
                (None, None) => "waits for a member to run `tidewater group admit` with the kit's \
                                 joins.csv, and then to be in reach"
                    .to_owned(),
            };
            let id = id.map(|it| format!(" ({it})")).unwrap_or_default();
            let level = if namesake.is_some() { Level::Note } else { Level::Warning };
            self.add(level, "kit", format!("{name}{id}, from this node's kit, {advice}"));
        }
    }

    pub(super) fn examine_admins(&mut self, groups: &[Group]) {
        let is_open = |it: &&Group| {
            it.organisation.is_some()
                && it.name != DIRECT
                && it.authority.admins.is_empty()
                && !it.admins_lost
        };
        let open = some_of(own(groups).filter(is_open).map(|it| &it.name));
        if !open.is_empty() {
            let advice = format!(
                "these groups have no admins, so any member can remove any other and have messages erased: \
                 {open}. The longest-standing member of each can run `tidewater group admins`"
            );
            self.add(Level::Warning, "admins", advice);
        }
    }
}

fn own(groups: &[Group]) -> impl Iterator<Item = &Group> {
    groups.iter().filter(|it| !it.is_request && it.standing != Standing::Out)
}
