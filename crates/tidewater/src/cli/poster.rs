//! `tidewater desk poster`, and the officer's answers to those who ask by it.

use std::path::PathBuf;

use anyhow::{Context, Result};

use super::{
    gate::{find, groups, read_roster, with_flags, write_new},
    output::{Output, short},
};
use crate::{
    client::Client,
    gate::{
        desk::{Placing, Recruit},
        devices::SharedName,
        poster::WaitingPhone,
    },
    names::one_line,
    roster::some_of,
    server::{
        gate::{Recruits, RosterOptions},
        poster::{PosterStatus, Printing},
    },
};

/// Follows a group that someone has no seat in yet.
pub const LEFT: &str = " (not yet)";

#[derive(clap::Args)]
pub struct PosterArgs {
    /// A new file, such as poster.html, to print from a browser
    #[arg(required_unless_present = "down")]
    file: Option<PathBuf>,
    /// Add the people of a kit's phones.csv, or of the roster of this desk's own kit
    #[arg(long, value_name = "FILE")]
    roster: Option<PathBuf>,
    /// Its sheet [default: the one that has the headings]
    #[arg(long, value_name = "NAME", requires = "roster")]
    sheet: Option<String>,
    /// Its code page, if it is CSV and not UTF-8
    #[arg(long, value_name = "NAME", requires = "roster")]
    encoding: Option<String>,
    /// The poster's language
    #[arg(long, value_parser = ["en", "es"], default_value = "en")]
    language: String,
    /// Take no more requests
    #[arg(long, conflicts_with_all = ["file", "roster"])]
    down: bool,
}

/// A request's code, with or without the space that screens show.
pub fn code(text: &str) -> Result<String, &'static str> {
    let code = text.replace(' ', "");
    let is_code = code.len() == 6 && code.bytes().all(|it| it.is_ascii_digit());
    is_code.then_some(code).ok_or("give the six digits that the phone shows")
}

pub fn poster(args: PosterArgs, client: &Client, out: Output) -> Result<()> {
    let PosterArgs { file, roster, sheet, encoding, language, .. } = args;
    let Some(file) = file else {
        let status: PosterStatus = client.delete("/v1/desk/poster")?;
        return out.show(status, |_| "This desk takes no more requests.".into());
    };
    let people = roster.map(|it| read_roster(&it, RosterOptions { sheet, encoding }, client));
    let people = people.transpose()?.unwrap_or_default();
    let PosterStatus { poster } = client.put("/v1/desk/poster", Recruits { people })?;
    let poster = poster.context("the desk has just been closed")?;
    if !poster.closed_groups.is_empty() {
        out.note(&format!(
            "This desk can't add to {}. Have an admin add it there, and make it an admin. Whoever is \
             approved before that gets the group then.",
            some_of(poster.closed_groups.iter().map(|it| one_line(it)))
        ));
    }
    let printing = serde_urlencoded::to_string(Printing { language })?;
    let page = client.text(&format!("/v1/desk/poster/page?{printing}"))?;
    let then = format!(
        "Print it from a browser. People on its roster: {}. `tidewater desk requests` lists those who ask.",
        poster.people.len()
    );
    write_new(&file, &page, &then, out)
}

pub fn requests(client: &Client, out: Output) -> Result<()> {
    for SharedName { name, devices } in client.get::<Vec<_>>("/v1/desk/shared-names")? {
        let (name, devices) = (one_line(&name), Vec::from_iter(devices.into_iter().map(short)));
        out.note(&format!(
            "{name} has several devices: {}. If one is lost, it reads on until `tidewater lost`.",
            devices.join(", ")
        ));
    }
    list(client.get("/v1/desk/requests")?, out)
}

pub fn turn_away(code: Option<String>, client: &Client, out: Output) -> Result<()> {
    let one = code.map(|it| format!("/{it}")).unwrap_or_default();
    list(client.delete(&format!("/v1/desk/requests{one}"))?, out)
}

/// `is_listed` says that their role and groups are those of the poster's roster.
pub fn approve(
    code: &str,
    mut recruit: Recruit,
    is_listed: bool,
    client: &Client,
    out: Output,
) -> Result<()> {
    if is_listed {
        let PosterStatus { poster } = client.get("/v1/desk/poster")?;
        let people = poster.context("no poster is up; use `tidewater desk poster`")?.people;
        let found =
            find(&people, &recruit.name).context("for anyone else give --group or --role")?;
        recruit = Recruit { replaces: recruit.replaces, again: recruit.again, ..found };
    }
    let placed: Vec<Placing> = client
        .post(&format!("/v1/desk/requests/{code}"), &recruit)
        .map_err(|it| with_flags(it, &recruit.name))?;
    out.show(placed, |it| format!("Approved. {}: {}", one_line(&recruit.name), groups(it, LEFT)))
}

fn list(all: Vec<WaitingPhone>, out: Output) -> Result<()> {
    out.list(all, "No phone is waiting.", |WaitingPhone { code, name, matches }| {
        let rows = Vec::from_iter(matches.iter().map(|it| one_line(&it.name))).join("; ");
        let rows = if rows.is_empty() {
            "like nobody on the roster".into()
        } else {
            format!("may be {rows}")
        };
        format!("{code}  typed {name:?}, {rows}")
    })
}
