//! The network layer's own formats, as attacks write them.

use std::time::Duration;

use arbitrary::{Result, Unstructured};
use tidewater_core::{
    PersonId, SiteLabel, codec,
    epochs::header::EpochTag,
    wire::{Chart, Claim, Duty, Label, MeshTalk, Positions, Talk, Trip, Unheard},
};

use crate::fuzz::nonsense::{edge, few, maybe, positions};

/// What follows the Noise message of a first opening, and of its answer: the number of the copy.
pub const HANDSHAKE_TAIL: &[u8] = &[1];
/// How far an intruder's clock follows the caller's in one step.
/// A frame grows too old to send, and an attack may queue one long before it runs its intruder.
pub const LONGEST_REST: Duration = Duration::from_secs(10);

/// What a caller says of itself in an opening. Its static key has all of its ID but the sign.
pub fn greeting(caller: PersonId, boot: [u8; 4]) -> Vec<u8> {
    codec::encode(&(caller.0[31] >> 7, boot, 0u64))
}

/// The echo of a knock that is meant for someone else.
pub fn forged_echo(me: PersonId, knock: &[u8]) -> Option<Vec<u8>> {
    let [4, a, b, c, x, y, ..] = *knock else { return None };
    let is_own = blake3::keyed_hash(&me.0, &knock[..4]).as_bytes().starts_with(&[x, y]);
    (!is_own).then(|| vec![3, a, b, c])
}

/// A claim that gives `members` a label, and keeps them from those who are `missing`.
pub fn claim(label: Label, members: Positions, missing: Positions) -> Claim {
    Claim { label, members, bands: [missing].into(), is_split: true, ..Claim::default() }
}

/// All the lists in one.
pub fn lists(claim: &Claim) -> Vec<&Positions> {
    claim.bands.iter().chain([&claim.members]).chain(claim.sites.iter().map(|it| &it.1)).collect()
}

/// Sets a member to finding out who is there, of these people or of all.
pub fn errand(people: &[PersonId]) -> Talk {
    Talk::Mesh(MeshTalk::WhoHears(people.to_vec()))
}

/// Fills in the rarer fields of a duty.
pub fn odd_duty(u: &mut Unstructured, duty: Duty) -> Result<Duty> {
    Ok(Duty { is_repeat: u.arbitrary()?, shunned: positions(u)?, ..duty })
}

/// The same for a claim.
pub fn odd_claim(u: &mut Unstructured, claim: Claim) -> Result<Claim> {
    let bands = claim.bands.iter().cloned().chain(few(u, positions)?).collect();
    let (joins, trips) = (maybe(u, |u| Ok(Label(edge(u)?)))?, few(u, |u| u.arbitrary())?);
    let trip = |(to, check, routers, time)| Trip { to, check, routers, time };
    let trips = trips.into_iter().map(trip).collect();
    let sites = few(u, |u| Ok((SiteLabel(u.arbitrary()?), positions(u)?)))?.into();
    let chart = Some(Box::new(Chart { joins, trips }));
    Ok(Claim { bands, chart, sites, is_split: u.arbitrary()?, ..claim })
}

/// Any talk of the network's own.
pub fn odd_talk(u: &mut Unstructured, people: &[PersonId], epoch: EpochTag) -> Result<Talk> {
    if u.arbitrary()? {
        let (id, whom) = (u.arbitrary()?, *u.choose(people)?);
        let list = Unheard { id, epoch, people: positions(u)?, lap_ms: u.arbitrary()? };
        let all = [
            MeshTalk::Unheard(list),
            MeshTalk::Heard(id),
            MeshTalk::Missed(Some(whom)),
            MeshTalk::Found(whom),
            MeshTalk::Rare,
        ];
        return Ok(Talk::Mesh(u.choose(&all)?.clone()));
    }
    Ok(errand(&few(u, |u| u.choose(people).copied())?))
}
