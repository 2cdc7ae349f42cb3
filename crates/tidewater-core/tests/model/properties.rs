//! What must always hold, and what must come up for that to mean anything.
//!
//! Where it can, a property reads the updates themselves and not the seats that follow from them,
//! so that it does not share a mistake with the rules.

use tidewater_core::{
    PersonId,
    api::SeatState,
    epochs::gate,
    ledger::{
        Ledger,
        update::{Action, Cause, SignedUpdate},
    },
};

use crate::{
    group::{Group, Node, State, Step},
    rules::{Change, Person, Rules},
};

pub type Condition = (&'static str, fn(&Group, &State) -> bool);

/// A heal that takes more rounds than this is going in circles.
const MOST_ROUNDS: usize = 12;

pub const CONVERGENCE: &str = "a heal ends in one epoch or a schism";
pub const POWERLESS: &str = "a removed member alone can do nothing";

pub const INVARIANTS: [Condition; 6] = [
    (CONVERGENCE, converges),
    ("whoever is gone, nobody stays out whom the rest list", nobody_is_left_out),
    ("no open gate lets a removed member read", gates_keep_out_the_removed),
    ("a member never drops an update", members_keep_their_updates),
    ("no join stands that its inviter's removal had not seen", has_no_puppets),
    (POWERLESS, removed_members_are_powerless),
];

pub const SITUATIONS: [Condition; 10] = [
    ("a joiner whom a removed member got to first", |group, state| {
        let rules = &mut *group.rules();
        healed(rules, state).is_some_and(|end| {
            members(rules, &end).any(|(a, b)| is_led_away(rules, &end, a, b))
                && !end.powerless.is_empty()
        })
    }),
    ("a seat that is taken again", |group, state| {
        let rules = &mut *group.rules();
        state.pairs().any(|(me, peer)| {
            let mut next = state.clone();
            let seat = next.take(rules, Step::Fetch { me, peer }).and(next.seat(rules, me, me));
            seat.is_some() && seat == state.nodes[me].lost
        })
    }),
    ("a removed member who goes on asking", |_, state| {
        state.powerless.iter().any(|&(_, by)| state.asked.iter().eq([&Change::Remove(by)]))
    }),
    ("a fork", |group, state| {
        let rules = group.rules();
        let head = |person: Person| state.nodes[person].head.map(|head| rules.epoch(head).id);
        let mut heads = state.pairs().filter_map(|(a, b)| head(a).zip(head(b)));
        heads.any(|(a, b)| a.height == b.height && a != b)
    }),
    ("a gate shut by a rebase", |group, state| {
        let rules = &mut *group.rules();
        state.people().any(|me| {
            is_gate_open(rules, state, me)
                && state.rebases().any(|step| {
                    let mut next = state.clone();
                    next.take(rules, step).is_some() && !is_gate_open(rules, &next, me)
                })
        })
    }),
    ("a schism", |group, state| {
        let rules = &mut *group.rules();
        healed(rules, state)
            .is_some_and(|end| members(rules, &end).any(|(a, b)| end.seat(rules, a, b).is_none()))
    }),
    ("a mutual removal", |group, state| {
        any_ledger(group, state, |ledger| {
            let removed_by = || removals(ledger).map(|(by, (person, _))| (by.author, person));
            removed_by().any(|(a, b)| a != b && removed_by().any(|other| other == (b, a)))
        })
    }),
    ("an overturned join", |group, state| {
        any_ledger(group, state, |ledger| {
            ledger.seats().all().any(|(_, seat)| seat.state == SeatState::Overturned)
        })
    }),
    ("a second seat", |group, state| {
        any_ledger(group, state, |ledger| ledger.seats().all().any(|(_, seat)| seat.generation > 0))
    }),
    ("a dropped update", |group, state| !drops(&mut group.rules(), state).is_empty()),
];

/// From any state, once everyone hears everyone and nobody asks for more, the steps run out. Any
/// two members then share a ledger and an epoch in which they can send, or give each other no seat,
/// or each that does give one is due to end it.
fn converges(group: &Group, state: &State) -> bool {
    let rules = &mut *group.rules();
    let Some(end) = healed(rules, state) else { return false };
    let waits = |me| has_uncleared_guests(group, rules) && waits_for_a_tap(rules, &end, me);
    let agree = members(rules, &end).filter(|&(a, b)| !waits(a) && !waits(b)).all(|(a, b)| {
        let is_schism = end.seat(rules, a, b).is_none() && end.seat(rules, b, a).is_none();
        let is_schism = is_schism
            || (is_led_away(rules, &end, a, b) || is_led_away(rules, &end, b, a))
                && parts_from(rules, &end, a, b);
        let [a, b] = [a, b].map(|person| (end.nodes[person].ledger, end.nodes[person].head));
        is_schism || a == b
    });
    let can_send =
        |me| end.seat(rules, me, me).is_none() || waits(me) || is_gate_open(rules, &end, me);
    let nobody_is_left_out = end.pairs().all(|(a, b)| {
        end.seat(rules, a, a).and(end.seat(rules, a, b)).is_none()
            || end.seat(rules, b, b).is_some()
    });
    agree && nobody_is_left_out && end.people().all(can_send)
}

/// Whether the rules for removals without cause come into play. With two updates the stricter ones must hold.
fn has_uncleared_guests(group: &Group, rules: &Rules) -> bool {
    rules.cause == Cause::Ordinary && group.limits.updates > 2
}

/// A guest whose inviter had been removed without cause has a seat that even its own ledger does not clear.
fn waits_for_a_tap(rules: &Rules, state: &State, me: Person) -> bool {
    let seats = rules.ledger(state.nodes[me].ledger).seats();
    seats.stands(rules.ids[me]) && !seats.clears(rules.ids[me])
}

/// Whether `a` has invited `b` after some removal, and `b` goes by a ledger in which that removed
/// person has done more, and which does not give `a` its seat. `b` can't vouch for that, or disown it.
fn is_led_away(rules: &Rules, state: &State, a: Person, b: Person) -> bool {
    let [mine, theirs] = [a, b].map(|person| rules.ledger(state.nodes[person].ledger));
    let Some(join) = state.seat(rules, a, b) else { return false };
    let later: Vec<_> = mine.beyond(&[join]).collect();
    let mut removed = removals(mine).filter(|(it, _)| !later.contains(it)).map(|(_, seat)| seat.0);
    !theirs.seats().stands_under(rules.ids[a], state.seat(rules, a, a))
        && removed
            .any(|person| theirs.updates().any(|it| it.author == person && !mine.holds(it.id())))
}

/// Whether `a` gives `b` no seat, or has found cause to end it.
pub fn parts_from(rules: &Rules, state: &State, a: Person, b: Person) -> bool {
    let [mine, theirs] = [a, b].map(|person| rules.ledger(state.nodes[person].ledger));
    state.seat(rules, a, b).is_none() || mine.is_deadlocked_with(rules.ids[a], rules.ids[b], theirs)
}

/// With any one person gone for good, those who are out take their seats back when no member of their own
/// ledger answers. Then none of them is still listed by a member, unless one of their own does
/// answer, or has signed something that this member refuses.
fn nobody_is_left_out(group: &Group, state: &State) -> bool {
    let rules = &mut *group.rules();
    state.people().all(|gone| {
        let mut state = state.clone();
        state.nodes[gone] = Node::default();
        for _ in 0..MOST_ROUNDS {
            let is_wrong = |&(me, peer): &_| me != gone && is_left_out(rules, &state, me, peer);
            let Some((me, peer)) = state.pairs().find(is_wrong) else { return true };
            let before = state.clone();
            for step in before.fetches() {
                state.take(rules, step);
                state.nodes[gone] = Node::default();
            }
            if state == before {
                state.take(rules, Step::TakeSeatBack { me, peer });
            }
        }
        false
    })
}

fn is_left_out(rules: &Rules, state: &State, me: Person, peer: Person) -> bool {
    let seat = |viewer, whom| state.seat(rules, viewer, whom);
    let [mine, theirs] = [me, peer].map(|person| rules.ledger(state.nodes[person].ledger));
    let is_backed = |it: &SignedUpdate| {
        mine.seats().stands_under(it.author, it.under) && !theirs.holds(it.id())
    };
    seat(me, me).is_none()
        && seat(peer, peer).and(seat(peer, me)).is_some()
        && state.people().all(|other| seat(me, other).and(seat(other, other)).is_none())
        && !removals(mine).any(|(by, (whom, _))| by.author == whom && whom == rules.ids[me])
        && !mine.updates().any(is_backed)
}

fn gates_keep_out_the_removed(group: &Group, state: &State) -> bool {
    let rules = group.rules();
    state.people().filter(|&me| is_gate_open(&rules, state, me)).all(|me| {
        let Node { ledger, head, .. } = state.nodes[me];
        let (ledger, roster) = (rules.ledger(ledger), &rules.epoch(head.unwrap()).roster);
        removals(ledger).filter(|(_, (person, _))| roster.lists(*person)).all(|(_, ended)| {
            let mut invites = ledger.updates().flat_map(|update| update.invites());
            invites.any(|again| again.profile.person == ended.0 && again.generation > ended.1)
        })
    })
}

fn members_keep_their_updates(group: &Group, state: &State) -> bool {
    drops(&mut group.rules(), state).iter().all(|kept_its_seat| !kept_its_seat)
}

/// After a removal without cause such a join lists its guests, but must not clear them.
fn has_no_puppets(group: &Group, state: &State) -> bool {
    let is_ordinary = has_uncleared_guests(group, &group.rules());
    !any_ledger(group, state, |ledger| {
        removals(ledger).any(|(removal, ended)| {
            let gave_the_ended_seat = |join: &&SignedUpdate| {
                join.invites().iter().any(|seat| (seat.profile.person, seat.generation) == ended)
            };
            let seats: Vec<_> =
                ledger.updates().filter(gave_the_ended_seat).map(|join| Some(join.id())).collect();
            let seen = [removal.id()];
            let unseen = ledger.beyond(&seen);
            let mut unseen =
                unseen.filter(|join| join.author == ended.0 && seats.contains(&join.under));
            unseen.any(|join| {
                let mut guests = join.invites().iter().map(|guest| guest.profile.person);
                guests.any(|guest| {
                    ledger.seats().stands_under(guest, Some(join.id()))
                        && (!is_ordinary || ledger.seats().is_sound_join(guest, join.id()))
                })
            })
        })
    })
}

/// Once everyone has taken a removal, what its victim goes on to ask for reaches no founder whose
/// own seat is beyond doubt. That stops if the victim is invited again: see the promises' README. After a
/// removal without cause their leave may be held, and their invitations, which [`has_no_puppets`] judges.
fn removed_members_are_powerless(group: &Group, state: &State) -> bool {
    let rules = group.rules();
    let mut members =
        (0..group.limits.founders).filter(|&p| !state.asked.contains(&Change::Remove(p)));
    members.all(|me| {
        state.powerless.iter().all(|&(update, author)| {
            author == me
                || state.asked.contains(&Change::Invite(author))
                || !rules.ledger(state.nodes[me].ledger).updates().any(|it| {
                    let removes_another = it.ends().is_some_and(|seat| seat.0 != it.author);
                    it.id() == update && (!has_uncleared_guests(group, &rules) || removes_another)
                })
        })
    })
}

/// Where a fair heal leads, if it ends.
fn healed(rules: &mut Rules, state: &State) -> Option<State> {
    let mut state = state.clone();
    for _ in 0..MOST_ROUNDS {
        let steps = state.fetches().chain(state.rebases());
        if steps.filter_map(|step| state.take(rules, step)).count() == 0 {
            return Some(state);
        }
    }
    None
}

/// For each next step that makes a ledger lose an update: whether its owner keeps its seat.
fn drops(rules: &mut Rules, state: &State) -> Vec<bool> {
    let mut drops = Vec::new();
    for step in state.fetches() {
        let mut next = state.clone();
        next.take(rules, step);
        for me in state.people().filter(|&me| next.nodes[me] != state.nodes[me]) {
            let [old, new] = [state, &next].map(|state| rules.ledger(state.nodes[me].ledger));
            if !new.holds_all(&old.heads()) {
                drops.push(new.seats().stands_under(rules.ids[me], state.seat(rules, me, me)));
            }
        }
    }
    drops
}

/// The pairs in which each has a seat in their own ledger.
fn members<'a>(rules: &'a Rules, state: &'a State) -> impl Iterator<Item = (Person, Person)> + 'a {
    state.pairs().filter(|&(a, b)| state.seat(rules, a, a).and(state.seat(rules, b, b)).is_some())
}

fn is_gate_open(rules: &Rules, state: &State, me: Person) -> bool {
    let Node { ledger, head, .. } = state.nodes[me];
    head.is_some_and(|head| {
        let awaited = [rules.ids[me]].into_iter();
        gate::is_open(rules.ledger(ledger), rules.epoch(head), None, |_| 0, awaited)
    })
}

fn any_ledger(group: &Group, state: &State, test: impl Fn(&Ledger) -> bool) -> bool {
    let rules = group.rules();
    state.nodes.iter().any(|node| test(rules.ledger(node.ledger)))
}

/// Each removal, with the seat that it ends.
fn removals(ledger: &Ledger) -> impl Iterator<Item = (&SignedUpdate, (PersonId, u32))> {
    ledger.updates().filter_map(|update| match update.action {
        Action::Remove { person, generation, .. } => Some((update, (person, generation))),
        _ => None,
    })
}
