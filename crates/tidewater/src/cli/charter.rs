//! `tidewater charter`: an organisation's own key, which lives in a folder that is kept offline.
//!
//! The folder holds the key, locked with a passphrase; the organisation's name; and a register of
//! everyone whom the key has enrolled, so that a later kit can name them as colleagues. It also
//! lists the devices that the key has revoked.

use std::{
    fs::{self, File},
    path::Path,
    time::{SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewater_core::{
    Identity, PersonId,
    api::{Error, check_name, check_title},
    identity::Card,
    organisation::notice::{Notice, Order, Signatory},
};

use super::{
    args::{CharterArgs, CharterCommand},
    lookup,
    output::Output,
};
use crate::{
    draft::Draft,
    folder::write_private,
    identity::{Passphrase, Secret},
    provision::{
        charter,
        register::{Entry, Register, cards, enrolment},
    },
};

/// An organisation's folder, unlocked. No other command can open it meanwhile.
pub struct Charter {
    _turn: File,
    key: Identity,
    pub signatory: Signatory,
    pub register: Register,
}

impl Charter {
    pub fn open(folder: &Path, passphrase: Passphrase) -> Result<Charter> {
        let mut charter = Charter::unlock(folder, passphrase)?;
        charter.read_register(folder)?;
        Ok(charter)
    }

    /// A damaged register must not hold up a revocation.
    fn open_to_revoke(
        folder: &Path,
        passphrase: Passphrase,
        may_be_unknown: bool,
    ) -> Result<Charter> {
        let mut charter = Charter::unlock(folder, passphrase)?;
        if let Err(error) = charter.read_register(folder) {
            ensure!(
                may_be_unknown,
                "{error:#}. To revoke without that, give the whole ID and --unknown"
            );
            eprintln!("The ID is not checked against the register: {error:#}");
        }
        Ok(charter)
    }

    fn read_register(&mut self, folder: &Path) -> Result<()> {
        if charter::unseal_lists(folder, &self.key)? {
            eprintln!(
                "{} now has the lists of people and the desks' key, which are not locked. Keep it offline.",
                folder.display()
            );
        }
        Register::settle(folder).context("can't clear away a kit that was not finished")?;
        Register::read(folder).map(|it| self.register = it)
    }

    /// With an empty register.
    fn unlock(folder: &Path, passphrase: Passphrase) -> Result<Charter> {
        let name = fs::read_to_string(folder.join(charter::NAME)).with_context(|| {
            format!("{} holds no organisation; make one with `tidewater charter`", folder.display())
        })?;
        let key = Secret::load(&folder.join(charter::KEY), passphrase)?.identity();
        let turn = File::open(folder)?;
        if turn.try_lock().is_err() {
            eprintln!("Waiting for another command that is using {}.", folder.display());
            turn.lock().with_context(|| format!("can't lock {}", folder.display()))?;
        }
        Ok(Charter {
            _turn: turn,
            signatory: Signatory::organisation(key.clone(), name.trim()),
            key,
            register: Register::default(),
        })
    }

    pub fn is_in(folder: &Path) -> bool {
        folder.join(charter::KEY).exists()
    }

    fn person(&self, typed: &str, may_be_unknown: bool) -> Result<PersonId> {
        let Register { people, revoked, .. } = &self.register;
        let known = people.iter().map(|entry| (entry.id, entry.name.as_str()));
        let Ok(id) = typed.parse() else {
            return lookup::the_one(typed, known, "person", "register.csv");
        };
        let mut known = revoked.keys().map(|&id| (id, "")).chain(known);
        lookup::no_slip(id, known.clone())?;
        ensure!(
            may_be_unknown || known.any(|it| it.0 == id),
            "nothing was signed, since register.csv lacks that ID; check each digit, and if an \
             officer has enrolled that device, give --unknown"
        );
        Ok(id)
    }
}

/// Signs a notice for each revoked device of which the folder has kept none. It dates the loss now, so that
/// the first still holds wherever it is known.
pub fn revoke_again(Charter { signatory, register, .. }: &Charter, folder: &Path) -> Result<()> {
    for lost in register.revoked_without_notice() {
        let order = Order::Revoke { at_unix_s: unix_s()?, age_s: 0, upheld: None };
        Register::save_revocation(folder, lost, &signatory.announce(lost, order)?.to_text())?;
    }
    Ok(())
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
            ensure!(!charter.register.revoked.contains_key(&id), Error::Revoked);
            let people = &mut charter.register.people;
            let earlier = people.extract_if(.., |entry| entry.id == id).last();
            // The certificate that made them one stays good, whatever this one says.
            let was_officer = earlier.as_ref().is_some_and(|it| it.is_officer)
                || profile.certificate.as_ref().is_some_and(|it| it.is_officer);
            ensure!(
                is_officer || !was_officer,
                "that is an officer's device, and stays one until it is revoked; give --officer"
            );
            let groups = earlier.map(|entry| entry.groups).unwrap_or_default();
            let entry = Entry { name, role, is_officer, groups, id, card };
            people.push(entry.clone());
            let cards = cards(&charter.register)?;
            let enrolment = enrolment(&charter.signatory, &entry, cards.len() - 1, &cards, false)?;
            charter.register.save(&folder)?;
            out.show(json!({ "enrolment": enrolment }), |_| enrolment.clone())
        }
        CharterCommand::Revoke { person, since: age_s, rule, uphold, unknown } => {
            let charter = Charter::open_to_revoke(&folder, passphrase, unknown)?;
            let lost = charter.person(&person, unknown)?;
            let upheld: Vec<_> =
                uphold.iter().map(|it| fingerprint(it, lost)).collect::<Result<_>>()?;
            let at_unix_s = unix_s()?;
            let order = Order::Revoke { at_unix_s, age_s, upheld: rule.then_some(upheld) };
            let is_by_name = person.parse::<PersonId>().is_err();
            let is_again = charter.register.revoked.contains_key(&lost);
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
            if let Err(error) = Register::save_revocation(&folder, lost, &notice) {
                eprintln!("The folder will not remember this revocation: {error:#}");
            } else {
                out.note("It takes effect once a node has it, and every later kit has it.");
            }
            out.show(json!({ "notice": notice }), |_| notice.clone())
        }
        CharterCommand::Renew { officer, unknown } => {
            let charter = Charter::open(&folder, passphrase)?;
            let order = Order::Renew { at_unix_s: unix_s()? };
            let notice =
                charter.signatory.announce(charter.person(&officer, unknown)?, order)?.to_text();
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
    ensure!(
        !Draft::resume(folder)?,
        "the organisation that an earlier try had made in {} is whole now, and no other was made",
        folder.display()
    );
    let is_new = Draft::has_room(folder);
    ensure!(is_new, "{} is not empty, and is left as it is; name a new folder", folder.display());
    let (secret, passphrase) = (Secret::generate(), passphrase.choose()?);
    let draft = Draft::begin(folder)?;
    for (file, text) in charter::files(name, &secret, &passphrase) {
        write_private(&draft.path().join(file), text.as_bytes())?;
    }
    write_private(&draft.path().join("register.csv"), b"")?;
    draft.finish()?;
    let id = secret.identity().id();
    out.show(json!({ "id": id, "name": name }), |_| {
        format!(
            "{name} is {id}.\nKeep {} offline, and a copy elsewhere. Its key can't be replaced: \
             whoever has it and the passphrase speaks for the organisation.",
            folder.display()
        )
    })
}
