//! Routes for calls for help. One SOS is in several groups, and is given here as one.

use serde::{Deserialize, Serialize};
use tidewater_core::{
    GroupId, MessageId, Node, Now, PersonId,
    api::{DeliveryState, Error, Located, Location, WaitReason},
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
    /// going unheard. It was not sent, or has expired, or the user is out of its groups. Raise another, or close it.
    pub groups: Vec<GroupId>,
    /// Where the caller last was, how exactly, and how long ago.
    pub located: Option<Located>,
    /// Those who have said that they are responding.
    pub responders: Vec<PersonId>,
    /// Whose word this node has for it, if it has none of the caller's, as after a later join.
    pub passed_on_by: Option<PersonId>,
    /// Whether no member has confirmed it: it is from before this node was out of those groups, or from someone who has gone.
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

impl Emergency {
    /// All that are open, the latest first.
    pub(crate) fn all(node: &mut Node, now: Now) -> Vec<Emergency> {
        let mut all = Vec::<Emergency>::new();
        for (group, open) in node.open_sos(now) {
            let own = open.message.filter(|_| open.sos.caller == node.id());
            let at = all.iter().position(|it| (it.caller, it.id) == open.sos.name());
            let at = at.unwrap_or_else(|| {
                all.push(Emergency {
                    id: open.sos.id,
                    caller: open.sos.caller,
                    raised_at_unix_s: open.sos.raised_at_unix_s,
                    groups: Vec::new(),
                    located: None,
                    responders: Vec::new(),
                    passed_on_by: open.passed_on_by,
                    is_unconfirmed: true,
                    progress: None,
                });
                all.len() - 1
            });
            let it = &mut all[at];
            it.groups.push(group);
            it.located = it.located.into_iter().chain(open.located).min_by_key(|it| it.age_s);
            add(&mut it.responders, open.sos.responders);
            it.passed_on_by = open.passed_on_by.and(it.passed_on_by);
            it.is_unconfirmed &= open.is_unconfirmed;
            if let Some(id) = own {
                let progress = it.progress.get_or_insert_default();
                progress.add(node, now, group, id);
                add(&mut progress.reached, it.responders.clone());
            }
        }
        all.extend(node.lapsed_sos(now).map(|(_, sos)| Emergency {
            id: sos.id,
            caller: sos.caller,
            raised_at_unix_s: sos.raised_at_unix_s,
            groups: Vec::new(),
            located: None,
            responders: Vec::new(),
            passed_on_by: None,
            is_unconfirmed: false,
            progress: Some(SosProgress::default()),
        }));
        all.sort_by_key(|it| std::cmp::Reverse((it.raised_at_unix_s, it.id)));
        all
    }

    /// Whether it is another's, and to be heard by this person, unless they have silenced it.
    pub(crate) fn rings_for(&self, person: PersonId) -> bool {
        self.progress.is_none() && !self.is_unconfirmed && !self.responders.contains(&person)
    }
}

impl SosProgress {
    fn add(&mut self, node: &mut Node, now: Now, group: GroupId, message: MessageId) {
        add(&mut self.reached, node.note_reached(now, group, message).unwrap_or_default());
        self.is_with_carrier |= node.is_with_carrier(group, message);
        if let Ok(DeliveryState::Waiting(reason)) = node.delivery(group, message).map(|it| it.state)
        {
            self.held.push(HeldSos { group, reason });
        }
    }
}

fn add(people: &mut Vec<PersonId>, more: Vec<PersonId>) {
    people.extend(more);
    people.sort();
    people.dedup();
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
