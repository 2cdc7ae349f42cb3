//! Which phones are paired, and the one code that can pair another.

use std::time::{Duration, Instant};

use data_encoding::{BASE64URL_NOPAD, HEXLOWER};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::random::random_bytes;

/// Long enough to put the app on a home screen first, and short enough that a code which was left
/// on a screen is soon worth nothing.
pub const CODE_LIFETIME: Duration = Duration::from_mins(10);

/// A paired phone.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Phone {
    /// The SHA-256 of its token, in hex. The token itself is only on the phone.
    pub id: String,
    /// What its owner called it.
    pub name: String,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Pairings {
    pub phones: Vec<Phone>,
    #[serde(skip)]
    offer: Option<Offer>,
}

#[derive(Clone)]
struct Offer {
    code_digest: String,
    name: String,
    until: Instant,
}

impl Pairings {
    /// Makes a code for a phone of this name. Any earlier code is void.
    pub fn offer(&mut self, name: String, now: Instant) -> String {
        let code = secret();
        self.offer = Some(Offer { code_digest: digest(&code), name, until: now + CODE_LIFETIME });
        code
    }

    /// Trades the code for a token, once.
    pub fn redeem(&mut self, code: &str, now: Instant) -> Option<String> {
        let offer = self.offer.take_if(|it| it.code_digest == digest(code) && now < it.until)?;
        let token = secret();
        self.phones.push(Phone { id: digest(&token), name: offer.name });
        Some(token)
    }

    pub fn admits(&self, token: &str) -> bool {
        let id = digest(token);
        self.phones.iter().any(|phone| phone.id == id)
    }

    /// Whoever has taken a phone may have seen the code too, so that goes with it.
    pub fn unpair(&mut self, id: &str) -> Option<Phone> {
        let index = self.phones.iter().position(|phone| phone.id == id)?;
        self.offer = None;
        Some(self.phones.remove(index))
    }
}

pub fn secret() -> String {
    BASE64URL_NOPAD.encode(&*random_bytes::<24>())
}

/// Only digests are compared, so the time that a comparison takes says nothing of a secret.
pub fn digest(secret: &str) -> String {
    HEXLOWER.encode(&Sha256::digest(secret))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_code_pairs_one_phone_and_is_no_token() {
        let (mut pairings, now) = (Pairings::default(), Instant::now());
        let code = pairings.offer("Ana".into(), now);
        assert_eq!(pairings.redeem("a guess", now), None);
        let token = pairings.redeem(&code, now).unwrap();
        assert_eq!(pairings.redeem(&code, now), None);
        assert!(pairings.admits(&token));
        assert!(!pairings.admits(&code) && !pairings.admits(&pairings.phones[0].id));
    }

    #[test]
    fn a_code_dies_of_age_of_a_newer_code_and_of_an_unpairing() {
        let (mut pairings, now) = (Pairings::default(), Instant::now());
        let [older, newer] = ["Ana", "Ben"].map(|name| pairings.offer(name.into(), now));
        assert_eq!(pairings.redeem(&older, now), None);
        assert_eq!(pairings.redeem(&newer, now + CODE_LIFETIME), None);

        let token = pairings.redeem(&newer, now).unwrap();
        let left_on_screen = pairings.offer("Cy".into(), now);
        pairings.unpair(&digest(&token)).unwrap();
        assert!(!pairings.admits(&token));
        assert_eq!(pairings.redeem(&left_on_screen, now), None);
    }
}
