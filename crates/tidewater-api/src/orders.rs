//! Routes for the open orders of all the user's groups, and for calling one off.

use std::{cmp::Reverse, collections::BTreeMap};

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tidewater_core::{
    GroupId, MessageId, Node, Now, PersonId,
    api::{Content, Error, FateState, Group, Message, Order, Standing},
};
use utoipa::ToSchema;

use crate::{
    Api, Json, Path, Problem, Reply, Routes, groups, logbook,
    messages::Accepted,
    names::{self, Lookalikes},
};

/// So many take the node about a fifth of a second in the largest group.
const ORDERS_AT_ONCE: usize = 200;

pub(super) fn routes() -> Routes {
    Routes::new().with(route!(open_orders, ask_about_orders)).with(route!(call_off))
}

/// An order that holds, and that the user has yet to answer, or oversees while someone has not acknowledged it.
///
/// A cancellation is overseen until someone has acknowledged it, and all whom its order is known to have reached.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct OpenOrder {
    /// Its group.
    pub group: GroupId,
    /// That group's name.
    pub group_name: String,
    /// Its message.
    pub id: MessageId,
    /// Who gave it.
    pub sender: PersonId,
    /// Their name, with its tag if it looks like another's.
    pub sender_name: String,
    /// When, by their clock.
    pub sent_at_unix_s: u64,
    /// What it says.
    pub content: Content,
    /// The order that it cancels, if it is a cancellation. That can't be called off in turn.
    pub cancels: Option<MessageId>,
    /// Whether the user has yet to answer it.
    pub awaits_answer: bool,
    /// Whether it may have been ended, by a message that this node can't read or does not believe.
    pub is_unconfirmed: bool,
    /// For its sender, an admin and a relief, who can also call it off.
    pub answers: Option<AnswerCounts>,
}

/// The lengths of the lists in an order's roll call.
#[derive(Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AnswerCounts {
    /// Those who have acknowledged it.
    pub acknowledged: usize,
    /// Those who can't.
    pub unable: usize,
    /// Those who have not been heard to answer.
    pub awaited: usize,
}

/// Why an order is called off.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Reason {
    /// It may be left out.
    pub text: String,
    /// Makes this safe to retry: the same key gives the same ID, and sends nothing more.
    pub retry_key: Option<String>,
    /// Says that no earlier request has had that key. After a lost disk it then does not wait for the history.
    pub first_try: bool,
}

/// The open orders of all groups, the latest first. Those of handovers are among them.
#[utoipa::path(get, path = "/v1/orders", tag = "messages",
    responses((status = OK, body = [OpenOrder])))]
async fn open_orders(api: Api) -> Reply<Vec<OpenOrder>> {
    list(&api, false).await
}

/// The same, and asks some members for their answers. Repeat it every few seconds: until it has asked, a node knows
/// few of the answers to another's order.
#[utoipa::path(post, path = "/v1/orders", tag = "messages",
    responses((status = OK, body = [OpenOrder])))]
async fn ask_about_orders(api: Api) -> Reply<Vec<OpenOrder>> {
    list(&api, true).await
}

async fn list(api: &Api, asks: bool) -> Reply<Vec<OpenOrder>> {
    let mut groups = api.node.read(groups::all).await?;
    groups.retain(|it| !it.is_request && it.standing != Standing::Out);
    let (lookalikes, mut all) = (Lookalikes::among(&api.identity, &groups, []), Vec::new());
    for group in groups {
        let open = open_in_group(api, group.id, asks).await?;
        all.extend(open.into_values().map(|it| named(it, &group, &lookalikes)));
    }
    all.sort_by_key(|it| Reverse(it.sent_at_unix_s));
    Ok(Json(all))
}

/// It looks at a page of orders at a time, so that the node goes on in between.
async fn open_in_group(
    api: &Api,
    group: GroupId,
    asks: bool,
) -> Result<BTreeMap<MessageId, OpenOrder>, Problem> {
    let handed = move |node: &mut Node, now| {
        let handed = node.handed_orders(group).into_iter().map(|it| (it, None)).collect();
        Ok(open_in(node, now, group, handed, asks))
    };
    let mut open = api.node.inquire(handed).await?;
    let arrivals = api.indexed(move |index| index.all_orders(group)).await?;
    for page in arrivals.chunks(ORDERS_AT_ONCE).map(Vec::from).collect::<Vec<_>>() {
        let entries = api.indexed(move |index| index.arrived(&page)).await?;
        let read = Vec::from_iter(entries.iter().filter_map(|it| asking(it.what.message()?)));
        read.iter().for_each(|it| _ = open.remove(&it.0.id));
        let of_page = move |node: &mut Node, now| Ok(open_in(node, now, group, read, asks));
        open.extend(api.node.inquire(of_page).await?);
    }
    Ok(open)
}

/// An order, or a cancellation that asks as one does, with the order that it ends.
fn asking(message: &Message) -> Option<(Order, Option<MessageId>)> {
    let withdrawn = message.revision().filter(|it| it.is_withdrawn);
    let withdrawn = withdrawn.map(|it| *it.replaces.last().unwrap_or(&it.of));
    Some((message.asking()?, message.call_off().map(|it| it.of).or(withdrawn)))
}

fn open_in(
    node: &mut Node,
    now: Now,
    group: GroupId,
    orders: Vec<(Order, Option<MessageId>)>,
    asks: bool,
) -> BTreeMap<MessageId, OpenOrder> {
    let (me, waiting) = (node.id(), node.waiting(group));
    let all = orders.into_iter().map(|it| (it.0.id, it));
    let describe = |(order, cancels): (Order, Option<MessageId>)| {
        let (fate, Order { id, sender, sent_at_unix_s, content, .. }) =
            (node.fate(order.version(group)), order);
        let ends_it = |own: &Message| {
            own.call_off().is_some_and(|it| it.of == id)
                || sender == me && own.revision().is_some_and(|it| it.replaced().any(|it| it == id))
        };
        if fate.as_ref().is_some_and(|it| it.is_void()) || waiting.iter().any(ends_it) {
            return None;
        }
        let call = node.oversee(now, (group, id), false).ok();
        let answers = call.as_ref().map(|it| AnswerCounts {
            acknowledged: it.acknowledged.len(),
            unable: it.unable.len(),
            awaited: it.awaited.len(),
        });
        let awaits_answer = node.awaits_answer(group, id);
        // Otherwise a dead phone would keep each cancellation listed for good.
        let ended = cancels.and_then(|it| node.oversee(now, (group, it), false).ok());
        let is_open = call.is_some_and(|call| {
            let spared = ended.map(|it| it.missing).filter(|_| !call.acknowledged.is_empty());
            let matters = |it| spared.as_ref().is_none_or(|all| !all.contains(it));
            call.awaited.iter().chain(&call.unable).any(matters)
        });
        if is_open && asks {
            node.oversee(now, (group, id), true).ok();
        }
        (is_open || awaits_answer).then(|| OpenOrder {
            group,
            group_name: String::new(),
            id,
            sender,
            sender_name: String::new(),
            sent_at_unix_s,
            content,
            cancels,
            awaits_answer,
            is_unconfirmed: fate.is_some_and(|it| it.state != FateState::Rivalled)
                || !node.is_current(group),
            answers,
        })
    };
    BTreeMap::from_iter(all).into_values().filter_map(describe).map(|it| (it.id, it)).collect()
}

fn named(order: OpenOrder, group: &Group, lookalikes: &Lookalikes) -> OpenOrder {
    let sender_name = lookalikes.sender(group, order.sender);
    OpenOrder { group_name: names::one_line(&group.name), sender_name, ..order }
}

/// Ends an order, as its sender, an admin, or a relief to whom it was handed. That asks those whom the order did.
#[utoipa::path(post, path = "/v1/groups/{group}/messages/{id}/call-off", tag = "messages",
    params(("group" = GroupId, Path), ("id" = MessageId, Path)),
    responses((status = OK, body = Accepted)))]
async fn call_off(
    api: Api,
    Path(order @ (_, id)): Path<(GroupId, MessageId)>,
    Json(Reason { text, retry_key, first_try }): Json<Reason>,
) -> Reply<Accepted> {
    let named = logbook::entry(&api, id).await?;
    if named.is_some_and(|it| it.what.message().is_some_and(Message::is_cancellation)) {
        let advice = "that message cancels an order; to put that back, give the order anew";
        return Err(Problem::new(StatusCode::CONFLICT, "not_corrected", advice));
    }
    let end =
        move |node: &mut Node, now| match node.call_off(now, order, text, retry_key.as_deref()) {
            Err(Error::NotAnAdmin) => Ok(None),
            sent => sent.map(Some),
        };
    let advice = "an order is called off by its sender, an admin, or a relief to whom its sender has handed it; ask one";
    let refusal = || Problem::new(StatusCode::FORBIDDEN, "not_yours_to_call_off", advice);
    Ok(Json(Accepted { id: api.trying(first_try).node.command(end).await?.ok_or_else(refusal)? }))
}
