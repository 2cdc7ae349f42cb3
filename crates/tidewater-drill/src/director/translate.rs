//! From the API's and the scenario's terms into the history's, which share no types with them.

use anyhow::{Result, bail};
use tidewater_core::{PersonId, api};
use tidewater_verdict::history::{self, Fault, Happening, Id, Text};

use super::directory::Directory;
use crate::{
    NodeIndex,
    link::LinkFault,
    scenario::{Between, Cell, ChannelKeys, LinkKeys, NodeFault, NodeSet, Tree},
};

/// None for an event that bears on no promise.
pub(super) fn happening(people: &Directory, what: &api::Happening) -> Result<Option<Happening>> {
    Ok(Some(match what {
        api::Happening::Shown(shown) => Happening::Shown(message(people, shown)?),
        api::Happening::Ahead(offered) => Happening::Ahead(message(people, offered)?),
        api::Happening::Late(offered) => Happening::Late(message(people, offered)?),
        api::Happening::Accepted(accepted) => Happening::Accepted(message(people, accepted)?),
        api::Happening::Delivery(delivery) => Happening::Delivery {
            id: Id::of(&delivery.id.0),
            state: delivery_state(delivery.state),
            epoch: delivery.epoch.map(epoch_id),
            holders: people.nodes(&delivery.holders)?,
        },
        api::Happening::Update(report) => Happening::Update {
            id: Id::of(&report.id.0),
            kind: match report.kind {
                api::UpdateKind::Join(person) => history::UpdateKind::Join(people.node(person)?),
                api::UpdateKind::Remove(person) => {
                    history::UpdateKind::Remove(people.node(person)?)
                }
                api::UpdateKind::Refresh => history::UpdateKind::Refresh,
            },
            state: update_state(report.state),
            epoch: report.epoch.map(epoch_id),
        },
        api::Happening::Epoch(entry) => Happening::Epoch(epoch(people, entry)?),
        api::Happening::Seat(change) => Happening::Seat {
            person: people.node(change.person)?,
            generation: change.generation,
            state: match change.state {
                api::SeatState::Standing => history::SeatState::Standing,
                api::SeatState::Removed => history::SeatState::Removed,
                api::SeatState::Overturned => history::SeatState::Overturned,
            },
            by: match change.state {
                api::SeatState::Removed if change.by == PersonId::default() => {
                    history::UNKNOWN_REMOVER
                }
                _ => people.node(change.by)?,
            },
        },
        api::Happening::Standing(place) => Happening::Standing(standing(*place)),
        api::Happening::Named(_)
        | api::Happening::Discarded(_)
        | api::Happening::NamedBy(_)
        | api::Happening::Briefed
        | api::Happening::Authority(_)
        | api::Happening::RemovalFell(_)
        | api::Happening::RemovalMissed(_)
        | api::Happening::Parted(_)
        | api::Happening::Asked
        | api::Happening::Lost(_)
        | api::Happening::Replaced(_)
        | api::Happening::Reinstated(_)
        | api::Happening::Acknowledged(_)
        | api::Happening::Dated(_)
        | api::Happening::Cleared(_)
        | api::Happening::Marked(_)
        | api::Happening::Keeping(_)
        | api::Happening::Expired(_)
        | api::Happening::Deleted => {
            return Ok(None);
        }
        api::Happening::Unreadable(sender) => {
            bail!("honest node {} sent what can't be opened", people.node(*sender)?)
        }
        api::Happening::Twins(twins) => {
            bail!("honest node {} was accused of twins", people.node(twins.sender)?)
        }
    }))
}

fn message(people: &Directory, message: &api::Message) -> Result<history::Message> {
    Ok(history::Message {
        id: Id::of(&message.id.0),
        sender: people.node(message.sender)?,
        epoch: message.epoch.map(epoch_id),
        text: message.handover().map_or(Text::of(&message.content.text), |_| Text::HANDOVER),
    })
}

fn epoch(people: &Directory, entry: &api::EpochEntry) -> Result<history::Epoch> {
    Ok(history::Epoch {
        id: epoch_id(entry.id),
        parent: entry.parent.map(|hash| Id::of(&hash.0)),
        author: people.node(entry.author)?,
        key: Id::of(&entry.key_fingerprint.0),
        leaf_serial: entry.leaf_serial,
        via: match entry.via {
            api::Via::Committed => history::Via::Committed,
            api::Via::Followed => history::Via::Followed,
            api::Via::Joined => history::Via::Joined,
        },
        added: people.nodes(&entry.added)?,
        removed: people.nodes(&entry.removed)?,
    })
}

pub(super) fn epoch_id(epoch: api::EpochId) -> history::EpochId {
    history::EpochId(epoch.height, Id::of(&epoch.hash.0))
}

fn delivery_state(state: api::DeliveryState) -> history::DeliveryState {
    match state {
        api::DeliveryState::Waiting(_) => history::DeliveryState::Waiting,
        api::DeliveryState::Sent => history::DeliveryState::Sent,
        api::DeliveryState::Saved => history::DeliveryState::Saved,
        api::DeliveryState::Unsent => history::DeliveryState::Unsent,
    }
}

fn update_state(state: api::UpdateState) -> history::UpdateState {
    match state {
        api::UpdateState::Pending => history::UpdateState::Pending,
        api::UpdateState::Applied => history::UpdateState::Applied,
        api::UpdateState::Refused(why) => history::UpdateState::Refused(match why {
            // No scenario has admins, so the verdict holds such a word to the stricter reason.
            api::Refusal::StarterLostSeat | api::Refusal::NotAnAdmin => {
                history::Refusal::StarterLostSeat
            }
            api::Refusal::RemovedForCause => history::Refusal::RemovedForCause,
            api::Refusal::Superseded => history::Refusal::Superseded,
            api::Refusal::GroupFull => history::Refusal::GroupFull,
            api::Refusal::AlreadyDone => history::Refusal::AlreadyDone,
        }),
    }
}

pub(super) fn standing(standing: api::Standing) -> history::Standing {
    match standing {
        api::Standing::Joining => history::Standing::Joining,
        // Neither of the other two excuses a node from anything that a member answers for.
        api::Standing::Member | api::Standing::Refused | api::Standing::Stranded => {
            history::Standing::Member
        }
        api::Standing::Out => history::Standing::Out,
        api::Standing::Schism => history::Standing::Schism,
    }
}

pub(super) fn node_fault(node: NodeIndex, fault: NodeFault) -> Fault {
    let nodes = vec![node];
    match fault {
        NodeFault::Kill => Fault::Kill(nodes),
        NodeFault::PowerLoss => Fault::PowerLoss(nodes),
        NodeFault::Pause => Fault::Pause(nodes),
        NodeFault::Resume => Fault::Resume(nodes),
        NodeFault::Start => Fault::Start(nodes),
        NodeFault::Backup => Fault::Backup(nodes),
        NodeFault::Restore => Fault::Restore(nodes),
        NodeFault::Wipe => Fault::Wipe(nodes),
        NodeFault::Destroy => Fault::Destroy(nodes),
        NodeFault::Move => Fault::Move(nodes),
        NodeFault::Roam { to, new_address } => Fault::Roam { nodes, to, new_address },
        NodeFault::Clock(offset_s) => Fault::Clock { nodes, offset_s },
    }
}

/// None for a change that the history knows only by the [`links`] that come of it.
pub(super) fn link_fault(fault: &LinkFault) -> Option<Fault> {
    match fault {
        LinkFault::Partition { sides, one_way } => {
            Some(Fault::Partition { sides: sides.iter().map(list).collect(), one_way: *one_way })
        }
        LinkFault::Heal => Some(Fault::Heal),
        LinkFault::Hold(nodes) => Some(Fault::Hold(list(nodes))),
        LinkFault::Release(nodes) => Some(Fault::Release(list(nodes))),
        LinkFault::EndSetUp
        | LinkFault::SetLink(_)
        | LinkFault::Rewire(_)
        | LinkFault::Roam(..) => None,
    }
}

pub(super) fn links(link: &LinkKeys, between: &[Between]) -> history::Links {
    let exception = |entry: &Between| {
        let Between { loss, corrupt, cut, .. } = *entry;
        history::Between { a: list(&entry.a), b: list(&entry.b), loss, corrupt, cut }
    };
    history::Links {
        loss: link.loss.unwrap_or(0.0),
        corrupt: link.corrupt.unwrap_or(0.0),
        between: between.iter().map(exception).collect(),
    }
}

pub(super) fn cells(tree: &Tree) -> history::Cells {
    let channel = |ChannelKeys { kbit_s, packet_us, .. }| history::Channel { kbit_s, packet_us };
    let cell = |(index, cell): (usize, &Cell)| history::Cell {
        name: tree.name(index).to_owned(),
        parent: cell.parent,
        air: cell.air.map(channel),
        uplink: cell.uplink.map(channel),
    };
    history::Cells {
        cells: tree.cells.iter().enumerate().map(cell).collect(),
        homes: tree.homes.clone(),
    }
}

fn list(nodes: &NodeSet) -> Vec<NodeIndex> {
    nodes.iter().collect()
}

/// The kinds keep the names that the API gives them.
pub(super) fn traffic(sent: &api::Traffic) -> Result<history::Traffic> {
    Ok(serde_json::from_value(serde_json::to_value(sent)?)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_removal_can_be_by_someone_unknown() {
        let (mut people, person, by) = (Directory::new(1), PersonId([1; 32]), PersonId::default());
        people.note(0, person, "");
        let read = |state| {
            let change = api::SeatChange {
                person,
                generation: 0,
                state,
                by,
                is_undone: false,
                is_without_admin: false,
            };
            happening(&people, &api::Happening::Seat(change))
        };
        let removal = read(api::SeatState::Removed).unwrap();
        assert!(matches!(
            removal,
            Some(Happening::Seat { person: 0, by: history::UNKNOWN_REMOVER, .. })
        ));
        assert!(read(api::SeatState::Standing).is_err());
    }
}
