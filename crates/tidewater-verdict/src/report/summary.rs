//! A report on one screen of a terminal.

use std::fmt;

use super::{Distribution, Heal, Report};
use crate::history::Mode;

/// Violations printed for each clause. The report's files have more.
const VIOLATIONS_PRINTED: usize = 3;

impl Report {
    /// Every distribution, by its name in `report.json`.
    pub(super) fn distributions(&self) -> Vec<(String, Distribution)> {
        let mut sizes: Vec<_> = self.shown_ms_by_size.iter().collect();
        sizes.sort_by_key(|(name, _)| name.len());
        let sizes = sizes.into_iter().map(|(name, &waits)| (format!("  {name} members"), waits));
        let rest = [
            ("shown_ms_worst_cell", self.shown_ms_worst_cell),
            ("shown_ms_never_paused", self.shown_ms_never_paused),
            ("backlog_ms", self.backlog_ms),
            ("saved_ms", self.saved_ms),
            ("update_ms", self.update_ms),
            ("rejoin_ms", self.rejoin_ms),
            ("rejoin_epochs_behind", self.rejoin_epochs_behind),
            ("rejoin_commits_processed", self.rejoin_commits_processed),
            ("rss_mb", self.rss_mb),
            ("cpu_ms_per_s", self.cpu_ms_per_s),
            ("disk_mb", self.disk_mb),
        ];
        let rest = rest.map(|(name, values)| (name.to_owned(), values));
        let all = [("shown_ms".to_owned(), self.shown_ms)].into_iter().chain(sizes).chain(rest);
        all.filter(|(_, values)| values.n > 0).collect()
    }

    /// The heals and the recoveries, in order of time.
    pub(super) fn settlings(&self) -> Vec<&Heal> {
        let mut all: Vec<&Heal> = self.recoveries.iter().chain(&self.heals).collect();
        all.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        all
    }

    /// What was run, in a line.
    pub(super) fn setting(&self) -> String {
        let Report { seed, nodes, groups, setup_s, .. } = self;
        let mode = match self.mode {
            Mode::Processes => "real processes",
            Mode::Simulated => "simulated nodes",
        };
        format!("{nodes} {mode} in {groups} groups, seed {seed}, set up in {setup_s:.1} s")
    }

    /// The counts, a line for each subject.
    pub(super) fn counts(&self) -> [(&'static str, String); 4] {
        let Report { messages, updates, never_shown, excused, forks, schisms, .. } = self;
        let (sent, saved) = (messages.sent, messages.saved);
        let (started, applied, refused) = (updates.started, updates.applied, updates.refused);
        let (unaccounted, skipped) = (updates.unaccounted, self.skipped);
        let Report { turned_away, waived, passed_over, taps, .. } = self;
        let messages = format!(
            "{sent} sent, {saved} saved, {turned_away} turned away; {never_shown} never shown, \
             {excused} excused, {waived} pairs of members waived, {passed_over} passed over"
        );
        let updates = format!(
            "{started} started, {applied} applied, {refused} refused, {unaccounted} unaccounted; \
             {skipped} actions skipped, {taps} taps"
        );
        let old_states = self.old_states_max;
        let epochs = format!("{forks} forks, {schisms} schisms, at most {old_states} old states");
        let air = format!(
            "{:.2} MB in {} datagrams, {} x the floor; {} B/s a node under load; \
             at most {} addresses tried in vain",
            self.air.bytes as f64 / 1e6,
            self.air.datagrams,
            self.diagnostics.air_over_floor.map_or("-".into(), |ratio| format!("{ratio:.2}")),
            figure(self.diagnostics.load_bytes_per_node_per_s),
            self.vain_addresses,
        );
        [("messages", messages), ("updates", updates), ("epochs", epochs), ("air", air)]
    }
}

/// A figure, with a decimal only where it matters.
pub(super) fn figure(value: Option<f64>) -> String {
    match value {
        None => "-".into(),
        Some(value) if value < 100.0 && value.fract() != 0.0 => format!("{value:.1}"),
        Some(value) => format!("{value:.0}"),
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}: {}\n", self.name, self.setting())?;
        writeln!(f, "{:<26}{:>10}{:>9}{:>9}{:>9}", "", "n", "p50", "p99", "max")?;
        for (name, Distribution { n, p50, p99, max }) in self.distributions() {
            let [p50, p99, max] = [p50, p99, max].map(figure);
            writeln!(f, "{name:<26}{n:>10}{p50:>9}{p99:>9}{max:>9}")?;
        }
        writeln!(f)?;
        for (subject, counts) in self.counts() {
            writeln!(f, "{subject:<13}{counts}")?;
        }
        for heal in self.settlings() {
            let what = &heal.after;
            let settled = heal.settle_ms.map(|ms| format!("settled in {ms:.0} ms"));
            let settled = settled.unwrap_or("did not settle".into());
            writeln!(f, "{what:<13}at {:.1} s: {settled}, {} commits", heal.at_s, heal.commits)?;
        }
        writeln!(f)?;
        for (promise, tally) in &self.promises {
            let word = match tally.broken {
                0 => "held".to_owned(),
                broken => format!("BROKEN {broken} times"),
            };
            writeln!(f, "{:<13}{word} ({} checks)", promise.to_string(), tally.checked)?;
        }
        for clause in self.violations.chunk_by(|a, b| a.clause == b.clause) {
            clause.iter().take(VIOLATIONS_PRINTED).try_for_each(|one| writeln!(f, "  {one}"))?;
        }
        self.notes.iter().try_for_each(|note| writeln!(f, "note: {note}"))
    }
}
