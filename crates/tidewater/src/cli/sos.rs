//! `tidewater sos`: calls for help.

use std::io::{self, Write};

use anyhow::Result;
use clap::Subcommand;
use tidewater_core::{
    PersonId,
    api::{Group, Located, Location, Position},
};

use super::{
    groups::describe_wait,
    lookup,
    output::{Output, ago, short},
    position,
};
use crate::{
    api::{
        groups::Done,
        messages::Accepted,
        sos::{Distress, Emergency, SosProgress},
    },
    client::Client,
};

#[derive(Subcommand)]
pub enum SosCommand {
    /// Call for help in all your groups, anew if you have already. What `map here` is given then follows it
    Raise {
        /// Where you are
        #[arg(long, value_name = "LAT,LON", allow_hyphen_values = true, value_parser = position::parse)]
        at: Option<Position>,
    },
    /// Tell the caller and the groups that you are responding
    Respond {
        /// The start of the SOS's ID, or its caller's name
        sos: String,
    },
    /// Close an SOS for everyone, and for good
    Close {
        /// The start of the SOS's ID, or its caller's name
        sos: String,
    },
}

pub fn run(command: Option<SosCommand>, client: &Client, out: Output) -> Result<()> {
    match command {
        None => {
            let groups = lookup::groups(client)?;
            out.list(client.get("/v1/sos")?, "No SOS is open.", |it| describe(it, &groups))
        }
        Some(SosCommand::Raise { at }) => {
            let location = at.map(|position| Location { position, accuracy_m: None });
            out.show(
                client.post("/v1/sos", Distress { location, retry_key: None })?,
                |Accepted { id }| {
                    format!("SOS {id} is raised. `tidewater sos` says whom it has reached.")
                },
            )
        }
        Some(SosCommand::Respond { sos }) => {
            let sos = find(&sos, client)?;
            let done: Done = client.post(&format!("/v1/sos/{}/respond", sos.id), ())?;
            let told = match waits(&sos, client) {
                true => "Your response waits on this device. Use a radio if you can.",
                false => "Your response is on its way to the caller.",
            };
            out.show(done, |_| told.to_owned())
        }
        Some(SosCommand::Close { sos }) => {
            let sos = find(&sos, client)?;
            let done: Done = client.delete(&format!("/v1/sos/{}", sos.id))?;
            let told = match waits(&sos, client) {
                true => "It is closed here. The closing waits on this device, so others ring on.",
                false => "It is closed.",
            };
            out.show(done, |_| told.to_owned())
        }
    }
}

/// Whether the user's own is open, so that their positions go somewhere.
pub fn is_raised(client: &Client) -> Result<bool> {
    Ok(client
        .get::<Vec<Emergency>>("/v1/sos")?
        .iter()
        .any(|it| it.progress.is_some() && !it.groups.is_empty()))
}

/// Whether messages wait in some of its groups. It prints why, as `send` does.
fn waits(sos: &Emergency, client: &Client) -> bool {
    // The step has been taken, so a failure here must not have it sent again.
    let mut groups = lookup::groups(client).unwrap_or_default();
    groups.retain(|it| it.waiting.is_some() && sos.groups.contains(&it.id));
    for (group, note) in groups.iter().filter_map(|it| Some((it, describe_wait(it)?))) {
        writeln!(io::stderr(), "WAITING  {}: {note}", group.name).ok();
    }
    !groups.is_empty()
}

fn find(typed: &str, client: &Client) -> Result<Emergency> {
    let mut open: Vec<Emergency> = client.get("/v1/sos")?;
    let caller = lookup::person(client, typed).ok();
    open.retain(|it| lookup::is_start_of(typed, it.id) || Some(it.caller) == caller);
    match &open[..] {
        [one] => Ok(one.clone()),
        [] => anyhow::bail!("no open SOS fits {typed:?}; `tidewater sos` lists them"),
        _ => anyhow::bail!("several fit {typed:?}; give the ID that `tidewater sos` shows"),
    }
}

fn describe(sos: &Emergency, groups: &[Group]) -> String {
    let name = |&id: &PersonId| {
        lookup::everyone(groups)
            .find(|it| it.id == id)
            .map_or_else(|| short(id), |it| it.name.clone())
    };
    let names = |people: &[PersonId]| Vec::from_iter(people.iter().map(name)).join(", ");
    if sos.groups.is_empty() {
        let advice = "no group has it here, and nobody has closed it; raise another, or close it";
        return format!(
            "SOS {}  {}\n    IT MAY BE GOING UNHEARD: {advice}",
            sos.id,
            name(&sos.caller)
        );
    }
    let within = groups.iter().filter(|it| sos.groups.contains(&it.id)).map(|it| &*it.name);
    let mut lines = vec![format!(
        "SOS {}  {}  [{}]",
        sos.id,
        name(&sos.caller),
        Vec::from_iter(within).join(", ")
    )];
    lines.push(sos.located.map_or("no position yet".to_owned(), place));
    lines.push(match &sos.responders[..] {
        [] => "nobody has said that they are responding".to_owned(),
        responders => format!("responding: {}", names(responders)),
    });
    let is_held = |it: &Group| it.waiting.is_some() && sos.groups.contains(&it.id);
    lines.extend(groups.iter().filter(|it| sos.response_waits && is_held(it)).map(|it| {
        format!(
            "your response waits on this device for {}; `tidewater group show` says why",
            it.name
        )
    }));
    lines.extend(sos.passed_on_by.map(|it| format!("passed on by {}", name(&it))));
    lines.extend(
        sos.is_unconfirmed
            .then(|| "no member has confirmed it, and it may have been closed".to_owned()),
    );
    if let Some(SosProgress { reached, is_with_carrier, held }) = &sos.progress {
        lines.push(match &reached[..] {
            [] => "IT HAS REACHED NOBODY YET".to_owned(),
            reached => format!("reached: {}", names(reached)),
        });
        lines.extend(is_with_carrier.then(|| "a box or courier has it".to_owned()));
        let held = groups.iter().filter(|group| held.iter().any(|it| it.group == group.id));
        lines.extend(held.map(|it| {
            format!("it waits on this device for {}; `tidewater group show` says why", it.name)
        }));
    }
    lines.join("\n    ")
}

fn place(Located { location: Location { position, accuracy_m }, age_s, .. }: Located) -> String {
    let [lat, lon] = [position.lat_e7, position.lon_e7].map(|it| f64::from(it) / 1e7);
    let accuracy = accuracy_m.map_or(String::new(), |it| format!(" within {it} m"));
    format!("at {lat:.5},{lon:.5}{accuracy}, {}", ago(age_s.saturating_mul(1000)))
}
