//! A whole node, and a stranger who makes up summaries and the updates that follow them.
//!
//! Nothing in a first summary can be checked, so this is the one place where a ledger's state need
//! not be one that updates could lead to. The node must not panic, write without end or lose a group
//! at its next start, and it must go on sending in a group of its own.

use std::{collections::BTreeMap, time::Duration};

use arbitrary::{Result, Unstructured};
use tidewater_core::{
    GroupId, PersonId, UpdateId,
    api::{Content, DeliveryState},
    identity::{Profile, Signed},
    ledger::{
        formers::Former,
        seats::Held,
        settings::Setting,
        summary::Summary,
        update::{Action, Cause, Invite, SignedUpdate},
    },
    organisation::notice::Order,
};

use super::nonsense::{Input, cause, few, keep_s, maybe, rarely};
use crate::{
    Alone,
    bare::at,
    stranger::{Whole, key, profile, settings, signed},
};

const MOST_TURNS: u8 = 12;
/// A turn honestly writes some dozens.
const ROWS_PER_TURN: u32 = 1000;
/// Long enough to be asked for a ledger.
const TURN: Duration = Duration::from_millis(100);
/// Longer than a node listens before it does its chores.
const LISTENING: Duration = Duration::from_secs(5);

struct Bout {
    alone: Alone,
    /// The victim, the stranger, and the stranger's other keys.
    profiles: Vec<Signed<Profile>>,
}

/// Plays one input to a new node.
pub fn summaries(input: &[u8]) {
    let mut alone = Alone::start();
    let own = alone.node.create_group(at(alone.now), "own").expect("a good name");
    let others = (0..3).map(|number| profile(&key("stranger", number)));
    let profiles = [alone.stranger.victim.clone()].into_iter().chain(others).collect();
    let (mut bout, mut input) = (Bout { alone, profiles }, Unstructured::new(input));
    for _ in 0..MOST_TURNS {
        bout.alone.allow_rows(ROWS_PER_TURN);
        if input.is_empty() || bout.turn(&mut input).is_err() {
            break;
        }
    }
    let alone = &mut bout.alone;
    alone.allow_rows(ROWS_PER_TURN);
    alone.pass(LISTENING);
    let groups = alone.restart().groups();
    assert_eq!(alone.node.groups(), groups, "a ledger that was taken does not load");
    let message = alone.node.send(at(alone.now), own, Content::default(), None);
    alone.pass(LISTENING);
    let state = message.and_then(|id| alone.node.delivery(own, id)).map(|it| it.state);
    assert_eq!(state, Ok(DeliveryState::Sent), "the node no longer sends");
}

impl Bout {
    fn turn(&mut self, u: Input) -> Result<()> {
        let groups = Vec::from_iter(self.alone.stranger.ledgers.keys().copied());
        let (kind, now) = (u.int_in_range(0..=9)?, at(self.alone.now));
        let Some(&group) = u.choose(&groups).ok().filter(|_| kind > 1) else {
            let summary = self.summary(u)?;
            self.alone.stranger.offer_summary(&summary);
            self.alone.pass(TURN);
            return Ok(());
        };
        let (person, card) = (self.person(u)?, self.profile(u)?.person);
        let node = &mut self.alone.node;
        match kind {
            2 => _ = node.remove(now, group, person),
            3 => _ = node.add(now, group, node.card_of(card).as_slice()),
            4 if u.arbitrary()? => _ = node.send(now, group, Content::default(), None),
            4 => _ = node.delete(now, group),
            5 => _ = self.alone.restart(),
            6 => self.alone.pass(LISTENING),
            _ => self.go_on(u, group)?,
        }
        self.alone.pass(TURN);
        Ok(())
    }

    fn summary(&self, u: Input) -> Result<Summary> {
        let mut summary = self.alone.stranger.summary(u.int_in_range(0..=1)?);
        if rarely(u)? {
            summary.depth = number(u)?;
        }
        let mut made = Vec::new();
        for kind in 0..3 {
            let kind = if rarely(u)? { u.int_in_range(0..=3)? } else { kind };
            made.extend(maybe(u, |u| Ok((kind, number(u)?, self.setting(u, kind)?)))?);
        }
        summary.settings = settings(made);
        if rarely(u)? {
            summary.seats.remove(u.choose_index(2)?);
        }
        summary.seats.extend(few(u, |u| {
            let (generation, depth, inviter) = (number(u)?, number(u)?, self.person(u)?);
            let join = UpdateId([u.int_in_range(0..=2)?; 20]);
            Ok((Held { generation, depth, join, inviter }, self.profile(u)?))
        })?);
        if u.arbitrary()? {
            let former = |u: Input| {
                let person = self.person(u)?;
                let unanswered = Some(cause(u)).filter(|&it| it != Cause::Unstated);
                Ok((person, Former { person, ended: number(u)?, named: number(u)?, unanswered }))
            };
            summary.formers = BTreeMap::from_iter(few(u, former)?).into_values().collect();
            summary.recalled = few(u, |u| self.seat(u))?;
            summary.official.revoked = few(u, |u| self.seat(u))?.into_iter().collect();
            let replacement = |u: Input| self.update(u, Vec::new(), Bout::replacement);
            summary.official.updates.extend(few(u, replacement)?);
        }
        Ok(summary)
    }

    /// Adds an update to a ledger, and offers that again.
    fn go_on(&mut self, u: Input, group: GroupId) -> Result<()> {
        let after = self.alone.stranger.ledgers[&group].heads();
        let update = self.update(u, after, Bout::action)?;
        let stranger = &mut self.alone.stranger;
        let mut ledger: Whole = stranger.ledgers.remove(&group).expect("it is one of these");
        ledger.updates.push(update);
        stranger.offer(group, ledger);
        Ok(())
    }

    fn update(
        &self,
        u: Input,
        after: Vec<UpdateId>,
        action: fn(&Bout, Input) -> Result<Action>,
    ) -> Result<SignedUpdate> {
        let author = key("stranger", if rarely(u)? { u.int_in_range(1..=2)? } else { 0 });
        Ok(signed(&author, UpdateId([1; 20]), after, action(self, u)?))
    }

    fn action(&self, u: Input) -> Result<Action> {
        let (person, generation) = self.seat(u)?;
        Ok(match u.int_in_range(0..=7)? {
            kind @ 0..=2 => Action::Set(self.setting(u, kind)?),
            3 => Action::Join(vec![Invite { profile: self.profile(u)?, generation }]),
            4 => {
                let (seen, requests, loss) = Default::default();
                Action::Remove { person, generation, seen, requests, loss, terms: cause(u).into() }
            }
            5 => Action::Recall { person, generation, by: self.person(u)? },
            6 => self.replacement(u)?,
            _ if generation > 0 => {
                let counts = tidewater_core::ranges::Ranges::up_to(generation);
                let seat = (person, generation - 1);
                Action::Cut(vec![tidewater_core::ledger::cuts::Extent {
                    seat,
                    run: [0; 5],
                    counts,
                    by_unix_s: 0,
                }])
            }
            _ => Action::Merge,
        })
    }

    fn replacement(&self, u: Input) -> Result<Action> {
        let invite = Invite { profile: self.profile(u)?, generation: number(u)? };
        let order = Order::Replace(invite.profile.clone());
        let notice = self.alone.stranger.organisation.announce(self.person(u)?, order);
        Ok(notice.map_or(Action::Merge, |notice| Action::Replace { invite, notice: notice.into() }))
    }

    fn setting(&self, u: Input, kind: u8) -> Result<Setting> {
        Ok(match kind {
            0 => Setting::Keep(keep_s(u)?),
            1 => Setting::Admins(few(u, |u| self.seat(u))?),
            _ if u.len() % 4 == 1 => Setting::Brief(few(u, |u| u.arbitrary())?),
            _ if u.len() % 4 == 2 => {
                Setting::Succession(few(u, |u| Ok((self.seat(u)?, self.seat(u)?)))?)
            }
            _ => Setting::Claim(maybe(u, |u| self.person(u))?),
        })
    }

    fn seat(&self, u: Input) -> Result<(PersonId, u32)> {
        Ok((self.person(u)?, if u.arbitrary()? { number(u)? } else { 0 }))
    }

    fn person(&self, u: Input) -> Result<PersonId> {
        Ok(u.choose(&self.profiles)?.person)
    }

    fn profile(&self, u: Input) -> Result<Signed<Profile>> {
        u.choose(&self.profiles).cloned()
    }
}

/// Small, or near a limit.
fn number(u: Input) -> Result<u32> {
    u.choose(&[0, 1, 2, 3, 4, 9, 10, u32::MAX / 2 - 1, u32::MAX / 2, u32::MAX]).copied()
}
