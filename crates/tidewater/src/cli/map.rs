//! The map at the command line.

use std::{
    io::{self, BufRead},
    path::PathBuf,
};

use anyhow::{Result, anyhow, ensure};
use clap::{Subcommand, ValueEnum};
use jiff::Timestamp;
use serde_json::json;
use tidewater_core::{
    GroupId, MessageId,
    api::{Extension, GroupMap, Location, Marker, Position, Symbol, Unmark},
};

use super::{
    atak, chat, lookup,
    output::{Output, ago, lines},
    position, receiver,
};
use crate::{
    api::{
        map::{
            LocationShare, Shift,
            spots::{Format, Spot},
        },
        messages::Draft,
    },
    client::Client,
    folder::Folder,
    names::isolated,
    tiles,
};

#[derive(Subcommand)]
pub enum MapCommand {
    /// List where the members last were, and the markers
    Show {
        group: String,
        /// Print a file for other programs instead
        #[arg(long, value_enum)]
        format: Option<Format>,
    },
    /// Tell a group, for a shift, where this device is. The app or `map here` says where that is
    Share {
        group: String,
        /// For how long, up to 24
        #[arg(long, default_value_t = 8)]
        hours: u32,
    },
    /// Stop sharing, and come off the map
    Hide { group: String },
    /// Say where this device is, to the groups that it shares with
    Here {
        /// [default: one a line from stdin, plain or as a GPS receiver gives them: NMEA, or gpsd's JSON]
        #[arg(value_name = "LAT,LON", allow_hyphen_values = true, value_parser = position::parse)]
        position: Option<Position>,
    },
    /// Put a marker on the map. `correct` moves it
    Mark {
        group: String,
        #[arg(value_name = "LAT,LON", allow_hyphen_values = true, value_parser = position::parse)]
        position: Position,
        label: String,
        /// place, hazard, casualty or supply
        #[arg(long, default_value = "place", value_parser = |it: &str| serde_json::from_value::<Symbol>(json!(it)))]
        symbol: Symbol,
    },
    /// Take anyone's marker off
    Unmark { group: String, marker: MessageId },
    /// Give this device an offline map
    Load {
        /// A PMTiles file
        file: PathBuf,
    },
    /// Feed some groups' maps to ATAK, over TLS, until this is interrupted
    Atak(atak::Args),
}

pub fn run(command: MapCommand, client: &Client, folder: &Folder, out: Output) -> Result<()> {
    let path =
        |group: &str| lookup::group_to_write_in(client, group).map(|it| format!("/v1/groups/{it}"));
    let tell = |shares: Vec<LocationShare>, words: &str| out.show(shares, |_| words.to_owned());
    match command {
        MapCommand::Show { group, format } => {
            show(lookup::group(client, &group)?, format, client, out)
        }
        MapCommand::Share { group, hours } => {
            let shares = client.put(&format!("{}/location", path(&group)?), Shift { hours })?;
            tell(shares, "The group is told what the app or `tidewater map here` says from now on.")
        }
        MapCommand::Hide { group } => {
            let shares = client
                .delete(&format!("/v1/groups/{}/location", lookup::group(client, &group)?))?;
            tell(shares, "You come off the maps of the members in reach.")
        }
        MapCommand::Here { position: Some(position) } => {
            tell(somebody(locate(position, client)?, client)?, "Noted.")
        }
        MapCommand::Here { position: None } => follow(folder, out),
        MapCommand::Mark { group, position, label, symbol } => {
            let extensions = vec![Extension::Marker(Marker { symbol })];
            let draft =
                Draft { text: label, position: Some(position), extensions, ..Draft::default() };
            chat::post(&path(&group)?, "/messages", draft, client, out)
        }
        MapCommand::Unmark { group, marker } => unmark(&path(&group)?, marker, client, out),
        MapCommand::Load { file } => {
            tiles::check(&file).and_then(|()| tiles::install(&file, folder.path()))?;
            out.show(json!({}), |_| "The app draws it from now on.".to_owned())
        }
        MapCommand::Atak(args) => atak::run(&args, client, folder, out),
    }
}

/// A group's map, and its spots under the names that tell people apart.
pub fn read(group: GroupId, now_unix_s: u64, client: &Client) -> Result<(GroupMap, Vec<Spot>)> {
    let map = client.get(&format!("/v1/groups/{group}/map"))?;
    let group = lookup::lookalikes(client)?.label(client.get(&format!("/v1/groups/{group}"))?);
    let spots = Spot::all(&map, &group, now_unix_s);
    Ok((map, spots))
}

pub fn unix_s() -> u64 {
    Timestamp::now().as_second().cast_unsigned()
}

fn show(group: GroupId, format: Option<Format>, client: &Client, out: Output) -> Result<()> {
    if let Some(format) = format.and_then(|it| it.to_possible_value()) {
        return out.line(
            &client.text(&format!("/v1/groups/{group}/map/export?format={}", format.get_name()))?,
        );
    }
    let now = unix_s();
    let (map, spots) = read(group, now, client)?;
    let ids = map
        .members
        .iter()
        .map(|_| String::new())
        .chain(map.markers.iter().map(|it| format!("  {}", it.id)))
        .chain(std::iter::repeat(String::new()));
    let rows = Vec::from_iter(spots.iter().zip(ids));
    let listed = lines(&rows, |(it, id)| {
        let (name, age) = (isolated(&it.name), ago((now - it.unix_s) * 1000));
        format!("{:<8} {}  {age}  {name}{id}", it.kind(), it.degrees().join(","))
    });
    out.show(map, |_| if rows.is_empty() { "Nothing is on the map.".to_owned() } else { listed })
}

/// A receiver that has lost the sky says so, a serial line has noise, and the node may be restarted on another
/// port. All of them then go on.
fn follow(folder: &Folder, out: Output) -> Result<()> {
    let (mut outcome, mut noted) = (Err(anyhow!("no line had a position")), String::new());
    for line in io::stdin().lock().split(b'\n') {
        let trouble = match receiver::read(&encoding_rs::UTF_8.decode_with_bom_removal(&line?).0) {
            Ok(None) => continue,
            Ok(Some(position)) => {
                match Client::of(folder).and_then(|it| Ok((locate(position, &it)?, it))) {
                    Ok((shares, client)) => {
                        (outcome, noted) = (Ok(somebody(shares, &client)?), String::new());
                        continue;
                    }
                    Err(error) => {
                        let trouble = format!("{error:#}");
                        outcome = Err(error);
                        trouble
                    }
                }
            }
            Err(advice) => advice.to_owned(),
        };
        if trouble != noted {
            out.note(&format!("A line was passed over: {trouble}."));
            noted = trouble;
        }
    }
    outcome.map(drop)
}

fn locate(position: Position, client: &Client) -> Result<Vec<LocationShare>> {
    client.put("/v1/location", Location { position, accuracy_m: None })
}

fn somebody(shares: Vec<LocationShare>, client: &Client) -> Result<Vec<LocationShare>> {
    ensure!(
        !shares.is_empty() || super::sos::is_raised(client)?,
        "no group is told where you are; begin with `tidewater map share`"
    );
    Ok(shares)
}

fn unmark(path: &str, id: MessageId, client: &Client, out: Output) -> Result<()> {
    let map: GroupMap = client.get(&format!("{path}/map"))?;
    let marker = map.markers.iter().find(|it| [it.id, it.original].contains(&id));
    let marker =
        marker.ok_or_else(|| anyhow!("no marker on the map has that ID; see `map show`"))?;
    let extensions = vec![Extension::Unmark(Unmark { of: marker.original })];
    chat::post(
        path,
        "/messages",
        Draft { reply_to: Some(marker.id), extensions, ..Draft::default() },
        client,
        out,
    )
}
