//! Routes about groups, their members and their epochs.

use std::collections::BTreeMap;

use std::collections::BTreeSet;

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tidewater_core::{
    GroupId, Node, Now, PersonId, UpdateId,
    api::{Error, Group, TreeEpoch, UpdateReport},
    ledger::settings::Setting,
};
use utoipa::{IntoParams, ToSchema};

use super::{Api, Json, Path, Problem, Query, Reply, Routes, node::Name, retry::Retry};
use crate::names;

pub(super) fn routes() -> Routes {
    Routes::new()
        .with(route!(list_groups, create_group))
        .with(route!(show_group, delete_group))
        .with(route!(accept))
        .with(route!(rename_group))
        .with(route!(keep_messages))
        .with(route!(choose_admins))
        .with(route!(claim_admin))
        .with(route!(add_members))
        .with(route!(admit))
        .with(route!(remove_member))
        .with(route!(let_in))
        .with(route!(answer_other_side))
        .with(route!(leave))
        .with(route!(refresh))
        .with(route!(answer_questions))
        .with(route!(withdraw))
        .with(route!(pass_over))
        .with(route!(pass_over_all))
        .with(route!(pass_over_everywhere))
        .with(route!(updates))
        .with(route!(epochs))
}

/// Those who are waited for no longer.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct PassedOver {
    /// Each of them once.
    pub people: Vec<PersonId>,
}

/// A new group.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Created {
    /// Its ID.
    pub id: GroupId,
}

/// It is done, and on this node's disk.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Done {}

/// People to add.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Cards {
    /// Their contact cards. If one is bad, nobody is added.
    pub cards: Vec<String>,
}

/// People to add from a list.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Listed {
    /// Their contact cards. If one is bad, nobody is added.
    pub cards: Vec<String>,
    /// Those among them whose revoked device was listed for this group.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost: Vec<LostDevices>,
    /// Those among them who become admins with their seats. If the group has never had admins, so do those who have a seat.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub admins: Vec<PersonId>,
}

/// Someone's revoked devices.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LostDevices {
    /// The ID of their present one.
    pub person: PersonId,
    /// Those of the revoked ones.
    pub devices: Vec<PersonId>,
}

/// People to let in.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Guests {
    /// Some or all of the group's `waiting_list` and `waiting_singly`. If one neither waits nor is in, nobody is let in.
    pub people: Vec<PersonId>,
}

/// The answer about a group's `questions`. Whoever is in neither list stays in question.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, default)]
pub struct Staying {
    /// Those who may stay, and read what you write.
    pub stay: Vec<PersonId>,
    /// Those to remove, also if they are in `stay`. If one is a member who is not in question, nothing is done.
    pub remove: Vec<PersonId>,
}

/// The answer about a group's `other_side`.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Decision {
    /// The `id` of the question that the user saw.
    pub id: UpdateId,
    /// Whether to take its changes. If not, its `authors` are removed for cause.
    pub take: bool,
}

/// Why someone is removed.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Why {
    /// They can't be trusted, or their device is lost. None of their guests is then put on the `waiting_list`.
    #[serde(default)]
    #[param(required = false)]
    for_cause: bool,
}

/// For how long to keep messages.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Keep {
    /// In seconds. Null is for good.
    #[schema(required, format = Int64, minimum = 60, maximum = 4294967295u32)]
    // Without this, a body that left it out would turn expiry off.
    #[serde(deserialize_with = "Option::deserialize")]
    pub keep_s: Option<u32>,
}

/// Who alone may add and remove.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Admins {
    /// Members. With none, anyone may.
    pub admins: Vec<PersonId>,
}

/// An update that is on this node's disk. Events tell what becomes of it.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Started {
    /// Its ID.
    pub update: UpdateId,
}

/// Joins that are on this node's disk. Events tell what becomes of them.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Joins {
    /// One for each card, in order.
    pub updates: Vec<UpdateId>,
    /// Those whom this node knew already, and whose cards have told it of new addresses.
    pub moved: Vec<PersonId>,
}

/// Those of a list who were new to a group.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Newcomers {
    /// Their joins are on this node's disk. The rest of the list was passed over.
    pub invited: Vec<PersonId>,
    /// Those who were to become admins, and whom this node may not make so.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub not_admins: Vec<PersonId>,
}

/// Every group of a node, as it sees them now.
pub fn all(node: &Node, now: Now) -> Result<Vec<Group>, Error> {
    node.all_groups(now)
}

/// A group of two by that name would pass for a private conversation, which offers no renaming.
pub(crate) fn ensure_unreserved(name: &str) -> Result<(), Problem> {
    let advice = "that name is kept for private conversations; choose another";
    let refusal = || Problem::new(StatusCode::BAD_REQUEST, "reserved_name", advice);
    (name != names::DIRECT).then_some(()).ok_or_else(refusal)
}

/// Every group that this node is or was in.
#[utoipa::path(get, path = "/v1/groups", tag = "groups", responses((status = OK, body = [Group])))]
async fn list_groups(api: Api) -> Reply<Vec<Group>> {
    Ok(Json(api.node.view(all).await?))
}

/// Founds a group, with this node as its only member.
#[utoipa::path(post, path = "/v1/groups", tag = "groups", params(Retry),
    responses((status = OK, body = Created)))]
async fn create_group(
    api: Api,
    Query(retry): Query<Retry>,
    Json(body): Json<Name>,
) -> Reply<Created> {
    ensure_unreserved(&body.name)?;
    let request = ("create", body.name.clone());
    let id = retry.once(&api, request, move |node, now| node.create_group(now, &body.name)).await?;
    Ok(Json(Created { id }))
}

/// One group, with its members and its epoch's ID, hash, roster and key fingerprint.
#[utoipa::path(get, path = "/v1/groups/{group}", tag = "groups",
    params(("group" = GroupId, Path)), responses((status = OK, body = Group)))]
async fn show_group(api: Api, Path(group): Path<GroupId>) -> Reply<Group> {
    Ok(Json(api.node.view(move |node, now| node.group(now, group)).await?))
}

/// Accepts a request, which lifts the bounds on what it may take up.
#[utoipa::path(post, path = "/v1/groups/{group}/accept", tag = "groups",
    params(("group" = GroupId, Path)), responses((status = OK, body = Done)))]
async fn accept(api: Api, Path(group): Path<GroupId>) -> Reply<Done> {
    api.node.command(move |node, now| node.accept(now, group)).await?;
    Ok(Json(Done {}))
}

/// Declines a request, or deletes a group that this node is out of, with all its messages.
#[utoipa::path(delete, path = "/v1/groups/{group}", tag = "groups",
    params(("group" = GroupId, Path)), responses((status = OK, body = Done)))]
async fn delete_group(api: Api, Path(group): Path<GroupId>) -> Reply<Done> {
    api.node.command(move |node, now| node.delete(now, group)).await?;
    Ok(Json(Done {}))
}

/// Renames a group for all its members.
#[utoipa::path(put, path = "/v1/groups/{group}/name", tag = "groups",
    params(("group" = GroupId, Path), Retry), responses((status = OK, body = Group)))]
async fn rename_group(
    api: Api,
    Query(retry): Query<Retry>,
    Path(group): Path<GroupId>,
    Json(body): Json<Name>,
) -> Reply<Group> {
    ensure_unreserved(&body.name)?;
    let request = ("rename", group, body.name.clone());
    retry.once(&api, request, move |node, now| node.rename(now, group, &body.name)).await?;
    show_group(api, Path(group)).await
}

/// Sets for how long all members keep the messages that are written from now on.
///
/// Each erases them, and their keys, about a quarter of that time later, or a minute for the
/// shortest times. Earlier messages keep the time that they were written with. A member who is away
/// for longer never gets them.
#[utoipa::path(put, path = "/v1/groups/{group}/keep", tag = "groups",
    params(("group" = GroupId, Path), Retry), responses((status = OK, body = Group)))]
async fn keep_messages(
    api: Api,
    Query(retry): Query<Retry>,
    Path(group): Path<GroupId>,
    Json(Keep { keep_s }): Json<Keep>,
) -> Reply<Group> {
    let request = ("keep", group, keep_s);
    retry.once(&api, request, move |node, now| node.set(now, group, Setting::Keep(keep_s))).await?;
    show_group(api, Path(group)).await
}

/// Has only these members add and remove, or with none, anyone. `authority` says who may choose.
#[utoipa::path(put, path = "/v1/groups/{group}/admins", tag = "groups",
    params(("group" = GroupId, Path), Retry), responses((status = OK, body = Group)))]
async fn choose_admins(
    api: Api,
    Query(retry): Query<Retry>,
    Path(group): Path<GroupId>,
    Json(Admins { admins }): Json<Admins>,
) -> Reply<Group> {
    let request = ("admins", group, admins.clone());
    retry.once(&api, request, move |node, now| node.choose_admins(now, group, &admins)).await?;
    show_group(api, Path(group)).await
}

/// Tells the group that its admins are gone. If none answers for an hour, this node becomes one.
#[utoipa::path(post, path = "/v1/groups/{group}/admins/claim", tag = "groups",
    params(("group" = GroupId, Path), Retry), responses((status = OK, body = Group)))]
async fn claim_admin(
    api: Api,
    Query(retry): Query<Retry>,
    Path(group): Path<GroupId>,
) -> Reply<Group> {
    retry.once(&api, ("claim", group), move |node, now| node.claim_admin(now, group)).await?;
    show_group(api, Path(group)).await
}

/// Adds people by their cards, in one commit. They need not be in reach.
#[utoipa::path(post, path = "/v1/groups/{group}/members", tag = "groups",
    params(("group" = GroupId, Path), Retry), responses((status = OK, body = Joins)))]
async fn add_members(
    api: Api,
    Query(retry): Query<Retry>,
    Path(group): Path<GroupId>,
    Json(body): Json<Cards>,
) -> Reply<Joins> {
    let request = ("add", group, body.cards.clone());
    let joins = retry.once(&api, request, move |node, now| {
        node.refuse_replacements(group, &body.cards)?;
        let moved = node.moved(&body.cards);
        Ok(Joins { updates: node.add(now, group, &body.cards)?, moved })
    });
    Ok(Json(joins.await?))
}

/// Adds those of these people who have never had a seat in the group, are not lost, and have not been
/// removed for cause from any of this node's groups.
#[utoipa::path(post, path = "/v1/groups/{group}/newcomers", tag = "groups",
    params(("group" = GroupId, Path), Retry), responses((status = OK, body = Newcomers)))]
async fn admit(
    api: Api,
    Query(retry): Query<Retry>,
    Path(group): Path<GroupId>,
    Json(Listed { cards, lost, admins }): Json<Listed>,
) -> Reply<Newcomers> {
    let request = ("admit", group, cards.clone());
    let lost = BTreeMap::from_iter(lost.into_iter().map(|it| (it.person, it.devices)));
    let marked = admins.clone();
    // One command, so that no interruption parts a seat from its office.
    let admit = move |node: &mut Node, now| {
        let invited = node.admit_after_losses(now, group, &cards, &lost)?;
        // The seats stand even if it is refused, and the answer says so.
        _ = node.add_admins(now, group, &node.owed_offices(group, &marked, &invited)?);
        Ok(invited)
    };
    let invited = retry.once(&api, request, admit).await?;
    let answer = move |node: &mut Node, _| {
        Ok(Newcomers { not_admins: node.owed_offices(group, &admins, &invited)?, invited })
    };
    Ok(Json(api.node.command(answer).await?))
}

/// Lets in people from the `waiting_list`, in one commit. It answers for every member who does not doubt this one.
#[utoipa::path(post, path = "/v1/groups/{group}/waiting-list", tag = "groups",
    params(("group" = GroupId, Path), Retry), responses((status = OK, body = Joins)))]
async fn let_in(
    api: Api,
    Query(retry): Query<Retry>,
    Path(group): Path<GroupId>,
    Json(Guests { people }): Json<Guests>,
) -> Reply<Joins> {
    let request = ("let in", group, people.clone());
    let updates = retry.once(&api, request, move |node, now| node.let_in(now, group, &people));
    Ok(Json(Joins { updates: updates.await?, moved: Vec::new() }))
}

/// Takes the changes of the group's `other_side`, or refuses them for good.
#[utoipa::path(post, path = "/v1/groups/{group}/other-side", tag = "groups",
    params(("group" = GroupId, Path)), responses((status = OK, body = Group)))]
async fn answer_other_side(
    api: Api,
    Path(group): Path<GroupId>,
    Json(Decision { id, take }): Json<Decision>,
) -> Reply<Group> {
    let answer = move |node: &mut Node, now| match take {
        true => node.unite(now, group, id),
        false => node.shut_out(now, group, id).map(drop),
    };
    api.node.command(answer).await?;
    show_group(api, Path(group)).await
}

/// Removes a member, or someone from the `waiting_list`. This node seals nothing more that they can read.
#[utoipa::path(delete, path = "/v1/groups/{group}/members/{person}", tag = "groups",
    params(("group" = GroupId, Path), ("person" = PersonId, Path), Why, Retry),
    responses((status = OK, body = Started)))]
async fn remove_member(
    api: Api,
    Query(retry): Query<Retry>,
    Query(Why { for_cause }): Query<Why>,
    Path((group, person)): Path<(GroupId, PersonId)>,
) -> Reply<Started> {
    let request = (if for_cause { "remove for cause" } else { "remove" }, group, person);
    let remove = if for_cause { Node::remove_for_cause } else { Node::remove };
    let update =
        retry.once(&api, request, move |node, now| remove(node, now, group, person)).await?;
    Ok(Json(Started { update }))
}

/// Leaves a group. What was sent until now can still be read.
#[utoipa::path(post, path = "/v1/groups/{group}/leave", tag = "groups",
    params(("group" = GroupId, Path), Retry), responses((status = OK, body = Started)))]
async fn leave(api: Api, Query(retry): Query<Retry>, Path(group): Path<GroupId>) -> Reply<Started> {
    let request = ("leave", group);
    let update =
        retry.once(&api, request, move |node, now| node.remove(now, group, node.id())).await?;
    Ok(Json(Started { update }))
}

/// Replaces this node's key in a group.
#[utoipa::path(post, path = "/v1/groups/{group}/refresh", tag = "groups",
    params(("group" = GroupId, Path), Retry), responses((status = OK, body = Started)))]
async fn refresh(
    api: Api,
    Query(retry): Query<Retry>,
    Path(group): Path<GroupId>,
) -> Reply<Started> {
    let request = ("refresh", group);
    let update = retry.once(&api, request, move |node, now| node.refresh(now, group)).await?;
    Ok(Json(Started { update }))
}

/// Answers for all of a group's `questions` at once, or for some.
#[utoipa::path(post, path = "/v1/groups/{group}/questions", tag = "groups",
    params(("group" = GroupId, Path)), responses((status = OK, body = Group)))]
async fn answer_questions(
    api: Api,
    Path(group): Path<GroupId>,
    Json(Staying { stay, remove }): Json<Staying>,
) -> Reply<Group> {
    api.node.command(move |node, now| node.answer_questions(now, group, &stay, &remove)).await?;
    show_group(api, Path(group)).await
}

/// Withdraws a removal that the group lacks. To repeat it instead, remove the member again.
#[utoipa::path(delete, path = "/v1/groups/{group}/questions/{person}", tag = "groups",
    params(("group" = GroupId, Path), ("person" = PersonId, Path)),
    responses((status = OK, body = Group)))]
async fn withdraw(api: Api, Path((group, person)): Path<(GroupId, PersonId)>) -> Reply<Group> {
    api.node.command(move |node, now| node.withdraw(now, group, person)).await?;
    show_group(api, Path(group)).await
}

/// Stops waiting to hear someone who is `unheard`. After a wipe or a restore, they may be the only one
/// who knows of a removal, and the removed person can then read what you send.
#[utoipa::path(delete, path = "/v1/groups/{group}/unheard/{person}", tag = "groups",
    params(("group" = GroupId, Path), ("person" = PersonId, Path)),
    responses((status = OK, body = Group)))]
async fn pass_over(api: Api, Path((group, person)): Path<(GroupId, PersonId)>) -> Reply<Group> {
    api.node.command(move |node, now| node.pass_over(now, group, person)).await?;
    show_group(api, Path(group)).await
}

/// The same for all who are `unheard` in this group just now.
#[utoipa::path(delete, path = "/v1/groups/{group}/unheard", tag = "groups",
    params(("group" = GroupId, Path)), responses((status = OK, body = PassedOver)))]
async fn pass_over_all(api: Api, Path(group): Path<GroupId>) -> Reply<PassedOver> {
    let people = api.node.command(move |node, now| node.pass_over_all(now, group)).await?;
    Ok(Json(PassedOver { people }))
}

/// The same in all of your groups.
#[utoipa::path(delete, path = "/v1/unheard", tag = "groups",
    responses((status = OK, body = PassedOver)))]
async fn pass_over_everywhere(api: Api) -> Reply<PassedOver> {
    let pass_over = |node: &mut Node, now| {
        // Groups share their wait for colleagues. So once one has passed someone over, the next no longer names them.
        let views = Vec::from_iter(node.groups().into_iter().map(|it| node.group(now, it)));
        let mut people = BTreeSet::new();
        for view in views {
            let Group { id, unheard, members, .. } = view?;
            let passed = BTreeSet::from_iter(node.pass_over_all(now, id)?);
            let rest = members.iter().map(|it| it.id).filter(|it| !passed.contains(it));
            for person in rest.filter(|it| unheard.binary_search(it).is_ok()) {
                node.pass_over(now, id, person)?;
            }
            people.extend(passed);
        }
        Ok(people.into_iter().collect())
    };
    Ok(Json(PassedOver { people: api.node.command(pass_over).await? }))
}

/// This node's latest updates, oldest first, each with its state and any reason for refusal.
#[utoipa::path(get, path = "/v1/groups/{group}/updates", tag = "groups",
    params(("group" = GroupId, Path)), responses((status = OK, body = [UpdateReport])))]
async fn updates(api: Api, Path(group): Path<GroupId>) -> Reply<Vec<UpdateReport>> {
    Ok(Json(api.node.view(move |node, _| node.updates(group)).await?))
}

/// The recent part of the epoch tree, with its forks.
#[utoipa::path(get, path = "/v1/groups/{group}/epochs", tag = "groups",
    params(("group" = GroupId, Path)), responses((status = OK, body = [TreeEpoch])))]
async fn epochs(api: Api, Path(group): Path<GroupId>) -> Reply<Vec<TreeEpoch>> {
    Ok(Json(api.node.read(move |node, _| node.epoch_tree(group)).await?))
}
