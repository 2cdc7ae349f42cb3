//! The phones that have come by the poster, and wait for an officer. Anyone on the Wi-Fi can add one, so it has bounds.
//!
//! Nothing here is on the disk. A phone repeats its whole request while it waits, and so gets it back after a restart.

use std::{collections::HashMap, net::IpAddr, time::Instant};

use axum::http::StatusCode;
use tidewater_api::Problem;
use tidewater_core::{Identity, PersonId};

use super::{MOST_GUESTS, MOST_GUESTS_EACH, desk::Recruit};
use crate::phones::CODE_LIFETIME;

/// One phone's request.
#[derive(Clone)]
pub struct Request {
    /// What both screens show. No two requests have the same.
    pub code: String,
    /// The digest of a secret that the phone has drawn. A card is public, so this shows who may collect the answer.
    pub ticket: String,
    pub id: PersonId,
    pub card: String,
    /// As its owner has typed it.
    pub name: String,
    pub from: IpAddr,
    /// The roster's likeliest rows, once an officer has looked.
    pub matches: Option<Vec<Recruit>>,
}

/// Why a phone is not waiting.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum NotWaiting {
    #[error(
        "too many phones are waiting at this desk; tell the officer, and try again in some minutes"
    )]
    Full,
    #[error(
        "too many requests have come from this address; tell the officer, and try again in ten minutes"
    )]
    FullFromThere,
    #[error("another request has this one's code; ask again, with a new ticket")]
    CodeTaken,
    #[error("the officer has turned this request away; talk to them")]
    TurnedAway,
}

/// The oldest first.
#[derive(Default)]
pub struct Requests(Vec<Held>);

struct Held {
    request: Request,
    until: Instant,
    /// It still counts against its address, or each refusal would make room for the next of a flood.
    is_turned_away: bool,
}

/// Six digits for a key and its ticket. Only this desk can work them out, so nobody can search for a key that
/// gives another phone's, except by requests, which are bounded.
pub fn code_of(desk: &Identity, id: PersonId, ticket: &str) -> String {
    use hmac::{Hmac, KeyInit, Mac};
    let mac = Hmac::<sha2::Sha256>::new_from_slice(&*desk.derive_key("codes of requests"));
    let mac = mac.expect("it takes a key of any length").chain_update(id.0).chain_update(ticket);
    let start = *mac.finalize().into_bytes().first_chunk().expect("it has 32 bytes");
    format!("{:06}", u64::from_le_bytes(start) % 1_000_000)
}

impl Requests {
    /// Takes a request, or renews it.
    pub fn ask(&mut self, now: Instant, request: Request) -> Result<(), NotWaiting> {
        self.0.retain(|it| now < it.until);
        let until = now + CODE_LIFETIME;
        let is_same = |it: &Request| (it.id, &it.ticket) == (request.id, &request.ticket);
        if let Some(held) = self.0.iter_mut().find(|it| is_same(&it.request)) {
            if held.is_turned_away {
                return Err(NotWaiting::TurnedAway);
            }
            let matches = held.request.matches.take().filter(|_| held.request.name == request.name);
            // It stays its first address's, or one address could gather any number.
            (held.request, held.until) =
                (Request { matches, from: held.request.from, ..request }, until);
            return Ok(());
        }
        let share = self.0.iter().filter(|it| it.request.from == request.from).count();
        if share >= MOST_GUESTS_EACH {
            return Err(NotWaiting::FullFromThere);
        }
        let is_full = self.0.len() >= MOST_GUESTS;
        let gives_way =
            is_full.then(|| self.gives_way(share).ok_or(NotWaiting::Full)).transpose()?;
        // Only now, so that a try which is refused anyway tells nothing of the others' codes.
        if self.0.iter().any(|it| it.request.code == request.code) {
            return Err(NotWaiting::CodeTaken);
        }
        gives_way.map(|at| self.0.remove(at));
        self.0.push(Held { request, until, is_turned_away: false });
        debug_assert!(self.0.len() <= MOST_GUESTS, "requests have a bound");
        Ok(())
    }

    /// The one that makes room for an address that has `share`: one that was turned away, or else the latest
    /// of the address with the most, if that makes them more even. So a phone that is alone at its address stays.
    fn gives_way(&self, share: usize) -> Option<usize> {
        let mut shares = HashMap::<_, usize>::new();
        self.0.iter().for_each(|it| *shares.entry(it.request.from).or_default() += 1);
        let greediest = self.0.iter().enumerate().map(|(at, it)| (shares[&it.request.from], at));
        let greediest = greediest.max().filter(|it| it.0 > share + 1).map(|it| it.1);
        self.0.iter().position(|it| it.is_turned_away).or(greediest)
    }

    /// Those that an officer has yet to answer.
    pub fn waiting(&mut self, now: Instant) -> impl Iterator<Item = &mut Request> {
        let waits = move |it: &&mut Held| now < it.until && !it.is_turned_away;
        self.0.iter_mut().filter(waits).map(|it| &mut it.request)
    }

    /// Refuses the one that has this code, or all.
    pub fn turn_away(&mut self, code: Option<&str>) {
        let meant = self.0.iter_mut().filter(|it| code.is_none_or(|code| it.request.code == code));
        meant.for_each(|it| it.is_turned_away = true);
    }

    /// Forgets one that has been approved.
    pub fn remove(&mut self, code: &str) {
        self.0.retain(|it| it.request.code != code);
    }
}

impl From<NotWaiting> for Problem {
    fn from(why: NotWaiting) -> Problem {
        let (status, code) = match why {
            NotWaiting::Full | NotWaiting::FullFromThere => {
                (StatusCode::TOO_MANY_REQUESTS, "too_many_requests")
            }
            NotWaiting::CodeTaken => (StatusCode::CONFLICT, "ticket_taken"),
            NotWaiting::TurnedAway => (StatusCode::FORBIDDEN, "turned_away"),
        };
        Problem::new(status, code, why)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn request(number: usize, address: usize) -> Request {
        Request {
            code: format!("{number:06}"),
            ticket: number.to_string(),
            id: PersonId([0; 32]),
            card: String::new(),
            name: "Ana".into(),
            from: std::net::Ipv4Addr::from_bits(address as u32).into(),
            matches: None,
        }
    }

    #[test]
    fn a_few_addresses_that_fill_the_list_keep_out_no_phone() {
        let (mut requests, now) = (Requests::default(), Instant::now());
        let crowd = |number| request(number, number % MOST_GUESTS / MOST_GUESTS_EACH);
        (0..MOST_GUESTS).for_each(|it| requests.ask(now, crowd(it)).unwrap());
        assert_eq!(requests.ask(now, crowd(MOST_GUESTS)), Err(NotWaiting::FullFromThere));

        let phones = (MOST_GUESTS / MOST_GUESTS_EACH..MOST_GUESTS).map(|it| request(9000 + it, it));
        phones.clone().for_each(|it| requests.ask(now, it).unwrap());
        for number in MOST_GUESTS..2 * MOST_GUESTS {
            assert_eq!(requests.ask(now, crowd(number)), Err(NotWaiting::Full));
        }
        let waiting = Vec::from_iter(requests.waiting(now).map(|it| it.code.clone()));
        assert!(
            waiting.len() == MOST_GUESTS && phones.into_iter().all(|it| waiting.contains(&it.code))
        );

        requests.turn_away(None);
        assert_eq!(requests.ask(now, request(7777, 7777)), Ok(()));
        assert_eq!(requests.waiting(now).count(), 1);
    }

    #[test]
    fn a_request_lasts_while_its_phone_asks_and_no_other_gets_its_code() {
        let (mut requests, start) = (Requests::default(), Instant::now());
        [0, 1].into_iter().for_each(|it| requests.ask(start, request(it, it)).unwrap());
        requests.ask(start + CODE_LIFETIME / 2, request(0, 5)).unwrap();
        let (later, twin) =
            (start + CODE_LIFETIME, Request { id: PersonId([1; 32]), ..request(0, 9) });
        assert_eq!(requests.ask(later, twin), Err(NotWaiting::CodeTaken));
        assert!(requests.waiting(later).map(|it| it.id.0[0]).eq([0]));
    }

    #[test]
    fn a_code_depends_on_the_key_the_ticket_and_the_desk() {
        let code = |desk, key, ticket| {
            code_of(&Identity::from_secret(&[desk; 32]), PersonId([key; 32]), ticket)
        };
        assert_eq!(code(0, 0, "a"), code(0, 0, "a"));
        assert!(![code(1, 0, "a"), code(0, 1, "a"), code(0, 0, "b")].contains(&code(0, 0, "a")));
    }
}
