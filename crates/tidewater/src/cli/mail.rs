//! Mail at the command line.

use std::{
    fs::{self, File},
    io::{self, IsTerminal, Read},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tidewater_core::{
    api::{Carrier, CarrierState, Loaded, Mail},
    mail::stick::HEADER,
};

use super::{
    args::OnOff,
    files::size,
    lookup,
    output::{Output, ago, short},
};
use crate::{
    api::people::{Card, Switch},
    client::Client,
    names::{isolated, one_line},
};

/// Between two looks at a visit.
const LOOK: Duration = Duration::from_millis(50);

#[derive(clap::Subcommand)]
pub enum MailCommand {
    /// Write a file with what the others in your groups may lack, to be carried to their camp
    Write {
        /// A new file, such as /media/stick/north.mail, or - for stdout
        file: PathBuf,
    },
    /// Load such a file
    Load {
        /// The file, or - for stdin
        file: PathBuf,
    },
    /// Hold mail for others, as a box or a courier. `off` drops all that is held
    Carry { switch: OnOff },
    /// Leave and fetch mail with a box or a courier. Colleagues who carry mail are used unasked
    Use {
        /// Their card, or a colleague's name
        carrier: String,
    },
    /// Stop using one
    Forget { carrier: String },
    /// Leave and fetch mail now, and wait until that is done
    Exchange,
}

pub fn run(command: Option<MailCommand>, client: &Client, out: Output) -> Result<()> {
    let mail: Mail = match command {
        None => client.get("/v1/mail")?,
        Some(MailCommand::Write { file }) => return write(&file, client, out),
        Some(MailCommand::Load { file }) => return load(&file, client, out),
        Some(MailCommand::Exchange) => return exchange(client, out),
        Some(MailCommand::Carry { switch }) => {
            client.put("/v1/mail/bag", Switch { enabled: switch == OnOff::On })?
        }
        Some(MailCommand::Use { carrier }) => {
            let card = lookup::cards(client, vec![carrier])?.remove(0);
            client.post("/v1/mail/carriers", Card { card })?
        }
        Some(MailCommand::Forget { carrier }) => {
            let Mail { carriers, .. } = client.get("/v1/mail")?;
            let known = carriers.iter().map(|it| (it.id, it.name.as_str()));
            let id = lookup::the_one(&carrier, known, "carrier", "tidewater mail")?;
            client.delete(&format!("/v1/mail/carriers/{id}"))?
        }
    };
    out.show(&mail, |it| describe(it))?;
    note_held_back(&mail, client, out)
}

fn exchange(client: &Client, out: Output) -> Result<()> {
    let mut mail: Mail = client.post("/v1/mail/visits", ())?;
    ensure!(
        !mail.carriers.is_empty(),
        "this node knows no box or courier; `tidewater mail use CARD` names one"
    );
    let any_is = |mail: &Mail, state| mail.carriers.iter().any(|it| it.state == state);
    let mut waited = Duration::ZERO;
    while any_is(&mail, CarrierState::Visiting) {
        waited += LOOK;
        if waited == Duration::from_secs(2) {
            out.note("Still at it. A box or a courier that does not answer is given up within half a minute.");
        }
        std::thread::sleep(LOOK);
        mail = client.get("/v1/mail")?;
    }
    out.show(&mail, |it| describe(it))?;
    note_held_back(&mail, client, out)?;
    ensure!(any_is(&mail, CarrierState::Visited), "no box or courier has taken the mail");
    Ok(())
}

fn write(path: &Path, client: &Client, out: Output) -> Result<()> {
    let cannot = || format!("can't write {}", path.display());
    if path == Path::new("-") {
        ensure!(
            !io::stdout().is_terminal(),
            "mail is not text; send it down a pipe, or name a file"
        );
        io::copy(&mut client.post_for_bytes("/v1/mail/write")?, &mut io::stdout())?;
    } else {
        // It may be the other camp's mail, which has yet to be loaded.
        ensure!(
            path.symlink_metadata().is_err(),
            "{} is there already; name a new file",
            path.display()
        );
        let mut bytes = client.post_for_bytes("/v1/mail/write")?;
        let mut file = File::create_new(path).with_context(cannot)?;
        // A stick may be pulled out as soon as this returns.
        let written = io::copy(&mut bytes, &mut file).and_then(|it| file.sync_all().map(|()| it));
        let written = written.inspect_err(|_| _ = fs::remove_file(path)).with_context(cannot)?;
        let path = path.to_string_lossy();
        out.show(json!({ "path": path, "size": written }), |_| {
            match written > 4 * HEADER.len() as u64 {
                true => format!(
                    "Wrote {} to {path}. At the other camp: `tidewater mail load FILE`.",
                    size(written)
                ),
                false => format!("Wrote {path}, but this node has no mail for anyone."),
            }
        })?;
    }
    note_held_back(&client.get("/v1/mail")?, client, out)
}

fn load(path: &Path, client: &Client, out: Output) -> Result<()> {
    let cannot = || format!("can't read {}", path.display());
    ensure!(!path.is_dir(), "{} is a folder; name the file of mail in it", path.display());
    let mut file: Box<dyn Read> = match path == Path::new("-") {
        true => Box::new(io::stdin()),
        false => Box::new(File::open(path).with_context(cannot)?),
    };
    let loaded: Loaded = client.upload("/v1/mail/load", &mut file)?;
    out.show(loaded, describe_loaded)?;
    if loaded.damaged + loaded.too_large > 0 || loaded.is_cut_short {
        bail!(
            "some of this file is damaged; what was sound has been loaded. Copy it again, or have it written anew"
        );
    }
    Ok(())
}

fn describe_loaded(it: &Loaded) -> String {
    let gains = format!("taken, with {} new message(s) and {} update(s)", it.messages, it.updates);
    let counts = [
        (it.taken, gains.as_str()),
        (it.nothing_new, "nothing new"),
        (it.not_for_you, "not for you"),
        (it.incomplete, "incomplete: the disk is short, or earlier mail is missing"),
        (it.damaged, "damaged"),
        (it.too_large, "too large to be mail"),
        (it.carried, "carried on by this node"),
    ];
    let counted = counts.iter().filter(|it| it.0 > 0);
    let mut lines =
        Vec::from_iter(counted.map(|(count, what)| format!("{count} bundle(s): {what}.")));
    lines.extend(lines.is_empty().then(|| "This file has no mail in it.".to_owned()));
    if it.files_left_out > 0 {
        lines.push(format!(
            "{} file(s) did not come with their messages. A small one may come with later mail; one over 262 KB needs a link.",
            it.files_left_out
        ));
    }
    lines.extend(it.is_cut_short.then(|| "The end of the file is missing.".to_owned()));
    if it.taken + it.incomplete > 0 {
        lines.push(
            "Write a file to carry back. It tells the other camp what you have, and what you lack."
                .into(),
        );
    }
    lines.join("\n")
}

fn describe(Mail { bag, carriers, .. }: &Mail) -> String {
    let bag = bag.as_ref().map_or("This node carries no mail for others.".to_owned(), |it| {
        let used =
            it.used_s_ago.map_or(String::new(), |s| format!(", last used {}", ago(1000 * s)));
        format!(
            "Carrying {} bundle(s), {} of {}{used}.",
            it.bundles,
            size(it.bytes),
            size(it.cap_bytes)
        )
    });
    let none = carriers.is_empty().then(|| "It knows no box or courier.".to_owned());
    Vec::from_iter([bag].into_iter().chain(none).chain(carriers.iter().map(describe_carrier)))
        .join("\n")
}

fn describe_carrier(it: &Carrier) -> String {
    let state = match it.state {
        CarrierState::Visiting => "exchanging mail",
        CarrierState::Visited => "in reach",
        CarrierState::OutOfReach => "out of reach",
        CarrierState::Closed => "carries no mail; it needs `tidewater mail carry on`",
        CarrierState::Full => "has no room",
    };
    let last =
        it.visited_s_ago.map_or(String::new(), |s| format!(", last exchange {}", ago(1000 * s)));
    format!("{}  {}: {state}{last}", short(it.id), isolated(&one_line(&it.name)))
}

fn note_held_back(mail: &Mail, client: &Client, out: Output) -> Result<()> {
    if !mail.files_left_out.is_empty() {
        out.note(&format!(
            "{} file(s) are over 262 KB and stay behind: only their messages go by mail. They need a link.",
            mail.files_left_out.len()
        ));
    }
    if mail.bag.as_ref().is_some_and(|it| it.is_withholding) {
        out.note(
            "This node has been restored, and may have forgotten a revocation. The messages that it carried \
             before stay off sticks until it has heard two colleagues, and the officers that it knows.",
        );
    }
    let groups = if mail.held_back.is_empty() { Vec::new() } else { lookup::groups(client)? };
    for group in groups.iter().filter(|it| mail.held_back.contains(&it.id)) {
        let (name, id) = (isolated(&one_line(&group.name)), short(group.id));
        out.note(&format!(
            "{name} is waiting, so not all of it is in the mail; see `tidewater group show {id}`"
        ));
    }
    Ok(())
}
