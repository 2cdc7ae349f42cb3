//! A key to go on writing with, between a change of members and the commit that carries it out.
//!
//! A removal shuts the send gate, and a sender's own guests must be able to read it. The commit
//! usually comes right behind, but after a heal or in a storm that takes seconds. So a sender who
//! has waited a moment makes a *stopgap*: a signed header for everyone who has a seat, with a random
//! read key. Nobody enters it, claims it or commits on it, and MLS knows nothing of it. It passes
//! the same gate as any epoch, and its key leaves by the same door as that of a removal's commit.

use std::sync::Arc;

use rand::RngExt;

use super::common::Common;
use crate::{
    api::{self, Happening},
    context::{Cargo, Context},
    epochs::{
        Keys,
        header::{Header, Proof},
        keyring::Known,
        roster::{Roster, RosterCode},
    },
    identity::Signed,
    ids::PersonId,
    messages::gate,
    mls::ReadKey,
    tuning,
    wire::Item,
};

/// A stopgap that this node may seal under, whoever made it. It is only its author's word, so it
/// must leave out no member, and none of the `guests`.
pub fn find(cx: &Context, keys: &Keys, guests: &[PersonId]) -> Option<Known> {
    let guests = guests.iter().filter(|&&guest| keys.book.seats().stands(guest));
    let readers: Vec<_> = keys.members().iter().chain(guests).copied().collect();
    let is_fit = |known: &&Known| {
        known.epoch.header.is_stopgap()
            && known.learned_at.is_some_and(|at| cx.now - at < tuning::STOPGAP_LIFE)
            && known.own_key().is_some()
            && gate::is_open(&keys.book, &known.epoch, cx.me)
            && readers.iter().all(|&reader| known.epoch.roster.lists(reader))
    };
    // The first that came has had the longest to spread.
    keys.keyring.all_recent().filter(is_fit).min_by_key(|known| known.learned_at).cloned()
}

/// Makes a stopgap, and tells its readers.
///
/// A node that is in no epoch may have had its ledger from anyone. So, as for sealing under the
/// winner, it must first know all that the winner's author did.
pub fn make(cx: &mut Context, common: &mut Common) -> Option<()> {
    let Common { id, keys, spread, chase, .. } = common;
    let target = chase.claims.target(keys).and_then(|target| keys.keyring.recent(target));
    let target = target.map(|known| known.epoch.clone());
    let understood = target.as_ref().filter(|epoch| keys.book.holds_all(&epoch.header.ledger));
    let base = keys.branch.head().map(|head| &head.epoch).or(understood)?.clone();
    let roster = Roster::new(keys.book.seats().standing().to_vec());
    let key = ReadKey::from(cx.rng.random::<[u8; 32]>());
    let header = Header {
        group: *id,
        height: base.id.height + 1,
        parent: Some(base.id.hash),
        author: cx.me,
        ledger: keys.book.heads(),
        context: Default::default(),
        roster: roster.hash(),
        key: key.fingerprint(),
        commit: None,
        welcome: None,
        welcomed: Default::default(),
    };
    // After a heal, the winner's roster is the one that both sides have.
    let code = RosterCode::new(&roster, Some(&target.unwrap_or(base).roster));
    let proof = Proof { header: Signed::new(&cx.identity, header), roster: code, key: Some(key) };
    let known = keys.keyring.learn(&cx.records, cx.now, &keys.book, &proof)?;
    tracing::debug!(epoch = ?known.epoch.tag(), "made a stopgap");
    let notice = Arc::new(Item::Notice(proof.header, proof.roster));
    spread.broadcast(cx, &keys.book, [Cargo::new(notice, roster, Some(known))]);
    Some(())
}

/// Tells the client who can read under a stopgap, which no entry into an epoch will.
pub fn announce(cx: &mut Context, Known { epoch, .. }: &Known) {
    let Header { group, author, key: key_fingerprint, .. } = *epoch.header;
    let stopgap =
        api::Stopgap { id: epoch.id, author, key_fingerprint, roster: epoch.roster.to_vec() };
    cx.records.emit(group, Happening::Stopgap(stopgap));
}
