//! Finding a file's holders.
//!
//! A *canvass* goes down a list of readers and asks each to keep the file, until enough have a
//! *seat*: they hold it, or may be about to. Whoever refuses, or stays silent, gives theirs to the next.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;

use super::{audits, claims::Claims, handovers, quoted, ranks, rest::Rest, serving::say};
use crate::{
    context::Context,
    copies::{self, Stake},
    files::{FileTalk, Holding, catalogue::Entry},
    group::{accounts, common::Common},
    ids::{FileId, PersonId},
    messages::twins::Place,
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
    questions: BTreeMap<PersonId, Question>,
    due_at: Instant,
    /// One for saving rests, and begins again. So does an audit that found too few with room, or one at work.
    rest: Rest,
    is_resting: bool,
    has_succeeded: bool,
}

/// What one reader has been asked, and has said.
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
        self.all[&(Aim::Save, id)].questions.get(&holder).is_some_and(|it| it.is_filed(now))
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
            let question = canvass.questions.get_mut(&peer).filter(|it| it.nonce == nonce);
            let Some(question) = question else { continue };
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
            canvass.rest.hurry();
            canvass.due_at = canvass.due_at.min(canvass.rest.until);
            self.due_at = Some(now);
        }
    }

    /// Voids all that a peer has said.
    pub fn forget(&mut self, peer: PersonId) {
        self.all.values_mut().for_each(|it| _ = it.questions.remove(&peer));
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
        let claims = (aim == Aim::Leave).then(|| Claims::on(cx, common, &entry));
        let order = || self.order(cx, common, &entry, (aim, claims.as_ref()));
        let ([readers, onlookers], wanted) = match aim {
            Aim::Save => {
                let readers = order();
                let wanted = readers.len().min(tuning::KEEPERS - 1);
                ([readers, Vec::new()], wanted)
            }
            Aim::Quote(place) => {
                let mut holders = quoted::holders(cx, common, &entry, place)?;
                // Of hundreds who have to be told, those who are known to answer go first.
                holders.0[1].sort_by_key(|&it| (self.standing(cx, it), cx.view().reach(it)));
                holders
            }
            Aim::Audit | Aim::Evict | Aim::Yield | Aim::Leave => {
                ([order(), Vec::new()], tuning::KEEPERS)
            }
        };
        let occasion = if let Aim::Quote(place) = aim { Some(place) } else { None };
        let onlookers = onlookers.into_iter().map(|it| (it, occasion));
        let (mut seats, mut is_keeper) = (Vec::new(), false);
        self.due_at = cx.now + tuning::FILE_REPEAT / 4;
        for (peer, occasion) in readers.into_iter().map(|it| (it, None)).chain(onlookers) {
            if seats.len() + usize::from(is_keeper) == wanted || is_keeper && aim == Aim::Evict {
                break;
            } else if peer == cx.me {
                is_keeper = true;
                continue;
            }
            // An onlooker's copy is left to other onlookers, who know of none.
            let word = self.questions.get(&peer).and_then(|it| it.word);
            let is_unaware = aim == Aim::Leave && matches!(word, Some((Holding::Unknown, _)));
            let occasion = if is_unaware { quoted::occasion(&entry) } else { occasion };
            let standing = self.ask(cx, &entry, peer, occasion);
            let is_excused = (aim, standing) == (Aim::Audit, Standing::Silent)
                && audits::silence(cx, common.id, peer) < tuning::KEEPER_PATIENCE;
            if standing <= Standing::Awaited || is_excused {
                seats.push(standing);
            }
        }
        let is_open = seats.contains(&Standing::Awaited)
            || aim != Aim::Audit && seats.contains(&Standing::Fetching);
        match aim {
            _ if is_open => return Some(()),
            Aim::Audit => cx.vault.set_keeper(id, is_keeper),
            Aim::Evict | Aim::Yield => {
                let keepers = seats.iter().filter(|&&it| it == Standing::Filed);
                // This node's own user may want it again.
                let stakes = keepers.map(|_| Stake::Keeps).chain([Stake::MayRead]);
                cx.vault.erase(id, copies::may_go(false, stakes)?);
            }
            Aim::Leave => return self.leave(cx, common, &entry, &claims?),
            Aim::Quote(_) if seats.len() == wanted => {
                debug_assert!(seats.iter().all(|&it| it == Standing::Filed));
                self.has_succeeded = true;
                return None;
            }
            Aim::Save | Aim::Quote(_) => {}
        }
        // Whoever refuses for want of room then makes some, and whoever is fetching may yet run out of it.
        let may_gain = seats.contains(&Standing::Fetching)
            || seats.len() + usize::from(is_keeper) < wanted
                && self.questions.values().any(|it| matches!(it.word, Some((Holding::Refused, _))));
        self.rest.begin(cx.now);
        (self.is_resting, self.due_at) = (true, self.rest.until);
        let is_sooner = self.due_at < cx.now + tuning::AUDIT_INTERVAL;
        (aim < Aim::Audit || aim == Aim::Audit && may_gain && is_sooner).then_some(())
    }

    /// The members have answered. Erases this copy if it may go, or asks those who are out if their word would do.
    fn leave(
        &mut self,
        cx: &mut Context,
        common: &Common,
        entry: &Entry,
        claims: &Claims,
    ) -> Option<()> {
        let is_filed = |it| self.standing(cx, it) == Standing::Filed;
        // Until their messages are the same, they may have a handover that this node lacks.
        let is_level = |it| accounts::is_settled(cx, common, it);
        let said = |it| match self.standing(cx, it) {
            Standing::Done if is_level(it) => Stake::Settled,
            Standing::Held if is_level(it) => Stake::Holds,
            _ => Stake::MayRead,
        };
        if let Some(permit) = claims.permit(cx, common, is_filed, said) {
            cx.vault.erase(entry.label.id(), permit);
            self.has_succeeded = true;
            return None;
        }
        let at_best = |it| if is_level(it) { Stake::Settled } else { Stake::MayRead };
        claims.permit(cx, common, is_filed, at_best)?;
        let mut formers = claims.people(cx, common).1;
        formers.retain(|&it| self.standing(cx, it) != Standing::Done);
        formers.truncate(tuning::SOURCES_TRIED);
        let is_awaited = |&it: &PersonId| self.ask(cx, entry, it, None) == Standing::Awaited;
        (!formers.is_empty() && formers.iter().all(is_awaited)).then_some(())
    }

    /// Whom to ask, in order.
    fn order(
        &self,
        cx: &Context,
        common: &Common,
        entry: &Entry,
        (aim, claims): (Aim, Option<&Claims>),
    ) -> Vec<PersonId> {
        let mut readers =
            claims.map_or_else(|| ranks::keepers(cx, common, entry), |it| it.people(cx, common).0);
        if matches!(aim, Aim::Audit | Aim::Evict) {
            readers.truncate(tuning::MOST_AUDITED);
            // Whoever is out, or far down, has the last rank.
            readers.extend((!readers.contains(&cx.me)).then_some(cx.me));
            return readers;
        }
        readers.retain(|&it| it != cx.me);
        // If the near ones are cut off, only those who are known to answer are worth the wait.
        let silent = self.questions.keys().filter(|&&it| self.standing(cx, it) == Standing::Silent);
        let trusts_map = silent.count() < tuning::SOURCES_TRIED;
        readers.sort_by_cached_key(|&peer| {
            let is_far = trusts_map && !common.mesh.are_together(cx.me, peer);
            let reach = cx.view().reach(peer);
            (
                claims.is_some_and(|it| it.is_by_handover(peer)),
                self.standing(cx, peer),
                reach >= Reach::Suspect,
                is_far,
                !trusts_map && reach != Reach::Up,
            )
        });
        readers
    }

    /// Asks a reader, or asks again if that is due and they still have a seat. Anyone else is told the `occasion`.
    fn ask(
        &mut self,
        cx: &mut Context,
        Entry { label, .. }: &Entry,
        peer: PersonId,
        occasion: Option<Place>,
    ) -> Standing {
        let (now, standing) = (cx.now, self.standing(cx, peer));
        if standing > Standing::Unasked {
            return standing;
        }
        let question = self.questions.entry(peer).or_insert_with(|| Question::new(cx));
        if standing == Standing::Unasked || question.repeat_at() <= now {
            // An answer may take longer than the wait for it, and must then still fit.
            if question.word.is_some_and(|(_, to)| to == question.drawn_at) {
                (question.nonce, question.drawn_at) = (cx.rng.random(), now);
            }
            question.asked_at = now;
            let talk = match occasion {
                Some(place) => FileTalk::KeepQuoted(question.nonce, Box::new((*label, place))),
                None => FileTalk::Keep(question.nonce),
            };
            say(cx, peer, label.group, label.id(), talk);
        }
        self.due_at = self.due_at.min(question.repeat_at());
        self.standing(cx, peer)
    }

    fn standing(&self, cx: &Context, peer: PersonId) -> Standing {
        let Some(question) = self.questions.get(&peer) else { return Standing::Unasked };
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
            Some(Holding::Unknown | Holding::Filed) | None => Standing::Awaited,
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
            Holding::Refused | Holding::Unknown | Holding::Done | Holding::Held => 0,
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
