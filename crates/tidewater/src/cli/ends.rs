//! What `read` says of a message whose end has no line of its own, since this node was out at the time.

use std::collections::VecDeque;

use anyhow::Result;
use tidewater_core::api::{Event, Fate, FateState, MAX_MARKERS, Message};

use crate::{api::search::Matches, client::Client};

/// What goes before a message's line.
pub type Warning = Option<&'static str>;

/// The latest orders and markers that have been printed, each with its warning.
#[derive(Default)]
pub struct Printed(VecDeque<(Event, Warning)>);

impl Printed {
    /// Takes in an event that is about to be printed.
    pub fn note(&mut self, event: &Event, fate: Option<&Fate>) -> Warning {
        let is_acted_on = |it: &Message| it.content.acknowledge.is_some() || it.marker().is_some();
        if event.what.message().is_some_and(is_acted_on) && !fate.is_some_and(Fate::is_void) {
            self.0.push_back((event.clone(), warning(fate)));
            self.0.drain(..self.0.len().saturating_sub(MAX_MARKERS));
        }
        warning(fate)
    }

    /// Those that a new event gives a new warning.
    pub fn changed_by(&mut self, client: &Client, news: &Event) -> Result<Vec<(Event, Warning)>> {
        let is_word = news.what.latest_message().is_some_and(|it| it.outdated().is_some());
        let mut changed = Vec::new();
        for (event, said) in self.0.iter_mut().filter(|it| is_word && it.0.group == news.group) {
            let Some(Message { id, .. }) = event.what.message() else { continue };
            let found: Matches = client.get(&format!("/v1/events/search?message={id}"))?;
            let now = warning(found.fates.get(id));
            if std::mem::replace(said, now) != now && now.is_some() {
                changed.push((event.clone(), now));
            }
        }
        Ok(changed)
    }
}

fn warning(fate: Option<&Fate>) -> Warning {
    let Fate { state, current } = fate?;
    match state {
        FateState::Unknown => Some("(MAY NO LONGER HOLD)"),
        FateState::Withdrawn if current.is_empty() => Some("(WITHDRAWN SINCE)"),
        FateState::Corrected if current.is_empty() => Some("(CORRECTED SINCE)"),
        _ => None,
    }
}
