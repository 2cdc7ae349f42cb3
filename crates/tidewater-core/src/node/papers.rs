//! Writing a node's [papers](crate::papers), and finding its way back by them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{Node, groups::Groups, mail, organisation};
use crate::{
    context::Context,
    group::{Group, recovery::doubt},
    identity::{Profile, Signed},
    ids::PersonId,
    papers::{self, Acquaintance, Papers},
    seam::{Class, Output, View},
    time::{Instant, Now},
    tuning,
    wire::Frame,
};

/// With those of the acquaintances who have never been heard, and the carriers that the user has named.
type Contents = (Papers, Vec<PersonId>, Vec<Signed<Profile>>);

impl Node {
    /// Whether nothing would be lost with its identity: it has no group, certificate or colleague, and carries no mail.
    pub fn is_unused(&self, now: Now) -> bool {
        self.groups.is_empty()
            && self.groups.spoilt.is_empty()
            && self.cx.own.profile().certificate.is_none()
            && self.mail(now).bag.is_none()
            && papers::acquaintances(&self.cx.records).is_empty()
    }

    /// What to keep with the identity, for [`Config::papers`](super::Config::papers). The bytes change
    /// only with what they say. There are none while they would say less than the last.
    pub fn papers(&self) -> Option<Vec<u8>> {
        let Node { cx, groups, consent, .. } = self;
        let mut mine =
            Vec::from_iter(groups.iter().filter(|it| it.seats(cx.me) && !consent.hides(it)));
        mine.sort_by_key(|it| !it.is_touched());
        mine.truncate(tuning::GROUPS_IN_PAPERS);
        let mut chosen = BTreeMap::new();
        // Every group gets one member before any gets a second. The choice differs from node to node.
        for (turn, group) in
            (0..tuning::BACKUP_HOLDERS).flat_map(|turn| mine.iter().map(move |it| (turn, it)))
        {
            let others =
                group.members().iter().filter(|&&it| it != cx.me && !chosen.contains_key(&it));
            let next = others.min_by_key(|&&it| (it < cx.me, it)).and_then(|&it| group.card_of(it));
            if (turn == 0 || chosen.len() < tuning::CONTACTS)
                && chosen.keys().filter(|&&it| group.seats(it)).count() <= turn
            {
                chosen.extend(next.map(|it| (it.profile.person, it.profile)));
            }
        }
        let room = tuning::CONTACTS.saturating_sub(chosen.len());
        let kit = crate::organisation::colleagues(&cx.records, cx.me, room);
        kit.into_iter().for_each(|it| _ = chosen.entry(it.person).or_insert(it));
        let own = cx.own.profile().clone();
        let is_blank = chosen.is_empty() && (own.certificate.is_none() || cx.lives.has_lost_one());
        if is_blank || mine.iter().any(|it| it.is_in_doubt()) {
            return None;
        }
        let shared = |person: PersonId| {
            mine.iter().filter(move |it| it.seats(person)).copied().map(Group::id)
        };
        let acquaintances: Vec<Acquaintance> =
            chosen.into_iter().map(|(person, it)| (it, shared(person).collect())).collect();
        let strangers = acquaintances.iter().filter(|it| it.1.is_empty()).map(|it| it.0.person);
        let strangers = Vec::from_iter(strangers.filter(|&it| !papers::has_heard(&cx.records, it)));
        let contents: Contents = (Papers { own, acquaintances }, strangers, self.post.named());
        Some(cx.identity.seal_for_self("papers", &contents))
    }
}

/// An empty disk takes its name, its certificate, its acquaintances and its carriers from its papers.
pub fn take(cx: &mut Context, sealed: &[u8]) {
    // Those of 0.3.0 and 0.4.0 end before the carriers, and those of 0.2.0 before the strangers.
    let earlier = || {
        let opened = cx.identity.open_own("papers", sealed);
        let (papers, strangers) =
            opened.or_else(|| Some((cx.identity.open_own("papers", sealed)?, Vec::new())))?;
        Some((papers, strangers, Vec::new()))
    };
    let opened: Option<Contents> = cx.identity.open_own("papers", sealed).or_else(earlier);
    if let Some((Papers { own, acquaintances }, strangers, carriers)) = opened {
        mail::Post::recall(&mut cx.records, carriers);
        cx.records.put(&papers::strangers_key(), &strangers);
        cx.own.recall(&cx.identity, &mut cx.records, &own);
        cx.own.profile().organisation().inspect(|&id| _ = cx.organisation.join(id));
        cx.records.put(&papers::key(), &acquaintances);
    }
}

/// Counts the acquaintances among the members who are yet to be heard, for each of their groups that is not back. Any of
/// them may hold the settings backup.
pub fn await_groups(cx: &mut Context, groups: &Groups) {
    let all = papers::acquaintances(&cx.records).into_iter().flat_map(|it| it.1);
    for id in BTreeSet::from_iter(all) {
        if !groups.is_on_disk(id) && !doubt::was_deleted(&cx.records, id) {
            cx.backup_holders.note_unheard(id, papers::members_of(&cx.records, id));
        }
    }
}

/// The profile of one of those.
pub fn profile_of(cx: &Context, person: PersonId) -> Option<Signed<Profile>> {
    papers::acquaintances(&cx.records).into_iter().map(|it| it.0).find(|it| it.person == person)
}

/// The calls to those acquaintances. This node may have moved, so that nobody else can begin.
pub struct Calls {
    silent: Vec<Acquaintance>,
    due_at: Instant,
    wait: Duration,
}

impl Calls {
    pub fn load(cx: &Context) -> Calls {
        Calls {
            silent: papers::acquaintances(&cx.records),
            due_at: cx.now,
            wait: tuning::BULLETIN_WAIT,
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.silent.is_empty()).then_some(self.due_at)
    }

    /// Calls each until it has been heard, or the groups that the two shared are back.
    pub fn poll(&mut self, cx: &mut Context, groups: &Groups) {
        if self.deadline().is_none_or(|at| cx.now < at) {
            return;
        }
        self.due_at = cx.now + self.wait;
        self.wait = (2 * self.wait).min(tuning::CHECK_IN_INTERVAL * tuning::CONTACTS as u32);
        self.silent.retain(|(it, shared)| {
            cx.view().heard_at(it.person).is_none()
                && (shared.is_empty() || shared.iter().any(|&id| groups.get(id).is_err()))
        });
        for (profile, _) in &self.silent {
            cx.emit(Output::Profile(profile));
            cx.emit(Output::SayNow(profile.person, Class::Request, &Frame::Ping));
            organisation::on_hello(cx, profile.person);
        }
    }
}
