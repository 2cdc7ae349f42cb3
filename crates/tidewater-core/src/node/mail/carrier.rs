//! This node as a box or a courier. It serves anyone, since it can't tell members from others.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use super::say;
use crate::{
    api,
    codec::{self, Bytes},
    context::Context,
    identity::{Profile, Signed},
    ids::{PersonId, Subnet},
    mail::{
        bag::{Bag, Origin, Share},
        bundle::{Label, MAX_BUNDLE_BYTES},
        talk::{Errand, Listing, MailTalk, Order, Piece, Reply, Span},
    },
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

    pub fn view(&self, now: Instant) -> api::Bag {
        let (bundles, bytes) = (self.bag.count(), self.bag.bytes());
        let used_s_ago = self.used_at.map(|at| (now - at).as_secs());
        api::Bag { bundles: bundles as u64, bytes, cap_bytes: tuning::BAG_BYTES, used_s_ago }
    }

    /// Drops what is too old, and offers itself on its own subnet. Mail is not for crossing thin links.
    pub fn poll(&mut self, cx: &mut Context) {
        // A box may have no group to do that.
        cx.review_recall();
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
        let (net, own) = (cx.view(), &cx.own.profile().whereabouts.addresses);
        let is_heard =
            |it| net.heard_at(it).is_some_and(|at| cx.now - at < tuning::CARRIER_PATIENCE);
        self.partial.retain(|it| is_heard(it.0));
        let is_home = |address| own.iter().any(|&it| Subnet::of(it) == Subnet::of(address));
        let near =
            Vec::from_iter(net.in_reach().filter(|&it| net.listed_at(it).is_some_and(is_home)));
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
        cx.review_recall();
        Some(match errand {
            // `Busy` would have a lone visitor wait here for good, and send nothing meanwhile.
            Errand::Get(..) if cx.recall.doubts(user) => return None,
            Errand::List(labels) => Reply::Listings(self.list(cx, user, &labels)),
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
                let reply =
                    self.take(cx, (user, is_stranger), &piece).map_or(Reply::Refused, Reply::Taken);
                self.taken.retain(|it| it.0.0 != user);
                self.taken.truncate(tuning::MOST_OFFERS);
                self.taken.push_front(((user, id), reply.clone()));
                reply
            }
        })
    }

    /// A page in all.
    fn list(&self, cx: &Context, user: PersonId, labels: &[(Label, Order)]) -> Vec<Listing> {
        let (mut listings, mut bytes) = (Vec::new(), 0);
        for &(label, after) in labels.iter().take(tuning::MOST_ASKED) {
            let fits = |it: &_| {
                bytes += codec::encode(it).len().max(tuning::LEAST_LISTED_PRICE);
                bytes <= tuning::PAGE_BYTES
            };
            let bundles = self.bag.list(label, after).take_while(fits).collect();
            let (card, last) = (cx.own.profile().card, self.bag.last());
            let (yours, is_whole) = (self.bag.standing(user, label), bytes <= tuning::PAGE_BYTES);
            let listing = Listing { card, last, yours, bundles, is_whole };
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

    /// Takes a piece, and gives the bundle's number if that was the last.
    fn take(
        &mut self,
        cx: &mut Context,
        (user, is_stranger): (PersonId, bool),
        piece: &Piece,
    ) -> Option<Option<Order>> {
        let so_far = self.partial.extract_if(.., |it| it.0 == user).next();
        let mut bundle = so_far.filter(|_| piece.offset > 0).map(|it| it.2).unwrap_or_default();
        (bundle.len() == piece.offset as usize).then_some(())?;
        (bundle.len() + piece.bytes.len() <= MAX_BUNDLE_BYTES).then_some(())?;
        bundle.extend_from_slice(&piece.bytes);
        if piece.is_last {
            let share = if is_stranger { Share::Stranger } else { Share::Colleague };
            let origin =
                Origin { user, share, is_standing: piece.is_standing, has_files: piece.has_files };
            let now = Now { instant: cx.now, unix_s: cx.unix_s };
            return self
                .bag
                .put(&mut cx.records, now, origin, (&bundle, 0))
                .ok()
                .map(|it| Some(it.1));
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
        Some(None)
    }
}
