//! A node's part in the [mail](crate::mail), and what its client asks of that.
//!
//! | part | its one job |
//! |---|---|
//! | [`carrier`] | Serves this node's bag, if it is a box or a courier |
//! | [`visitor`] | Says when to go to another's, and a [`visit`] reads and writes there |
//! | [`fetching`] | Is the reading, for all groups together |
//! | [`desk`] | Finds the group that a bundle is for, and has it read |
//! | [`stick`] | Does the same with a file |
//! | [`circular`] | Puts the organisation's notices in that |
//!
//! A node that neither carries nor knows a carrier says nothing, draws no randomness and has no deadline.

mod carrier;
mod circular;
mod desk;
mod fetching;
mod stick;
mod visit;
mod visitor;

use std::collections::VecDeque;

use carrier::Carrier;
use desk::Desk;
pub use stick::{Loading, Stick};
use visitor::Visitor;

use super::{Node, organisation};
use crate::{
    api::{self, Error},
    context::Context,
    identity::{Card, Profile, Signed},
    ids::{GroupId, PersonId},
    mail::talk::{Acquaintance, Errand, MailTalk, Reply},
    records::{Key, Records, Table},
    seam::{Class, Demand, Output, View},
    time::{Instant, Now, earliest},
    tuning,
    wire::Frame,
};

/// One node's.
#[derive(Default)]
pub struct Post {
    carrier: Option<Carrier>,
    visitors: Vec<Visitor>,
    /// The groups that letters have told this node to look for, the latest first.
    invitations: VecDeque<GroupId>,
    look_at: Option<Instant>,
}

impl Post {
    /// Visits every carrier at once, for those who are out of reach. A visit that is under way begins anew.
    pub fn hurry(&mut self, now: Instant) {
        self.visitors.iter_mut().for_each(Visitor::hurry);
        self.look_at = self.look_at.map(|_| now);
    }

    pub fn load(cx: &Context) -> Post {
        let known: Vec<Acquaintance> = cx.records.get(&carriers_key()).unwrap_or_default();
        let visitors = Vec::from_iter(known.into_iter().map(|it| Visitor::new(cx, it)));
        let carrier = cx.records.has(&carrying_key()).then(|| Carrier::open(cx)).flatten();
        let look_at = (carrier.is_some() || !visitors.is_empty()).then_some(cx.now);
        Post { carrier, visitors, look_at, ..Post::default() }
    }

    /// The carriers that the user has named. Others offer themselves again.
    pub fn named(&self) -> Vec<Signed<Profile>> {
        let named = self.visitors.iter().filter(|it| it.known.is_named);
        named.map(|it| it.known.profile.clone()).collect()
    }

    /// Gives those to an empty disk.
    pub fn recall(records: &mut Records, named: Vec<Signed<Profile>>) {
        let known = Vec::from_iter(
            named.into_iter().map(|profile| Acquaintance { profile, is_named: true }),
        );
        (!known.is_empty()).then(|| records.put(&carriers_key(), &known));
    }

    pub fn deadline(&self) -> Option<Instant> {
        earliest(self.visitors.iter().map(Visitor::deadline).chain([self.look_at]))
    }

    pub fn on_synced(&mut self, cx: &Context) {
        self.visitors.iter_mut().for_each(|it| it.on_synced(cx));
    }

    /// Someone has announced themselves on one of this node's links.
    pub fn on_nearby(&mut self, cx: &mut Context, person: PersonId) {
        self.carrier.iter_mut().for_each(|it| it.offer(cx, person));
    }

    /// Begins to use a carrier. Those whom the user has named give way to nobody.
    fn meet(&mut self, cx: &mut Context, mut new: Acquaintance) -> Result<(), Error> {
        let person = new.profile.person;
        if let Some(visitor) = self.visitors.iter_mut().find(|it| it.person() == person) {
            new.is_named |= visitor.known.is_named;
            visitor.on_sign(cx.now);
            if std::mem::replace(&mut visitor.known, new.clone()) == new {
                return Ok(());
            }
        } else {
            if self.visitors.len() >= tuning::MOST_CARRIERS {
                let may_go = |it: &Visitor| !it.known.is_named && (new.is_named || !it.is_near());
                let oldest = self.visitors.iter().position(may_go).ok_or(Error::TooManyCarriers)?;
                self.visitors.remove(oldest);
            }
            self.visitors.push(Visitor::new(cx, new));
        }
        self.save(cx);
        Ok(())
    }

    fn save(&mut self, cx: &mut Context) {
        cx.records.put(&carriers_key(), &Vec::from_iter(self.visitors.iter().map(|it| &it.known)));
        self.look_at = Some(cx.now);
    }
}

impl Node {
    /// What it carries, and whom it uses.
    pub fn mail(&self, now: Now) -> api::Mail {
        let holds_back = |&id: &GroupId| self.listed(id).is_ok_and(|it| it.holds_back(&self.cx));
        let listed = self.groups.iter().filter(|it| self.listed(it.id()).is_ok());
        let left_out = listed.flat_map(|it| {
            it.files_left_out(&self.cx)
                .iter()
                .map(|&message| api::FileLeftOut { group: it.id(), message })
        });
        api::Mail {
            files_left_out: left_out.collect(),
            bag: self.post.carrier.as_ref().map(|it| it.view(&self.cx, now.instant)),
            carriers: self.post.visitors.iter().map(|it| it.view(&self.cx, now.instant)).collect(),
            held_back: self.groups().into_iter().filter(holds_back).collect(),
        }
    }

    /// Whether a box or a courier has confirmed that it holds one of this node's messages.
    pub fn is_with_carrier(&mut self, group: GroupId, id: crate::ids::MessageId) -> bool {
        self.post.visitors.iter().filter_map(|it| it.left(group)).any(|left| {
            self.groups.with(&mut self.cx, group, |it, cx| it.has_left_in(cx, left, id))
                == Some(Some(true))
        })
    }

    /// Makes this node a box or a courier; or ends that, and drops all that it carries.
    pub fn set_carrying(&mut self, now: Now, is_carrying: bool) -> Result<(), Error> {
        let (cx, post) = (&mut self.cx, &mut self.post);
        cx.set_time(now);
        if is_carrying && post.carrier.is_none() {
            post.carrier = Some(Carrier::open(cx).ok_or(Error::DiskFull)?);
            post.look_at = Some(cx.now);
            cx.records.put(&carrying_key(), &());
        } else if let Some(mut carrier) = post.carrier.take_if(|_| !is_carrying) {
            carrier.bag.drop_older(&mut cx.records, 0);
            cx.records.delete(&carrying_key());
            cx.records.put(&ended_key(), &());
            cx.records.sync_soon();
        }
        Ok(())
    }

    /// Makes it one, unless this disk knows that its user has ended that.
    pub fn resume_carrying(&mut self, now: Now) -> Result<(), Error> {
        if self.cx.records.has(&ended_key()) { Ok(()) } else { self.set_carrying(now, true) }
    }

    /// Has this node leave its mail with the owner of this card, and fetch it there.
    pub fn use_carrier(&mut self, now: Now, card: &str) -> Result<PersonId, Error> {
        self.take_carrier(now, card, true)
    }

    /// The same for one that the device has come upon, as a phone does at a gate. It gives way to later ones.
    pub fn meet_carrier(&mut self, now: Now, card: &str) -> Result<(), Error> {
        let person = Card::from_text(card)?.profile.person;
        if !self.consent.blocked().contains(&person) && !self.cx.organisation.is_revoked(person) {
            self.take_carrier(now, card, false)?;
            // The line was down, perhaps for a sleep that its clock has missed, and a request may be lost.
            self.post
                .visitors
                .iter_mut()
                .filter(|it| it.person() == person)
                .for_each(Visitor::on_woken);
        }
        Ok(())
    }

    fn take_carrier(&mut self, now: Now, card: &str, is_named: bool) -> Result<PersonId, Error> {
        self.cx.set_time(now);
        let card = Card::from_text(card)?;
        (card.profile.person != self.cx.me).then_some(()).ok_or(Error::OwnCarrier)?;
        self.post.meet(&mut self.cx, Acquaintance { profile: card.profile.clone(), is_named })?;
        self.cx.emit(Output::Card(&card));
        Ok(card.profile.person)
    }

    /// Ends that. A colleague who carries mail is used again when they next offer to, unless they are blocked.
    pub fn forget_carrier(&mut self, person: PersonId) {
        self.post.visitors.retain(|it| it.person() != person);
        self.post.save(&mut self.cx);
    }

    /// Visits every carrier now, for every group, whoever else sees to its mail.
    pub fn visit_carriers(&mut self, now: Now) {
        self.cx.set_time(now);
        self.post.visitors.iter_mut().for_each(Visitor::insist);
        self.post.look_at = self.post.look_at.map(|_| self.cx.now);
    }

    pub(super) fn tick_mail(&mut self) {
        let Node { cx, groups, consent, post, .. } = self;
        if post.deadline().is_none_or(|at| cx.now < at) {
            return;
        }
        let Post { carrier, visitors, invitations, look_at } = post;
        if look_at.is_some_and(|at| cx.now - at >= tuning::MAIL_SLEEP) {
            visitors.iter_mut().for_each(Visitor::on_woken);
        }
        carrier.iter_mut().for_each(|it| it.poll(cx));
        let (was_waiting, desk) =
            (cx.awaits_mail(), &mut Desk { cx, groups, consent, invitations });
        visitors.iter_mut().for_each(|it| it.poll(desk));

        *look_at = (carrier.is_some() || !visitors.is_empty()).then(|| cx.now + tuning::MAIL_LOOK);
        cx.mail_unread_from = match visitors.iter().any(|it| it.is_awaited(cx.now)) {
            true => Some(cx.now),
            false => look_at.filter(|_| !visitors.is_empty()).map(|at| at + tuning::MAIL_SLEEP),
        };
        if was_waiting && !cx.awaits_mail() {
            groups.settle_all(cx);
        }
        if visitors.extract_if(.., |it| it.has_given_up()).count() > 0 {
            post.save(cx);
        }
    }

    pub(super) fn on_mail(&mut self, peer: PersonId, talk: MailTalk) {
        let Node { cx, groups, consent, post, .. } = self;
        let is_colleague = |cx: &Context, profile: Option<&Signed<Profile>>| {
            groups.is_colleague(cx, peer)
                || profile.is_some_and(|it| it.person == peer && cx.verified(it).is_some())
        };
        match talk {
            _ if cx.organisation.is_revoked(peer) => {}
            MailTalk::Offer(profile) => {
                let is_known = post.visitors.iter().any(|it| it.person() == peer);
                let is_welcome =
                    || is_colleague(cx, Some(&profile)) && !consent.blocked().contains(&peer);
                if (is_known || is_welcome()) && profile.person == peer && profile.is_sound() {
                    _ = post.meet(cx, Acquaintance { profile: *profile, is_named: false });
                }
            }
            MailTalk::Ask(id, errand) if cx.view().has_room(Demand::Unseated) => {
                // The two may share no group, and so never say hello.
                organisation::on_hello(cx, peer);
                let serve = |it: &mut Carrier| it.serve(cx, peer, (id, errand), is_colleague);
                if let Some(reply) = post.carrier.as_mut().map_or(Some(Reply::Closed), serve) {
                    say(cx, peer, MailTalk::Answer(id, reply));
                }
            }
            MailTalk::Ask(..) => {}
            MailTalk::Answer(id, reply) => {
                if let Some(visitor) = post.visitors.iter_mut().find(|it| it.person() == peer) {
                    organisation::on_hello(cx, peer);
                    visitor.on_answer(cx.now, id, &reply);
                }
            }
        }
    }
}

/// Bundles go behind all that is live.
fn say(cx: &mut Context, peer: PersonId, talk: MailTalk) {
    let class = match &talk {
        MailTalk::Ask(_, Errand::Put(_)) | MailTalk::Answer(_, Reply::Pieces(_)) => Class::Bulk,
        _ => Class::Backlog,
    };
    cx.emit(Output::SayNow(peer, class, &Frame::Mail(talk)));
}

fn carriers_key() -> Key {
    Key::own(Table::Mail).and("carriers")
}

fn ended_key() -> Key {
    Key::own(Table::Mail).and("ended")
}

fn carrying_key() -> Key {
    Key::own(Table::Mail).and("carrying")
}
