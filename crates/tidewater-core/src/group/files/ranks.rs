//! Who may have a file, who keeps it, and whom to ask for it. Nothing here is stored or agreed.
//!
//! A file's readers are *ranked* by a hash of it and them. Two members may differ on who is a reader,
//! but never on which of two comes first.

use std::collections::VecDeque;

use super::handovers;
use crate::{
    codec,
    context::Context,
    epochs::roster::Roster,
    files::{catalogue::Entry, vault},
    group::common::Common,
    ids::{FileId, PersonId},
    messages::{Origin, twins::Place},
    room::ConsentLevel,
    seam::{GroupView, Reach, View},
    tuning,
};

/// Someone to ask for pieces.
#[derive(Clone, Copy)]
pub struct Source {
    pub peer: PersonId,
    pub role: Role,
    /// Whether it is in this node's place.
    pub is_near: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    /// It is asked only for what it has.
    Holder,
    /// It is before this node in their place, and so fetches what it lacks.
    Elder,
    /// The same, but if it is busy then the next source gets the file from it anyway.
    FormerKey,
}

/// The members who are cleared and may read a file, by rank.
pub fn readers(cx: &Context, common: &Common, entry: &Entry) -> Vec<PersonId> {
    readers_of(cx, common, entry.label.id(), &Vec::from_iter(rosters(cx, common, entry)))
}

/// The same, if it is for the epochs with these rosters.
pub fn readers_of(cx: &Context, common: &Common, id: FileId, rosters: &[Roster]) -> Vec<PersonId> {
    let mut readers = common.keys.book.seats().standing().to_vec();
    readers.retain(|&person| {
        rosters.iter().any(|it| common.keys.keyring.is_reader(it, person))
            && common.clears(person)
            && !common.is_revoked(cx, person)
    });
    readers.sort_by_cached_key(|&person| lot(id, person));
    readers
}

/// The same in the order in which they keep it. Those who were handed it come first, since they will want it.
pub fn keepers(cx: &Context, common: &Common, entry: &Entry) -> Vec<PersonId> {
    let mut readers = readers(cx, common, entry);
    if !entry.has_own_message() {
        let to = places(entry).filter_map(|it| handovers::recipients(&cx.records, common.id, it));
        let to = Vec::from_iter(to.flatten());
        readers.sort_by_key(|it| !to.contains(it));
    }
    readers
}

/// Those to whom it may have been handed over, by rank.
fn reliefs(cx: &Context, entry: &Entry) -> Vec<PersonId> {
    let mut all = Vec::from_iter(handovers::of(cx, entry).into_iter().flat_map(|it| it.to));
    all.sort_by_cached_key(|&person| lot(entry.label.id(), person));
    all.dedup();
    all
}

/// What a person is ranked by.
pub fn lot(id: FileId, person: PersonId) -> [u8; 16] {
    codec::hash("file rank", &(id, person))
}

/// Whether a peer may be given its ciphertext, or told anything of it. Nobody may while its message is a draft.
pub fn is_served(cx: &Context, common: &Common, entry: &Entry, peer: PersonId) -> bool {
    let may_read = |it: Roster| common.clears(peer) || common.keys.keyring.is_reader(&it, peer);
    let mut rosters = entry.origins().filter_map(|it| roster(cx, common, it.place()?));
    !common.is_revoked(cx, peer)
        && (rosters.any(may_read) || common.knows(peer) && reliefs(cx, entry).contains(&peer))
}

/// Whether this node fetches it without its user's word: for a group that is no request, and a
/// message that is not marked as after a removal.
pub fn is_welcome(cx: &Context, common: &Common, entry: &Entry) -> bool {
    let Common { keys, mail, .. } = common;
    let is_unmarked = |origin| {
        let (sender, place) = match origin {
            Origin::Draft(_) => return None,
            Origin::Shelf(place) => (entry.label.sender, place),
            Origin::Quoted(place) => {
                (*roster(cx, common, place)?.get(usize::from(place.1))?, place)
            }
        };
        mail.is_marked(&cx.records, keys, sender, place).map(|is_marked| !is_marked)
    };
    common.quota.consent_level() != ConsentLevel::Request
        && !common.is_dismissed
        && common.clears(cx.me)
        && grounds(entry).any(|it| is_unmarked(it) == Some(true))
}

/// Whom to ask, in order, in a search after so many `failures`. `tip` has seemed to hold it.
///
/// The readers in a place form a tree, whose root is the sender or else the first by rank. Each asks
/// only those before it to fetch. So only the root fetches from outside, and nobody waits in a circle.
pub fn sources(
    cx: &Context,
    common: &Common,
    entry: &Entry,
    (tip, failures): (Option<PersonId>, u32),
) -> VecDeque<Source> {
    let (sender, mut readers) = (entry.label.sender, readers(cx, common, entry));
    readers.sort_by_key(|&it| it != sender);
    let together = |one, other| common.mesh.are_together(one, other);
    let near = Vec::from_iter(readers.iter().copied().filter(|&it| together(cx.me, it)));
    let at = near.iter().position(|&it| it == cx.me).unwrap_or(0);
    let parent = |&at: &usize| Some(at.checked_sub(1)? / tuning::FILE_FAN_OUT);
    let line = Vec::from_iter(std::iter::successors(parent(&at), parent).map(|at| near[at]));
    // All fetch a small file. A large one should pass through as few as can serve it.
    let (father, former_keys) = line.split_at(line.len().min(1));
    let former_keys = former_keys.iter().rev().filter(|_| !vault::is_small(&entry.label));

    let mut sources = VecDeque::<Source>::new();
    let mut add = |role, people: &mut dyn Iterator<Item = &PersonId>| {
        let is_new = |&&peer: &&PersonId| {
            peer != cx.me
                && cx.view().reach(peer) != Reach::Down
                && sources.iter().all(|it| it.peer != peer)
        };
        let people = Vec::from_iter(people.filter(is_new).take(tuning::SOURCES_TRIED));
        sources.extend(people.into_iter().map(|&peer| Source {
            peer,
            role,
            is_near: together(cx.me, peer),
        }));
    };
    add(Role::Holder, &mut tip.iter().filter(|&&it| together(cx.me, it)));
    add(Role::FormerKey, &mut { former_keys });
    add(Role::Elder, &mut father.iter());
    add(Role::Elder, &mut near[..at].iter());
    add(Role::Holder, &mut near.iter());
    add(Role::Holder, &mut tip.iter());
    add(Role::Holder, &mut [sender].iter().filter(|&&it| !common.is_revoked(cx, it)));
    add(Role::Holder, &mut readers.iter());
    add(Role::Holder, &mut readers.iter().filter(|&&it| together(sender, it)));
    let mut reliefs = if failures > 0 { reliefs(cx, entry) } else { Vec::new() };
    reliefs.retain(|&it| !common.is_revoked(cx, it));
    add(Role::Holder, &mut reliefs.iter());
    // Any reader may have the last copy, and so may one who has left.
    let mut rest =
        Vec::from_iter(rosters(cx, common, entry).flat_map(|it| it.to_vec()).chain(readers));
    rest.extend(common.unseated().filter(|_| reliefs.contains(&cx.me)));
    rest.extend(reliefs);
    rest.sort();
    rest.dedup();
    rest.retain(|&it| !common.is_revoked(cx, it));
    let turn = (failures as usize * 2 * tuning::SOURCES_TRIED) % rest.len().max(1);
    rest.rotate_left(turn);
    (0..2).for_each(|_| add(Role::Holder, &mut rest.iter()));
    sources
}

/// How this node knows of it: by its messages, or else only by the handovers for which it has promised to keep it.
fn grounds(entry: &Entry) -> impl Iterator<Item = Origin> {
    entry.origins().take(if entry.messages.is_empty() { usize::MAX } else { entry.messages.len() })
}

/// Where those are in the archive.
pub fn places(entry: &Entry) -> impl Iterator<Item = Place> {
    grounds(entry).filter_map(Origin::place)
}

/// Those of the epochs of these places.
pub fn rosters(cx: &Context, common: &Common, entry: &Entry) -> impl Iterator<Item = Roster> {
    places(entry).filter_map(|it| roster(cx, common, it))
}

/// That of one place.
pub fn roster(cx: &Context, common: &Common, place: Place) -> Option<Roster> {
    common.mail.archive.shelf(&cx.records, place.0)?.roster(&cx.records, &common.keys.keyring)
}
