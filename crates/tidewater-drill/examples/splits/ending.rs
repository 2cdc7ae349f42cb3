//! How one split ended, by its history alone.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_verdict::{
    Report,
    history::{
        Command, Entry, Event, Fault, Happening, Node, Outcome, Record, Refusal, Standing,
        UpdateKind, UpdateState,
    },
};

use crate::leaks::{self, Removal};

#[derive(Default)]
pub struct Ending {
    /// Whether, after the heal, a user took a ledger that their node had refused.
    pub was_taken: bool,
    pub taps: usize,
    /// The removals that were called applied, and then refused since their starter had lost its seat.
    pub fallen: usize,
    /// The rules that it breaks, each with its first case.
    pub faults: BTreeMap<String, String>,
}

impl Ending {
    /// The nodes below `half` were on one side.
    pub fn of(records: &[Record], report: &Report, half: Node) -> Ending {
        let mut faults = BTreeMap::new();
        for violation in report.violations.iter().rev() {
            faults.insert(violation.clause.to_string(), violation.detail.clone());
        }
        let (mut expected, removals) = last_words(records, half);
        let back = asked_back(records, expected.is_empty());
        expected.extend(back.keys());
        let rosters = last_rosters(records);
        if rosters.len() > 1 {
            faults.insert("two_groups".into(), format!("{rosters:?}"));
        } else if rosters.first().unwrap_or(&BTreeSet::new()) != &expected {
            faults.insert("other_members".into(), format!("{rosters:?}, and not {expected:?}"));
        }
        let until =
            |it: &Removal| &records[..back.get(&it.person).copied().unwrap_or(records.len())];
        if let Some(leak) =
            removals.iter().find_map(|removal| leaks::first(until(removal), removal))
        {
            faults.insert("written_to_unasked".into(), leak);
        }
        let is_take =
            |it: &Record| matches!(&it.1, Entry::Call(call) if call.command == Command::Take);
        Ending {
            was_taken: records
                .iter()
                .skip_while(|it| it.1 != Entry::Fault(Fault::Heal))
                .any(is_take),
            taps: report.taps,
            fallen: fallen(records),
            faults,
        }
    }

    pub fn unusable(why: anyhow::Error) -> Ending {
        Ending { faults: [("unusable".into(), format!("{why:#}"))].into(), ..Ending::default() }
    }
}

/// Those whose last word, on each side that spoke of them, was an invitation; and the removals that
/// were a side's last word on someone.
fn last_words(records: &[Record], half: Node) -> (BTreeSet<Node>, Vec<Removal>) {
    let (mut people, mut calls, mut last) = (BTreeSet::new(), BTreeMap::new(), BTreeMap::new());
    for (line, Record(_, entry)) in records.iter().enumerate() {
        match entry {
            Entry::Group { members, .. } => people.extend(members),
            Entry::Call(call) => _ = calls.insert(call.call, (line, call.node, call.command)),
            Entry::Reply(reply) if matches!(reply.outcome, Outcome::Accepted(_)) => {
                match calls[&reply.call] {
                    (_, by, Command::Join(person)) => {
                        people.insert(person);
                        last.remove(&(by < half, person));
                    }
                    (line, by, Command::Remove(person)) => {
                        last.insert((by < half, person), Removal { line, by, person });
                    }
                    _ => {}
                }
            }
            _ => {}
        }
    }
    people.retain(|&person| last.values().all(|removal| removal.person != person));
    (people, last.into_values().collect())
}

/// Those whose own inviter has let them in after the heal, and so in knowledge of the other side's removals, each with
/// the line of that. If the split has left nobody, anyone may have.
fn asked_back(records: &[Record], is_nobody_left: bool) -> BTreeMap<Node, usize> {
    let (mut invited, mut back, mut is_healed) = (BTreeSet::new(), BTreeMap::new(), false);
    for (line, Record(_, entry)) in records.iter().enumerate() {
        is_healed |= *entry == Entry::Fault(Fault::Heal);
        let Entry::Call(call) = entry else { continue };
        if let Command::Join(person) = call.command {
            invited.insert((call.node, person));
        } else if is_healed && call.command == Command::Tap {
            let named = call
                .named
                .iter()
                .filter(|&&it| is_nobody_left || invited.contains(&(call.node, it)));
            named.for_each(|&it| _ = back.entry(it).or_insert(line));
        }
    }
    back
}

/// One for each epoch that a node with a seat ends in.
fn last_rosters(records: &[Record]) -> Vec<BTreeSet<Node>> {
    let snapshots = records.iter().filter_map(|Record(_, entry)| match entry {
        Entry::Snapshot(snapshot) => Some((snapshot.node, snapshot)),
        _ => None,
    });
    let seated =
        BTreeMap::from_iter(snapshots).into_values().filter(|it| it.standing != Standing::Out);
    let epochs = seated.filter_map(|it| Some((it.epoch?, it.roster.iter().copied().collect())));
    BTreeMap::from_iter(epochs).into_values().collect()
}

fn fallen(records: &[Record]) -> usize {
    let (mut applied, mut fell) = (BTreeSet::new(), BTreeSet::new());
    for Record(_, entry) in records {
        let Entry::Event(Event { what, .. }) = entry else { continue };
        let Happening::Update { id, kind: UpdateKind::Remove(_), state, .. } = what else {
            continue;
        };
        match state {
            UpdateState::Applied => _ = (applied.insert(id), fell.remove(id)),
            UpdateState::Refused(Refusal::StarterLostSeat) => _ = fell.insert(id),
            _ => {}
        }
    }
    applied.intersection(&fell).count()
}
