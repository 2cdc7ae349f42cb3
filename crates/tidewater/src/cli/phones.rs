//! `tidewater pair`, `phones` and `unpair`.

use std::{
    io::{self, IsTerminal},
    net::SocketAddr,
    thread,
    time::Duration,
};

use anyhow::{Result, bail};
use data_encoding::BASE64;
use serde_json::json;

use super::output::{Output, lines, short};
use crate::{
    api::node::{Address, Name},
    client::Client,
    driver::unsleeping_now,
    handout,
    phones::{CODE_LIFETIME, Listener, Phone, certificate::fingerprint},
    server::phones::{Paired, PairingLink},
};

/// The TCP port for phones, unless the address has another.
pub const PORT: u16 = 4749;
pub const LOOK_PAUSE: Duration = Duration::from_millis(250);

pub fn pair(name: String, address: Option<SocketAddr>, client: &Client, out: Output) -> Result<()> {
    let before: Paired = client.get("/v1/phones")?;
    let address = match address.or(before.listener.map(|listener| listener.address)) {
        Some(address) => address,
        None => (handout::only_address()?, PORT).into(),
    };
    let listener: Listener = client.put("/v1/phone-listener", Address { address })?;
    let der = BASE64.decode(listener.certificate.as_bytes())?;
    let link = handout::serve(listener.address.ip(), handout::of_certificate(der.clone()))?;
    show_certificate(&link, &fingerprint(&der), out)?;

    let PairingLink { link } = client.post("/v1/phones", Name { name })?;
    show_secret(&link, out)?;

    let until = unsleeping_now() + CODE_LIFETIME;
    while unsleeping_now() < until {
        let Paired { phones, .. } = client.get("/v1/phones")?;
        let is_new = |phone: &Phone| before.phones.iter().all(|old| old.id != phone.id);
        if let Some(phone) = phones.into_iter().find(is_new) {
            return out.show(phone, |phone| {
                let id = short(&phone.id);
                format!("Paired. If your phone does not say so too, run `tidewater unpair {id}`.")
            });
        }
        thread::sleep(LOOK_PAUSE);
    }
    bail!("no phone came, and the code is void now; run `tidewater pair` again")
}

/// The page comes in the clear and could be anyone's, so the advice that matters is given here.
pub fn show_certificate(link: &str, fingerprint: &str, out: Output) -> Result<()> {
    if out.json {
        return out.line(&json!({ "link": link, "fingerprint": fingerprint }).to_string());
    }
    let bytes = Vec::from_iter(fingerprint.split(':'));
    out.line(&format!(
        "1. Scan this with the phone, and install the certificate.\n\n{}\n\n   \
         In the phone's settings, not on that page, its SHA-256 fingerprint must be:\n\n      \
         {}\n      {}\n\n   If it is not, someone is in between. Remove it from the phone.\n",
        handout::code(link),
        bytes[..16].join(":"),
        bytes[16..].join(":"),
    ))?;
    if io::stdin().is_terminal() {
        out.line("Press Enter when it is the same, or if the phone has it already.")?;
        io::stdin().read_line(&mut String::new())?;
    }
    Ok(())
}

pub fn show_secret(link: &str, out: Output) -> Result<()> {
    let words = format!(
        "2. Scan this with the phone. If its browser warns you, do not go on: step 1 has failed.\n   \
         Let nobody else see it. It works once, within {} minutes.\n\n{}\n",
        CODE_LIFETIME.as_secs() / 60,
        handout::code(link)
    );
    out.line(&if out.json { json!({ "link": link }).to_string() } else { words })
}

pub fn list(client: &Client, out: Output) -> Result<()> {
    out.show(client.get("/v1/phones")?, |Paired { listener, phones }| match listener {
        Some(Listener { address, expires_unix_s, .. }) if !phones.is_empty() => format!(
            "{}\nThe app is at https://{address}/, and its certificate lasts until {}.",
            lines(phones, |phone| format!("{}  {}", short(&phone.id), phone.name)),
            date(*expires_unix_s),
        ),
        _ => "No phone is paired; `tidewater pair` pairs one.".to_owned(),
    })
}

pub fn date(unix_s: i64) -> String {
    format!("{:.10}", jiff::Timestamp::from_second(unix_s).unwrap_or_default().to_string())
}

pub fn unpair(wanted: &str, client: &Client, out: Output) -> Result<()> {
    let Paired { mut phones, .. } = client.get("/v1/phones")?;
    phones.retain(|it| it.name == wanted || (!wanted.is_empty() && it.id.starts_with(wanted)));
    let [Phone { id, .. }] = &phones[..] else {
        bail!("{} phones are called {wanted:?}; give an ID from `tidewater phones`", phones.len())
    };
    out.show(client.delete(&format!("/v1/phones/{id}"))?, |Phone { name, .. }| {
        format!("{name} is unpaired, and can neither read nor write from now on.")
    })
}
