//! A log as one page to print. It has no script, and loads nothing.

use std::sync::LazyLock;

use data_encoding::BASE64;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use sha2::{Digest, Sha256};

use super::{Line, Table};

const STYLE: &str = include_str!("page.css");

/// How a content security policy allows the page's style. A page that the app opens has the app's policy too.
pub static STYLE_SOURCE: LazyLock<String> =
    LazyLock::new(|| format!("'sha256-{}'", BASE64.encode(&Sha256::digest(STYLE))));

/// The whole page.
pub fn write(table: &Table) -> String {
    let words = table.log.language.words();
    let [number, sent, arrived, group, from, to, id, text, ..] = table.columns();
    let policy = format!("default-src 'none'; style-src {}; base-uri 'none'", *STYLE_SOURCE);
    let page = html! {
        (DOCTYPE)
        html lang=(words.code) {
            head {
                meta charset="utf-8";
                meta http-equiv="Content-Security-Policy" content=(policy);
                title { (table.title()) }
                style { (PreEscaped(STYLE)) }
            }
            body {
                h1 { (table.title()) }
                (boxes(table.heading()))
                table {
                    thead { tr {
                        th.number { (number) } th.time { (sent) } th.time { (arrived) }
                        th.name { (group) } th.name { (from) } th.name { (to) } th.id { (id) }
                        th { (text) }
                    } }
                    tbody {
                        @for (line, number) in table.log.lines.iter().zip(1..) { (row(table, line, number)) }
                        @if table.log.lines.is_empty() { tr { td colspan="8" { (words.nothing) } } }
                    }
                }
                footer {
                    (boxes(table.preparer().into_iter().chain([(words.signature, String::new())])))
                    small { (words.legend) }
                }
            }
        }
    };
    page.into_string()
}

fn boxes(all: impl IntoIterator<Item = (&'static str, String)>) -> Markup {
    html! { dl { @for (label, value) in all { div { dt { (label) } dd { bdi { (value) } } } } } }
}

fn row(table: &Table, line: &Line, number: u32) -> Markup {
    let (cells, [.., acknowledged, _]) = (table.cells(line), table.columns());
    html! {
        tr {
            td { (number) } td { (cells.sent) } td { (cells.arrived) }
            td { bdi { (line.group_name) } } td { bdi { (line.from) } } td { bdi { (cells.to) } }
            td { @if line.sender.is_some() { (format!("{:?}", line.id)) } }
            td {
                @if line.sender.is_some() { p.text dir="auto" { (line.text) } } @else { p.notice { (line.text) } }
                @if let Some(position) = &cells.position { p { (position.join(", ")) } }
                @if !line.notes.is_empty() { small { (line.notes.join("; ")) } }
                @if !cells.acknowledged.is_empty() { small { (acknowledged) ": " (cells.acknowledged.join("; ")) } }
            }
        }
    }
}
