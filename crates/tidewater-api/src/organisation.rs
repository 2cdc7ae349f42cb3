//! Routes about this node's organisation: enrolment, lost devices, and what each group confirms.

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tidewater_core::{
    GroupId, Node, Now, PersonId, UpdateId,
    api::{Colleague, Error, Group, Organisation, SignedRevocation, Standing},
};
use utoipa::{IntoParams, ToSchema};

use super::{
    Api, Json, Path, Problem, Query, Reply, Routes,
    groups::{Done, Started},
    retry::Retry,
};

pub(super) fn routes() -> Routes {
    Routes::new()
        .with(route!(membership, enrol))
        .with(route!(colleagues))
        .with(route!(certify))
        .with(route!(revocations, revoke))
        .with(route!(deputise))
        .with(route!(take_notice))
        .with(route!(bring_back))
        .with(route!(answer_changed))
        .with(route!(confirm_replacement, decline_replacement))
        .with(route!(offer_again))
}

/// What this node belongs to.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Membership {
    /// None until it has been enrolled.
    pub organisation: Option<Organisation>,
}

/// All that one device needs to join an organisation. It holds no secret.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Enrolment {
    /// `tidewater-enrolment:` and about a thousand characters.
    pub enrolment: String,
}

/// Someone for an officer to enrol.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Applicant {
    /// The card of their device.
    pub card: String,
    /// What everyone is to be shown as their name.
    pub name: String,
    /// What they do. A replacement with none has that of the device which it replaces.
    #[serde(default)]
    pub role: String,
    /// The revoked key that this device replaces.
    #[serde(default)]
    pub replaces: Option<PersonId>,
}

/// A device that is lost.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Revocation {
    /// Its key.
    pub person: PersonId,
    /// How many seconds ago its owner last had it, up to 14 days. If in doubt, say more.
    pub age_s: u32,
}

/// Leave for someone to take back the seats that a lost device has ended.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Warrant {
    /// The revoked key.
    pub lost: PersonId,
    /// Who may.
    pub deputy: PersonId,
}

/// An ID has no check digits, so one that this node has never seen may be a slip.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Sure {
    /// Go on although this node has never heard of that person.
    #[serde(default)]
    #[param(required = false)]
    unknown: bool,
}

impl Sure {
    async fn of(self, api: &Api, person: PersonId) -> Result<(), Problem> {
        if self.unknown || api.node.read(move |node, _| Ok(node.has_heard_of(person))).await? {
            return Ok(());
        }
        let advice = "nothing was done, since this node knows no device with that ID; check each \
                      digit, and if it is right, give --unknown";
        Err(Problem::new(StatusCode::NOT_FOUND, "unknown_person", advice))
    }
}

/// A notice that has been carried by hand.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Notice {
    /// `tidewater-notice:` and a few hundred characters.
    pub notice: String,
}

/// People to bring back.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Returns {
    /// Some or all of the group's `wronged`. This node offers the others no more.
    pub people: Vec<PersonId>,
}

/// What has come of that.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Returned {
    /// A join for each of the others.
    pub updates: Vec<UpdateId>,
    /// Why there is none, although this node has its own seat back or has given up on the rest.
    pub refused: Option<Problem>,
}

/// This node's organisation, and the devices that are known to be lost.
#[utoipa::path(get, path = "/v1/organisation", tag = "organisation",
    responses((status = OK, body = Membership)))]
async fn membership(api: Api) -> Reply<Membership> {
    Ok(Json(Membership { organisation: api.node.read(|node, _| Ok(node.organisation())).await? }))
}

/// Joins an organisation for good, or takes a newer certificate from the same one.
#[utoipa::path(put, path = "/v1/organisation", tag = "organisation",
    responses((status = OK, body = Membership)))]
async fn enrol(api: Api, Json(body): Json<Enrolment>) -> Reply<Membership> {
    api.node.command(move |node, now| node.enrol(now, &body.enrolment)).await?;
    api.host.card_changed();
    membership(api).await
}

/// Those whom this node's kit lists, or whom it has enrolled. An officer's kit lists everyone.
#[utoipa::path(get, path = "/v1/organisation/colleagues", tag = "organisation",
    responses((status = OK, body = [Colleague])))]
async fn colleagues(api: Api) -> Reply<Vec<Colleague>> {
    Ok(Json(api.node.read(|node, _| Ok(node.colleagues())).await?))
}

/// As an officer, signs someone's name and role. Give the answer to their device.
#[utoipa::path(post, path = "/v1/organisation/certificates", tag = "organisation",
    responses((status = OK, body = Enrolment)))]
async fn certify(api: Api, Json(body): Json<Applicant>) -> Reply<Enrolment> {
    let Applicant { card, name, role, replaces } = body;
    let made =
        api.node.command(move |node, now| node.certify(now, &card, (&name, &role), replaces));
    Ok(Json(Enrolment { enrolment: made.await? }))
}

/// Every revocation that this node holds, in force or not, for a ruling to choose from.
#[utoipa::path(get, path = "/v1/organisation/revocations", tag = "organisation",
    responses((status = OK, body = [SignedRevocation])))]
async fn revocations(api: Api) -> Reply<Vec<SignedRevocation>> {
    Ok(Json(api.node.read(|node, _| Ok(node.revocations())).await?))
}

/// As an officer, revokes a key: every group puts it out, and no node gives it anything more.
#[utoipa::path(post, path = "/v1/organisation/revocations", tag = "organisation", params(Sure, Retry),
    responses((status = OK, body = Membership)))]
async fn revoke(
    api: Api,
    Query(retry): Query<Retry>,
    Query(sure): Query<Sure>,
    Json(body): Json<Revocation>,
) -> Reply<Membership> {
    let Revocation { person, age_s } = body;
    sure.of(&api, person).await?;
    retry
        .once(&api, ("revoke", person, age_s), move |node, now| node.revoke(now, person, age_s))
        .await?;
    membership(api).await
}

/// As an officer, lets one of a thief's victims bring back the groups that it left nobody in.
#[utoipa::path(post, path = "/v1/organisation/warrants", tag = "organisation", params(Sure),
    responses((status = OK, body = Membership)))]
async fn deputise(
    api: Api,
    Query(sure): Query<Sure>,
    Json(Warrant { lost, deputy }): Json<Warrant>,
) -> Reply<Membership> {
    sure.of(&api, deputy).await?;
    api.node.command(move |node, now| node.deputise(now, lost, deputy)).await?;
    membership(api).await
}

/// Takes a notice that the organisation's own key has signed offline, and spreads it.
#[utoipa::path(post, path = "/v1/organisation/notices", tag = "organisation",
    responses((status = OK, body = Membership)))]
async fn take_notice(api: Api, Json(body): Json<Notice>) -> Reply<Membership> {
    api.node.command(move |node, now| node.take_notice(now, &body.notice)).await?;
    membership(api).await
}

/// Brings back people whom a lost device put out. If this node is one of them, it comes back too.
#[utoipa::path(post, path = "/v1/groups/{group}/returns", tag = "organisation",
    params(("group" = GroupId, Path), Retry), responses((status = OK, body = Returned)))]
async fn bring_back(
    api: Api,
    Query(retry): Query<Retry>,
    Path(group): Path<GroupId>,
    Json(Returns { people }): Json<Returns>,
) -> Reply<Returned> {
    let request = ("bring back", group, people.clone());
    let command = move |node: &mut Node, now| try_to_bring_back(node, now, group, &people);
    Ok(Json(retry.once(&api, request, command).await?))
}

/// The user's word on a group's `changed_by_lost`.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PutBack {
    /// Whether the earlier choices hold again. Otherwise things stay as they are.
    pub put_back: bool,
}

/// Answers whether what a lost device has changed is put back. One answer serves the whole group.
#[utoipa::path(post, path = "/v1/groups/{group}/changed", tag = "organisation",
    params(("group" = GroupId, Path), Retry), responses((status = OK, body = Group)))]
async fn answer_changed(
    api: Api,
    Query(retry): Query<Retry>,
    Path(group): Path<GroupId>,
    Json(PutBack { put_back }): Json<PutBack>,
) -> Reply<Group> {
    let command = move |node: &mut Node, now| node.answer_changed(now, group, put_back);
    retry.once(&api, ("changed", group, put_back), command).await?;
    Ok(Json(api.node.read(move |node, now| node.group(now, group)).await?))
}

/// A node takes back its own seat and gives up on the rest before it invites anyone. If it is
/// refused only then, something has changed, and the answer can't be a refusal.
fn try_to_bring_back(
    node: &mut Node,
    now: Now,
    group: GroupId,
    people: &[PersonId],
) -> Result<Returned, Error> {
    let Group { standing, wronged, may_bring_back, .. } = node.group(now, group)?;
    let is_on_offer = !people.is_empty() && people.iter().all(|it| wronged.contains(it));
    if is_on_offer && standing == Standing::Member && !may_bring_back {
        return Err(Error::NotAnAdmin);
    }
    let (updates, refused) = match node.bring_back(now, group, people) {
        Ok(updates) => (updates, None),
        Err(refusal) if node.group(now, group)?.wronged == wronged => return Err(refusal),
        Err(refusal) => (Vec::new(), Some(refusal.into())),
    };
    Ok(Returned { updates, refused })
}

/// Confirms that this key replaces a lost one, which gives it that one's seat and history.
#[utoipa::path(put, path = "/v1/groups/{group}/replacements/{person}", tag = "organisation",
    params(("group" = GroupId, Path), ("person" = PersonId, Path), Retry),
    responses((status = OK, body = Started)))]
async fn confirm_replacement(
    api: Api,
    Query(retry): Query<Retry>,
    Path((group, new)): Path<(GroupId, PersonId)>,
) -> Reply<Started> {
    let request = ("replace", group, new);
    let update =
        retry.once(&api, request, move |node, now| node.confirm_replacement(now, group, new));
    Ok(Json(Started { update: update.await? }))
}

/// Stops offering a replacement on this node. Another member can still confirm it.
#[utoipa::path(delete, path = "/v1/groups/{group}/replacements/{person}", tag = "organisation",
    params(("group" = GroupId, Path), ("person" = PersonId, Path)),
    responses((status = OK, body = Done)))]
async fn decline_replacement(
    api: Api,
    Path((group, new)): Path<(GroupId, PersonId)>,
) -> Reply<Done> {
    api.node.command(move |node, now| node.decline_replacement(now, group, new)).await?;
    Ok(Json(Done {}))
}

/// Offers a replacement again that was declined on this node.
#[utoipa::path(post, path = "/v1/groups/{group}/replacements/{person}/offer", tag = "organisation",
    params(("group" = GroupId, Path), ("person" = PersonId, Path)),
    responses((status = OK, body = Done)))]
async fn offer_again(api: Api, Path((group, new)): Path<(GroupId, PersonId)>) -> Reply<Done> {
    api.node.command(move |node, now| node.offer_again(now, group, new)).await?;
    Ok(Json(Done {}))
}
