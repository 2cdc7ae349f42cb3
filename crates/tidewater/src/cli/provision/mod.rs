//! `tidewater provision`: a data folder for each person on a roster, ready to copy to a device.
//!
//! [`plan`] says what of the [`Roster`] is new,
//! and [`folders`] makes it. With an organisation's [charter](super::charter), each is enrolled too.
//! A later kit extends the earlier ones, and leaves to [`admit`] what only a member can do.

pub mod admit;
mod folders;
mod plan;

use std::{
    collections::BTreeMap,
    fmt::Write,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use plan::Plan;
use serde::Serialize;
use tidewater_core::{PersonId, organisation::notice::Signatory};

use super::{
    args::ProvisionArgs,
    charter::{self, Charter},
    output::Output,
    register::{Founded, Register},
};
use crate::{
    draft::Draft,
    identity::Passphrase,
    roster::{Person, Roster, sheet, some_of},
    tables::write_csv,
};

/// What was made, or in a preview would be.
#[derive(Serialize)]
struct Outcome<P, G> {
    people: Vec<P>,
    groups: Vec<G>,
    /// For each group, the names of those whom a member has to add.
    to_add: BTreeMap<String, Vec<String>>,
    /// The names of those who are in an earlier kit.
    known: Vec<String>,
    notes: Vec<String>,
}

#[derive(Serialize)]
struct MadePerson {
    name: String,
    id: PersonId,
    folder: PathBuf,
    card: String,
}

#[derive(Serialize)]
struct PlannedGroup {
    name: String,
    founder: String,
    members: usize,
}

pub fn run(args: ProvisionArgs, out: Output) -> Result<()> {
    let read = || {
        let tables = sheet::read(&fs::read(&args.roster)?, args.encoding)?;
        Roster::read(&tables, args.sheet.as_deref())
    };
    let roster =
        read().with_context(|| format!("nothing was made from {}", args.roster.display()))?;
    ensure!(
        args.charter.is_some() || !roster.people.iter().any(|it| it.is_officer),
        "officers need an organisation; name it with --charter"
    );
    args.map.as_deref().map(crate::tiles::check).transpose()?;
    let Some(into) = args.out.as_deref().filter(|_| !args.preview) else {
        let register = earlier_register(&args)?;
        return preview(&Plan::of(roster, &register, &args)?, &register, out);
    };
    ensure!(
        !Draft::resume(into)?,
        "the kit that an earlier try had made in {} is whole now, and no other was made",
        into.display()
    );
    let advice = if args.charter.is_none() && Register::is_in(into) {
        format!(", and to add to this kit give --earlier {}", into.display())
    } else {
        String::new()
    };
    let is_new = Draft::has_room(into);
    ensure!(is_new, "{} is not empty; name a new folder with --out{advice}", into.display());

    let open = |folder| Charter::open(folder, Passphrase(args.passphrase_file.as_deref()));
    let charter = args.charter.as_deref().map(open).transpose()?;
    if let Some((charter, folder)) =
        charter.as_ref().zip(args.charter.as_ref()).filter(|_| args.still_lost)
    {
        charter::revoke_again(charter, folder)?;
    }
    let register = earlier_register(&args)?;
    let plan = Plan::of(roster, &register, &args)?;
    let mut made = Outcome::of(&plan, &register, Vec::new(), Vec::new());
    if !plan.newcomers.is_empty() || !plan.groups.is_empty() || !plan.desks.is_empty() {
        let (draft, signatory) = (Draft::begin(into)?, charter.as_ref().map(|it| &it.signatory));
        let outcome = make(&args, &plan, (&draft, into), register, signatory);
        args.charter.as_deref().map_or(Ok(()), Register::settle)?;
        (made.people, made.groups) =
            outcome.inspect_err(|_| _ = fs::remove_dir_all(draft.path()))?;
    }
    made.show(out, |made| describe_made(made, &plan, into))
}

fn earlier_register(args: &ProvisionArgs) -> Result<Register> {
    let Some(folder) = args.charter.as_ref().or(args.earlier.as_ref()) else {
        return Ok(Register::default());
    };
    ensure!(
        Register::is_in(folder),
        "{} has no register.csv. An organisation's folder has one, and so has a kit that was made \
         without an organisation, after version 0.1.0",
        folder.display()
    );
    ensure!(
        args.charter.is_some() || !Charter::is_in(folder),
        "{} is an organisation's folder; name it with --charter",
        folder.display()
    );
    Register::read(folder)
}

/// No key is on the disk before the register has it, and the register has none for good until the kit is whole.
fn make(
    args: &ProvisionArgs,
    plan: &Plan,
    (draft, into): (&Draft, &Path),
    earlier: Register,
    signatory: Option<&Signatory>,
) -> Result<(Vec<MadePerson>, Vec<Founded>)> {
    let (mut register, kit) = (earlier.clone(), draft.path());
    let folders = folders::make(plan, kit, &mut register, signatory)?;
    let people = register.people[earlier.people.len()..].iter().zip(&folders).map(|(entry, it)| {
        let folder = into.join(&it.name);
        MadePerson { name: entry.name.clone(), id: entry.id, folder, card: entry.card.clone() }
    });
    let people = Vec::from_iter(people);
    write_csv(&kit.join("people.csv"), &people)?;
    let founded = register.groups[earlier.groups.len()..].to_vec();
    admit::leave_file(plan, &mut register, kit)?;
    if let Some(map) = &args.map {
        let paths = Vec::from_iter(folders.iter().map(|it| kit.join(&it.name)));
        crate::tiles::install_in_all(map, &Vec::from_iter(paths.iter().map(PathBuf::as_path)))?;
    }
    let hold =
        |is_whole| args.charter.iter().try_for_each(|it| earlier.hold_for(it, kit, is_whole));
    args.charter.iter().try_for_each(|it| earlier.save_before_kit(it))?;
    hold(false)?;
    register.save(args.charter.as_deref().unwrap_or(kit))?;
    folders::give_keys(&folders, kit)?;
    hold(true)?;
    draft.finish()?;
    Ok((people, founded))
}

fn preview(plan: &Plan, register: &Register, out: Output) -> Result<()> {
    let groups = plan.groups.iter().filter_map(|(name, seats)| {
        let founder = plan.name(*seats.founding.first()?, &register.people).to_owned();
        Some(PlannedGroup { name: name.clone(), founder, members: seats.founding.len() })
    });
    Outcome::of(plan, register, plan.newcomers.clone(), groups.collect()).show(out, |planned| {
        let mut text =
            format!("Nothing is written. This would make {} data folders:", planned.people.len());
        for Person { name, address, site, role, is_officer, groups, .. } in &planned.people {
            let office = is_officer.then(|| "OFFICER".to_owned());
            let more = [office, Some(role.clone()), site.clone(), address.map(|it| it.to_string())];
            let more = more.into_iter().flatten().filter(|it| !it.is_empty());
            let more = String::from_iter(more.map(|it| format!(", {it}")));
            let groups = Vec::from_iter(groups.iter().map(String::as_str)).join("; ");
            _ = write!(
                text,
                "\n  {name}{more}: {}",
                if groups.is_empty() { "no group" } else { &groups }
            );
        }
        _ = write!(text, "\nAnd {} groups:", planned.groups.len());
        for PlannedGroup { name, founder, members } in &planned.groups {
            _ = write!(text, "\n  {name}: {members} members, founded by {founder}");
        }
        text + &planned.describe_earlier()
    })
}

fn describe_made(made: &Outcome<MadePerson, Founded>, plan: &Plan, into: &Path) -> String {
    let mut text = match (made.people.len(), made.to_add.len()) {
        (0, 0) if plan.desks.is_empty() => {
            "Nobody and nothing is new, so nothing was made.".to_owned()
        }
        (0, _) => "Nobody is new.".to_owned(),
        (count, _) => {
            format!("Made {count} data folders in {}, listed in people.csv.", into.display())
        }
    };
    for Founded { name, founder, members, .. } in made.groups.iter().filter(|it| !it.is_a_desks) {
        _ = write!(
            text,
            "\n  {name}: {members} members, invited once the node of {founder} is in reach"
        );
    }
    for name in &plan.desks {
        _ = write!(text, "\n  {name}: left to the desk, which founds a group of phones");
    }
    text += &made.describe_earlier();
    if !made.to_add.is_empty() {
        let file = into.join(admit::FILE);
        _ = write!(
            text,
            "\nFor that, run `tidewater group admit {}` on a member's node.",
            file.display()
        );
    }
    if !made.people.is_empty() {
        text +=
            "\nEach folder holds a person's secret key: move it to their device, and keep no copy.";
    }
    text
}

impl<P: Serialize, G: Serialize> Outcome<P, G> {
    /// `earlier` is the register before this kit.
    fn of(plan: &Plan, earlier: &Register, people: Vec<P>, groups: Vec<G>) -> Self {
        let name = |&place: &usize| plan.name(place, &earlier.people).to_owned();
        let to_add = plan.groups.iter().filter(|(_, seats)| !seats.to_add.is_empty());
        let to_add =
            to_add.map(|(group, it)| (group.clone(), it.to_add.iter().map(name).collect()));
        let (known, notes) = (plan.known.clone(), plan.notes.clone());
        Outcome { people, groups, to_add: to_add.collect(), known, notes }
    }

    fn describe_earlier(&self) -> String {
        let mut text = String::new();
        if !self.known.is_empty() {
            _ = write!(
                text,
                "\nIn an earlier kit, and given no second folder: {}.",
                some_of(&self.known)
            );
        }
        if !self.to_add.is_empty() {
            text += "\nA member has to add these:";
        }
        for (group, names) in &self.to_add {
            _ = write!(text, "\n  to {group}: {}", some_of(names));
        }
        text
    }

    /// The notes come last, where a long list does not push them off the screen.
    fn show(self, out: Output, words: impl FnOnce(&Self) -> String) -> Result<()> {
        let notes = self.notes.clone();
        out.show(self, words)?;
        notes.iter().for_each(|note| out.note(note));
        Ok(())
    }
}
