//! A node's groups: which one a frame is for, and whose turn it is to settle.

use std::collections::{BTreeMap, BTreeSet};

use super::consent::Consent;
use crate::{
    api::Error,
    codec,
    context::Context,
    group::Group,
    ids::{GroupId, PersonId},
    link::Class,
    time::Instant,
    tuning,
    wire::{Duty, Frame, Item, Short, Talk},
    work,
};

/// Every group, prospects too. A group changes by [`Groups::with`], and so always settles.
#[derive(Default)]
pub struct Groups {
    table: BTreeMap<GroupId, (Group, Instant)>,
    /// When each group is next to settle.
    timers: BTreeSet<(Instant, GroupId)>,
    /// The group in which the last knock was made.
    knocked: GroupId,
}

impl Groups {
    pub fn is_empty(&self) -> bool {
        self.table.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Group> {
        self.table.values().map(|(group, _)| group)
    }

    /// Those that are not prospects.
    pub fn ids(&self) -> Vec<GroupId> {
        self.iter().filter(|group| !group.is_prospect()).map(Group::id).collect()
    }

    /// A group that is not a prospect.
    pub fn get(&self, id: GroupId) -> Result<&Group, Error> {
        let group = self.table.get(&id).map(|(group, _)| group);
        group.filter(|group| !group.is_prospect()).ok_or(Error::UnknownGroup)
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.timers.first().map(|&(at, _)| at)
    }

    pub fn insert(&mut self, cx: &mut Context, group: Group) {
        cx.untouched_weight += group.untouched_weight();
        self.table.insert(group.id(), (group, cx.now));
        cx.group_count = self.table.len() as u32;
    }

    pub fn remove(&mut self, cx: &mut Context, id: GroupId) {
        if let Some((group, due_at)) = self.table.remove(&id) {
            self.timers.remove(&(due_at, id));
            cx.untouched_weight -= group.untouched_weight();
            cx.gathered_weight -= group.gathered_weight();
            cx.group_count = self.table.len() as u32;
        }
    }

    /// Gives a group an input, and lets it settle.
    pub fn with<T>(
        &mut self,
        cx: &mut Context,
        id: GroupId,
        act: impl FnOnce(&mut Group, &mut Context) -> T,
    ) -> Option<T> {
        let (group, due_at) = self.table.get_mut(&id)?;
        let _span = tracing::debug_span!("group", ?id).entered();
        let (weight, gathered) = (group.untouched_weight(), group.gathered_weight());
        let result = act(group, cx);
        self.timers.remove(&(*due_at, id));
        work::count(|work| work.settlings += 1);
        *due_at = group.settle(cx);
        cx.untouched_weight = cx.untouched_weight - weight + group.untouched_weight();
        cx.gathered_weight = cx.gathered_weight - gathered + group.gathered_weight();
        if group.is_abandoned(cx.now) {
            cx.gathered_weight -= group.gathered_weight();
            self.table.remove(&id);
        } else {
            self.timers.insert((*due_at, id));
        }
        Some(result)
    }

    /// The same for every group that depends on this peer.
    pub fn with_those_of(
        &mut self,
        cx: &mut Context,
        peer: PersonId,
        act: fn(&mut Group, &mut Context, PersonId),
    ) {
        let shared: Vec<_> =
            self.iter().filter(|group| group.depends_on(peer)).map(Group::id).collect();
        for id in shared {
            self.with(cx, id, |group, cx| act(group, cx, peer));
        }
    }

    pub fn settle(&mut self, cx: &mut Context, id: GroupId) {
        self.with(cx, id, |_, _| ());
    }

    pub fn settle_all(&mut self, cx: &mut Context) {
        self.ids().into_iter().for_each(|id| self.settle(cx, id));
    }

    pub fn settle_due(&mut self, cx: &mut Context) {
        while let Some(&(_, id)) = self.timers.first().filter(|(at, _)| *at <= cx.now) {
            self.settle(cx, id);
        }
    }

    /// Whom to knock on. The groups take turns, so an idle node costs the same however many it has.
    pub fn next_knock(&mut self) -> Option<PersonId> {
        let next = self.table.keys().find(|&&id| id > self.knocked).or(self.table.keys().next());
        self.knocked = next.copied().unwrap_or_default();
        self.table.get_mut(&self.knocked).and_then(|(group, _)| group.next_knock())
    }

    /// The group that is to carry a tunnel's datagram. One tunnel serves all groups, so the `last`
    /// to carry it may be idle, and have let its route run out.
    pub fn carrier(&self, cx: &Context, last: GroupId, peer: Short) -> GroupId {
        let mut groups = self.get(last).into_iter().chain(self.iter());
        groups.find(|group| group.has_route_to(cx, peer)).map_or(last, Group::id)
    }

    /// Hands a frame to its group. A hello about an unknown one begins a prospect.
    pub fn on_frame(&mut self, cx: &mut Context, consent: &Consent, peer: PersonId, frame: Frame) {
        match frame {
            Frame::Push(short, push) => {
                let ids = self.matching(short, peer);
                // With no duty to hand back, a bounce only asks to be told of the group.
                let is_needless = push.duty == Duty::None
                    && (matches!(*push.item, Item::Piece(_)) || self.is_fetching(short));
                for &id in &ids {
                    self.with(cx, id, |group, cx| group.on_push(cx, peer, push.clone()));
                }
                if ids.is_empty()
                    && !is_needless
                    && cx.has_room_to_spare(codec::encode(&push).len())
                {
                    cx.send(peer, Class::Live, &Frame::Bounce(short, push), None);
                }
            }
            Frame::Bounce(short, mut push) => {
                let ids = self.matching(short, peer);
                // A bounce is passed on unchecked, and must not reach another group's members.
                if ids.len() > 1 {
                    push.duty = Duty::None;
                }
                for id in ids {
                    self.with(cx, id, |group, cx| group.on_bounce(cx, peer, push.clone()));
                }
            }
            Frame::Brief(short, brief) => {
                let ids = self.matching(short, peer);
                let mut is_read = ids.is_empty() && self.is_fetching(short);
                for id in ids {
                    is_read |= self.with(cx, id, |group, cx| group.on_brief(cx, peer, &brief))
                        == Some(true);
                }
                if !is_read && cx.has_room_to_spare(0) {
                    cx.send(peer, Class::Live, &Frame::Puzzled(short, brief.label), None);
                }
            }
            Frame::Puzzled(short, label) => {
                for id in self.matching(short, peer) {
                    self.with(cx, id, |group, cx| group.on_puzzled(cx, peer, label));
                }
            }
            Frame::Talk(id, talk) => {
                if matches!(&talk, Talk::Hello(hello) if consent.admits(peer, id, hello.you_stand))
                    && !self.table.contains_key(&id)
                    && self.has_room_for_prospect(peer)
                {
                    let prospect = Group::load(cx, id);
                    self.insert(cx, prospect);
                }
                self.with(cx, id, |group, cx| group.on_talk(cx, peer, talk));
            }
        }
    }

    /// The groups that a push may be for. Anyone can found one whose ID starts as another's does,
    /// so each gets the push, and takes what is its own. Someone who has no part in a group can't
    /// push to it.
    fn matching(&self, short: Short, peer: PersonId) -> Vec<GroupId> {
        let first = GroupId(std::array::from_fn(|at| short.get(at).copied().unwrap_or(0)));
        let candidates = self.table.range(first..).take_while(|(id, _)| id.short() == short);
        candidates.filter(|(_, (group, _))| group.knows(peer)).map(|(&id, _)| id).collect()
    }

    fn is_fetching(&self, short: Short) -> bool {
        self.iter().any(|group| group.id().short() == short && group.is_prospect())
    }

    /// Strangers can use up only part of the room, and so can't keep out a colleague's invitation.
    fn has_room_for_prospect(&self, peer: PersonId) -> bool {
        let untouched = self.iter().filter(|group| !group.is_touched()).count();
        let is_colleague = || self.iter().any(|group| group.is_touched() && group.seats(peer));
        self.table.len() < tuning::MOST_GROUPS
            && (untouched < tuning::MOST_UNTOUCHED_GROUPS || is_colleague())
    }
}
