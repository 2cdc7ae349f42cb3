//! Routes that read conversations from the index.

use std::collections::BTreeMap;

use serde::Deserialize;
use tidewater_core::{
    GroupId, MessageId, Node, Now,
    api::{Content, Delivery, DeliveryState, Group, Happening, SeatState},
};
use utoipa::{IntoParams, ToSchema};

use super::index::{Conversation, Entry, Found, Page, Pin, Place, Scope, Search, Tally};
use crate::{
    Api, Json, Path, Problem, Query, Reply, Routes,
    groups::{self, Done},
    messages::Draft,
    shared::{self, SharedMessage},
};

/// The orders on a page whose acknowledgements are counted. Each count reads a row for each member.
const MOST_TALLIES: usize = 10;
/// The same for the messages of which it is asked whom they have left out.
const MOST_OVERTAKEN: usize = 50;
/// After a heal, a join from the other side may come this much later than its receipts.
const HEAL_S: u64 = 10;
const MOST_SHARED: usize = 50;

pub(super) fn routes() -> Routes {
    Routes::new()
        .with(route!(cursor))
        .with(route!(list_conversations))
        .with(route!(entries))
        .with(route!(mark_read))
        .with(route!(dismiss))
        .with(route!(dismiss_earlier))
        .with(route!(dismiss_gap))
        .with(route!(keep_draft))
        .with(route!(was_sent))
        .with(route!(search))
        .with(route!(search_shared))
        .with(route!(watch))
}

/// The cursor of the node's last event as a string, since JavaScript would round the number.
#[utoipa::path(get, path = "/v1/app/cursor", tag = "app",
    responses((status = OK, body = String, content_type = "application/json")))]
async fn cursor(api: Api) -> Reply<String> {
    Ok(Json(api.node.read(|node, _| Ok(node.cursor().to_string())).await?))
}

/// What is unread in each group but requests, and its last entry.
#[utoipa::path(get, path = "/v1/app/conversations", tag = "app",
    responses((status = OK, body = [Conversation])))]
async fn list_conversations(api: Api) -> Reply<Vec<Conversation>> {
    let groups = api.node.read(groups::all).await?.into_iter();
    let groups = Vec::from_iter(groups.filter(|it| !it.is_request).map(|it| it.id));
    let mut all = api.indexed(move |index| index.conversations(&groups)).await?;
    for Conversation { group, draft, .. } in &mut all {
        let (group, key) = (*group, draft.as_ref().and_then(|it| it.retry_key.clone()));
        let asked = key.clone();
        if key.is_some()
            && api.node.read(move |node, _| Ok(node.has_sent(group, asked.as_deref()))).await?
        {
            *draft = None;
            // On a full disk it stays, hidden.
            drop_sent_draft(&api, group, key).await.ok();
        }
    }
    Ok(Json(all))
}

/// Its page has ended before it could say so, or is about to say so.
async fn drop_sent_draft(api: &Api, group: GroupId, key: Option<String>) -> Result<(), Problem> {
    let is_stored = is_stored(api, group, key.clone()).await?;
    api.indexed(move |index| match index.conversation(group)?.draft {
        Some(it) if is_stored && it.retry_key == key => {
            index.keep_draft(group, &Content::default())
        }
        _ => Ok(()),
    })
    .await
}

/// It waits for the disk, as the send did.
async fn is_stored(api: &Api, group: GroupId, key: Option<String>) -> Result<bool, Problem> {
    Ok(api.node.command(move |node, _| Ok(node.has_sent(group, key.as_deref()))).await?)
}

/// Whether a message has been taken under this retry key.
#[utoipa::path(get, path = "/v1/app/conversations/{group}/sent/{key}", tag = "app",
    params(("group" = GroupId, Path), ("key" = String, Path)),
    responses((status = OK, body = bool, content_type = "application/json")))]
async fn was_sent(api: Api, Path((group, key)): Path<(GroupId, String)>) -> Reply<bool> {
    Ok(Json(is_stored(&api, group, Some(key)).await?))
}

/// A group that someone is looking at. The node checks on a few members who have been silent.
#[utoipa::path(post, path = "/v1/app/conversations/{group}/watch", tag = "app",
    params(("group" = GroupId, Path)), responses((status = OK, body = Group)))]
async fn watch(api: Api, Path(group): Path<GroupId>) -> Reply<Group> {
    let look =
        move |node: &mut Node, now| node.watch(now, group).and_then(|()| node.group(now, group));
    Ok(Json(api.node.inquire(look).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Middle {
    /// The place to give entries on both sides of. The default is the end.
    around: Option<Place>,
    /// A message whose place to take instead, if it is here.
    message: Option<MessageId>,
    /// An `as_of`, or 0. The first unread message that has come on time since takes the end's place.
    new_since: Option<i64>,
}

/// Refuses a group that has been deleted. The index has it for as long as the disk does.
async fn ensure_listed(api: &Api, group: GroupId) -> Result<(), Problem> {
    Ok(api.node.read(move |node, now| node.group(now, group).map(drop)).await?)
}

/// A stretch of a conversation, in causal order.
#[utoipa::path(get, path = "/v1/app/conversations/{group}/entries", tag = "app",
    params(("group" = GroupId, Path), Middle), responses((status = OK, body = Page)))]
async fn entries(
    api: Api,
    Path(group): Path<GroupId>,
    Query(middle): Query<Middle>,
) -> Reply<Page> {
    ensure_listed(&api, group).await?;
    let page = api.indexed(move |index| {
        let new =
            middle.new_since.map(|as_of| index.first_new(group, as_of)).transpose()?.flatten();
        let message = middle.message.map(|id| index.place_of(group, id)).transpose()?.flatten();
        index.page(group, message.or(middle.around).or(new).unwrap_or(Place::END))
    });
    let mut page = page.await?;
    // Who holds a message that is not yet saved can change without an event, and its mark has to agree with its roll call.
    let with_holders = api.node.inquire(move |node, now| {
        for entry in &mut page.entries {
            let is_sent = |it: &&mut Delivery| it.state == DeliveryState::Sent;
            let Some(delivery) = entry.delivery.as_mut().filter(is_sent) else { continue };
            let is_final = !delivery.holders.is_empty();
            if let Ok(latest) = node.delivery(group, delivery.id) {
                *delivery = latest;
            }
            if !is_final && delivery.state == DeliveryState::Sent {
                delivery.holders = node.note_reached(now, group, delivery.id).unwrap_or_default();
                entry.is_with_carrier = node.is_with_carrier(group, delivery.id);
            }
        }
        let orders = page.entries.iter_mut().rev().filter_map(|entry| match &entry.what {
            Happening::Accepted(it) => it.content.acknowledge.map(|_| (it.id, &mut entry.tally)),
            _ => None,
        });
        for (id, tally) in orders.take(MOST_TALLIES) {
            *tally = node.roll_call(now, group, id).ok().map(|roll| Tally {
                acknowledged: roll.acknowledged.len(),
                unable: roll.unable.len(),
                asked: roll.acknowledged.len()
                    + roll.unable.len()
                    + roll.awaited.len()
                    + roll.gone.len(),
            });
        }
        for entry in page.entries.iter_mut().filter(|it| it.answered || it.unable) {
            entry.answer_waits = entry.what.message().is_some_and(|it| node.owes_answer(group, it));
        }
        note_left_out(node, now, &mut page.entries);
        Ok(page)
    });
    Ok(Json(with_holders.await?))
}

/// Says whom the user's messages have left out, of those whose joins came while they were on their way.
/// A join has no time, and those may have been members for long.
fn note_left_out(node: &mut Node, now: Now, entries: &mut [Entry]) {
    let (mut joins, mut asked) = (BTreeMap::new(), 0);
    for entry in entries.iter_mut().rev() {
        match (&entry.what, entry.delivery.as_ref().map(|it| it.state)) {
            (Happening::Seat(seat), _) if seat.state == SeatState::Standing => {
                let people = entry.also.iter().chain([&seat.person]);
                joins.extend(people.map(|&it| (it, (seat.by, entry.at_unix_s.unwrap_or(0)))));
            }
            (
                Happening::Accepted(own),
                Some(state @ (DeliveryState::Sent | DeliveryState::Saved)),
            ) => {
                let saved_at = entry.delivery_at_unix_s.unwrap_or(0);
                let overtook = |&(by, at): &(_, u64)| {
                    by != own.sender
                        && (state == DeliveryState::Sent
                            || (1..=saved_at.saturating_add(HEAL_S)).contains(&at))
                };
                if asked < MOST_OVERTAKEN && joins.values().any(overtook) {
                    asked += 1;
                    entry.left_out =
                        node.roll_call(now, entry.group, own.id).unwrap_or_default().left_out;
                    entry.left_out.retain(|it| joins.get(it).is_some_and(overtook));
                }
            }
            _ => {}
        }
    }
}

/// What the user has had in view.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Seen {
    /// These are read now, and so is all before the last of them, unless it arrived late, is urgent
    /// or is meant for the user.
    seen: Vec<Place>,
    /// Messages that landed above what was in view. Those that are still unread count as late.
    #[serde(default)]
    missed: Vec<Place>,
    /// From the page that they were on. Whatever has arrived since stays unread.
    as_of: i64,
}

/// Marks messages as read. No one else is told.
#[utoipa::path(post, path = "/v1/app/conversations/{group}/read", tag = "app",
    params(("group" = GroupId, Path)), responses((status = OK, body = Conversation)))]
async fn mark_read(
    api: Api,
    Path(group): Path<GroupId>,
    Json(body): Json<Seen>,
) -> Reply<Conversation> {
    ensure_listed(&api, group).await?;
    let conversation = api.indexed(move |index| {
        index.mark_late(group, &body.missed)?;
        Ok((index.mark_read(group, &body.seen, body.as_of)?, index.conversation(group)?))
    });
    let (read, conversation) = conversation.await?;
    let note = api.node.inquire(move |node, now| {
        node.note_read(now, &read);
        Ok(())
    });
    note.await?;
    Ok(Json(conversation))
}

/// Unpins an urgent message that the user has seen, or an order of their own. No one else is told.
#[utoipa::path(delete, path = "/v1/app/conversations/{group}/pins/{id}", tag = "app",
    params(("group" = GroupId, Path), ("id" = MessageId, Path)),
    responses((status = OK, body = Done)))]
async fn dismiss(api: Api, Path((group, id)): Path<(GroupId, MessageId)>) -> Reply<Done> {
    api.tap(move |index| index.dismiss(group, id)).await
}

/// Unpins all that is from before this device lost its data, or replaced another.
#[utoipa::path(delete, path = "/v1/app/conversations/{group}/earlier", tag = "app",
    params(("group" = GroupId, Path)), responses((status = OK, body = Done)))]
async fn dismiss_earlier(api: Api, Path(group): Path<GroupId>) -> Reply<Done> {
    api.indexed(move |index| index.dismiss_all(group, Pin::Earlier)).await?;
    Ok(Json(Done {}))
}

/// Notes that the user knows of the messages which this device lacks, as a replacement.
#[utoipa::path(delete, path = "/v1/app/conversations/{group}/gap", tag = "app",
    params(("group" = GroupId, Path)), responses((status = OK, body = Done)))]
async fn dismiss_gap(api: Api, Path(group): Path<GroupId>) -> Reply<Done> {
    api.indexed(move |index| index.dismiss_all(group, Pin::Gap)).await?;
    Ok(Json(Done {}))
}

/// Keeps what the user is writing. An empty one deletes it, as does a send with its retry key.
#[utoipa::path(put, path = "/v1/app/conversations/{group}/draft", tag = "app",
    params(("group" = GroupId, Path)), responses((status = OK, body = Done)))]
async fn keep_draft(api: Api, Path(group): Path<GroupId>, Json(draft): Json<Draft>) -> Reply<Done> {
    ensure_listed(&api, group).await?;
    let (content, _, key) = draft.into_parts()?;
    api.indexed(move |index| index.keep_draft_for(group, &content, key.as_deref())).await?;
    Ok(Json(Done {}))
}

/// Finds messages in every group but requests, the latest to arrive first.
#[utoipa::path(get, path = "/v1/app/search", tag = "app", params(Search),
    responses((status = OK, body = Found)))]
async fn search(api: Api, Query(search): Query<Search>) -> Reply<Found> {
    let scope = scope(&api, &search).await?;
    Ok(Json(api.indexed(move |index| index.search(&scope, &search)).await?))
}

/// The same among the messages that were handed over to the user: the last `most_shared` of each group.
#[utoipa::path(get, path = "/v1/app/search/shared", tag = "app", params(Search),
    responses((status = OK, body = [SharedMessage])))]
async fn search_shared(api: Api, Query(search): Query<Search>) -> Reply<Vec<SharedMessage>> {
    let (scope, mut all) = (scope(&api, &search).await?, Vec::new());
    let is_wanted = search.matcher(&scope);
    for &group in scope.groups.iter().filter(|&&it| search.group.is_none_or(|only| only == it)) {
        let most = search.most_shared.map_or(MOST_SHARED, usize::from);
        let handed = shared::find_unlogged(&api, group, most, is_wanted.clone()).await?;
        all.extend(handed.into_iter().rev());
    }
    Ok(Json(all))
}

async fn scope(api: &Api, search: &Search) -> Result<Scope, Problem> {
    let has_text = !search.text.is_empty();
    let scope = api.node.read(move |node, now| {
        let mut scope = Scope::default();
        for group in groups::all(node, now)?.into_iter().filter(|it| !it.is_request) {
            scope.groups.push(group.id);
            if has_text {
                scope.people.extend(node.long_gone(group.id)?);
            }
            let people = group.members.into_iter().chain(group.former);
            scope.people.extend(people.map(|it| (it.id, it.name)));
        }
        Ok(scope)
    });
    Ok(scope.await?)
}
