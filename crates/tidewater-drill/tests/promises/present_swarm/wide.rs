//! Second handovers, thefts, expiry, restores and lost disks in one run, among all that the other runs draw.
//!
//! The judge holds each member against all that the first base was ever given. Nothing that has ended or is marked may be
//! shown as confirmed or passed on, and all that stands must be shown to whoever was sent it or handed it.
//!
//! `WIDE_SEEDS=60..400` runs other seeds than CI does. About one in ten shows a bug that is open.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;
use tidewater_core::{
    MessageId, Node,
    api::{FateState, FileState, Message, SosStep},
    ledger::settings::Setting,
    messages::quotes::Quotable,
};
use tidewater_drill::{NodeIndex, scenario::NodeSet, sim::Script, swarm::disputed_marks};

use super::{BASES, NODES, Run, begin, seeds_of};
use crate::{
    expiry::{GONE_S, KEEP_S},
    handovers::open,
    present::{HAZARD, somewhere, to_everyone},
    quick_link, secs,
};

/// A thief's victim is handed nothing more, so a run can spare only so many.
const MOST_THEFTS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Brief,
    Marker,
    Order,
    Call,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Wrong {
    /// It is shown as confirmed, and is marked.
    ShowsMarked,
    /// It is shown as confirmed, and has ended.
    ShowsEnded,
    /// It stands, was sent to this member, and is not shown.
    LacksSent,
    /// It stands, was handed to this member, and is not shown.
    LacksHanded,
    /// This member's next handover would have it, and it is marked.
    PassesOnMarked,
    /// That would have it, and it has ended.
    PassesOnEnded,
}

/// What is wrong, at which member, and with the fact of which text.
type Fault = (Wrong, Kind, NodeIndex, String);

struct Wide {
    run: Run,
    /// All that the first base has been given, as it last was, whether or not that has expired since.
    record: BTreeMap<MessageId, Message>,
    thefts: usize,
}

impl Wide {
    fn step(&mut self) {
        let run = &mut self.run;
        let (by, other) = (run.rng.u32(..NODES), run.rng.u32(BASES..NODES));
        match run.rng.u8(..32) {
            0..=3 => {
                let deed = run.add(other);
                run.note(deed);
                self.hand_on(by, other);
            }
            4..=5 => self.hand_on(by, other),
            6..=7 => self.theft(other),
            8 => self.set_keep(),
            9 => self.let_time_pass(),
            10 => self.call_or_close(by),
            11 => {
                let deed = run.lose_disk(other);
                run.note(deed);
            }
            _ => run.overseen_step(),
        }
        self.follow();
    }

    /// Everyone accepts the group, and the record is brought up to date.
    fn follow(&mut self) {
        let Run { mesh, group, .. } = &mut self.run;
        (0..NODES).for_each(|it| _ = mesh.call(it, |node, now| node.accept(now, *group)));
        for event in mesh.events(0, *group) {
            let is_sealed = |it: &&Message| {
                let own = || mesh.node(0).unwrap().0.delivery(*group, it.id);
                it.epoch.is_some() || own().is_ok_and(|it| it.epoch.is_some())
            };
            self.record
                .extend(event.latest_message().filter(is_sealed).map(|it| (it.id, it.clone())));
        }
    }

    /// The quotes of the handovers that have come to a node, each with its handover.
    fn handed(&mut self, at: NodeIndex) -> Vec<(MessageId, Quotable)> {
        let (Run { mesh, group, .. }, mut all) = (&mut self.run, Vec::new());
        let node = mesh.node(at).unwrap().0;
        let mut given = node.handovers_given(*group);
        given.retain(|&it| node.file(*group, it).is_ok_and(|it| it.state == FileState::Whole));
        for id in given {
            let Ok((quotes, handover)) = open(mesh, at, *group, id) else { continue };
            let picked = quotes.pick(*group, &handover, 0..quotes.quotes.len(), |_| true);
            all.extend(picked.map(|it| (id, it)));
        }
        all
    }

    /// What a node's handover to these people would have: of its own log, and of the unmarked handovers for it.
    fn offered(&mut self, by: NodeIndex, to: &[NodeIndex]) -> Vec<Quotable> {
        let (handed, Run { mesh, group, .. }) = (self.handed(by), &self.run);
        let ((node, now), people) =
            (mesh.node(by).unwrap(), Vec::from_iter(to.iter().map(|&it| mesh.person(it))));
        let events = node.events_after(0, 10_000).unwrap();
        let counting = events.iter().filter(|it| node.counts(it));
        let counting = BTreeSet::from_iter(counting.filter_map(|it| Some(it.what.message()?.id)));
        let mut all = node.quote_orders(&events, &people);
        all.extend(node.quote(events, &people));
        let handed = handed.into_iter().filter(|it| counting.contains(&it.0));
        all.extend(handed.filter_map(|it| node.pass_on(now, *group, it.1)));
        let mut seen = BTreeSet::new();
        all.retain(|it| seen.insert(it.message.id));
        all
    }

    fn hand_on(&mut self, by: NodeIndex, to: NodeIndex) {
        self.run.mesh.run_for(secs(3));
        self.follow();
        let (quotes, run) = (self.offered(by, &[to]), &mut self.run);
        let (group, people) = (run.group, vec![run.mesh.person(to)]);
        let texts = Vec::from_iter(quotes.iter().map(|it| it.message.content.text.clone()));
        let share = |node: &mut Node, now| {
            let quotes = quotes.into_iter().collect();
            let sealed = node.sealer(group, None)?.seal_handover(&quotes, people, 0)?;
            node.send_handover(now, sealed, None)
        };
        let sent = (by != to && !texts.is_empty()).then(|| run.mesh.call(by, share)?.ok());
        run.note(sent.flatten().map(|_| format!("{by} hands on {texts:?} to {to}")));
    }

    /// The first base reports a device. Its thief goes on writing among some who have not heard, and who hand over.
    fn theft(&mut self, thief: NodeIndex) {
        let (group, run) = (self.run.group, &mut self.run);
        if run.side.is_some()
            || self.thefts == MOST_THEFTS
            || !run.mesh.roster(0, group).contains(thief)
        {
            return;
        }
        self.thefts += 1;
        let (near, far): (Vec<_>, Vec<_>) =
            (0..NODES).partition(|&it| it == thief || it == 1 || it > 0 && run.rng.bool());
        run.mesh.partition([&near, &far].map(|it| NodeSet::from_iter(it.iter().copied())));
        run.mesh.remove_for_cause(0, group, thief);
        run.note(Some(format!("0 reports {thief}, who is cut off with {near:?}")));
        run.mesh.run_for(secs(2));
        for _ in 0..3 {
            let deed = match run.rng.u8(..6) {
                0 => run.write(thief, somewhere, vec![HAZARD]),
                1 => run.write(thief, to_everyone, vec![]),
                2 => run.pin(thief),
                3 => run.revise(thief),
                4 => run.unmark(thief),
                _ => run.call_off(thief),
            };
            run.note(deed);
        }
        let relief = run.rng.choice(near).unwrap();
        if !run.mesh.roster(1, group).contains(relief) {
            run.mesh.add(1, group, relief);
            run.note(Some(format!("1 adds {relief}")));
        }
        self.hand_on(1, relief);
        self.run.mesh.heal();
        self.run.note(Some("that heals".into()));
    }

    fn set_keep(&mut self) {
        let (group, run) = (self.run.group, &mut self.run);
        let keep_s = run.rng.bool().then_some(KEEP_S as u32);
        let set = run.mesh.call(0, |node, now| node.set(now, group, Setting::Keep(keep_s)));
        run.note(set.and_then(Result::ok).map(|_| format!("0 has messages kept for {keep_s:?}")));
    }

    /// Not in a split, where something could expire before the record has it.
    fn let_time_pass(&mut self) {
        if self.run.side.is_none() {
            self.run.mesh.run_for(secs(90));
            self.follow();
            self.run.mesh.run_for(secs(GONE_S / 2));
            self.run.note(Some("half a lifetime passes".into()));
        }
    }

    fn call_or_close(&mut self, by: NodeIndex) {
        let (group, run) = (self.run.group, &mut self.run);
        let deed = match crate::sos::open(&run.mesh, by, group).first().map(|it| it.sos.id) {
            Some(id) => {
                let closed = run.mesh.call(by, |node, now| node.close_sos(now, id));
                closed.and_then(Result::ok).map(|_| format!("{by} closes {id}"))
            }
            None => {
                let by = by % BASES;
                let raised = run.mesh.call(by, |node, now| node.raise_sos(now, &[group], None));
                raised.and_then(Result::ok).map(|id| format!("{by} raises {id}"))
            }
        };
        run.note(deed);
    }

    /// Whether a message that counts has ended this one.
    fn has_ended(&self, it: &Message) -> bool {
        let original = |it: &Message| it.version(self.run.group).original;
        let is_version = |id| {
            id == original(it)
                || self.record.get(&id).is_some_and(|other| original(other) == original(it))
        };
        let closes = |later: &Message| {
            later
                .sos()
                .zip(it.sos())
                .is_some_and(|(end, call)| end.id == call.id && end.step.closes())
        };
        self.record.values().filter(|later| !later.after_removal).any(|later| {
            later.revision().is_some_and(|end| end.replaced().any(|id| id == it.id))
                || later.pin().is_some_and(|end| end.replaces.contains(&it.id))
                || later.call_off().is_some_and(|end| is_version(end.of))
                || later.unmarks() == Some(original(it))
                || closes(later)
        })
    }

    fn faults(&mut self, at: NodeIndex) -> Vec<Fault> {
        let (offered, handed) = (self.offered(at, &[]), self.handed(at));
        let Run { mesh, group, .. } = &self.run;
        let ((node, now), mut faults) = (mesh.node(at).unwrap(), Vec::new());
        let log = |at| {
            BTreeSet::from_iter(
                mesh.events(at, *group).iter().filter_map(|it| Some(it.message()?.id)),
            )
        };
        let (own, kept) = (log(at), log(0));
        let (map, brief) = (node.map(now, *group).unwrap(), node.brief(*group).unwrap());
        let listed = node.handed_orders(*group);
        for it in self.record.values() {
            // Whether it is confirmed, if it is shown.
            let (kind, shown) = if it.pin().is_some() {
                (
                    Kind::Brief,
                    brief.pins.iter().find(|pin| pin.id == it.id).map(|it| !it.is_unconfirmed),
                )
            } else if it.marker().is_some() {
                (
                    Kind::Marker,
                    map.markers.iter().find(|on| on.id == it.id).map(|it| !it.is_unconfirmed),
                )
            } else if let Some(call) = it.sos().filter(|it| it.step == SosStep::Raise) {
                (
                    Kind::Call,
                    map.sos.iter().find(|on| on.sos.id == call.id).map(|it| !it.is_unconfirmed),
                )
            } else if it.content.acknowledge.is_some() && !it.is_cancellation() {
                let is_read = own.contains(&it.id) && !it.after_removal;
                let fate = node.fate(it.version(*group));
                let is_listed = (is_read || listed.iter().any(|order| order.id == it.id))
                    && fate.as_ref().is_none_or(|it| !it.is_void());
                (
                    Kind::Order,
                    is_listed.then(|| fate.is_none_or(|it| it.state == FateState::Rivalled)),
                )
            } else {
                continue;
            };
            let (is_marked, has_ended) = (it.after_removal, self.has_ended(it));
            let is_lacking = shown.is_none() && !is_marked && !has_ended;
            // Each seat is given the brief and the open calls.
            let is_sent = own.contains(&it.id)
                || matches!(kind, Kind::Brief | Kind::Call) && kept.contains(&it.id);
            let is_handed = matches!(kind, Kind::Marker | Kind::Order)
                && handed.iter().any(|(handover, quote)| {
                    quote.message.id == it.id
                        && self.record.get(handover).is_some_and(|it| !it.after_removal)
                });
            let is_offered = offered.iter().any(|quote| quote.message.id == it.id);
            let wrongs = [
                (Wrong::ShowsMarked, shown == Some(true) && is_marked),
                (Wrong::ShowsEnded, shown == Some(true) && !is_marked && has_ended),
                (Wrong::LacksSent, is_lacking && is_sent),
                (Wrong::LacksHanded, is_lacking && !is_sent && is_handed),
                (Wrong::PassesOnMarked, is_offered && is_marked),
                (Wrong::PassesOnEnded, is_offered && !is_marked && has_ended && kind != Kind::Call),
            ];
            let name = format!("{} {}", it.content.text, it.id);
            faults.extend(wrongs.iter().filter(|it| it.1).map(|it| (it.0, kind, at, name.clone())));
        }
        faults
    }

    /// What is wrong at any member after a calm.
    fn look(&mut self) -> BTreeSet<Fault> {
        self.run.mesh.run_for(secs(150));
        self.follow();
        let members = self.run.mesh.roster(0, self.run.group);
        members.iter().flat_map(|at| self.faults(at)).collect()
    }
}

/// A run's faults, the messages on whose marks its members differ, and its story. On even seeds the bases are admins.
fn judge(seed: u64) -> (Vec<Fault>, Vec<String>, Vec<String>) {
    let mut run = begin(seed, Script::start_with(seed, NODES, quick_link()));
    if seed.is_multiple_of(2) {
        crate::admins::choose(&mut run.mesh, 0, run.group, &[0, 1]);
    }
    let mut wide = Wide { run, record: BTreeMap::new(), thefts: 0 };
    (0..100).for_each(|_| wide.step());
    wide.run.mesh.heal();
    wide.look();
    // Members erase a message some seconds apart, so only what lasts is a fault.
    let (first, second) = (wide.look(), wide.look());
    (first.intersection(&second).cloned().collect(), disputed_marks(&wide.run.mesh), wide.run.story)
}

/// The seeds that have been traced to one open bug, and what that makes wrong in them.
struct Open(&'static [u64], &'static [Wrong]);

const I876: Open = Open(&[207, 297], &[Wrong::LacksHanded]);
const I1210: Open = Open(&[1, 7, 19, 27, 31, 41, 50], &[Wrong::ShowsMarked, Wrong::PassesOnMarked]);
const I1211: Open = Open(&[41, 73, 214], &[Wrong::LacksSent, Wrong::LacksHanded]);
const I1215: Open = Open(&[217, 284], &[Wrong::ShowsEnded]);
const I1216: Open = Open(&[27, 101, 294], &[Wrong::PassesOnEnded]);
const I1217: Open = Open(&[227], &[Wrong::LacksSent]);

impl Open {
    fn demand(&self) {
        let mut faults: Vec<_> = self.0.par_iter().flat_map_iter(|&it| judge(it).0).collect();
        faults.retain(|it| self.1.contains(&it.0));
        assert!(faults.is_empty(), "the present is wrong: {faults:?}");
    }
}

/// What the tests below demand of a seed is left to them.
#[test]
fn nothing_that_has_ended_or_fallen_is_confirmed_and_all_that_stands_is_shown() {
    let run = |seed| {
        let (mut faults, disputes, story) = judge(seed);
        for Open(seeds, wrongs) in [I876, I1210, I1211, I1215, I1216, I1217] {
            faults.retain(|it| !(seeds.contains(&seed) && wrongs.contains(&it.0)));
        }
        let failure = (!faults.is_empty() || !disputes.is_empty())
            .then(|| format!("seed {seed}: {faults:?} {disputes:?}\n  {}", story.join("\n  ")));
        (failure, story)
    };
    let all: Vec<_> = seeds_of("WIDE_SEEDS").into_par_iter().map(run).collect();
    let failed = Vec::from_iter(all.iter().filter_map(|it| it.0.clone()));
    assert!(failed.is_empty(), "{} failed:\n{}", failed.len(), failed.join("\n"));
    for deed in ["hands on", "reports", "kept for Some", "a Restore", "a Wipe", "raises"] {
        let count = all.iter().flat_map(|it| &it.1).filter(|it| it.contains(deed)).count();
        assert!(all.len() < 60 || count >= all.len(), "only {count} deeds have {deed:?}");
    }
}

#[test]
#[should_panic(expected = "the present is wrong")]
fn known_issue_a_handed_marker_outlasts_a_later_report_of_its_sharer_or_author() {
    I876.demand();
}

#[test]
#[should_panic(expected = "the present is wrong")]
fn known_issue_a_thiefs_words_fall_in_a_handover_too() {
    I1210.demand();
}

#[test]
#[should_panic(expected = "the present is wrong")]
fn known_issue_a_thiefs_unmark_hides_no_marker_from_a_relief() {
    I1211.demand();
}

#[test]
#[should_panic(expected = "the present is wrong")]
fn known_issue_what_has_ended_stays_so_once_its_end_has_expired() {
    I1215.demand();
}

#[test]
#[should_panic(expected = "the present is wrong")]
fn known_issue_a_returner_hands_on_no_marker_that_a_thief_and_then_a_member_have_taken_off() {
    I1216.demand();
}

#[test]
#[should_panic(expected = "the present is wrong")]
fn known_issue_a_returner_has_the_brief_that_its_thiefs_expired_pin_had_replaced() {
    I1217.demand();
}
