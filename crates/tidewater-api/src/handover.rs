//! Routes for the brief, and for sharing a group's last hours with joiners.

use std::collections::{BTreeSet, HashSet};

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tidewater_core::{
    GroupId, MessageId, PersonId,
    api::{Brief, Error, MAX_QUOTES, Pick, Quoted, Sieve},
    messages::quotes::{Quotable, Quotes},
};
use utoipa::{IntoParams, ToSchema};

use crate::{
    Api, Json, Path, Problem, Query, Reply, Routes, files, logbook,
    messages::Accepted,
    retry::{Derived, Earlier},
    search::Search,
};

/// A week.
pub const MAX_HOURS: u32 = 168;
/// Checking so many signatures takes about 10 ms.
const PAGE: usize = 200;

pub(super) fn routes() -> Routes {
    Routes::new()
        .with(route!(brief))
        .with(route!(plan_handover))
        .with(route!(hand_over))
        .with(route!(quotes))
}

/// A group's brief. To change it, send a message with the extension `pin`.
#[utoipa::path(get, path = "/v1/groups/{group}/brief", tag = "messages",
    params(("group" = GroupId, Path)), responses((status = OK, body = Brief)))]
async fn brief(api: Api, Path(group): Path<GroupId>) -> Reply<Brief> {
    Ok(Json(api.node.inquire(move |node, _| node.brief(group)).await?))
}

/// With whom the user thinks of sharing how much.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Hours {
    /// Those people. They need not be members yet.
    pub to: Vec<PersonId>,
    /// The last so many.
    #[schema(minimum = 1, maximum = 168)]
    pub hours: u32,
}

/// A handover to send.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Sharing {
    /// Up to 100 members.
    pub to: Vec<PersonId>,
    /// The time from which the group is told that messages were shared.
    pub since_unix_s: u64,
    /// Those of these that may still be shared are.
    pub messages: Vec<MessageId>,
    /// Makes this safe to retry: the same key sends nothing more.
    #[serde(default)]
    pub retry_key: Option<String>,
}

/// What sharing some hours would take.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct SharingPlan {
    /// Post this, with all of its messages or some.
    pub handover: Sharing,
    /// How many more came in those hours and are dated before them, or the other way round. They stay behind.
    pub misdated: usize,
}

/// Lists the messages of the last hours that can be shared. It sends nothing.
#[utoipa::path(post, path = "/v1/groups/{group}/handovers/plan", tag = "messages",
    params(("group" = GroupId, Path)), responses((status = OK, body = SharingPlan)))]
async fn plan_handover(
    api: Api,
    Path(group): Path<GroupId>,
    Json(Hours { to, hours }): Json<Hours>,
) -> Reply<SharingPlan> {
    if !(1..=MAX_HOURS).contains(&hours) {
        let advice = format!("a handover has the last 1 to {MAX_HOURS} hours; choose among those");
        return Err(Problem::new(StatusCode::BAD_REQUEST, "bad_hours", advice));
    }
    let now = api.node.read(move |node, now| node.brief(group).map(|_| now.unix_s)).await?;
    let since_unix_s = now.saturating_sub(u64::from(hours) * 3600);
    let (found, misdated) = gather(&api, group, &to, since_unix_s, |_| true).await?;
    let messages = found.iter().map(|it| it.message.id).collect();
    Ok(Json(SharingPlan {
        handover: Sharing { to, since_unix_s, messages, retry_key: None },
        misdated,
    }))
}

/// Shares earlier messages with some members. The whole group is told who shared which hours with whom.
#[utoipa::path(post, path = "/v1/groups/{group}/handovers", tag = "messages",
    params(("group" = GroupId, Path)), responses((status = OK, body = Accepted)))]
async fn hand_over(
    api: Api,
    Path(group): Path<GroupId>,
    Json(Sharing { to, since_unix_s, messages, retry_key }): Json<Sharing>,
) -> Reply<Accepted> {
    let (to, named) = (Vec::from_iter(BTreeSet::from_iter(to)), BTreeSet::from_iter(messages));
    let request = ("handover", to.clone(), since_unix_s, named.clone());
    let asked = Derived { to: group, key: retry_key.clone(), request };
    if let Earlier::TheSame(id) = asked.clone().look_up(&api).await? {
        return Ok(Json(Accepted { id }));
    }
    let key = retry_key.clone();
    let sealer = api.node.inquire(move |node, _| node.sealer(group, key.as_deref())).await?;
    let (found, _) = gather(&api, group, &to, since_unix_s, |id| named.contains(&id)).await?;
    if found.is_empty() {
        let advice =
            "those hours have no message that can be shared and that they lack; choose more hours";
        return Err(Problem::new(StatusCode::CONFLICT, "nothing_to_share", advice));
    }
    let seal = move || sealer.seal_handover(&Quotes::from_iter(found), to, since_unix_s);
    let sealed = api.aside(seal).await??;
    let id = api.node.command(move |node, now| {
        node.send_handover(now, sealed, retry_key.as_deref()).inspect(|&id| asked.on_sent(node, id))
    });
    Ok(Json(Accepted { id: id.await? }))
}

/// The chosen messages that may be shared, in the order of the app's timeline, and how many are misdated.
///
/// Either clock may be wrong, and after a lost disk all has just come. So both have to say that a message is recent.
async fn gather(
    api: &Api,
    group: GroupId,
    to: &[PersonId],
    since_unix_s: u64,
    is_chosen: impl Fn(MessageId) -> bool,
) -> Result<(Vec<Quotable>, usize), Problem> {
    let sieve = Sieve { groups: Some([group].into()), pick: Pick::Period(since_unix_s..u64::MAX) };
    let (mut search, mut seen, mut found) =
        (Search::new(&api.node, sieve, 0), HashSet::new(), Vec::new());
    while let Some(events) = search.next().await? {
        let to = to.to_vec();
        let mut more = api.node.read(move |node, _| Ok(node.quote(events, &to))).await?;
        more.retain(|Quotable { message, came_at_unix_s, .. }| {
            is_chosen(message.id)
                && seen.insert(message.id)
                && came_at_unix_s
                    .iter()
                    .chain([&message.sent_at_unix_s])
                    .all(|&it| it >= since_unix_s)
        });
        found.extend(more);
        (found.len() <= MAX_QUOTES).then_some(()).ok_or(Error::HandoverTooLong)?;
    }
    found.sort_by_key(|it| it.message.clock);
    let misdated = seen.len() - found.len();
    Ok((found, misdated))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Before {
    /// The `earlier` of the last answer. Without it, the latest are given.
    before: Option<u32>,
}

/// Some messages of a handover.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct QuotePage {
    /// Up to 200, oldest first.
    pub quotes: Vec<Quoted>,
    /// How many others among these were not signed by their authors, in this group and those hours.
    pub refused: usize,
    /// How many come before them.
    pub earlier: usize,
}

/// The messages that a handover shares with this node. Its file has to be whole. Their own files are
/// then fetched as any others.
#[utoipa::path(get, path = "/v1/groups/{group}/messages/{id}/quotes", tag = "messages",
    params(("group" = GroupId, Path), ("id" = MessageId, Path), Before),
    responses((status = OK, body = QuotePage)))]
async fn quotes(
    api: Api,
    Path((group, id)): Path<(GroupId, MessageId)>,
    Query(Before { before }): Query<Before>,
) -> Reply<QuotePage> {
    let message = logbook::message(&api, group, id).await?;
    let handover = message.handover().filter(|it| it.to.contains(&api.identity.id()));
    let (handover, identity) =
        (handover.ok_or(Error::NotHandedOver)?.clone(), api.identity.clone());
    let bytes = files::read(&api, group, id).await?;
    let end = before.unwrap_or(u32::MAX).min(handover.messages) as usize;
    let earlier = end.saturating_sub(PAGE);
    let check = move || {
        let all = Quotes::open(&identity, (group, message.sender), &handover, &bytes);
        all.map(|it| {
            let markers = before.is_none().then(|| it.markers(group).check(group, &handover, ..));
            (markers.unwrap_or_default(), it.check(group, &handover, earlier..end))
        })
    };
    let (markers, page) = api.aside(check).await??;
    let take = move |node: &mut tidewater_core::Node, now| {
        node.take_quotes(now, (group, id), markers)?;
        node.take_quotes(now, (group, id), page)
    };
    let quotes = api.node.inquire(take).await?;
    Ok(Json(QuotePage { refused: end - earlier - quotes.len(), quotes, earlier }))
}
