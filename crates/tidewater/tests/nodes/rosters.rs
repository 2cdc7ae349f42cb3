//! Rosters as people keep them: previewed, provisioned, changed, and given again.

use std::{
    fs,
    net::UdpSocket,
    path::{Path, PathBuf},
    process::Command,
};

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_core::GroupId;

use crate::{
    harness::{Node, PRIVATE, eventually, fails_saying, succeeds, tidewater},
    organisation::Office,
};

/// A roster in which each person has a port, which is kept for them until their node starts.
pub struct Roster {
    folder: PathBuf,
    ports: Vec<Option<UdpSocket>>,
    addresses: Vec<String>,
}

impl Roster {
    pub fn in_folder(folder: &Path) -> Roster {
        let ports = [(); 5].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let addresses = ports.iter().map(|it| it.local_addr().unwrap().to_string()).collect();
        Roster { folder: folder.to_owned(), ports: ports.map(Some).into(), addresses }
    }

    /// Rows of name, officer and groups.
    pub fn write(&self, rows: &[&str]) {
        let rows = self.addresses.iter().zip(rows).map(|(at, row)| format!("{at},{row}\n"));
        let text = format!("Address,Name,Officer,Groups\n{}", String::from_iter(rows));
        fs::write(self.folder.join("people.csv"), text).unwrap();
    }

    pub fn provision(&self, flags: &[&str]) -> Command {
        let mut command = tidewater(&self.folder);
        command.current_dir(&self.folder).args(["provision", "people.csv"]).args(flags);
        command
    }

    pub fn made(&self, flags: &[&str]) -> Value {
        serde_json::from_str(&succeeds(self.provision(flags).arg("--json"))).unwrap()
    }

    /// Starts the node of the person on this row, counted from 0.
    pub fn start(&mut self, row: usize, person: &Value) -> Node {
        let mut flags = PRIVATE;
        flags[1] = &self.addresses[row];
        self.ports[row] = None;
        Node::start_in(&self.folder.join(person["folder"].as_str().unwrap()), &flags)
    }

    pub fn joins(&self, kit: &str) -> String {
        self.folder.join(kit).join("joins.csv").display().to_string()
    }
}

pub fn chartered(kit: &str) -> [&str; 6] {
    ["--charter", "relief", "--passphrase-file", "words", "--out", kit]
}

/// Writes a group's ID into each row of a list that has only that group.
pub fn write_id(file: &str, id: GroupId) {
    let text = fs::read_to_string(file).unwrap();
    let rows = text.lines().skip(1).map(|row| {
        let [group, _, rest] = row.splitn(3, ',').collect::<Vec<_>>()[..] else { panic!("{row}") };
        format!("\n{group},{id},{rest}")
    });
    fs::write(file, text.lines().next().unwrap().to_owned() + &String::from_iter(rows)).unwrap();
}

fn names(people: &Value) -> Vec<&str> {
    people.as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap()).collect()
}

pub fn group(made: &Value, place: usize) -> GroupId {
    made["groups"][place]["id"].as_str().unwrap().parse().unwrap()
}

/// What `doctor` says of the node's kit.
fn waits(node: &Node) -> Vec<String> {
    let found = tidewater(&node.data).args(["doctor", "--json"]).output().unwrap().stdout;
    let found: Vec<Value> = serde_json::from_slice(&found).unwrap();
    let of_kit = found.iter().filter(|it| it["check"] == "kit");
    of_kit.map(|it| it["message"].as_str().unwrap().to_owned()).collect()
}

pub fn has_group(node: &Node, name: &str) -> bool {
    let groups: Vec<Value> = node.api.get("/v1/groups").unwrap();
    groups.iter().any(|it| it["name"] == name && it["standing"] == "member")
}

#[test]
fn a_workbook_is_previewed_without_writing_and_then_provisioned() {
    let dir = TempDir::new().unwrap();
    let roster = Roster::in_folder(dir.path());
    fs::write(dir.path().join("people.csv"), include_bytes!("../rosters/team.xlsx")).unwrap();
    let shown = succeeds(&mut roster.provision(&["--preview", "--out", "kit"]));
    assert!(shown.contains("José Núñez: Boats; Everyone; Fuel"), "{shown}");
    assert!(shown.contains("Everyone: 3 members, founded by База"), "{shown}");
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
    let made = roster.made(&["--out", "kit"]);
    assert_eq!(names(&made["people"]), ["База", "José Núñez", "7"]);
    assert_eq!(names(&made["groups"]), ["Boats", "Everyone", "Fuel", "Logistics"]);
}

#[test]
fn a_roster_in_a_code_page_makes_nothing_until_that_is_named() {
    let dir = TempDir::new().unwrap();
    let roster = Roster::in_folder(dir.path());
    fs::write(dir.path().join("people.csv"), b"Name;Groups\r\n\xc1\xe0\xe7\xe0;All\r\n").unwrap();
    fails_saying(&mut roster.provision(&["--out", "kit"]), "code page is in doubt, since line 2");
    assert!(!dir.path().join("kit").exists());
    let made = roster.made(&["--out", "kit", "--encoding", "windows-1251"]);
    assert_eq!(names(&made["people"]), ["База"]);
}

#[test]
fn a_changed_roster_adds_only_what_is_new_and_the_newcomer_gets_their_groups() {
    let office = Office::open();
    let mut roster = Roster::in_folder(office.0.path());
    roster.write(&["Base,yes,All", "Ana,,All"]);
    let first = roster.made(&chartered("kit"));
    let [base, ana] = [0, 1].map(|row| roster.start(row, &first["people"][row]));
    ana.await_membership(group(&first, 0));

    let again = succeeds(&mut roster.provision(&chartered("kit2")));
    assert!(again.contains("nothing is new") && !office.0.path().join("kit2").exists(), "{again}");

    roster.write(&["base,yes,all;Command", "Ana,,All;Boats;Command", "Luis,,ALL;Boats"]);
    let planned = roster.made(&["--charter", "relief", "--preview"]);
    let second = roster.made(&chartered("kit2"));
    for outcome in [&planned, &second] {
        assert_eq!(names(&outcome["people"]), ["Luis"]);
        assert_eq!(names(&outcome["groups"]), ["Boats"]);
        let to_add = json!({ "all": ["Luis"], "Boats": ["Ana"], "Command": ["Base", "Ana"] });
        assert_eq!(outcome["to_add"], to_add);
    }
    let register = fs::read_to_string(office.0.path().join("relief/register.csv")).unwrap();
    assert_eq!((register.lines().count(), register.matches(",true,").count()), (4, 1));
    assert_eq!(roster.made(&["--charter", "relief", "--preview"])["to_add"], json!({}));

    let luis = roster.start(2, &second["people"][0]);
    assert!(matches!(&waits(&luis)[..], [it] if it.starts_with("all") && it.contains("admit")));
    let admit = ["group", "admit", &roster.joins("kit2")];
    let said = base.cli(&admit);
    assert!(said.contains("all: invited Luis") && said.contains("Boats: NOT DONE"), "{said}");
    luis.cli(&admit);
    luis.await_membership(group(&first, 0));
    ana.await_membership(group(&second, 0));
    eventually("the new group of earlier people is there", || has_group(&ana, "Command"));
    assert_eq!(waits(&luis), [""; 0]);
    luis.send(group(&first, 0), "here");
    ana.await_inbox(&["here"]);

    base.cli(&["group", "remove", "All", "Luis"]);
    assert!(base.cli(&admit).contains("all: removed or lost"));
    assert_eq!(base.group(group(&first, 0)).unwrap().members.len(), 2);
    assert_eq!(base.api.get::<Vec<Value>>("/v1/groups").unwrap().len(), 2);
}

#[test]
fn a_respelled_officer_gets_no_second_kit() {
    let office = Office::open();
    let roster = Roster::in_folder(office.0.path());
    roster.write(&["José,yes,All"]);
    roster.made(&chartered("kit"));
    roster.write(&["Jose,yes,All"]);
    fails_saying(&mut roster.provision(&chartered("kit2")), "\"Jose\" looks like \"José\"");
    roster.write(&["Jose,yes,All", "José,yes,All"]);
    let second = roster.made(&chartered("kit2"));
    assert_eq!(names(&second["people"]), ["Jose"]);
    assert!(second["notes"][0].as_str().unwrap().starts_with("New officers"));
}

#[test]
fn a_wholly_renamed_officer_gets_no_second_kit() {
    let office = Office::open();
    let roster = Roster::in_folder(office.0.path());
    roster.write(&["Base,yes,All", "Luis,,All"]);
    roster.made(&chartered("kit"));
    roster.write(&["Command post,yes,All", "Luis,,All"]);
    fails_saying(&mut roster.provision(&chartered("kit2")), "lacks an earlier one (Base)");
    roster.write(&["Command post,yes,All", "Base,yes,All", "Luis,,All"]);
    assert_eq!(names(&roster.made(&chartered("kit2"))["people"]), ["Command post"]);
}

#[test]
fn a_register_without_a_list_of_groups_founds_none_of_them_again() {
    let office = Office::open();
    let mut roster = Roster::in_folder(office.0.path());
    roster.write(&["Base,,All"]);
    let first = roster.made(&chartered("kit"));
    fs::remove_file(office.0.path().join("relief/groups.csv")).unwrap();
    roster.write(&["Base,yes,All", "Luis,,All"]);
    let second = roster.made(&chartered("kit2"));
    assert!(second["notes"][0].as_str().unwrap().contains("Base has another role or office"));
    let base = roster.start(0, &first["people"][0]);
    let luis = roster.start(1, &second["people"][0]);
    assert_eq!(waits(&luis).len(), 1);
    write_id(&roster.joins("kit2"), group(&first, 0));
    base.cli(&["group", "admit", &roster.joins("kit2")]);
    luis.await_membership(group(&first, 0));
    assert_eq!(waits(&luis), [""; 0]);
}

#[test]
fn a_team_without_an_organisation_is_extended_from_its_last_kit() {
    let dir = TempDir::new().unwrap();
    let mut roster = Roster::in_folder(dir.path());
    roster.write(&["Base,,All"]);
    let first = roster.made(&["--out", "kit"]);
    roster.write(&["Base,,All", "Luis,,All"]);
    fails_saying(&mut roster.provision(&["--out", "kit"]), "--earlier kit");
    let second = roster.made(&["--out", "kit2", "--earlier", "kit"]);
    assert_eq!(names(&second["people"]), ["Luis"]);
    assert_eq!(roster.made(&["--preview", "--earlier", "kit2"])["people"], json!([]));
    let base = roster.start(0, &first["people"][0]);
    let luis = roster.start(1, &second["people"][0]);
    fails_saying(tidewater(&luis.data).args(["group", "admit", &roster.joins("kit2")]), "none");
    base.cli(&["group", "admit", &roster.joins("kit2")]);
    luis.await_membership(group(&first, 0));
    assert!(!luis.group(group(&first, 0)).unwrap().is_request);
}

#[test]
fn the_doctor_says_which_groups_of_a_kit_wait_and_for_whom() {
    let dir = TempDir::new().unwrap();
    let mut roster = Roster::in_folder(dir.path());
    roster.write(&["Harbour desk,,Night shift", "Ana,,Night shift;Boats"]);
    let made = roster.made(&["--out", "kit"]);
    let ana = roster.start(1, &made["people"][1]);
    let said = waits(&ana);
    assert!(matches!(&said[..], [it] if it.starts_with("Night shift")), "{said:?}");
    assert!(said[0].contains("waits for Harbour desk"), "{said:?}");
    assert!(!String::from_utf8_lossy(&fs::read(ana.data.join("kit")).unwrap()).contains("shift"));

    let _desk = roster.start(0, &made["people"][0]);
    let night = group(&made, 1);
    ana.await_membership(night);
    assert_eq!(waits(&ana), [""; 0]);
    ana.cli(&["group", "leave", "Night shift"]);
    eventually("it can be deleted", || {
        ana.api.delete::<Value>(&format!("/v1/groups/{night}")).is_ok()
    });
    assert_eq!(waits(&ana), [""; 0]);
}

#[test]
fn a_colleague_is_added_by_name_and_an_impostor_or_a_lost_device_is_not() {
    let office = Office::open();
    let (made, [chief, ana, _luis]) = office.kit("kit", ["Chief,,yes,Ops", "Ana,,,", "Luis,,,"]);
    let impostor = Node::start();
    impostor.cli(&["name", "Marta"]);
    chief.found(&[&impostor]);
    let (ops, add) = (group(&made, 0), |names: &[&str]| {
        let mut command = tidewater(&chief.data);
        command.args(["group", "add", made["groups"][0]["id"].as_str().unwrap()]).args(names);
        command
    });
    chief.cli(&["lost", "Luis"]);
    fails_saying(&mut add(&["Ana", "Marta"]), "knows no colleague \"Marta\"");
    fails_saying(&mut add(&["Luis"]), "knows no colleague \"Luis\"");
    assert_eq!(chief.group(ops).unwrap().members.len(), 1);
    succeeds(&mut add(&["ana"]));
    ana.await_membership(ops);
}
