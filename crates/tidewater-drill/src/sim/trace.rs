//! A simulated run as text: what chosen nodes did and suffered, line by line, in virtual time.
//!
//! It is made of `tracing` events, the core's and the simulator's own, so a `debug!` that is added
//! anywhere shows up in it. An event belongs to the node `n` and the time `t` that it or its span
//! names, and also to the node that it names as `to`.

use std::{
    collections::HashMap,
    fmt::{self, Write},
    ops::Range,
    sync::Arc,
};

use parking_lot::Mutex;
use tidewater_verdict::history::Call;
use tracing::{
    Dispatch, Event, Level, Subscriber,
    field::{Field, Visit},
    level_filters::LevelFilter,
    span,
};
use tracing_subscriber::{Layer, layer::Context, prelude::*, registry::LookupSpan};

use crate::{
    GroupIndex, NodeIndex,
    director::{Observation, Seen},
    link::LinkFault,
    scenario::NodeSet,
    time::{self, Micros},
};

/// Lines are cut at this many letters. Some hold a roster of 500, or 16 KB of text.
const WIDEST: usize = 400;

/// Which lines to keep.
#[derive(Clone, Debug)]
pub struct Focus {
    /// Those of these nodes, and what is sent to them.
    pub nodes: NodeSet,
    /// Leaves out lines that are only about other groups.
    pub group: Option<GroupIndex>,
    /// In seconds since the load began, as the verdict counts. Set-up is before 0.
    pub seconds: Range<f64>,
    /// Whether to show each frame and datagram too.
    pub wire: bool,
}

/// The lines so far. Its `Display` has them in order of time, with `n3` for the ID of node 3 and
/// `g0` for that of the first group. Those with a star are what the drill did and saw.
#[derive(Clone)]
pub struct Trace {
    focus: Focus,
    heard: Arc<Mutex<Heard>>,
}

#[derive(Default)]
struct Heard {
    lines: Vec<Fields>,
    /// For the way in which an ID is printed, the name to show.
    names: HashMap<String, String>,
    load_at: Option<Micros>,
}

/// Those of an event, over those of its spans.
#[derive(Clone, Default)]
struct Fields {
    n: Option<NodeIndex>,
    t: Option<Micros>,
    to: Option<String>,
    alias: Option<(String, String)>,
    is_load: bool,
    text: String,
}

/// Tells a trace what a node's client saw, and with that what to call each ID.
pub(super) fn observation(Observation { at, node, seen }: &Observation) {
    let say = |what: fmt::Arguments| tracing::debug!(n = node, t = at, "* {what}");
    match seen {
        Seen::Up { person, .. } => {
            tracing::debug!(alias = format!("{person:?} n{node}"));
            say(format_args!("is up"));
        }
        Seen::Founded(group, id) => tracing::debug!(alias = format!("{id:?} g{group}")),
        Seen::Event(event, _) => say(format_args!("{:?} {:?}", event.group, event.what)),
        Seen::Called(Call { call, group, command, .. }) => {
            say(format_args!("g{group} call {call}: {command:?}"));
        }
        other => say(format_args!("{other:?}")),
    }
}

/// Tells a trace of a change to the links, and with that from when to count.
pub(super) fn link_fault(t: Micros, fault: &LinkFault) {
    match fault {
        LinkFault::EndSetUp => tracing::debug!(t, is_load = true, "* the load begins"),
        _ => tracing::debug!(t, "* {fault:?}"),
    }
}

impl Trace {
    /// An empty one.
    pub fn new(focus: Focus) -> Trace {
        Trace { focus, heard: Arc::default() }
    }

    /// Takes down a run, which gets one thread for it.
    pub fn follow<T: Send>(&self, run: impl FnOnce() -> T + Send) -> T {
        let level = LevelFilter::from(if self.focus.wire { Level::TRACE } else { Level::DEBUG });
        let dispatch = Dispatch::new(tracing_subscriber::registry().with(self.clone()).with(level));
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build();
        pool.expect("one thread can be had")
            .install(|| tracing::dispatcher::with_default(&dispatch, run))
    }

    /// A line with no node is about the whole mesh.
    fn concerns(&self, line: &Fields, heard: &Heard) -> bool {
        let to = line.to.as_ref().map(|to| heard.names.get(to).unwrap_or(to));
        let to = to.and_then(|name| name.strip_prefix('n')?.parse().ok());
        line.n.is_none() || [line.n, to].into_iter().flatten().any(|n| self.focus.nodes.contains(n))
    }

    fn is_about_other_groups(&self, text: &str) -> bool {
        let groups = words(text).filter_map(|word| word.strip_prefix('g')?.parse().ok());
        let groups: Vec<GroupIndex> = groups.collect();
        self.focus.group.is_some_and(|group| !groups.is_empty() && !groups.contains(&group))
    }
}

impl<S: Subscriber + for<'a> LookupSpan<'a>> Layer<S> for Trace {
    fn on_new_span(&self, attributes: &span::Attributes, id: &span::Id, context: Context<S>) {
        let Some(span) = context.span(id) else { return };
        let outer = span.parent().and_then(|outer| outer.extensions().get::<Fields>().cloned());
        let mut fields = outer.unwrap_or_default();
        attributes.record(&mut fields);
        span.extensions_mut().insert(fields);
    }

    fn on_event(&self, event: &Event, context: Context<S>) {
        let span = context.event_span(event);
        let mut line =
            span.and_then(|span| span.extensions().get::<Fields>().cloned()).unwrap_or_default();
        event.record(&mut line);
        let mut heard = self.heard.lock();
        heard.load_at = heard.load_at.or(line.t.filter(|_| line.is_load));
        if let Some((id, name)) = line.alias {
            heard.names.insert(id, name);
        } else if line.t.is_some() && self.concerns(&line, &heard) {
            heard.lines.push(line);
        }
    }
}

impl Visit for Fields {
    fn record_u64(&mut self, field: &Field, value: u64) {
        match field.name() {
            "n" => self.n = value.try_into().ok(),
            "t" => self.t = Some(value),
            _ => self.record_debug(field, &value),
        }
    }

    fn record_str(&mut self, field: &Field, value: &str) {
        match value.rsplit_once(' ').filter(|_| field.name() == "alias") {
            Some((id, name)) => self.alias = Some((id.into(), name.into())),
            None => self.record_debug(field, &format_args!("{value}")),
        }
    }

    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        if field.name() == "to" {
            self.to = Some(format!("{value:?}"));
        }
        let written = match field.name() {
            "is_load" => return self.is_load = true,
            "message" | "id" => write!(self.text, " {value:?}"),
            name => write!(self.text, " {name}={value:?}"),
        };
        written.expect("a string takes anything");
    }
}

impl fmt::Display for Trace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut heard = self.heard.lock();
        heard.lines.sort_by_key(|line| line.t);
        let load_s = time::to_seconds(heard.load_at.unwrap_or(0));
        for line in &heard.lines {
            let at_s = time::to_seconds(line.t.unwrap_or(0)) - load_s;
            let text = with_names(&line.text, &heard.names);
            if self.focus.seconds.contains(&at_s) && !self.is_about_other_groups(&text) {
                let node = line.n.map(|n| format!("n{n}")).unwrap_or_default();
                writeln!(f, "{at_s:9.4} {node:<4}{text:.WIDEST$}")?;
            }
        }
        Ok(())
    }
}

fn is_gap(letter: char) -> bool {
    !letter.is_ascii_alphanumeric()
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(is_gap)
}

fn with_names(text: &str, names: &HashMap<String, String>) -> String {
    let pieces = text.split_inclusive(is_gap).flat_map(|piece| {
        let word = piece.trim_end_matches(is_gap);
        [names.get(word).map_or(word, String::as_str), &piece[word.len()..]]
    });
    pieces.collect()
}
