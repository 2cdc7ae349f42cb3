//! `tidewater org` and `tidewater lost`: what a running node does for its organisation.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, bail, ensure};
use tidewater_core::{
    PersonId,
    api::{Colleague, Group, LostDevice, Organisation, SignedRevocation, Verified},
};

use super::{
    args::{OrgCommand, Retry},
    lookup,
    output::{Output, ago, short},
};
use crate::{
    api::{
        groups::Done,
        organisation::{Applicant, Enrolment, Membership, Notice, Revocation, Warrant},
        people::Removals,
    },
    client::Client,
    names::{isolated, one_line},
};

const ROOT: &str = "/v1/organisation";
const USUAL_AGE_S: u32 = 3600;
/// For how long `lost NAME` waits to hear that the name means a newer device.
const ANSWER_WAIT: std::time::Duration = std::time::Duration::from_secs(2);

/// What to tell the user if this very device has been revoked.
pub fn revocation_warning(client: &Client) -> Result<Option<&'static str>> {
    let Membership { organisation } = client.get(ROOT)?;
    Ok(organisation.filter(|it| it.is_lost).map(|_| {
        "this device has been reported lost, and your organisation's groups are closed to it \
         whatever they show here; ask an officer to enrol a new identity in its place"
    }))
}

pub fn run(command: OrgCommand, client: &Client, out: Output) -> Result<()> {
    let show = |membership: Membership| out.show(membership, describe);
    match command {
        OrgCommand::Show => show(client.get(ROOT)?),
        OrgCommand::Enrol { enrolment } => {
            let enrolment =
                enrolment.map_or_else(|| std::io::read_to_string(std::io::stdin()), Ok)?;
            show(client.put(ROOT, Enrolment { enrolment })?)
        }
        OrgCommand::People => {
            let line = |it: &Colleague| {
                one_line(&format!(
                    "{}  {}  {}",
                    short(it.id),
                    isolated(&it.name),
                    isolated(&it.role)
                ))
            };
            out.list(client.get(&format!("{ROOT}/colleagues"))?, "The kit lists nobody.", line)
        }
        OrgCommand::Revocations => {
            let line = |it: &SignedRevocation| format!("{}\n  {}", report(it), it.notice);
            out.list(client.get(&format!("{ROOT}/revocations"))?, "No device is revoked.", line)
        }
        OrgCommand::Certify { card, name, role, replaces } => {
            let replaces = replaces.map(|it| lookup::device(client, &it)).transpose()?;
            let applicant = Applicant { card, name, role, replaces };
            let made = client.post(&format!("{ROOT}/certificates"), applicant)?;
            out.show(made, |Enrolment { enrolment }| enrolment.clone())
        }
        OrgCommand::Allow { deputy, lost, unknown } => {
            let [lost, deputy] = [lost, deputy].map(|it| lookup::person(client, &it));
            show(client.post(
                &format!("{ROOT}/warrants?unknown={unknown}"),
                Warrant { lost: lost?, deputy: deputy? },
            )?)
        }
        OrgCommand::Take { notice } => {
            let all = || client.get::<Vec<SignedRevocation>>(&format!("{ROOT}/revocations"));
            let before = all()?;
            let membership = client.post(&format!("{ROOT}/notices"), Notice { notice })?;
            let fallen = all()?.into_iter().filter(|it| it.is_taken_back && !before.contains(it));
            let mut fallen: String = fallen.map(|it| format!("\n{}", report(&it))).collect();
            if !fallen.is_empty() {
                fallen += "\nIf one of these was rightful, rule again and uphold it, before \
                           anyone is brought back.";
            }
            out.show(membership, |it| describe(it) + &fallen)
        }
    }
}

fn report(it: &SignedRevocation) -> String {
    let by = if it.reported_by.is_empty() { "the organisation's key" } else { &it.reported_by };
    let by = isolated(by);
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    let since = |at: u64| ago(now.saturating_sub(at).saturating_mul(1000));
    one_line(&format!(
        "{}{}  {}, lost {}, said {by} ({}) {}",
        if it.is_taken_back { "TAKEN BACK  " } else { "" },
        short(it.person),
        isolated(it.name.as_deref().unwrap_or("(unknown)")),
        since(it.signed_at_unix_s.saturating_sub(it.age_s)),
        short(it.signer),
        since(it.signed_at_unix_s),
    ))
}

/// An officer revokes the key. Anyone else can only remove it from the groups that the two share,
/// which undoes nothing. So if they say since when it is lost, the node refuses.
pub fn lost(
    (typed, unknown): (&str, bool),
    since: Option<u32>,
    retry: &Retry,
    client: &Client,
    out: Output,
) -> Result<()> {
    let (person, Membership { organisation }) = (lookup::device(client, typed)?, client.get(ROOT)?);
    // Its owner may have been enrolled again with nothing to say which device that replaces.
    let is_known = organisation.iter().flat_map(|it| &it.lost).any(|it| it.person == person);
    ensure!(
        !is_known || lookup::is_start_of(typed, person),
        "the device of {typed:?} was reported lost already. If they have a newer one, give its ID. \
         To report this one again, give {person}"
    );
    let is_enrolled = organisation.is_some();
    let is_officer = organisation.and_then(|it| it.verified).is_some_and(|it| it.is_officer);
    if let Some(age_s) = since.or(is_officer.then_some(USUAL_AGE_S)) {
        let path =
            format!("{ROOT}/revocations?unknown={unknown}{}", retry.query().replace('?', "&"));
        let mut after: Membership = client.post(&path, Revocation { person, age_s })?;
        if !lookup::is_start_of(typed, person) {
            // Those who are told of it answer with the notices that this node has missed.
            std::thread::sleep(ANSWER_WAIT);
            after = client.get(ROOT)?;
            let lost = after.organisation.iter().flat_map(|it| &it.lost);
            if let Some(new) =
                lost.filter(|it| it.person == person).find_map(|it| it.replacements.first())
            {
                bail!(
                    "that device of {typed:?} had been replaced already, by {new}, which is STILL IN \
                     USE. If that is the one that is lost, give its ID"
                );
            }
        }
        return out.show(after, |after: &Membership| {
            let mut lost = after.organisation.iter().flat_map(|it| &it.lost);
            let name = lost.find(|it| it.person == person).and_then(|it| it.name.as_deref());
            format!(
                "Revoked. Every group puts that device out as soon as it hears, with whomever it \
                 invited in the last {} minutes.\nThat is the device {person}, of {}.",
                age_s / 60,
                name.map_or("someone whom this node does not know".to_owned(), one_line)
            )
        });
    }
    let path = format!("/v1/people/{person}/lost{}", retry.query());
    out.show(client.post(&path, ())?, |Removals { updates, for_admins }| {
        let tell =
            |&id| format!("\nTHEY ARE STILL IN {}: only an admin can remove them.", short(id));
        format!(
            "Groups that they are being removed from: {}. A removal is settled once another \
             member holds it; see `tidewater group updates`.\nThat is the device {}. A thief can change its name, \
             so look over the members.{}{}",
            updates.len(),
            short(person),
            for_admins.iter().map(tell).collect::<String>(),
            if is_enrolled { "\nTell an officer, who can shut it out of all others." } else { "" }
        )
    })
}

/// Takes back the user's own report.
pub fn found(typed: &str, client: &Client, out: Output) -> Result<()> {
    let (person, Membership { organisation }) = (lookup::person(client, typed)?, client.get(ROOT)?);
    let is_revoked = organisation.iter().flat_map(|it| &it.lost).any(|it| it.person == person);
    ensure!(!is_revoked, tidewater_core::api::Error::Revoked);
    out.show(client.delete(&format!("/v1/people/{person}/lost"))?, |Done {}| {
        format!("The device {} can be added again, with `tidewater group add`.", short(person))
    })
}

/// What the organisation says of someone, to follow their name.
pub fn standing(verified: &Verified) -> String {
    let role = Some(verified.role.as_str()).filter(|role| !role.is_empty());
    let parts = [Some("verified"), role, verified.is_officer.then_some("officer")];
    one_line(&Vec::from_iter(parts.into_iter().flatten()).join(", "))
}

fn describe(Membership { organisation }: &Membership) -> String {
    let Some(Organisation { id, name, verified, is_lost, lost }) = organisation else {
        return "This device belongs to no organisation. Show an officer its card.".to_owned();
    };
    let you = match verified {
        _ if *is_lost => "THIS DEVICE HAS BEEN REPORTED LOST".to_owned(),
        Some(verified) => standing(verified),
        None => "not verified, since the officer who enrolled you is lost; ask another".to_owned(),
    };
    let lost = lost.iter().map(|LostDevice { person, name, reported_by, replacements, .. }| {
        let by = if reported_by.is_empty() { "the organisation's key" } else { reported_by };
        let name = name.as_deref().unwrap_or("(unknown)");
        let [name, by] = [name, by].map(|it| isolated(&one_line(it)));
        let in_use = |new| format!("\n         replaced by {new}, which is in use");
        let in_use: String = replacements.iter().map(in_use).collect();
        format!("\nlost     {}  {name}, says {by}{in_use}", short(person))
    });
    format!("{}\nID       {id}\nyou      {you}{}", one_line(name), lost.collect::<String>())
}

/// Whom `group bring-back` means: those who are named, or else all who were put out.
pub fn returning(client: &Client, group_path: &str, named: &[String]) -> Result<Vec<PersonId>> {
    if named.is_empty() {
        return Ok(client.get::<Group>(group_path)?.wronged);
    }
    named.iter().map(|it| lookup::person(client, it)).collect()
}

/// The new key that `group confirm` means. If two officers have named two devices in place of one,
/// only the new key says which.
pub fn replacement(
    client: &Client,
    group_path: &str,
    typed: &str,
    removed_as_lost: bool,
) -> Result<PersonId> {
    let person = lookup::person(client, typed)?;
    let offer = |key| client.post::<Done>(&format!("{group_path}/replacements/{key}/offer"), ());
    if removed_as_lost {
        offer(person)?;
    }
    let Group { mut replacements, declined_replacements, .. } = client.get(group_path)?;
    // To confirm one that was declined in the app is to think again.
    for declined in declined_replacements {
        if declined.new == person
            || declined.old == person && replacements.iter().all(|it| it.old != person)
        {
            offer(declined.new)?;
            replacements.push(declined);
        }
    }
    Ok(match replacements.iter().filter(|it| it.old == person).collect::<Vec<_>>()[..] {
        [only] => only.new,
        _ => person,
    })
}
