//! What choices of admins have changed, where they were made without knowledge of each other.
//!
//! Each carries a whole list, and only the latest holds. So what the others changed is made again by an admin who has
//! the right, and until then whoever was unmade is refused. An unmaking beats a making that has not seen it.
//!
//! A summary has only the list that holds, so no member signs one while that [waits for its amendment](Ledger::awaits_amendment).

use std::collections::BTreeMap;

use super::{
    Ledger,
    graph::{Graph, Past},
    keeps::Ousted,
    settings::{SeatId, Settings},
    update::Action,
};
use crate::ids::PersonId;

/// Those of the updates in memory.
#[derive(Clone, Debug, Default)]
pub(super) struct Appointments {
    /// Where the choices are.
    choices: Vec<usize>,
    /// Where the successions are.
    pub successions: Vec<usize>,
    /// For each seat, the changes that no other follows.
    latest: BTreeMap<SeatId, Vec<Change>>,
}

#[derive(Clone, Copy, Debug)]
struct Change {
    at: usize,
    makes: bool,
}

impl Appointments {
    /// The next update of the graph has this past, and this author and list. The `base` is what the ledger began with.
    /// Returns those who lose their rights by it.
    pub fn on_choice(
        &mut self,
        graph: &Graph,
        base: Option<&Settings>,
        past: &Past,
        (author, list): (PersonId, &[SeatId]),
    ) -> Option<Ousted> {
        let seen = |&at: &usize| past.has(at).then(|| &graph.entries[at]);
        let latest = self.choices.iter().filter_map(seen).max_by_key(|it| (it.depth, it.id));
        let mut settings = base.cloned().unwrap_or_default();
        for entry in self.successions.iter().filter_map(seen).chain(latest) {
            if let Action::Set(setting) = &entry.update.action {
                settings.on_set((entry.depth, entry.id), setting);
            }
        }
        let (before, list) = (settings.offices(), settings.with_successors(list));
        graph.meter.add(64 * self.successions.len());
        let at = graph.entries.len();
        self.choices.push(at);
        // A list has the last word on each making that it has seen, whichever list held before it.
        self.latest.retain(|seat, changes| {
            graph.meter.add(8 + changes.len());
            changes.retain(|it| !it.makes || !past.has(it.at) || list.contains(seat));
            !changes.is_empty()
        });
        // To open the group is to doubt nobody.
        for seat in before.symmetric_difference(&list).filter(|_| !list.is_empty()) {
            let latest = self.latest.entry(*seat).or_default();
            graph.meter.add(64 + latest.len());
            latest.retain(|it| !past.has(it.at));
            latest.push(Change { at, makes: list.contains(seat) });
        }
        (!list.is_empty()).then(|| match before.iter().any(|it| it.0 == author) {
            true => Ousted::Unmade(before.difference(&list).map(|it| it.0).collect()),
            false => Ousted::AllBut(list.iter().map(|it| it.0).collect()),
        })
    }
}

impl Ledger {
    /// Whether a member is an admin only by lists that had not seen their unmaking. The last to be left stays one.
    pub(super) fn is_unmade(&self, member: PersonId) -> bool {
        self.has_unmaking(member)
            && !self.authority().admins.iter().all(|&it| self.has_unmaking(it))
    }

    fn has_unmaking(&self, member: PersonId) -> bool {
        self.has_unmaking_after(0, member)
    }

    /// Whether they have an unmaking that every ledger with these updates knows of, wherever it begins.
    pub(super) fn has_unmaking_in_sight(&self, member: PersonId) -> bool {
        self.has_unmaking_after(self.graph.last_checkpoint(), member)
    }

    fn has_unmaking_after(&self, at: usize, member: PersonId) -> bool {
        let seat = self.seats.standing_seat(member).map(|it| (member, it.generation));
        let listed = seat.filter(|it| self.settings.offices().contains(it));
        let mut changes =
            listed.and_then(|it| self.appointments.latest.get(&it)).into_iter().flatten();
        changes.any(|it| it.at > at && !it.makes && !self.is_revoked(self.author_of(it)))
    }

    /// These `admins` with the changes that their list has missed, if there are any.
    pub(super) fn amended(&self, admins: &[SeatId]) -> Option<Vec<SeatId>> {
        let mut list = Vec::from_iter(admins.iter().copied().filter(|it| !self.is_unmade(it.0)));
        let is_present = |seat: &SeatId| {
            self.seats.standing_seat(seat.0).is_some_and(|it| it.generation == seat.1)
        };
        let mut gone =
            Vec::from_iter(self.settings.offices().into_iter().filter(|it| !is_present(it)));
        // The new list ends each making that it lacks, so it has those by the admins whom it adds too.
        loop {
            let counts = |it: &Change| {
                let is_author = |by: &&SeatId| by.0 == self.author_of(it);
                list.iter().any(|by| is_author(&by))
                    || gone.iter().filter(is_author).any(|&by| self.has_retired_after(by, it))
            };
            let is_made = |&(seat, changes): &(&SeatId, &Vec<Change>)| {
                ![admins, &list, &gone].iter().any(|it| it.contains(seat))
                    && changes.iter().all(|it| it.makes)
                    && changes.iter().any(counts)
            };
            let made =
                Vec::from_iter(self.appointments.latest.iter().filter(is_made).map(|it| *it.0));
            if made.is_empty() {
                return (list != admins).then_some(list);
            }
            for seat in made {
                if is_present(&seat) { list.push(seat) } else { gone.push(seat) }
            }
        }
    }

    /// Whether an admin's seat has ended without cause, and nothing has ended it or unmade them that had not seen this change.
    fn has_retired_after(&self, seat: SeatId, change: &Change) -> bool {
        let id = |it: &Change| self.graph.entries[it.at].id;
        let changes = self.appointments.latest.get(&seat).into_iter().flatten();
        let mut ends = self.removals(seat.0, seat.1).map(|it| it.id()).peekable();
        ends.peek().is_some()
            && !self.is_distrusted(seat.0)
            && ends
                .chain(changes.filter(|it| !it.makes).map(id))
                .all(|it| self.follows(it, id(change)))
    }

    fn author_of(&self, change: &Change) -> PersonId {
        self.graph.entries[change.at].update.author
    }
}
