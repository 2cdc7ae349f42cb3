//! The way from a member's states to a head, and the answer to a member who asks for it.

use super::{bodies::Bodies, tickets::Route};
use crate::{
    codec::Bytes,
    context::Context,
    epochs::{
        Keys,
        header::{Epoch, EpochTag},
        keyring::Known,
        winner,
    },
    ids::PersonId,
    link::Class,
    repair::{proofs::Prover, ties::Ties},
    tuning,
    wire::{AskWay, BodyKind, Talk, Topic, Way},
};

/// The epochs that lead from one of a member's states to a head.
pub struct Path {
    /// Where it starts: in a state, or else with a Welcome as the first step.
    pub from: Option<EpochTag>,
    /// Each epoch in turn, and the body that opens it.
    pub steps: Vec<(Known, BodyKind)>,
}

/// Where a member stands.
pub struct Position<'a> {
    pub person: PersonId,
    /// The epochs that it has states of,
    pub footholds: &'a [EpochTag],
    /// and those that would not open.
    pub spoiled: &'a [EpochTag],
    /// The least height of a Welcome that it can open. Few ways need that, and it takes a read.
    pub lowest_welcome: &'a dyn Fn() -> u64,
}

/// The way to `head`, if the headers show one that is short enough to replay.
pub fn path(keys: &Keys, head: EpochTag, position: Position) -> Option<Path> {
    let Position { person, footholds, spoiled, lowest_welcome } = position;
    let mut steps = Vec::new();
    if footholds.contains(&head) {
        return Some(Path { from: Some(head), steps });
    }
    for known in keys.keyring.ancestry(head).take(most_steps(keys)) {
        let epoch = &known.epoch;
        // A member can't process its own commit.
        if !epoch.roster.lists(person)
            || epoch.header.author == person
            || spoiled.contains(&epoch.tag())
        {
            return None;
        }
        if epoch.welcomes(person) {
            steps.insert(0, (known.clone(), BodyKind::Welcome));
            return (epoch.id.height >= lowest_welcome()).then_some(Path { from: None, steps });
        }
        steps.insert(0, (known.clone(), BodyKind::Commit));
        if let from @ Some(_) =
            epoch.header.parent_tag().filter(|parent| footholds.contains(parent))
        {
            return Some(Path { from, steps });
        }
    }
    None
}

/// The longest way that is replayed.
pub fn most_steps(keys: &Keys) -> usize {
    if keys.is_large() { tuning::MOST_REPLAYED.1 } else { tuning::MOST_REPLAYED.0 }
}

/// The most bytes of commits that are replayed.
pub fn most_bytes(keys: &Keys) -> usize {
    let members = keys.book.seats().standing().len();
    tuning::REPLAY_BASE_BYTES + tuning::REPLAY_BYTES_PER_MEMBER * members
}

/// A node that is asked the way.
pub struct Guide<'a> {
    pub keys: &'a Keys,
    pub ties: &'a Ties,
    pub bodies: &'a Bodies,
    /// The better head that it is itself on its way to,
    pub target: Option<EpochTag>,
    /// and where it was told to send a ticket.
    pub advice: Option<Route>,
}

impl Guide<'_> {
    /// After a split there may be hundreds of losers, and few winners or a thin pipe to ask by.
    /// So the losers pass on what they have been told.
    pub fn answer(&self, cx: &Context, peer: PersonId, ask: &AskWay) -> Talk {
        let keys = self.keys;
        let is_member = keys.book.seats().stands(peer);
        let passed_on = || self.onward(cx, peer, ask).or_else(|| self.likewise(peer, ask));
        let way = (is_member && keys.is_large()).then(passed_on).flatten();
        let way = way.or_else(|| is_member.then(|| self.to_head(cx, peer, ask))?);
        let answer = Talk::Way(way.unwrap_or(Way::None(keys.branch.tag())));
        let is_too_long = cx.is_too_busy_for(Class::Fetched, crate::codec::encode(&answer).len());
        if is_too_long { Talk::Busy(Topic::Way) } else { answer }
    }

    fn onward(&self, cx: &Context, peer: PersonId, ask: &AskWay) -> Option<Way> {
        let steps = self.replay(self.target.filter(|_| !ask.is_stuck)?, peer, ask)?;
        let mut prover = Prover::new(cx, self.keys, peer, ask.basis);
        Some(Way::Onward(steps.iter().map(|(known, _)| prover.prove(known)).collect()))
    }

    fn likewise(&self, peer: PersonId, ask: &AskWay) -> Option<Way> {
        let (Route { via, committer }, head) = (self.advice?, self.keys.branch.head()?);
        let is_shared = ask.footholds.first() == Some(&head.epoch.tag());
        is_shared.then(|| Way::Likewise { serial: head.state.serial(peer), via, committer })
    }

    fn to_head(&self, cx: &Context, peer: PersonId, ask: &AskWay) -> Option<Way> {
        let keys = self.keys;
        let head = keys.branch.head()?;
        winner::beats(head.epoch.tag(), ask.footholds.first().copied()).then_some(())?;
        let mut prover = Prover::new(cx, keys, peer, ask.basis);
        if let Some(steps) = self.replay(head.epoch.tag(), peer, ask) {
            let held =
                || steps.iter().map(|(known, kind)| self.bodies.get(known.epoch.tag(), *kind));
            // A rejoin leaves one more member without that epoch's commit, who would send others
            // to rejoin in turn. So a body that is lacking here is no reason, until the asker has
            // looked for it elsewhere. But a small group soon has nobody who holds a whole way.
            // And a Welcome that its author has lost may never have left there.
            let is_mine = |known: &Known| known.epoch.header.author == cx.me;
            let is_elsewhere = matches!(&steps[..], [(known, kind)] if *kind != BodyKind::Welcome || !is_mine(known));
            let may_lack = !ask.is_stuck && (keys.is_large() || is_elsewhere);
            if may_lack
                || steps
                    .iter()
                    .all(|(known, _)| self.bodies.lacking(&known.epoch, peer).next().is_none())
            {
                // What is large is better fetched from many, and passed on as it comes.
                let bytes: usize = held().flatten().map(|body| body.len()).sum();
                // And without the first body, the rest would only hold up the search for it.
                let has_first = held().next().flatten().is_some();
                let is_enclosed = ask.is_stuck
                    || !keys.is_large() && has_first
                    || bytes <= tuning::ENCLOSED_BYTES;
                let step = |((known, kind), body): (&(Known, _), Option<&Bytes>)| {
                    let body = body.filter(|_| is_enclosed).cloned().unwrap_or_default();
                    (prover.prove(known), *kind, body)
                };
                return Some(Way::Steps(steps.iter().zip(held()).map(step).collect()));
            }
        }
        // Someone who came in by a Welcome, or has restarted, may only be missing the headers.
        let (top, known) = (head.epoch.id.height, keys.keyring.ancestry(head.epoch.tag()).count());
        let is_further_back = |tag: &EpochTag| {
            (known as u64 + 1..=most_steps(keys) as u64).contains(&top.saturating_sub(tag.height))
        };
        if keys.is_large() && !ask.is_stuck && ask.footholds.iter().any(is_further_back) {
            return None;
        }
        Some(Way::Rejoin {
            head: prover.prove(keys.keyring.recent(head.epoch.tag())?),
            serial: head.state.serial(peer),
            committer: self.committer(cx, &head.epoch, peer),
        })
    }

    /// Who should commit the ticket of a member who has to rejoin.
    fn committer(&self, cx: &Context, head: &Epoch, peer: PersonId) -> Option<PersonId> {
        let author = Route::to(cx, self.keys, head.header.author).map(|route| route.committer);
        let author = author.filter(|&author| author != peer);
        if cx.spans_sites(head.roster.len()) {
            // A Welcome is large, so it comes from this site: the asker's own, or one that it
            // reaches. Few ask from afar, so this node can offer those its own.
            let author = author.filter(|&author| author == cx.me || cx.links.is_near(author));
            return author.or(cx.links.is_far(peer).then_some(cx.me));
        }
        // A Welcome from beyond this node's reach may never come, so then it offers its own. In a
        // large group too many would offer at once, unless it is left to the few who are tied.
        author
            .or((head.roster.len() <= tuning::DIRECT_MEMBERS || self.ties.holds(peer))
                .then_some(cx.me))
    }

    /// The steps to `head`, if replaying them is better than rejoining.
    fn replay(
        &self,
        head: EpochTag,
        peer: PersonId,
        ask: &AskWay,
    ) -> Option<Vec<(Known, BodyKind)>> {
        let AskWay { footholds, spoiled, .. } = ask;
        let lowest_welcome = &|| ask.lowest_welcome;
        let position = Position { person: peer, footholds, spoiled, lowest_welcome };
        let steps = path(self.keys, head, position)?.steps;
        let commits = steps.iter().filter(|(_, kind)| *kind == BodyKind::Commit);
        // With all its shares, if this node made it: it may have to serve those to everyone.
        (commits.map(|(known, _)| self.bodies.commit_bytes(known.epoch.tag())).sum::<usize>()
            <= most_bytes(self.keys))
        .then_some(steps)
    }
}
