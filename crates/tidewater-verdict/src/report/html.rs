//! `report.html`: one page with no scripts, which fetches nothing.

use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::{Report, plots, summary::figure};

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
                        th { (figure(Some(heal.at_s))) " s" }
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
