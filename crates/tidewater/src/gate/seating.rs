//! Gives an enrolled phone its seats: at once where the desk can, and for the poster's phones later too.

use std::{collections::BTreeSet, sync::Arc};

use tidewater_api::{Problem, gate::HEARTBEAT};
use tidewater_core::{
    GroupId, Node, Now,
    api::{self, Standing},
    read_card,
};

use super::{
    Gate,
    desk::{Enrolled, Placing},
};

/// A request is none, since anyone can give one any name.
pub(super) fn own_groups(node: &Node, now: Now) -> Vec<api::Group> {
    let all = node.groups().into_iter().filter_map(|id| node.group(now, id).ok());
    all.filter(|it| !it.is_request && it.standing != Standing::Out).collect()
}

/// Those that the desk may add to.
pub(super) fn open_groups(node: &Node, now: Now) -> BTreeSet<GroupId> {
    let may_add = |admins: &[_]| admins.is_empty() || admins.contains(&node.id());
    let open = own_groups(node, now).into_iter().filter(|it| may_add(&it.authority.admins));
    open.map(|it| it.id).collect()
}

/// Adds a card to these groups, and notes in each whether it has a seat. That is never one which has ended.
pub(super) fn seat<'a>(
    node: &mut Node,
    now: Now,
    card: &str,
    groups: impl IntoIterator<Item = &'a mut Placing>,
) -> Result<(), api::Error> {
    let (person, cards) = (read_card(card)?.id, [card.to_owned()]);
    for group in groups {
        let Some(id) = group.id else { continue };
        let is_new = node.admit(now, id, &cards).is_ok_and(|it| !it.is_empty());
        let Ok(after) = node.group(now, id) else {
            group.is_left = true;
            continue;
        };
        group.is_left = after.members.iter().all(|it| it.id != person);
        // Only with a new seat, or a repeat would undo a later choice. An open group stays open.
        if is_new && group.is_admin && !after.authority.admins.is_empty() {
            node.add_admins(now, id, &[person])?;
        }
    }
    Ok(())
}

impl Enrolled {
    /// How many seats the desk has yet to give it by itself.
    pub(super) fn owed(&self) -> usize {
        let left = self.groups.iter().filter(|it| it.is_left && it.id.is_some());
        if self.is_by_poster && self.is_done { left.count() } else { 0 }
    }
}

impl Gate {
    /// A box may still wait for a group's invitation or its office there, or have added too many at once.
    /// Nobody who came by the poster has to come again for that.
    pub(super) async fn give_owed_seats(self: Arc<Gate>) {
        loop {
            // A disk that fails has been reported already, and may recover.
            match self.give_what_can_be_given().await {
                Ok(0) => self.is_owing.notified().await,
                _ => tokio::time::sleep(HEARTBEAT).await,
            }
        }
    }

    /// Says how many are still owed.
    async fn give_what_can_be_given(&self) -> Result<usize, Problem> {
        let _no_other_writer = self.queue.lock().await;
        let mut all = self.enrolled()?;
        let owed = |all: &[Enrolled]| all.iter().map(Enrolled::owed).sum::<usize>();
        let before = owed(&all);
        if before == 0 {
            return Ok(0);
        }
        let give = move |node: &mut Node, now| {
            let (open, mut still_owed) = (open_groups(node, now), 0);
            for phone in all.iter_mut().filter(|it| it.owed() > 0) {
                if node.may_seat(phone.id).is_ok() {
                    let is_due = |it: &&mut Placing| {
                        it.is_left && it.id.is_some_and(|id| open.contains(&id))
                    };
                    // One group's refusal holds up nobody else.
                    seat(node, now, &phone.card, phone.groups.iter_mut().filter(is_due)).ok();
                    still_owed += phone.owed();
                }
            }
            Ok((all, still_owed))
        };
        let (all, still_owed) = self.camp.node.command(give).await?;
        if owed(&all) != before {
            self.keep_enrolled(&all)?;
        }
        Ok(still_owed)
    }
}
