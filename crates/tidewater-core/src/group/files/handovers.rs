//! The files that handovers quote.
//!
//! Whoever is given a handover opens it unasked, and so comes to fetch and keep those files. No other
//! member knows which they are, but all know the hours, and take any file of those to be among them.

use std::collections::BTreeSet;

use super::ranks;
use crate::{
    api::{Extension, Handover, MAX_QUOTES, Message},
    context::Context,
    epochs::{keyring, roster::Roster},
    files::catalogue::Entry,
    group::common::Common,
    ids::{FileId, GroupId, MessageId, PersonId},
    messages::{Attached, Origin, archive, outdated, quotes::Quotes, sealed::Body, twins::Place},
    records::Records,
    time::Instant,
    tuning,
};

/// Whom one handover is for, and who was told of it.
pub struct Handed {
    pub place: Place,
    pub to: Vec<PersonId>,
    pub roster: Roster,
    /// For how long it is kept.
    pub life_s: u32,
}

/// The handovers that quote a file, or may.
pub fn of(cx: &Context, entry: &Entry) -> Vec<Handed> {
    let (records, group) = (&cx.records, entry.label.group);
    let (all, mut places) = (outdated::handovers(records, group), BTreeSet::new());
    for &(_, origin) in &entry.messages {
        match origin {
            Origin::Quoted(place) => _ = places.insert(place),
            Origin::Shelf(place) if !all.is_empty() => {
                let Some(own) = body(records, group, place) else { continue };
                let covering = all.iter().filter(|(_, (since, _))| *since <= own.sent_at_unix_s);
                let is_later = |&it: &Place| {
                    it.0 >= place.0
                        || body(records, group, it).is_none_or(|it| it.clock > own.clock)
                };
                places.extend(covering.map(|it| it.0).filter(is_later));
            }
            Origin::Shelf(_) | Origin::Draft(_) => {}
        }
    }
    let handed = |place: Place| {
        let (epoch, _) = keyring::load(records, group, place.0)?;
        let (roster, life_s) = (epoch.roster.clone(), epoch.header.keep_s.unwrap_or(u32::MAX));
        Some(Handed { place, to: at(records, group, place)?.to, roster, life_s })
    };
    places.into_iter().filter_map(handed).collect()
}

/// Whether a file may be in a handover that some of its holders can't read, having left before. They erase
/// theirs once this node has erased the group, so it answers for the file even without a copy.
pub fn is_unknown_to_some(cx: &Context, common: &Common, entry: &Entry) -> bool {
    of(cx, entry).iter().any(|handed| {
        ranks::rosters(cx, common, entry).any(|own| own.without(&handed.roster).next().is_some())
    })
}

/// The files of the handovers for this node. Each run opens them once, since no duty is stored.
#[derive(Default)]
pub struct Given {
    unopened: BTreeSet<FileId>,
    opened: BTreeSet<FileId>,
}

impl Given {
    /// Whether this is such a file, and has yet to be opened.
    pub fn note(&mut self, cx: &Context, entry: &Entry) -> bool {
        let id = entry.label.id();
        let is_due = !self.opened.contains(&id) && for_me(cx, entry).is_some();
        self.unopened.extend(is_due.then_some(id));
        is_due
    }

    /// No message names this file any more.
    pub fn forget(&mut self, id: FileId) {
        self.unopened.remove(&id);
        self.opened.remove(&id);
    }

    /// Opens one that has come. If so, says when to go on.
    pub fn poll(&mut self, cx: &mut Context, common: &mut Common) -> Option<Instant> {
        let id = self.unopened.extract_if(.., |&it| cx.vault.is_whole(it)).next()?;
        open(cx, common, id);
        // One that has turned out damaged is found again by a review.
        self.opened.extend(cx.vault.is_whole(id).then_some(id));
        Some(cx.now + tuning::FILE_PAUSE)
    }
}

/// Whether a quote's file has yet to be catalogued under the handover in this place. Each handover expires by itself.
fn is_new(records: &Records, group: GroupId, quote: MessageId, place: Place) -> bool {
    Entry::of_message(records, group, quote).is_none_or(|entry| {
        entry.messages.iter().all(|it| matches!(it.1, Origin::Quoted(other) if other != place))
    })
}

/// Whether any handover that has been shown is for this node.
pub fn is_any_for_me(cx: &Context, group: GroupId) -> bool {
    outdated::handovers(&cx.records, group).iter().any(|(_, (_, to))| to.contains(&cx.me))
}

/// Has the file of a checked quote catalogued, for as long as the handover in this place is kept.
pub fn take(cx: &Context, common: &mut Common, place: Place, quote: &Message) {
    if let Some(file) = quote.attachment()
        && is_new(&cx.records, common.id, quote.id, place)
    {
        let (message, sender, origin) = (quote.id, quote.sender, Origin::Quoted(place));
        common.mail.attached.push(Attached { message, sender, origin, file: file.clone() });
    }
}

fn open(cx: &mut Context, common: &mut Common, id: FileId) -> Option<()> {
    let entry = Entry::load(&cx.records, common.id, id)?;
    let (place, handover) = for_me(cx, &entry)?;
    let (file, mut bytes) = (entry.file(&cx.records, entry.messages.last()?.0)?, Vec::new());
    for piece in 1..entry.label.pieces() {
        bytes.extend(file.key.open(piece, &cx.vault.read(id, piece)?)?);
    }
    let mut all =
        Quotes::open(&cx.identity, (common.id, entry.label.sender), &handover, &bytes).ok()?;
    // Signatures are dear, so only those are checked that would add a file.
    all.quotes.truncate(MAX_QUOTES);
    all.quotes.retain(|quote| {
        quote.unchecked(common.id).is_some_and(|it| {
            it.attachment().is_some() && is_new(&cx.records, common.id, it.id, place)
        })
    });
    for quote in all.check(common.id, &handover, 0..all.quotes.len()) {
        take(cx, common, place, &quote);
    }
    Some(())
}

fn for_me(cx: &Context, entry: &Entry) -> Option<(Place, Handover)> {
    let &(_, Origin::Shelf(place)) = entry.messages.last()? else { return None };
    let handover = at(&cx.records, entry.label.group, place)?;
    handover.to.contains(&cx.me).then_some((place, handover))
}

fn at(records: &Records, group: GroupId, place: Place) -> Option<Handover> {
    let mut all = Extension::read_all(&body(records, group, place)?.extensions).into_iter();
    all.find_map(|it| if let Extension::Handover(it) = it { Some(it) } else { None })
}

fn body(records: &Records, group: GroupId, place: Place) -> Option<Body> {
    archive::body_at(records, group, place, &keyring::load_key(records, group, place.0)?)
}
