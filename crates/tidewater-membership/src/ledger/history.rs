//! A ledger's updates on disk, of which memory holds only those since a [checkpoint](super::summary).
//!
//! To *fold* a ledger is to forget what came before a checkpoint. That loses nothing: when an update
//! comes that was made beside it, the ledger is *unfolded* to an earlier one, and the usual rules
//! decide. A node that joined later than that [fetches](super::backfill) what it lacks, and hashes tie
//! it to what it has.
//!
//! So no summary is ever believed by a node that has a seat. The price is that two ledgers can be
//! *apart*: if nobody in reach has what lies between them, neither can take from the other.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{
    Ledger, Offer,
    cuts::Extent,
    graph::Entry,
    pages::{Bookmark, Holdings, Start},
    summary::Summary,
    unfounded::Unfounded,
    update::{Action, SignedUpdate},
};
use crate::{
    codec,
    ids::{GroupId, PersonId, UpdateId},
    records::{Key, Records, Table},
    tuning,
};

const ROWS_PER_READ: usize = 256;

/// An update, and where it is on the disk.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    depth: u32,
    id: UpdateId,
}

impl Mark {
    fn of(entry: &Entry) -> Mark {
        Mark { depth: entry.depth, id: entry.id }
    }
}

/// One group's updates on disk, in order of depth, so that each is after its predecessors.
#[derive(Serialize, Deserialize)]
pub struct History {
    group: GroupId,
    /// The founding, and checkpoints whose summaries are on the disk: oldest first, and ever further apart
    /// towards the oldest, up to a [stretch](Self::past_page). Nothing is held from before that.
    marks: Vec<Mark>,
    /// The one at which the ledger in memory begins.
    root: Mark,
    /// The latest checkpoints that are no marks, since this node doubts someone in their past.
    #[serde(skip)]
    unclean: Vec<Mark>,
    #[serde(skip)]
    unfounded: Unfounded,
}

impl History {
    /// Loads a history, and its ledger.
    pub fn load(group: GroupId, records: &Records) -> (History, Ledger) {
        let history = records.get(&key(group, "marks")).unwrap_or(History::new(group));
        let history = History { unfounded: Unfounded::load(group, records), ..history };
        let ledger = history.read_ledger(records);
        (history, ledger.unwrap_or(Ledger::of(group, [])))
    }

    /// The part of its ledger that belongs in memory.
    pub fn read_ledger(&self, records: &Records) -> Option<Ledger> {
        self.read(records, (self.root, u32::MAX), u64::MAX)
    }

    /// All of the ledger that is on a disk which no node has open.
    #[cfg(feature = "forensics")]
    pub fn read_whole(disk: &dyn crate::disk::Disk, group: GroupId) -> Ledger {
        let history = key(group, "marks").read_all(disk).next().unwrap_or(History::new(group));
        let summary = history.summary_key(history.marks[0]).read_all::<ByteBuf>(disk).next();
        let rows: Vec<Row> = Key::of(Table::Update, group).read_all(disk).collect();
        ledger_of(group, (summary.map(ByteBuf::into_vec), BTreeSet::new()), &rows)
            .unwrap_or(Ledger::of(group, []))
    }

    fn new(group: GroupId) -> History {
        let founding = Mark { depth: 0, id: UpdateId(group.0) };
        let (unclean, unfounded) = Default::default();
        History { group, marks: vec![founding], root: founding, unclean, unfounded }
    }

    /// The depth of the first update that is held.
    pub fn origin(&self) -> u32 {
        self.marks[0].depth
    }

    /// Its ID.
    pub fn origin_id(&self) -> UpdateId {
        self.marks[0].id
    }

    /// The updates that this node holds, in a ledger or folded away.
    pub fn holdings<'a>(&'a self, records: &'a Records, ledger: &'a Ledger) -> impl Holdings + 'a {
        move |id| self.depth_of(records, ledger, id).is_some()
    }

    /// One of those.
    pub fn get(&self, records: &Records, ledger: &Ledger, id: UpdateId) -> Option<SignedUpdate> {
        let held = ledger.graph().position(id).map(|at| ledger.graph().entries[at].update.clone());
        held.or_else(|| {
            let mark = Mark { depth: self.depth_of(records, ledger, id)?, id };
            Some(records.get::<Row>(&self.row_key(mark))?.1)
        })
    }

    /// All of those.
    pub fn updates<'a>(&'a self, records: &'a Records) -> impl Iterator<Item = SignedUpdate> + 'a {
        self.rows(records, self.row_key(self.marks[0])).map(|row| row.1)
    }

    /// The removals of a seat that have been folded away.
    pub fn removals(&self, records: &Records, seat: (PersonId, u32)) -> Vec<SignedUpdate> {
        records.scan(&self.removals_key(seat), tuning::MOST_FOLDED_REMOVALS)
    }

    /// The depths of the invitations of someone that have been folded away.
    pub fn invitations(&self, records: &Records, person: PersonId) -> Vec<u32> {
        records.scan(&self.invitations_key(person), usize::MAX)
    }

    /// All that has been added to a seat's cut, with its authors.
    pub fn extents(&self, records: &Records, seat: (PersonId, u32)) -> Vec<(PersonId, Extent)> {
        records.scan(&self.extents_key(seat), usize::MAX)
    }

    /// The ledger has taken an update.
    pub fn put(&self, records: &mut Records, entry: &Entry) {
        for (at, extent) in (0u8..).zip(entry.update.extents()) {
            let key = self.extents_key(extent.seat).and(entry.id.0).and([at]);
            records.put(&key, &(entry.update.author, extent));
        }
        records.put(&self.row_key(Mark::of(entry)), &(entry.depth, &entry.update));
    }

    /// It has dropped one.
    pub fn delete(&self, records: &mut Records, entry: &Entry) {
        records.delete(&self.row_key(Mark::of(entry)));
        records.delete(&key(self.group, "folded").and(entry.id.0));
        self.removal_key(entry).inspect(|key| records.delete(key));
        self.invitation_keys(entry).for_each(|key| records.delete(&key));
        for (at, extent) in (0u8..).zip(entry.update.extents()) {
            records.delete(&self.extents_key(extent.seat).and(entry.id.0).and([at]));
        }
    }

    /// The marks in memory at which this node trusts everyone.
    pub fn trusted_marks(&self) -> Vec<UpdateId> {
        let held = self.marks.iter().filter(|it| it.depth >= self.root.depth);
        held.map(|it| it.id).filter(|&it| self.unfounded.are_trusted(it)).collect()
    }

    /// It has changed. Some marks may be checkpoints no more, and the latest two become marks.
    ///
    /// A ledger is folded only to a mark, and only a mark's summary is served. To fold clears all who stand
    /// there, so a checkpoint at which this node doubts anyone becomes none.
    pub fn follow(&mut self, records: &mut Records, ledger: &Ledger) {
        let (checkpoints, mut marks) = (ledger.graph().checkpoints(), self.marks.clone());
        let is_checkpoint =
            |id| ledger.graph().position(id).is_some_and(|at| checkpoints.contains(&at));
        marks.retain(|mark| mark.depth <= self.root.depth || is_checkpoint(mark.id));
        for &at in &checkpoints[checkpoints.len().saturating_sub(2)..] {
            let mark = Mark::of(&ledger.graph().entries[at]);
            if marks.last().is_some_and(|it| it.depth < mark.depth) && !self.unclean.contains(&mark)
            {
                let past = ledger.part(|before| before < at);
                if past.seats().doubts_none_but(past.roots().viewer) {
                    self.put_summary(records, mark, &past.summary(), true);
                    marks.push(mark);
                } else {
                    self.unclean.insert(0, mark);
                    self.unclean.truncate(2);
                }
            }
        }
        // A mark goes when its neighbours are nearer to each other than to the present.
        for at in (1..marks.len().saturating_sub(2)).rev() {
            let (earlier, later) = (marks[at - 1].depth, marks[at + 1].depth);
            let most = (ledger.depth() - later).min(longest_stretch(ledger));
            if later - earlier <= most && marks[at] != self.root {
                marks.remove(at);
            }
        }
        if marks != self.marks {
            let gone = self.marks.iter().filter(|mark| !marks.contains(mark));
            gone.for_each(|&mark| records.delete(&self.summary_key(mark)));
            self.unfounded.retain(records, |id| marks.iter().any(|it| it.id == id));
            self.marks = marks;
            self.write(records);
        }
    }

    /// It has been replaced by one that it has nothing in common with, whose updates are yet to be put.
    pub fn begin_again(&mut self, records: &mut Records, ledger: &Ledger) {
        records.erase_all(&Key::of(Table::Update, self.group));
        for rows in ["extent", "folded", "invited", "removal", "summary"] {
            records.erase_all(&key(self.group, rows));
        }
        self.root = Mark::of(&ledger.graph().entries[0]);
        self.marks = vec![self.root];
        self.unfounded.retain(records, |_| false);
        ledger.base().inspect(|it| self.put_summary(records, self.root, it, false));
        self.write(records);
    }

    /// The ledger from the latest mark that has more than `tail` updates after it, if that is later.
    pub fn fold(&mut self, records: &mut Records, ledger: &Ledger, tail: usize) -> Option<Ledger> {
        let position = |mark: &Mark| Some((*mark, ledger.graph().position(mark.id)?));
        let mut marks = self.marks.iter().rev().map_while(position);
        let (mark, at) = marks.find(|&(_, at)| at > 0 && at + tail < ledger.len())?;
        let folded = self.read(records, (mark, u32::MAX), u64::MAX)?;
        debug_assert!(
            folded.digest() == ledger.digest()
                && folded.seats().standing() == ledger.seats().standing()
        );
        (0..at).for_each(|folded| self.index(records, ledger, folded));
        self.set_root(records, mark);
        Some(folded)
    }

    /// The ledger from a mark that comes before all these updates, if this one begins too late, and
    /// that one weighs no more than `room`.
    pub fn unfold(
        &mut self,
        records: &mut Records,
        ledger: &Ledger,
        ids: impl Iterator<Item = UpdateId>,
        room: u64,
    ) -> Option<Ledger> {
        let depth = ids.filter_map(|id| self.depth_of(records, ledger, id)).min()?;
        let mark = Some(self.mark_before(depth)).filter(|mark| mark.depth < self.root.depth)?;
        let unfolded = self.read(records, (mark, u32::MAX), room);
        let weight = unfolded.as_ref().map_or(room, |it| it.weight());
        ledger.graph().meter.add((weight * tuning::STEPS_PER_WEIGHT) as usize);
        unfolded.inspect(|_| self.set_root(records, mark))
    }

    /// The ledger from a mark that comes before all these updates to the last of them, if this one
    /// begins too late, and they are not too far apart.
    pub fn read_around(
        &self,
        records: &Records,
        ledger: &Ledger,
        ids: impl Iterator<Item = UpdateId>,
    ) -> Option<Ledger> {
        let depths: Vec<_> = ids.filter_map(|id| self.depth_of(records, ledger, id)).collect();
        let mark = Some(self.mark_before(*depths.iter().min()?));
        let mark = mark.filter(|mark| mark.depth < self.root.depth)?;
        let room = tuning::READ_FOR_OUTSIDERS;
        let read = self.read(records, (mark, *depths.iter().max()?), room);
        let weight = read.as_ref().map_or(room, |it| it.weight());
        ledger.graph().meter.add((weight * tuning::STEPS_PER_WEIGHT) as usize);
        let mut read = read?;
        read.share_meter(ledger);
        Some(read)
    }

    /// The ledger from the mark before this depth up to it, if that is on the disk and not too long.
    pub fn stretch(&self, records: &Records, ledger: &Ledger, depth: u32) -> Option<Ledger> {
        (depth > self.origin()).then_some(())?;
        let room = tuning::MOST_UNTOUCHED_GATHERED;
        let read = self.read(records, (self.mark_before(depth - 1), depth), room);
        let weight = read.as_ref().map_or(room, |it| it.weight());
        ledger.graph().meter.add((weight * tuning::STEPS_PER_WEIGHT) as usize);
        read
    }

    /// All that follows the mark before these updates and this depth, with that mark's summary.
    pub fn since<'a>(
        &'a self,
        (records, ledger): (&'a Records, &Ledger),
        ids: &[UpdateId],
        depth: u32,
    ) -> (Option<Summary>, impl Iterator<Item = Row> + use<'a>) {
        // Anyone may name an update, so that leads only so far back.
        let floor = ledger.depth().saturating_sub(tuning::LONGEST_STORY);
        let named = ids.iter().filter_map(|&id| self.depth_of(records, ledger, id));
        let depth = named.map(|it| it.max(floor)).fold(depth.min(self.root.depth), u32::min);
        let mark = self.mark_before(depth);
        let summary = records.get_bytes(&self.summary_key(mark)).and_then(Summary::decode);
        (summary, self.rows(records, self.row_key(mark)))
    }

    /// Keeps what `theirs` has from before this history's origin, if that leads up to it and bears
    /// its summary out. It needs nobody's word, since the origin's ID is a hash of all of it.
    ///
    /// Says whether more people turn out to be unfounded at the origin than its bootstrap peer had said.
    pub fn extend_back(&mut self, records: &mut Records, theirs: &Ledger) -> Option<bool> {
        let (_, origin): Row = records.get(&self.row_key(self.marks[0]))?;
        let past = theirs.graph().past_of(&origin.after);
        (origin.under.is_some() && theirs.holds_all(&origin.after)).then_some(())?;
        let mut earlier = theirs.part(|at| past.has(at));
        (earlier.insert_all([&origin]) && earlier.depth() == self.origin()).then_some(())?;
        // Anyone may give the past, so its bootstrap peer's word must add to nobody's doubts.
        let known = self.unfounded.at(self.marks[0].id);
        if !earlier.unfounded().is_subset(&known) {
            earlier = earlier.without_hearsay();
        }
        let has_news = self.doubt_from_origin(records, &earlier);
        for at in 0..earlier.len() - 1 {
            self.put(records, &earlier.graph().entries[at]);
            self.index(records, &earlier, at);
        }
        let mut marks = vec![Mark::of(&earlier.graph().entries[0])];
        earlier.base().inspect(|it| self.put_summary(records, marks[0], it, false));
        // What is more than a stretch gets marks of its own, or it could not be passed on.
        let mut due = marks[0].depth + longest_stretch(&earlier);
        for &at in earlier.graph().checkpoints().iter().filter(|&&at| at + 1 < earlier.len()) {
            let mark = Mark::of(&earlier.graph().entries[at]);
            if mark.depth > due {
                self.put_summary(records, mark, &earlier.part(|it| it < at).summary(), false);
                due = mark.depth + longest_stretch(&earlier);
                marks.push(mark);
            }
        }
        self.marks.splice(..0, marks);
        self.write(records);
        Some(has_news)
    }

    /// Notes who is unfounded after the `earlier` stretch, and so at each mark for as long as that is news.
    fn doubt_from_origin(&mut self, records: &mut Records, earlier: &Ledger) -> bool {
        let has_news = self.unfounded.add(records, self.marks[0].id, earlier.unfounded(), false);
        for pair in self.marks.clone().windows(2).take_while(|_| has_news) {
            let Some(past) = self.read(records, (pair[0], pair[1].depth), u64::MAX) else { break };
            earlier.graph().meter.add((past.weight() * tuning::STEPS_PER_WEIGHT) as usize);
            if !self.unfounded.add(records, pair[1].id, past.unfounded(), false) {
                break;
            }
        }
        has_news
    }

    /// Adds to a request what lets its server find a checkpoint in common.
    pub fn describe(&self, ledger: &Ledger, bookmark: &mut Bookmark) {
        let folded = self.marks.iter().filter(|mark| mark.depth <= self.root.depth);
        bookmark.landmarks.extend(folded.filter(|_| self.root.depth > 0).map(|mark| mark.id));
        bookmark.depths = (!ledger.is_empty()).then(|| (self.origin(), ledger.depth()));
    }

    /// The page that follows a `peer`'s bookmark: see [`Ledger::page`]. Unless the ledger in memory
    /// goes on from the peer's, the pages have all that follows one update, and any summary that it names.
    pub fn page(
        &self,
        (records, ledger): (&Records, &Ledger),
        (peer, bookmark): (PersonId, &Bookmark),
        seat: Option<UpdateId>,
        bytes: usize,
    ) -> Offer {
        let begun = || Some((self.start_for(records, ledger, peer, bookmark)?, 0, None));
        let Some(from) = self.resumed(records, ledger, bookmark).or_else(begun) else {
            return ledger.page(bookmark, seat, bytes);
        };
        Offer { seat, ..self.page_from((records, ledger), from, None, bytes) }
    }

    /// A page of the *stretch* that leads up to the bookmark's first landmark, from a mark before.
    ///
    /// Each stretch comes with a summary, which names everyone who has left, and the latest marks are
    /// close together. So it begins about as many updates back as there are such people.
    pub fn past_page(
        &self,
        (records, ledger): (&Records, &Ledger),
        bookmark: &Bookmark,
        bytes: usize,
    ) -> Option<Offer> {
        let id = *bookmark.landmarks.first()?;
        let last = Mark { depth: self.depth_of(records, ledger, id)?, id };
        let nearest = self.mark_before(last.depth.checked_sub(1)?);
        let length = longest_stretch(ledger).min(ledger.seats().summarised() as u32);
        let is_near =
            |mark: &&Mark| mark.depth < nearest.depth && last.depth - mark.depth <= length;
        let begun = (*self.marks.iter().find(is_near).unwrap_or(&nearest), 0, None);
        let from = self.resumed(records, ledger, bookmark).unwrap_or(begun);
        (from.0.depth < last.depth)
            .then(|| self.page_from((records, ledger), from, Some(last), bytes))
    }

    /// The same if that landmark is an update that this node has dropped. Someone who joined a side
    /// just before it fell has nobody else to learn from how it hangs on the rest.
    pub fn dropped_page(
        &self,
        (records, ledger): (&Records, &Ledger),
        bookmark: &Bookmark,
        dropped: impl Fn(UpdateId) -> Option<SignedUpdate>,
        bytes: usize,
    ) -> Option<Offer> {
        let last = *bookmark.landmarks.first()?;
        let mut weight = 0;
        let mut read = |update: SignedUpdate| {
            weight += update.weight();
            ledger.graph().meter.add((update.weight() * tuning::STEPS_PER_WEIGHT) as usize);
            (weight <= tuning::READ_FOR_OUTSIDERS).then_some(update)
        };
        let (branch, depths) = self.branch_to((records, ledger), last, |id| read(dropped(id)?))?;
        let mark = self.mark_before(*depths.first()?);
        let trunk = self.rows(records, self.row_key(mark));
        let trunk = trunk.take_while(|row| Some(&row.0) <= depths.last()).map(|row| row.1);
        let mut all: Vec<_> = trunk.map(&mut read).collect::<Option<_>>()?;
        all.extend(branch);
        let begun = bookmark.start.filter(|&(root, _)| root == mark.id);
        let (had, resume) = begun.map_or((0, None), |(_, had)| (had as usize, bookmark.resume));
        let sent = resume.and_then(|id| all.iter().position(|it| it.id() == id));
        let rest = all.into_iter().skip(sent.map_or(0, |at| at + 1));
        Some(self.page_of(records, (mark, had, resume), rest, vec![last], bytes))
    }

    /// The dropped updates that lead up to one, each after its predecessors, and the depths of the
    /// held ones that they hang on.
    fn branch_to(
        &self,
        (records, ledger): (&Records, &Ledger),
        last: UpdateId,
        mut dropped: impl FnMut(UpdateId) -> Option<SignedUpdate>,
    ) -> Option<(Vec<SignedUpdate>, BTreeSet<u32>)> {
        let (mut branch, mut depths, mut seen) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        let mut stack = vec![(last, None)];
        while let Some((id, read)) = stack.pop() {
            if let Some(update) = read {
                branch.push(update);
            } else if !seen.insert(id) {
                continue;
            } else if let Some(depth) = self.depth_of(records, ledger, id) {
                depths.insert(depth);
            } else {
                let update = dropped(id)?;
                stack.push((id, Some(update.clone())));
                stack.extend(update.anchors().map(|id| (id, None)));
            }
        }
        Some((branch, depths))
    }

    fn resumed(&self, records: &Records, ledger: &Ledger, bookmark: &Bookmark) -> Option<Progress> {
        let (id, had) = bookmark.start?;
        let mark = Mark { depth: self.depth_of(records, ledger, id)?, id };
        Some((mark, had as usize, bookmark.resume))
    }

    /// The next page of all that follows a mark, or of all that up to the `last`.
    fn page_from(
        &self,
        (records, ledger): (&Records, &Ledger),
        (mark, had, resume): Progress,
        last: Option<Mark>,
        bytes: usize,
    ) -> Offer {
        let sent =
            resume.and_then(|id| Some(Mark { depth: self.depth_of(records, ledger, id)?, id }));
        let first = sent.map_or(self.row_key(mark), |sent| self.row_key(sent).past());
        let is_meant = |row: &Row| last.is_none_or(|last| row.0 <= last.depth);
        let updates = self.rows(records, first).take_while(is_meant).map(|row| row.1);
        let heads = last.map_or_else(|| ledger.heads(), |last| vec![last.id]);
        self.page_of(records, (mark, had, resume), updates, heads, bytes)
    }

    /// A page of what is left of a mark's summary, and then of these updates.
    fn page_of(
        &self,
        records: &Records,
        (mark, had, resume): Progress,
        updates: impl Iterator<Item = SignedUpdate>,
        heads: Vec<UpdateId>,
        bytes: usize,
    ) -> Offer {
        let summary = resume.is_none().then(|| records.get_bytes(&self.summary_key(mark)));
        let summary = summary.flatten().unwrap_or_default();
        let rest = summary.get(had..).unwrap_or_default();
        let piece = rest[..rest.len().min(bytes)].to_vec();
        let (mut used, is_all) = (piece.len(), piece.len() == rest.len());
        let is_first = had == 0 && !piece.is_empty();
        let unfounded = if is_first { self.unfounded.at(mark.id) } else { BTreeSet::new() };
        let start = Some(Start { root: mark.id, offset: had as u32, summary: piece, unfounded });
        let mut page = Offer { start, ..Offer::default() };
        for update in updates {
            used += codec::encode(&update).len();
            if !is_all || used > bytes && !page.updates.is_empty() {
                return page;
            }
            page.updates.push(update);
        }
        Offer { heads, ..page }
    }

    /// The update from which a peer is to be sent everything, unless the ledger in memory will do.
    ///
    /// A node that has nothing in common with this one begins just before its own join. It then has
    /// all that anyone who knows of that join can have missed.
    fn start_for(
        &self,
        records: &Records,
        ledger: &Ledger,
        peer: PersonId,
        bookmark: &Bookmark,
    ) -> Option<Mark> {
        let joined = ledger.seats().joined_at(peer).unwrap_or(ledger.depth());
        let afresh = joined.max(ledger.depth().saturating_sub(tuning::HISTORY_HANDED_ON));
        let landmarks = bookmark.landmarks.iter().take(tuning::MOST_LANDMARKS);
        let common = landmarks.filter_map(|&id| self.find(records, ledger, id));
        // One who is out and far behind begins afresh, unless it would lose a branch by that.
        let has_branch =
            bookmark.landmarks.first().is_some_and(|&id| self.find(records, ledger, id).is_none());
        let is_near = |it: &(u32, _)| {
            !bookmark.is_out || has_branch || it.0 + tuning::HISTORY_HANDED_ON >= afresh
        };
        let origin = bookmark.depths.map_or(0, |(origin, _)| origin);
        match common.max_by_key(|&(depth, _)| depth).filter(is_near) {
            Some((_, cut)) if cut.depth >= origin => (cut.depth < self.root.depth).then_some(cut),
            // Some of this ledger was made beside the summary that the peer began with.
            Some((_, cut)) => Some(self.mark_before(cut.depth)),
            None => {
                let overlaps = |(_, last)| !bookmark.is_out && last >= self.origin();
                let depth = if bookmark.depths.is_some_and(overlaps) { origin } else { afresh };
                Some(self.mark_before(depth))
                    .filter(|it| it.depth.max(self.root.depth).max(origin) > 0)
            }
        }
    }

    /// The latest mark that is no deeper than this, or else the first.
    fn mark_before(&self, depth: u32) -> Mark {
        self.marks[self.marks.partition_point(|mark| mark.depth <= depth).saturating_sub(1)]
    }

    /// An update's depth, if it is held.
    pub fn depth_of(&self, records: &Records, ledger: &Ledger, id: UpdateId) -> Option<u32> {
        self.find(records, ledger, id).map(|(depth, _)| depth)
    }

    /// An update's depth, and its [cut](super::graph::Graph::cut_at).
    fn find(&self, records: &Records, ledger: &Ledger, id: UpdateId) -> Option<(u32, Mark)> {
        let graph = &ledger.graph();
        let held =
            graph.position(id).map(|at| (graph.entries[at].depth, Mark::of(graph.cut_at(at))));
        let has_folded = self.root != self.marks[0];
        held.or_else(|| has_folded.then(|| records.get(&key(self.group, "folded").and(id.0)))?)
    }

    /// The ledger from a mark to a depth, if that weighs no more than `room`.
    fn read(&self, records: &Records, (mark, last): (Mark, u32), room: u64) -> Option<Ledger> {
        let mut weight = 0;
        let fits = |row: Row| {
            weight += row.1.weight();
            (weight <= room).then_some(row)
        };
        let rows = self.rows(records, self.row_key(mark)).take_while(|row| row.0 <= last);
        let rows: Option<Vec<_>> = rows.map(fits).collect();
        let summary = records.get_bytes(&self.summary_key(mark));
        ledger_of(self.group, (summary, self.unfounded.at(mark.id)), &rows?)
    }

    fn rows<'a>(&'a self, records: &'a Records, first: Key) -> impl Iterator<Item = Row> + 'a {
        let all = Key::of(Table::Update, self.group);
        let read = move |first: Key| records.scan_from::<Row>(&all, &first, ROWS_PER_READ);
        std::iter::successors(Some(read(first)), move |rows| {
            let (depth, last) = rows.get(ROWS_PER_READ - 1)?;
            Some(read(self.row_key(Mark { depth: *depth, id: last.id() }).past()))
        })
        .flatten()
    }

    /// Lets an update be found although it is not in memory.
    fn index(&self, records: &mut Records, ledger: &Ledger, at: usize) {
        let (entry, cut) = (&ledger.graph().entries[at], Mark::of(ledger.graph().cut_at(at)));
        records.put(&key(self.group, "folded").and(entry.id.0), &(entry.depth, cut));
        self.removal_key(entry).inspect(|key| records.put(key, &entry.update));
        self.invitation_keys(entry).for_each(|key| records.put(&key, &entry.depth));
    }

    fn set_root(&mut self, records: &mut Records, root: Mark) {
        self.root = root;
        self.write(records);
    }

    fn write(&self, records: &mut Records) {
        records.put(&key(self.group, "marks"), self);
    }

    fn put_summary(
        &mut self,
        records: &mut Records,
        mark: Mark,
        summary: &Summary,
        is_trusted: bool,
    ) {
        self.unfounded.add(records, mark.id, summary.unfounded.clone(), is_trusted);
        records.put(&self.summary_key(mark), &ByteBuf::from(summary.encode()));
    }

    fn row_key(&self, Mark { depth, id }: Mark) -> Key {
        Key::of(Table::Update, self.group).and(depth.to_be_bytes()).and(id.0)
    }

    fn summary_key(&self, mark: Mark) -> Key {
        key(self.group, "summary").and(mark.id.0)
    }

    fn removals_key(&self, (person, generation): (PersonId, u32)) -> Key {
        key(self.group, "removal").and(person.0).and(generation.to_be_bytes())
    }

    fn invitations_key(&self, person: PersonId) -> Key {
        key(self.group, "invited").and(person.0)
    }

    fn invitation_keys(&self, entry: &Entry) -> impl Iterator<Item = Key> {
        let invites = entry.update.invites().iter();
        invites.map(|it| self.invitations_key(it.profile.person).and(entry.id.0))
    }

    fn extents_key(&self, (person, generation): (PersonId, u32)) -> Key {
        key(self.group, "extent").and(person.0).and(generation.to_be_bytes())
    }

    fn removal_key(&self, entry: &Entry) -> Option<Key> {
        let Action::Remove { person, generation, .. } = entry.update.action else { return None };
        Some(self.removals_key((person, generation)).and(entry.id.0))
    }
}

/// An update with its depth.
type Row = (u32, SignedUpdate);

/// Where some pages begin, how much of its summary has been sent, and the last update that has.
type Progress = (Mark, usize, Option<UpdateId>);

/// How far apart marks may be. A stretch has to fit in memory, and comes with a summary.
fn longest_stretch(ledger: &Ledger) -> u32 {
    (tuning::PERIODS_IN_A_STRETCH * ledger.summary_period()) as u32
}

fn key(group: GroupId, name: &str) -> Key {
    Key::of(Table::Aside, group).and(name)
}

/// The ledger of some rows that were checked when they came, of which the first has this summary.
fn ledger_of(
    group: GroupId,
    (summary, unfounded): (Option<Vec<u8>>, BTreeSet<u32>),
    rows: &[Row],
) -> Option<Ledger> {
    let mut ledger = match summary {
        Some(bytes) => {
            let summary = Summary { unfounded, ..Summary::decode(bytes)? };
            Ledger::resumed(group, &rows.first()?.1, summary.into())
        }
        None => Ledger::of(group, []),
    };
    ledger.restore(rows.iter().map(|(_, update)| (update.id(), update)));
    Some(ledger)
}
