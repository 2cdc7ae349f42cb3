//! `tidewater doctor`: looks at the folder, the node and the network, and says what to do.
//!
//! It sends nothing to the mesh. The node is already trying its peers, and its counts tell
//! silence from rejection. What it knows of a peer may be old, so such a finding says how old.

mod gate;
mod kit;
mod network;

use std::{fs, os::unix::fs::PermissionsExt, path::Path, process::ExitCode};

use anyhow::{Result, ensure};
use network::Network;
use serde::Serialize;
use tidewater_core::api::{Group, LOW_DISK_MB, Shortage, Standing, WaitReason};

use super::{
    groups::why_waiting,
    output::{Output, ago},
};
use crate::{
    api::node::{Disk, Me},
    client::Client,
    config::Settings,
    driver::free_bytes,
    folder::Folder,
};

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Level {
    Ok,
    /// Worth knowing, and neither shown to work nor shown to be at fault.
    Note,
    Warning,
    Problem,
}

#[derive(Debug, Serialize)]
struct Finding {
    level: Level,
    /// A stable name, for scripts.
    check: &'static str,
    message: String,
    /// How old its oldest evidence is, unless all of that was read just now.
    age_s: Option<u64>,
}

#[derive(Default)]
struct Findings(Vec<Finding>);

/// Fails if it finds a problem. Warnings alone don't fail it.
pub fn run(folder: &Folder, out: Output) -> Result<ExitCode> {
    let mut findings = Findings::default();
    findings.examine_folder(folder);
    if let Err(error) = findings.examine_node(folder) {
        findings.add(Level::Problem, "node", format!("{error:#}"));
    }
    let is_well = findings.0.iter().all(|finding| finding.level != Level::Problem);
    out.list(findings.0, "", |Finding { level, message, .. }| match level {
        Level::Ok => format!("ok       {message}"),
        Level::Note => format!("note     {message}"),
        Level::Warning => format!("warning  {message}"),
        Level::Problem => format!("PROBLEM  {message}"),
    })?;
    Ok(if is_well { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Findings {
    fn add(&mut self, level: Level, check: &'static str, message: impl Into<String>) {
        self.0.push(Finding { level, check, message: message.into(), age_s: None });
    }

    /// One that rests on what was last heard so long ago.
    fn add_dated(
        &mut self,
        level: Level,
        check: &'static str,
        mut message: String,
        ms: Option<u64>,
    ) {
        message.extend(ms.map(|ms| format!(" (as of {})", ago(ms))));
        self.0.push(Finding { level, check, message, age_s: ms.map(|ms| ms / 1000) });
    }

    fn examine_folder(&mut self, folder: &Folder) {
        let settings = Settings::read(&folder.config()).unwrap_or_else(|error| {
            self.add(Level::Problem, "config", format!("{error:#}"));
            Settings::default()
        });
        for path in [folder.path(), &settings.identity_in(folder)] {
            if fs::metadata(path).is_ok_and(|file| file.permissions().mode() & 0o077 != 0) {
                let advice =
                    format!("other users can see into {0}; `chmod go= {0}`", path.display());
                self.add(Level::Warning, "permissions", advice);
            }
        }
        self.examine_disk(folder.path(), settings.reserve_bytes() / 1_000_000);
        for store in folder.stores_set_aside() {
            self.add(Level::Warning, "damage", super::disk::damage(&store));
        }
    }

    fn examine_disk(&mut self, path: &Path, reserve_mb: u64) {
        if let Some(free_mb) = free_bytes(path).map(|bytes| bytes / 1_000_000) {
            if free_mb < reserve_mb + LOW_DISK_MB {
                let advice =
                    format!("only {free_mb} MB are free, and messages stop at {reserve_mb}");
                self.add(Level::Warning, "space", advice);
            } else {
                self.add(Level::Ok, "space", format!("{free_mb} MB are free"));
            }
        }
    }

    fn examine_node(&mut self, folder: &Folder) -> Result<()> {
        let client = Client::of(folder)?;
        let me: Me = client.get("/v1/me")?;
        let disk: Disk = client.get("/v1/disk")?;
        // It talks to nobody, so all else would be blamed on the network.
        ensure!(!disk.is_read_only, super::disk::READ_ONLY);
        self.add(Level::Ok, "node", "the node is running, and its disk works");
        if let Some(advice) = super::disk::warning(&disk.space) {
            self.add(Level::Warning, "filling", advice);
        }
        if let Some(advice) = super::organisation::revocation_warning(&client)? {
            self.add(Level::Problem, "revoked", advice);
        }
        let groups = super::lookup::groups(&client)?;
        let warnings = client.get("/v1/warnings")?;
        for (check, is_grave, advice) in super::warnings::describe(&warnings) {
            self.add(if is_grave { Level::Problem } else { Level::Warning }, check, advice);
        }
        self.examine_network(&Network::of(&client, me.id, &groups, &warnings)?);
        let is_box =
            client.get::<tidewater_core::api::Mail>("/v1/mail").is_ok_and(|it| it.bag.is_some());
        self.examine_groups(&groups, is_box);
        self.examine_kit(&client, &groups);
        self.examine_admins(&groups);
        self.examine_gate(&client)
    }

    fn examine_groups(&mut self, groups: &[Group], is_box: bool) {
        if !is_box && groups.iter().all(|group| group.standing == Standing::Out) {
            let advice = "this node is in no group, so it has nobody to talk to; give a member \
                          your card (`tidewater card`), or create a group";
            self.add(Level::Warning, "groups", advice);
        }
        for group in groups {
            let Group { name, standing, waiting, shortage, flooding, two_faced, members, .. } =
                group;
            if let Some(unheard) = super::groups::describe_unheard(group) {
                let level = if group.unheard.is_empty() { Level::Warning } else { Level::Problem };
                self.add(level, "unheard", format!("in {name}: {unheard}"));
            }
            if let Some(shortage) = shortage {
                let message = match shortage {
                    Shortage::Disk => "the disk is too full for messages; free some space",
                    Shortage::Ledger => "there is no room for more joins; start a new group",
                    Shortage::Requests => "messages wait until you accept the request",
                };
                self.add(Level::Problem, "room", format!("in {name}, {message}"));
            }
            for member in members.iter().filter(|member| flooding.contains(&member.id)) {
                let advice = "sends more than this node takes; stop their program, or remove them";
                self.add(Level::Warning, "flood", format!("in {name}, {} {advice}", member.name));
            }
            for member in members.iter().filter(|member| two_faced.contains(&member.id)) {
                let advice = "has told members different things in one message; remove them";
                self.add(Level::Problem, "twins", format!("in {name}, {} {advice}", member.name));
            }
            if let Some((check, trouble)) = trouble_with(*standing) {
                self.add(Level::Problem, check, format!("{name} {trouble}"));
            }
            if let Some(reason) = *waiting {
                let needs_user = reason == WaitReason::Question;
                let level = if needs_user { Level::Problem } else { Level::Warning };
                self.add(
                    level,
                    "waiting",
                    format!("in {name}, messages wait {}", why_waiting(reason)),
                );
            }
        }
    }
}

/// The name of the check that a place in a group fails, and what there is to say of that group.
fn trouble_with(standing: Standing) -> Option<(&'static str, &'static str)> {
    Some(match standing {
        Standing::Joining | Standing::Member | Standing::Out => return None,
        Standing::Schism => (
            "schism",
            "has split into two groups; answer what `group show` asks, or else have one side leave, and the other add them again",
        ),
        Standing::Refused => {
            ("refused", "has not taken your invitation, which was no admin's; ask one to add you")
        }
        Standing::Stranded => (
            "stranded",
            "seems to have gone on, and nobody in reach has the changes that you missed; switch on \
             the device of an earlier member, or get the card of a member whom you trust, in person, and add it",
        ),
    })
}
