//! Routes for calls for help. One SOS is in several groups, and is given here as one.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use serde::{Deserialize, Serialize};
use tidewater_core::{
    GroupId, MessageId, Node, Now, PersonId,
    api::{DeliveryState, Error, Located, Location, Message, OpenSos, SosStep, WaitReason},
};
use utoipa::ToSchema;

use crate::{Api, Json, Path, Problem, Reply, Routes, groups::Done, messages::Accepted};

pub(super) fn routes() -> Routes {
    Routes::new()
        .with(route!(list_sos, raise_sos))
        .with(route!(locate_sos))
        .with(route!(respond_to_sos))
        .with(route!(close_sos))
}

/// An SOS that is open in some group of the user's, or their own that has lapsed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Emergency {
    /// Its ID, which is no message's.
    pub id: MessageId,
    /// Who calls for help.
    pub caller: PersonId,
    /// When they called, by their clock.
    pub raised_at_unix_s: u64,
    /// Where it is open. With none it is the user's own, and has lapsed: nobody is known to have closed it, and it may be
    /// going unheard. It was not sent, or the user is out of its groups. Raise another, or close it.
    pub groups: Vec<GroupId>,
    /// Where the caller last was, how exactly, and how long ago.
    pub located: Option<Located>,
    /// Those who have said that they are responding.
    pub responders: Vec<PersonId>,
    /// Whether the user has said so. Another's word for that is not enough.
    #[serde(default)]
    pub has_responded: bool,
    /// Whether that has yet to leave this device in some group. That group's `waiting` says why.
    #[serde(default)]
    pub response_waits: bool,
    /// Whose word this node has for it, if it has none of the caller's, as after a later join.
    pub passed_on_by: Option<PersonId>,
    /// Whether no member has confirmed it: it is from before this node was out of those groups or lost its disk, or from someone who has gone.
    pub is_unconfirmed: bool,
    /// How far it has come, if the user has raised it.
    pub progress: Option<SosProgress>,
}

/// How far the user's own SOS has come.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SosProgress {
    /// Those whose devices have signed for it, and those who are responding. Others may have it too.
    pub reached: Vec<PersonId>,
    /// Whether a box or a courier holds it.
    pub is_with_carrier: bool,
    /// The groups in which it has yet to leave this device, and why.
    pub held: Vec<HeldSos>,
}

/// An SOS that waits at a group's send gate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HeldSos {
    /// That group.
    pub group: GroupId,
    /// What it waits for.
    pub reason: WaitReason,
}

/// One SOS as each group has it.
pub(crate) struct Call(Vec<(GroupId, OpenSos)>);

impl Call {
    /// All that are open, the latest first.
    pub fn all(node: &Node, now: Now) -> Vec<Call> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        node.open_sos(now)
            .into_iter()
            .for_each(|it| all.entry(it.1.sos.name()).or_default().push(it));
        let mut all = Vec::from_iter(all.into_values().map(Call));
        all.sort_by_key(|it| Reverse((it.first().1.sos.raised_at_unix_s, it.first().1.sos.id)));
        all
    }

    pub fn first(&self) -> &(GroupId, OpenSos) {
        &self.0[0]
    }

    fn views(&self) -> impl Iterator<Item = &OpenSos> {
        self.0.iter().map(|it| &it.1)
    }

    /// The user's own messages that raised it.
    fn own(&self, me: PersonId) -> impl Iterator<Item = (GroupId, MessageId)> {
        self.0
            .iter()
            .filter(move |it| it.1.sos.caller == me)
            .filter_map(|it| Some((it.0, it.1.message?)))
    }

    /// Whether it is another's, and to be heard by the user, unless they have silenced it.
    pub fn rings_for(&self, me: PersonId) -> bool {
        self.own(me).next().is_none()
            && self.views().any(|it| !it.is_unconfirmed)
            && self.views().all(|it| !it.has_responded)
    }

    fn describe(&self, node: &mut Node, now: Now) -> Emergency {
        let (sos, own) = (&self.first().1.sos, Vec::from_iter(self.own(node.id())));
        let responders =
            BTreeSet::from_iter(self.views().flat_map(|it| &it.sos.responders).copied());
        // The caller's own word in one group beats a copy in another.
        let rank = |it: &&OpenSos| {
            it.sos.sighting.map(|seen| (it.message.is_some() && !it.is_unconfirmed, seen.rank()))
        };
        let responds = |it: &Message| {
            it.sos().is_some_and(|it| (it.id, it.step) == (sos.id, SosStep::Respond))
        };
        let is_passed_on = self.views().all(|it| it.passed_on_by.is_some());
        Emergency {
            id: sos.id,
            caller: sos.caller,
            raised_at_unix_s: sos.raised_at_unix_s,
            groups: self.0.iter().map(|it| it.0).collect(),
            located: self.views().max_by_key(rank).and_then(|it| it.located),
            responders: responders.iter().copied().collect(),
            has_responded: self.views().any(|it| it.has_responded),
            response_waits: self
                .0
                .iter()
                .any(|it| it.1.has_responded && node.waiting(it.0).iter().any(responds)),
            passed_on_by: self.first().1.passed_on_by.filter(|_| is_passed_on),
            is_unconfirmed: self.views().all(|it| it.is_unconfirmed),
            progress: (!own.is_empty()).then(|| SosProgress::of(node, now, &own, responders)),
        }
    }
}

impl Emergency {
    /// All that are open or have lapsed, the latest first.
    fn all(node: &mut Node, now: Now) -> Vec<Emergency> {
        let mut all = Vec::from_iter(Call::all(node, now).iter().map(|it| it.describe(node, now)));
        all.extend(node.lapsed_sos(now).map(|(_, sos)| Emergency {
            id: sos.id,
            caller: sos.caller,
            raised_at_unix_s: sos.raised_at_unix_s,
            groups: Vec::new(),
            located: None,
            responders: Vec::new(),
            has_responded: false,
            response_waits: false,
            passed_on_by: None,
            is_unconfirmed: false,
            progress: Some(SosProgress::default()),
        }));
        all.sort_by_key(|it| Reverse((it.raised_at_unix_s, it.id)));
        all
    }
}

impl SosProgress {
    fn of(
        node: &mut Node,
        now: Now,
        messages: &[(GroupId, MessageId)],
        mut reached: BTreeSet<PersonId>,
    ) -> SosProgress {
        let mut progress = SosProgress::default();
        for &(group, message) in messages {
            reached.extend(node.note_reached(now, group, message).unwrap_or_default());
            progress.is_with_carrier |= node.is_with_carrier(group, message);
            if let Ok(DeliveryState::Waiting(reason)) =
                node.delivery(group, message).map(|it| it.state)
            {
                progress.held.push(HeldSos { group, reason });
            }
        }
        SosProgress { reached: reached.into_iter().collect(), ..progress }
    }
}

/// Every SOS that is open, the latest first. Ages and progress change with no event, so ask again.
#[utoipa::path(get, path = "/v1/sos", tag = "alarms", responses((status = OK, body = Vec<Emergency>)))]
async fn list_sos(api: Api) -> Reply<Vec<Emergency>> {
    Ok(Json(api.node.inquire(|node, now| Ok(Emergency::all(node, now))).await?))
}

/// A call for help.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Distress {
    /// Where the user is, if that is known already. Don't wait for it: `PUT /v1/location` has it follow.
    #[serde(default)]
    pub location: Option<Location>,
    /// Makes it safe to retry: the same key gives the same ID, and sends nothing more.
    #[serde(default)]
    pub retry_key: Option<String>,
}

/// Calls for help in all of the user's groups, or in their private conversations if they have no other.
/// Each call rings anew, and takes the place of the user's last.
#[utoipa::path(post, path = "/v1/sos", tag = "alarms", responses((status = OK, body = Accepted)))]
async fn raise_sos(
    api: Api,
    Json(Distress { location, retry_key }): Json<Distress>,
) -> Reply<Accepted> {
    let raised = api.node.command(move |node, now| {
        let raise = |node: &mut Node| node.raise_sos(now, &node.sos_audience(now), location);
        match node.once(retry_key.as_deref(), &"sos", raise) {
            Err(Error::NotAMember) => Ok(None),
            other => other.map(Some),
        }
    });
    let advice = "you are in no group, so nobody can be called; use a radio or a telephone";
    let nobody = || Problem::new(axum::http::StatusCode::CONFLICT, "nobody_to_call", advice);
    Ok(Json(Accepted { id: raised.await?.ok_or_else(nobody)? }))
}

/// Gives the user's own SOS a position at once, as one that they have typed. It rings nobody.
#[utoipa::path(put, path = "/v1/sos/{id}/location", tag = "alarms",
    params(("id" = MessageId, Path)), responses((status = OK, body = Done)))]
async fn locate_sos(
    api: Api,
    Path(id): Path<MessageId>,
    Json(location): Json<Location>,
) -> Reply<Done> {
    api.node.command(move |node, now| node.locate_sos(now, id, location)).await?;
    Ok(Json(Done {}))
}

/// Tells the caller and the groups that the user is responding. To repeat it sends nothing more.
#[utoipa::path(post, path = "/v1/sos/{id}/respond", tag = "alarms",
    params(("id" = MessageId, Path)), responses((status = OK, body = Done)))]
async fn respond_to_sos(api: Api, Path(id): Path<MessageId>) -> Reply<Done> {
    api.node.command(move |node, now| node.respond_to_sos(now, id)).await?;
    Ok(Json(Done {}))
}

/// Closes an SOS for everyone, and for good. Any member may.
#[utoipa::path(delete, path = "/v1/sos/{id}", tag = "alarms",
    params(("id" = MessageId, Path)), responses((status = OK, body = Done)))]
async fn close_sos(api: Api, Path(id): Path<MessageId>) -> Reply<Done> {
    api.node.command(move |node, now| node.close_sos(now, id)).await?;
    Ok(Json(Done {}))
}
