//! The station's log at the command line.

use std::io::{self, IsTerminal};

use anyhow::Result;
use clap::{Args, ValueEnum};
use jiff::Timestamp;
use tidewater_core::MessageId;

use super::{lookup, output::Output};
use crate::{
    api::{
        groups::Done,
        log::{self, Request},
    },
    client::Client,
    logbook::{Form, Language, Log, Table, time::Clock},
};

#[derive(Args)]
pub struct LogArgs {
    /// Only these groups [default: all but requests]
    groups: Vec<String>,
    /// The period's start: "2027-01-08 06:00", 2027-01-08, 06:00, or 12h for so long ago [default: 12 hours before its end]
    #[arg(long, value_name = "TIME")]
    from: Option<String>,
    /// Its end, likewise. A date includes that day [default: now]
    #[arg(long, value_name = "TIME")]
    to: Option<String>,
    /// A time zone, such as America/Chicago [default: this device's]
    #[arg(long)]
    zone: Option<String>,
    /// Which log
    #[arg(long, value_enum, default_value = "309")]
    form: Form,
    /// How it is written
    #[arg(long, value_enum, default_value = "text", conflicts_with = "json")]
    format: Format,
    /// The language of the form's own words
    #[arg(long, value_enum, default_value = "en")]
    language: Language,
    /// The incident's name, for the heading
    #[arg(long, value_name = "NAME")]
    incident: Option<String>,
    /// The net [default: the names of the groups]
    #[arg(long, value_name = "NAME")]
    net: Option<String>,
    /// Whose log it is [default: your name]
    #[arg(long, value_name = "NAME")]
    operator: Option<String>,
    /// Who made this copy [default: the operator]
    #[arg(long, value_name = "NAME")]
    prepared_by: Option<String>,
    /// Your position, on an ICS 214 [default: your role in your organisation]
    #[arg(long, value_name = "NAME")]
    position: Option<String>,
    /// Your agency, on an ICS 214 [default: your organisation]
    #[arg(long, value_name = "NAME")]
    agency: Option<String>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    /// To read here
    Text,
    /// For a spreadsheet
    Csv,
    /// A page to open in a browser, and print
    Html,
}

pub fn log(args: LogArgs, client: &Client, out: Output) -> Result<()> {
    let clock = Clock::new(args.zone.as_deref(), Timestamp::now())?;
    let groups = args.groups.iter().map(|it| Ok(lookup::group(client, it)?.to_string()));
    let groups: Vec<String> = groups.collect::<Result<_>>()?;
    let LogArgs {
        from,
        to,
        form,
        language,
        incident,
        net,
        operator,
        prepared_by,
        position,
        agency,
        ..
    } = args;
    let format = match args.format {
        Format::Text => log::Format::Json,
        Format::Csv => log::Format::Csv,
        Format::Html => log::Format::Html,
    };
    let (zone, groups) =
        (clock.zone().map(str::to_owned), Some(groups.join(",")).filter(|it| !it.is_empty()));
    let request = Request {
        without: None,
        from,
        to,
        zone,
        groups,
        form,
        format,
        language,
        incident,
        net,
        operator,
        prepared_by,
        position,
        agency,
    };
    let path = format!("/v1/log?{}", serde_urlencoded::to_string(request)?);
    match args.format {
        Format::Text => {
            out.show(client.get(&path)?, |log: &Log| Table { log, clock: &clock }.text())
        }
        // What people wrote must not command the terminal, and must reach a file as it is.
        _ if io::stdout().is_terminal() => {
            let text = io::read_to_string(client.download(&path)?)?;
            out.show((), |()| text.replace("\r\n", "\n"))
        }
        _ => Ok(io::copy(&mut client.download(&path)?, &mut io::stdout().lock()).map(drop)?),
    }
}

pub fn mark(id: MessageId, undo: bool, client: &Client, out: Output) -> Result<()> {
    let path = format!("/v1/log/marks/{id}");
    if undo {
        return out.show(client.delete(&path)?, |Done {}| "It is no longer marked.".to_owned());
    }
    out.show(client.put(&path, ())?, |Done {}| {
        "Marked. `tidewater log --form 214` has it.".to_owned()
    })
}
