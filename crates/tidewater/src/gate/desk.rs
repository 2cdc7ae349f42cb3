//! Enrolment. Whoever runs the desk says who is next, and shows them a code. Their phone comes with it three times:
//! to show its owner what it is for, with its card to be certified, and with its new card to be added.
//!
//! Each step is safe to repeat. The desk never has a phone's secret key.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Instant,
};

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tidewater_api::{Problem, admission::Admission, rosters::Origins};
use tidewater_core::{
    GroupId, Node, Now, PersonId,
    api::{self, Error},
    read_card,
};
use utoipa::ToSchema;

use super::Gate;
use crate::{
    driver::unsleeping_now,
    kit::{self, KitGroup, Taken},
    phones::{
        CODE_LIFETIME,
        pairings::{digest, secret},
    },
    roster::{
        Roster,
        joins::{Clue, Join, Known, listed_as},
        key, some_of,
    },
};

const FILE: &str = "desk";
/// The codes that are good at one time: a queue of people, each of whom takes some minutes.
const MOST_OFFERS: usize = 64;

/// The group that a roster's name stands for.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RosterGroup {
    /// As the roster has it.
    pub name: String,
    /// The group.
    pub id: GroupId,
}

/// Someone to enrol.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Recruit {
    /// Their name.
    pub name: String,
    /// What they do. Only an organisation shows it.
    #[serde(default)]
    pub role: String,
    /// Their groups, each by its name or its ID.
    #[serde(default)]
    pub groups: Vec<String>,
    /// Those of them that the desk is to found, unless it has done so before.
    #[serde(default)]
    pub founds: Vec<String>,
    /// Those of them in which a roster has the desk's own user too, who may have founded them by hand.
    #[serde(default)]
    pub shares: Vec<String>,
    /// The IDs of those that the desk has told by whom the roster lists in them.
    #[serde(default)]
    pub ids: Vec<RosterGroup>,
    /// Whether those names are a roster's. They then mean the roster's groups, whatever any is called now.
    #[serde(default)]
    pub is_from_roster: bool,
    /// The revoked key that their phone replaces. Its groups then confirm the new one.
    #[serde(default)]
    pub replaces: Option<PersonId>,
    /// Whether to go on although a device has that name already.
    #[serde(default)]
    pub again: bool,
}

/// One of a recruit's groups.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Placing {
    /// Its name.
    pub name: String,
    /// Its ID, if the desk knows it.
    pub id: Option<GroupId>,
    /// Whether the desk can't add to it, so that a member has to.
    pub is_left: bool,
}

/// A code for one phone.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Offered {
    /// What the enrolment will be listed with.
    pub offer: String,
    /// It works for one phone, within ten minutes. Whoever uses it gets this name and these groups.
    pub link: String,
    /// Those groups.
    pub groups: Vec<Placing>,
}

/// A phone that this desk has enrolled.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Enrolled {
    /// Which code it came with.
    pub offer: String,
    /// Its key.
    pub id: PersonId,
    /// Its owner.
    pub name: String,
    /// Its card.
    pub card: String,
    /// Its groups.
    pub groups: Vec<Placing>,
    /// Whether it has come back to be added. Until then it has only its name.
    pub is_done: bool,
    /// Whether the names of its groups are a roster's. Release 0.2.0 did not note that.
    #[serde(default)]
    pub is_from_roster: Option<bool>,
}

/// What a phone sends.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Application {
    code: String,
    card: Option<String>,
    /// Whether it has taken its admission, so that this card is the one for its groups.
    #[serde(default)]
    is_admitted: bool,
}

/// What it gets.
#[derive(Serialize)]
pub(super) struct Welcome {
    name: String,
    organisation: Option<String>,
    groups: Vec<Placing>,
    /// Once it has shown a card.
    admission: Option<Admission>,
}

pub(super) type Offers = VecDeque<Offer>;

pub(super) struct Offer {
    digest: String,
    until: Instant,
    recruit: Recruit,
    groups: Vec<Placing>,
    /// The one phone that has used it.
    taken: Option<(PersonId, Admission)>,
}

impl Recruit {
    /// Those on a roster who have only a phone. No kit founds a group that has only such people.
    ///
    /// A desk that came from a kit is on the whole roster. One that lacks it may lack a group's other people too.
    pub(crate) fn all_on(
        roster: &mut Roster,
        desk: Option<&str>,
        known: &Known,
        taken: Option<&Taken>,
        enrolled: &[Enrolled],
    ) -> Vec<Recruit> {
        let desk = roster.people.iter().find(|it| Some(key(&it.name)) == desk.map(key));
        let is_shared = |group: &&String| desk.is_some_and(|it| it.groups.contains(*group));
        let mut in_kits = BTreeMap::<_, Vec<_>>::new();
        for person in roster.people.iter().filter(|it| !it.has_only_phone) {
            person
                .groups
                .iter()
                .for_each(|it| in_kits.entry(it).or_default().push(listed_as(None, &person.name)));
        }
        let ids = in_kits
            .iter()
            .filter_map(|(&group, names)| Some((group, known.meant(group, Clue::Lists(names))?)));
        // With no mark, a group that has the desk though the roster does not may be someone's private one.
        let is_marked =
            |id| known.origins.foundings.iter().any(|it| it.group == id && it.is_for_roster);
        let ids = BTreeMap::from_iter(ids.filter(|(group, id)| is_shared(group) || is_marked(*id)));
        let people = roster.people.iter().filter(|it| it.has_only_phone);
        let is_whole = desk.is_some() || taken.is_none();
        let may_be_new =
            |group: &&String| !in_kits.contains_key(group) && taken.is_none_or(|it| !it.has(group));
        // What the desk founded under 0.2.0 has no mark, and is known only by its enrolments.
        let old =
            enrolled.iter().filter(|it| it.is_from_roster.is_none()).flat_map(|it| &it.groups);
        let old = BTreeSet::from_iter(old.filter(|it| it.id.is_some()).map(|it| key(&it.name)));
        let is_sure = |group: &&String| is_whole || old.contains(&key(group));
        let groups = people.clone().flat_map(|it| &it.groups);
        let unsure = BTreeSet::from_iter(groups.filter(|it| may_be_new(it) && !is_sure(it)));
        if !unsure.is_empty() {
            roster.notes.push(format!(
                "This roster lacks the desk's own row, and so may lack others. To have the desk found \
                 any of these groups, give it the whole roster: {}.",
                some_of(unsure)
            ));
        }
        Vec::from_iter(people.map(|it| {
            Recruit {
                name: it.name.clone(),
                role: it.role.clone(),
                groups: it.groups.iter().cloned().collect(),
                founds: it
                    .groups
                    .iter()
                    .filter(|it| is_sure(it) && may_be_new(it))
                    .cloned()
                    .collect(),
                shares: it.groups.iter().filter(is_shared).cloned().collect(),
                ids: it
                    .groups
                    .iter()
                    .filter_map(|it| Some(RosterGroup { name: it.clone(), id: *ids.get(it)? }))
                    .collect(),
                is_from_roster: true,
                ..Recruit::default()
            }
        }))
    }
}

impl Gate {
    /// Those whom this desk has enrolled, the latest last.
    pub fn enrolled(&self) -> Result<Vec<Enrolled>, Problem> {
        let read = crate::sealed::load(&self.path(FILE), &self.identity, FILE);
        Ok(read.map_err(super::Refusal::Failed)?.unwrap_or_default())
    }

    /// The seats that it has left to members of those groups, for the phones that may still have one.
    pub(crate) async fn joins(&self) -> Result<Vec<Join>, Problem> {
        let (mut phones, mut joins) = (self.enrolled()?, Vec::new());
        let phones = self.camp.node.read(move |node, _| {
            phones.retain(|it| it.is_done && node.may_seat(it.id).is_ok());
            Ok(phones)
        });
        let known = self.known().await?;
        let ids = known.origins.kit.iter().filter(|_| known.organisation.is_none());
        let desks_kit = Vec::from_iter(ids.filter_map(|it| Some(it.id?.to_string()))).join(";");
        for Enrolled { name, card, groups, .. } in &phones.await? {
            joins.extend(groups.iter().filter(|it| it.is_left).map(|group| Join {
                group: group.name.clone(),
                group_id: group.id,
                name: name.clone(),
                card: card.clone(),
                desks_kit: desks_kit.clone(),
                ..Join::default()
            }));
        }
        Ok(joins)
    }

    pub(crate) async fn user_name(&self) -> Result<Option<String>, Problem> {
        Ok(self.camp.node.read(|node, _| Ok(node.name().map(str::to_owned))).await?)
    }

    pub(crate) async fn known(&self) -> Result<Known, Problem> {
        let kit = self.kit()?;
        Ok(self.camp.node.read(move |node, now| Ok(known(node, now, kit))).await?)
    }

    pub(crate) fn taken(&self) -> Result<Option<Taken>, Problem> {
        Ok(Taken::load(&self.folder, &self.identity).map_err(super::Refusal::Failed)?)
    }

    fn kit(&self) -> Result<Vec<KitGroup>, Problem> {
        Ok(kit::load(&self.folder, &self.identity).map_err(super::Refusal::Failed)?)
    }

    /// Makes the code for one person's phone.
    pub async fn offer(&self, recruit: Recruit) -> Result<Offered, Problem> {
        let closed = || conflict("desk_closed", "the desk is closed; use `tidewater desk open`");
        let desk = self.status().desk.ok_or_else(closed)?;
        api::check_name(&recruit.name)?;
        let role = Some(&recruit.role).filter(|it| !it.is_empty());
        recruit.groups.iter().chain(role).try_for_each(|it| api::check_name(it))?;
        let (enrolled, kit, asked) = (self.enrolled()?, self.kit()?, recruit.clone());
        let plan = move |node: &Node, now| {
            Ok(check(node, &asked, &enrolled)
                .and_then(|()| place(node, now, &asked, &enrolled, kit)))
        };
        let groups = self.camp.node.read(plan).await??;

        let (code, until) = (secret(), unsleeping_now() + CODE_LIFETIME);
        let mut offers = self.offers.lock().await;
        // An earlier code for them may have been seen by someone else.
        offers.retain(|it| key(&it.recruit.name) != key(&recruit.name));
        offers.push_front(Offer {
            digest: digest(&code),
            until,
            recruit,
            groups: groups.clone(),
            taken: None,
        });
        offers.truncate(MOST_OFFERS);
        Ok(Offered { offer: digest(&code), link: format!("{}#enrol={code}", desk.link), groups })
    }

    pub(super) async fn on_application(
        &self,
        application: Application,
    ) -> Result<Welcome, Problem> {
        let (mut offers, code) = (self.offers.lock().await, digest(&application.code));
        let Some(offer) =
            offers.iter_mut().find(|it| it.digest == code && unsleeping_now() < it.until)
        else {
            let advice = "this code is too old, or is another desk's; ask the desk for a new one";
            return Err(Problem::new(StatusCode::FORBIDDEN, "bad_desk_code", advice));
        };
        let mut admission = None;
        if let Some(card) = application.card {
            let (api::Contact { id, name, .. }, is_done) =
                (read_card(&card)?, application.is_admitted);
            // One key would have two people's groups. A card that has no name yet has the start of its ID.
            if name != format!("{id:?}")
                && key(&name) != key(&offer.recruit.name)
                && offer.taken.is_none()
            {
                let advice =
                    "this phone has another name already, and may be in that person's groups";
                return Err(conflict("phone_has_owner", advice));
            }
            if offer.taken.is_none() {
                offer.taken = Some((id, self.admit(offer, card.clone()).await?));
            }
            let Some((_, given)) = offer.taken.clone().filter(|it| it.0 == id) else {
                let advice = "another phone has used this code; tell the desk at once";
                return Err(Problem::new(StatusCode::FORBIDDEN, "desk_code_taken", advice));
            };
            admission = Some(given);
            if is_done {
                offer.groups = self.add(offer.groups.clone(), card.clone()).await?;
            }
            let (name, groups, mut all) =
                (offer.recruit.name.clone(), offer.groups.clone(), self.enrolled()?);
            all.retain(|it| it.offer != code);
            let is_from_roster = Some(offer.recruit.is_from_roster);
            all.push(Enrolled { offer: code, id, name, card, groups, is_done, is_from_roster });
            self.write(FILE, |_| &all)?;
        }
        let organisation = self.camp.node.read(|node, _| Ok(node.organisation())).await?;
        let (name, groups) = (offer.recruit.name.clone(), offer.groups.clone());
        Ok(Welcome { name, organisation: organisation.map(|it| it.name), groups, admission })
    }

    /// Certifies a card, and founds the groups that are new. Someone ahead in the queue may have founded them.
    async fn admit(&self, offer: &mut Offer, card: String) -> Result<Admission, Problem> {
        let (recruit, enrolled, kit) = (offer.recruit.clone(), self.enrolled()?, self.kit()?);
        let act = move |node: &mut Node, now| {
            node.may_seat(read_card(&card)?.id)?;
            let mut groups = place(node, now, &recruit, &enrolled, kit)?;
            let Recruit { name, role, replaces, .. } = recruit;
            let enrolment =
                node.organisation().map(|_| node.certify(now, &card, (&name, &role), replaces));
            let enrolment = enrolment.transpose()?;
            for new in groups.iter_mut().filter(|it| it.id.is_none() && !it.is_left) {
                new.id = Some(node.create_group_for_roster(now, &new.name)?);
            }
            let ids = groups.iter().filter_map(|it| it.id).collect();
            Ok::<_, Problem>((Admission { name, enrolment, groups: ids }, groups))
        };
        let admission;
        (admission, offer.groups) =
            self.camp.node.command(|node, now| Ok(act(node, now))).await??;
        Ok(admission)
    }

    async fn add(&self, mut groups: Vec<Placing>, card: String) -> Result<Vec<Placing>, Problem> {
        let act = move |node: &mut Node, now| {
            let (person, cards) = (read_card(&card)?.id, [card]);
            for group in &mut groups {
                let Some(id) = group.id else { continue };
                let after = node.admit(now, id, &cards).and_then(|_| node.group(now, id));
                group.is_left = !after.is_ok_and(|it| it.members.iter().any(|it| it.id == person));
            }
            Ok(groups)
        };
        Ok(self.camp.node.command(act).await?)
    }
}

/// What would fail once the phone has come is refused before it is shown a code.
fn check(node: &Node, recruit: &Recruit, enrolled: &[Enrolled]) -> Result<(), Problem> {
    let organisation = node.organisation();
    if organisation.as_ref().is_some_and(|it| it.verified.as_ref().is_none_or(|it| !it.is_officer))
    {
        return Err(Error::NotAnOfficer.into());
    }
    let is_lost = |id| organisation.iter().flat_map(|it| &it.lost).any(|it| it.person == id);
    if recruit.replaces.is_some_and(|it| !is_lost(it)) {
        return Err(Error::NotLost.into());
    }
    let (colleagues, name) = (node.colleagues(), key(&recruit.name));
    let known = colleagues.iter().map(|it| (it.id, &it.name));
    let mut known = known.chain(enrolled.iter().map(|it| (it.id, &it.name)));
    match known.find(|it| !recruit.again && key(it.1) == name && !is_lost(it.0)) {
        Some((id, name)) => Err(conflict(
            "name_taken",
            format!(
                "the device {:.8} is called {name} already. If it is lost, report that first; \
                 for another person choose another name; to go on all the same, give --again",
                id.to_string()
            ),
        )),
        None => Ok(()),
    }
}

fn known(node: &Node, now: Now, kit: Vec<KitGroup>) -> Known {
    Known {
        me: node.id(),
        organisation: node.organisation().map(|it| it.id),
        groups: node.groups().into_iter().filter_map(|id| node.group(now, id).ok()).collect(),
        origins: Origins { kit, foundings: node.foundings() },
    }
}

/// Finds a recruit's groups among the node's. A request is never meant, since anyone can give one any name.
fn place(
    node: &Node,
    now: Now,
    recruit: &Recruit,
    enrolled: &[Enrolled],
    kit: Vec<KitGroup>,
) -> Result<Vec<Placing>, Problem> {
    let known = known(node, now, kit);
    let find = |typed: &String| {
        // The desk may have deleted a group that it founded.
        let counts = |it: &&Enrolled| {
            !recruit.is_from_roster || it.is_from_roster.unwrap_or(recruit.founds.contains(typed))
        };
        let earlier = enrolled.iter().rev().filter(counts).flat_map(|it| &it.groups);
        let earlier = earlier.filter(|it| key(&it.name) == key(typed)).find_map(|it| it.id);
        let shared = known.meant(typed, Clue::HasUser).filter(|_| recruit.shares.contains(typed));
        let first_hand = known.meant(typed, Clue::FoundedBy(&[node.id()]));
        let told = recruit.ids.iter().find(|it| it.name == *typed).map(|it| it.id);
        let id = first_hand.or(earlier).or(told).or(shared);
        let is_new = id.is_none() && recruit.founds.contains(typed) && known.may_found();
        let is_namesake = |it: &api::Group| key(&it.name) == key(typed);
        let is_meant = |it: &&api::Group| match recruit.is_from_roster {
            true => id == Some(it.id),
            false => typed.parse().ok() == Some(it.id) || is_namesake(it),
        };
        let unclear = |what| {
            Err(conflict(
                "ambiguous_group",
                format!("this node is in {what}; rename one, or give its ID with --group"),
            ))
        };
        match Vec::from_iter(known.own().filter(is_meant))[..] {
            [group] => {
                let admins = &group.authority.admins;
                let is_left = !admins.is_empty() && !admins.contains(&node.id());
                let name = if recruit.is_from_roster { typed } else { &group.name };
                Ok(Placing { name: name.clone(), id: Some(group.id), is_left })
            }
            [] if typed.parse::<GroupId>().is_ok() => Err(Error::UnknownGroup.into()),
            [] if is_new && !known.namesakes(typed).is_empty() => {
                unclear(format!("a group called {typed}, which may not be the roster's"))
            }
            [] => Ok(Placing { name: typed.clone(), id, is_left: !is_new }),
            _ => unclear(format!("several groups called {typed}")),
        }
    };
    recruit.groups.iter().map(find).collect()
}

fn conflict(code: &str, advice: impl ToString) -> Problem {
    Problem::new(StatusCode::CONFLICT, code, advice)
}
