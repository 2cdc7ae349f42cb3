//! Passing by a relay or a head who acknowledges its duties, and does not do them.
//!
//! Only a reader can tell, by having to fetch what should have been pushed. It can't tell who on the way
//! is at fault, so it counts a strike against each. After a few it tells the group, and those are *bad relays*
//! for a while: they come last in line for any duty, and are still sent everything. So a false word costs a
//! few handshakes, and whoever accuses everyone gets no more than its share. See journal/network-hostile.md.

use std::collections::BTreeMap;

use rand::RngExt;

use super::{Mesh, link, places::Place, relays, seconds, spreading};
use crate::{
    codec,
    context::Context,
    epochs::header::{Epoch, EpochTag},
    group::{
        common::Common,
        pushes::{self, Taken},
    },
    ids::PersonId,
    messages::twins,
    positions::Positions,
    seam::{Class, Need, Parcel},
    time::Instant,
    tuning,
    wire::Item,
};

/// Whom one node bad relays in one group.
#[derive(Default)]
pub struct BadRelays {
    /// With when each became one.
    people: BTreeMap<PersonId, Instant>,
    /// This node's own strikes against each member, and when the last was.
    strikes: BTreeMap<PersonId, (u8, Instant)>,
}

impl BadRelays {
    pub fn has(&self, cx: &Context, person: PersonId) -> bool {
        self.people.get(&person).is_some_and(|&at| cx.now - at < tuning::FRESH_NEWS)
    }

    /// Sorts the bad relays behind all others, in an order of this node's own.
    pub fn rank(&self, cx: &Context, person: PersonId) -> Option<u64> {
        self.has(cx, person).then(|| cx.me.affinity(person))
    }

    /// A copy has come after all, so the push is only slow.
    pub fn on_late(&mut self) {
        self.strikes.clear();
    }

    /// Takes in a word about an epoch's roster, and says whether it was news.
    fn heed(&mut self, cx: &Context, epoch: &Epoch, said: &Positions) -> bool {
        self.people.retain(|_, at| cx.now - *at < tuning::FRESH_NEWS);
        let before = self.people.len();
        for at in said.within(epoch.roster.len()) {
            self.people.entry(epoch.roster[usize::from(at)]).or_insert(cx.now);
        }
        self.people.len() > before
    }
}

/// These messages have had to be fetched from a peer. The last stands for them all.
pub fn on_fetched(
    cx: &mut Context,
    common: &mut Common,
    from: PersonId,
    messages: &[twins::Place],
) {
    let author = |&(tag, at, _): &twins::Place| {
        common.keys.keyring.recent(tag)?.epoch.roster.get(usize::from(at)).copied()
    };
    let Some(author) = messages.last().and_then(author) else { return };
    let (now, mesh) = (cx.now, &mut common.mesh);
    let is_counted = mesh.bad_relays.strikes.values().any(|it| now - it.1 < tuning::STRIKES.1);
    let is_excused = mesh.pulse.was_troubled(now)
        || !link::is_calm(cx, from)
        || link::is_lossy(cx)
        || mesh.ring.is_lonely
        || mesh.pulse.lateness(now) > tuning::SETTLING / 4;
    is_excused.then(|| mesh.bad_relays.strikes.clear());
    let Some(head) = common.keys.head.epoch().filter(|_| !is_counted && !is_excused) else {
        return;
    };
    // Whoever has it at home has been pushed it, or has struck those abroad itself.
    let mut way = match mesh.places.are_together(cx.me, from) {
        true => suppliers(cx, mesh, author, cx.me),
        false => entries(cx, mesh, author),
    };
    way.retain(|&it| it != cx.me && it != author && !mesh.bad_relays.has(cx, it));
    mesh.bad_relays.strikes.retain(|_, it| now - it.1 < tuning::FRESH_NEWS);
    way.retain(|&person| {
        let strikes = mesh.bad_relays.strikes.entry(person).or_default();
        *strikes = (strikes.0.saturating_add(1), now);
        strikes.0 >= tuning::STRIKES.0
    });
    // A whole range finds out together, and one word is enough.
    if !way.is_empty()
        && (seconds::is_deputy(cx, mesh, cx.me) || cx.rng.random_ratio(1, tuning::FEW as u32))
    {
        tracing::debug!(?way, "shirkers");
        let said = Vec::from_iter(way.iter().filter_map(|&it| head.roster.position(it)));
        let said = Positions::new(&said);
        if mesh.bad_relays.heed(cx, head, &said) {
            let parcel = parcel(cx.me, head, said);
            spreading::publish(cx, common, parcel, Vec::new());
        }
    }
}

/// Takes in another member's word.
pub fn on_word(
    cx: &Context,
    common: &mut Common,
    from: PersonId,
    (tag, said): (EpochTag, &Positions),
) -> Result<Taken, Need> {
    let epoch = pushes::epoch_of(&common.keys, tag)?;
    let said = Positions::new(&Vec::from_iter(said.within(epoch.roster.len())));
    Ok(common.seats(from).then(|| {
        let is_new = common.mesh.bad_relays.heed(cx, &epoch, &said);
        (parcel(from, &epoch, said), is_new)
    }))
}

fn parcel(author: PersonId, epoch: &Epoch, said: Positions) -> Parcel {
    Parcel {
        id: codec::hash("shirkers", &(epoch.tag(), &said)),
        author,
        bytes: codec::encode(&said).len(),
        item: Item::BadRelays(epoch.tag(), said),
        class: Class::Live,
        roster: epoch.roster.clone(),
    }
}

/// Those in a reader's place through whom an author's items probably come to it.
pub fn suppliers(cx: &Context, mesh: &Mesh, author: PersonId, reader: PersonId) -> Vec<PersonId> {
    let Mesh { places, ring, .. } = mesh;
    let (home, range_of) = (places.around(reader), |it| places.seat(it).map(|it| it.0));
    let is_beside = |&it: &PersonId| range_of(it) == range_of(reader) && !ring.is_absent(cx, it);
    let count = if link::has_own_air(cx) { tuning::RANGE } else { relays::count(cx, mesh, author) };
    let relay = relays::choose(cx, mesh, (author, count), home.iter().copied().filter(is_beside));
    let entry = places.of(reader).filter(|_| places.count() > 1).and_then(|it| entry(cx, mesh, it));
    let relay = relay.filter(|_| home.len() > tuning::FEW + 1 && relay != entry);
    relay.into_iter().chain(entry).collect()
}

/// Those who carry them from the author's place to this node's.
fn entries(cx: &Context, mesh @ Mesh { places, .. }: &Mesh, author: PersonId) -> Vec<PersonId> {
    let next = |&at: &Place| {
        let home = places.of(cx.me).filter(|&it| it != at)?;
        places.trunks().map_or(Some(home), |it| it.towards(at, home, |_| true))
    };
    std::iter::successors(places.of(author), next).filter_map(|it| entry(cx, mesh, it)).collect()
}

/// Who is given the items for a place.
fn entry(cx: &Context, mesh: &Mesh, place: Place) -> Option<PersonId> {
    let is_fit = |&it: &PersonId| !mesh.ring.is_absent(cx, it) && !mesh.bad_relays.has(cx, it);
    mesh.places.members(place).iter().copied().find(is_fit)
}
