//! `tidewater provision`: a data folder for each person in a CSV file, ready to copy to a device.
//!
//! No network is used. Each person's node is opened once to make its card; then the first person
//! listed in each group founds it and adds the rest, as if they were out of reach. The
//! invitations go out when that founder's node starts, and each member has accepted them already.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    fs::File,
    io::Read,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_core::{
    Config, GroupId, PersonId,
    api::{MAX_MEMBERS, MAX_NAME_BYTES},
};

use super::output::{Output, lines};
use crate::{
    driver::{Clock, Recipe},
    folder::{Folder, create_private_dir, write_private},
    identity::Secret,
};

/// One line of the file.
#[derive(Deserialize)]
struct Row {
    name: String,
    address: SocketAddr,
    groups: String,
}

/// The whole file, checked.
struct Plan {
    people: Vec<Row>,
    /// Each group's members, as places in `people`.
    groups: BTreeMap<String, BTreeSet<usize>>,
}

#[derive(Serialize)]
struct Made {
    people: Vec<MadePerson>,
    groups: Vec<MadeGroup>,
}

#[derive(Serialize)]
struct MadePerson {
    name: String,
    id: PersonId,
    folder: PathBuf,
    card: String,
}

#[derive(Serialize)]
struct MadeGroup {
    name: String,
    id: GroupId,
    founder: String,
    members: usize,
}

pub fn run(csv: &Path, into: &Path, out: Output) -> Result<()> {
    let read = || Plan::read(File::open(csv)?);
    let plan = read().with_context(|| format!("nothing was made from {}", csv.display()))?;
    let is_new = into.read_dir().map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_new, "{} is not empty; name a new folder with --out", into.display());
    create_private_dir(into).with_context(|| format!("can't create {}", into.display()))?;

    let made = plan.carry_out(into)?;
    let mut index = csv::Writer::from_writer(Vec::new());
    made.people.iter().try_for_each(|person| index.serialize(person))?;
    write_private(&into.join("people.csv"), &index.into_inner()?)?;

    out.show(made, |made| {
        let groups = lines(&made.groups, |MadeGroup { name, founder, members, .. }| {
            format!("  {name}: {members} members, invited once the node of {founder} is in reach")
        });
        format!(
            "Made {} data folders in {}, listed in people.csv.\n{groups}\n\
             Each folder holds a person's secret key: move it to their device, and keep no copy.",
            made.people.len(),
            into.display()
        )
    })
}

impl Plan {
    /// Finds every mistake that would stop the work halfway.
    fn read(file: impl Read) -> Result<Plan> {
        let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(file);
        let mut plan = Plan { people: Vec::new(), groups: BTreeMap::new() };
        let mut addresses = HashSet::new();
        for (place, row) in reader.deserialize::<Row>().enumerate() {
            let row = row.context("the columns must be name, address (IP:PORT) and groups")?;
            let (line, address) = (place + 2, row.address);
            ensure!(
                !address.ip().is_unspecified() && address.port() != 0,
                "line {line}: nobody can send to {address}; give the device's own address"
            );
            ensure!(addresses.insert(address), "line {line}: someone else has {address} already");
            check_name(&row.name, line)?;
            for group in row.groups.split(';').map(str::trim).filter(|name| !name.is_empty()) {
                check_name(group, line)?;
                let members = plan.groups.entry(group.to_owned()).or_default();
                members.insert(place);
                ensure!(
                    members.len() <= MAX_MEMBERS,
                    "line {line}: {group} has more than {MAX_MEMBERS} members; split it in two"
                );
            }
            plan.people.push(row);
        }
        ensure!(!plan.people.is_empty(), "it lists nobody; add a line for each person");
        Ok(plan)
    }

    fn carry_out(&self, into: &Path) -> Result<Made> {
        let clock = Clock::start();
        let mut made = Made { people: Vec::new(), groups: Vec::new() };
        let mut recipes = Vec::new();
        for (place, Row { name, address, .. }) in self.people.iter().enumerate() {
            let recipe = new_folder(&into.join(folder_name(place, name)), *address)?;
            let mut opened = recipe.open(clock.now())?;
            opened.node.set_name(clock.now(), name)?;
            opened.sync(clock.now())?;
            let (id, card) = (opened.node.id(), opened.node.card());
            made.people.push(MadePerson {
                name: name.clone(),
                id,
                folder: recipe.folder.clone(),
                card,
            });
            opened.close()?;
            recipes.push(recipe);
        }
        for (name, members) in &self.groups {
            let founder = *members.first().expect("a group is listed because of a member");
            let cards: Vec<_> =
                members.iter().skip(1).map(|&m| made.people[m].card.clone()).collect();
            let mut opened = recipes[founder].open(clock.now())?;
            let id = opened.node.create_group(clock.now(), name)?;
            opened.node.add(clock.now(), id, &cards)?;
            opened.sync(clock.now())?;
            opened.close()?;
            let founder = self.people[founder].name.clone();
            made.groups.push(MadeGroup { name: name.clone(), id, founder, members: members.len() });
        }
        for (place, recipe) in recipes.iter().enumerate() {
            let mut opened = recipe.open(clock.now())?;
            let groups = made.groups.iter().filter(|it| self.groups[&it.name].contains(&place));
            groups.for_each(|group| opened.node.accept_in_advance(group.id));
            opened.sync(clock.now())?;
            opened.close()?;
        }
        Ok(made)
    }
}

fn check_name(name: &str, line: usize) -> Result<()> {
    ensure!(
        (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control),
        "line {line}: a name needs 1 to {MAX_NAME_BYTES} bytes, on one line"
    );
    Ok(())
}

fn new_folder(path: &Path, address: SocketAddr) -> Result<Recipe> {
    let folder = Folder::at(path);
    let secret = Secret::generate();
    secret.save(&folder.identity(), None)?;
    write_private(&folder.config(), format!("advertise = \"{address}\"\n").as_bytes())?;
    Ok(Recipe {
        folder: path.to_owned(),
        identity: secret.identity(),
        config: Config::new(address),
    })
}

/// Numbered, because two people may share a name.
fn folder_name(place: usize, name: &str) -> String {
    let plain = name.to_lowercase().replace(|c: char| !c.is_alphanumeric(), "-");
    format!("{:04}-{plain}", place + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(rows: &str) -> Result<Plan> {
        Plan::read(format!("name,address,groups\n{rows}").as_bytes())
    }

    #[test]
    fn groups_are_gathered_from_each_persons_line() {
        let plan = read("Base, 192.0.2.1:1, ops; boats\nBoat 1, [fd00::2]:1, boats;").unwrap();
        assert_eq!(plan.groups["ops"], BTreeSet::from([0]));
        assert_eq!(plan.groups["boats"], BTreeSet::from([0, 1]));
    }

    #[test]
    fn a_mistake_is_reported_with_its_line() {
        let crowd: String = (1..=501).map(|port| format!("P,192.0.2.1:{port},all\n")).collect();
        for (rows, line) in [
            ("A,192.0.2.1:1,g\nB,192.0.2.1:1,g", "line 3"),
            ("A,192.0.2.1,g", "line: 2"),
            (",192.0.2.1:1,g", "line 2"),
            (&crowd, "line 502"),
        ] {
            let error = format!("{:#}", read(rows).err().unwrap());
            assert!(error.contains(line), "{error}");
        }
    }

    #[test]
    fn a_name_cannot_lead_out_of_the_folder() {
        assert_eq!(folder_name(0, "../Boat 1"), "0001----boat-1");
    }
}
