//! What one group writes as [mail](crate::mail), and what it takes from it.
//!
//! | part | its one job |
//! |---|---|
//! | [`stock`] | What this node has, as an inventory |
//! | [`correspondents`] | What others have said that they have |
//! | [`plan`] | Who is written to, and what each lacks |
//! | [`custody`] | Which of this node's own messages lie in a bag |
//! | [`left_files`] | Which files lie in a bag already |
//! | [`bag_files`] | Keeps that on the disk, with the files that were passed over there |
//! | [`left_texts`] | Keeps on the disk what else lies there |
//! | [`writing`] | Puts that in bundles. **A slot of goods is the door** |
//! | [`reading`] | Takes what a letter may add. Nobody is heard by it, and nothing settled |
//! | [`refusals`] | Has a lone member drop what the others have said that they refuse |
//!
//! All that it has to keep is on the disk or with its caller, so a group without mail pays nothing.

mod bag_files;
pub(crate) mod correspondents;
pub(crate) mod custody;
mod left_files;
pub(crate) mod left_texts;
mod plan;
mod reading;
pub(crate) mod refusals;
mod stock;
mod writing;

use std::collections::BTreeSet;

pub use bag_files::BagFiles;
use left_files::LeftFiles;
pub use plan::Left;
pub use reading::{Progress, Reading};
pub use writing::{Consignment, Written};

use super::{Group, common::Common};
use crate::{
    context::Context,
    files::catalogue::Entry,
    identity::{self, Profile},
    ids::{FileId, MessageId, PersonId, Subnet},
    mail::{
        bundle::{Addressee, Bundle, Cover},
        inventory::Print,
        letter::Letter,
    },
    seam::{GroupView, Reach, View},
    tuning::{self, Postage},
};

/// How much of a group's mail falls to this node.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Charge {
    /// Seniors see to it.
    None,
    /// It stands in, in case they don't.
    Deputy,
    /// It is the most senior in reach who uses this carrier.
    Senior,
    /// It has hardly anyone in reach, and may fall asleep at any time.
    Lonely,
}

impl Group {
    /// The slot of a bundle that seems to be for one of this node's mail keys.
    pub fn slot_in(&self, cover: &Cover) -> Option<usize> {
        let mut keys = self.common.keys.leaves.mail_keys.all();
        keys.find_map(|it| cover.slot_for(Addressee::Group(self.id()), it.public))
    }

    /// Whether a bundle has only news, by a writer who had just what this node has.
    pub fn is_old_news(&self, cx: &Context, cover: &Cover) -> bool {
        cover.is_old_news(stock::news(cx, &self.common))
    }

    /// Opens a bundle with a slot for one of this node's mail keys.
    pub fn open_goods(&self, bundle: &Bundle) -> Option<Letter> {
        self.common.keys.leaves.mail_keys.all().find_map(|key| {
            let slot = bundle.cover.slot_for(Addressee::Group(self.id()), key.public)?;
            bundle.open(slot, &key.secret)
        })
    }

    /// A senior counts only if this carrier offers itself to them, and they would take that up.
    /// Its `fellows` are the members of this node's groups in which it has a seat.
    pub fn charge(&self, cx: &Context, carrier: &Profile, fellows: &BTreeSet<PersonId>) -> Charge {
        let common = &self.common;
        if self.is_lonely(cx) {
            return Charge::Lonely;
        } else if sleeps(common, cx.me) {
            return Charge::None;
        }
        // One that shares no group with this node has found it by discovery, and so finds the rest.
        let is_for_all = fellows.is_empty() && cx.verified(carrier).is_some();
        let uses_it = |senior| {
            senior != carrier.person
                && is_on_subnet_of(cx, senior, carrier)
                && (fellows.contains(&senior) || is_for_all && common.is_colleague(cx, senior))
        };
        let members = common.keys.book.seats().seniority().into_iter().map(|(person, _)| person);
        let seniors = members
            .take_while(|&it| it != cx.me)
            .filter(|&it| !is_away(cx, common, it) && !sleeps(common, it) && uses_it(it));
        match seniors.take(tuning::DEPUTIES + 1).count() {
            0 => Charge::Senior,
            1..=tuning::DEPUTIES => Charge::Deputy,
            _ => Charge::None,
        }
    }

    /// Whether fewer members answer than it takes to save a message. A sleeper can leave its mail to any one who
    /// stays on, and has no time to find out who is down: it goes by its receipts, and by whom it has just heard.
    pub fn is_lonely(&self, cx: &Context) -> bool {
        if sleeps(&self.common, cx.me) {
            let is_heard =
                |it| cx.view().heard_at(it).is_some_and(|at| cx.now - at < tuning::MAIL_SLEEP);
            return self.has_unsaved()
                || !self.others(cx).any(|it| is_heard(it) && !sleeps(&self.common, it));
        }
        self.others(cx).filter(|&it| cx.view().reach(it) == Reach::Up).nth(1).is_none()
    }

    /// Whether this node is a sleeper that has only mail to go by.
    pub(super) fn is_lonely_sleeper(&self, cx: &Context) -> bool {
        sleeps(&self.common, cx.me) && self.is_lonely(cx)
    }

    /// The messages whose files were too large for the mail that it last wrote, until there is a link to every member.
    pub fn files_left_out(&self, cx: &Context) -> &[MessageId] {
        let (at, messages) = &self.files_left_out;
        let is_linked = self.others(cx).all(|it| cx.view().heard_at(it) > Some(*at));
        if is_linked { &[] } else { messages }
    }

    /// Whether a message of this node's has yet to be saved.
    pub fn has_unsaved(&self) -> bool {
        self.common.mail.outbox.has_unsaved()
    }

    /// Whether [`Group::consign_to_bag`] would have anything.
    pub fn has_more_than(&self, cx: &Context, left: &Left) -> bool {
        self.may_write(cx) && plan::is_due(cx, &self.common, &self.away(cx), left)
    }

    /// Whether what has been `left` in a bag has this message of this node's. One with a file never counts, since that may not fit.
    pub fn has_left_in(&mut self, cx: &Context, left: &Left, id: MessageId) -> Option<bool> {
        Entry::of_message(&cx.records, self.id(), id).is_none().then_some(())?;
        let Common { keys, mail, .. } = &mut self.common;
        let epoch = mail.outbox.delivery(&cx.records, id)?.epoch?.into();
        let at = keys.keyring.get(&cx.records, cx.now, epoch)?.epoch.roster.position(cx.me)?;
        let place = (epoch, at, mail.roll_calls.number_of(&cx.records, id)?);
        Some(left.custody.has(place))
    }

    /// It changes with anything that mail could carry, but for files.
    pub fn mail_state(&self, cx: &Context) -> Print {
        stock::state(cx, &self.common)
    }

    /// Whether this node would take a file that it lacks. None if it lacks no such file.
    pub fn wants_mailed(&self, cx: &Context, file: FileId) -> Option<bool> {
        let entry =
            Entry::load(&cx.records, self.id(), file).filter(|_| !cx.vault.is_whole(file))?;
        Some(stock::wants(cx, &self.common, &entry))
    }

    /// Whether mail would lack something that waits for the user's word.
    pub fn holds_back(&self, cx: &Context) -> bool {
        self.seats(cx.me) && (!self.may_write(cx) || self.common.mail.outbox.is_waiting())
    }

    /// Whether a message waits, and not for the members.
    pub fn would_seal(&self, cx: &Context) -> bool {
        self.common.mail.outbox.is_waiting()
            && super::post::wait_reason(&self.common, self.is_listening(cx)).is_none()
    }

    /// What to add to a bag in which so much has been `left`, for the members who are out of reach.
    pub fn consign_to_bag(&mut self, cx: &mut Context, left: &mut Left) -> Option<Consignment> {
        self.may_write(cx).then_some(())?;
        let away = self.away(cx);
        self.consign(cx, away, left, tuning::BAG_POSTAGE)
    }

    /// Its user has asked for mail to be written, and so has found that the link won't do.
    pub fn prepare_for_all(&mut self, cx: &mut Context) {
        for sender in Vec::from_iter(self.common.mail.roll_calls.debts.creditors()) {
            super::orders::acknowledge_by_message(cx, &mut self.common, sender);
        }
        // Each time to keep that a draft was written with may take a commit.
        while self.common.mail.outbox.is_waiting() {
            let next = self.common.mail.outbox.next_id();
            self.common.keys.hurry();
            self.settle(cx);
            if self.common.mail.outbox.next_id() == next {
                break;
            }
        }
    }

    /// What to write then. It is for all members, since a node may not have noticed who is cut off.
    pub fn consign_for_all(
        &mut self,
        cx: &mut Context,
        left: &mut Left,
        postage: Postage,
    ) -> Option<Consignment> {
        self.may_write(cx).then_some(())?;
        let all = self.others(cx).collect();
        self.consign(cx, all, left, postage)
    }

    fn consign(
        &mut self,
        cx: &mut Context,
        to: Vec<PersonId>,
        left: &mut Left,
        postage: Postage,
    ) -> Option<Consignment> {
        let mut consignment = plan::consign(cx, &mut self.common, to, left, postage)?;
        self.files_left_out = (cx.now, std::mem::take(&mut consignment.goods.too_large));
        Some(consignment)
    }

    /// A node that has lost its memory may have forgotten a removal.
    fn may_write(&self, cx: &Context) -> bool {
        !(self.common.is_in_doubt() || cx.recall.is_waiting() || self.has_handed_over(cx.me))
    }

    /// Only its host knows whether a sleeper is awake, so it is taken not to be.
    fn away(&self, cx: &Context) -> Vec<PersonId> {
        let common = &self.common;
        if sleeps(common, cx.me) {
            return if self.is_lonely(cx) { self.others(cx).collect() } else { Vec::new() };
        }
        self.others(cx).filter(|&it| is_away(cx, common, it) || sleeps(common, it)).collect()
    }

    fn others(&self, cx: &Context) -> impl Iterator<Item = PersonId> {
        self.members().iter().copied().filter(|&it| it != cx.me && is_reader(cx, &self.common, it))
    }
}

/// Whether someone is where a carrier offers itself.
pub fn is_on_subnet_of(cx: &Context, person: PersonId, carrier: &Profile) -> bool {
    let subnet = cx.view().listed_at(person).map(Subnet::of);
    carrier.whereabouts.addresses.iter().any(|&it| Some(Subnet::of(it)) == subnet)
}

/// Whether someone may be written to.
fn is_reader(cx: &Context, common: &Common, person: PersonId) -> bool {
    common.seats(person) && !common.is_revoked(cx, person)
}

/// Whether a member is out of reach. In a jam anyone may seem so, and mail would only add to it.
fn is_away(cx: &Context, common: &Common, member: PersonId) -> bool {
    let net = cx.view();
    !net.is_congested() && (net.reach(member) == Reach::Down || common.mesh.is_away(member))
}

fn sleeps(common: &Common, member: PersonId) -> bool {
    common.keys.book.profile(member).is_some_and(|it| it.whereabouts.sleeps)
}

/// Each with the key that news for them is sealed to.
fn identity_keys(people: impl IntoIterator<Item = PersonId>) -> Vec<(PersonId, [u8; 32])> {
    people.into_iter().filter_map(|it| Some((it, identity::link_key(it)?))).collect()
}

/// The lasting key for goods: that of their newest leaf. Without it they can be given none.
fn mail_key(common: &Common, person: PersonId) -> Option<[u8; 32]> {
    common.keys.leaves.get(person)?.mail_key
}
