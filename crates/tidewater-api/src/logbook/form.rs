//! A log, and the boxes and columns of its form.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Language, Line, time::Clock, words::fill};
use crate::names::isolated;

/// Which log.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema, clap::ValueEnum,
)]
pub enum Form {
    /// The communications log: all that passed through this station.
    #[default]
    #[serde(rename = "309")]
    #[value(name = "309")]
    Ics309,
    /// The activity log: the entries that the user has marked.
    #[serde(rename = "214")]
    #[value(name = "214")]
    Ics214,
}

/// What the user writes at the top of a form. Whatever is empty is left for a pen.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Heading {
    /// The incident's name.
    pub incident: String,
    /// The net, which on an ICS 214 stands for the resources.
    pub net: String,
    /// Whose log it is.
    pub operator: String,
    /// Their position in the incident's command, on an ICS 214.
    pub position: String,
    /// Their agency, likewise.
    pub agency: String,
    /// Who made this copy.
    pub prepared_by: String,
}

/// What passed through this node in a period.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Log {
    /// Which log.
    pub form: Form,
    /// Its heading.
    pub heading: Heading,
    /// The period's first second,
    pub from_unix_s: u64,
    /// and the first after it.
    pub to_unix_s: u64,
    /// The zone that it was read in, unless that is the device's own and has no name.
    pub zone: Option<String>,
    /// When it was made.
    pub prepared_at_unix_s: u64,
    /// The language of its notes and notices.
    pub language: Language,
    /// In the order in which they came to this node. A line's number is its place here, from 1.
    pub lines: Vec<Line>,
}

/// A log in local time, as all of its formats have it.
pub struct Table<'a> {
    /// The log.
    pub log: &'a Log,
    /// Its zone.
    pub clock: &'a Clock,
}

/// The cells of one line that are not just its fields.
pub struct Cells {
    /// By its sender's clock. A notice has none.
    pub sent: String,
    /// By this node's.
    pub arrived: String,
    /// Whom it is for. A notice has nobody.
    pub to: String,
    /// Who has acknowledged it, each with the time.
    pub acknowledged: Vec<String>,
    /// Latitude and longitude in degrees.
    pub position: Option<[String; 2]>,
}

impl Table<'_> {
    /// The form's name.
    pub fn title(&self) -> &'static str {
        self.log.language.words().titles[usize::from(self.log.form == Form::Ics214)]
    }

    /// The boxes above the lines, each a label and its value.
    pub fn heading(&self) -> Vec<(&'static str, String)> {
        let Log { heading, from_unix_s, to_unix_s, .. } = self.log;
        let (words, offset) = (self.log.language.words(), self.clock.offset(*from_unix_s));
        let [from, to] = [from_unix_s, to_unix_s].map(|it| self.time(Some(*it)));
        let zone = self.clock.zone().map_or(offset.clone(), |name| format!("{name} ({offset})"));
        let mut boxes = vec![
            (words.incident, heading.incident.clone()),
            (words.period, fill(words.from_to, &[&from, &to])),
            (words.zone, zone),
        ];
        let own = match self.log.form {
            Form::Ics309 => vec![(words.net, &heading.net), (words.operator, &heading.operator)],
            Form::Ics214 => vec![
                (words.name, &heading.operator),
                (words.position, &heading.position),
                (words.agency, &heading.agency),
                (words.resources, &heading.net),
            ],
        };
        boxes.extend(own.into_iter().map(|(label, value)| (label, value.clone())));
        boxes
    }

    /// The boxes that say who made it.
    pub fn preparer(&self) -> [(&'static str, String); 2] {
        let words = self.log.language.words();
        [
            (words.prepared_by, self.log.heading.prepared_by.clone()),
            (words.prepared_at, self.time(Some(self.log.prepared_at_unix_s))),
        ]
    }

    /// What the columns are called, in the order of the CSV.
    pub fn columns(&self) -> [&'static str; 12] {
        let words = self.log.language.words();
        let mut columns = words.columns;
        if self.log.form == Form::Ics214 {
            columns[7] = words.activities;
        }
        columns
    }

    /// Those of a line.
    pub fn cells(&self, line: &Line) -> Cells {
        let language = self.log.language;
        let local = |unix_s| self.clock.local(unix_s, self.log.from_unix_s);
        let everyone = || line.sender.map(|_| language.words().everyone.to_owned());
        Cells {
            sent: line.sent_at_unix_s.map(|it| self.time(Some(it))).unwrap_or_default(),
            arrived: self.time(line.arrived_at_unix_s),
            to: line.to.clone().or_else(everyone).unwrap_or_default(),
            acknowledged: line
                .acknowledged
                .iter()
                .map(|it| it.describe(language, &local))
                .collect(),
            position: line.position.map(super::csv::degrees),
        }
    }

    /// For a terminal. Only a line's heading starts with its number, so no text can pass for one.
    pub fn text(&self) -> String {
        let boxes = self.heading().into_iter().chain(self.preparer());
        let mut all = vec![self.title().to_owned()];
        all.extend(boxes.map(|(label, value)| format!("{label}: {value}")));
        let [_, sent, arrived, .., acknowledged, _] = self.columns();
        for (line, number) in self.log.lines.iter().zip(1..) {
            let (cells, mark) = (self.cells(line), if line.is_marked { " *" } else { "" });
            let [group, from, to] =
                [&line.group_name, &line.from, &cells.to].map(|it| isolated(it));
            let people = line.sender.map(|_| format!(" {from} > {to}")).unwrap_or_default();
            all.push(format!("\n{number}. {} [{group}]{people}{mark}", line.id));
            all.extend(line.sender.map(|_| format!("  {sent}: {}", cells.sent)));
            all.push(format!("  {arrived}: {}", cells.arrived));
            all.extend(cells.position.map(|it| format!("  ({})", it.join(", "))));
            all.extend(line.text.lines().map(|it| format!("    {it}")));
            all.extend(cells.acknowledged.iter().map(|it| format!("  {acknowledged}: {it}")));
            all.extend(line.notes.iter().map(|it| format!("  ({it})")));
        }
        all.join("\n")
    }

    fn time(&self, unix_s: Option<u64>) -> String {
        let local = unix_s.and_then(|it| self.clock.local(it, self.log.from_unix_s));
        local.unwrap_or_else(|| self.log.language.words().unknown.to_owned())
    }
}
