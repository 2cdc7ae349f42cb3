//! What each channel is offered, by kind of frame.

use std::{cmp::Reverse, collections::BTreeMap, fmt, ops::Range};

use rustc_hash::FxHashMap;
use tidewater_core::Cargo;

use super::{Account, ChannelId, Datagram, Delivery, Manifest, NewsId, Turn};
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
pub(super) const STEP_S: u32 = 4;
const KINDS_IN_A_STEP: usize = 8;

/// The traffic of some seconds of a run. Its `Display` has the tables.
pub struct Tables {
    seconds: Range<f64>,
    /// When the load began, and when the last datagram that counts was seen.
    load_at: Option<Micros>,
    last_at: Micros,
    /// Whether senders and the sizes of groups are counted too.
    is_detailed: bool,
    senders: BTreeMap<NodeIndex, Table>,
    channels: BTreeMap<ChannelId, Channel>,
}

#[derive(Default)]
pub(super) struct Channel {
    pub steps: BTreeMap<u32, Step>,
    /// The pairs that have sent across it, each with the last step in which it did.
    pub pairs: FxHashMap<[NodeIndex; 2], u32>,
    /// For an uplink or a pipe: the frame in which each item first arrived by it.
    carried: FxHashMap<NewsId, u64>,
}

#[derive(Default)]
pub(super) struct Step {
    pub table: Table,
    pub pairs: usize,
}

#[derive(Default)]
pub(super) struct Table(pub BTreeMap<Cargo, Row>);

/// A datagram with several frames is shared among them by their bytes, and counted once, with its first.
#[derive(Clone, Copy, Default)]
pub(super) struct Row {
    datagrams: u64,
    bytes: u64,
    dropped: u64,
    /// The time that they took to cross.
    waited: Micros,
    /// The channel's time that they have asked for, and have had.
    pub offered: Micros,
    pub carried: Micros,
    /// Of that, what was news to its receiver, and what the channel had carried in another frame.
    pub first: Micros,
    pub again: Micros,
}

impl Tables {
    /// Empty ones for these seconds of the load.
    pub fn new(seconds: Range<f64>) -> Tables {
        Tables { is_detailed: true, ..Tables::of_channels(seconds) }
    }

    /// The same with only what the [accounts](Tables::accounts) need, which is quicker.
    pub fn of_channels(seconds: Range<f64>) -> Tables {
        let (senders, channels) = Default::default();
        Tables { seconds, load_at: None, last_at: 0, is_detailed: false, senders, channels }
    }

    /// Every channel's account, the one that was offered most first.
    pub fn accounts(&self) -> Vec<Account> {
        let steps =
            (self.step(self.last_at) + 1).saturating_sub(self.seconds.start as u32 / STEP_S);
        let account = |(id, channel)| Account::of(format!("{id:?}"), channel, steps);
        let used = self.channels.iter().filter(|it| !it.1.steps.is_empty());
        let mut accounts = Vec::from_iter(used.map(account));
        accounts.sort_by(|a, b| b.all.offered.total_cmp(&a.all.offered));
        accounts
    }

    pub(crate) fn is_detailed(&self) -> bool {
        self.is_detailed
    }

    pub(crate) fn begin_load(&mut self, at: Micros) {
        self.load_at = Some(at);
    }

    /// A node has sent a datagram of so many bytes with its headers.
    pub(crate) fn on_sent(&mut self, at: Micros, node: NodeIndex, manifest: &Manifest, bytes: u64) {
        if self.counts(at) {
            let mut row = Row { datagrams: 1, bytes, ..Row::default() };
            for (part, share) in manifest.shares() {
                self.senders.entry(node).or_default().add(part.cargo, row.take_part(share));
            }
        }
    }

    /// A channel has been `offered` a datagram, which `leaves` it then unless it is dropped.
    pub(super) fn on_crossing(
        &mut self,
        (at, id): (Micros, ChannelId),
        datagram: &mut Datagram,
        offered: Micros,
        leaves: Option<Micros>,
    ) {
        let (counts, step, bytes) = (self.counts(at), self.step(at), datagram.air_bytes());
        let Some(waybill) = &mut datagram.waybill else { return };
        let carried = leaves.filter(|_| counts).map_or(0, |_| offered);
        waybill.turns.push(Turn { channel: id, step, time: carried });
        if !counts {
            return;
        }
        let Channel { steps, pairs, .. } = self.channels.entry(id).or_default();
        let Step { table, pairs: count } = steps.entry(step).or_default();
        let (dropped, waited) = (leaves.is_none().into(), leaves.unwrap_or(at) - at);
        let mut row =
            Row { datagrams: 1, bytes, dropped, waited, offered, carried, ..Row::default() };
        waybill
            .manifest
            .shares()
            .for_each(|(part, share)| table.add(part.cargo, row.take_part(share)));
        let (from, to) = (datagram.from.node, datagram.to.node);
        *count += usize::from(pairs.insert([from.min(to), from.max(to)], step) != Some(step));
    }

    /// A frame with news has arrived. Only then have its items crossed: a copy that finds nobody spares no other.
    pub(crate) fn on_delivered(&mut self, Delivery { news, new_share, turns }: Delivery) {
        for (cargo, turn) in turns {
            let Channel { steps, carried, .. } = self.channels.entry(turn.channel).or_default();
            let old_share = match turn.channel {
                ChannelId::Air(_) => 0.0,
                _ => news.share(|it| *carried.entry(it).or_insert(news.frame) != news.frame),
            };
            let [first, again] = [new_share, old_share].map(|it| turn.part(it).time);
            if let Some(step) = steps.get_mut(&turn.step).filter(|_| first + again > 0) {
                step.table.add(cargo, Row { first, again, ..Row::default() });
            }
        }
    }

    fn step(&self, at: Micros) -> u32 {
        time::to_seconds(at.saturating_sub(self.load_at.unwrap_or(0))) as u32 / STEP_S
    }

    fn counts(&mut self, at: Micros) -> bool {
        let since = |load_at| time::to_seconds(at.saturating_sub(load_at));
        let counts = self.load_at.is_some_and(|it| self.seconds.contains(&since(it)));
        self.last_at = self.last_at.max(if counts { at } else { 0 });
        counts
    }
}

impl Channel {
    fn table(&self) -> Table {
        let mut all = Table::default();
        self.steps
            .values()
            .flat_map(|it| &it.table.0)
            .for_each(|(&cargo, &row)| all.add(cargo, row));
        all
    }
}

impl Table {
    fn add(&mut self, cargo: Cargo, row: Row) {
        let people = SIZES.iter().rfind(|it| it.0 <= cargo.people).map_or(0, |it| it.0);
        self.0.entry(Cargo { people, ..cargo }).or_default().add(row);
    }

    pub fn total(&self) -> Row {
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
        self.carried += other.carried;
        self.first += other.first;
        self.again += other.again;
    }

    /// This share of one datagram's bytes and time. The first share that is taken has its counts.
    fn take_part(&mut self, share: f64) -> Row {
        let [bytes, offered, carried] =
            [self.bytes, self.offered, self.carried].map(|it| (it as f64 * share).round() as u64);
        let part = Row { bytes, offered, carried, ..*self };
        (self.datagrams, self.dropped, self.waited) = (0, 0, 0);
        part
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
        let mut channels = Vec::from_iter(self.channels.iter().map(|(id, it)| (id, it.table())));
        channels.retain(|it| !it.1.0.is_empty());
        channels.sort_by_cached_key(|it| Reverse(it.1.total().offered));
        let (mut airs, mut links) = (0.., 0..);
        for (id, table) in channels {
            let ranks = if matches!(id, ChannelId::Air(_)) { &mut airs } else { &mut links };
            let Some(rank) = ranks.next().filter(|&it| it < 2 * CHANNELS_SHOWN) else { continue };
            let Row { datagrams, bytes, dropped, offered, waited, .. } = table.total();
            writeln!(
                f,
                "{id:?}: offered {:.2} of its time, {} kB, dropped {:.0}%, took {} ms in the mean",
                time::to_seconds(offered) / length_s,
                bytes / 1000,
                100.0 * dropped as f64 / datagrams as f64,
                waited / (datagrams - dropped).max(1) / 1000,
            )?;
            if rank < CHANNELS_SHOWN {
                writeln!(f, "{table}{}", self.channels[id])?;
            }
        }
        Ok(())
    }
}

/// Its course.
impl fmt::Display for Channel {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let percent = |time: Micros| 100.0 * time::to_seconds(time) / f64::from(STEP_S);
        for (step, Step { table, pairs }) in &self.steps {
            let offered = percent(table.total().offered);
            write!(f, "  from {:>3} s: {offered:>3.0}%, {pairs} pairs", step * STEP_S)?;
            let mut kinds = BTreeMap::<_, Micros>::new();
            for (cargo, row) in &table.0 {
                *kinds.entry([cargo.kind, cargo.topic]).or_default() += row.offered;
            }
            let mut kinds = Vec::from_iter(kinds);
            kinds.sort_by_key(|it| Reverse(it.1));
            for (name, time) in kinds.into_iter().take(KINDS_IN_A_STEP) {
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
        write!(f, "  {:<32}{:>8}{:>10}{:>9}{:>7}", "kind", "group", "datagrams", "kB", "share")?;
        writeln!(f, "{}", if self.total().carried > 0 { "  first  again" } else { "" })?;
        for (Cargo { kind, topic, is_repeat, people }, row) in rows {
            let Row { datagrams, bytes, carried, first, again, .. } = *row;
            let name = [*kind, topic, if *is_repeat { "(repeat)" } else { "" }];
            let name = Vec::from_iter(name.into_iter().filter(|it| !it.is_empty())).join(" ");
            let size = SIZES.iter().find(|it| it.0 == *people).map_or("", |it| it.1);
            let share = bytes as f64 / total;
            if share >= LEAST_SHARE {
                let (kb, percent) = (bytes / 1000, 100.0 * share);
                write!(f, "  {name:<32}{size:>8}{datagrams:>10}{kb:>9}{percent:>6.1}%")?;
                if first + again > 0 {
                    write!(
                        f,
                        "{:>6}%{:>6}%",
                        100 * first / carried.max(1),
                        100 * again / carried.max(1)
                    )?;
                }
                writeln!(f)?;
            }
        }
        Ok(())
    }
}
