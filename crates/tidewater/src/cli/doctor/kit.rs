//! Which of the groups that this node was provisioned for have yet to come, and for whom they wait.

use super::{Findings, Level};
use crate::{client::Client, kit::KitGroup};

impl Findings {
    pub(super) fn examine_kit(&mut self, client: &Client) {
        let awaited: Vec<KitGroup> = match client.get("/v1/me/awaited") {
            Ok(awaited) => awaited,
            Err(error) => return self.add(Level::Warning, "kit", format!("{error:#}")),
        };
        for KitGroup { name, founder, .. } in awaited {
            let advice = match founder {
                Some(founder) => {
                    format!("for {founder}, who founds it; start that node within reach")
                }
                None => "for a member to run `tidewater group admit` with the kit's joins.csv, \
                         and then to be in reach"
                    .to_owned(),
            };
            self.add(
                Level::Warning,
                "kit",
                format!("{name}, from this node's kit, waits {advice}"),
            );
        }
    }
}
