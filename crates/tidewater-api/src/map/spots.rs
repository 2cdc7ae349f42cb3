//! What is on a map, as other programs take it: GPX 1.1, KML 2.2 and Cursor-on-Target.

use std::{collections::HashSet, io};

use jiff::Timestamp;
use quick_xml::events::{BytesDecl, BytesText, Event};
use serde::Deserialize;
use tidewater_core::api::{Group, GroupMap, Located, MarkedPlace, OpenSos, Position, Symbol};
use utoipa::ToSchema;

use crate::names::unfenced;

type Writer = quick_xml::Writer<Vec<u8>>;

/// Cursor-on-Target's number for "not known".
const UNKNOWN: &str = "9999999";

/// What the ID of a call for help begins with.
const SOS: &str = "sos-";

/// A member or a marker.
#[derive(Clone, PartialEq)]
pub struct Spot {
    /// It stays the same when that moves.
    pub id: String,
    /// On one line.
    pub name: String,
    /// None for a member.
    pub symbol: Option<Symbol>,
    /// Where it is.
    pub position: Position,
    /// Within how many metres.
    pub accuracy_m: Option<u32>,
    /// When that was so.
    pub unix_s: u64,
}

/// A kind of file.
#[derive(Clone, Copy, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Format {
    /// Waypoints, for GPS receivers.
    Gpx,
    /// Placemarks, for Google Earth and GIS programs.
    Kml,
}

impl Format {
    /// A whole file.
    pub fn write(self, spots: &[Spot]) -> Vec<u8> {
        document(|xml| match self {
            Format::Gpx => {
                let about = [
                    ("xmlns", "http://www.topografix.com/GPX/1/1"),
                    ("version", "1.1"),
                    ("creator", "Tidewater"),
                ];
                element(xml, "gpx", &about, |xml| spots.iter().try_for_each(|it| it.waypoint(xml)))
            }
            Format::Kml => {
                element(xml, "kml", &[("xmlns", "http://www.opengis.net/kml/2.2")], |xml| {
                    element(xml, "Document", &[], |xml| {
                        spots.iter().try_for_each(|it| it.placemark(xml))
                    })
                })
            }
        })
    }
}

impl Spot {
    /// The members, the markers, and then each SOS that has a position.
    pub fn all(map: &GroupMap, group: &Group, now_unix_s: u64) -> Vec<Spot> {
        let member = |&Located { person, location, age_s }: &Located| Spot {
            id: person.to_string(),
            name: group
                .members
                .iter()
                .chain(&group.former)
                .find(|it| it.id == person)
                .map(|it| label(&it.name))
                .unwrap_or_default(),
            symbol: None,
            position: location.position,
            accuracy_m: location.accuracy_m,
            unix_s: now_unix_s.saturating_sub(age_s),
        };
        let mut seen = HashSet::new();
        let marker = |it: &MarkedPlace| Spot {
            id: match seen.insert((it.original, it.by)) {
                true => format!("{}-{:?}", it.original, it.by),
                // A rival version, which stands too.
                false => format!("{}-{:?}", it.id, it.by),
            },
            name: [if it.is_unconfirmed { "(MAY NO LONGER HOLD) " } else { "" }, &label(&it.text)]
                .concat(),
            symbol: Some(it.symbol),
            position: it.position,
            accuracy_m: None,
            unix_s: it.sent_at_unix_s.min(now_unix_s),
        };
        let call = |it: &OpenSos| {
            let caller = member(it.located.as_ref()?);
            let doubt = if it.is_unconfirmed { "(MAY NO LONGER HOLD) " } else { "" };
            let (id, name) = (format!("{SOS}{}", it.sos.id), format!("{doubt}SOS {}", caller.name));
            Some(Spot { id, name, symbol: Some(Symbol::Casualty), ..caller })
        };
        let marked = map.markers.iter().map(marker).chain(map.sos.iter().filter_map(call));
        map.members.iter().map(member).chain(marked).collect()
    }

    /// Whether another group's map may have it too, under the same ID.
    pub fn may_be_shared(&self) -> bool {
        self.symbol.is_none() || self.id.starts_with(SOS)
    }

    /// In a word.
    pub fn kind(&self) -> &'static str {
        match self.symbol {
            None => "member",
            Some(Symbol::Place) => "place",
            Some(Symbol::Hazard) => "hazard",
            Some(Symbol::Casualty) => "casualty",
            Some(Symbol::Supply) => "supply",
        }
    }

    /// Its latitude and longitude, in degrees.
    pub fn degrees(&self) -> [String; 2] {
        [self.position.lat_e7, self.position.lon_e7].map(|it| (f64::from(it) / 1e7).to_string())
    }

    /// The event that shows it until `stale_unix_s`. With none, the one that takes it off.
    pub fn cursor_on_target(&self, now_unix_s: u64, stale_unix_s: Option<u64>) -> Vec<u8> {
        let (uid, [lat, lon]) = (format!("tidewater-{}", self.id), self.degrees());
        let (kind, how) =
            if self.symbol.is_some() { ("b-m-p-s-m", "h-g-i-g-o") } else { ("a-f-G-U-C", "m-g") };
        let [now, as_of, stale] =
            [now_unix_s, self.unix_s, stale_unix_s.unwrap_or(now_unix_s + 60)].map(time);
        let (own_uid, own_kind) = match stale_unix_s {
            Some(_) => (uid.clone(), kind),
            None => (format!("{uid}-off"), "t-x-d-d"),
        };
        let about = [
            ("version", "2.0"),
            ("uid", &own_uid),
            ("type", own_kind),
            ("how", how),
            ("time", &now),
            // ATAK counts from here to `stale`, beginning when the event arrives.
            ("start", &now),
            ("stale", &stale),
        ];
        let error = self.accuracy_m.map_or(UNKNOWN.to_owned(), |it| it.to_string());
        let point =
            [("lat", &lat[..]), ("lon", &lon), ("hae", UNKNOWN), ("ce", &error), ("le", UNKNOWN)];
        let detail = |xml: &mut Writer| match stale_unix_s {
            Some(_) => {
                empty(xml, "contact", &[("callsign", &self.name)])?;
                text(xml, "remarks", &format!("{}, as of {as_of}", self.kind()))
            }
            None => {
                empty(xml, "link", &[("uid", &uid), ("type", kind), ("relation", "none")])?;
                empty(xml, "__forcedelete", &[])
            }
        };
        document(|xml| {
            element(xml, "event", &about, |xml| {
                empty(xml, "point", &point)?;
                element(xml, "detail", &[], detail)
            })
        })
    }

    fn waypoint(&self, xml: &mut Writer) -> io::Result<()> {
        let [lat, lon] = self.degrees();
        // GPX has that meridian only by its western name.
        let lon = if lon == "180" { "-180" } else { &lon };
        element(xml, "wpt", &[("lat", &lat), ("lon", lon)], |xml| {
            text(xml, "time", &time(self.unix_s))?;
            text(xml, "name", &self.name)?;
            text(xml, "type", self.kind())
        })
    }

    fn placemark(&self, xml: &mut Writer) -> io::Result<()> {
        let [lat, lon] = self.degrees();
        element(xml, "Placemark", &[], |xml| {
            text(xml, "name", &self.name)?;
            text(xml, "description", self.kind())?;
            element(xml, "TimeStamp", &[], |xml| text(xml, "when", &time(self.unix_s)))?;
            element(xml, "Point", &[], |xml| text(xml, "coordinates", &format!("{lon},{lat}")))
        })
    }
}

/// A TAK server's answer to a ping, which shows nothing.
pub fn pong(now_unix_s: u64) -> Vec<u8> {
    let [now, stale] = [now_unix_s, now_unix_s + 60].map(time);
    let kind =
        [("version", "2.0"), ("uid", "takPong"), ("type", "t-x-c-t-r"), ("how", "h-g-i-g-o")];
    let about = [&kind[..], &[("time", &now[..]), ("start", &now), ("stale", &stale)]].concat();
    let point = [("lat", "0"), ("lon", "0"), ("hae", "0"), ("ce", UNKNOWN), ("le", UNKNOWN)];
    document(|xml| element(xml, "event", &about, |xml| empty(xml, "point", &point)))
}

/// XML has no way to write most control characters, or the last two of the first plane.
fn label(text: &str) -> String {
    unfenced(text).replace(|it: char| it.is_control() || matches!(it, '\u{fffe}' | '\u{ffff}'), " ")
}

fn time(unix_s: u64) -> String {
    Timestamp::from_second(unix_s.cast_signed()).unwrap_or_default().to_string()
}

fn document(root: impl FnOnce(&mut Writer) -> io::Result<()>) -> Vec<u8> {
    let mut xml = Writer::new(Vec::new());
    let declared = xml.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)));
    declared.and_then(|()| root(&mut xml)).expect("a vector takes all that is written");
    xml.into_inner()
}

fn element(
    xml: &mut Writer,
    name: &str,
    attributes: &[(&str, &str)],
    inside: impl FnOnce(&mut Writer) -> io::Result<()>,
) -> io::Result<()> {
    xml.create_element(name)
        .with_attributes(attributes.iter().copied())
        .write_inner_content(inside)
        .map(drop)
}

fn empty(xml: &mut Writer, name: &str, attributes: &[(&str, &str)]) -> io::Result<()> {
    xml.create_element(name).with_attributes(attributes.iter().copied()).write_empty().map(drop)
}

fn text(xml: &mut Writer, name: &str, text: &str) -> io::Result<()> {
    xml.create_element(name).write_text_content(BytesText::new(text)).map(drop)
}
