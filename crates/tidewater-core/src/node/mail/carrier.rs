//! This node as a box or a courier. It serves anyone, since it can't tell members from others.
//!
//! An old disk may have forgotten a revocation. So the keys, messages and files that it had are [withheld](Withheld)
//! from whoever may be a colleague, until another is heard. All else goes on: a visitor needs the removals before it writes.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use super::say;
use crate::{
    api,
    codec::{self, Bytes},
    context::Context,
    group::mail::is_on_subnet_of,
    identity::{CardTag, Profile, Signed},
    ids::PersonId,
    mail::{
        bag::{Bag, Origin, Refusal, Share},
        bundle::{Contents, Label, MAX_BUNDLE_BYTES},
        talk::{Errand, Listing, MailTalk, Order, Piece, Reply, Span},
    },
    records::{Key, Table},
    seam::{Demand, View},
    time::{Instant, Now},
    tuning,
};

pub struct Carrier {
    pub bag: Bag,
    /// The bundles that are half handed in, with whether their user is a stranger. The stalest is first.
    partial: Vec<(PersonId, bool, Vec<u8>)>,
    /// When each has lately been told that this node carries mail, and how long until that is repeated.
    offered_at: BTreeMap<PersonId, (Instant, Duration)>,
    /// What came of the last piece of each of the latest users, by its request, since that may be repeated.
    taken: VecDeque<((PersonId, u32), Reply)>,
    round_at: Instant,
    used_at: Option<Instant>,
}

/// What one user is neither shown nor given.
#[derive(Clone, Copy)]
struct Withheld {
    /// The last bundle that the old disk had.
    last: Order,
    /// Whether the user is known for a colleague. Anyone else gets what strangers have left, but may be a thief who keeps quiet.
    is_all: bool,
}

impl Withheld {
    fn has(self, bag: &Bag, which: (Label, Order)) -> bool {
        which.1 <= self.last
            && (self.is_all || !bag.is_strangers(which))
            && bag.cover(which).is_some_and(|it| it.contents() != Contents::News)
    }

    /// A part of the bag passes for another disk's, so that the user reads from the start when it is shown more.
    fn card(self, own: CardTag) -> CardTag {
        codec::hash("part of a bag", &(own, self.is_all))
    }
}

impl Carrier {
    pub fn open(cx: &Context) -> Option<Carrier> {
        let (partial, offered_at, taken, round_at, used_at) = Default::default();
        Some(Carrier {
            bag: Bag::open(&cx.records)?,
            partial,
            offered_at,
            taken,
            round_at,
            used_at,
        })
    }

    pub fn view(&self, cx: &Context, now: Instant) -> api::Bag {
        api::Bag {
            bundles: self.bag.count() as u64,
            bytes: self.bag.bytes(),
            cap_bytes: tuning::BAG_BYTES,
            used_s_ago: self.used_at.map(|at| (now - at).as_secs()),
            is_withholding: cx.recall.doubts_someone(),
        }
    }

    /// A bundle and its age in seconds, unless it is withheld. Anyone may come to read a stick.
    pub fn for_stick(&self, cx: &mut Context, which: (Label, Order)) -> Option<(Vec<u8>, u32)> {
        let last = self.review_loss(cx).filter(|_| cx.recall.doubts_someone());
        if last.is_some_and(|last| Withheld { last, is_all: true }.has(&self.bag, which)) {
            return None;
        }
        let bundle = self.bag.get(&cx.organisation, which, 0, MAX_BUNDLE_BYTES)?;
        Some((bundle, self.bag.age_s(which.0, which.1, cx.records.ran())?))
    }

    /// Drops what is too old, and offers itself on its own subnet. Mail is not for crossing thin links.
    pub fn poll(&mut self, cx: &mut Context) {
        self.review_loss(cx);
        self.offered_at.retain(|&person, (at, pause)| {
            // It may have been lost, and a courier does not stay for long.
            if cx.now - *at >= tuning::MAIL_LOOK && cx.view().heard_at(person) < Some(*at) {
                *pause = tuning::CARRIER_SILENCE;
            }
            cx.now - *at < *pause
        });
        if cx.now < self.round_at {
            return;
        }
        self.round_at = cx.now + tuning::CARRIER_SILENCE;
        self.bag.drop_older(&mut cx.records, tuning::BUNDLE_LIFE_S);
        let net = cx.view();
        let is_heard =
            |it| net.heard_at(it).is_some_and(|at| cx.now - at < tuning::CARRIER_PATIENCE);
        self.partial.retain(|it| is_heard(it.0));
        let near =
            Vec::from_iter(net.in_reach().filter(|&it| is_on_subnet_of(cx, it, cx.own.profile())));
        near.into_iter().for_each(|person| self.offer(cx, person));
    }

    pub fn offer(&mut self, cx: &mut Context, person: PersonId) {
        let has_room =
            self.offered_at.len() < tuning::MOST_OFFERS && cx.view().has_room(Demand::Unseated);
        if has_room && !self.offered_at.contains_key(&person) {
            self.offered_at.insert(person, (cx.now, tuning::VISIT_INTERVAL));
            say(cx, person, MailTalk::Offer(Box::new(cx.own.profile().clone())));
        }
    }

    pub fn serve(
        &mut self,
        cx: &mut Context,
        user: PersonId,
        (id, errand): (u32, Errand),
        is_colleague: impl Fn(&Context, Option<&Signed<Profile>>) -> bool,
    ) -> Option<Reply> {
        let last = self.review_loss(cx).filter(|_| cx.recall.doubts(user));
        let is_all = cx.recall.knows(user) || self.bag.knows(user);
        let withheld = last.map(|last| Withheld { last, is_all });
        let is_withheld = |span: &Span| withheld.is_some_and(|it| it.has(&self.bag, span.of));
        Some(match errand {
            // It goes by an earlier listing. If it were told that they are gone, it might never ask again.
            Errand::Get(spans) if spans.iter().any(is_withheld) => return None,
            Errand::List(labels) => Reply::Listings(self.list(cx, (user, withheld), &labels)),
            Errand::Get(..) if !cx.view().has_room(Demand::Pieces(user)) => Reply::Busy,
            Errand::Get(spans) => {
                self.used_at = Some(cx.now);
                Reply::Pieces(self.get(cx, &spans))
            }
            Errand::Put(piece) => {
                if let Some((_, reply)) = self.taken.iter().find(|it| it.0 == (user, id)) {
                    return Some(reply.clone());
                }
                self.used_at = Some(cx.now);
                let is_stranger = !is_colleague(cx, piece.profile.as_deref());
                let reply = self.take(cx, (user, is_stranger), &piece);
                self.taken.retain(|it| it.0.0 != user);
                self.taken.truncate(tuning::MOST_OFFERS);
                self.taken.push_front(((user, id), reply.clone()));
                reply
            }
        })
    }

    /// While a lost disk is unsettled, gives the last bundle from before it. A box may have no group to look into that.
    fn review_loss(&self, cx: &mut Context) -> Option<Order> {
        let (loss, key) = (cx.review_recall()?, Key::own(Table::Mail).and("old disk"));
        let noted = cx.records.get::<(CardTag, Order)>(&key).filter(|it| it.0 == loss);
        if noted.is_none() {
            cx.records.put(&key, &(loss, self.bag.last()));
        }
        Some(noted.map_or(self.bag.last(), |it| it.1))
    }

    /// A page in all.
    fn list(
        &self,
        cx: &Context,
        (user, withheld): (PersonId, Option<Withheld>),
        labels: &[(Label, Order)],
    ) -> Vec<Listing> {
        let (mut listings, mut bytes) = (Vec::new(), 0);
        for &(label, after) in labels.iter().take(tuning::MOST_ASKED) {
            let fits = |it: &_| {
                bytes += codec::encode(it).len().max(tuning::LEAST_LISTED_PRICE);
                bytes <= tuning::PAGE_BYTES
            };
            let is_shown = |order| withheld.is_none_or(|it| !it.has(&self.bag, (label, order)));
            let shown = self.bag.list(label, after).filter(|it| is_shown(it.0));
            let (bundles, own) = (shown.take_while(fits).collect(), cx.own.profile().card);
            let (card, last) = (withheld.map_or(own, |it| it.card(own)), self.bag.last());
            let (yours, is_whole) = (self.bag.standing(user, label), bytes <= tuning::PAGE_BYTES);
            let your_first = self.bag.first_of(user, label);
            let listing = Listing { card, last, yours, your_first, bundles, is_whole };
            listings.extend((is_whole || !listing.bundles.is_empty()).then_some(listing));
            if !is_whole {
                break;
            }
        }
        listings
    }

    /// A piece's length in all.
    fn get(&self, cx: &Context, spans: &[Span]) -> Vec<Bytes> {
        let mut room = tuning::MAIL_PIECE_BYTES;
        let read = |&Span { of, offset, bytes }: &Span| {
            room = room.checked_sub(bytes as usize).filter(|_| bytes > 0)?;
            let piece = self.bag.get(&cx.organisation, of, offset as usize, bytes as usize);
            Some(piece.unwrap_or_default().into())
        };
        spans.iter().take(tuning::MOST_ASKED).map_while(read).collect()
    }

    /// Takes a piece.
    fn take(
        &mut self,
        cx: &mut Context,
        (user, is_stranger): (PersonId, bool),
        piece: &Piece,
    ) -> Reply {
        let so_far = self.partial.extract_if(.., |it| it.0 == user).next();
        let mut bundle = so_far.filter(|_| piece.offset > 0).map(|it| it.2).unwrap_or_default();
        if bundle.len() != piece.offset as usize {
            return Reply::Lost;
        } else if bundle.len() + piece.bytes.len() > MAX_BUNDLE_BYTES {
            return Reply::Refused;
        }
        bundle.extend_from_slice(&piece.bytes);
        if piece.is_last {
            let share = if is_stranger { Share::Stranger } else { Share::Colleague };
            let origin =
                Origin { user, share, is_standing: piece.is_standing, has_files: piece.has_files };
            let now = Now { instant: cx.now, unix_s: cx.unix_s };
            return match self.bag.put(&mut cx.records, now, origin, (&bundle, 0)) {
                // The first answer may have gone with a restart.
                Ok((_, order)) | Err(Refusal::Held(order)) => Reply::Taken(Some(order)),
                Err(Refusal::Needless | Refusal::NoRoom) => Reply::Refused,
            };
        }
        self.partial.push((user, is_stranger, bundle));
        let price = |it: &(_, bool, Vec<u8>)| {
            usize::from(it.1 == is_stranger) * it.2.len().max(tuning::MAIL_PIECE_BYTES)
        };
        let mut bytes: usize = self.partial.iter().map(price).sum();
        self.partial.retain(|it| {
            let stays = bytes <= tuning::HANDED_IN_BYTES || price(it) == 0;
            bytes -= if stays { 0 } else { price(it) };
            stays
        });
        Reply::Taken(None)
    }
}
