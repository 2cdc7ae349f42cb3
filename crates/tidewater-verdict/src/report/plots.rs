//! The report's plots, as inline SVG.

use std::collections::BTreeMap;

use maud::{Markup, html};

use super::{Bucket, Diagnostics, EpochTree, TreeEpoch, summary::figure};
use crate::{
    history::EpochId,
    limits::{BUCKET_US, SECOND_US},
};

const WIDTH: f64 = 990.0;
const LEFT: f64 = 52.0;
const RIGHT: f64 = 90.0;
/// Room for three rows of the faults' names.
const TOP: f64 = 44.0;
const BOTTOM: f64 = 22.0;
const BUCKET_S: f64 = (BUCKET_US / SECOND_US) as f64;

/// One line of a plot over time.
struct Series {
    name: &'static str,
    class: &'static str,
    /// The start of each bucket, and its value.
    points: Vec<(f64, f64)>,
}

pub fn waits(diagnostics: &Diagnostics) -> Markup {
    let series = |name, class, pick: fn(&Bucket) -> Option<f64>| {
        let buckets = diagnostics.waits_over_time.iter();
        let points = buckets.filter_map(|b| Some((b.at_s as f64, pick(b)?))).collect();
        Series { name, class, points }
    };
    let all = [
        series("backlog p99", "other", |bucket| bucket.backlog_ms.p99),
        series("max", "faint", |bucket| bucket.shown_ms.max),
        series("p99", "main", |bucket| bucket.shown_ms.p99),
        series("p50", "median", |bucket| bucket.shown_ms.p50),
    ];
    over_time(diagnostics, "ms", 330.0, &all)
}

pub fn air(diagnostics: &Diagnostics) -> Markup {
    let sent = Series { name: "sent", class: "main", points: diagnostics.air_over_time.clone() };
    over_time(diagnostics, "B/s", 190.0, &[sent])
}

/// Time across, and a logarithmic scale up, since a fault multiplies a wait by hundreds.
struct Frame {
    end_s: f64,
    decades: (i32, i32),
    floor: f64,
}

impl Frame {
    fn x(&self, at_s: f64) -> f64 {
        (LEFT + (WIDTH - LEFT - RIGHT) * (at_s / self.end_s).clamp(0.0, 1.0)).round()
    }

    fn y(&self, value: f64) -> f64 {
        let (low, high) = (f64::from(self.decades.0), f64::from(self.decades.1));
        (self.floor - (self.floor - TOP) * (value.max(1.0).log10() - low) / (high - low)).round()
    }

    fn axes(&self, unit: &str) -> Markup {
        let steps = (0..).flat_map(|power| [1.0, 2.0, 5.0].map(|step| step * 10f64.powi(power)));
        let step = steps.take(30).find(|step| self.end_s / step <= 12.0).unwrap_or(self.end_s);
        let ticks = (0..).map(|tick| f64::from(tick) * step).take_while(|&at| at <= self.end_s);
        html! {
            text x=(LEFT - 6.0) y=(TOP - 14.0) text-anchor="end" { (unit) }
            @for value in (self.decades.0..=self.decades.1).map(|power| 10f64.powi(power)) {
                line.grid x1=(LEFT) x2=(WIDTH - RIGHT) y1=(self.y(value)) y2=(self.y(value)) {}
                text x=(LEFT - 6.0) y=(self.y(value) + 4.0) text-anchor="end" { (value) }
            }
            @for at in ticks {
                text x=(self.x(at)) y=(self.floor + 16.0) text-anchor="middle" { (at) " s" }
            }
        }
    }

    fn faults(&self, diagnostics: &Diagnostics) -> Markup {
        let quiet = self.x(diagnostics.quiet_s);
        html! {
            rect.quiet-phase x=(quiet) y=(TOP) width=(WIDTH - RIGHT - quiet) height=(self.floor - TOP) {}
            text x=(quiet + 4.0) y=(self.floor - 5.0) { "quiet" }
            @for (row, fault) in (0..3).cycle().zip(&diagnostics.faults) {
                @let (x, y) = (self.x(fault.at_s), 11.0 + 13.0 * f64::from(row));
                g class=(if fault.harms { "harms" } else { "faint" }) {
                    line.mark x1=(x) x2=(x) y1=(y - 8.0) y2=(self.floor) {}
                    text.label x=(x + 3.0) y=(y) {
                        (fault.what) title { (fault.nodes) " nodes" }
                    }
                }
            }
        }
    }

    /// A line that breaks where a bucket had no values.
    fn series(&self, series: &Series) -> Markup {
        let x = |at_s| self.x(at_s + BUCKET_S / 2.0);
        html! {
            @for run in series.points.chunk_by(|a, b| b.0 - a.0 < 1.5 * BUCKET_S) {
                @let points = run.iter().map(|&(at_s, value)| format!("{},{} ", x(at_s), self.y(value)));
                polyline.series points=(points.collect::<String>()) {}
            }
            @for &(at_s, value) in &series.points {
                circle.dot cx=(x(at_s)) cy=(self.y(value)) r=(if series.points.len() > 200 { 1 } else { 3 }) {
                    title { (series.name) " from " (at_s) " s: " (figure(Some(value))) }
                }
            }
        }
    }
}

fn over_time(diagnostics: &Diagnostics, unit: &str, height: f64, all: &[Series]) -> Markup {
    let logs = all.iter().flat_map(|series| &series.points).map(|point| point.1.max(1.0).log10());
    let Some(low) = logs.clone().map(|log| log.floor() as i32).min() else {
        return html! { p { "Nothing to show." } };
    };
    let high = logs.map(|log| log.ceil() as i32).fold(low + 1, i32::max);
    let end_s = diagnostics.end_s.max(1.0);
    let frame = Frame { end_s, decades: (low, high), floor: height - BOTTOM };
    html! {
        svg viewBox={ "0 0 " (WIDTH) " " (height) } role="img" aria-label={ (unit) " over time" } {
            (frame.faults(diagnostics))
            (frame.axes(unit))
            @for (row, series) in (0..).zip(all.iter().filter(|series| !series.points.is_empty())) {
                g class=(series.class) {
                    (frame.series(series))
                    text.label x=(WIDTH - RIGHT + 10.0) y=(TOP + 10.0 + 16.0 * f64::from(row)) {
                        (series.name)
                    }
                }
            }
        }
    }
}

/// Height across, and a lane for each branch.
pub fn tree(tree: &EpochTree) -> Markup {
    let lanes = lanes(&tree.epochs);
    let heights = || tree.epochs.iter().map(|epoch| epoch.id.0);
    let (low, high) = (heights().min().unwrap_or(0), heights().max().unwrap_or(0));
    let step = (940 / (high - low).max(1)).clamp(14, 56);
    let place = |id: EpochId| Some((20 + (id.0 - low) * step, 30 + *lanes.get(&id)? as u64 * 18));
    let depth = lanes.values().max().map_or(0, |&lane| lane as u64);
    let class = |epoch: &TreeEpoch| if epoch.won { "main" } else { "other" };
    html! {
        svg width=(40 + (high - low) * step) height=(44 + depth * 18) role="img" aria-label="epoch tree" {
            @for height in (low..=high).step_by(40u64.div_ceil(step) as usize) {
                text x=(20 + (height - low) * step) y="13" text-anchor="middle" { (height) }
            }
            @for epoch in &tree.epochs {
                @let parent = epoch.parent.filter(|parent| parent.0 >= low).and_then(place);
                @if let (Some((x0, y0)), Some((x, y))) = (parent, place(epoch.id)) {
                    path.edge.(class(epoch)) d=(format!("M{x0} {y0}Q{x0} {y} {x} {y}")) {}
                }
            }
            @for (epoch, (x, y)) in tree.epochs.iter().filter_map(|e| Some((e, place(e.id)?))) {
                circle.epoch.(class(epoch)).used[epoch.messages > 0] cx=(x) cy=(y) r="4.5" {
                    title {
                        (epoch.id) " by node " (epoch.author) " at " (figure(Some(epoch.at_s))) " s: "
                        (epoch.members) " members, " (epoch.messages) " messages"
                    }
                }
            }
        }
    }
}

/// The winning branch takes lane 0. A loser goes on in its parent's lane if that is free, and
/// otherwise takes the first that is.
fn lanes(epochs: &[TreeEpoch]) -> BTreeMap<EpochId, usize> {
    let mut lanes = BTreeMap::new();
    // The highest epoch in each lane so far.
    let mut tips: Vec<Option<EpochId>> = vec![None];
    for epoch in epochs {
        let is_free = |tip: &Option<EpochId>| tip.is_none_or(|tip| tip.0 + 1 < epoch.id.0);
        let parents = (1..tips.len()).find(|&lane| tips[lane] == epoch.parent);
        let free = (1..tips.len()).find(|&lane| is_free(&tips[lane]));
        let lane = if epoch.won { 0 } else { parents.or(free).unwrap_or(tips.len()) };
        tips.resize(tips.len().max(lane + 1), None);
        tips[lane] = Some(epoch.id);
        lanes.insert(epoch.id, lane);
    }
    lanes
}
