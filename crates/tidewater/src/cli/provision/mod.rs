//! `tidewater provision`: a data folder for each person in a CSV file, ready to copy to a device.
//!
//! No network is used. Each person's node is opened once to make its card; then the first person
//! listed in each group founds it and adds the rest, as if they were out of reach. The
//! invitations go out when that founder's node starts, and each member has accepted them already.
//!
//! Nobody needs an address. Those who have none find each other when they are on one network, or
//! through the first few who do have one, whose cards they are given as contacts.
//!
//! With an organisation's [charter](super::charter), each is enrolled too. A later kit extends the
//! earlier ones, but can't put anyone in their groups: only a member can do that.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use tidewater_core::{
    Config, GroupId, PersonId,
    api::{MAX_MEMBERS, MAX_NAME_BYTES},
};

use super::{
    args::ProvisionArgs,
    charter::{Charter, Entry},
    output::{Output, lines},
    sheet,
};
use crate::{
    driver::{Clock, Recipe},
    folder::{Folder, create_private_dir, write_private},
    identity::{Passphrase, Secret},
};

/// As many contacts as a node keeps.
const ANCHORS: usize = 3;

const SWALLOWED: &str = "a quotation mark is not closed, and hides the rows after it; if that is \
                         one cell of several lines, put it on one";

/// One person of the file.
struct Row {
    name: String,
    address: Option<SocketAddr>,
    site: Option<String>,
    role: String,
    is_officer: bool,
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
    /// For each group of an earlier kit, the names of those whom a member has to add.
    to_add: BTreeMap<String, Vec<String>>,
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

pub fn run(args: ProvisionArgs, out: Output) -> Result<()> {
    let ProvisionArgs { csv, out: into, charter, passphrase_file } = &args;
    let read = || Plan::read(&fs::read(csv)?);
    let plan = read().with_context(|| format!("nothing was made from {}", csv.display()))?;
    let is_new = into.read_dir().map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_new, "{} is not empty; name a new folder with --out", into.display());
    let charter =
        charter.as_ref().map(|it| Charter::open(it, Passphrase(passphrase_file.as_deref())));
    let mut charter = charter.transpose()?;
    let has_officers = plan.people.iter().any(|row| row.is_officer);
    ensure!(
        charter.is_some() || !has_officers,
        "officers need an organisation; name it with --charter"
    );
    create_private_dir(into).with_context(|| format!("can't create {}", into.display()))?;

    let made = plan.carry_out(into, charter.as_mut())?;
    charter.as_ref().map(Charter::save).transpose()?;
    let mut index = csv::Writer::from_writer(Vec::new());
    made.people.iter().try_for_each(|person| index.serialize(person))?;
    write_private(&into.join("people.csv"), &index.into_inner()?)?;

    out.show(made, |made| {
        let groups = lines(&made.groups, |MadeGroup { name, founder, members, .. }| {
            format!("  {name}: {members} members, invited once the node of {founder} is in reach")
        });
        let to_add = made.to_add.iter().map(|(group, names)| {
            format!("\n  {group} is from an earlier kit; have a member add {}", names.join(", "))
        });
        let groups = groups + &to_add.collect::<String>();
        format!(
            "Made {} data folders in {}, listed in people.csv.\n{groups}\n\
             Each folder holds a person's secret key: move it to their device, and keep no copy.",
            made.people.len(),
            into.display()
        )
    })
}

impl Plan {
    /// Finds every mistake that would stop the work halfway, and lists them all.
    fn read(file: &[u8]) -> Result<Plan> {
        let rows = sheet::read(file);
        if let Some(headings) = rows.first().filter(|it| it.has_swallowed) {
            bail!("row {}: {SWALLOWED}", headings.number);
        }
        let Some((headings, rows)) = rows.split_first().filter(|(_, rest)| !rest.is_empty()) else {
            bail!("it lists nobody; write the headings, and then a row for each person");
        };
        let ([name, groups], [address, site]) = find_columns(headings)?;
        let [role, officer] =
            ["role", "officer"].map(|it| column(headings, it).unwrap_or(usize::MAX));
        let mut plan = Plan { people: Vec::new(), groups: BTreeMap::new() };
        let (mut mistakes, mut taken) = (Vec::new(), HashMap::new());
        for (place, sheet::Row { number, cells, has_swallowed }) in rows.iter().enumerate() {
            let mut note = |mistake: String| mistakes.push(format!("  row {number}: {mistake}"));
            if *has_swallowed {
                note(SWALLOWED.to_owned());
            }
            let cell = |column: usize| cells.get(column).map_or("", String::as_str);
            let name = cell(name).to_owned();
            check_name(&name).unwrap_or_else(&mut note);
            let role = cell(role).to_owned();
            if !role.is_empty() {
                check_name(&role).unwrap_or_else(&mut note);
            }
            let is_officer = read_yes(cell(officer)).map_err(&mut note).unwrap_or_default();
            let [address, site] =
                [address, site].map(|at| at.map(cell).filter(|it| !it.is_empty()));
            let address = address.and_then(|text| read_address(text).map_err(&mut note).ok());
            if let Some(address) = address
                && let first = *taken.entry(address).or_insert(number)
                && first != number
            {
                note(format!("row {first} has {address} already"));
            }
            plan.people.push(Row {
                name,
                address,
                site: site.map(str::to_owned),
                role,
                is_officer,
            });
            // In a file that was written by hand, a list of groups may spill over its last column.
            let spilled = cells.get(headings.cells.len()..).unwrap_or_default();
            if groups + 1 < headings.cells.len() && !spilled.concat().is_empty() {
                note("it has more cells than there are headings".to_owned());
            }
            let lists = spilled.iter().map(String::as_str).chain([cell(groups)]);
            let listed = lists.flat_map(|list| list.split([';', ',', '\n'])).map(str::trim);
            for group in listed.filter(|group| !group.is_empty()) {
                check_name(group).and_then(|()| plan.seat(place, group)).unwrap_or_else(&mut note);
            }
        }
        ensure!(mistakes.is_empty(), "put these right, and try again:\n{}", mistakes.join("\n"));
        Ok(plan)
    }

    /// "Boats" and "boats" are one group, which is spelled as it first was.
    fn seat(&mut self, place: usize, group: &str) -> Result<(), String> {
        let known = self.groups.keys().find(|it| it.to_lowercase() == group.to_lowercase());
        let members =
            self.groups.entry(known.map_or(group, String::as_str).to_owned()).or_default();
        if members.insert(place) && members.len() == MAX_MEMBERS + 1 {
            return Err(format!("{group} has more than {MAX_MEMBERS} members; split it in two"));
        }
        Ok(())
    }

    fn carry_out(&self, into: &Path, mut charter: Option<&mut Charter>) -> Result<Made> {
        let clock = Clock::start();
        let mut made = Made { people: Vec::new(), groups: Vec::new(), to_add: BTreeMap::new() };
        let earlier = charter.as_ref().map_or(&[][..], |charter| &charter.register);
        let (first, earlier) = (earlier.len(), earlier.iter().flat_map(|it| it.groups.split(';')));
        let earlier: BTreeSet<_> = earlier.map(str::to_lowercase).collect();
        let mut recipes = Vec::new();
        for (place, row @ Row { name, role, is_officer, .. }) in self.people.iter().enumerate() {
            let recipe = new_folder(&into.join(folder_name(place, name)), row)?;
            let mut opened = recipe.open_kit(clock.now())?;
            opened.node.set_name(clock.now(), name)?;
            if let Some(charter) = &mut charter {
                // Colleagues' cards are to have their certificates, so each is enrolled twice.
                let (id, card) = (opened.node.id(), String::new());
                let groups = self.groups.iter().filter(|(_, members)| members.contains(&place));
                let groups = Vec::from_iter(groups.map(|(name, _)| name.as_str())).join(";");
                let (name, role, is_officer) = (name.clone(), role.clone(), *is_officer);
                charter.register.push(Entry { name, role, is_officer, groups, id, card });
                opened.node.enrol(clock.now(), &charter.enrolment(first + place, &[], true)?)?;
                charter.register[first + place].card = opened.node.card();
            }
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
            if earlier.contains(&name.to_lowercase()) {
                let names = members.iter().map(|&member| self.people[member].name.clone());
                made.to_add.insert(name.clone(), names.collect());
                continue;
            }
            let founder = *members.first().expect("a group is listed because of a member");
            let cards: Vec<_> =
                members.iter().skip(1).map(|&m| made.people[m].card.clone()).collect();
            let mut opened = recipes[founder].open_kit(clock.now())?;
            let id = opened.node.create_group(clock.now(), name)?;
            opened.node.add(clock.now(), id, &cards)?;
            opened.sync(clock.now())?;
            opened.close()?;
            let founder = self.people[founder].name.clone();
            made.groups.push(MadeGroup { name: name.clone(), id, founder, members: members.len() });
        }
        let anchors = made.people.iter().zip(&self.people).filter(|(_, row)| row.address.is_some());
        let anchors: Vec<_> = anchors.map(|(person, _)| &person.card).take(ANCHORS).collect();
        let cards = charter.as_deref().map(Charter::cards).transpose()?.unwrap_or_default();
        for (place, recipe) in recipes.iter().enumerate() {
            let mut opened = recipe.open_kit(clock.now())?;
            if let Some(charter) = &charter {
                opened.node.enrol(clock.now(), &charter.enrolment(first + place, &cards, true)?)?;
            }
            for card in anchors.iter().filter(|_| self.people[place].address.is_none()) {
                opened.node.meet(clock.now(), card)?;
            }
            let groups = made.groups.iter().filter(|it| self.groups[&it.name].contains(&place));
            groups.for_each(|group| opened.node.accept_in_advance(group.id));
            opened.sync(clock.now())?;
            opened.close()?;
        }
        Ok(made)
    }
}

/// Where the name and the groups are, and the address and the site if there are any. Other columns
/// are the user's own business.
fn find_columns(headings: &sheet::Row) -> Result<([usize; 2], [Option<usize>; 2])> {
    let find = |wanted| column(headings, wanted);
    match [find("name"), find("groups").or(find("group"))] {
        [Some(name), Some(groups)] => Ok(([name, groups], [find("address"), find("site")])),
        _ => bail!(
            "row {} needs the headings Name and Groups, and has {:?}",
            headings.number,
            headings.cells
        ),
    }
}

fn column(headings: &sheet::Row, wanted: &str) -> Option<usize> {
    headings.cells.iter().position(|it| it.eq_ignore_ascii_case(wanted))
}

fn read_yes(text: &str) -> Result<bool, String> {
    match &*text.to_lowercase() {
        "yes" | "sí" | "si" | "true" | "x" => Ok(true),
        "no" | "false" | "" => Ok(false),
        _ => Err(format!("{text:?} does not say whether this is an officer; write yes or no")),
    }
}

fn read_address(text: &str) -> Result<SocketAddr, String> {
    match text.parse::<SocketAddr>() {
        Ok(address) if !address.ip().is_unspecified() && address.port() != 0 => Ok(address),
        Ok(address) => Err(format!("nobody can send to {address}; give the device's own address")),
        Err(_) => Err(format!(
            "{text:?} is no address; write IP:PORT, such as 10.20.0.1:4747, or nothing"
        )),
    }
}

fn check_name(name: &str) -> Result<(), String> {
    let fits = (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control);
    let mistake =
        || format!("{name:?} is no name; one needs 1 to {MAX_NAME_BYTES} bytes, on one line");
    fits.then_some(()).ok_or_else(mistake)
}

fn new_folder(path: &Path, row: &Row) -> Result<Recipe> {
    let folder = Folder::at(path);
    let secret = Secret::generate();
    secret.save(&folder.identity(), None)?;
    let keys = [("advertise", row.address.map(|it| it.to_string())), ("site", row.site.clone())];
    let keys = BTreeMap::from_iter(keys.into_iter().filter_map(|(key, value)| Some((key, value?))));
    write_private(&folder.config(), toml::to_string(&keys)?.as_bytes())?;
    let config = Config { addresses: Vec::from_iter(row.address), ..Config::default() };
    Ok(Recipe { folder: path.to_owned(), identity: secret.identity(), config })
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
    fn a_mistake_is_reported_with_its_row() {
        let crowd: String = (1..=501).map(|port| format!("P,192.0.2.1:{port},all\n")).collect();
        for (rows, line) in [
            ("A,192.0.2.1:1,g\nB,192.0.2.1:1,g", "row 3"),
            ("A,192.0.2.1,g", "row 2"),
            (",192.0.2.1:1,g", "row 2"),
            (&crowd, "row 502"),
        ] {
            let error = format!("{:#}", read(rows).err().unwrap());
            assert!(error.contains(line), "{error}");
        }
    }

    #[test]
    fn headings_may_be_in_capitals_and_in_any_order_among_others() {
        let file =
            "Phone;ADDRESS;Name;Groups\n1;192.0.2.1:1;A;Ops;Boats\n2;192.0.2.2:1;B;ops, fuel";
        let groups = Vec::from_iter(Plan::read(file.as_bytes()).unwrap().groups);
        let expected = [("Boats", &[0][..]), ("Ops", &[0, 1]), ("fuel", &[1])];
        assert_eq!(groups, expected.map(|(name, of)| (name.into(), of.iter().copied().collect())));
    }

    #[test]
    fn all_mistakes_are_listed_at_once() {
        let error =
            read("A,192.0.2.1:1,g\n,nowhere,g\n\nC,192.0.2.1:1,g").err().unwrap().to_string();
        let rows: Vec<_> = error.lines().skip(1).map(|line| &line.trim()[..5]).collect();
        assert_eq!(rows, ["row 3", "row 3", "row 5"], "{error}");
    }

    #[test]
    fn a_name_cannot_lead_out_of_the_folder() {
        assert_eq!(folder_name(0, "../Boat 1"), "0001----boat-1");
    }
}
