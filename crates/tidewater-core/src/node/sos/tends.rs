//! Only the caller is in all the groups of an SOS. So its node compares each with what the user has [said], and
//! sends the closing, the call or the position that it lacks. Nothing is sent once and then trusted to have arrived.

use std::collections::{BTreeMap, BTreeSet};

use super::Node;
use crate::{
    api::{Content, Sighting, Sos, SosStep},
    context::Context,
    group::Group,
    ids::{GroupId, MessageId},
    messages::sos::{self, OwnCall},
    said::{self, Due, LastCall, Origin, Said},
    seam::{Class, Output, View},
    time::{Instant, Now},
    tuning,
    wire::Frame,
};

/// The groups that have one call open.
type Shown = Vec<(GroupId, OwnCall)>;

/// The node's part in its user's calls.
pub struct Caller {
    pub(super) said: Said,
    /// When to look again, while there is any.
    look_at: Option<Instant>,
    /// When a group was last sent each step. One that still lacks it may be unable to take it.
    sent_at: BTreeMap<(GroupId, MessageId, u8), Instant>,
    /// Since when a member is known to hold a call that may be a repeat.
    held_since: Option<(MessageId, Instant)>,
}

impl Caller {
    pub fn load(cx: &mut Context, now: Instant) -> Caller {
        let mut said = Said::load(&cx.records);
        said.call.is_some().then(|| said.date(cx));
        let look_at = (said.call.is_some() || said.here.is_some()).then_some(now);
        Caller { said, look_at, sent_at: BTreeMap::new(), held_since: None }
    }
}

impl Node {
    /// A look goes through all groups. So it waits for a sweep, however many of them have news.
    pub(in crate::node) fn sweep_own_sos(&mut self) {
        let news = std::mem::take(&mut self.cx.sos_news);
        news.iter().for_each(|&it| self.spread_closings(it));
        let cx = &self.cx;
        let is_due = match self.caller.look_at {
            Some(at) => at <= cx.now || !news.is_empty(),
            None => news.into_iter().any(|it| sos::has_open_by(&cx.records, it, cx.me)),
        };
        is_due.then(|| self.tend_own_sos(Now { instant: self.cx.now, unix_s: self.cx.unix_s }));
    }

    /// The calls in the user's name that some group has open, even if another has closed them.
    pub(super) fn own_sos(&self, now: Now) -> BTreeMap<MessageId, Shown> {
        let mut all = BTreeMap::<_, Shown>::new();
        for group in self.groups.iter() {
            for call in group.own_sos(&self.cx, now).into_iter().filter(|_| self.heeds(group)) {
                all.entry(call.sos.id).or_default().push((group.id(), call));
            }
        }
        all
    }

    pub(super) fn tend_own_sos(&mut self, now: Now) {
        let mut open = self.own_sos(now);
        // A request becomes the user's own group with no news.
        let has_any = self.caller.said.review(&self.cx).call.is_some()
            || self.groups.iter().any(|it| !it.own_sos(&self.cx, now).is_empty());
        self.caller.look_at = has_any.then_some(now.instant + tuning::SOS_LOOK);
        self.caller.sent_at.retain(|_, at| (now.instant - *at).as_secs() < tuning::SOS_GAPS_S.0);
        let closed = if has_any { self.closed_sos() } else { BTreeSet::new() };
        let last = self.caller.said.call.take();
        self.caller.said.call = last.filter(|it| self.end_of(&it.sos, &closed).is_none());

        self.rule_out_repeat(now, &open);
        let is_new = self.caller.said.call.as_ref().is_some_and(|it| !it.may_be_repeat);
        let raised = self.caller.said.raised().filter(|_| is_new).map(|it| it.id);
        let is_heard = |id| open.get(&id).is_some_and(|it| it.iter().any(|it| it.1.is_told));
        if let Some(raised) = raised.filter(|&it| is_heard(it)) {
            for (group, it) in open.values().flatten().filter(|it| it.1.sos.id != raised) {
                if self.has_caught_up(*group) && self.end_of(&it.sos, &closed).is_none() {
                    said::end(&mut self.cx.records, &it.sos.next(SosStep::CopyClosed));
                }
            }
        }
        let ended = open.extract_if(.., |_, it| self.end_of(&it[0].1.sos, &closed).is_some());
        let ended = Vec::from_iter(ended.flat_map(|it| it.1));

        // Another's word that the user has called is not enough, or any member could have them followed.
        let trusted = self.caller.said.trusted().map(|it| it.id);
        open.retain(|&id, shown| {
            shown.iter().any(|(_, it)| it.is_standing() || it.is_told && trusted == Some(id))
        });
        let Said { call, here, .. } = &mut self.caller.said;
        here.take_if(|_| call.is_none() && open.is_empty());
        let has_moved = here.as_mut().filter(|_| !open.is_empty()).is_some_and(|here| {
            let shown = open.values().map(merged).filter(|it| !it.has_earlier_sighting());
            here.pace(shown.filter_map(|it| it.sighting).max_by_key(|it| it.serial), now.unix_s)
        });
        has_moved.then(|| self.tell_clock());
        open.values().for_each(|shown| self.tend_call(now, shown, has_moved));

        // They come last, so no reader is without a call in between.
        for (group, OwnCall { sos, .. }) in ended {
            let closing = sos.next(self.end_of(&sos, &closed).expect("it has ended"));
            self.repeat(now, group, closing.content(), &closing);
        }
        self.caller.said.save(&mut self.cx.records);
    }

    /// A member who is sent a call that they know to have ended answers with its closing, when it is their turn.
    fn rule_out_repeat(&mut self, now: Now, open: &BTreeMap<MessageId, Shown>) {
        let Caller { said, held_since, .. } = &mut self.caller;
        let Some(call) = said.call.as_mut().filter(|it| it.may_be_repeat) else { return };
        let is_held = |(group, it): &(GroupId, OwnCall)| {
            let delivery = |&id| self.groups.get(*group).ok()?.delivery(&self.cx, id);
            it.messages.iter().filter_map(delivery).any(|it| !it.holders.is_empty())
        };
        held_since.take_if(|it| it.0 != call.sos.id);
        if open.get(&call.sos.id).is_some_and(|it| it.iter().any(is_held)) {
            let since = held_since.get_or_insert((call.sos.id, now.instant)).1;
            call.may_be_repeat = (now.instant - since).as_secs() < tuning::SOS_GAPS_S.0;
        }
    }

    /// As history comes back after a lost disk, every old call is open for a moment. So unless the user has raised this one
    /// since, the node goes by itself only by groups that have caught up.
    fn tend_call(&mut self, now: Now, shown: &Shown, has_moved: bool) {
        let mut sos = merged(shown);
        let is_raised = self.caller.said.raised().is_some_and(|it| it.id == sos.id);
        let witness = shown.iter().find(|it| it.1.is_standing() && self.has_caught_up(it.0));
        if let Some(&(group, _)) = witness.filter(|_| self.caller.said.trusted().is_none()) {
            let (sos, origin, spared) = (sos.clone(), Origin::Adopted, Vec::new());
            let call = LastCall { sos, group, origin, spared, may_be_repeat: false };
            self.caller.said.call = Some(call);
        }
        let is_live =
            witness.is_some() || self.caller.said.trusted().is_some_and(|it| it.id == sos.id);
        let is_sure = |node: &Node, group| is_raised || is_live && node.has_caught_up(group);

        let (due, is_first) = (
            self.caller.said.here.and_then(|it| it.due),
            sos.sighting.is_none() || sos.has_earlier_sighting(),
        );
        if let Some(Due { sighting, .. }) =
            due.filter(|it| !is_same(sos.sighting, Some(it.sighting)))
        {
            // The time keeps it above those of a lost life, which may come back only after this node is gone.
            let next = sos.sighting.map_or(1, |it| it.serial.saturating_add(1));
            let serial = next.max(u32::try_from(now.unix_s).unwrap_or(0));
            sos.sighting = Some(Sighting { serial, ..sighting });
        }
        for (group, it) in shown.iter().filter(|it| it.1.is_own) {
            // Another group is not told who is in this one. Here the responders must outlast their own messages.
            let responders = if it.expires { it.sos.responders.clone() } else { Vec::new() };
            let step = Sos { step: SosStep::Locate, responders, ..sos.clone() };
            let silent = Content { position: None, ..step.content() };
            if !is_same(it.sos.sighting, sos.sighting) && (due.is_some() || is_sure(self, *group)) {
                let has_line = is_first || due.is_some_and(|it| it.is_typed);
                let content = if has_line { step.content() } else { silent };
                match has_moved {
                    true => _ = self.send_sos(now, *group, content, &step),
                    false => self.repeat(now, *group, content, &step),
                }
            } else if it.is_fading && is_sure(self, *group) {
                _ = self.send_sos(now, *group, silent, &step);
            }
        }
        let said = BTreeMap::from_iter(shown.iter().map(|it| (it.0, it.1.is_said)));
        let spared = self.caller.said.call.as_ref().map_or(&[][..], |it| &it.spared);
        let is_spared = |group| self.own_join(group).is_some_and(|it| spared.contains(&it));
        let lacks =
            |group| said.get(&group) != Some(&true) && !is_spared(group) && is_sure(self, group);
        for group in self.sos_audience_among(now, lacks) {
            // Only the first word of a call in a group is a `Raise`, since whoever is sent that heeds no copies.
            let is_back = |it: &Group| it.is_back(&self.cx);
            let is_known = said.contains_key(&group) || self.groups.get(group).is_ok_and(is_back);
            let call =
                Sos { step: if is_known { SosStep::Copy } else { SosStep::Raise }, ..sos.clone() };
            self.repeat(now, group, call.content(), &call);
        }
    }

    fn has_caught_up(&self, group: GroupId) -> bool {
        self.groups.get(group).is_ok_and(|it| it.has_caught_up(&self.cx))
    }

    /// Sends a step, unless that group has lately been sent the like. One that has no room gets it at a later look.
    fn repeat(&mut self, now: Now, group: GroupId, content: Content, sos: &Sos) {
        let key = (group, sos.id, sos.step as u8);
        if !self.caller.sent_at.contains_key(&key)
            && self.send_sos(now, group, content, sos).is_ok()
        {
            self.caller.sent_at.insert(key, now.instant);
            (sos.step != SosStep::Locate).then(|| self.post.hurry(now.instant));
        }
    }

    /// Its positions are dated by this node's clock, and to a reader a slow one looks just like slow mail.
    pub(super) fn tell_clock(&mut self) {
        let net = self.cx.view();
        let near = net.in_reach().filter(self.fellows()).take(tuning::SOS_CLOCKS_TOLD);
        for member in Vec::from_iter(near) {
            let clock = Frame::Clock(self.cx.unix_s, false);
            self.cx.emit(Output::SayNow(member, Class::Request, &clock));
        }
    }
}

/// The call with the latest position that this node has given it anywhere.
fn merged(shown: &Shown) -> Sos {
    let mut all = shown[0].1.sos.next(SosStep::Raise);
    shown.iter().filter(|it| it.1.is_own).for_each(|it| all.merge(&it.1.sos));
    Sos { responders: Vec::new(), ..all }
}

fn is_same(one: Option<Sighting>, other: Option<Sighting>) -> bool {
    let unranked = |it: Sighting| (it.location, it.found_at_unix_s);
    one.map(unranked) == other.map(unranked)
}
