//! Routes for the brief, and for sharing a group's last hours with joiners.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tidewater_core::{
    GroupId, MessageId, PersonId,
    api::{Brief, Error, Handover, MAX_QUOTES, Message, Pick, Quoted, Sieve},
    codec,
    files::{SealedFile, Sealer},
    messages::quotes::{HandedFiles, Quotable, Quotes, sort_as_sent},
};
use utoipa::{IntoParams, ToSchema};

use crate::{
    Api, Json, Path, Problem, Query, Reply, Routes, logbook,
    messages::Accepted,
    remainders::{After, Offered},
    retry::{Derived, Earlier},
    search::Search,
    shared::{self, PAGE},
};

/// A week.
pub const MAX_HOURS: u32 = 168;
/// A handover is gathered again if a message comes meanwhile, up to so many times.
const MOST_GATHERINGS: usize = 5;
/// One request sends up to so many handovers, since each time to keep takes a commit.
const MOST_LIVES: usize = 8;

pub(super) fn routes() -> Routes {
    Routes::new()
        .with(route!(brief))
        .with(route!(plan_handover))
        .with(route!(hand_over))
        .with(route!(remainder))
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
    /// Those of these that may still be shared are. Without it, all up to this moment are.
    #[serde(default)]
    pub messages: Option<Vec<MessageId>>,
    /// The cursor up to which those were listed. What has come since is then in this handover's remainder.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub listed_until: Option<u64>,
    /// All that was listed. By it the node knows what was left out on purpose, also after a lost disk.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub offered: Option<Offered>,
    /// An earlier handover. Only what has come here since that is shared.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub remainder_of: Option<MessageId>,
    /// Makes this safe to retry: the same key sends nothing more.
    #[serde(default)]
    pub retry_key: Option<String>,
    /// Says that no earlier request has had that key. After a lost disk it then does not wait for other members.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub first_try: bool,
}

/// What sharing some hours would take.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct SharingPlan {
    /// Post this, with all of its messages or some.
    pub handover: Sharing,
    /// How many more came in those hours and are dated before them, or the other way round. They stay behind.
    pub misdated: usize,
    /// How many handovers that this node was given can't be passed on, since their files are not here.
    #[serde(default)]
    pub unopened: usize,
    /// Those of the people who are lost or were removed as untrusted. A handover that names one is refused.
    #[serde(default)]
    pub barred: Vec<PersonId>,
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
    Ok(Json(plan(&api, group, to, since_unix_s, After::default()).await?))
}

/// Lists what those whom a handover was for still lack: messages that have come here since, and were not sent to them.
#[utoipa::path(get, path = "/v1/groups/{group}/messages/{id}/remainder", tag = "messages",
    params(("group" = GroupId, Path), ("id" = MessageId, Path)),
    responses((status = OK, body = SharingPlan)))]
async fn remainder(api: Api, Path((group, id)): Path<(GroupId, MessageId)>) -> Reply<SharingPlan> {
    let message = logbook::message(&api, group, id).await?;
    let Handover { mut to, since_unix_s, .. } =
        message.handover().ok_or(Error::NotHandedOver)?.clone();
    let members = api.node.read(move |node, now| node.group(now, group)).await?.members;
    to.retain(|&person| members.iter().any(|it| it.id == person));
    let after = After::handover(&api, group, id).await?;
    Ok(Json(plan(&api, group, to, since_unix_s, after).await?))
}

async fn plan(
    api: &Api,
    group: GroupId,
    to: Vec<PersonId>,
    since_unix_s: u64,
    after: After,
) -> Result<SharingPlan, Problem> {
    let asked = to.clone();
    let barred = api.node.read(move |node, _| node.barred_from_handovers(group, &asked)).await?;
    let fit = Vec::from_iter(to.iter().copied().filter(|it| !barred.contains(it)));
    let Gathered { found, misdated, unopened, until } =
        match fit.is_empty() && (after.sent > 0 || !barred.is_empty()) {
            true => Gathered::default(),
            false => gather(api, group, &fit, (since_unix_s, &after), |_| true).await?,
        };
    let messages = Vec::from_iter(found.iter().map(|it| it.message.id));
    let listed_until = Some(until).filter(|&it| it > 0);
    let handover = Sharing {
        to,
        since_unix_s,
        offered: Some(Offered { messages: messages.clone(), after: after.id }),
        messages: Some(messages),
        listed_until,
        remainder_of: None,
        retry_key: None,
        first_try: false,
    };
    Ok(SharingPlan { handover, misdated, unopened, barred })
}

/// Shares earlier messages with some members. The whole group is told who shared which hours with whom.
///
/// Messages that are kept for less long than the rest go first, in handovers of their own. The answer names the last.
#[utoipa::path(post, path = "/v1/groups/{group}/handovers", tag = "messages",
    params(("group" = GroupId, Path)), responses((status = OK, body = Accepted)))]
async fn hand_over(
    api: Api,
    Path(group): Path<GroupId>,
    Json(sharing): Json<Sharing>,
) -> Reply<Accepted> {
    let Sharing { to, since_unix_s, messages, listed_until, remainder_of, .. } = sharing;
    let Sharing { offered, retry_key, first_try, .. } = sharing;
    // Without `messages` nothing is left out. Of a list with no word of what was offered, nobody can tell.
    let offered = match messages {
        Some(_) => offered.map(|it| Offered { after: it.after.or(remainder_of), ..it }),
        None => Some(Offered { messages: Vec::new(), after: remainder_of }),
    };
    let api = api.trying(first_try);
    let (to, named) = (Vec::from_iter(BTreeSet::from_iter(to)), messages.map(BTreeSet::from_iter));
    let ids = BTreeSet::from_iter(named.iter().flatten().copied().chain(remainder_of));
    let request = ("handover", to.clone(), since_unix_s, ids);
    let asked = Derived { to: group, key: retry_key, request };
    if let Earlier::TheSame(id) = asked.clone().look_up(&api).await? {
        return Ok(Json(Accepted { id }));
    }
    if let Some(first) = asked.unrecorded(&api).await?
        && let Some(told) = first.handover()
        && (&told.to, told.since_unix_s, None) == (&to, since_unix_s, remainder_of)
        && named.as_ref().is_none_or(|it| told.messages as usize <= it.len())
    {
        return Ok(Json(Accepted { id: first.id }));
    }
    let after = match remainder_of {
        Some(id) => After::handover(&api, group, id).await?,
        None => After::default(),
    };
    for _ in 0..MOST_GATHERINGS {
        let (key, asked, is_all) = (asked.key.clone(), asked.clone(), named.is_none());
        let sealer = api.node.inquire(move |node, _| node.sealer(group, key.as_deref())).await?;
        let keep_s = api
            .node
            .read(move |node, now| Ok(node.group(now, group).ok().and_then(|it| it.keep_s)))
            .await?;
        let is_chosen = |id| named.as_ref().is_none_or(|it| it.contains(&id));
        let Gathered { found, until, .. } =
            gather(&api, group, &to, (since_unix_s, &after), is_chosen).await?;
        let terms = (&to[..], since_unix_s, offered.as_ref());
        let (sealed, others) =
            seal_parts(&api, (sealer, asked.key.as_deref()), by_life(found, keep_s), terms).await?;
        let id = api.node.command(move |node, now| {
            // What came while it was sealed would be neither in it nor in its remainder.
            let mut since = node.events_after(until, MAX_QUOTES)?;
            since.retain(|it| is_all && it.group == group);
            if !node.quote(since, &sealed.0.to).is_empty() {
                return Ok(None);
            }
            let id = node.send_handover_after(now, others, sealed, asked.key.as_deref())?;
            asked.on_sent(node, id);
            if let Some(cursor) = listed_until.filter(|_| !is_all) {
                node.note_listed_until((group, id), cursor);
            }
            Ok(Some(id))
        });
        if let Some(id) = id.await? {
            return Ok(Json(Accepted { id }));
        }
    }
    Err(Error::NotCaughtUp.into())
}

/// A handover that is ready to be sent.
type Sealed = (Handover, SealedFile);

/// Seals the part that is kept longest, which has the note, and the others, each with a retry key of its own.
async fn seal_parts(
    api: &Api,
    (sealer, retry_key): (Sealer, Option<&str>),
    mut parts: BTreeMap<u32, Vec<Quotable>>,
    (to, since_unix_s, offered): (&[PersonId], u64, Option<&Offered>),
) -> Result<(Sealed, Vec<(Sealed, Option<String>)>), Problem> {
    check_count(parts.len())?;
    let Some((_, longest)) = parts.pop_last() else {
        let advice =
            "those hours have no message that can be shared and that they lack; choose more hours";
        return Err(Problem::new(StatusCode::CONFLICT, "nothing_to_share", advice));
    };
    let seal = |sealer: Sealer, quotes: Vec<Quotable>, note: Option<Vec<u8>>| {
        let to = to.to_vec();
        api.aside(move || {
            let mut quotes = Quotes::from_iter(quotes);
            quotes.sharers_note = note.unwrap_or_default();
            sealer.seal_handover(&quotes, to, since_unix_s)
        })
    };
    let note = offered.map(|offered| {
        let quoted = longest.iter().map(|it| it.message.id).collect();
        offered.note(&api.identity, &quoted, parts.values().flatten().map(|it| it.message.id))
    });
    let group = sealer.group;
    let (sealed, mut others) = (seal(sealer, longest, note).await??, Vec::new());
    for (life_s, quotes) in parts {
        let key = retry_key.map(|it| key_of_part(it, life_s));
        let own = key.clone();
        let sealer = api.node.inquire(move |node, _| node.sealer(group, own.as_deref())).await?;
        others.push((seal(sealer, quotes, None).await??, key));
    }
    Ok((sealed, others))
}

/// Refuses a handover that would have to go in too many parts.
fn check_count(parts: usize) -> Result<(), Problem> {
    if parts <= MOST_LIVES {
        return Ok(());
    }
    let advice = format!(
        "those messages have over {MOST_LIVES} times to keep; share fewer hours or messages at once"
    );
    Err(Problem::new(StatusCode::CONFLICT, "too_many_times_to_keep", advice))
}

/// A handover is kept no longer than any of its messages, nor than the group now keeps one. So those that are
/// kept for different times go apart, or the shortest would take the rest with it.
fn by_life(all: Vec<Quotable>, keep_s: Option<u32>) -> BTreeMap<u32, Vec<Quotable>> {
    let life_s = |it: &Quotable| it.life_s().min(keep_s.unwrap_or(u32::MAX));
    let mut parts = BTreeMap::<_, Vec<_>>::new();
    all.into_iter().for_each(|it| parts.entry(life_s(&it)).or_default().push(it));
    parts
}

fn key_of_part(retry_key: &str, life_s: u32) -> String {
    MessageId(codec::hash("handover part", &(retry_key, life_s))).to_string()
}

#[derive(Default)]
struct Gathered {
    /// In the order of the app's timeline.
    found: Vec<Quotable>,
    misdated: usize,
    unopened: usize,
    /// The cursor up to which the log has been read.
    until: u64,
}

/// The chosen messages that may be shared, of those since a time that have come after a cursor, by themselves or in a handover.
///
/// Either clock may be wrong, and after a lost disk all has just come. So both have to say that a message is recent.
async fn gather(
    api: &Api,
    group: GroupId,
    to: &[PersonId],
    (since_unix_s, after): (u64, &After),
    is_chosen: impl Fn(MessageId) -> bool,
) -> Result<Gathered, Problem> {
    let sieve = Sieve { groups: Some([group].into()), pick: Pick::Period(since_unix_s..u64::MAX) };
    let (mut search, me) = (Search::new(&api.node, sieve, after.listed), api.identity.id());
    let (mut all, mut seen) = (Gathered::default(), HashSet::new());
    let mut files = HandedFiles::default();
    let mut given =
        BTreeSet::from_iter(api.node.read(move |node, _| Ok(node.handovers_given(group))).await?);
    while let Some(events) = search.next().await? {
        let mut handed = Vec::new();
        for (event, message) in events.iter().filter_map(|it| Some((it, it.what.latest_message()?)))
        {
            let Some(told) = message.handover().filter(|_| !message.after_removal) else {
                continue;
            };
            let have_it =
                !to.is_empty() && to.iter().all(|it| told.to.contains(it) || *it == message.sender);
            let is_later = after.sent > 0 && event.cursor > after.sent;
            let (event, people) = (event.clone(), to.to_vec());
            let known = api.node.read(move |node, _| {
                Ok((have_it && node.goes_to_all(&event, &people), node.counts(&event)))
            });
            let (have_it, counts) = known.await?;
            if is_later && have_it && message.sender == me && told.since_unix_s <= since_unix_s {
                // The remainder is that later handover's now.
                return Ok(Gathered::default());
            }
            if counts && !have_it && given.remove(&message.id) {
                let more =
                    shared::if_here(pass_on(api, group, message, since_unix_s, &mut files).await)?;
                all.unopened += usize::from(more.is_none());
                handed.extend(more.into_iter().flatten());
            }
        }
        let (to, is_remainder) = (to.to_vec(), after.sent > 0);
        let mut more = api
            .node
            .read(move |node, _| {
                // A relief may have been a member all along.
                let orders = node.quote_orders(if is_remainder { &[] } else { &events }, &to);
                Ok(Vec::from_iter(node.quote(events, &to).into_iter().chain(orders)))
            })
            .await?;
        more.extend(handed);
        more.retain(|Quotable { message, came_at_unix_s, .. }| {
            is_chosen(message.id)
                && !after.has_settled(message.id)
                && seen.insert(message.id)
                && came_at_unix_s
                    .iter()
                    .chain([&message.sent_at_unix_s])
                    .all(|&it| it >= since_unix_s)
        });
        all.found.extend(more);
        (all.found.len() <= MAX_QUOTES).then_some(()).ok_or(Error::HandoverTooLong)?;
    }
    // A correction's file may be in a handover from before a remainder, or in one that they have.
    for id in given.into_iter().filter(|_| all.found.iter().any(Quotable::seeks_file)) {
        let message = shared::if_here(logbook::message(api, group, id).await)?;
        if let Some(message) = message.filter(|it| !it.after_removal) {
            shared::if_here(pass_on(api, group, &message, since_unix_s, &mut files).await)?;
        }
    }
    all.found.iter_mut().for_each(|it| files.enclose(it));
    sort_as_sent(&mut all.found, |it| &it.message);
    Ok(Gathered { misdated: seen.len() - all.found.len(), until: search.until, ..all })
}

/// Those messages of a handover for this node that still hold. The files of all are noted.
async fn pass_on(
    api: &Api,
    group: GroupId,
    handover: &Message,
    since_unix_s: u64,
    files: &mut HandedFiles,
) -> Result<Vec<Quotable>, Problem> {
    let recent = shared::open(api, group, handover, move |all, told| {
        Vec::from_iter(
            all.pick(group, told, 0..all.quotes.len(), |it| it.sent_at_unix_s >= since_unix_s),
        )
    });
    let (mut rest, mut holding) = (recent.await?.into_iter(), Vec::new());
    while rest.len() > 0 {
        let page = Vec::from_iter(rest.by_ref().take(PAGE));
        page.iter().for_each(|it| files.note(it));
        let page = api.node.read(move |node, now| {
            Ok(Vec::from_iter(page.into_iter().filter_map(|it| node.pass_on(now, group, it))))
        });
        holding.extend(page.await?);
    }
    Ok(holding)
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
    let end =
        before.unwrap_or(u32::MAX).min(message.handover().map_or(0, |it| it.messages)) as usize;
    let earlier = end.saturating_sub(PAGE);
    let check = move |all: &Quotes, told: &Handover| {
        let some = if end == all.quotes.len() { 0..all.quotes.len() } else { 0..0 };
        let markers = all
            .pick(group, told, some, tidewater_core::api::Message::changes_map)
            .map(|it| it.message);
        (markers.collect(), all.check(group, told, earlier..end), all.lives())
    };
    let (markers, page, lives) = shared::open(&api, group, &message, check).await?;
    let take = move |node: &mut tidewater_core::Node, now| {
        node.take_quotes(now, (group, id), (markers, &lives))?;
        node.take_quotes(now, (group, id), (page, &lives))
    };
    let quotes = api.node.inquire(take).await?;
    Ok(Json(QuotePage { refused: end - earlier - quotes.len(), quotes, earlier }))
}
