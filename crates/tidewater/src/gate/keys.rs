//! The two names that phones trust, and who has the key of each.
//!
//! Whoever can answer as the app's name can replace the code on a phone, and so take its keys. Only desks can.
//! The gate's name serves nothing that a phone would run, so every box has its key.
//!
//! A renewal keeps the app's name, under which phones store everything, and draws a new one for the gate.
//! Boxes answer to both, so a phone that has yet to come to a desk goes on as before.

use std::sync::Arc;

use anyhow::Result;
use data_encoding::{BASE64URL_NOPAD, HEXLOWER};
use rustls::ServerConfig;
use serde::{Deserialize, Serialize};
use time::OffsetDateTime;

use crate::{
    phones::certificate::{self, Certificates},
    random::random_bytes,
};

const PREFIX: &str = "tidewater-gate:";

/// All that a box or a desk needs to serve the phones of one team.
#[derive(Clone, Serialize, Deserialize)]
pub struct Keys {
    pub app_name: String,
    /// The TCP port of both names. It is part of the app's origin, so it never changes.
    pub port: u16,
    /// The gate's names, each with its certificate, the newest first. There is at least one.
    pub gates: Vec<(String, Certificates)>,
    /// Only a desk has this.
    pub app: Option<Certificates>,
}

impl Keys {
    /// For a first desk.
    pub fn new(port: u16, now: OffsetDateTime) -> Result<Keys> {
        Keys { app_name: new_name("app"), port, gates: Vec::new(), app: None }.renewed(now)
    }

    /// With a new authority, which signs twice and is not kept.
    pub fn renewed(mut self, now: OffsetDateTime) -> Result<Keys> {
        let gate_name = new_name("gate");
        let [app, gate] = Certificates::issue_by_name([&self.app_name, &gate_name], now)?;
        self.gates.insert(0, (gate_name, gate));
        Ok(Keys { app: Some(app), ..self })
    }

    /// These, and the names that `held` has and they lack. An old file takes nothing away.
    pub fn joined(mut self, held: Keys) -> Keys {
        for gate in held.gates {
            if self.gates.iter().all(|it| it.0 != gate.0) {
                self.gates.push(gate);
            }
        }
        self.gates.sort_by_key(|it| std::cmp::Reverse(it.1.expires_unix_s));
        let is_newest = |it: &Certificates| it.authority == self.gates[0].1.authority;
        self.app = self.app.into_iter().chain(held.app).find(is_newest);
        self
    }

    /// The names that are answered, with their certificates.
    pub fn names(&self, as_desk: bool) -> impl Iterator<Item = (&str, &Certificates)> {
        let app = self.app.iter().filter(move |_| as_desk).map(|it| (&*self.app_name, it));
        self.gates.iter().map(|(name, it)| (&**name, it)).chain(app)
    }

    pub fn server_config(&self, as_desk: bool) -> Result<Arc<ServerConfig>> {
        certificate::config_by_name(self.names(as_desk))
    }

    pub fn to_text(&self) -> String {
        let json = serde_json::to_vec(self).expect("it has only text and numbers");
        format!("{PREFIX}{}", BASE64URL_NOPAD.encode(&json))
    }

    /// An editor or a mail program may have put a mark before it, and breaks in it.
    pub fn from_text(text: &str) -> Option<Keys> {
        let text = String::from_iter(text.split_once(PREFIX)?.1.split_whitespace());
        let keys: Keys =
            serde_json::from_slice(&BASE64URL_NOPAD.decode(text.as_bytes()).ok()?).ok()?;
        (!keys.gates.is_empty() && keys.server_config(true).is_ok()).then_some(keys)
    }
}

/// Two teams may share a camp's Wi-Fi.
fn new_name(part: &str) -> String {
    format!("tidewater-{}-{part}.local", HEXLOWER.encode(&*random_bytes::<4>()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_box_that_is_given_an_older_file_keeps_the_newer_name_first() {
        let now = OffsetDateTime::now_utc();
        let old = Keys::new(1, now).unwrap();
        let new = old.clone().renewed(now + time::Duration::DAY).unwrap();
        let joined = old.joined(Keys { app: None, ..new.clone() });
        assert!(joined.names(true).map(|it| it.0).eq(new.names(false).map(|it| it.0)));
    }

    #[test]
    fn a_file_is_read_as_an_editor_saves_it_and_not_if_it_is_cut_short() {
        let text = Keys::new(1, OffsetDateTime::now_utc()).unwrap().to_text();
        let (head, tail) = text.split_at(76);
        let saved = Keys::from_text(&format!("\u{feff}{head}\r\n{tail}\r\n"));
        assert_eq!(saved.unwrap().to_text(), text);
        assert!(Keys::from_text(&text[..text.len() - 4]).is_none());
    }
}
