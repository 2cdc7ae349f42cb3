//! What each channel is offered, by kind of datagram.

use std::{cmp::Reverse, collections::BTreeMap, fmt, ops::Range};

use tidewater_core::Cargo;

use super::{ChannelId, Datagram};
use crate::{
    NodeIndex,
    time::{self, Micros},
};

/// The sizes that groups are sorted into, each with its least.
const SIZES: [(usize, &str); 4] = [(0, ""), (1, "3-9"), (10, "10-99"), (100, "100-500")];
/// So many of the busiest cells, and of the other channels, get a table, and as many again a line.
const CHANNELS_SHOWN: usize = 3;
/// A kind with a smaller share of a channel's bytes gets no line.
const LEAST_SHARE: f64 = 0.005;
/// A channel's course is shown in steps of so many seconds, each with the kinds that took the most time.
const STEP_S: u32 = 4;
const KINDS_IN_A_STEP: usize = 8;

/// The traffic of some seconds of a run. Its `Display` has the tables.
pub struct Tables {
    seconds: Range<f64>,
    /// When the load began, and when the last datagram that counts was seen.
    load_at: Option<Micros>,
    last_at: Micros,
    senders: BTreeMap<NodeIndex, Table>,
    channels: BTreeMap<ChannelId, Table>,
    courses: BTreeMap<ChannelId, Course>,
}

#[derive(Default)]
struct Table(BTreeMap<Cargo, Row>);

/// For each step, the time that each kind has asked for.
#[derive(Default)]
struct Course(BTreeMap<u32, BTreeMap<[&'static str; 2], Micros>>);

#[derive(Clone, Copy, Default)]
struct Row {
    datagrams: u64,
    bytes: u64,
    dropped: u64,
    /// The channel's time that they have asked for, and the time that they took to cross.
    offered: Micros,
    waited: Micros,
}

impl Tables {
    /// Empty ones for these seconds of the load.
    pub fn new(seconds: Range<f64>) -> Tables {
        let (senders, channels, courses) = Default::default();
        Tables { seconds, load_at: None, last_at: 0, senders, channels, courses }
    }

    pub(crate) fn begin_load(&mut self, at: Micros) {
        self.load_at = Some(at);
    }

    /// A node has sent a datagram of so many bytes with its headers.
    pub(crate) fn on_sent(&mut self, at: Micros, node: NodeIndex, cargo: Cargo, bytes: u64) {
        if self.counts(at) {
            let row = Row { datagrams: 1, bytes, ..Row::default() };
            self.senders.entry(node).or_default().add(cargo, row);
        }
    }

    /// A channel has been `offered` a datagram, which `leaves` it then unless it is dropped.
    pub(super) fn on_crossing(
        &mut self,
        (at, id): (Micros, ChannelId),
        datagram: &Datagram,
        offered: Micros,
        leaves: Option<Micros>,
    ) {
        if self.counts(at) {
            let (dropped, waited) = (leaves.is_none().into(), leaves.unwrap_or(at) - at);
            let row = Row { datagrams: 1, bytes: datagram.air_bytes(), dropped, offered, waited };
            self.channels.entry(id).or_default().add(datagram.cargo, row);
            let step =
                time::to_seconds(at.saturating_sub(self.load_at.unwrap_or(0))) as u32 / STEP_S;
            let kinds = self.courses.entry(id).or_default().0.entry(step).or_default();
            *kinds.entry([datagram.cargo.kind, datagram.cargo.topic]).or_default() += offered;
        }
    }

    fn counts(&mut self, at: Micros) -> bool {
        let since = |load_at| time::to_seconds(at.saturating_sub(load_at));
        let counts = self.load_at.is_some_and(|it| self.seconds.contains(&since(it)));
        self.last_at = self.last_at.max(if counts { at } else { 0 });
        counts
    }
}

impl Table {
    fn add(&mut self, cargo: Cargo, row: Row) {
        let people = SIZES.iter().rfind(|it| it.0 <= cargo.people).map_or(0, |it| it.0);
        self.0.entry(Cargo { people, ..cargo }).or_default().add(row);
    }

    fn total(&self) -> Row {
        let mut total = Row::default();
        self.0.values().for_each(|&row| total.add(row));
        total
    }
}

impl Row {
    fn add(&mut self, other: Row) {
        self.datagrams += other.datagrams;
        self.bytes += other.bytes;
        self.dropped += other.dropped;
        self.offered += other.offered;
        self.waited += other.waited;
    }
}

impl fmt::Display for Tables {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let end_s = time::to_seconds(self.last_at.saturating_sub(self.load_at.unwrap_or(0)));
        let length_s = end_s - self.seconds.start.max(0.0);
        let mut all = Table::default();
        self.senders.values().flat_map(|it| &it.0).for_each(|(&cargo, &row)| all.add(cargo, row));
        writeln!(f, "All nodes, in {length_s:.1} s: {} kB\n{all}", all.total().bytes / 1000)?;
        if let Some((node, table)) = self.senders.iter().max_by_key(|it| it.1.total().bytes) {
            writeln!(f, "The busiest node, n{node}: {} kB\n{table}", table.total().bytes / 1000)?;
        }
        let mut channels = Vec::from_iter(&self.channels);
        channels.sort_by_cached_key(|it| Reverse(it.1.total().offered));
        let (mut airs, mut links) = (0.., 0..);
        for (id, table) in channels {
            let ranks = if matches!(id, ChannelId::Air(_)) { &mut airs } else { &mut links };
            let Some(rank) = ranks.next().filter(|&it| it < 2 * CHANNELS_SHOWN) else { continue };
            let Row { datagrams, bytes, dropped, offered, waited } = table.total();
            writeln!(
                f,
                "{id:?}: offered {:.2} of its time, {} kB, dropped {:.0}%, took {} ms in the mean",
                time::to_seconds(offered) / length_s,
                bytes / 1000,
                100.0 * dropped as f64 / datagrams as f64,
                waited / (datagrams - dropped).max(1) / 1000,
            )?;
            if rank < CHANNELS_SHOWN {
                writeln!(f, "{table}{}", self.courses[id])?;
            }
        }
        Ok(())
    }
}

impl fmt::Display for Course {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let percent = |time: Micros| 100.0 * time::to_seconds(time) / f64::from(STEP_S);
        for (step, kinds) in &self.0 {
            write!(f, "  from {:>3} s: {:>3.0}%", step * STEP_S, percent(kinds.values().sum()))?;
            let mut kinds = Vec::from_iter(kinds);
            kinds.sort_by_key(|it| Reverse(it.1));
            for (name, &time) in kinds.into_iter().take(KINDS_IN_A_STEP) {
                write!(f, ", {} {:.0}", name.join(" ").trim_end(), percent(time))?;
            }
            writeln!(f)?;
        }
        Ok(())
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (mut rows, total) = (Vec::from_iter(&self.0), self.total().bytes as f64);
        rows.sort_by_key(|it| Reverse(it.1.bytes));
        writeln!(f, "  {:<32}{:>8}{:>10}{:>9}{:>7}", "kind", "group", "datagrams", "kB", "share")?;
        for (Cargo { kind, topic, is_repeat, people }, Row { datagrams, bytes, .. }) in rows {
            let name = [*kind, topic, if *is_repeat { "(repeat)" } else { "" }];
            let name = Vec::from_iter(name.into_iter().filter(|it| !it.is_empty())).join(" ");
            let size = SIZES.iter().find(|it| it.0 == *people).map_or("", |it| it.1);
            let share = *bytes as f64 / total;
            if share >= LEAST_SHARE {
                let (kb, percent) = (bytes / 1000, 100.0 * share);
                writeln!(f, "  {name:<32}{size:>8}{datagrams:>10}{kb:>9}{percent:>6.1}%")?;
            }
        }
        Ok(())
    }
}
