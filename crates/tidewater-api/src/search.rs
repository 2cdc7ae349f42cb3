//! Some of the event log: the last messages, those since a time, or those of one group.

use std::collections::BTreeMap;

use std::{
    collections::{BTreeSet, HashSet, VecDeque},
    sync::Arc,
};

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tidewater_core::{
    GroupId, MessageId,
    api::{Event, Fate, Pick, Sieve, Slice},
};
use utoipa::{IntoParams, ToSchema};

use super::{Api, Json, Problem, Query, Reply, Routes};
use crate::handle::{CallError, NodeHandle};

/// An answer ends with the slice that brings it to this many events.
const ENOUGH: usize = 1000;

pub(super) fn routes() -> Routes {
    Routes::new().with(route!(search_events))
}

/// What is sought.
#[derive(Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Terms {
    /// Only this group's.
    pub group: Option<GroupId>,
    /// Only what has happened since this time, and messages that were sent since then.
    pub since_unix_s: Option<u64>,
    /// Instead of that, only those that bring this message or call it unsent.
    pub message: Option<MessageId>,
    /// Begin with the first of so many last messages.
    pub last: Option<u32>,
    /// Begin after this cursor, at the earliest. The default, 0, is before the first event.
    #[serde(default)]
    pub after: u64,
}

/// A page of a search.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Matches {
    /// About a thousand at most, in order. With none, there are no more for now.
    pub events: Vec<Event>,
    /// The cursor to go on after, here without `last`, or in the stream.
    pub until: u64,
    /// By their IDs, what has become of those of their messages that don't simply hold.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, Fate>)]
    pub fates: BTreeMap<MessageId, Fate>,
}

/// Finds events without reading the whole log. It leaves out those of the kinds `epoch` and `update`.
#[utoipa::path(get, path = "/v1/events/search", tag = "events", params(Terms),
    responses((status = OK, body = Matches)))]
async fn search_events(api: Api, Query(terms): Query<Terms>) -> Reply<Matches> {
    let pick = match (terms.since_unix_s, terms.message) {
        (None, None) => Pick::All,
        (Some(since), None) => Pick::Period(since..u64::MAX),
        (None, Some(id)) => Pick::Entries([id].into()),
        (Some(_), Some(_)) => {
            let detail = "since_unix_s and message don't go together";
            return Err(Problem::malformed(StatusCode::BAD_REQUEST, "bad_query", detail));
        }
    };
    let sieve = Sieve { groups: terms.group.map(|it| [it].into()), pick };
    let mut search = Search::new(&api.node, sieve, terms.after);
    if let Some(count) = terms.last {
        search.skip_to_last(count as usize).await?;
    }
    let mut events = Vec::new();
    while events.len() < ENOUGH
        && let Some(more) = search.next().await?
    {
        events.extend(more);
    }
    let fates = crate::logbook::fates(&api, &Vec::from_iter(&events)).await?.into_iter().collect();
    Ok(Json(Matches { events, until: search.until, fates }))
}

/// Has the node outline whatever it has not, such as all that an earlier release logged, so that no
/// user's search has to wait for that.
pub async fn prepare(node: NodeHandle) {
    let nothing = Sieve { groups: Some(BTreeSet::new()), pick: Pick::All };
    // If the node is closed meanwhile, the next search does the rest.
    Search::new(&node, nothing, 0).next().await.ok();
}

/// Goes through the log in steps, between which the node does its other work.
pub struct Search {
    node: NodeHandle,
    sieve: Arc<Sieve>,
    /// Where the events may be, as far as the node has said.
    slices: VecDeque<Slice>,
    /// How far that is, and whether it is the end.
    listed: (u64, bool),
    /// All up to this cursor has been given.
    pub(crate) until: u64,
}

impl Search {
    /// Of the events after a cursor.
    pub fn new(node: &NodeHandle, sieve: Sieve, after: u64) -> Search {
        let (node, sieve, slices) = (node.clone(), Arc::new(sieve), VecDeque::new());
        Search { node, sieve, slices, listed: (after, false), until: after }
    }

    /// The next few, unless there are no more.
    pub async fn next(&mut self) -> Result<Option<Vec<Event>>, CallError> {
        loop {
            if let Some(slice) = self.slices.pop_front() {
                let events = self.read(slice).await?;
                self.until = slice.until;
                if !events.is_empty() {
                    return Ok(Some(events));
                }
            } else if !self.list_more().await? {
                self.until = self.listed.0;
                return Ok(None);
            }
        }
    }

    async fn skip_to_last(&mut self, count: usize) -> Result<(), CallError> {
        while self.list_more().await? {}
        let (mut seen, mut kept) = (HashSet::new(), VecDeque::new());
        while seen.len() < count
            && let Some(mut slice) = self.slices.pop_back()
        {
            for event in self.read(slice).await?.iter().rev() {
                seen.extend(event.what.message().filter(|it| !it.is_silent()).map(|it| it.id));
                if seen.len() == count {
                    slice.after = event.cursor - 1;
                    break;
                }
            }
            kept.push_front(slice);
        }
        self.slices = kept;
        Ok(())
    }

    /// Says whether there was more to list.
    async fn list_more(&mut self) -> Result<bool, CallError> {
        let (after, false) = self.listed else { return Ok(false) };
        let sieve = self.sieve.clone();
        let list = self.node.inquire(move |node, _| node.shortlist(&sieve, after)).await?;
        self.slices.extend(list.slices);
        self.listed = (list.until, list.is_end);
        Ok(true)
    }

    async fn read(&self, slice: Slice) -> Result<Vec<Event>, CallError> {
        let sieve = self.sieve.clone();
        self.node.read(move |node, _| Ok(node.sift(&sieve, slice))).await
    }
}
