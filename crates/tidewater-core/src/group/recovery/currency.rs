//! Whether this node can take it that what it shows has not ended.
//!
//! An old disk lacks the withdrawals and closings that came after it. The [doubt](super::doubt) waits for every member, and
//! one dead phone holds that up for days. So for this it is enough to be level with one, who has been there for as long.

use std::collections::BTreeSet;

use crate::{
    api::{Sos, Standing},
    context::Context,
    group::{Group, common::Common},
    identity::CardTag,
    ids::{GroupId, PersonId},
    messages::sos::{self, Stub},
    records::Records,
    seam::GroupView,
    sync::Topic,
    wire::Hello,
};

/// One group's.
pub struct Currency {
    /// Whether this node is in doubt, or has been fetching messages ever since it was.
    is_behind: bool,
    /// Its card tag when it was last level with such a member. Each loss draws another.
    level_in: Option<CardTag>,
    /// The calls for help that were open on the disk at the start.
    calls_at_start: BTreeSet<Stub>,
    /// Those of the start at which the disk was old, until it has been current. They are saved, since the doubt is.
    old_calls: BTreeSet<Stub>,
}

impl Currency {
    pub fn load(group: GroupId, records: &Records) -> Currency {
        let (calls_at_start, old_calls) =
            (sos::unclosed(records, group), sos::of_old_disk(records, group));
        Currency { is_behind: false, level_in: None, calls_at_start, old_calls }
    }

    /// The disk that this run began with has been found to be a copy or an image.
    pub fn on_old_disk(&mut self, records: &mut Records, group: GroupId) {
        self.old_calls.extend(&self.calls_at_start);
        sos::note_old_disk(records, group, &self.old_calls);
    }
}

pub fn poll(cx: &mut Context, common: &mut Common) {
    common.currency.is_behind = common.is_in_doubt()
        || common.sync.retries.has_gap()
        || common.currency.is_behind && is_fetching(cx, common);
    if !common.currency.old_calls.is_empty() && has_made_up(cx, common) {
        common.currency.old_calls.clear();
        sos::forget_old_disk(&mut cx.records, common.id);
    }
}

/// Whether no loss has left this node behind.
fn has_made_up(cx: &Context, common: &Common) -> bool {
    let Currency { is_behind, level_in, .. } = common.currency;
    !is_behind && !common.is_in_doubt() || level_in == Some(cx.own.profile().card)
}

/// A member has this node's very ledger. One who is listening may have an old disk too.
pub fn on_level(cx: &Context, common: &mut Common, peer: PersonId, hello: &Hello) {
    let holds = |person| common.mail.archive.total_for(person);
    if common.currency.is_behind
        && hello.listening.is_none()
        && [holds(peer), holds(cx.me)] == [hello.tally; 2]
        && !is_fetching(cx, common)
    {
        common.currency.level_in = Some(cx.own.profile().card);
    }
}

fn is_fetching(cx: &Context, common: &Common) -> bool {
    common.mesh.is_fetching(cx.view(), &[Topic::Messages])
}

impl Group {
    /// Whether this node would have heard of an end. Whoever reads nothing new is not told.
    pub fn is_current(&self, cx: &Context) -> bool {
        let standing = self.hellos.presence.standing(cx, &self.common.keys);
        !matches!(standing, Standing::Out | Standing::Refused | Standing::Stranded)
            && has_made_up(cx, &self.common)
    }

    /// The same, and it has heard the members since its start, and has all that they have spoken of.
    pub fn has_caught_up(&self, cx: &Context) -> bool {
        self.is_current(cx) && !self.is_listening(cx) && !is_fetching(cx, &self.common)
    }

    /// A call that has come since the loss must ring, whatever else is missing.
    pub fn may_lack_closing(&self, cx: &Context, call: &Sos) -> bool {
        self.common.currency.old_calls.contains(&sos::stub(call)) && !self.is_current(cx)
    }
}
