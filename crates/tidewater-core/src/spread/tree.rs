//! Who passes an item to whom. Pure: it is told how well each member can be reached.
//!
//! A large audience is cut into *rows* by the leading bits of each ID, about as many rows as there
//! are members in one. The origin gives each row to one of its members, who sends to the rest. Two
//! hops, because each hop is another chance of a loss, and it is two losses in a row that make the
//! slowest 1%. Rows depend on nothing but the IDs, so nobody has to agree on a tree, and a member
//! keeps its neighbours when others come and go, and from one group to the next.

use std::cmp::Reverse;

use crate::{
    context::Detour,
    ids::PersonId,
    link::Reach,
    time::Instant,
    tuning,
    wire::{Duty, Piece, Scope},
};

/// One push.
pub struct Leg {
    pub to: PersonId,
    pub duty: Duty,
    pub detour: Option<Detour>,
}

/// What the planner needs to know of the members.
pub trait Terrain {
    fn reach(&self, person: PersonId) -> Reach;
    /// Whether they were far when they last answered.
    fn is_far(&self, person: PersonId) -> bool;
    /// Whether they probably are.
    fn seems_far(&self, person: PersonId) -> bool;
    /// Whether they have been measured to be near, and not only failed to seem far.
    fn is_near(&self, person: PersonId) -> bool;
    /// When they last answered.
    fn answered_at(&self, person: PersonId) -> Option<Instant>;
    /// Whether they can be trusted with a duty.
    fn can_relay(&self, person: PersonId) -> bool;
    /// A member who has said that they reach this one, and whether that was lately.
    fn route(&self, person: PersonId) -> Option<(PersonId, bool)>;
}

/// The pushes to make, and the members who are lost and so will miss the item.
pub struct Plan {
    pub scope: Scope,
    pub legs: Vec<Leg>,
    pub missed: Vec<PersonId>,
    /// Lost members of a crossing, for whom no copy is going to another site anyway.
    pub stranded: Vec<PersonId>,
    /// Members worth a handshake, because they may turn out to be nearer relays.
    pub scout: Vec<PersonId>,
}

/// How many leading bits tell the rows of an audience apart. None for one that needs no relays.
pub fn row_bits(members: usize) -> u8 {
    if members <= tuning::DIRECT_MEMBERS { 0 } else { ((members * 2).ilog2() / 2) as u8 }
}

fn place(person: PersonId) -> u64 {
    u64::from(u32::from_be_bytes(person.short())) << 32
}

fn row_of(person: PersonId, bits: u8) -> u64 {
    place(person).checked_shr(64 - u32::from(bits.min(8))).unwrap_or(0)
}

/// The members of a sorted audience who share a row with `person`.
pub fn row(audience: &[PersonId], person: PersonId, bits: u8) -> &[PersonId] {
    let row = row_of(person, bits);
    let start = audience.partition_point(|&other| row_of(other, bits) < row);
    &audience[start..audience.partition_point(|&other| row_of(other, bits) <= row)]
}

/// Each row, in the order in which `me` would ask its members to relay: from the place in it
/// that `me` has in its own. So the work is shared evenly, and each member needs few sessions.
pub fn rows(
    audience: &[PersonId],
    me: PersonId,
    bits: u8,
) -> impl Iterator<Item = Vec<PersonId>> + '_ {
    audience.chunk_by(move |&a, &b| row_of(a, bits) == row_of(b, bits)).map(move |row| {
        let (before, after) =
            row.split_at(row.partition_point(|&other| place(other) << bits < place(me) << bits));
        after.iter().chain(before).copied().filter(|&other| other != me).collect()
    })
}

/// Those whom `me` will push to: its own row, and a relay and a spare in every other.
pub fn neighbours(audience: &[PersonId], me: PersonId) -> Vec<PersonId> {
    let bits = row_bits(audience.len());
    let of_row = |mut row: Vec<PersonId>| {
        if row.first().is_some_and(|&first| row_of(first, bits) != row_of(me, bits)) {
            row.truncate(2);
        }
        row
    };
    rows(audience, me, bits).flat_map(of_row).collect()
}

/// Direct copies for `me`'s own row, if rows are long. These members can give a receipt at once,
/// where a relay's would wait in its radio behind all its row's copies.
pub fn witnesses<'a>(
    terrain: &'a impl Terrain,
    audience: &'a [PersonId],
    me: PersonId,
) -> impl Iterator<Item = Leg> + 'a {
    let bits = row_bits(audience.len());
    let is_long = bits > 0 && audience.len() >> bits >= tuning::LONG_ROW;
    let mates = if is_long { row(audience, me, bits) } else { &[] };
    // Backwards from `me`, since the row's relay is the next one on.
    let (before, after) = mates.split_at(mates.partition_point(|&person| person < me));
    let is_fit = move |&&person: &&PersonId| person != me && terrain.reach(person) == Reach::Near;
    let fit = after.iter().chain(before).rev().filter(is_fit);
    fit.map(|&to| Leg { to, duty: Duty::None, detour: None })
}

/// Whether a good part of an audience is far away.
pub fn has_sites(terrain: &impl Terrain, audience: &[PersonId], me: PersonId) -> bool {
    let (far, others): (Vec<_>, _) =
        neighbours(audience, me).into_iter().partition(|&person| terrain.is_far(person));
    let near = others.iter().filter(|&&person| terrain.reach(person) != Reach::Lost).count();
    is_split(audience.len(), near, far.len())
}

/// The same, from how many neighbours are near and far. One peer who is much nearer than the rest,
/// by a cable or by malice, makes no site.
pub fn is_split(members: usize, near: usize, far: usize) -> bool {
    row_bits(members) > 0 && far * 4 > near && far > 2 && near > 1
}

/// Whether nearly all neighbours are near and answer, so that other members probably do too.
pub fn is_calm(terrain: &impl Terrain, audience: &[PersonId], me: PersonId) -> bool {
    let neighbours = neighbours(audience, me);
    let is_trouble =
        |&&person: &&PersonId| !matches!(terrain.reach(person), Reach::Near | Reach::Untried);
    neighbours.iter().filter(is_trouble).count() * tuning::CALM_SHARE <= neighbours.len()
}

/// Puts first the member of a row whose turn it is to relay this piece.
///
/// A piece takes its relay a long time, so it matters more that no relay gets two than that
/// there is a session already. In troubled times only those known to be near take turns.
pub fn take_turn(terrain: &impl Terrain, row: &mut [PersonId], piece: &Piece, is_calm: bool) {
    row.sort_by_key(|&person| (!is_calm && terrain.reach(person) != Reach::Near, person));
    let takers =
        row.iter().filter(|&&person| is_calm || terrain.reach(person) == Reach::Near).count();
    row[..takers]
        .rotate_left((usize::from(piece.whole[0]) + usize::from(piece.index)) % takers.max(1));
}

/// For each row with fewer near members known than are `wanted`, the next one to try.
pub fn unscouted(
    terrain: &impl Terrain,
    audience: &[PersonId],
    me: PersonId,
    wanted: usize,
) -> Vec<PersonId> {
    let next = |row: Vec<PersonId>| {
        let near = row
            .iter()
            .filter(|&&person| terrain.reach(person) == Reach::Near && terrain.is_near(person))
            .count();
        row.into_iter().find(|&person| {
            near < wanted
                && terrain.reach(person) < Reach::Suspect
                && !terrain.is_near(person)
                && !terrain.seems_far(person)
        })
    };
    rows(audience, me, row_bits(audience.len())).filter_map(next).collect()
}

impl Plan {
    pub fn new(scope: Scope) -> Plan {
        Plan {
            scope,
            legs: Vec::new(),
            missed: Vec::new(),
            stranded: Vec::new(),
            scout: Vec::new(),
        }
    }

    /// Gives a duty to the first of the best-reached candidates. If `is_trusting`, one who has
    /// not been tried is as good as any.
    pub fn delegate(
        &mut self,
        terrain: &impl Terrain,
        duty: Duty,
        mut candidates: Vec<PersonId>,
        is_trusting: bool,
    ) {
        let mut best: Option<(Reach, usize)> = None;
        let mut untried = None;
        for (at, &person) in candidates.iter().enumerate().filter(|(_, p)| terrain.can_relay(**p)) {
            let reach = match terrain.reach(person) {
                Reach::Untried if is_trusting => Reach::Near,
                Reach::Near if self.scope != Scope::Whole && !terrain.is_near(person) => {
                    Reach::Untried
                }
                reach => reach,
            };
            if self.scope != Scope::Whole && terrain.seems_far(person) {
                continue;
            }
            untried = untried.or((reach == Reach::Untried).then_some(person));
            best = best.filter(|best| best.0 <= reach).or(Some((reach, at)));
            if reach == Reach::Near {
                break;
            }
        }
        match best {
            Some((reach, at)) if reach != Reach::Lost => {
                self.scout.extend(untried.filter(|_| reach != Reach::Near));
                let to = candidates.remove(at);
                self.legs.push(Leg {
                    to,
                    duty: duty.clone(),
                    detour: Some(Detour::Delegate(duty, candidates)),
                });
            }
            _ if duty == Duty::Everyone => {}
            _ => self.cover(terrain, candidates.into_iter(), tuning::MOST_HOPS),
        }
    }

    /// Reaches some members: the near ones directly, the far ones through one of them so that the
    /// item crosses their pipe once, and the lost ones through whoever may reach them.
    pub fn cover(
        &mut self,
        terrain: &impl Terrain,
        targets: impl Iterator<Item = PersonId>,
        hops: u8,
    ) {
        let (mut direct, mut far, mut lost) = (Vec::new(), Vec::new(), Vec::new());
        let is_far = |person| {
            if self.scope == Scope::Whole {
                terrain.is_far(person)
            } else {
                terrain.seems_far(person)
            }
        };
        for target in targets {
            match terrain.reach(target) {
                _ if (self.scope == Scope::Site || self.scope == Scope::Crossing && hops == 0)
                    && is_far(target) => {}
                Reach::Lost => lost.push(target),
                _ if hops > 0 && is_far(target) && terrain.can_relay(target) => far.push(target),
                _ => direct.push(target),
            }
        }
        self.missed.extend(&lost);
        // In one site's push, those who don't answer are most likely in another.
        let hops = if self.scope == Scope::Site { 0 } else { hops };
        // Little is sent to other sites, so a cut may have gone unnoticed for long.
        far.sort_by_key(|&person| (terrain.reach(person), Reverse(terrain.answered_at(person))));
        let mut loads: Vec<Load> = Vec::new();
        if let Some((&first, rest)) = far.split_first() {
            loads.push(Load {
                to: first,
                is_target: true,
                reachable: rest.to_vec(),
                lost: Vec::new(),
            });
        }
        loads.extend(direct.into_iter().map(|to| Load { to, is_target: true, ..Load::default() }));
        // With no known route they ride on a copy that goes anyway, which costs four bytes.
        let carriers: Vec<_> =
            loads.iter().map(|load| load.to).filter(|&to| terrain.can_relay(to)).collect();
        let carrier = carriers.into_iter().find(|&to| terrain.reach(to) <= Reach::Far);
        for target in lost.into_iter().filter(|_| hops > 0) {
            let way = match self.scope {
                // All who lie beyond the far ones go with the one copy that crosses.
                Scope::Crossing => far.first().map(|&to| (to, true)),
                _ => terrain.route(target).or(carrier.map(|to| (to, false))),
            };
            let Some((to, is_known)) = way else {
                self.stranded.extend((self.scope == Scope::Crossing).then_some(target));
                continue;
            };
            let at = loads.iter().position(|load| load.to == to).unwrap_or_else(|| {
                loads.push(Load { to, ..Load::default() });
                loads.len() - 1
            });
            if is_known { loads[at].reachable.push(target) } else { loads[at].lost.push(target) }
        }
        self.legs.extend(loads.into_iter().map(|load| load.into_leg(hops)));
    }

    /// Has `via` pass an item to members who are not answering this node.
    pub fn around(&mut self, via: PersonId, targets: Vec<PersonId>, hops: u8) {
        let (reachable, lost) = if self.scope == Scope::Crossing {
            (targets, Vec::new())
        } else {
            (Vec::new(), targets)
        };
        let leg = Load { to: via, is_target: false, reachable, lost }.into_leg(hops);
        self.legs.push(Leg { detour: None, ..leg });
    }
}

/// A member, and those whom it is to pass an item to.
#[derive(Default)]
struct Load {
    to: PersonId,
    is_target: bool,
    reachable: Vec<PersonId>,
    lost: Vec<PersonId>,
}

impl Load {
    fn into_leg(self, hops: u8) -> Leg {
        let shorts = |people: &[PersonId]| people.iter().map(|person| person.short()).collect();
        let duty = if self.reachable.is_empty() && self.lost.is_empty() {
            Duty::None
        } else {
            Duty::These {
                reachable: shorts(&self.reachable),
                lost: shorts(&self.lost),
                hops: hops - 1,
            }
        };
        let stranded =
            self.is_target.then_some(self.to).into_iter().chain(self.reachable).chain(self.lost);
        Leg {
            to: self.to,
            duty,
            detour: (hops > 1).then(|| Detour::Around(stranded.collect(), hops - 1)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    struct Flat(Vec<PersonId>);

    impl Terrain for Flat {
        fn reach(&self, person: PersonId) -> Reach {
            if self.0.contains(&person) { Reach::Lost } else { Reach::Near }
        }

        fn is_far(&self, _: PersonId) -> bool {
            false
        }

        fn seems_far(&self, _: PersonId) -> bool {
            false
        }

        fn is_near(&self, _: PersonId) -> bool {
            true
        }

        fn answered_at(&self, _: PersonId) -> Option<Instant> {
            None
        }

        fn can_relay(&self, _: PersonId) -> bool {
            true
        }

        fn route(&self, _: PersonId) -> Option<(PersonId, bool)> {
            None
        }
    }

    #[test]
    fn two_hops_reach_every_live_member_once() {
        let mut audience: Vec<_> =
            (0..500).map(|n: u32| PersonId(codec::hash("test", &n))).collect();
        let (me, terrain) = (audience[0], Flat(audience[400..].to_vec()));
        let mut expected = audience[1..400].to_vec();
        audience.sort();
        let mut first = Plan::new(Scope::Whole);
        rows(&audience, me, 4).for_each(|row| first.delegate(&terrain, Duty::Row(4), row, false));
        assert_eq!(first.legs.len(), 16);
        let mut reached = Vec::new();
        for Leg { to: relay, .. } in first.legs {
            let mut second = Plan::new(Scope::Whole);
            let mates = row(&audience, relay, 4).iter().copied().filter(|&p| p != relay && p != me);
            second.cover(&terrain, mates, 1);
            reached.extend(second.legs.iter().map(|leg| leg.to).chain([relay]));
        }
        reached.sort();
        expected.sort();
        assert_eq!(reached, expected);
    }
}
