//! A call whose last details are settled at the node, since they depend on how it sees its group.

use std::sync::Arc;

use fastrand::Rng;
use tidewater_core::{
    GroupId, PersonId, UpdateId,
    api::{MAX_MEMBERS, Member},
};
use tidewater_verdict::history::{Call, Command, Text};

use super::directory::Directory;
use crate::{
    GroupIndex, NodeIndex,
    plan::{UpdateChoice, prose},
    scenario::NodeSet,
    time::Micros,
};

/// A removal never makes a group smaller than this.
const FEWEST_MEMBERS: usize = 3;

/// A call to make.
#[derive(Debug)]
pub struct Task {
    /// The group that it is about.
    pub group_id: GroupId,
    pub(super) number: u64,
    pub(super) node: NodeIndex,
    pub(super) group: GroupIndex,
    pub(super) due: Micros,
    pub(super) intent: Intent,
    pub(super) rng: Rng,
    pub(super) directory: Arc<Directory>,
}

#[derive(Debug)]
pub(super) enum Intent {
    Send { bytes: usize },
    Probe,
    Update { kind: UpdateChoice, target: Option<NodeSet> },
    Withdraw(NodeIndex),
    PassOver(NodeIndex),
    Tap(Vec<PersonId>),
    Take(UpdateId),
}

/// A call in the API's terms.
#[derive(Debug, PartialEq, Eq)]
pub enum Request {
    /// Send this text.
    Send(String),
    /// Add the owner of this card.
    Add(String),
    /// Remove this person.
    Remove(PersonId),
    /// Refresh the node's key.
    Refresh,
    /// Withdraw the removal of this person.
    Withdraw(PersonId),
    /// Stop waiting to hear this person.
    PassOver(PersonId),
    /// Let in these people from the waiting list.
    LetIn(Vec<PersonId>),
    /// Take the other side's ledger, in answer to this question.
    Unite(UpdateId),
}

impl Task {
    const PROBE_BYTES: usize = 32;

    /// Whether [`Task::settle`] looks at the members.
    pub fn needs_members(&self) -> bool {
        matches!(self.intent, Intent::Update { kind, .. } if kind != UpdateChoice::Refresh)
    }

    /// Whether it sends a message.
    pub fn is_send(&self) -> bool {
        matches!(self.intent, Intent::Send { .. } | Intent::Probe)
    }

    /// Whether it may turn out to be a join of this node.
    pub(super) fn may_invite(&self, node: NodeIndex) -> bool {
        let Intent::Update { kind: UpdateChoice::Join, target } = &self.intent else {
            return false;
        };
        node != self.node && target.as_ref().is_none_or(|target| target.contains(node))
    }

    /// The call for the history and for the node, or none if nobody is eligible for a removal.
    /// A send is the same each time.
    pub fn settle(&self, members: &[Member]) -> Option<(Call, Request)> {
        let rng = &mut self.rng.clone();
        let (command, request) = match &self.intent {
            Intent::Send { bytes } => message(rng, *bytes, Command::Send),
            Intent::Probe => message(rng, Task::PROBE_BYTES, Command::Probe),
            Intent::Withdraw(other) => {
                (Command::Withdraw(*other), Request::Withdraw(self.directory.person(*other)))
            }
            Intent::PassOver(other) => {
                (Command::PassOver(*other), Request::PassOver(self.directory.person(*other)))
            }
            Intent::Tap(people) => (Command::Tap, Request::LetIn(people.clone())),
            Intent::Take(question) => (Command::Take, Request::Unite(*question)),
            Intent::Update { kind, target } => {
                let members =
                    members.iter().filter_map(|member| self.directory.node(member.id).ok());
                self.update(*kind, target.as_ref(), &members.collect())?
            }
        };
        let Task { number: call, node, group, due, .. } = *self;
        let named = match &self.intent {
            Intent::Tap(people) => self.directory.nodes(people).ok()?,
            _ => Vec::new(),
        };
        Some((Call { call, node, group, due, lag: None, named, command }, request))
    }

    fn update(
        &self,
        kind: UpdateChoice,
        target: Option<&NodeSet>,
        members: &NodeSet,
    ) -> Option<(Command, Request)> {
        let eligible = |node: &NodeIndex| {
            *node != self.node && target.is_none_or(|target| target.contains(*node))
        };
        let draw = |nodes: Vec<NodeIndex>| self.rng.clone().choice(nodes);
        let refresh = (Command::Refresh, Request::Refresh);
        match kind {
            UpdateChoice::Join if members.len() < MAX_MEMBERS => {
                let outsiders = self.directory.all().filter(|node| !members.contains(*node));
                let join = |node| (Command::Join(node), Request::Add(self.directory.card(node)));
                Some(draw(outsiders.filter(eligible).collect()).map_or(refresh, join))
            }
            UpdateChoice::Remove if members.len() > FEWEST_MEMBERS => {
                let node = draw(members.iter().filter(eligible).collect())?;
                Some((Command::Remove(node), Request::Remove(self.directory.person(node))))
            }
            _ => Some(refresh),
        }
    }
}

fn message(rng: &mut Rng, bytes: usize, command: fn(Text) -> Command) -> (Command, Request) {
    let text = prose(rng, bytes);
    (command(Text::of(&text)), Request::Send(text))
}
