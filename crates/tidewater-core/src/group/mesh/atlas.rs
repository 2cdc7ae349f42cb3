//! The map on disk. Many who start together would otherwise all talk across the thin links, and survey
//! through the jam that that makes. It is only a hint, so nothing waits for its sync.

use crate::{
    context::Context,
    epochs::header::EpochTag,
    group::common::Common,
    records::{Key, Table},
    wire::Claim,
};

/// Loads the map after a start, and later stores it whenever it or the head has changed.
pub fn poll(cx: &mut Context, Common { id, keys, mesh, .. }: &mut Common) {
    let Some(head) = keys.head.epoch() else { return };
    let (state, key) =
        ((head.tag(), mesh.places.digest()), || Key::of(Table::Told, *id).and("map"));
    let stored = mesh.stored.replace(state);
    if stored.is_none()
        && let Some((tag, claims)) = cx.records.get::<(EpochTag, Vec<Claim>)>(&key())
        && let Some(known) = keys.keyring.get(&cx.records, cx.now, tag)
    {
        mesh.on_claims(cx, &known.epoch.roster, &claims);
    } else if stored != Some(state) && state.1.serials > 0 {
        cx.records.put(&key(), &(head.tag(), mesh.places.claims(&head.roster)));
    }
}
