//! This node's place in a group, as its peers' hellos show it: whether it has a seat, and
//! whether there are people who believe in another group.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::{
    api::{Happening, MAX_MEMBERS, Standing},
    context::Context,
    epochs::Keys,
    ids::{GroupId, PersonId, UpdateId},
    ledger::{Ledger, LedgerDigest},
    records::{Key, Table},
    seam::{Reach, View},
    time::{Instant, earliest},
    tuning,
    wire::Hello,
};

/// One group's presence.
pub struct Presence {
    group: GroupId,
    /// Those who are members of another group by this name: since when, and whether that has lasted.
    rivals: BTreeMap<PersonId, (Instant, bool)>,
    /// The latest peers whose ledgers have shown that they would not take all of this node's.
    /// Any other rival may only be slow to fetch, or to be fetched from.
    opposed: VecDeque<PersonId>,
    /// The joins that seat this node in the ledgers that it has refused.
    aliases: BTreeMap<PersonId, UpdateId>,
    /// The same by the digests of the latest such ledgers.
    joins: VecDeque<(LedgerDigest, UpdateId)>,
    /// Those who stand here, and go by a ledger that this node has refused, in which one of the two
    /// has no seat under the same join.
    strays: BTreeMap<PersonId, Stray>,
    /// The strays that have turned out to belong to the other side of a schism. That may yet heal, so
    /// they keep their seats until a user removes them.
    parted: BTreeSet<PersonId>,
    /// The same, as the disk has them. With each, whether that is from an earlier run, and nothing
    /// has been found out about them since.
    named: BTreeMap<PersonId, bool>,
    /// The digests of this node's ledger and of the last that was found to be in a deadlock with it.
    deadlock: Option<(LedgerDigest, LedgerDigest)>,
    /// Members whose ledger differs from this one: their digest, and since when it has been that.
    /// They are noted if this node doubts its own word, or if they do not list it.
    laggards: BTreeMap<PersonId, (LedgerDigest, Instant)>,
    /// The first member to say that this node's join does not count, of those who should know.
    refused_by: Option<Lasting<PersonId>>,
    /// The same for one whose own ledger shows that it will not take that join.
    shut_out_by: Option<Lasting<PersonId>>,
    /// The last member to list this node since then. Its word counts once that one is out of reach.
    listed_by: Option<PersonId>,
    /// This node's ledger, if a later one that seats it has turned out to be apart from that.
    stranded_at: Option<Lasting<LedgerDigest>>,
    was_side_gone: bool,
    /// The latest peers to have shown such a ledger, with a seat for themselves.
    ahead: VecDeque<PersonId>,
    /// When a rival last said hello.
    other_side_heard_at: Instant,
    told: Option<Standing>,
}

/// What is often so for a moment, and is told to the user only if it lasts.
struct Lasting<T> {
    what: T,
    /// None once it has.
    due: Option<Instant>,
}

impl<T> Lasting<T> {
    fn new(cx: &Context, what: T) -> Lasting<T> {
        Lasting { what, due: Some(cx.now + 3 * tuning::REFUSAL_WAIT) }
    }

    fn has_lasted(&self) -> bool {
        self.due.is_none()
    }

    /// What is left of it now.
    fn poll(self, now: Instant, is_so: impl FnOnce(&T) -> bool) -> Option<Lasting<T>> {
        is_so(&self.what).then(|| Lasting { due: self.due.filter(|&due| due > now), ..self })
    }
}

/// When a member was first seen to go by a ledger that lacks this node's seat, and when that ledger
/// is next looked at.
#[derive(Clone, Copy)]
struct Stray {
    since: Instant,
    due: Instant,
}

impl Presence {
    pub fn load(group: GroupId, cx: &Context) -> Presence {
        let all = named_key(group);
        let named = cx.records.scan_named::<bool>(&all, &all, MAX_MEMBERS);
        let named = named.filter_map(|(it, _)| Some((PersonId(it.try_into().ok()?), true)));
        Presence {
            group,
            rivals: BTreeMap::new(),
            opposed: VecDeque::new(),
            aliases: BTreeMap::new(),
            joins: VecDeque::new(),
            strays: BTreeMap::new(),
            parted: BTreeSet::new(),
            named: named.collect(),
            deadlock: None,
            laggards: BTreeMap::new(),
            refused_by: None,
            shut_out_by: None,
            listed_by: None,
            stranded_at: None,
            was_side_gone: false,
            ahead: VecDeque::new(),
            other_side_heard_at: cx.now,
            told: cx.records.get(&Key::of(Table::Told, group).and("standing")),
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        let refused = self.refused_by.as_ref().and_then(|it| it.due);
        let shut_out = self.shut_out_by.as_ref().and_then(|it| it.due);
        earliest([refused, shut_out, self.stranded_at.as_ref().and_then(|it| it.due)])
    }

    pub fn rivals(&self) -> impl ExactSizeIterator<Item = PersonId> + '_ {
        self.rivals.keys().copied()
    }

    /// Those who are asked for their state until it is clear whose side they are on.
    pub fn doubted(&self) -> impl Iterator<Item = PersonId> + '_ {
        let strays = self.strays.keys().copied().filter(|it| !self.rivals.contains_key(it));
        self.rivals().chain(strays).chain(self.shut_out_by.iter().map(|it| it.what))
    }

    /// Whether one of those is to be asked now. A schism that has lasted ends only at some user's word, so
    /// the other side is then asked seldom.
    pub fn needs_answer(&self, now: Instant) -> bool {
        let since =
            self.rivals.values().map(|it| it.0).chain(self.strays.values().map(|it| it.since));
        let is_at_rest = since.min().is_some_and(|it| now - it >= tuning::SCHISM_ROUND)
            && now - self.other_side_heard_at < tuning::SCHISM_ROUND;
        self.doubted().next().is_some() && !is_at_rest
    }

    /// Whether this node is out, and has for some time heard this rival and none of its own side.
    pub fn is_stranded_with(&self, cx: &Context, keys: &Keys, peer: PersonId) -> bool {
        !keys.book.seats().stands(cx.me) && self.rivals.get(&peer).is_some_and(|rival| rival.1)
    }

    /// Whether all who stand here are such rivals, or out of reach.
    pub fn is_side_gone(&self, cx: &Context, keys: &Keys) -> bool {
        let mut side = keys.book.seats().standing().iter();
        side.all(|&it| cx.view().reach(it) == Reach::Down || self.is_stranded_with(cx, keys, it))
    }

    /// Whether that has come about since this was last asked. A rival's ledger may then be taken that was not before.
    pub fn has_side_just_gone(&mut self, cx: &Context, keys: &Keys) -> bool {
        let is_gone = self.is_side_gone(cx, keys);
        !std::mem::replace(&mut self.was_side_gone, is_gone) && is_gone
    }

    /// Whether some member may be about to turn out so. One that has fallen silent is not waited for.
    pub fn has_laggards(&self, cx: &Context) -> bool {
        self.laggards.values().any(|&(_, since)| cx.now - since < 3 * tuning::REFUSAL_WAIT)
    }

    /// Whether this member has for some time kept to a ledger that is not this node's.
    pub fn is_lagging(&self, cx: &Context, peer: PersonId) -> bool {
        let has_lasted = |&(_, since): &(_, Instant)| cx.now - since >= tuning::REFUSAL_WAIT;
        !self.is_parted(peer)
            && (self.laggards.get(&peer).is_some_and(has_lasted)
                || self.strays.get(&peer).is_some_and(|stray| stray.due <= cx.now))
    }

    /// Whether the peer's ledger, which has just been fetched, is that one. It is looked at again only
    /// after another wait.
    pub fn has_refused(&mut self, cx: &Context, peer: PersonId, theirs: LedgerDigest) -> bool {
        let is_due = |it: &(_, Instant)| cx.now - it.1 >= tuning::REFUSAL_WAIT;
        self.laggards.get(&peer).is_some_and(is_due)
            && self.laggards.remove(&peer).is_some_and(|it| it.0 == theirs)
    }

    /// The members who are with the other side of a schism.
    pub fn parted(&self) -> impl Iterator<Item = PersonId> + '_ {
        self.parted.iter().copied()
    }

    /// Whether this is one of those.
    pub fn is_parted(&self, person: PersonId) -> bool {
        self.parted.contains(&person) && self.strays.contains_key(&person)
    }

    /// Whether the user has last been told so of this member, in this run or an earlier one.
    pub fn is_named_as_parted(&self, person: PersonId) -> bool {
        self.is_parted(person) || self.named.get(&person) == Some(&true)
    }

    /// Whether this peer's ledger may yet change this node's keys, and so should go before all else.
    /// Among rivals only those of this side may. The others' are many, and are judged only slowly.
    pub fn has_a_say(&self, keys: &Keys, peer: PersonId) -> bool {
        let is_settled = matches!(self.told, Some(Standing::Member | Standing::Schism));
        !(is_settled && self.rivals.values().any(|rival| rival.1))
            || keys.book.seats().stands(peer) && !self.strays.contains_key(&peer)
    }

    /// This node holds all of the peer's ledger, so the peer is at most behind.
    pub fn on_held(&mut self, peer: PersonId) {
        self.opposed.retain(|&it| it != peer);
        self.ahead.retain(|&it| it != peer);
        self.strays.remove(&peer);
        self.on_judged(peer);
    }

    /// The peer's ledger has shown whether it refuses any of this node's.
    pub fn on_compared(&mut self, peer: PersonId, refuses: bool) {
        self.opposed.retain(|&it| it != peer);
        self.opposed.truncate(MAX_MEMBERS);
        if refuses {
            self.opposed.push_front(peer);
        }
    }

    /// What an earlier run had found of this peer no longer counts.
    fn on_judged(&mut self, peer: PersonId) {
        self.named.entry(peer).and_modify(|is_earlier| *is_earlier = false);
    }

    /// The join to speak under to this peer.
    pub fn seat_for(&self, cx: &Context, keys: &Keys, peer: PersonId) -> Option<UpdateId> {
        let seat = keys.book.seats().standing_seat(cx.me)?;
        Some(self.aliases.get(&peer).copied().unwrap_or(seat.join))
    }

    /// Whether this node speaks to this peer under a join from their ledger.
    pub fn has_alias(&self, peer: PersonId) -> bool {
        self.aliases.contains_key(&peer)
    }

    pub fn on_hello(&mut self, cx: &mut Context, keys: &Keys, peer: PersonId, hello: &Hello) {
        if hello.ledger == keys.book.digest() {
            self.aliases.remove(&peer);
            self.on_held(peer);
        } else if hello.seat.is_none() {
            // Those who are out go from one ledger to another, and each ledger is fetched only once.
            let join = self.joins.iter().find(|it| it.0 == hello.ledger).map(|it| it.1);
            self.aliases.remove(&peer);
            self.aliases.extend(join.filter(|_| keys.book.knows(peer)).map(|join| (peer, join)));
        }
        // A whole side goes by one ledger, which is costly to fetch and to judge.
        if self.deadlock == Some((keys.book.digest(), hello.ledger))
            && self.strays.get(&peer).is_some_and(|stray| stray.due <= cx.now)
        {
            self.note_parted(cx, peer);
        }
        let seats = keys.book.seats();
        let earlier = self.laggards.remove(&peer).filter(|&(digest, _)| digest == hello.ledger);
        if hello.ledger != keys.book.digest()
            && seats.stands_under(peer, hello.seat)
            && (keys.book.doubts_own_word() || seats.stands(cx.me) && !hello.you_stand)
        {
            self.laggards.insert(peer, earlier.unwrap_or((hello.ledger, cx.now)));
        }
        if seats.stands_under(peer, hello.seat) && keys.book.is_judge_of_join(cx.me, peer) {
            if !hello.you_stand {
                self.refused_by.get_or_insert(Lasting::new(cx, peer));
            } else if keys.book.authority().admins.contains(&peer) {
                self.refused_by = None;
            } else {
                self.refused_by.take_if(|it| it.what == peer);
            }
        }
        self.shut_out_by.take_if(|it| hello.you_stand && it.what == peer);
        if hello.you_stand && self.shut_out_by.is_some() && seats.stands_under(peer, hello.seat) {
            self.listed_by = Some(peer);
        } else {
            self.listed_by.take_if(|it| *it == peer || self.shut_out_by.is_none());
        }
        // A node that is out has no quarrel with anyone while a member of its own side answers.
        let is_level = hello.ledger == keys.book.digest() && seats.stands(peer);
        let is_own_side =
            is_level || seats.stands_under(peer, hello.seat) && !self.opposed.contains(&peer);
        if !seats.stands(cx.me) && is_own_side {
            self.rivals.clear();
        }
        let is_apart =
            if seats.stands(cx.me) { self.is_apart(keys, peer, hello) } else { !is_own_side };
        if hello.seat.is_none() || !is_apart {
            self.rivals.remove(&peer);
        } else if self.rivals.len() < MAX_MEMBERS {
            let (since, has_lasted) = self.rivals.entry(peer).or_insert((cx.now, false));
            self.other_side_heard_at = cx.now;
            *has_lasted = cx.now - *since >= tuning::SCHISM_WAIT;
        }
    }

    /// Whether a peer's group is one that this member is not in.
    fn is_apart(&self, keys: &Keys, peer: PersonId, hello: &Hello) -> bool {
        if keys.book.seats().stands(peer) {
            return self.strays.contains_key(&peer);
        }
        // That it lists this node is of no use if that is by another join.
        !hello.you_stand || self.aliases.get(&peer).is_some_and(|&join| !keys.book.holds(join))
    }

    /// A ledger that this node refuses may give it a seat. If it speaks under that join, the
    /// members there will listen, and learn why they are refused. Those who go out by it can't tell
    /// the rest, so each is told. Returns some for whom that join is news.
    pub fn on_refused(
        &mut self,
        cx: &Context,
        keys: &Keys,
        peer: PersonId,
        theirs: &Ledger,
    ) -> Vec<PersonId> {
        let Some(seat) = theirs.seats().standing_seat(cx.me) else {
            self.aliases.remove(&peer);
            return Vec::new();
        };
        self.joins.retain(|it| it.0 != theirs.digest());
        self.joins.truncate(tuning::REMEMBERED_LEDGERS);
        self.joins.push_front((theirs.digest(), seat.join));
        let standing = theirs.seats().standing().iter().copied();
        let rivals = standing.filter(|&person| !keys.book.seats().stands(person));
        let is_news = |&person: &PersonId| {
            // This is the peer's ledger, and only a guess at the others'. It may be a stale one.
            let may_replace = person == peer || !self.aliases.contains_key(&person);
            may_replace
                && self.aliases.len() < MAX_MEMBERS
                && self.aliases.insert(person, seat.join) != Some(seat.join)
        };
        [peer].into_iter().chain(rivals).filter(is_news).take(tuning::RIVALS_TOLD).collect()
    }

    /// This member has long kept to a part of this node's ledger, and will not take this node's join.
    /// The rest may have unmade the admins who refuse it, so that no judge can be found here.
    pub fn on_shut_out(&mut self, cx: &Context, peer: PersonId) {
        let due = Some(cx.now + tuning::REFUSAL_WAIT);
        self.shut_out_by.get_or_insert(Lasting { what: peer, due });
    }

    /// Notes a ledger that is apart from this node's. Nothing in it can be checked, so all that comes
    /// of it is a word to the user, which the next update takes back.
    pub fn on_apart(&mut self, cx: &Context, keys: &Keys, peer: PersonId, theirs: &Ledger) {
        self.ahead.retain(|&it| it != peer);
        self.ahead.truncate(MAX_MEMBERS);
        if theirs.seats().stands(cx.me) && theirs.depth() > keys.book.depth() {
            self.stranded_at.get_or_insert(Lasting::new(cx, keys.book.digest()));
            if theirs.seats().stands(peer) {
                self.ahead.push_front(peer);
            }
        }
    }

    /// Whether this peer's ledger was such a one when it was last fetched, and seats the peer. Unlike the word
    /// to the user, that is hidden neither by a schism nor by this node's own updates.
    pub fn is_ahead(&self, peer: PersonId) -> bool {
        self.ahead.contains(&peer)
    }

    /// This node has gone over to another ledger.
    pub fn on_started_over(&mut self) {
        self.ahead.clear();
    }

    /// Notes whether the peer is a stray, and tells the client of one that has stayed so.
    ///
    /// The wait is for others, whose word may count where these two's does not. It is twice as long
    /// if there is a member in common, since the peer may first have to give way to that one, or if
    /// the peer is out by its own account, and may yet cross over.
    pub fn watch_stray(
        &mut self,
        cx: &mut Context,
        keys: &mut Keys,
        peer: PersonId,
        theirs: &Ledger,
    ) {
        if !keys.book.is_at_odds_with(cx.me, peer, theirs) {
            self.strays.remove(&peer);
            self.on_judged(peer);
            return;
        }
        let due = cx.now + tuning::REFUSAL_WAIT;
        let stray = self.strays.entry(peer).or_insert(Stray { since: cx.now, due });
        if stray.due <= cx.now {
            stray.due = due;
            let has_hope = cx.now - stray.since < 2 * tuning::REFUSAL_WAIT
                && (keys.book.has_go_between(peer, theirs) || !theirs.seats().stands(peer));
            match (!has_hope)
                .then(|| keys.book.finds_deadlock(cx.now, cx.me, peer, theirs))
                .flatten()
            {
                Some(true) => {
                    self.deadlock = Some((keys.book.digest(), theirs.digest()));
                    self.note_parted(cx, peer);
                }
                Some(false) => {
                    self.parted.remove(&peer);
                    self.on_judged(peer);
                }
                None => {}
            }
        }
    }

    fn note_parted(&mut self, cx: &mut Context, peer: PersonId) {
        if self.parted.insert(peer) {
            self.named.insert(peer, false);
            cx.records.put(&named_key(self.group).and(peer.0), &true);
            cx.records.emit_latest(self.group, "parted", Happening::Parted(peer));
        }
    }

    pub fn standing(&self, cx: &Context, keys: &Keys) -> Standing {
        if !keys.book.seats().stands(cx.me) {
            Standing::Out
        } else if self.refused_by.iter().chain(&self.shut_out_by).any(Lasting::has_lasted) {
            Standing::Refused
        } else if keys.head.epoch().is_none() {
            Standing::Joining
        } else if self.parted().any(|it| self.is_parted(it))
            || self.opposed.iter().any(|it| self.rivals.get(it).is_some_and(|rival| rival.1))
        {
            Standing::Schism
        } else if self.stranded_at.as_ref().is_some_and(Lasting::has_lasted) {
            Standing::Stranded
        } else {
            Standing::Member
        }
    }

    /// Tells the client if this node's place has changed.
    pub fn poll(&mut self, cx: &mut Context, keys: &Keys) {
        let seats = keys.book.seats();
        self.strays.retain(|&person, _| seats.stands(person) && seats.stands(cx.me));
        self.parted.retain(|person| self.strays.contains_key(person));
        let is_over = |&person: &PersonId, &mut is_earlier: &mut bool| match is_earlier {
            true => !(seats.stands(person) && seats.stands(cx.me)),
            false => !self.parted.contains(&person),
        };
        for (person, _) in self.named.extract_if(.., is_over) {
            cx.records.delete(&named_key(self.group).and(person.0));
        }
        let is_fellow = |it: &PersonId| seats.stands(*it) && !self.strays.contains_key(it);
        self.rivals.retain(|rival, _| !(seats.stands(cx.me) && is_fellow(rival)));
        self.laggards.retain(|&person, _| seats.stands(person) && seats.stands(cx.me));
        let is_judge = |&peer: &PersonId| keys.book.is_judge_of_join(cx.me, peer);
        self.refused_by = self.refused_by.take().and_then(|it| it.poll(cx.now, is_judge));
        let is_outweighed = |peer| self.listed_by.is_some() && cx.view().reach(peer) == Reach::Down;
        let counts =
            |&peer: &PersonId| seats.stands(peer) && seats.stands(cx.me) && !is_outweighed(peer);
        self.shut_out_by = self.shut_out_by.take().and_then(|it| it.poll(cx.now, counts));
        let is_mine = |&digest: &LedgerDigest| digest == keys.book.digest();
        self.stranded_at = self.stranded_at.take().and_then(|it| it.poll(cx.now, is_mine));
        let standing = self.standing(cx, keys);
        let told = self.told.replace(standing);
        if told != Some(standing) {
            // Rivals are rivals of one ledger, and going out or coming back changes that.
            if told == Some(Standing::Out) || standing == Standing::Out {
                self.rivals.clear();
            }
            cx.records.put(&Key::of(Table::Told, self.group).and("standing"), &standing);
            cx.records.emit_latest(self.group, "standing", Happening::Standing(standing));
        }
    }
}

fn named_key(group: GroupId) -> Key {
    Key::of(Table::Told, group).and("parted")
}
