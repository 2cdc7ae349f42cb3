//! Finding out which messages a peer has and this node lacks, and serving them to others.
//!
//! A tally that differs is left for as long as a push takes, and forgotten if the messages that
//! have come since explain it. Otherwise the peer's shelves are listed, newest first, until the
//! rest add up to the same, and those that differ are fetched, oldest first. So the cost follows
//! the difference and its age, and not the history.
//!
//! Messages are asked for by number, which finds nothing where two members hold
//! [twins](crate::messages::twins). So a shelf that still differs is gone through a stretch at a
//! time, with a salted *print* of each message. Honest groups hardly ever get that far.
//!
//! Shelves that have expired are in the totals, and not in the lists. What still differs at the end
//! of a list is therefore beyond fetching, and is written off, so that it is not sought again.
//! A shelf that is kept for good never is: a peer who does not list it lacks it.

use std::collections::{BTreeSet, VecDeque};

use crate::{
    api::MAX_MEMBERS,
    codec,
    epochs::{header::EpochTag, keyring::Keyring, proof::Asker},
    ids::PersonId,
    messages::{
        archive::{Archive, Shelf, WriteOff},
        sealed::Sealed,
        tally::{self, Spot, Tally},
        twins::Place,
    },
    records::Records,
    time::Instant,
    tuning,
    wire::{Request, Stretch, Wanted},
};

/// The messages that this node shares with one peer: those of the epochs that list the peer.
#[derive(Clone, Copy)]
pub struct Shared<'a> {
    /// The disk.
    pub records: &'a Records,
    /// The epochs that this node knows.
    pub keyring: &'a Keyring,
    /// The messages that it holds.
    pub archive: &'a Archive,
    /// The peer.
    pub peer: PersonId,
}

impl<'a> Shared<'a> {
    fn tally(&self, epoch: EpochTag) -> Tally {
        self.archive.shelf(self.records, epoch).map(|shelf| shelf.tally).unwrap_or_default()
    }

    /// Whether this node has a shelf for an epoch, which the peer may read.
    pub fn lists_peer(&self, epoch: EpochTag) -> bool {
        let shelf = self.archive.shelf(self.records, epoch);
        shelf.is_some_and(|shelf| shelf.lists(self.records, self.keyring, self.peer))
    }

    /// The tallies of the shelves below an epoch, highest first.
    pub fn shelves(self, below: Option<EpochTag>) -> impl Iterator<Item = (EpochTag, Tally)> + 'a {
        let shelves = self.archive.shelves_for((self.records, self.keyring), self.peer, below);
        shelves.map(|shelf| (shelf.epoch, shelf.tally))
    }

    /// A batch of the messages that the peer lacks, and how many of its wants that meets in full.
    pub fn lacking(
        &self,
        wanted: &[Wanted],
        only_its_own: bool,
        most_bytes: usize,
    ) -> (Vec<Sealed>, u16) {
        let (mut messages, mut bytes, mut finished) = (Vec::new(), 0, 0);
        for want in wanted.iter().take(tuning::MOST_SHELVES_WANTED) {
            let position = || {
                let shelf = self.archive.shelf(self.records, want.epoch)?;
                shelf.roster(self.records, self.keyring)?.position(self.peer)
            };
            // A successor key has no position, and so no messages of its own.
            let only = only_its_own.then(|| position().unwrap_or(u16::MAX));
            let lacking = self
                .lists_peer(want.epoch)
                .then(|| self.archive.lacking(self.records, want.epoch, &want.held, only));
            for sealed in lacking.into_iter().flatten() {
                if bytes > most_bytes {
                    return (messages, finished);
                }
                bytes += sealed.bytes();
                messages.push(sealed);
            }
            finished += 1;
        }
        (messages, finished)
    }

    /// A batch of the messages in a stretch that have none of its prints, and 1 if that is all.
    pub fn unprinted(&self, stretch: &Stretch) -> (Vec<Sealed>, u16) {
        let onward = self
            .lists_peer(stretch.epoch)
            .then(|| self.archive.onward(self.records, stretch.epoch, stretch.from));
        let is_within =
            |sealed: &Sealed| stretch.until.is_none_or(|until| Spot::of(&sealed.envelope) < until);
        let prints: BTreeSet<_> = stretch.prints.iter().collect();
        let (mut messages, mut read, mut sent) = (Vec::new(), 0, 0);
        for sealed in onward.into_iter().flatten().take_while(is_within) {
            if sent > tuning::PAGE_BYTES || read > 8 * tuning::PAGE_BYTES {
                return (messages, 0);
            }
            read += sealed.bytes();
            if !prints.contains(&print(stretch.salt, &sealed)) {
                sent += sealed.bytes();
                messages.push(sealed);
            }
        }
        (messages, 1)
    }

    fn stretch(&self, epoch: EpochTag, from: Spot, salt: [u8; 8]) -> Stretch {
        let mut stretch = Stretch { epoch, from, until: None, salt, prints: Vec::new() };
        let (mut bytes, mut last) = (0, None);
        for sealed in self.archive.onward(self.records, epoch, from) {
            let spot = Some(Spot::of(&sealed.envelope));
            if bytes > 2 * tuning::PAGE_BYTES && spot != last {
                return Stretch { until: spot, ..stretch };
            }
            (bytes, last) = (bytes + sealed.bytes(), spot);
            stretch.prints.push(print(salt, &sealed));
        }
        stretch
    }
}

fn print(salt: [u8; 8], sealed: &Sealed) -> [u8; 4] {
    codec::hash("print", &(salt, tally::digest(sealed)))
}

/// Corrects a write-off for this node's shelves below the end of the peer's list.
fn spare_the_living(shared: Shared, below: Option<EpochTag>, mut write_off: WriteOff) -> WriteOff {
    for shelf in shared.archive.shelves_for((shared.records, shared.keyring), shared.peer, below) {
        if shelf.expires {
            write_off.unlisted.get_or_insert(shelf.epoch);
        } else {
            write_off.tally += shelf.tally;
        }
    }
    // With nothing to write off, the peer has had them all.
    if write_off.tally == Tally::default() { WriteOff::default() } else { write_off }
}

/// What a difference of tallies turns out to be.
#[derive(PartialEq)]
pub enum Difference {
    /// Only messages that were on their way.
    None,
    /// The peer lacks some, and has none that this node lacks.
    Behind,
    /// The peer lacks some, and may have others. That is said once: it is cheaper to let the peer
    /// fetch first, after which it says hello again.
    Fewer,
    /// The peer may have some that this node lacks.
    Unexplained,
}

enum Stage {
    /// The tally in the peer's hello, and from when on messages may have been on their way to it.
    Heard(Tally, Instant),
    /// The last shelf listed, and the peer's and this node's tallies of those below it.
    Listing(EpochTag, Tally, Tally),
    Fetching,
    /// The shelf that is searched for twins, where the stretch begins, and where the next does.
    Searching(EpochTag, Spot, Option<Spot>),
}

/// The fetching of messages from one peer. Each `on_` method says whether there is more to ask.
pub struct Pull {
    stage: Stage,
    /// The shelves to fetch, oldest first.
    wanted: VecDeque<EpochTag>,
    /// Those of them on which the peer has no fewer, with its tallies. Of two members who differ,
    /// at least one finds the shelf so.
    suspects: Vec<(EpochTag, Tally)>,
    /// How many messages are known to be still to fetch.
    to_go: u64,
    /// How many were on the first of the wanted shelves when it was last asked for.
    asked_with: u64,
    /// How many this node held in all when it last asked. The peer's answer may lack any that have come since.
    held_when_asked: u64,
    /// How many new messages it has brought.
    pub gained: usize,
    has_yielded: bool,
    owes_answer: bool,
    /// Whether some message has been turned away, as by a ration, and may be taken later.
    pub is_incomplete: bool,
    /// Whether it has asked for this node's own messages alone.
    pub is_partial: bool,
    /// How many messages the peer had for this node when it last listed some.
    their_count: u64,
    /// This node's shelves that the peer has not listed, and may have erased.
    unlisted: WriteOff,
    /// What is to be written off with this peer from now on, once its list has come to an end.
    pub write_off: Option<WriteOff>,
}

impl Pull {
    /// About how many bytes its lists take.
    pub fn weight(&self) -> u64 {
        ((self.wanted.capacity() + self.suspects.capacity()) * size_of::<(EpochTag, Tally)>())
            as u64
    }

    /// A peer has said this tally. What has come here since `in_flight_since` may not be in it.
    pub fn new(theirs: Tally, in_flight_since: Instant, owes_answer: bool) -> Pull {
        let (stage, wanted, suspects) =
            (Stage::Heard(theirs, in_flight_since), VecDeque::new(), Vec::new());
        Pull {
            stage,
            wanted,
            suspects,
            to_go: 0,
            asked_with: 0,
            held_when_asked: 0,
            gained: 0,
            has_yielded: false,
            owes_answer,
            is_incomplete: false,
            is_partial: false,
            their_count: 0,
            unlisted: WriteOff::default(),
            write_off: None,
        }
    }

    /// How many messages the peer's shelves have shown to be still to fetch.
    pub fn to_go(&self) -> u64 {
        self.to_go
    }

    /// The same, or else how many more than `mine` the peer has said that it has, if that is more.
    pub fn lacks(&self, mine: Tally) -> u64 {
        let theirs = match self.stage {
            Stage::Heard(theirs, _) => theirs.count,
            _ => self.their_count,
        };
        self.to_go.max(theirs.saturating_sub(mine.count))
    }

    /// It replaces another pull from that peer, whose count holds until its own shelves have come.
    pub fn take_count_of(&mut self, older: &Pull) {
        self.to_go = self.to_go.max(older.to_go);
    }

    /// This many of them have come.
    pub fn count_down(&mut self, gained: usize) {
        self.to_go = self.to_go.saturating_sub(gained as u64);
    }

    /// Whether the peer waits to hear if it lacks anything itself. That is said once.
    pub fn take_owed_answer(&mut self) -> bool {
        std::mem::take(&mut self.owes_answer)
    }

    fn first_count(&self, shared: Shared) -> u64 {
        self.wanted.front().map_or(0, |&epoch| shared.tally(epoch).count)
    }

    /// Starts over if the pull has ended incomplete, and says whether it has. So many messages are still `lacking`.
    pub fn begin_again(&mut self, lacking: u64) -> bool {
        let is_incomplete = self.is_incomplete || self.is_partial;
        let to_go = if self.is_incomplete { lacking } else { 0 };
        *self = Pull { to_go, ..Pull::new(Tally::unknown(), Instant::default(), false) };
        is_incomplete
    }

    /// What is left of the difference, given what has come since the peer spoke.
    pub fn difference(&mut self, shared: Shared) -> Difference {
        let Stage::Heard(theirs, in_flight_since) = self.stage else {
            return Difference::Unexplained;
        };
        let mine = shared.archive.total_for(shared.peer);
        let is_explained = |since| mine.differs_only_by(theirs, shared.archive.arrivals(since));
        if is_explained(in_flight_since) {
            Difference::None
        } else if theirs.count == 0 && !shared.archive.has_erased()
            || is_explained(Instant::default())
        {
            Difference::Behind
        } else if theirs
            .count
            .saturating_add(shared.archive.arrivals(in_flight_since).count() as u64)
            < mine.count
            && !std::mem::replace(&mut self.has_yielded, true)
        {
            Difference::Fewer
        } else {
            Difference::Unexplained
        }
    }

    /// The messages that the peer lacked when it spoke, if they are among the latest and it had no others.
    pub fn missed(&self, shared: Shared) -> Option<Vec<Place>> {
        let Stage::Heard(theirs, _) = self.stage else { return None };
        shared.archive.latest_beyond(shared.peer, theirs)
    }

    /// What to ask next. `salt` is fresh randomness, so that nobody can make twins with one print.
    pub fn request(&mut self, shared: Shared, asker: Asker, salt: [u8; 8]) -> Request {
        self.held_when_asked = shared.archive.total_for(shared.peer).count;
        match &mut self.stage {
            Stage::Heard(theirs, _) => {
                // The more is lacking, the further back it probably goes.
                let lacking = theirs.count.saturating_sub(self.held_when_asked);
                let first = tuning::SHELF_PAGES.0;
                Request::Shelves {
                    below: None,
                    count: (lacking / 2).clamp(first.into(), (4 * first).into()) as u16,
                }
            }
            Stage::Listing(lowest, ..) => {
                let count = (8 * self.wanted.len()).clamp(8, tuning::SHELF_PAGES.1.into());
                Request::Shelves { below: Some(*lowest), count: count as u16 }
            }
            Stage::Fetching => {
                let (mut wanted, mut runs) = (Vec::new(), 0);
                self.asked_with = self.first_count(shared);
                for &epoch in self.wanted.iter().take(tuning::MOST_SHELVES_WANTED) {
                    let held = shared.archive.held(shared.records, epoch);
                    runs += held.len();
                    wanted.push(Wanted { epoch, held });
                    if runs >= MAX_MEMBERS {
                        break;
                    }
                }
                Request::Messages(wanted, asker)
            }
            Stage::Searching(epoch, from, until) => {
                let stretch = shared.stretch(*epoch, *from, salt);
                *until = stretch.until;
                Request::Twins(stretch)
            }
        }
    }

    /// Takes in a page of shelves, and the tally of all that the peer shares with this node.
    pub fn on_shelves(&mut self, shared: Shared, total: Tally, page: &[(EpochTag, Tally)]) -> bool {
        let Shared { records, keyring, archive, peer } = shared;
        // A total never falls, so the peer has lost its disk since the last page. What it no longer
        // lists has not expired, and must not be written off.
        if total.count < std::mem::replace(&mut self.their_count, total.count) {
            *self = Pull::new(total, Instant::default(), false);
            return true;
        }
        let (below, mut their_rest, mut my_rest) = match self.stage {
            Stage::Heard(..) => {
                self.to_go = 0;
                (None, total, archive.total_for(peer))
            }
            Stage::Listing(lowest, theirs, mine) => (Some(lowest), theirs, mine),
            Stage::Fetching | Stage::Searching(..) => return false,
        };
        let page = &page[..page.len().min(tuning::SHELF_PAGES.1.into())];
        let newer = archive.total_for(peer).count.saturating_sub(self.held_when_asked);
        for &(epoch, theirs) in page.iter().filter(|it| !archive.is_expired(records, it.0)) {
            their_rest -= theirs;
            let mine = shared.tally(epoch);
            if !mine.differs_only_by(theirs, shared.archive.arrivals(Instant::default())) {
                self.wanted.push_front(epoch);
                self.to_go = self.to_go.saturating_add(theirs.count.saturating_sub(mine.count));
                let has_no_fewer = theirs.count >= mine.count.saturating_sub(newer);
                self.suspects.extend(has_no_fewer.then_some((epoch, theirs)));
            }
        }
        let lowest = page
            .last()
            .map(|&(lowest, _)| lowest)
            .filter(|&it| below.is_none_or(|below| it < below));
        let in_range = |shelf: &Shelf| lowest.is_some_and(|it| shelf.epoch >= it);
        for shelf in archive.shelves_for((records, keyring), peer, below).take_while(in_range) {
            my_rest -= shelf.tally;
            // One above the first that it lists is more likely on its way there.
            let is_passed = below.is_some() || shelf.epoch < page[0].0;
            if shelf.expires && is_passed && page.iter().all(|it| it.0 != shelf.epoch) {
                self.unlisted.tally += shelf.tally;
                self.unlisted.unlisted.get_or_insert(shelf.epoch);
            }
        }
        let (mut gap, written_off) = (their_rest, archive.written_off(peer));
        gap -= my_rest;
        let mut unfetchable = gap;
        unfetchable -= self.unlisted.tally;
        let differs = gap != written_off && unfetchable != written_off;
        if differs && (lowest.is_none() || their_rest.count == 0) {
            let has_either_erased = their_rest.count > 0 || archive.has_erased();
            let all = WriteOff { tally: unfetchable, ..self.unlisted };
            let spared = || spare_the_living(shared, lowest.or(below), all);
            self.write_off = Some(if has_either_erased { spared() } else { WriteOff::default() });
        }
        let has_more =
            differs && their_rest.count > 0 && self.wanted.len() < tuning::MOST_SHELVES_PULLED;
        self.stage = match lowest.filter(|_| has_more) {
            Some(lowest) => Stage::Listing(lowest, their_rest, my_rest),
            None => Stage::Fetching,
        };
        !self.wanted.is_empty() || matches!(self.stage, Stage::Listing(..))
    }

    /// A batch has had `gained` new messages, and has met `finished` wants. `lot` is random.
    pub fn on_messages(&mut self, shared: Shared, gained: usize, finished: u16, lot: u32) -> bool {
        self.count_down(gained);
        self.gained += gained;
        match self.stage {
            Stage::Heard(..) | Stage::Listing(..) => false,
            Stage::Searching(epoch, from, until) => {
                let next = if gained > 0 && finished == 0 { Some(from) } else { until };
                next.map(|from| self.stage = Stage::Searching(epoch, from, None)).is_some()
            }
            Stage::Fetching => {
                // A shelf that yields nothing is given up, or a peer could keep this node busy for good.
                // But another peer may have brought the same batch first.
                let is_barren = gained == 0 && self.first_count(shared) == self.asked_with;
                let done = usize::from(finished).max(usize::from(is_barren));
                self.wanted.drain(..done.min(self.wanted.len()));
                // A search would only have all that was turned away sent again.
                let is_held_back = self.is_partial || self.is_incomplete && self.to_go > 0;
                !self.wanted.is_empty() || !is_held_back && self.begin_search(shared, lot)
            }
        }
    }

    /// Picks a shelf that still differs, though all that it lacked by number has been fetched.
    ///
    /// After a partition both sides gain, and still differ. But if that were always an excuse, a
    /// sender could hide twins behind a trickle of other messages, so it is one only by lot.
    fn begin_search(&mut self, shared: Shared, lot: u32) -> bool {
        self.to_go = 0;
        self.suspects.retain(|&(epoch, theirs)| {
            let mine = shared.tally(epoch);
            mine.count > 0
                && !mine.differs_only_by(theirs, shared.archive.arrivals(Instant::default()))
        });
        let (is_excused, pick) = (self.gained > 0 && lot.is_multiple_of(2), lot as usize / 2);
        let suspect = self.suspects.get(pick % self.suspects.len().max(1)).filter(|_| !is_excused);
        suspect
            .map(|&(epoch, _)| self.stage = Stage::Searching(epoch, Spot::default(), None))
            .is_some()
    }
}
