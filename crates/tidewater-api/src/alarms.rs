//! What rings. The app, a phone's service and a buzzer all ask here, so that there is one rule.
//!
//! To wait here is not to [listen](crate::handle::NodeHandle::listen): chat is synced lazily meanwhile, and wakes nobody.

use std::{cmp::Reverse, collections::BTreeSet, pin::pin, time::Duration};

use axum::http::StatusCode;
use futures_util::future::{Either, select};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tidewater_core::{
    GroupId, MessageId, Node, Now, PersonId,
    api::{DeliveryState, Error, Event, Group, Happening},
};
use tokio::sync::broadcast;
use utoipa::{IntoParams, ToSchema};

use crate::{
    Api, Context, Json, Path, Problem, Query, Reply, Routes,
    app::{Entry, MOST_ALARMS, Pin},
    groups::{self, Done},
    handle::Feed,
    logbook::{Act, Language},
    names::{self, Lookalikes},
    sos::Call,
};

/// How often an alarm is sounded, for as long as it rings.
pub const RING_EVERY: Duration = Duration::from_secs(10);
/// The longest that one call waits.
pub const LONGEST_WAIT: Duration = Duration::from_secs(300);
/// More than a notification shows of a text.
const TEXT_CHARS: usize = 200;

pub(super) fn routes() -> Routes {
    Routes::new().with(route!(alarms, silence_all)).with(route!(silence))
}

/// Why something is to be heard, the most pressing first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AlarmKind {
    /// A call for help: another's, or the user's own once it has lapsed.
    Sos,
    /// An urgent message, which may be an order too.
    Urgent,
    /// An order that asks the user.
    Order,
    /// A message in a conversation of two.
    Private,
    /// A message that mentions the user.
    Mention,
}

impl AlarmKind {
    /// As JSON has it.
    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

/// Something to be heard, with all that a notification shows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Alarm {
    /// Why.
    pub kind: AlarmKind,
    /// Its message's ID, or that of its SOS.
    pub id: MessageId,
    /// Where that is.
    pub group: GroupId,
    /// That group's name.
    pub group_name: String,
    /// Whom it is from.
    pub sender: PersonId,
    /// Their name, with its tag if it looks like another's.
    pub sender_name: String,
    /// The start of its text on one line, or else its file's name, after any word such as `[WITHDRAWN]`.
    pub text: String,
}

/// All that is to be heard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Alarms {
    /// The `after` of the next call.
    pub tag: String,
    /// Sound an alarm every 10 s while there are any. The most pressing 20, in that order.
    pub ringing: Vec<Alarm>,
    /// Chime once if there are any. They have come since `after`, and are unread.
    pub chimes: Vec<Alarm>,
}

/// What a caller has heard: the index up to an arrival, and the alarms with this digest.
#[derive(Clone, Copy)]
struct Tag {
    arrival: i64,
    ringing: u64,
}

impl Tag {
    fn new(arrival: i64, ringing: &[Alarm]) -> Tag {
        let digest = ringing.iter().fold(Sha256::new(), |all, it| all.chain_update(it.id.0));
        let start = *digest.finalize().first_chunk().expect("a digest is longer");
        Tag { arrival, ringing: u64::from_be_bytes(start) }
    }

    fn parse(text: &str) -> Result<Tag, Problem> {
        let parts = text.split_once('-').and_then(|(arrival, ringing)| {
            Some(Tag { arrival: arrival.parse().ok()?, ringing: ringing.parse().ok()? })
        });
        let detail = "`after` is not the `tag` of an earlier answer";
        parts.ok_or_else(|| Problem::malformed(StatusCode::BAD_REQUEST, "bad_query", detail))
    }
}

/// The groups that may ring. A request may not, or any stranger could.
struct Audible {
    groups: Vec<Group>,
    private: BTreeSet<GroupId>,
    /// Each SOS that rings unless it has been silenced.
    calls: Vec<Alarm>,
    /// Whether the node has lost a disk.
    has_lost: bool,
}

impl Audible {
    fn of(node: &mut Node, now: Now) -> Result<Audible, Error> {
        let (mut groups, organisation) = (groups::all(node, now)?, node.organisation());
        // An alarm has its text, and a lost device shows none.
        let is_lost = organisation.as_ref().is_some_and(|it| it.is_lost);
        groups.retain(|it| !it.is_request && !is_lost);
        let is_direct = |it: &&Group| names::is_direct(it, organisation.as_ref().map(|it| it.id));
        let private = groups.iter().filter(is_direct).map(|it| it.id).collect();
        let calls =
            Call::all(node, now).into_iter().filter(|it| !is_lost && it.rings_for(node.id()));
        let calls = Vec::from_iter(calls.map(|it| (it.first().0, it.first().1.sos.name(), "SOS")));
        let lapsed = node
            .lapsed_sos(now)
            .filter(|_| !is_lost)
            .map(|(group, it)| (group, it.name(), "[LAPSED] SOS"));
        let alarm = |(group, (sender, id), text): (_, _, &str)| Alarm {
            kind: AlarmKind::Sos,
            id,
            group,
            group_name: String::new(),
            sender,
            sender_name: String::new(),
            text: text.to_owned(),
        };
        let calls = lapsed.into_iter().chain(calls).map(alarm).collect();
        Ok(Audible { private, groups, calls, has_lost: node.loss_found_at().is_some() })
    }

    /// False for the events that are common, and neither begin nor end an alarm.
    fn may_change(&self, event: &Event) -> bool {
        match &event.what {
            Happening::Shown(it) => {
                it.content.seeks_attention()
                    || it.extensions.len() > usize::from(it.attachment().is_some())
                    || self.private.contains(&event.group)
            }
            Happening::Delivery(it) => it.state == DeliveryState::Unsent,
            Happening::Epoch(_) | Happening::Acknowledged(_) => false,
            _ => true,
        }
    }

    /// Ends once something has happened that may have.
    async fn news(&self, feed: &mut broadcast::Receiver<Feed>) {
        while matches!(feed.recv().await, Ok(Feed::Event(event)) if !self.may_change(&event)) {}
    }

    /// The most pressing of these, and of equals the latest, with no names yet.
    fn alarms(&self, mut all: Vec<Alarm>, mut entries: Vec<Entry>) -> Vec<Alarm> {
        entries.sort_by_key(|it| Reverse(it.arrival));
        let alarm = |entry: &Entry| {
            let message = entry.what.message()?;
            let kind = match entry.pin {
                Some(_) if message.content.urgent => AlarmKind::Urgent,
                Some(Pin::Asked | Pin::Earlier) => AlarmKind::Order,
                _ if self.private.contains(&entry.group) => AlarmKind::Private,
                _ => AlarmKind::Mention,
            };
            let file = message.attachment().filter(|_| message.content.text.is_empty());
            let text = file.map_or(&message.content.text, |it| &it.name);
            let acts = Act::all(message).map(|it| format!("[{}] ", it.words(Language::En)));
            let text = String::from_iter(acts) + text;
            Some(Alarm {
                kind,
                id: message.id,
                group: entry.group,
                group_name: String::new(),
                sender: message.sender,
                sender_name: String::new(),
                text: names::one_line(&String::from_iter(text.trim_end().chars().take(TEXT_CHARS))),
            })
        };
        all.extend(entries.iter().filter_map(alarm));
        all.sort_by_key(|it| it.kind);
        all.truncate(MOST_ALARMS);
        all
    }

    fn name(&self, alarm: &mut Alarm, lookalikes: &Lookalikes) {
        let Some(group) = self.groups.iter().find(|it| it.id == alarm.group) else { return };
        alarm.group_name = names::one_line(&group.name);
        alarm.sender_name = lookalikes.sender(group, alarm.sender);
    }
}

impl Context {
    /// What is to be heard, as soon as that is news to whoever was given the tag `after`, or else after `wait`.
    pub async fn alarms(&self, after: Option<&str>, wait: Duration) -> Result<Alarms, Problem> {
        let heard = after.map(Tag::parse).transpose()?;
        let mut patience = heard.filter(|_| !wait.is_zero()).map(|_| self.host.sleep(wait));
        let mut since = heard.map(|it| it.arrival);
        loop {
            // Both come before the look, so nothing falls between that and the wait.
            let (mut feed, mut commands) = (self.node.subscribe(), self.node.commands());
            let audible = self.node.inquire(Audible::of).await?;
            let (arrival, calls, [ringing, chimes]) = self.entries_to_hear(&audible, since).await?;
            let (mut ringing, mut chimes) =
                (audible.alarms(calls, ringing), audible.alarms(Vec::new(), chimes));
            let tag = Tag::new(arrival, &ringing);
            let is_old = chimes.is_empty() && heard.is_some_and(|it| it.ringing == tag.ringing);
            if let Some(timer) = patience.take().filter(|_| is_old) {
                let (event, command) = (pin!(audible.news(&mut feed)), pin!(commands.changed()));
                if let Either::Right((_, timer)) = select(timer, select(event, command)).await {
                    patience = Some(timer);
                }
                since = Some(arrival);
                continue;
            }
            if ringing.len() + chimes.len() > 0 {
                let lookalikes = Lookalikes::among(&self.identity, &audible.groups, []);
                ringing.iter_mut().chain(&mut chimes).for_each(|it| audible.name(it, &lookalikes));
            }
            return Ok(Alarms { tag: format!("{arrival}-{}", tag.ringing), ringing, chimes });
        }
    }

    /// The last arrival, the calls for help and the entries that ring, and those that chime.
    async fn entries_to_hear(
        &self,
        Audible { groups, private, calls, has_lost }: &Audible,
        since: Option<i64>,
    ) -> Result<(i64, Vec<Alarm>, [Vec<Entry>; 2]), Problem> {
        let groups = Vec::from_iter(groups.iter().map(|it| (it.id, private.contains(&it.id))));
        let (calls, has_lost) = (calls.clone(), *has_lost);
        let entries = self.indexed(move |index| {
            let mut unsilenced = Vec::new();
            for call in &calls {
                unsilenced.extend((!index.is_silenced(call.id)?).then(|| call.clone()));
            }
            let (arrival, mut ringing, mut chimes) = (index.last_arrival()?, vec![], vec![]);
            for &(group, is_private) in &groups {
                ringing.extend(index.ringing(group, has_lost)?);
                chimes.extend(index.chimes(group, is_private, since.unwrap_or(arrival))?);
            }
            Ok((arrival, unsilenced, [ringing, chimes]))
        });
        entries.await
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Heard {
    /// The `tag` of the last answer. Without it the answer comes at once, and has no chimes.
    after: Option<String>,
    /// How long to wait for something else to ring, or for a chime. The default is 0, and the most 300.
    #[serde(default)]
    wait_s: u32,
}

/// What rings and chimes. Waiting here does not make the node sync each message at once, as a stream of events does.
#[utoipa::path(get, path = "/v1/alarms", tag = "alarms", params(Heard),
    responses((status = OK, body = Alarms)))]
async fn alarms(api: Api, Query(Heard { after, wait_s }): Query<Heard>) -> Reply<Alarms> {
    let wait = LONGEST_WAIT.min(Duration::from_secs(wait_s.into()));
    Ok(Json(api.alarms(after.as_deref(), wait).await?))
}

/// Has one alarm ring no more, on any client of this node. It stays pinned, and nobody is told.
#[utoipa::path(delete, path = "/v1/alarms/{id}", tag = "alarms",
    params(("id" = MessageId, Path)), responses((status = OK, body = Done)))]
async fn silence(api: Api, Path(id): Path<MessageId>) -> Reply<Done> {
    api.tap(move |index| index.silence(&[id], &[])).await
}

/// Silences all that ring now.
#[utoipa::path(delete, path = "/v1/alarms", tag = "alarms", responses((status = OK, body = Done)))]
async fn silence_all(api: Api) -> Reply<Done> {
    let Audible { groups, calls, .. } = api.node.inquire(Audible::of).await?;
    let groups = Vec::from_iter(groups.iter().map(|it| it.id));
    let calls = Vec::from_iter(calls.iter().map(|it| it.id));
    api.tap(move |index| index.silence(&calls, &groups)).await
}
