//! One poster for all volunteers. Each phone asks with a typed name, and an officer approves it for a row of the roster.
//!
//! The poster holds no secret, and a phone is told only its own code until it is approved. An approval makes the same
//! offer as a single code does, for that phone's key and ticket alone. See `journal/poster.md`.

use std::{collections::BTreeSet, net::IpAddr};

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tidewater_api::Problem;
use tidewater_core::{Node, api, identity::Card, read_card};
use tokio::task::spawn_blocking;
use utoipa::ToSchema;

use super::{
    Gate, Refusal,
    desk::{self, Placing, Recruit},
    matching::Words,
    requests::{Request, code_of},
    seating,
};
use crate::{
    driver::{CallError, unsleeping_now},
    phones::pairings::digest,
    roster::key,
    sealed,
};

/// It is there while the poster is up.
const FILE: &str = "poster";
/// The roster outlasts that, since its file may be far away by the next morning.
const ROSTER: &str = "poster-roster";
/// In the poster's link, in place of a single code's secret.
const CODE: &str = "poster";
/// A ticket has to be too long to guess.
const TICKET_CHARACTERS: std::ops::RangeInclusive<usize> = 16..=64;

/// A poster that is up.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Poster {
    /// Where a phone asks to join. It is no secret.
    pub link: String,
    /// The page that hands out the certificate. A plain desk has none.
    pub trust_link: Option<String>,
    /// That certificate's SHA-256.
    pub fingerprint: Option<String>,
    /// The name of the desk's organisation.
    pub organisation: Option<String>,
    /// The roster.
    pub people: Vec<Recruit>,
    /// Whoever else has been enrolled in the desk's groups, and so may come for a replacement. They have no groups.
    pub others: Vec<Recruit>,
    /// Its groups that this desk can't add to. Whoever is approved gets those once it can.
    pub closed_groups: Vec<String>,
}

/// A phone that waits for an officer.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct WaitingPhone {
    /// Six digits, which that phone alone shows.
    pub code: String,
    /// What was typed on it. Anyone can type any name.
    pub name: String,
    /// The rows of the roster that are like that, the likeliest first.
    pub matches: Vec<Recruit>,
}

/// Whether this is the poster's code, with any directions.
pub(super) fn is_its_code(code: &str) -> bool {
    code.split('.').next() == Some(CODE)
}

impl Gate {
    /// The poster, if it is up and the desk is open.
    pub async fn poster(&self) -> Result<Option<Poster>, Problem> {
        let Some(desk) = self.status().desk.filter(|_| self.check_poster().is_ok()) else {
            return Ok(None);
        };
        let people = self.roster()?;
        let groups = people.iter().flat_map(|it| &it.ids).map(|it| (it.name.clone(), it.id));
        let groups = BTreeSet::from_iter(groups);
        let read = move |node: &Node, now| {
            let open = seating::open_groups(node, now);
            let closed = groups.into_iter().filter(|it| !open.contains(&it.1)).map(|it| it.0);
            Ok((node.organisation().map(|it| it.name), closed.collect()))
        };
        let (organisation, closed_groups) = self.camp.node.read(read).await?;
        Ok(Some(Poster {
            link: format!("{}#enrol={CODE}{}", desk.link, self.directions()),
            trust_link: desk.trust_link,
            fingerprint: desk.fingerprint,
            organisation,
            others: self.others(&people).await?,
            people,
            closed_groups,
        }))
    }

    /// Takes requests from now on, and adds these people to the roster. Each takes the place of any of that name.
    pub async fn put_up_poster(&self, people: Vec<Recruit>) -> Result<(), Problem> {
        self.open_desk_or_refuse()?;
        people.iter().try_for_each(Recruit::check_names)?;
        self.camp.node.read(|node, _| Ok(desk::check_office(node))).await??;
        let mut queue = self.queue.lock().await;
        let all = self.roster()?.into_iter().chain(people);
        // Those two are an officer's answers about one phone.
        let all = all.map(|it| (key(&it.name), Recruit { replaces: None, again: false, ..it }));
        let all = Vec::from_iter(std::collections::BTreeMap::from_iter(all).into_values());
        self.write(ROSTER, |_| &all)?;
        self.write(FILE, |_| true)?;
        queue.requests.waiting(unsleeping_now()).for_each(|it| it.matches = None);
        Ok(())
    }

    /// Takes no more requests. Whoever has been approved can still finish.
    pub async fn take_down_poster(&self) -> Result<(), Problem> {
        let mut queue = self.queue.lock().await;
        if self.path(FILE).exists() {
            let removed = std::fs::remove_file(self.path(FILE))
                .and_then(|()| std::fs::File::open(self.folder.path())?.sync_all());
            removed.map_err(|it| Refusal::Failed(it.into()))?;
        }
        queue.requests = Default::default();
        Ok(())
    }

    /// Those who wait, the earliest first.
    pub async fn applicants(&self) -> Result<Vec<WaitingPhone>, Problem> {
        let mut queue = self.queue.lock().await;
        let mut waiting = Vec::from_iter(queue.requests.waiting(unsleeping_now()));
        let new = Vec::from_iter(waiting.iter_mut().filter(|it| it.matches.is_none()));
        if !new.is_empty() {
            let mut people = self.roster()?;
            people.extend(self.others(&people).await?);
            let typed = Vec::from_iter(new.iter().map(|it| Words::of(&it.name)));
            let find = move || {
                let names = Vec::from_iter(people.iter().map(|it| Words::of(&it.name)));
                // A role may have the call sign by which someone goes.
                let roles = Vec::from_iter(people.iter().map(|it| Words::of(&it.role)));
                let sign = |it: &Recruit| Words::of(it.role.rsplit('·').next().unwrap_or_default());
                let signs = Vec::from_iter(people.iter().map(sign));
                let found = |it: &Words| {
                    let places = it.best_among(&names, &roles, &signs);
                    places.into_iter().map(|at| people[at].clone()).collect()
                };
                Vec::from_iter(typed.iter().map(found))
            };
            let found = spawn_blocking(find).await.map_err(|_| CallError::Stopping)?;
            new.into_iter().zip(found).for_each(|(it, matches)| it.matches = Some(matches));
        }
        let describe = |Request { code, name, matches, .. }| WaitingPhone {
            code,
            name,
            matches: matches.unwrap_or_default(),
        };
        Ok(waiting.into_iter().map(|it| describe(it.clone())).collect())
    }

    /// Enrols the phone that shows this code as this person, and says which groups it gets.
    pub async fn approve(&self, code: &str, recruit: Recruit) -> Result<Vec<Placing>, Problem> {
        let mut queue = self.queue.lock().await;
        let request = queue.requests.waiting(unsleeping_now()).find(|it| it.code == code).cloned();
        let Request { ticket, id, card, .. } = request.ok_or_else(unknown_request)?;
        // A name that its owner has typed at the first screen is nobody's yet.
        let certified = Card::from_text(&card).ok().and_then(|it| it.profile.certificate.clone());
        let enrolled = self.enrolled()?.into_iter().filter(|it| it.id == id).map(|it| it.name);
        let mut names = enrolled.chain(certified.map(|it| it.name.clone()));
        if names.any(|it| key(&it) != key(&recruit.name)) {
            return Err(desk::has_owner());
        }
        let mut offer = self.plan(recruit, ticket, Some(id)).await?;
        self.admit(&mut offer, id, card).await?;
        let groups = offer.groups.clone();
        queue.requests.remove(code);
        queue.hold(offer);
        Ok(groups)
    }

    /// Refuses the request that has this code, or all that wait.
    pub async fn turn_away(&self, code: Option<&str>) -> Result<(), Problem> {
        let requests = &mut self.queue.lock().await.requests;
        if code.is_some_and(|code| requests.waiting(unsleeping_now()).all(|it| it.code != code)) {
            return Err(unknown_request());
        }
        requests.turn_away(code);
        Ok(())
    }

    /// Refuses a phone while no poster is up.
    pub(super) fn check_poster(&self) -> Result<(), Problem> {
        let advice = "this desk takes no requests now; ask the officer";
        let refusal = || Problem::new(StatusCode::FORBIDDEN, "no_poster", advice);
        self.path(FILE).exists().then_some(()).ok_or_else(refusal)
    }

    /// A phone's request. The roster is not read for it, so neither the answer nor its time says who is on that.
    pub(super) fn request(
        &self,
        (ticket, card, name): (&str, Option<String>, Option<String>),
        from: IpAddr,
    ) -> Result<Request, Problem> {
        let Some((card, name)) =
            card.zip(name).filter(|_| TICKET_CHARACTERS.contains(&ticket.len()))
        else {
            let advice = "a request has a card, a name, and a ticket of 16 to 64 random characters";
            return Err(Problem::new(StatusCode::BAD_REQUEST, "bad_body", advice));
        };
        api::check_name(&name)?;
        let (id, ticket) = (read_card(&card)?.id, digest(ticket));
        let code = code_of(&self.identity, id, &ticket);
        Ok(Request { code, ticket, id, card, name, from, matches: None })
    }

    pub(super) fn roster(&self) -> Result<Vec<Recruit>, Refusal> {
        Ok(sealed::load(&self.path(ROSTER), &self.identity, ROSTER)?.unwrap_or_default())
    }
}

fn unknown_request() -> Problem {
    let advice = "no waiting phone shows that code; have them open the app again";
    Problem::new(StatusCode::NOT_FOUND, "unknown_request", advice)
}
