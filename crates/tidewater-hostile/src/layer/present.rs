//! The formats of the old layer.

use std::time::Duration;

use arbitrary::{Result, Unstructured};
use tidewater_core::{
    PersonId, codec,
    epochs::header::EpochTag,
    wire::{Claim, Duty, Label, MeshTalk, Positions, Talk},
};

/// What follows the Noise message of a first opening, and of its answer.
pub const HANDSHAKE_TAIL: &[u8] = &[];
/// How far an intruder's clock follows the caller's in one step.
pub const LONGEST_REST: Duration = Duration::MAX;

/// What a caller says of itself in an opening.
pub fn greeting(caller: PersonId, boot: [u8; 4]) -> Vec<u8> {
    codec::encode(&(caller, boot, 0u64))
}

/// The echo of a knock that is meant for someone else, unless the links of `_me` give that anyway.
pub fn forged_echo(_me: PersonId, _knock: &[u8]) -> Option<Vec<u8>> {
    None
}

/// A claim that gives `members` a label, and keeps them from those who are `missing`.
pub fn claim(label: Label, members: Positions, missing: Positions) -> Claim {
    Claim { label, members, missing }
}

/// All the lists in one.
pub fn lists(claim: &Claim) -> Vec<&Positions> {
    vec![&claim.members, &claim.missing]
}

/// Sets a member to finding out who is there, of these people or of all.
pub fn errand(_: &[PersonId]) -> Talk {
    Talk::Mesh(MeshTalk)
}

/// Fills in the fields of a duty that only this layer has.
pub fn odd_duty(_: &mut Unstructured, duty: Duty) -> Result<Duty> {
    Ok(duty)
}

/// The same for a claim.
pub fn odd_claim(_: &mut Unstructured, claim: Claim) -> Result<Claim> {
    Ok(claim)
}

/// Any talk of the network's own.
pub fn odd_talk(_: &mut Unstructured, people: &[PersonId], _: EpochTag) -> Result<Talk> {
    Ok(errand(people))
}
