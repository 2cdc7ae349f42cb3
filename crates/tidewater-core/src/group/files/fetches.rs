//! The files that one group wants: whose turn it is, and who else waits for their pieces.

use std::collections::{BTreeMap, BTreeSet};

use super::{ranks, rest::Rest, search::Search, serving};
use crate::{
    api::FileState,
    context::Context,
    files::{
        Excuse, FileTalk, Label, Piece,
        catalogue::Entry,
        vault::{self, Vault},
    },
    group::common::Common,
    ids::{FileId, PersonId},
    seam::{Output, Reach, View},
    time::{Instant, earliest},
    tuning,
};

/// Why a file is fetched, weakest first. Each has turns of its own, for small files and for large, so none waits for another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reason {
    /// It is small.
    Small,
    /// Someone in this place has asked for it.
    Place,
    /// This node is to hold it.
    Keeping,
    User,
}

#[derive(Default)]
pub struct Fetches {
    all: BTreeMap<FileId, Fetch>,
    due_at: Option<Instant>,
    /// By sender, a file for which there was no room here or on the disk. And when to see if there is.
    turned_away: BTreeMap<PersonId, Label>,
    look_at: Option<Instant>,
}

struct Fetch {
    label: Label,
    reason: Reason,
    added_at: Instant,
    /// Someone who has seemed to hold it.
    tip: Option<PersonId>,
    search: Option<Search>,
    rest: Rest,
    /// Those who have been told that these pieces are coming.
    waiters: BTreeMap<PersonId, BTreeSet<Piece>>,
}

impl Fetches {
    pub fn deadline(&self) -> Option<Instant> {
        earliest([self.due_at, self.look_at])
    }

    /// Whether a review would now find room for files that were turned away.
    pub fn has_room_again(&mut self, cx: &Context) -> bool {
        if self.look_at.take_if(|at| *at <= cx.now).is_none() {
            return false;
        }
        let mut waiting = std::mem::take(&mut self.turned_away);
        let count = waiting.len();
        waiting.retain(|_, it| {
            self.is_crowded(it, Reason::Small, tuning::MOST_FETCHES / 2)
                || !cx.vault.fits(&cx.records, it)
        });
        waiting.into_values().for_each(|it| self.turn_away(cx.now, it));
        self.turned_away.len() < count
    }

    fn turn_away(&mut self, now: Instant, label: Label) {
        if self.turned_away.len() < tuning::MOST_FETCHES {
            self.turned_away.insert(label.sender, label);
        }
        self.look_at.get_or_insert(now + tuning::FILE_REPEAT);
    }

    fn is_crowded(&self, label: &Label, reason: Reason, most: usize) -> bool {
        let rivals = || self.all.values().filter(|it| it.reason >= reason);
        rivals().count() >= most
            || rivals().filter(|it| it.label.sender == label.sender).count() >= most / 4
    }

    /// That of a file which is not whole.
    pub fn state(&self, id: FileId) -> FileState {
        match self.all.get(&id) {
            Some(fetch) if fetch.rest.failures > 0 => FileState::Sought,
            Some(_) => FileState::Fetching,
            None => FileState::Absent,
        }
    }

    /// Says whether the file is being fetched now. Only the user's word always finds room here.
    pub fn add(
        &mut self,
        now: Instant,
        &label: &Label,
        reason: Reason,
        tip: Option<PersonId>,
    ) -> bool {
        if !self.all.contains_key(&label.id())
            && reason != Reason::User
            && self.is_crowded(&label, reason, tuning::MOST_FETCHES)
        {
            self.turn_away(now, label);
            return false;
        }
        let (search, rest, waiters) = Default::default();
        let new = Fetch { label, reason, added_at: now, tip, search, rest, waiters };
        let fetch = self.all.entry(label.id()).or_insert(new);
        (fetch.reason, fetch.tip) = (fetch.reason.max(reason), tip.or(fetch.tip));
        if reason == Reason::User {
            fetch.rest.until = now;
        } else if reason == Reason::Place || tip.is_some() {
            fetch.rest.hurry();
        }
        self.due_at = Some(now);
        true
    }

    /// Fetches a file for someone in this place, who lacks these pieces. Returns what to tell them.
    pub fn add_for(
        &mut self,
        now: Instant,
        label: &Label,
        peer: PersonId,
        pieces: &[Piece],
    ) -> Excuse {
        self.add(now, label, Reason::Place, None);
        let Some(fetch) = self.all.get_mut(&label.id()) else { return Excuse::Lacking };
        if fetch.waiters.len() < tuning::MOST_FILE_WAITERS || fetch.waiters.contains_key(&peer) {
            fetch.waiters.entry(peer).or_default().extend(pieces);
        }
        let is_resting = fetch.search.is_none() && now < fetch.rest.until;
        if is_resting { Excuse::Nowhere } else { Excuse::Coming }
    }

    /// Someone has come into reach.
    pub fn hurry(&mut self, now: Instant) {
        self.all.values_mut().for_each(|it| it.rest.hurry());
        self.due_at = self.due_at.map(|_| now);
    }

    /// The next piece is taken from anyone, since it can be checked at once.
    pub fn on_piece(
        &mut self,
        cx: &mut Context,
        (peer, id): (PersonId, FileId),
        piece: Piece,
        bytes: Vec<u8>,
    ) {
        let Some(fetch) = self.all.get_mut(&id) else { return };
        let (label, next) = (fetch.label, cx.vault.held(id));
        let mut search = fetch.search.as_mut().filter(|it| it.is_at(peer));
        let is_ahead = (next + 1..next + tuning::PIECES_AHEAD).contains(&piece);
        if is_ahead && bytes.len() == label.span(piece).len() {
            return search.into_iter().next().map_or((), |it| it.on_early(cx.now, piece, bytes));
        }
        let mut bytes = (piece == next).then_some(bytes);
        while let Some(piece) = bytes.take() {
            self.due_at = Some(cx.now);
            if cx.vault.append(&mut cx.records, cx.now, &label, &piece) {
                fetch.rest = Rest::default();
                bytes = search.as_mut().and_then(|it| it.on_gain(cx.now, cx.vault.held(id)));
            } else if let Some(search) = &mut search {
                search.pass(cx.now);
            }
        }
        if search.is_none() && cx.vault.held(id) > next {
            fetch.search.iter_mut().for_each(|it| it.on_outrun(cx.now, peer));
        }
        fetch.pass_on(cx);
    }

    pub fn on_excuse(
        &mut self,
        cx: &mut Context,
        (peer, id): (PersonId, FileId),
        piece: Piece,
        excuse: Excuse,
    ) {
        let Some(fetch) = self.all.get_mut(&id) else { return };
        let Some(search) = fetch.search.as_mut().filter(|it| it.is_at(peer)) else { return };
        // Hundreds must not each repeat a search that was made for them.
        if excuse == Excuse::Nowhere && fetch.reason <= Reason::Place {
            fetch.give_up(cx, Excuse::Nowhere);
        } else {
            search.on_excuse(cx.now, (piece, cx.vault.held(id)), excuse);
        }
        self.due_at = Some(cx.now);
    }

    /// Takes each fetch a step on. Returns the files that have become whole.
    pub fn poll(&mut self, cx: &mut Context, common: &Common) -> Vec<FileId> {
        if self.due_at.take_if(|at| *at <= cx.now).is_none() {
            return Vec::new();
        }
        let (mut ended, mut turns) = (Vec::new(), Vec::<(_, PersonId)>::new());
        let mut all = Vec::from_iter(&mut self.all);
        // The newest goes first, since someone may be looking at it.
        all.sort_by_key(|(_, it)| (it.search.is_none(), std::cmp::Reverse(it.added_at)));
        for (&id, fetch) in all {
            let reason = fetch.reason;
            let turn = ((reason, vault::is_small(&fetch.label)), fetch.label.sender);
            let is_free = || {
                turns.iter().filter(|it| it.0 == turn.0).count() < tuning::FETCHES_AT_ONCE
                    && turns.iter().filter(|&&it| it == turn).count() < tuning::FETCHES_AT_ONCE / 2
            };
            if fetch.search.is_some() || is_free() {
                let due_at = fetch.poll(cx, common);
                ended.extend(due_at.is_none().then_some(id));
                self.due_at = earliest([self.due_at, due_at]);
                // Two members who each wait for the other's turn would wait for ever.
                let takes_turn = |it: &&Search| !it.is_waiting || reason == Reason::Small;
                turns.extend(fetch.search.as_ref().filter(takes_turn).and(due_at).map(|_| turn));
            }
        }
        for id in &ended {
            // One that is over the cap stays away, or it would only push another out.
            let is_for_later =
                |it: &Label| !cx.vault.fits(&cx.records, it) && cx.vault.fits_easily(it);
            if let Some(label) = self.all.remove(id).map(|it| it.label).filter(is_for_later) {
                self.turn_away(cx.now, label);
            }
            if let Some(entry) = Entry::load(&cx.records, common.id, *id).filter(|it| it.is_wanted)
            {
                Entry { is_wanted: false, ..entry }.save(&mut cx.records);
            }
        }
        ended
    }

    /// No message names this file any more.
    pub fn forget(&mut self, id: FileId) {
        self.all.remove(&id);
    }
}

impl Fetch {
    /// Says when it is next due, unless it is over.
    fn poll(&mut self, cx: &mut Context, common: &Common) -> Option<Instant> {
        if self.search.is_none() && cx.now < self.rest.until {
            return Some(self.rest.until);
        }
        let (label, id) = (self.label, self.label.id());
        // What an earlier run has left may not have been synced.
        if !cx.vault.check_some(id) {
            return Some(cx.now + tuning::FILE_PAUSE);
        }
        (!cx.vault.is_whole(id)).then_some(())?;
        let ask =
            if self.reason == Reason::User { Vault::insist_on_room } else { Vault::ask_for_room };
        if !ask(&mut cx.vault, &cx.records, cx.now, &label) {
            self.give_up(cx, Excuse::Lacking);
            self.rest.hurry();
            return (self.reason >= Reason::Keeping).then_some(self.rest.until);
        }
        if self.search.is_none() {
            let entry = Entry::load(&cx.records, common.id, id)?;
            (self.reason == Reason::User || ranks::is_welcome(cx, common, &entry)).then_some(())?;
            let sources = ranks::sources(cx, common, &entry, (self.tip, self.rest.failures));
            self.search = Some(Search::new(cx.now, sources));
        }
        self.search.as_mut()?.poll(cx, &label).or_else(|| {
            let entry = Entry::load(&cx.records, common.id, id)?;
            let keepers = ranks::readers(cx, common, &entry).into_iter().take(tuning::KEEPERS);
            for person in keepers.chain([label.sender]) {
                if cx.view().reach(person) == Reach::Down {
                    cx.emit(Output::Seek { person, is_eager: self.reason == Reason::User });
                }
            }
            self.give_up(cx, Excuse::Nowhere);
            Some(self.rest.until)
        })
    }

    /// Ends a search. The waiters stay, so that the first piece to come wakes them.
    fn give_up(&mut self, cx: &mut Context, excuse: Excuse) {
        self.search = None;
        self.rest.begin(cx.now);
        if self.reason == Reason::User {
            self.rest.until = self.rest.until.min(cx.now + tuning::FILE_PATIENCE);
        }
        for &peer in self.waiters.keys() {
            serving::say(cx, peer, self.label.group, self.label.id(), FileTalk::Excuse(0, excuse));
        }
    }

    /// Sends the waiters what has come for them.
    fn pass_on(&mut self, cx: &mut Context) {
        let (id, held) = (self.label.id(), cx.vault.held(self.label.id()));
        self.waiters.retain(|&peer, pieces| {
            let here = Vec::from_iter(pieces.extract_if(..held, |_| true));
            if let Err((piece, excuse)) = serving::give(cx, peer, &self.label, &here) {
                serving::say(cx, peer, self.label.group, id, FileTalk::Excuse(piece, excuse));
                pieces.clear();
            }
            !pieces.is_empty()
        });
    }
}
