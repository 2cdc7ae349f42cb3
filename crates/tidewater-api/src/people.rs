//! Routes about other people: their cards, their lost devices, and who is nearby.

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tidewater_core::{
    GroupId, Node, Now, PersonId, UpdateId,
    api::{Contact, Error, Group, Member, Renamed, Standing},
    safety_number,
};
use utoipa::ToSchema;

use super::{
    Api, Json, Path, Problem, Query, Reply, Routes,
    groups::{self, Created, Done},
    retry::Retry,
};
use crate::{
    host::Nearby,
    names::{self, KnownNames, Lookalikes},
};

pub(super) fn routes() -> Routes {
    Routes::new()
        .with(route!(read_card))
        .with(route!(meet))
        .with(route!(show_person))
        .with(route!(direct))
        .with(route!(report_lost, report_found))
        .with(route!(lookalikes))
        .with(route!(renamed))
        .with(route!(long_gone))
        .with(route!(blocked))
        .with(route!(blocked_people))
        .with(route!(block, unblock))
        .with(route!(nearby))
        .with(route!(discovery, set_discovery))
}

/// A contact card.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Card {
    /// `tidewater:` and about 200 characters.
    pub card: String,
}

/// Someone who has been in one of this node's groups, or a colleague from its kit.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Person {
    /// Their ID.
    pub id: PersonId,
    /// The name on their card.
    pub name: String,
    /// Their card, with which to invite them again.
    pub card: String,
    /// The same on their screen as on this one, unless someone stands between you.
    pub safety_number: String,
}

/// The removals that were started for a lost device.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Removals {
    /// One for each group that both were in.
    pub updates: Vec<Removal>,
    /// But for these, in which only an admin may remove them.
    pub for_admins: Vec<GroupId>,
}

/// A removal from one group.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Removal {
    /// The group.
    pub group: GroupId,
    /// The update.
    pub update: UpdateId,
}

/// Whether this node looks for people nearby, and lets them find it.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Switch {
    /// While true, anyone on the local network can read this node's card.
    pub enabled: bool,
}

/// Checks a card and says whose it is, without adding them to anything.
#[utoipa::path(post, path = "/v1/cards/read", tag = "people",
    responses((status = OK, body = Contact)))]
async fn read_card(Json(body): Json<Card>) -> Reply<Contact> {
    Ok(Json(tidewater_core::read_card(&body.card)?))
}

/// Takes someone's card as a contact: this node calls them, and can then be reached through them.
#[utoipa::path(post, path = "/v1/contacts", tag = "people",
    responses((status = OK, body = Contact)))]
async fn meet(api: Api, Json(Card { card }): Json<Card>) -> Reply<Contact> {
    let met =
        move |node: &mut Node, now| node.meet(now, &card).and(tidewater_core::read_card(&card));
    Ok(Json(api.node.command(met).await?))
}

/// A person's card and safety number.
#[utoipa::path(get, path = "/v1/people/{person}", tag = "people",
    params(("person" = PersonId, Path)), responses((status = OK, body = Person)))]
async fn show_person(api: Api, Path(id): Path<PersonId>) -> Reply<Person> {
    let card = api.node.read(move |node, _| Ok(node.card_of(id).or(node.card_of_colleague(id))));
    let card = card.await?.ok_or_else(stranger)?;
    let name = tidewater_core::read_card(&card)?.name;
    Ok(Json(Person { id, name, card, safety_number: safety_number(api.identity.id(), id) }))
}

/// The group in which to write to this person alone. It is made if there is none yet, and they are
/// invited again if they have left it. A device that is lost, or was removed for cause, is not.
#[utoipa::path(post, path = "/v1/people/{person}/direct", tag = "people",
    params(("person" = PersonId, Path)), responses((status = OK, body = Created)))]
async fn direct(api: Api, Path(person): Path<PersonId>) -> Reply<Created> {
    let card = api.node.read(move |node, _| Ok(node.card_of(person))).await?;
    let card = card.filter(|_| person != api.identity.id()).ok_or_else(stranger)?;
    let id = api.node.command(move |node, now| {
        let organisation = node.organisation().map(|it| it.id);
        let has = |people: &[Member], id| people.iter().any(|it| it.id == id);
        let mut ours = groups::all(node, now)?;
        ours.retain(|it| names::is_direct(it, organisation) && has(&it.members, node.id()));
        // If each has made one, during a split, both go on in the same.
        if let Some(id) = ours.iter().filter(|it| has(&it.members, person)).map(|it| it.id).min() {
            return node.accept(now, id).map(|()| id);
        }
        // Found out first, or the refusal would leave a group of one behind.
        node.may_seat(person)?;
        let is_left = |it: &&Group| it.members.len() == 1 && has(&it.former, person);
        let id = match ours.iter().filter(|it| !it.is_request).find(is_left) {
            Some(left) => left.id,
            None => node.create_group(now, names::DIRECT)?,
        };
        node.add(now, id, &[card]).map(|_| id)
    });
    Ok(Json(Created { id: id.await? }))
}

/// The people and groups whose names look like another's, with the tags that tell them apart.
#[utoipa::path(get, path = "/v1/lookalikes", tag = "people",
    responses((status = OK, body = Lookalikes)))]
async fn lookalikes(api: Api) -> Reply<Lookalikes> {
    let (groups, nearby) = (api.node.read(groups::all).await?, api.host.nearby());
    let nearby = nearby.iter().map(|it| (it.id, it.name.as_str()));
    Ok(Json(Lookalikes::among(&api.identity, &groups, nearby)))
}

/// Someone who left a group long ago.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct LongGone {
    /// Their ID.
    pub id: PersonId,
    /// Their last name here, on one line, and with a tag if it looks like another.
    pub name: String,
}

/// Those who left too long ago to be among a group's `former`, as far as this node was there.
#[utoipa::path(get, path = "/v1/groups/{group}/long-gone", tag = "people",
    params(("group" = GroupId, Path)), responses((status = OK, body = [LongGone])))]
async fn long_gone(api: Api, Path(group): Path<GroupId>) -> Reply<Vec<LongGone>> {
    long_gone_from(&api, group, &mut None).await.map(Json)
}

/// Listing all groups costs as much as they are many, so it is done once, and only if a name is to be compared.
async fn known<'a>(
    api: &Api,
    names: &'a mut Option<KnownNames>,
) -> Result<&'a KnownNames, Problem> {
    Ok(match names {
        Some(names) => names,
        None => names.insert(KnownNames::of(&api.identity, &api.node.read(groups::all).await?)),
    })
}

pub(crate) async fn long_gone_from(
    api: &Api,
    group: GroupId,
    names: &mut Option<KnownNames>,
) -> Result<Vec<LongGone>, Problem> {
    let people = api.node.read(move |node, _| node.long_gone(group)).await?;
    if people.is_empty() {
        return Ok(Vec::new());
    }
    let names = known(api, names).await?;
    let named = people.iter().map(|(id, name)| (*id, name.as_str()));
    let tags = names.tags(&api.identity, named.clone());
    Ok(named.map(|(id, name)| LongGone { id, name: tags.person(id, name) }).collect())
}

/// Those who have had several names in a group. Each name is on one line, and has a tag if one of
/// that person's looks like another's.
#[utoipa::path(get, path = "/v1/groups/{group}/renamed", tag = "people",
    params(("group" = GroupId, Path)), responses((status = OK, body = [Renamed])))]
async fn renamed(api: Api, Path(group): Path<GroupId>) -> Reply<Vec<Renamed>> {
    renamed_in(&api, group, &mut None).await.map(Json)
}

pub(crate) async fn renamed_in(
    api: &Api,
    group: GroupId,
    names: &mut Option<KnownNames>,
) -> Result<Vec<Renamed>, Problem> {
    let mut all = api.node.read(move |node, _| node.renamed(group)).await?;
    if !all.is_empty() {
        let names = known(api, names).await?;
        let named = all.iter().flat_map(|it| it.names.iter().map(|each| (it.person, &*each.name)));
        let tags = names.tags(&api.identity, named);
        for Renamed { person, names } in &mut all {
            names.iter_mut().for_each(|it| it.name = tags.person(*person, &it.name));
        }
    }
    Ok(all)
}

/// Removes a person from every group that this node shares with them.
#[utoipa::path(post, path = "/v1/people/{person}/lost", tag = "people",
    params(("person" = PersonId, Path), Retry), responses((status = OK, body = Removals)))]
async fn report_lost(
    api: Api,
    Query(retry): Query<Retry>,
    Path(person): Path<PersonId>,
) -> Reply<Removals> {
    let removals = retry.once(&api, ("lost", person), move |node, now| {
        node.card_of(person).ok_or(Error::UnknownPerson)?;
        let (mut updates, mut for_admins) = (Vec::new(), Vec::new());
        for group in groups::all(node, now)? {
            if group.standing == Standing::Out {
                continue;
            }
            match node.remove_if_member(now, group.id, person) {
                Ok(Some(update)) => updates.push(Removal { group: group.id, update }),
                Ok(None) | Err(Error::NotAMember) => {}
                Err(Error::NotAnAdmin) => for_admins.push(group.id),
                Err(error) => return Err(error),
            }
        }
        node.note_lost(person);
        Ok(Removals { updates, for_admins })
    });
    let advise = |it: Problem| if it.error == "unknown_person" { stranger() } else { it };
    removals.await.map(Json).map_err(|it| advise(it.into()))
}

/// Takes back this node's report, so that the device can be added again. It ends no revocation.
#[utoipa::path(delete, path = "/v1/people/{person}/lost", tag = "people",
    params(("person" = PersonId, Path)), responses((status = OK, body = Done)))]
async fn report_found(api: Api, Path(person): Path<PersonId>) -> Reply<Done> {
    let found = api.node.command(move |node, _| {
        node.note_found(person);
        Ok(Done {})
    });
    Ok(Json(found.await?))
}

/// Those whose invitations are declined unseen.
#[utoipa::path(get, path = "/v1/blocked", tag = "people", responses((status = OK, body = [PersonId])))]
async fn blocked(api: Api) -> Reply<Vec<PersonId>> {
    Ok(Json(api.node.read(|node, _| Ok(node.blocked())).await?))
}

/// Someone who is blocked.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Blocked {
    /// Their ID.
    pub id: PersonId,
    /// What they were called then, if this node knew.
    pub name: Option<String>,
}

/// The same, with their names.
#[utoipa::path(get, path = "/v1/blocked-people", tag = "people",
    responses((status = OK, body = [Blocked])))]
async fn blocked_people(api: Api) -> Reply<Vec<Blocked>> {
    let all = api.node.read(|node, _| {
        let named = |id| Blocked { id, name: node.blocked_name(id) };
        Ok(node.blocked().into_iter().map(named).collect())
    });
    Ok(Json(all.await?))
}

/// Declines a person's open invitations, and all that they make from now on.
#[utoipa::path(put, path = "/v1/blocked/{person}", tag = "people",
    params(("person" = PersonId, Path)), responses((status = OK, body = [PersonId])))]
async fn block(api: Api, Path(person): Path<PersonId>) -> Reply<Vec<PersonId>> {
    set_blocked(api, person, true).await
}

/// Hears a person's invitations again.
#[utoipa::path(delete, path = "/v1/blocked/{person}", tag = "people",
    params(("person" = PersonId, Path)), responses((status = OK, body = [PersonId])))]
async fn unblock(api: Api, Path(person): Path<PersonId>) -> Reply<Vec<PersonId>> {
    set_blocked(api, person, false).await
}

async fn set_blocked(api: Api, person: PersonId, is_blocked: bool) -> Reply<Vec<PersonId>> {
    let blocked = api.node.command(move |node, now| {
        node.set_blocked(now, person, is_blocked);
        Ok(node.blocked())
    });
    Ok(Json(blocked.await?))
}

/// Whether this is a private conversation that the other has left.
pub(super) fn is_deserted(node: &Node, now: Now, group: GroupId) -> Result<bool, Error> {
    if node.size_of(group)? != 1 {
        return Ok(false);
    }
    let (group, organisation) = (node.group(now, group)?, node.organisation().map(|it| it.id));
    Ok(group.standing != Standing::Out && names::is_direct(&group, organisation))
}

pub(super) fn deserted() -> Problem {
    let advice = "the other person is no longer in this private conversation; \
                  if they have left, and their device is not lost, `tidewater direct` invites them again";
    Problem::new(StatusCode::CONFLICT, "deserted", advice)
}

fn stranger() -> Problem {
    let advice = "that person has been in none of your groups; list a group to find their ID";
    Problem::new(StatusCode::NOT_FOUND, "unknown_person", advice)
}

/// People found on the local network.
#[utoipa::path(get, path = "/v1/nearby", tag = "people", responses((status = OK, body = [Nearby])))]
async fn nearby(api: Api) -> Json<Vec<Nearby>> {
    Json(api.host.nearby())
}

/// Whether discovery is on.
#[utoipa::path(get, path = "/v1/discovery", tag = "people", responses((status = OK, body = Switch)))]
async fn discovery(api: Api) -> Json<Switch> {
    Json(Switch { enabled: api.host.is_findable() })
}

/// Switches discovery on or off. Off is remembered across restarts.
#[utoipa::path(put, path = "/v1/discovery", tag = "people", responses((status = OK, body = Switch)))]
async fn set_discovery(api: Api, Json(switch): Json<Switch>) -> Reply<Switch> {
    api.host.set_findable(switch.enabled).map_err(|error| {
        let advice = format!("switched, but only until the node restarts: {error}; check the disk");
        Problem::new(StatusCode::SERVICE_UNAVAILABLE, "disk_failing", advice)
    })?;
    Ok(Json(switch))
}
