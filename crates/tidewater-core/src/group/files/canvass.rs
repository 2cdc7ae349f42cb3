//! Finding a file's holders.
//!
//! For each [claim](super::claims), a *canvass* goes down a list of members and asks each to keep the file, until enough have a
//! *seat*: they hold it, or may be about to. Whoever refuses, or stays silent, gives theirs to the next.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;

use super::{
    audits,
    claims::{Candidate, Claim, Claims, Interest},
    handovers, ranks,
    rest::Rest,
    serving::say,
};
use crate::{
    context::Context,
    copies::Stake,
    files::{FileTalk, Holding, Term, catalogue::Entry},
    group::{accounts, common::Common},
    ids::{FileId, PersonId},
    messages::{Origin, twins::Place},
    seam::{Class, GroupView, Output, Reach, View},
    time::{Instant, earliest},
    tuning,
    wire::Talk,
};

/// What a canvass is for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Aim {
    /// Two near readers are to hold this node's own file, so that its message can be saved.
    Save,
    /// Two members are to hold a file that this node's handover in this place quotes, so that that can be saved.
    Quote(Place),
    /// The first three by rank who can are to hold it.
    Audit,
    /// The same, and if all three rank before this node and have filed it, this copy goes.
    Evict,
    /// The user waits for room. This copy goes if any three have filed it.
    Yield,
    /// The group is deleted. This copy goes once three members have filed it, or nobody needs it.
    Leave,
}

#[derive(Default)]
pub struct Canvasses {
    all: BTreeMap<(Aim, FileId), Canvass>,
    due_at: Option<Instant>,
    /// The files of a deleted group that the rule has let go in this run.
    released: BTreeSet<FileId>,
    /// The quoted files that have lately found their holders.
    held: BTreeSet<(Place, FileId)>,
}

#[derive(Default)]
struct Canvass {
    questions: BTreeMap<Candidate, Question>,
    due_at: Instant,
    /// One for saving rests, and begins again. So does an audit that found too few with room, or one at work.
    rest: Rest,
    is_resting: bool,
    has_succeeded: bool,
}

/// What one member has been asked for one term, and has said.
struct Question {
    nonce: u64,
    /// When that was drawn. No answer to it is older.
    drawn_at: Instant,
    asked_at: Instant,
    /// Their last word, with the time of the nonce that it answers.
    word: Option<(Holding, Instant)>,
    /// When they last answered, and last got further. At first, when they were asked.
    heard_at: Instant,
    gained_at: Instant,
}

/// How a reader stands, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    Filed,
    Fetching,
    Awaited,
    Unasked,
    Silent,
    Unable,
    Held,
    Done,
}

impl Canvasses {
    pub fn deadline(&self) -> Option<Instant> {
        self.due_at
    }

    /// Whether a review should wait before it begins more.
    pub fn is_busy(&self) -> bool {
        self.all.range((Aim::Audit, FileId::default())..).filter(|it| !it.1.is_resting).count()
            >= tuning::AUDITS_AT_ONCE
    }

    /// Whether a deleted group has to stay for a file, whether or not that is here.
    pub fn answers_for(&self, cx: &Context, common: &Common, entry: &Entry) -> bool {
        !self.released.contains(&entry.label.id())
            && handovers::is_unknown_to_some(cx, common, entry)
    }

    pub fn begin(&mut self, now: Instant, id: FileId, aim: Aim) {
        self.all.entry((aim, id)).or_insert_with(|| {
            self.due_at = Some(now);
            Canvass::default()
        });
    }

    /// A reader has the message of this node's own file. Says whether they have lately filed that too.
    pub fn on_receipt(&mut self, now: Instant, id: FileId, holder: PersonId) -> bool {
        self.begin(now, id, Aim::Save);
        let canvass = self.all.entry((Aim::Save, id)).or_default();
        let theirs = || canvass.questions.iter().filter(|it| it.0.0 == holder).map(|it| it.1);
        let is_filed = theirs().any(|it| it.is_filed(now));
        // One who has said more than that it lacks the message will speak again when it has the file.
        if canvass.is_resting
            && theirs().all(|it| matches!(it.word, None | Some((Holding::Unknown, _))))
        {
            canvass.hurry();
            self.due_at = earliest([self.due_at, Some(canvass.due_at)]);
        }
        is_filed
    }

    /// Those that have since the last call.
    pub fn take_held(&mut self) -> BTreeSet<(Place, FileId)> {
        std::mem::take(&mut self.held)
    }

    pub fn on_word(
        &mut self,
        cx: &mut Context,
        common: &Common,
        (peer, id): (PersonId, FileId),
        nonce: u64,
        word: Holding,
    ) {
        for (&(aim, _), canvass) in self.all.iter_mut().filter(|it| it.0.1 == id) {
            let mut all = canvass.questions.iter_mut();
            let question = all.find(|(asked, it)| (asked.0, it.nonce) == (peer, nonce));
            let Some((_, question)) = question.filter(|_| word != Holding::Come) else {
                // A holder remembers only the last question, which may have been another canvass's.
                if matches!(word, Holding::Come | Holding::Filed) && canvass.reopen(peer) {
                    (canvass.due_at, self.due_at) = (cx.now, Some(cx.now));
                }
                continue;
            };
            audits::on_answer(&mut cx.records, common.id, peer);
            let has_gained = question.take(cx.now, word);
            if !canvass.is_resting || has_gained {
                (canvass.due_at, self.due_at) = (cx.now, Some(cx.now));
            }
            // Its receipt did not count before.
            if aim == Aim::Save && word == Holding::Filed {
                let entry = Entry::load(&cx.records, common.id, id);
                for (epoch, _, number) in entry.iter().flat_map(ranks::places) {
                    let query = Talk::QueryShelf(number.run, epoch);
                    cx.emit(Output::Say(peer, Class::Request, common.id, query));
                }
            }
        }
    }

    /// Someone has come into reach.
    pub fn hurry(&mut self, now: Instant) {
        for canvass in self.all.values_mut().filter(|it| it.is_resting) {
            canvass.hurry();
            self.due_at = Some(now);
        }
    }

    /// Voids all that a peer has said.
    pub fn forget(&mut self, peer: PersonId) {
        self.all.values_mut().for_each(|it| it.questions.retain(|asked, _| asked.0 != peer));
    }

    /// This node has said that it keeps a file. Whoever heard that may erase theirs, so what they said before is void.
    pub fn on_promise(&mut self, id: FileId) {
        self.all.entry((Aim::Evict, id)).and_modify(|it| it.questions.clear());
        // Nothing ranks two who yield at once, so they would void each other without end.
        self.all.remove(&(Aim::Yield, id));
        self.all.remove(&(Aim::Leave, id));
    }

    pub fn poll(&mut self, cx: &mut Context, common: &Common) {
        if self.due_at.is_some_and(|at| at <= cx.now) {
            let is_over = |&subject: &_, it: &mut Canvass| {
                it.due_at <= cx.now && it.poll(cx, common, subject).is_none()
            };
            for ((aim, id), canvass) in Vec::from_iter(self.all.extract_if(.., is_over)) {
                match aim {
                    _ if !canvass.has_succeeded => {}
                    Aim::Quote(place) => _ = self.held.insert((place, id)),
                    _ => _ = self.released.insert(id),
                }
                // Only a holder's question passes over the keepers who are full.
                if aim == Aim::Save && cx.vault.is_keeper(id) {
                    self.begin(cx.now, id, Aim::Audit);
                }
            }
            self.due_at = earliest(self.all.values().map(|it| Some(it.due_at)));
        }
    }
}

impl Canvass {
    /// Takes the next step. None once it is over.
    fn poll(&mut self, cx: &mut Context, common: &Common, (aim, id): (Aim, FileId)) -> Option<()> {
        let entry = Entry::load(&cx.records, common.id, id)?;
        let is_unsaved = || entry.messages.iter().any(|it| common.mail.outbox.seeks_holders(it.0));
        (aim != Aim::Save || is_unsaved()).then_some(())?;
        if std::mem::take(&mut self.is_resting) {
            self.questions.retain(|_, it| it.is_filed(cx.now));
        }
        (aim != Aim::Leave || common.is_dismissed).then_some(())?;
        let claims = (aim != Aim::Save).then(|| Claims::on(cx, &entry));
        let lists = match &claims {
            None => vec![self.savers(cx, common, &entry)],
            Some(claims) => self.lists(cx, common, claims, aim)?,
        };
        let (mut seats, mut is_keeper, mut is_short) = (Vec::new(), false, false);
        self.due_at = cx.now + tuning::FILE_REPEAT / 4;
        for (candidates, wanted) in lists {
            let (found, has_seat) = self.fill(cx, &entry, aim, (candidates, wanted));
            is_short |= found.len() + usize::from(has_seat) < wanted;
            is_keeper |= has_seat;
            seats.extend(found);
        }
        let is_open = seats.contains(&Standing::Awaited)
            || aim != Aim::Audit && seats.contains(&Standing::Fetching);
        match aim {
            _ if is_open => return Some(()),
            Aim::Audit => cx.vault.set_keeper(id, is_keeper),
            Aim::Evict if is_keeper => return None,
            Aim::Evict | Aim::Yield => {
                let permit =
                    claims?.permit(cx, common, (&self.filed(cx), false), |_| Stake::MayRead);
                cx.vault.erase(id, permit?);
            }
            Aim::Leave => return self.leave(cx, common, &entry, &claims?),
            Aim::Quote(_) if !is_short => {
                debug_assert!(seats.iter().all(|&it| it == Standing::Filed));
                self.has_succeeded = true;
                return None;
            }
            Aim::Save | Aim::Quote(_) => {}
        }
        // Whoever refuses for want of room then makes some, and whoever is fetching may yet run out of it.
        let may_gain = seats.contains(&Standing::Fetching)
            || is_short
                && self.questions.values().any(|it| matches!(it.word, Some((Holding::Refused, _))));
        self.rest.begin(cx.now);
        (self.is_resting, self.due_at) = (true, self.rest.until);
        let is_sooner = self.due_at < cx.now + tuning::AUDIT_INTERVAL;
        (aim < Aim::Audit || aim == Aim::Audit && may_gain && is_sooner).then_some(())
    }

    fn hurry(&mut self) {
        self.rest.hurry();
        self.due_at = self.due_at.min(self.rest.until);
    }

    /// A peer has the file now. Forgets that it has said otherwise, and says whether it had.
    fn reopen(&mut self, peer: PersonId) -> bool {
        let is_outdated = |asked: &Candidate, it: &mut Question| {
            asked.0 == peer && matches!(it.word, Some((Holding::Refused | Holding::Fetching(_), _)))
        };
        self.questions.extract_if(.., is_outdated).count() > 0
    }

    /// Asks down one list until so many have a seat. Returns how those stand, and whether this node has one too.
    fn fill(
        &mut self,
        cx: &mut Context,
        entry: &Entry,
        aim: Aim,
        (candidates, wanted): (Vec<Candidate>, usize),
    ) -> (Vec<Standing>, bool) {
        let (mut seats, mut is_keeper) = (Vec::new(), false);
        for candidate @ (peer, _) in candidates {
            if seats.len() + usize::from(is_keeper) == wanted || is_keeper && aim == Aim::Evict {
                break;
            } else if peer == cx.me {
                is_keeper = true;
                continue;
            }
            let standing = self.ask(cx, entry, candidate);
            let is_excused = (aim, standing) == (Aim::Audit, Standing::Silent)
                && audits::silence(cx, entry.label.group, peer) < tuning::KEEPER_PATIENCE;
            if standing <= Standing::Awaited || is_excused {
                seats.push(standing);
            }
        }
        (seats, is_keeper)
    }

    /// Who has lately promised to keep it, and for what.
    fn filed(&self, cx: &Context) -> Vec<Candidate> {
        self.questions.iter().filter(|it| it.1.is_filed(cx.now)).map(|it| *it.0).collect()
    }

    /// The members have answered. Erases this copy if it may go, or asks those who are out if their word would do.
    fn leave(
        &mut self,
        cx: &mut Context,
        common: &Common,
        entry: &Entry,
        claims: &Claims,
    ) -> Option<()> {
        // What someone who is out says holds for every term.
        let (filed, term) = (self.filed(cx), claims.bound.first().map(|it| it.place));
        let standing = |it| term.map(|term| self.standing(cx, (it, term)));
        // Until their messages are the same, they may have a handover that this node lacks.
        let is_level = |it| accounts::is_settled(cx, common, it);
        let said = |it| match standing(it) {
            Some(Standing::Done) if is_level(it) => Stake::Settled,
            Some(Standing::Held) if is_level(it) => Stake::Holds,
            _ => Stake::MayRead,
        };
        if let Some(permit) = claims.permit(cx, common, (&filed, true), said) {
            cx.vault.erase(entry.label.id(), permit);
            self.has_succeeded = true;
            return None;
        }
        let at_best = |it| if is_level(it) { Stake::Settled } else { Stake::MayRead };
        claims.permit(cx, common, (&filed, true), at_best)?;
        let mut formers = claims.formers(cx, common);
        formers.retain(|&it| standing(it) != Some(Standing::Done));
        let term = term?;
        formers.truncate(tuning::SOURCES_TRIED);
        let is_awaited = |&it: &PersonId| self.ask(cx, entry, (it, term)) == Standing::Awaited;
        (!formers.is_empty() && formers.iter().all(is_awaited)).then_some(())
    }

    /// Whom to ask so that this node's own message is saved, in order, and how many are needed.
    fn savers(&self, cx: &Context, common: &Common, entry: &Entry) -> (Vec<Candidate>, usize) {
        let places = ranks::places(entry);
        let shelves =
            Vec::from_iter(places.filter_map(|it| Some((it, ranks::roster(cx, common, it)?))));
        let candidate = |person| {
            let shelf = shelves.iter().rfind(|it| common.keys.keyring.is_reader(&it.1, person))?;
            (person != cx.me).then_some((Interest::Reader, (person, shelf.0)))
        };
        let all =
            Vec::from_iter(ranks::readers(cx, common, entry).into_iter().filter_map(candidate));
        let wanted = all.len().min(tuning::KEEPERS - 1);
        (self.nearest_first(cx, common, all), wanted)
    }

    /// The same for any other aim, for each claim that it is about.
    fn lists(
        &self,
        cx: &Context,
        common: &Common,
        claims: &Claims,
        aim: Aim,
    ) -> Option<Vec<(Vec<Candidate>, usize)>> {
        let others = |claim: &Claim| {
            let mut all = claims.candidates(cx, common, claim);
            all.retain(|it| it.1.0 != cx.me);
            all
        };
        let by_rank = |claim: &Claim| {
            let all = claims.candidates(cx, common, claim).into_iter().map(|it| it.1);
            // Whoever is out, or far down, has the last rank.
            let mut all = Vec::from_iter(all.take(tuning::MOST_AUDITED));
            all.extend(all.iter().all(|it| it.0 != cx.me).then_some((cx.me, claim.place)));
            (all, tuning::KEEPERS)
        };
        Some(match aim {
            Aim::Quote(place) => {
                let id = handovers::id_at(&cx.records, common.id, place)?;
                common.mail.outbox.seeks_holders(id).then_some(())?;
                let claim = Claim::of(&cx.records, common.id, Origin::Quoted(place))?;
                let mut all = others(&claim);
                all.retain(|it| it.1.1 == place);
                // Of hundreds of onlookers, those who are known to answer go first.
                all.sort_by_key(|&(interest, it)| {
                    (interest == Interest::Onlooker)
                        .then(|| (self.standing(cx, it), cx.view().reach(it.0)))
                });
                let wanted = claim.roster.len().min(tuning::KEEPERS) - 1;
                vec![(all.into_iter().map(|it| it.1).collect(), wanted)]
            }
            Aim::Audit => claims.longest().map(by_rank).collect(),
            Aim::Evict => claims.bound.iter().map(by_rank).collect(),
            Aim::Save | Aim::Yield | Aim::Leave => {
                let list = |it| (self.nearest_first(cx, common, others(it)), tuning::KEEPERS);
                claims.bound.iter().map(list).collect()
            }
        })
    }

    fn nearest_first(
        &self,
        cx: &Context,
        common: &Common,
        mut all: Vec<(Interest, Candidate)>,
    ) -> Vec<Candidate> {
        // If the near ones are cut off, only those who are known to answer are worth the wait.
        let silent = self.questions.keys().filter(|&&it| self.standing(cx, it) == Standing::Silent);
        let trusts_map = silent.count() < tuning::SOURCES_TRIED;
        all.sort_by_cached_key(|&(interest, candidate @ (peer, _))| {
            let is_far = trusts_map && !common.mesh.are_together(cx.me, peer);
            let reach = cx.view().reach(peer);
            (
                interest,
                self.standing(cx, candidate),
                reach >= Reach::Suspect,
                is_far,
                !trusts_map && reach != Reach::Up,
            )
        });
        all.into_iter().map(|it| it.1).collect()
    }

    /// Asks a member, or asks again if that is due and they still have a seat.
    fn ask(&mut self, cx: &mut Context, entry: &Entry, candidate: Candidate) -> Standing {
        let (now, standing, (peer, place)) = (cx.now, self.standing(cx, candidate), candidate);
        if standing > Standing::Unasked {
            return standing;
        }
        let question = self.questions.entry(candidate).or_insert_with(|| Question::new(cx));
        if standing == Standing::Unasked || question.repeat_at() <= now {
            // An answer may take longer than the wait for it, and must then still fit.
            if question.word.is_some_and(|(_, to)| to == question.drawn_at) {
                (question.nonce, question.drawn_at) = (cx.rng.random(), now);
            }
            question.asked_at = now;
            let is_own = entry.origins().any(|it| matches!(it, Origin::Shelf(own) if own == place));
            let term = Box::new(Term { place, label: (!is_own).then_some(entry.label) });
            say(
                cx,
                peer,
                entry.label.group,
                entry.label.id(),
                FileTalk::Keep(question.nonce, term),
            );
        }
        self.due_at = self.due_at.min(question.repeat_at());
        self.standing(cx, candidate)
    }

    fn standing(&self, cx: &Context, candidate @ (peer, _): Candidate) -> Standing {
        let Some(question) = self.questions.get(&candidate) else { return Standing::Unasked };
        let (silence, stall) = (cx.now - question.heard_at, cx.now - question.gained_at);
        // One who was down long ago gets a moment to show that they are back.
        let is_down = cx.view().reach(peer) == Reach::Down && silence >= tuning::FILE_REPEAT / 4;
        match question.word.map(|(word, _)| word) {
            _ if question.is_filed(cx.now) => Standing::Filed,
            Some(Holding::Held) => Standing::Held,
            Some(Holding::Done) => Standing::Done,
            Some(Holding::Refused) => Standing::Unable,
            _ if is_down || silence >= tuning::FILE_PATIENCE => Standing::Silent,
            Some(Holding::Fetching(_)) if stall >= tuning::HOLDER_PATIENCE => Standing::Unable,
            Some(Holding::Fetching(_)) => Standing::Fetching,
            Some(Holding::Unknown) if stall >= tuning::FILE_PATIENCE => Standing::Unable,
            Some(Holding::Unknown | Holding::Filed | Holding::Come) | None => Standing::Awaited,
        }
    }
}

impl Question {
    fn new(cx: &mut Context) -> Question {
        let (nonce, now) = (cx.rng.random(), cx.now);
        Question { nonce, drawn_at: now, asked_at: now, word: None, heard_at: now, gained_at: now }
    }

    /// As with a receipt, the holder may have lost its disk since an older word.
    fn is_filed(&self, now: Instant) -> bool {
        matches!(self.word, Some((Holding::Filed, at)) if now - at < tuning::RECEIPT_LIFE)
    }

    /// Takes an answer, and says whether it shows progress.
    fn take(&mut self, now: Instant, word: Holding) -> bool {
        let pieces = |word| match word {
            Holding::Filed => u32::MAX,
            Holding::Fetching(pieces) => u32::from(pieces),
            Holding::Refused | Holding::Unknown | Holding::Done | Holding::Held | Holding::Come => {
                0
            }
        };
        let last = self.word.replace((word, self.drawn_at));
        let has_gained = pieces(word) > last.map_or(0, |it| pieces(it.0));
        (self.heard_at, self.gained_at) = (now, if has_gained { now } else { self.gained_at });
        has_gained
    }

    /// One who lacks the message is probably about to get it.
    fn repeat_at(&self) -> Instant {
        let soon = (self.asked_at - self.gained_at).max(tuning::LEAST_FILE_WAIT);
        let is_unknown = self.word == Some((Holding::Unknown, self.drawn_at));
        self.asked_at + if is_unknown { soon.min(tuning::FILE_REPEAT) } else { tuning::FILE_REPEAT }
    }
}
