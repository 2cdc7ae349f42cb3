//! `tidewater gate` and `tidewater desk`.

use std::{
    fs::{self, File},
    net::SocketAddr,
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::json;

use super::{
    lookup,
    output::{Output, short},
    phones::{LOOK_PAUSE, date, show_certificate, show_secret},
    poster,
};
use crate::{
    api::Problem,
    client::Client,
    driver::unsleeping_now,
    folder::write_private,
    gate::{
        self, GateStatus, OpenDesk, OpenGate,
        desk::{Enrolled, Offered, Placing, Recruit},
    },
    handout,
    names::one_line,
    phones::CODE_LIFETIME,
    roster::{key, some_of},
    server::gate::{DeskSettings, GateKey, GateSettings, Recruits, RosterOptions},
};

const RENEWAL_NOTICE_S: i64 = 90 * 24 * 3600;
const LEFT: &str = " (a member has to add them)";

#[derive(clap::Subcommand)]
pub enum GateCommand {
    /// Lend phones a port on the mesh, and hold their mail. It stays open after a restart
    Open {
        /// What `tidewater gate key` wrote at the desk [default: the key that this node has]
        file: Option<PathBuf>,
        #[command(flatten)]
        at: At,
    },
    /// Write the key that makes other nodes gates for the same phones
    Key {
        /// A new file
        file: PathBuf,
        /// For a second desk. Whoever has this file can replace the app on every phone
        #[arg(long)]
        desk: bool,
    },
    /// Close the gate and the desk. The keys and the mail are kept
    Close,
}

#[derive(clap::Subcommand)]
pub enum DeskCommand {
    /// Serve the app to phones, and open the gate. It stays open after a restart
    Open {
        #[command(flatten)]
        at: At,
        // It gains a trial with no certificate to install. It is off since no phone could use it. See
        // `journal/gate.md`.
        /// Without TLS, on loopback, to try it in this machine's own browser
        #[arg(long)]
        plain: bool,
        /// On a copy of a desk's folder: no desk has been renewed since it was made
        #[arg(long)]
        not_renewed: bool,
    },
    /// Write one poster for all volunteers, to print, and take their requests from now on
    Poster(poster::PosterArgs),
    /// List the phones that have asked by the poster, each with its code
    Requests,
    /// Enrol the phone that shows this code as someone on the poster's roster, or with the role and groups given
    Approve {
        /// The six digits on their phone's own screen
        #[arg(value_parser = poster::code)]
        code: String,
        #[command(flatten)]
        who: EnrolArgs,
    },
    /// Refuse a request
    TurnAway {
        /// Its six digits
        #[arg(value_parser = poster::code, required_unless_present = "all")]
        code: Option<String>,
        /// Every one that waits, as after a flood. Volunteers can ask again
        #[arg(long, conflicts_with = "code")]
        all: bool,
    },
    /// Show the QR codes that enrol one person's phone
    Enrol(EnrolArgs),
    /// List the phones that this desk has enrolled
    List,
    /// Write the seats that this desk could not give, for `tidewater group admit` on a member's node
    Joins {
        /// A new file
        file: PathBuf,
    },
    /// Make new certificates, before the old ones end or after a desk is lost. Phones keep all they have
    Renew,
    /// Stop serving the app. The gate stays open
    Close,
}

#[derive(clap::Args)]
pub struct At {
    /// This machine's address on the phones' Wi-Fi [default: as before, or all of IPv4]
    #[arg(long, value_name = "IP[:PORT]")]
    #[arg(value_parser = |text: &str| handout::with_port(text, gate::PORT))]
    address: Option<SocketAddr>,
}

#[derive(clap::Args)]
pub struct EnrolArgs {
    /// Their name
    name: String,
    /// Take their role and groups from a kit's phones.csv, or from the roster of this desk's own kit
    #[arg(long, value_name = "FILE", conflicts_with_all = ["role", "groups"])]
    roster: Option<PathBuf>,
    /// Its sheet [default: the one that has the headings]
    #[arg(long, value_name = "NAME", requires = "roster")]
    sheet: Option<String>,
    /// Its code page, if it is CSV and not UTF-8
    #[arg(long, value_name = "NAME", requires = "roster")]
    encoding: Option<String>,
    /// What they do
    #[arg(long)]
    role: Option<String>,
    /// One of this node's groups to add them to. It may be repeated
    #[arg(long = "group", value_name = "GROUP")]
    groups: Vec<String>,
    /// The lost device that this phone replaces. A member of each of its groups then confirms that
    #[arg(long, value_name = "PERSON", conflicts_with = "groups")]
    replaces: Option<String>,
    /// Go on although a device has that name already
    #[arg(long)]
    again: bool,
}

pub fn gate(command: Option<GateCommand>, client: &Client, out: Output) -> Result<()> {
    let status = match command {
        None => client.get("/v1/gate")?,
        Some(GateCommand::Open { file, at: At { address } }) => {
            let read =
                |it: PathBuf| fs::read(&it).with_context(|| format!("can't read {}", it.display()));
            let key =
                file.map(read).transpose()?.map(|it| encoding_rs::UTF_8.decode(&it).0.into_owned());
            client.put("/v1/gate", GateSettings { key, address })?
        }
        Some(GateCommand::Key { file, desk }) => {
            let GateKey { key } = client.get(&format!("/v1/gate/key?desk={desk}"))?;
            let then = match desk {
                true => {
                    "At the other desk, give it to `tidewater gate open`, run `tidewater desk open`, and destroy it."
                }
                false => "Give it to `tidewater gate open` on each camp's box.",
            };
            return write_new(&file, &(key + "\n"), then, out);
        }
        Some(GateCommand::Close) => client.delete("/v1/gate")?,
    };
    out.show(status, describe)
}

pub fn desk(command: Option<DeskCommand>, client: &Client, out: Output) -> Result<()> {
    let status = match command {
        None => client.get("/v1/gate")?,
        Some(DeskCommand::Open { at: At { address }, plain, not_renewed }) => {
            client.put("/v1/desk", DeskSettings { address, plain, not_renewed })?
        }
        Some(DeskCommand::Poster(args)) => return poster::poster(args, client, out),
        Some(DeskCommand::Requests) => return poster::requests(client, out),
        Some(DeskCommand::Approve { code, who }) => {
            let is_listed = who.roster.is_none() && who.role.is_none() && who.groups.is_empty();
            return poster::approve(&code, recruit(who, client)?, is_listed, client, out);
        }
        Some(DeskCommand::TurnAway { code, .. }) => return poster::turn_away(code, client, out),
        Some(DeskCommand::Enrol(args)) => return enrol(args, client, out),
        Some(DeskCommand::List) => {
            let all = client.get("/v1/desk/enrolments")?;
            return out.list(all, "Nobody has enrolled here.", |it: &Enrolled| {
                let left = if it.is_by_poster { poster::LEFT } else { LEFT };
                let groups =
                    if it.is_done { groups(&it.groups, left) } else { "not finished".into() };
                format!("{}  {}: {groups}", short(it.id), one_line(&it.name))
            });
        }
        Some(DeskCommand::Joins { file }) => {
            let rows = std::io::read_to_string(client.download("/v1/desk/joins")?)?;
            ensure!(
                !rows.is_empty(),
                "this desk has given every seat itself, so no file is needed"
            );
            return write_new(
                &file,
                &rows,
                "Give it to `tidewater group admit` on a member's node.",
                out,
            );
        }
        Some(DeskCommand::Renew) => {
            let status = client.post("/v1/desk/renewal", ())?;
            out.note(
                "First give every box the new `tidewater gate key`, and other desks the one with --desk. Then have \
                 each phone install the new certificate, remove the old one, and open the app here.",
            );
            status
        }
        Some(DeskCommand::Close) => client.delete("/v1/desk")?,
    };
    let GateStatus { desk, .. } = &status;
    let code = desk.as_ref().and_then(|it| it.trust_link.as_deref()).map(handout::code);
    out.show(status, describe)?;
    code.filter(|_| !out.json).map_or(Ok(()), |it| out.line(&it))
}

/// Every phone has to come to a desk before the end, so it is said well ahead.
pub fn expiry_warning(gate: &OpenGate) -> Option<String> {
    let end = gate.expires_unix_s?;
    (end - jiff::Timestamp::now().as_second() < RENEWAL_NOTICE_S).then(|| {
        format!("phones can't use this gate after {}; see `tidewater desk renew`", date(end))
    })
}

pub(super) fn write_new(file: &Path, text: &str, then: &str, out: Output) -> Result<()> {
    ensure!(!file.exists(), "{} is there already; name a new file", file.display());
    write_private(&std::path::absolute(file)?, text.as_bytes())?;
    out.show(json!({ "file": file }), |_| format!("Wrote {}. {then}", file.display()))
}

fn describe(status: &GateStatus) -> String {
    let faults = status.faults.iter().map(|it| format!("PROBLEM: {it}.\n"));
    String::from_iter(faults) + &describe_settings(status)
}

fn describe_settings(GateStatus { gate, desk, faults }: &GateStatus) -> String {
    let Some(OpenGate { address, names, guests, expires_unix_s }) = gate else {
        return "The gate is closed. `tidewater desk open` makes the first desk, and `tidewater gate open FILE` a box.".into();
    };
    let is = if faults.is_empty() { "is open" } else { "is set to be open" };
    let mut lines = vec![format!("The gate {is} at {address}. Phones that use it now: {guests}.")];
    lines.extend(expires_unix_s.map(|it| {
        format!("It answers as {}. Its certificate lasts until {}.", names.join(" and "), date(it))
    }));
    if let Some(OpenDesk { link, fingerprint, .. }) = desk {
        lines.push(format!(
            "The desk has the app at {link}. `tidewater desk poster FILE` writes a poster for all phones, and `tidewater desk enrol NAME` enrols one."
        ));
        lines.extend(
            fingerprint
                .iter()
                .map(|it| format!("This code gives the certificate, whose SHA-256 is\n{it}")),
        );
    }
    lines.join("\n")
}

fn enrol(args: EnrolArgs, client: &Client, out: Output) -> Result<()> {
    let recruit = recruit(args, client)?;
    // What is refused is refused before anyone has installed anything. The ten minutes begin after that.
    let Offered { groups: planned, .. } =
        client.post("/v1/desk/enrolments", &recruit).map_err(|it| with_flags(it, &recruit.name))?;
    if !out.json {
        out.show((), |()| format!("{}: {}\n", one_line(&recruit.name), groups(&planned, LEFT)))?;
    }
    let GateStatus { desk, .. } = client.get("/v1/gate")?;
    if let Some((link, fingerprint)) = desk.and_then(|it| it.trust_link.zip(it.fingerprint)) {
        show_certificate(&link, &fingerprint, out)?;
    }
    let Offered { offer, link, .. } = client.post("/v1/desk/enrolments", &recruit)?;
    show_secret(&link, out)?;

    let until = unsleeping_now() + CODE_LIFETIME;
    while unsleeping_now() < until {
        let all: Vec<Enrolled> = client.get("/v1/desk/enrolments")?;
        if let Some(done) = all.into_iter().find(|it| it.offer == offer && it.is_done) {
            if done.groups.iter().any(|it| it.is_left) {
                out.note("`tidewater desk joins FILE` writes what is left for those members.");
            }
            return out.show(done, |Enrolled { id, .. }| {
                format!("Enrolled as {}. If their phone does not show the same, run `tidewater lost {id}`.", short(id))
            });
        }
        thread::sleep(LOOK_PAUSE);
    }
    bail!("no phone came, and the code is void now; run this again")
}

/// Adds to a refusal the flags that answer it.
pub(super) fn with_flags(error: anyhow::Error, name: &str) -> anyhow::Error {
    match error.downcast_ref::<Problem>().map(|it| &*it.error) {
        Some("name_taken") => anyhow!("{error}; to go on all the same, give --again"),
        Some("may_replace") => {
            anyhow!("{error}. For that give --replaces {name:?}, and for another person --again")
        }
        _ => error,
    }
}

fn recruit(args: EnrolArgs, client: &Client) -> Result<Recruit> {
    let EnrolArgs { name, roster, sheet, encoding, role, groups, replaces, again } = args;
    let replaces = replaces.map(|it| lookup::device(client, &it)).transpose()?;
    let Some(path) = roster else {
        let groups = groups.iter().map(|it| Ok(lookup::group(client, it)?.to_string()));
        let (groups, role) = (groups.collect::<Result<_>>()?, role.unwrap_or_default());
        return Ok(Recruit { name, role, groups, replaces, again, ..Recruit::default() });
    };
    let found = find(&read_roster(&path, RosterOptions { sheet, encoding }, client)?, &name)?;
    Ok(Recruit { replaces, again, ..found })
}

pub(super) fn read_roster(
    path: &Path,
    options: RosterOptions,
    client: &Client,
) -> Result<Vec<Recruit>> {
    let options = serde_urlencoded::to_string(options)?;
    let read = || client.upload(&format!("/v1/desk/roster?{options}"), &mut File::open(path)?);
    let Recruits { people } = read().with_context(|| format!("can't use {}", path.display()))?;
    Ok(people)
}

pub(super) fn find(people: &[Recruit], name: &str) -> Result<Recruit> {
    people.iter().find(|it| key(&it.name) == key(name)).cloned().with_context(|| {
        let names = some_of(people.iter().map(|it| &it.name));
        format!("{name:?} is not among those on the roster who have only a phone: {names}")
    })
}

/// `left` follows each that the desk has not added them to.
pub(super) fn groups(all: &[Placing], left: &str) -> String {
    let words = all.iter().map(|Placing { name, is_left, .. }| {
        format!("{}{}", one_line(name), if *is_left { left } else { "" })
    });
    if all.is_empty() { "no group".to_owned() } else { Vec::from_iter(words).join("; ") }
}
