//! The messages that have been handed over to this node. They are in no log and no index, only in
//! their handovers' files, and so expire with those.

use std::collections::HashSet;

use axum::http::StatusCode;
use serde::Serialize;
use tidewater_core::{
    GroupId, MessageId, PersonId,
    api::{Handover, Message, Pick, Quoted, Sieve},
    messages::quotes::{Quotes, sort_as_sent},
};
use utoipa::ToSchema;

use crate::{Api, Json, Path, Problem, Reply, Routes, files, logbook, search::Search};

/// So many are looked up in one turn of the node.
pub(crate) const PAGE: usize = 200;

pub(super) fn routes() -> Routes {
    Routes::new().with(route!(shared_message))
}

/// A message of a handover.
#[derive(Debug, Serialize, ToSchema)]
pub struct SharedMessage {
    /// Its group.
    pub group: GroupId,
    /// The message that tells of that handover.
    pub handover: MessageId,
    /// Who sent that.
    pub shared_by: PersonId,
    /// The message, and what is known of it.
    pub quote: Quoted,
}

/// One message, from whichever handover has shared it with this node.
#[utoipa::path(get, path = "/v1/app/conversations/{group}/shared/{id}", tag = "app",
    params(("group" = GroupId, Path), ("id" = MessageId, Path)),
    responses((status = OK, body = SharedMessage)))]
async fn shared_message(
    api: Api,
    Path((group, id)): Path<(GroupId, MessageId)>,
) -> Reply<SharedMessage> {
    let found = find(&api, group, 1, move |it| it.id == id).await?.pop();
    let advice = "no handover on this device has that message; ask a member to share it";
    found.map(Json).ok_or_else(|| Problem::new(StatusCode::NOT_FOUND, "unknown_message", advice))
}

/// The last so many that are wanted, oldest first, of the handovers whose files are here.
pub(crate) async fn find(
    api: &Api,
    group: GroupId,
    most: usize,
    is_wanted: impl Fn(&Message) -> bool + Clone + Send + 'static,
) -> Result<Vec<SharedMessage>, Problem> {
    let (mut all, mut seen) = (Vec::new(), HashSet::new());
    for handover in api.node.read(move |node, _| Ok(node.handovers_given(group))).await? {
        let Some(message) = if_here(logbook::message(api, group, handover).await)? else {
            continue;
        };
        let is_wanted = is_wanted.clone();
        let picked = open(api, group, &message, move |all, told| {
            let picked = all.pick(group, told, 0..all.quotes.len(), is_wanted);
            (Vec::from_iter(picked.rev().take(most).map(|it| it.message)), all.lives())
        });
        let (mut picked, lives) = if_here(picked.await)?.unwrap_or_default();
        picked.retain(|it| seen.insert(it.id));
        picked.reverse();
        for page in picked.chunks(PAGE) {
            let (page, lives) = (page.to_vec(), lives.clone());
            let quotes = api
                .node
                .inquire(move |node, now| node.take_quotes(now, (group, handover), (page, &lives)));
            let shared =
                |quote| SharedMessage { group, handover, shared_by: message.sender, quote };
            all.extend(quotes.await?.into_iter().map(shared));
        }
    }
    sort_as_sent(&mut all, |it| &it.quote.message);
    Ok(all.split_off(all.len().saturating_sub(most)))
}

/// The same, of those that are [`unlogged`].
pub(crate) async fn find_unlogged(
    api: &Api,
    group: GroupId,
    most: usize,
    is_wanted: impl Fn(&Message) -> bool + Clone + Send + 'static,
) -> Result<Vec<SharedMessage>, Problem> {
    // Signatures are dear, so it goes no further back than it has to.
    let mut reach = most;
    loop {
        let found = find(api, group, reach, is_wanted.clone()).await?;
        let is_all = found.len() < reach;
        let mut found = unlogged(api, group, found).await?;
        if is_all || found.len() >= most {
            return Ok(found.split_off(found.len().saturating_sub(most)));
        }
        reach *= 4;
    }
}

/// Those that the node's own log lacks. A handover for several people has all that any of them lacks.
pub(crate) async fn unlogged(
    api: &Api,
    group: GroupId,
    mut all: Vec<SharedMessage>,
) -> Result<Vec<SharedMessage>, Problem> {
    let pick = Pick::Entries(all.iter().map(|it| it.quote.message.id).collect());
    let mut search = Search::new(&api.node, Sieve { groups: Some([group].into()), pick }, 0);
    while !all.is_empty()
        && let Some(events) = search.next().await?
    {
        let own: HashSet<_> =
            events.iter().filter_map(|it| Some(it.what.latest_message()?.id)).collect();
        all.retain(|it| !own.contains(&it.quote.message.id));
    }
    Ok(all)
}

/// What `read` makes of a handover's file, away from the node's thread.
pub(crate) async fn open<T: Send + 'static>(
    api: &Api,
    group: GroupId,
    message: &Message,
    read: impl FnOnce(&Quotes, &Handover) -> T + Send + 'static,
) -> Result<T, Problem> {
    let (told, identity) = (message.clone(), api.identity.clone());
    let handover = api.node.read(move |node, _| node.handover_given(group, &told)).await?;
    let (bytes, sender) = (files::read(api, group, message.id).await?, message.sender);
    let open = move || {
        Quotes::open(&identity, (group, sender), &handover, &bytes).map(|it| read(&it, &handover))
    };
    Ok(api.aside(open).await??)
}

/// None for a handover that has expired, has yet to come or makes no sense. A node that fails is an error.
pub(crate) fn if_here<T>(result: Result<T, Problem>) -> Result<Option<T>, Problem> {
    match result {
        Err(it)
            if ["unknown_message", "unknown_file", "file_not_here", "file_unreadable"]
                .contains(&&*it.error) =>
        {
            Ok(None)
        }
        result => result.map(Some),
    }
}
