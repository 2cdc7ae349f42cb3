//! `tidewater charter`: an organisation's own key, which lives in a folder that is kept offline.
//!
//! The folder holds the key, locked with a passphrase; the organisation's name; and a register of
//! everyone whom the key has enrolled, so that a later kit can name them as colleagues. It also
//! lists the devices that the key has revoked.

use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    time::{SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewater_core::{
    PersonId,
    api::{check_name, check_title},
    identity::Card,
    organisation::notice::{Enrolment, Notice, Order, Signatory, kit_colleagues},
};

use super::{
    args::{CharterArgs, CharterCommand},
    lookup,
    output::Output,
    register::{Entry, Register},
};
use crate::{
    folder::{create_private_dir, write_private},
    identity::{Passphrase, Secret},
};

/// The cards that fit in one request to a node.
const MOST_AS_TEXT: usize = 1000;

/// An organisation's folder, unlocked.
pub struct Charter {
    folder: PathBuf,
    pub signatory: Signatory,
    pub register: Register,
}

impl Charter {
    pub fn open(folder: &Path, passphrase: Passphrase) -> Result<Charter> {
        let name = fs::read_to_string(folder.join("name")).with_context(|| {
            format!("{} holds no organisation; make one with `tidewater charter`", folder.display())
        })?;
        let key = Secret::load(&folder.join("key"), passphrase)?.identity();
        Ok(Charter {
            folder: folder.to_owned(),
            signatory: Signatory::organisation(key, name.trim()),
            register: Register::read(folder)?,
        })
    }

    pub fn is_in(folder: &Path) -> bool {
        folder.join("key").exists()
    }

    /// The ID of each device that the key has revoked, one a line.
    fn revoked(&self) -> Result<String> {
        match fs::read_to_string(self.folder.join("revoked")) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(String::new()),
            read => read.context("can't read which devices the key has revoked"),
        }
    }

    fn person(&self, typed: &str) -> Result<PersonId> {
        let known = self.register.people.iter().map(|entry| (entry.id, entry.name.as_str()));
        typed.parse().or_else(|_| lookup::the_one(typed, known, "person", "register.csv"))
    }
}

/// The enrolment of the person at this place in the register. An officer may have to revoke
/// anyone, so theirs names everyone, unless that is too many for text and it is not for a kit.
pub fn enrolment(
    signatory: &Signatory,
    people: &[Entry],
    place: usize,
    cards: &[Card],
    is_for_a_kit: bool,
) -> Result<String> {
    let Entry { name, role, is_officer, id, .. } = &people[place];
    let colleagues = match *is_officer && (is_for_a_kit || cards.len() <= MOST_AS_TEXT) {
        true => cards.iter().filter(|card| card.profile.person != *id).cloned().collect(),
        false => kit_colleagues(place, cards.len()).map(|it| cards[it].clone()).collect(),
    };
    let certificate = signatory.certify(*id, (name, role), *is_officer)?;
    Ok(Enrolment { certificate, colleagues }.to_text())
}

/// The card of everyone in the register.
pub fn cards(people: &[Entry]) -> Result<Vec<Card>> {
    let read = |entry: &Entry| {
        Card::from_text(&entry.card).with_context(|| format!("{}, in register.csv", entry.name))
    };
    people.iter().map(read).collect()
}

pub fn run(
    CharterArgs { folder, passphrase_file, command }: CharterArgs,
    out: Output,
) -> Result<()> {
    let passphrase = Passphrase(passphrase_file.as_deref());
    match command {
        CharterCommand::Create { name } => create(&folder, name.trim(), passphrase, out),
        CharterCommand::Certify { card, name, role, officer: is_officer } => {
            check_title(&name, &role)?;
            let mut charter = Charter::open(&folder, passphrase)?;
            let card: String = card.split_whitespace().collect();
            let profile = Card::from_text(&card)?.profile;
            charter.signatory.may_enrol(&profile)?;
            let id = profile.person;
            let people = &mut charter.register.people;
            let earlier = people.extract_if(.., |entry| entry.id == id).last();
            let groups = earlier.map(|entry| entry.groups).unwrap_or_default();
            people.push(Entry { name, role, is_officer, groups, id, card });
            let enrolment =
                enrolment(&charter.signatory, people, people.len() - 1, &cards(people)?, false)?;
            charter.register.save(&folder)?;
            out.show(json!({ "enrolment": enrolment }), |_| enrolment.clone())
        }
        CharterCommand::Revoke { person, since: age_s, rule, uphold } => {
            let charter = Charter::open(&folder, passphrase)?;
            let lost = charter.person(&person)?;
            let upheld: Vec<_> =
                uphold.iter().map(|it| fingerprint(it, lost)).collect::<Result<_>>()?;
            let at_unix_s = unix_s()?;
            let order = Order::Revoke { at_unix_s, age_s, upheld: rule.then_some(upheld) };
            let (is_by_name, revoked) = (person.parse::<PersonId>().is_err(), charter.revoked()?);
            let is_again = revoked.lines().any(|it| it == lost.to_string());
            ensure!(
                !(is_by_name && is_again),
                "this key has revoked the device {lost} already. To revoke one that has replaced \
                 it, give that one's ID, which `tidewater org show` has. To revoke the same one \
                 again, give its whole ID"
            );
            if !rule && charter.register.people.iter().any(|it| it.id == lost && it.is_officer) {
                eprintln!(
                    "That is an officer's device. Without --rule it can still revoke others."
                );
            }
            if is_by_name {
                eprintln!(
                    "This revokes the device {lost}. The register knows of none that an officer has \
                     replaced it with: for such a one, give its ID, which `tidewater org show` has."
                );
            }
            let notice = charter.signatory.announce(lost, order)?.to_text();
            // A folder that can't be written to must not hold up a revocation.
            if !is_again
                && let Err(error) =
                    write_private(&folder.join("revoked"), format!("{revoked}{lost}\n").as_bytes())
            {
                eprintln!("The folder will not remember this revocation: {error:#}");
            }
            out.show(json!({ "notice": notice }), |_| notice.clone())
        }
        CharterCommand::Renew { officer } => {
            let charter = Charter::open(&folder, passphrase)?;
            let order = Order::Renew { at_unix_s: unix_s()? };
            let notice = charter.signatory.announce(charter.person(&officer)?, order)?.to_text();
            out.show(json!({ "notice": notice }), |_| notice.clone())
        }
    }
}

/// What upholds one of an officer's revocations. A person would not do: they may have lost several
/// devices, and the thief can revoke any of those again, with an earlier date.
fn fingerprint(typed: &str, officer: PersonId) -> Result<PersonId> {
    let notice = Notice::from_text(typed).ok().context(
        "--uphold takes a revocation itself, not a person: copy it whole from what `tidewater org \
         revocations` prints on any node",
    )?;
    ensure!(
        notice.signer == officer && notice.revokes(notice.lost),
        "the notice about {} is no revocation by that officer",
        notice.lost
    );
    Ok(notice.fingerprint())
}

fn unix_s() -> Result<u64> {
    Ok(SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs())
}

fn create(folder: &Path, name: &str, passphrase: Passphrase, out: Output) -> Result<()> {
    check_name(name)?;
    let is_new = folder.read_dir().map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_new, "{} is not empty, and is left as it is; name a new folder", folder.display());
    let (secret, passphrase) = (Secret::generate(), passphrase.choose()?);
    create_private_dir(folder).with_context(|| format!("can't create {}", folder.display()))?;
    secret.save(&folder.join("key"), Some(&passphrase))?;
    write_private(&folder.join("register.csv"), b"")?;
    write_private(&folder.join("name"), name.as_bytes())?;
    let id = secret.identity().id();
    out.show(json!({ "id": id, "name": name }), |_| {
        format!(
            "{name} is {id}.\nKeep {} offline, and a copy elsewhere. Its key can't be replaced: \
             whoever has it and the passphrase speaks for the organisation.",
            folder.display()
        )
    })
}
