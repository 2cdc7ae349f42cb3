//! How much of each channel's time the nodes asked for, and how much their messages needed.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::waits::FLOOR_OVERHEAD_BYTES;
use crate::{
    case::Case,
    facts::Facts,
    history::{Cell, CellIndex, Channel, Phase},
    limits::{HEADER_BYTES, SECOND_US},
};

/// The use of one kind of channel. Each figure is a time after set-up, over the load's duration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Airtime {
    /// What the mean channel was offered, dropped or not.
    pub offered: f64,
    /// The same for the busiest.
    pub most: f64,
    /// What the mean one needs to carry each message once to all who are owed it.
    pub floor: f64,
}

/// For each cell, the microseconds that messages need of its air and of its uplink.
pub struct Floors {
    air_us: Vec<f64>,
    uplink_us: Vec<f64>,
}

impl Floors {
    pub fn new(run: &Facts) -> Floors {
        let zeros = vec![0.0; run.cells.cells.len()];
        Floors { air_us: zeros.clone(), uplink_us: zeros }
    }

    pub fn measure(&mut self, case: &Case) {
        let cells = &case.run.cells.cells;
        for message in case.group.messages.iter().filter(|_| !cells.is_empty()) {
            let (Some(call), Some(text)) = (message.call, message.text()) else { continue };
            let bits = 8 * (u64::from(text.0) + FLOOR_OVERHEAD_BYTES + HEADER_BYTES);
            let time_us = |channel: Option<Channel>| {
                channel.map_or(0.0, |it| it.packet_us + bits as f64 * 1e3 / it.kbit_s)
            };
            let debts = case.debts(message).into_iter().filter(|debt| debt.stands());
            let mut places: Vec<_> =
                debts.filter_map(|debt| case.run.cell_of(debt.reader, call.due)).collect();
            if places.is_empty() {
                continue;
            }
            places.extend(case.run.cell_of(message.sender, call.due));
            places.iter().for_each(|&cell| self.air_us[cell] += time_us(cells[cell].air));
            for cell in uplinks_joining(cells, places) {
                self.uplink_us[cell] += time_us(cells[cell].uplink);
            }
        }
    }

    /// The figures for `NAME.air` and `NAME.uplink`, for each name whose cells have that channel.
    pub fn finish(self, run: &Facts) -> BTreeMap<String, Airtime> {
        let mut channels = BTreeMap::<String, Vec<(f64, f64)>>::new();
        for (index, cell) in run.cells.cells.iter().enumerate() {
            let offered = run.offered.get(index).copied().unwrap_or_default();
            for (kind, channel, offered_us, floor_us) in [
                ("air", cell.air, offered.air_us, self.air_us[index]),
                ("uplink", cell.uplink, offered.uplink_us, self.uplink_us[index]),
            ] {
                if channel.is_some() {
                    let name = format!("{}.{kind}", cell.name);
                    channels.entry(name).or_default().push((offered_us as f64, floor_us));
                }
            }
        }
        let load_us = run.seconds(run.began(Phase::Quiet)) * SECOND_US as f64;
        let share = |time_us: f64| (time_us / load_us.max(1.0) * 1e6).round() / 1e6;
        let figures = |(name, times): (String, Vec<(f64, f64)>)| {
            let (offered, floors): (Vec<f64>, Vec<f64>) = times.into_iter().unzip();
            let mean = |times: &[f64]| share(times.iter().sum::<f64>() / times.len() as f64);
            let most = share(offered.iter().copied().fold(0.0, f64::max));
            (name, Airtime { offered: mean(&offered), most, floor: mean(&floors) })
        };
        channels.into_iter().map(figures).collect()
    }
}

/// The cells whose uplinks make up the smallest tree that joins these places.
fn uplinks_joining(cells: &[Cell], places: Vec<CellIndex>) -> Vec<CellIndex> {
    let (mut apart, mut uplinks) = (BTreeSet::from_iter(places), Vec::new());
    // A parent comes before its children, so the last cell is above none of the others.
    while apart.len() > 1
        && let Some(cell) = apart.pop_last()
    {
        uplinks.push(cell);
        apart.extend(cells[cell].parent);
    }
    uplinks
}
