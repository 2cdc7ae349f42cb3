//! A kit's groups have admins: those whom the roster marks, or else the officers.

use std::fs;

use serde_json::json;
use tidewater_core::api::Group;

use crate::{
    harness::{Node, eventually, fails_saying, tidewater},
    organisation::Office,
    rosters::{Roster, chartered, has_group},
};

/// The names of a group's admins, in order.
fn admins(node: &Node, name: &str) -> Vec<String> {
    let groups: Vec<Group> = node.api.get("/v1/groups").unwrap();
    let Some(group) = groups.into_iter().find(|it| it.name == name) else { return Vec::new() };
    let admins = group.members.into_iter().filter(|it| group.authority.admins.contains(&it.id));
    let mut names = Vec::from_iter(admins.map(|it| it.name));
    names.sort();
    names
}

fn doctor(node: &Node) -> String {
    String::from_utf8(tidewater(&node.data).arg("doctor").output().unwrap().stdout).unwrap()
}

#[test]
fn a_volunteer_can_neither_remove_an_officer_nor_change_the_group() {
    let office = Office::open();
    let mut roster = Roster::in_folder(office.0.path());
    roster.write(&["Ana,,All;Vans", "Ben,,All;Vans", "Base,yes,All"]);
    let made = roster.made(&chartered("kit"));
    assert_eq!(made["admins"], json!({ "All": ["Base"] }));
    assert!(made["notes"][0].as_str().unwrap().contains("remove any other: Vans."));
    let nodes = [0, 1, 2].map(|row| roster.start(row, &made["people"][row]));
    eventually("all have the group", || nodes.iter().all(|it| has_group(it, "All")));
    let [ana, ben, base] = &nodes;

    let changes = [&["group", "remove", "All", "Base"][..], &["group", "keep", "All", "1h"]];
    for (volunteer, change) in [ana, ben].into_iter().flat_map(|it| changes.map(|to| (it, to))) {
        fails_saying(tidewater(&volunteer.data).args(change), "only this group's admins");
    }
    base.cli(&["group", "remove", "All", "Ana"]);

    eventually("he has both", || has_group(ben, "Vans"));
    assert!(doctor(ben).contains("have messages erased: Vans."), "{}", doctor(ben));
    assert!(!doctor(base).contains("no admins"));
}

#[test]
fn those_whom_a_roster_marks_are_the_admins_in_later_kits_too() {
    let office = Office::open();
    let mut roster = Roster::in_folder(office.0.path());
    roster.write(&["Ana,,All", "Ben,,All", "Base,yes,All"]);
    let made = roster.made(&chartered("kit"));
    let nodes = [0, 1, 2].map(|row| roster.start(row, &made["people"][row]));
    eventually("all have the group", || nodes.iter().all(|it| has_group(it, "All")));
    let [ana, ben, base] = &nodes;

    let rows = "Name,Officer,Admin,Groups\nAna,,,All;Boats;Vans\nBen,,boats,All;Boats;Vans\nBase,yes,,All;Boats;Vans";
    fs::write(office.0.path().join("people.csv"), rows).unwrap();
    let made = roster.made(&chartered("kit2"));
    assert_eq!(made["admins"], json!({ "Boats": ["Ben"], "Vans": ["Base"] }));
    let admit = ["group", "admit", &roster.joins("kit2")];
    assert_eq!(made["to_found"], json!({ "Boats": "Ana", "Vans": "Ana" }));
    assert!(ana.cli(&admit).contains("Boats: founded here; invited Ben, Base"));
    eventually("all have the same admins", || {
        nodes.iter().all(|it| admins(it, "Boats") == ["Ben"] && admins(it, "Vans") == ["Base"])
    });

    ben.cli(&["group", "admins", "Boats", "Ben", "Ana"]);
    [ben, ana, base].iter().for_each(|it| _ = it.cli(&admit));
    assert_eq!(admins(ben, "Boats"), ["Ana", "Ben"], "the file has undone a later choice");
}
