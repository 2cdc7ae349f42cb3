//! `report.html`: one page with no scripts, which fetches nothing.

use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::{Air, Report, plots, summary::figure};
use crate::history::Volume;

pub fn page(report: &Report) -> String {
    let diagnostics = &report.diagnostics;
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (report.name) " · Tidewater drill" }
                style { (PreEscaped(include_str!("report.css"))) }
            }
            body {
                h1 { (report.name) }
                p.quiet { (report.setting()) }
                (verdict(report))
                h2 { "From send to shown" }
                p.quiet { "By when the message was due, five seconds at a time." }
                (plots::waits(diagnostics))
                h2 { "Air" }
                p.quiet { "Bytes a second that the mean node sent." }
                (plots::air(diagnostics))
                (kinds(&report.air))
                (channels(report))
                div.columns { (figures(report)) (heals(report)) }
                @if let Some(tree) = &diagnostics.epoch_tree {
                    h2 { "Epochs of group " (tree.group) " (" (tree.name) ")" }
                    p.quiet {
                        "The group with the most forks. The branch that won is on top, and a \
                         filled epoch had messages sealed under it."
                    }
                    div.scrolls { (plots::tree(tree)) }
                }
                (worst_waits(report))
                @for note in &report.notes { p.quiet { (note) } }
            }
        }
    };
    page.into_string()
}

fn verdict(report: &Report) -> Markup {
    html! {
        ul.promises {
            @for (promise, tally) in &report.promises {
                li.broken[tally.broken > 0] {
                    (promise)
                    b { @if tally.broken > 0 { "broken × " (tally.broken) } @else { "held" } }
                    small { (tally.checked) " checks" }
                }
            }
        }
        @if !report.violations.is_empty() {
            ol.violations { @for violation in &report.violations { li { (violation) } } }
        }
    }
}

fn kinds(air: &Air) -> Markup {
    let unnamed = |all: u64, pick: fn(&Volume) -> u64| {
        all.saturating_sub(air.by_kind.values().map(pick).sum())
    };
    let rest = Volume {
        datagrams: unnamed(air.datagrams, |kind| kind.datagrams),
        bytes: unnamed(air.bytes, |kind| kind.bytes),
    };
    let mut rows: Vec<_> =
        air.by_kind.iter().map(|(kind, it)| (kind.replace('_', " "), *it)).collect();
    rows.sort_by_key(|(_, volume)| std::cmp::Reverse(volume.bytes));
    rows.push(("not accounted for".into(), rest));
    rows.retain(|(_, volume)| volume.datagrams > 0);
    let share = |part: u64, all: u64| part as f64 / all.max(1) as f64;
    html! {
        h2 { "Air by kind of datagram" }
        p.quiet { "After set-up, with headers. The kinds are the nodes' word, and the whole is the drill's count." }
        table.bars {
            tr { th {} th { "MB" } th colspan="2" { "share of bytes" } th { "datagrams" } th colspan="2" { "share of datagrams" } }
            @for (kind, Volume { datagrams, bytes }) in rows {
                tr {
                    th { (kind) }
                    td { (format!("{:.2}", bytes as f64 / 1e6)) }
                    (bar(share(bytes, air.bytes), "main"))
                    td { (datagrams) }
                    (bar(share(datagrams, air.datagrams), "main"))
                }
            }
        }
    }
}

fn channels(report: &Report) -> Markup {
    let load = |share: f64| bar(share, if share > 1.0 { "harms" } else { "main" });
    html! {
        @if !report.airtime.is_empty() {
            h2 { "Air by channel" }
            p.quiet { "The time that was asked of a channel after set-up, as a share of the load's. Over 100% can't be carried." }
            table.bars {
                tr { th {} @for column in ["floor", "the mean one", "the busiest"] { th colspan="2" { (column) } } }
                @for (name, time) in &report.airtime {
                    tr { th { (name) } (bar(time.floor, "median")) (load(time.offered)) (load(time.most)) }
                }
            }
        }
    }
}

/// Two cells: a share in figures, and drawn.
fn bar(share: f64, class: &str) -> Markup {
    let percent = 100.0 * share;
    html! {
        td { (format!("{percent:.1}%")) }
        td.bar { div { div class=(class) style=(format!("width:{:.1}%", percent.min(100.0))) {} } }
    }
}

fn figures(report: &Report) -> Markup {
    html! {
        section {
            h2 { "Figures" }
            table {
                tr { th {} th { "n" } th { "p50" } th { "p99" } th { "max" } }
                @for (name, values) in report.distributions() {
                    tr {
                        th { (name) }
                        td { (values.n) }
                        @for value in [values.p50, values.p99, values.max] { td { (figure(value)) } }
                    }
                }
            }
        }
    }
}

fn heals(report: &Report) -> Markup {
    html! {
        section {
            h2 { "Heals and recoveries" }
            table {
                tr { th { "at" } th { "after" } th { "settle_ms" } th { "commits" } th { "slowest group" } }
                @for heal in report.settlings() {
                    tr {
                        th { (format!("{:.1} s", heal.at_s)) }
                        td { (heal.after) }
                        td { (figure(heal.settle_ms)) }
                        td { (heal.commits) }
                        td { (figure(heal.slowest_group.map(f64::from))) }
                    }
                }
            }
            dl { @for (subject, counts) in report.counts() { dt { (subject) } dd { (counts) } } }
        }
    }
}

fn worst_waits(report: &Report) -> Markup {
    const COLUMNS: [&str; 9] = [
        "message",
        "wait ms",
        "sealed after ms",
        "due s",
        "group",
        "members",
        "sender",
        "reader",
        "others as slow",
    ];
    html! {
        h2 { "The slowest messages" }
        div.scrolls {
            table {
                tr { @for column in COLUMNS { th { (column) } } }
                @for wait in report.diagnostics.worst_waits.iter().take(10) {
                    tr {
                        th { code { (wait.message) } }
                        td { (figure(Some(wait.ms))) }
                        td { (figure(wait.sealed_after_ms)) }
                        td { (format!("{:.3}", wait.due_s)) }
                        td { (wait.group) }
                        td { (wait.group_size) }
                        td { (wait.sender) }
                        td { (wait.reader) }
                        td { (wait.others_as_slow) }
                    }
                }
            }
        }
    }
}
