//! Goes through the groups, and puts the report together.

use std::collections::BTreeMap;

use super::{Air, Diagnostics, FaultMark, Promise, Report};
use crate::{
    case::Case,
    facts::Facts,
    figures::{Distribution, Figures, Sample},
    history::{Header, Mode, Phase, Traffic},
    limits::{BUCKET_US, HEADER_BYTES, SECOND_US},
    promises::{self, Findings},
};

/// What comes of going through all the groups.
struct Judgement {
    findings: Findings,
    figures: Figures,
    waived: usize,
    passed_over: usize,
    taps: usize,
    turned_away: usize,
    held_only_by_waiver: bool,
}

impl Judgement {
    fn of(run: &Facts) -> Judgement {
        let (mut findings, mut figures) = (Findings::default(), Figures::new(run));
        promises::check_inboxes(run, &mut findings);
        let (mut waived, mut turned_away, mut unwaived) = (0, 0, Findings::default());
        let (mut passed_over, mut taps) = (0, 0);
        for mut case in Case::all(run) {
            findings.group = Some(case.number);
            promises::check(&case, &mut findings);
            figures.measure(&case);
            turned_away += promises::turned_away(&case);
            passed_over += case.passed_over();
            taps += case.group.taps.len() + case.group.takes.len() + case.group.withdrawals.len();
            waived += case.reach.waived(&case.seats, case.end);
            if case.reach.forget_islands() {
                promises::check(&case, &mut unwaived);
            }
        }
        findings.violations.sort_by_key(|violation| violation.clause);
        let held_only_by_waiver = findings.broken.is_empty() && !unwaived.broken.is_empty();
        Judgement { findings, figures, waived, passed_over, taps, turned_away, held_only_by_waiver }
    }
}

impl Report {
    pub(crate) fn of(header: &Header, run: &Facts) -> Report {
        let judged = Judgement::of(run);
        let Judgement { findings, figures, waived, passed_over, taps, turned_away, .. } = judged;
        let Figures { mut waits, mut updates, mut rejoins, forks, .. } = figures;
        let air = air(run, waits.floor_bytes);
        let air_over_floor = ratio(air.bytes as f64, air.floor_bytes as f64);
        let attacks = run.groups.values().flat_map(|group| &group.attacks);
        let promises = Promise::ALL.map(|promise| (promise, findings.tally(promise))).into();
        Report {
            name: header.name.clone(),
            seed: header.seed,
            mode: header.mode,
            nodes: header.nodes,
            groups: run.groups.len(),
            setup_s: -run.seconds(0),
            skipped: run.skipped,
            excused: waits.excused + findings.excused,
            passed_over,
            taps,
            waived,
            turned_away,
            schisms: findings.schisms,
            promises,
            violations: findings.violations,
            messages: waits.counts,
            updates: updates.counts,
            shown_ms: waits.shown.distribution(),
            shown_ms_by_size: waits.by_size(),
            shown_ms_worst_cell: waits.worst_cell(),
            shown_ms_never_paused: waits.steady.distribution(),
            backlog_ms: waits.backlog.distribution(),
            never_shown: waits.never_shown,
            saved_ms: waits.saved.distribution(),
            update_ms: updates.spread.distribution(),
            heals: figures.heals.finish(run),
            recoveries: figures.recoveries.finish(run),
            rejoin_ms: rejoins.ms.distribution(),
            rejoin_epochs_behind: rejoins.epochs_behind.distribution(),
            rejoin_commits_processed: rejoins.commits_processed.distribution(),
            forks: forks.count,
            air,
            airtime: figures.floors.finish(run),
            vain_addresses: run.vain.values().copied().max().unwrap_or(0),
            old_states_max: run.old_states_max,
            rss_mb: usage(run, 0),
            cpu_ms_per_s: usage(run, 1),
            disk_mb: usage(run, 2),
            notes: notes(header, run),
            diagnostics: Diagnostics {
                held_only_by_waiver: judged.held_only_by_waiver,
                broken: findings.broken,
                air_over_floor,
                load_bytes_per_node_per_s: load_air(run),
                rejected: run.rejected.clone(),
                attack_tries: attacks.clone().map(|attack| attack.tried).sum(),
                attack_openings: attacks.map(|attack| attack.opened.len() as u64).sum(),
                rejoins_without_probe: rejoins.without_probe,
                quiet_s: run.seconds(run.began(Phase::Quiet)),
                agreed_for_good_ms: figures.accord.after_ms(),
                end_s: run.seconds(run.began(Phase::End)),
                waits_over_time: waits.over_time(),
                worst_waits: waits.worst,
                air_over_time: air_over_time(run),
                faults: fault_marks(run),
                epoch_tree: forks.tree,
            },
        }
    }
}

fn air(run: &Facts, floor_bytes: u64) -> Air {
    Air {
        bytes: run.air.iter().map(|&(_, bytes, _)| bytes).sum(),
        datagrams: run.air.iter().map(|&(_, _, datagrams)| datagrams).sum(),
        floor_bytes,
        by_second: air_by_second(run),
        by_kind: air_by_kind(run),
    }
}

fn usage(run: &Facts, figure: usize) -> Distribution {
    let values = run.nodes.iter().filter_map(|node| Some(node.usage?[figure]));
    values.collect::<Sample>().distribution()
}

fn notes(header: &Header, run: &Facts) -> Vec<String> {
    let tolerance = (header.mode == Mode::Processes).then(|| {
        let ms = run.tolerance_us() / 1000;
        format!("A holder's event may be dated up to {ms} ms after the sender's \"saved\".")
    });
    tolerance.into_iter().chain(run.notes.iter().cloned()).collect()
}

fn ratio(amount: f64, base: f64) -> Option<f64> {
    (base > 0.0).then(|| (amount / base * 1000.0).round() / 1000.0)
}

fn load_air(run: &Facts) -> Option<f64> {
    let quiet = run.began(Phase::Quiet);
    let bytes: u64 = run.air.iter().filter(|&&(at, ..)| at <= quiet).map(|air| air.1).sum();
    ratio(bytes as f64, run.seconds(quiet) * run.nodes.len() as f64)
}

/// A record counts what was sent before it, and is written just after a whole second of the load.
fn air_by_second(run: &Facts) -> Vec<u64> {
    let (load, quiet) = (run.began(Phase::Load), run.began(Phase::Quiet));
    let nearest_second = |at: u64| ((at.saturating_sub(load) + SECOND_US / 2) / SECOND_US).max(1);
    let mut seconds = vec![0; nearest_second(quiet) as usize];
    for &(at, bytes, _) in run.air.iter().filter(|&&(at, ..)| at <= quiet) {
        seconds[nearest_second(at) as usize - 1] += bytes;
    }
    seconds
}

fn air_by_kind(run: &Facts) -> Traffic {
    let mut all = Traffic::new();
    for (kind, part) in run.nodes.iter().flat_map(|node| &node.traffic.total) {
        let sum = all.entry(kind.clone()).or_default();
        sum.datagrams += part.datagrams;
        sum.bytes += part.bytes + part.datagrams * HEADER_BYTES;
    }
    all
}

fn air_over_time(run: &Facts) -> Vec<(f64, f64)> {
    let (load, end) = (run.began(Phase::Load), run.began(Phase::End));
    let mut buckets = BTreeMap::<u64, u64>::new();
    for &(at, bytes, _) in &run.air {
        // A record counts what was sent before it.
        *buckets.entry(at.min(end).saturating_sub(load + 1) / BUCKET_US).or_default() += bytes;
    }
    let rate = |(index, bytes): (u64, u64)| {
        let from = load + index * BUCKET_US;
        let seconds = BUCKET_US.min(end.saturating_sub(from)) as f64 / SECOND_US as f64;
        // A record may hold a second's bytes, which a shorter last bucket would make a spike of.
        let rate = ratio(bytes as f64, seconds * run.nodes.len() as f64).filter(|_| seconds >= 1.0);
        Some((run.seconds(from), rate?))
    };
    buckets.into_iter().filter_map(rate).collect()
}

fn fault_marks(run: &Facts) -> Vec<FaultMark> {
    let mut marks: Vec<FaultMark> = Vec::new();
    for (at, fault) in run.faults.iter().filter(|&&(at, _)| at <= run.began(Phase::End)) {
        let (at_s, what, nodes) = (run.seconds(*at), fault.name(), fault.nodes().count());
        match marks.last_mut() {
            Some(last) if last.what == what && at_s - last.at_s < 1.0 => last.nodes += nodes,
            _ => marks.push(FaultMark { at_s, what, nodes, harms: fault.harms() }),
        }
    }
    marks
}
