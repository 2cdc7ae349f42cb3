//! Enrolment. Whoever runs the desk says who is next, and shows them a code. Their phone comes with it three times:
//! to show its owner what it is for, with its card to be certified, and with its new card to be added.
//! A phone that has come by the [poster] does the same with its ticket, once an officer has approved it.
//!
//! Each step is safe to repeat. The desk never has a phone's secret key. It founds no group, and goes by the
//! IDs that a kit has given to a roster's.

use std::{collections::VecDeque, net::IpAddr, time::Instant};

use axum::http::StatusCode;
use data_encoding::{BASE64, BASE64URL_NOPAD};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tidewater_api::{Problem, admission::Admission};
use tidewater_core::{
    GroupId, Node, Now, PersonId,
    api::{self, Error},
    read_card,
};
use utoipa::ToSchema;

use super::{
    Gate, OpenDesk,
    devices::Namesake,
    poster,
    requests::Requests,
    seating::{open_groups, own_groups, seat},
};
use crate::{
    driver::unsleeping_now,
    interfaces::all_links,
    kit::RosterGroup,
    phones::{
        CODE_LIFETIME,
        pairings::{digest, secret},
    },
    provision::lists::{Join, PhoneSeat},
    roster::{key, some_of},
};

const FILE: &str = "desk";
/// The codes that are good at one time: a queue of people, each of whom takes some minutes.
const MOST_OFFERS: usize = 64;
/// How much of a certificate's digest a code has, and how many addresses. More would make it harder to scan.
const PIN_BYTES: usize = 16;
const MOST_DIRECTIONS: usize = 4;

/// Someone to enrol.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Recruit {
    /// Their name.
    pub name: String,
    /// What they do. Only an organisation shows it.
    #[serde(default)]
    pub role: String,
    /// Their groups among the desk's own, each by its name or its ID.
    #[serde(default)]
    pub groups: Vec<String>,
    /// Their groups by a kit's list, in which the desk need not be.
    #[serde(default)]
    pub ids: Vec<RosterGroup>,
    /// Those of `ids` of which they are to be an admin.
    #[serde(default)]
    pub admin_of: Vec<GroupId>,
    /// Their groups of which the list has only a name. With any, they can be enrolled only as a replacement.
    #[serde(default)]
    pub without_id: Vec<String>,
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
    /// Its ID. Only a replacement's, or that of an enrolment by an earlier release, may lack that.
    pub id: Option<GroupId>,
    /// Whether the desk can't add to it, so that a member has to.
    pub is_left: bool,
    /// Whether the roster marks them as one of its admins.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_admin: bool,
}

/// A code for one phone.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Offered {
    /// What the enrolment will be listed with.
    pub offer: String,
    /// It works for one phone, within ten minutes. Whoever uses it gets this name and these groups.
    pub link: String,
    /// For how many seconds it works.
    pub life_s: u64,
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
    /// Whether it came by the poster. The desk then gives it the seats that are left, once it can.
    #[serde(default)]
    pub is_by_poster: bool,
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
    /// With the poster's code: a secret that the phone has drawn, and the name that its owner has typed.
    ticket: Option<String>,
    name: Option<String>,
}

/// What it is told.
#[derive(Serialize)]
#[serde(untagged)]
pub(super) enum Answer {
    /// Whose poster this is.
    Poster {
        organisation: Option<String>,
    },
    /// What to show the officer.
    Waiting {
        short_code: String,
    },
    Welcome(Welcome),
}

/// What it gets.
#[derive(Serialize)]
pub(super) struct Welcome {
    name: String,
    organisation: Option<String>,
    groups: Vec<Placing>,
    /// Whether those wait for a member's confirmation.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_replacement: bool,
    /// Once it has shown a card.
    admission: Option<Admission>,
}

/// Who is at the desk. Its lock is held for each step, and for each change to the desk's files.
#[derive(Default)]
pub(super) struct Queue {
    offers: VecDeque<Offer>,
    pub requests: Requests,
}

pub(super) struct Offer {
    digest: String,
    until: Instant,
    recruit: Recruit,
    pub groups: Vec<Placing>,
    is_by_poster: bool,
    /// The one phone that has used it.
    taken: Option<(PersonId, Admission)>,
}

impl Queue {
    pub fn hold(&mut self, offer: Offer) {
        // An earlier code for them may have been seen by someone else.
        self.offers.retain(|it| key(&it.recruit.name) != key(&offer.recruit.name));
        self.offers.push_front(offer);
        self.offers.truncate(MOST_OFFERS);
    }
}

impl Recruit {
    /// The people on a kit's list, in its order.
    pub(crate) fn all_in(rows: &[PhoneSeat]) -> Vec<Recruit> {
        let mut all = Vec::<Recruit>::new();
        for PhoneSeat { name, role, group, group_id, is_admin } in rows {
            let at = all.iter().rposition(|it| it.name == *name).unwrap_or_else(|| {
                all.push(Recruit { name: name.clone(), role: role.clone(), ..Recruit::default() });
                all.len() - 1
            });
            all[at].admin_of.extend(group_id.filter(|_| *is_admin));
            match *group_id {
                _ if group.is_empty() => {}
                Some(id) => all[at].ids.push(RosterGroup { name: group.clone(), id }),
                None => all[at].without_id.push(group.clone()),
            }
        }
        all
    }

    pub(super) fn check_names(&self) -> Result<(), Error> {
        api::check_name(&self.name)?;
        let role = Some(&self.role).filter(|it| !it.is_empty());
        let names = self.groups.iter().chain(self.ids.iter().map(|it| &it.name));
        names.chain(&self.without_id).chain(role).try_for_each(|it| api::check_name(it))
    }

    /// Refuses them if their list lacks an ID.
    pub(crate) fn check_ids(&self) -> Result<(), Problem> {
        if self.without_id.is_empty() {
            return Ok(());
        }
        let advice = format!(
            "this desk's folder was not made from that roster, and it has no ID for {}. Give the roster to \
             `tidewater provision`, with any --group-id that it asks for, and the desk the new kit's phones.csv",
            some_of(&self.without_id)
        );
        Err(Problem::new(StatusCode::BAD_REQUEST, "bad_roster", advice))
    }
}

impl Gate {
    /// Those whom this desk has enrolled, the latest last.
    pub fn enrolled(&self) -> Result<Vec<Enrolled>, Problem> {
        let read = crate::sealed::load(&self.path(FILE), &self.identity, FILE);
        Ok(read.map_err(super::Refusal::Failed)?.unwrap_or_default())
    }

    pub(super) fn keep_enrolled(&self, all: &[Enrolled]) -> Result<(), Problem> {
        Ok(self.write(FILE, |_| all)?)
    }

    /// The seats that it has left to members of those groups, for the phones that may still have one.
    pub(crate) async fn joins(&self) -> Result<Vec<Join>, Problem> {
        let (mut phones, mut joins) = (self.enrolled()?, Vec::new());
        let phones = self.camp.node.read(move |node, _| {
            phones.retain(|it| it.is_done && node.may_seat(it.id).is_ok());
            Ok(phones)
        });
        for Enrolled { name, card, groups, .. } in &phones.await? {
            joins.extend(groups.iter().filter(|it| it.is_left).map(|group| Join {
                group: group.name.clone(),
                group_id: group.id,
                name: name.clone(),
                card: card.clone(),
                is_admin: group.is_admin,
                ..Join::default()
            }));
        }
        Ok(joins)
    }

    /// Refuses a list on which everyone lacks an ID, unless a lost device has yet to be replaced.
    pub(crate) async fn check_list(&self, people: &[Recruit]) -> Result<(), Problem> {
        let organisation = self.camp.node.read(|node, _| Ok(node.organisation())).await?;
        let mut lost = organisation.into_iter().flat_map(|it| it.lost);
        let may_replace = lost.any(|it| it.replacements.is_empty());
        if may_replace || people.iter().any(|it| it.without_id.is_empty()) {
            return Ok(());
        }
        people.iter().try_for_each(Recruit::check_ids)
    }

    /// Makes the code for one person's phone.
    pub async fn offer(&self, recruit: Recruit) -> Result<Offered, Problem> {
        let (desk, code) = (self.open_desk_or_refuse()?, secret() + &self.directions());
        let offer = self.plan(recruit, digest(&code), None).await?;
        let groups = offer.groups.clone();
        self.queue.lock().await.hold(offer);
        let (link, life_s) = (format!("{}#enrol={code}", desk.link), CODE_LIFETIME.as_secs());
        Ok(Offered { offer: digest(&code), link, life_s, groups })
    }

    pub(super) fn open_desk_or_refuse(&self) -> Result<OpenDesk, Problem> {
        let closed = || conflict("desk_closed", "the desk is closed; use `tidewater desk open`");
        self.status().desk.ok_or_else(closed)
    }

    /// The offer for whoever has the secret with this digest. The key of a phone that has `applied` is known already.
    pub(super) async fn plan(
        &self,
        recruit: Recruit,
        digest: String,
        applied: Option<PersonId>,
    ) -> Result<Offer, Problem> {
        self.open_desk_or_refuse()?;
        recruit.check_names()?;
        let (mut namesakes, asked) = (self.namesakes(recruit.name.clone()).await?, recruit.clone());
        // It asks again if the desk has restarted before it could finish.
        namesakes.retain(|it| Some(it.id) != applied);
        let plan = move |node: &Node, now| {
            Ok(check(node, &asked, &namesakes).and_then(|()| place(node, now, &asked)))
        };
        let groups = self.camp.node.read(plan).await??;
        let (until, is_by_poster) = (unsleeping_now() + CODE_LIFETIME, applied.is_some());
        Ok(Offer { digest, until, recruit, groups, is_by_poster, taken: None })
    }

    /// The end of a code, for an app that has no certificate of ours and may not find our name: a dot, and in base 64
    /// the start of the SHA-256 of the desk's certificate, followed by its IPv4 addresses. A plain desk has none.
    pub(super) fn directions(&self) -> String {
        let saved = self.saved();
        let Some((saved, app)) =
            saved.as_ref().and_then(|it| Some((it, it.keys.as_ref()?.app.as_ref()?)))
        else {
            return String::new();
        };
        let leaf = Sha256::digest(BASE64.decode(app.leaf.as_bytes()).unwrap_or_default());
        let ips = match saved.address.ip() {
            ip if ip.is_unspecified() => Vec::from_iter(all_links().iter().map(|it| it.ip)),
            ip => vec![ip],
        };
        let ips = ips.into_iter().filter_map(|ip| match ip {
            IpAddr::V4(ip) => Some(ip.octets()),
            IpAddr::V6(_) => None,
        });
        let ips = Vec::from_iter(ips.take(MOST_DIRECTIONS).flatten());
        format!(".{}", BASE64URL_NOPAD.encode(&[&leaf[..PIN_BYTES], &ips].concat()))
    }

    pub(super) async fn on_application(
        &self,
        Application { code, card, is_admitted, ticket, name }: Application,
        from: IpAddr,
    ) -> Result<Answer, Problem> {
        let is_by_poster = poster::is_its_code(&code);
        let Some(secret) = (if is_by_poster { ticket } else { Some(code) }) else {
            self.check_poster()?;
            return Ok(Answer::Poster { organisation: self.organisation().await? });
        };
        let (mut queue, code, now) = (self.queue.lock().await, digest(&secret), unsleeping_now());
        let Queue { offers, requests } = &mut *queue;
        let Some(offer) = offers.iter_mut().find(|it| it.digest == code && now < it.until) else {
            if is_by_poster {
                self.check_poster()?;
                let request = self.request((&secret, card, name), from)?;
                let short_code = request.code.clone();
                requests.ask(now, request)?;
                return Ok(Answer::Waiting { short_code });
            }
            let advice = "this code is too old, or is another desk's; ask the desk for a new one";
            return Err(Problem::new(StatusCode::FORBIDDEN, "bad_desk_code", advice));
        };
        let mut admission = None;
        if let Some(card) = card {
            let (api::Contact { id, name, .. }, is_done) = (read_card(&card)?, is_admitted);
            // One key would have two people's groups. A card that has no name yet has the start of its ID.
            if name != format!("{id:?}")
                && key(&name) != key(&offer.recruit.name)
                && offer.taken.is_none()
            {
                return Err(has_owner());
            }
            if offer.taken.is_none() {
                self.admit(offer, id, card.clone()).await?;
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
            let is_by_poster = offer.is_by_poster;
            all.push(Enrolled { offer: code, id, name, card, groups, is_done, is_by_poster });
            self.keep_enrolled(&all)?;
            if all.iter().any(|it| it.owed() > 0) {
                self.is_owing.notify_one();
            }
        }
        let (name, groups) = (offer.recruit.name.clone(), offer.groups.clone());
        let is_replacement = offer.recruit.replaces.is_some();
        let organisation = self.organisation().await?;
        Ok(Answer::Welcome(Welcome { name, organisation, groups, is_replacement, admission }))
    }

    async fn organisation(&self) -> Result<Option<String>, Problem> {
        Ok(self.camp.node.read(|node, _| Ok(node.organisation().map(|it| it.name))).await?)
    }

    /// Certifies a card, and keeps the offer for its key.
    pub(super) async fn admit(
        &self,
        offer: &mut Offer,
        id: PersonId,
        card: String,
    ) -> Result<(), Problem> {
        let Recruit { name, role, replaces, .. } = offer.recruit.clone();
        let groups = offer.groups.iter().filter_map(|it| it.id).collect();
        let act = move |node: &mut Node, now| {
            node.may_seat(id)?;
            let enrolment =
                node.organisation().map(|_| node.certify(now, &card, (&name, &role), replaces));
            Ok(Admission { name, enrolment: enrolment.transpose()?, groups })
        };
        offer.taken = Some((id, self.camp.node.command(act).await?));
        Ok(())
    }

    async fn add(&self, mut groups: Vec<Placing>, card: String) -> Result<Vec<Placing>, Problem> {
        let act = move |node: &mut Node, now| seat(node, now, &card, &mut groups).map(|()| groups);
        Ok(self.camp.node.command(act).await?)
    }
}

/// In an organisation, only an officer enrols.
pub(super) fn check_office(node: &Node) -> Result<(), Error> {
    let may = node.organisation().is_none_or(|it| it.verified.is_some_and(|it| it.is_officer));
    may.then_some(()).ok_or(Error::NotAnOfficer)
}

/// What would fail once the phone has come is refused before it is shown a code.
fn check(node: &Node, recruit: &Recruit, namesakes: &[Namesake]) -> Result<(), Problem> {
    check_office(node)?;
    let organisation = node.organisation();
    let is_lost = |id| organisation.iter().flat_map(|it| &it.lost).any(|it| it.person == id);
    if recruit.replaces.is_some_and(|it| !is_lost(it)) {
        return Err(Error::NotLost.into());
    }
    match namesakes.first().filter(|_| !recruit.again) {
        Some(Namesake { id, name, is_revoked: false }) => Err(conflict(
            "name_taken",
            format!(
                "the device {:.8} is called {name} already. If it is lost, report that first; \
                 for another person choose another name",
                id.to_string()
            ),
        )),
        Some(Namesake { id, name, .. }) if recruit.replaces.is_none() => Err(conflict(
            "may_replace",
            format!(
                "the device {:.8} of {name} is lost. As its replacement, this phone gets its groups and their history",
                id.to_string()
            ),
        )),
        // Members confirm a replacement into the lost device's groups, so it needs no list.
        _ if recruit.replaces.is_some() => Ok(()),
        _ => recruit.check_ids(),
    }
}

/// Says which of a recruit's groups the desk can add to.
fn place(node: &Node, now: Now, recruit: &Recruit) -> Result<Vec<Placing>, Problem> {
    let (own, open) = (own_groups(node, now), open_groups(node, now));
    let placing = |name: &String, id| Placing {
        name: name.clone(),
        id: Some(id),
        is_left: !open.contains(&id),
        is_admin: recruit.admin_of.contains(&id),
    };
    let find = |typed: &String| {
        let is_meant =
            |it: &&api::Group| typed.parse().ok() == Some(it.id) || key(&it.name) == key(typed);
        match Vec::from_iter(own.iter().filter(is_meant))[..] {
            [group] => Ok(placing(&group.name, group.id)),
            [] => Err(Error::UnknownGroup.into()),
            _ => Err(conflict(
                "ambiguous_group",
                format!(
                    "this node is in several groups called {typed}; rename one, or give its ID"
                ),
            )),
        }
    };
    let listed = recruit.ids.iter().map(|it| Ok(placing(&it.name, it.id)));
    let left = |name: &String| {
        Ok(Placing { name: name.clone(), id: None, is_left: true, is_admin: false })
    };
    listed
        .chain(recruit.without_id.iter().map(left))
        .chain(recruit.groups.iter().map(find))
        .collect()
}

pub(super) fn has_owner() -> Problem {
    let advice = "this phone has another name already, and may be in that person's groups";
    conflict("phone_has_owner", advice)
}

fn conflict(code: &str, advice: impl ToString) -> Problem {
    Problem::new(StatusCode::CONFLICT, code, advice)
}
