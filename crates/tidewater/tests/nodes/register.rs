//! A charter's register knows every key that was signed, and a tool that is killed leaves all or nothing.

use std::{
    fs,
    os::unix::fs::{MetadataExt, chown},
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use serde_json::json;
use tempfile::TempDir;
use tidewater::identity::{Passphrase, Secret, papers};

use crate::{
    harness::{Node, fails_saying, succeeds, tidewater},
    organisation::Office,
    rosters::Roster,
    shim,
};

const PROVISION: [&str; 6] = ["provision", "people.csv", "--charter", "relief", "--out", "kit"];

/// Runs a command on a copy of the office, and kills it before its first write; then before its second, and so on.
fn kill_at_each_write(office: &Office, args: &[&str], check: impl Fn(&Office, &Path)) {
    let killer = shim::build("tests/nodes/killer.c", "killer.so");
    for at in 1.. {
        let copy = Office(TempDir::new().unwrap());
        succeeds(Command::new("cp").arg("-aT").args([office.0.path(), copy.0.path()]));
        let mut command = copy.run(args);
        let status = command
            .env("LD_PRELOAD", &killer)
            .env("KILL_AT", at.to_string())
            .output()
            .unwrap()
            .status;
        check(&copy, copy.0.path());
        if status.code().is_some() {
            return assert!(status.success() && at > 1);
        }
    }
}

fn identities(folder: &Path) -> Vec<PathBuf> {
    let paths = folder.read_dir().into_iter().flatten().map(|it| it.unwrap().path());
    paths.flat_map(|it| if it.ends_with("identity") { vec![it] } else { identities(&it) }).collect()
}

fn register(folder: &Path) -> String {
    fs::read_to_string(folder.join("relief/register.csv")).unwrap()
}

#[test]
fn a_provision_that_is_killed_leaves_no_key_unregistered_and_can_be_run_again() {
    let office = Office::open();
    fs::write(office.0.path().join("people.csv"), "Name,Officer,Groups\nBase,yes,All").unwrap();
    kill_at_each_write(&office, &PROVISION, |office, folder| {
        let is_registered = |it: &PathBuf| {
            register(folder)
                .contains(&Secret::load(it, Passphrase(None)).unwrap().identity().id().to_string())
        };
        assert!(identities(folder).iter().all(is_registered));
        if !folder.join("kit").exists() {
            succeeds(&mut office.run(&PROVISION));
        }
        assert_eq!(identities(folder), [folder.join("kit/0001-base/identity")]);
        assert!(
            identities(folder).iter().all(is_registered) && register(folder).lines().count() == 2
        );
    });
}

#[test]
fn a_provision_into_a_folder_that_is_there_is_whole_once_it_has_been_run_again() {
    let office = Office::open();
    fs::write(office.0.path().join("people.csv"), "Name,Groups\nBase,All").unwrap();
    fs::create_dir(office.0.path().join("kit")).unwrap();
    kill_at_each_write(&office, &PROVISION, |office, folder| {
        office.run(&PROVISION).output().unwrap();
        assert_eq!(identities(folder), [folder.join("kit/0001-base/identity")]);
        assert!(folder.join("kit/people.csv").exists() && register(folder).lines().count() == 2);
    });
}

#[test]
fn a_kit_that_is_lost_before_it_is_handed_out_is_made_again_and_its_keys_stay_revoked() {
    let office = Office::open();
    let folder = office.0.path();
    fs::write(folder.join("people.csv"), "Name,Groups\nBase,All").unwrap();
    succeeds(&mut office.run(&PROVISION));
    let lost = register(folder).lines().nth(1).unwrap().split(',').nth(4).unwrap().to_owned();
    fs::remove_dir_all(folder.join("kit")).unwrap();
    succeeds(&mut office.run(&["charter", "relief", "revoke", "Base"]));
    for file in ["register.csv", "groups.csv"] {
        let before = folder.join("relief/before-last-kit").join(file);
        fs::copy(before, folder.join("relief").join(file)).unwrap();
    }
    assert!(succeeds(&mut office.run(&PROVISION)).contains("All: 1 members"));
    assert_eq!(identities(folder), [folder.join("kit/0001-base/identity")]);
    assert!(fs::read_to_string(folder.join("relief/revoked")).unwrap().starts_with(&lost));
}

#[test]
fn a_kit_that_root_makes_leaves_all_in_the_charter_to_its_owner() {
    let office = Office::open();
    let charter = office.0.path().join("relief");
    // Only root can give it away.
    chown(&charter, Some(4747), Some(4747)).ok();
    fs::write(office.0.path().join("people.csv"), "Name,Groups\nBase,All").unwrap();
    succeeds(&mut office.run(&PROVISION));
    let owner = |path: &str| charter.join(path).metadata().unwrap().uid();
    for path in ["before-last-kit", "before-last-kit/groups.csv", "before-last-kit/register.csv"] {
        assert_eq!(owner(path), owner("."), "{path}");
    }
}

#[test]
fn a_damaged_register_holds_up_no_revocation() {
    let office = Office::open();
    let (made, _) = office.kit("kit", ["Ana,,,"]);
    fs::write(office.0.path().join("relief/revoked"), "rubbish").unwrap();
    let revoke = ["charter", "relief", "revoke", made["people"][0]["id"].as_str().unwrap()];
    fails_saying(&mut office.run(&revoke), "--unknown");
    assert!(succeeds(office.run(&revoke).arg("--unknown")).contains("tidewater-notice:"));
}

#[test]
fn the_key_and_a_backup_leave_all_or_nothing_when_they_are_killed() {
    let office = Office::open();
    let (made, _) = office.kit("kit", ["Ana,,,", "Base,,,"]);
    let card = Node::start().me().card;
    let certify = ["charter", "relief", "certify", &card, "--name", "Luis", "--officer"];
    kill_at_each_write(&office, &certify, |office, folder| {
        succeeds(&mut office.run(&certify));
        assert_eq!(register(folder).lines().count(), 4);
    });
    let revoke = ["charter", "relief", "revoke", made["people"][0]["id"].as_str().unwrap()];
    kill_at_each_write(&office, &revoke, |office, _| {
        succeeds(&mut office.run(&revoke));
        fails_saying(&mut office.run(&["charter", "relief", "revoke", "Ana"]), "already");
    });

    let own = office.0.path().join("identity");
    fs::copy(office.0.path().join("kit/0001-ana/identity"), &own).unwrap();
    let cards = papers(&own);
    let is_all_or_nothing = |file: PathBuf| assert!(!file.exists() || papers(&file) == cards);
    kill_at_each_write(&office, &["identity", "backup", "stick"], |_, it| {
        is_all_or_nothing(it.join("stick"))
    });
    succeeds(&mut office.run(&["identity", "backup", "stick"]));
    fs::remove_file(own).unwrap();
    kill_at_each_write(&office, &["identity", "restore", "stick"], |_, it| {
        is_all_or_nothing(it.join("identity"))
    });
}

#[test]
fn commands_that_run_at_once_lose_no_entry() {
    let (office, cards) = (Office::open(), [(); 3].map(|()| Node::start().me().card));
    let rows = String::from_iter((0..30).map(|it| format!("\nPerson {it},All")));
    fs::write(office.0.path().join("people.csv"), format!("Name,Groups{rows}")).unwrap();
    let certify =
        cards.iter().map(|it| office.run(&["charter", "relief", "certify", it, "--name", "Luis"]));
    let all = certify
        .chain([office.run(&PROVISION)])
        .map(|mut it| it.stdout(Stdio::null()).spawn().unwrap());
    assert!(Vec::from_iter(all).iter_mut().all(|it| it.wait().unwrap().success()));
    assert_eq!(register(office.0.path()).lines().count(), 1 + 3 + 30);
}

#[test]
fn a_new_role_takes_no_office() {
    let (office, ana) = (Office::open(), Node::start());
    let (_, [base]) = office.kit("kit", ["Base,,yes,"]);
    let certify = ["certify", &ana.me().card, "--name", "Ana"];
    let plain = succeeds(tidewater(&base.data).arg("org").args(certify));
    ana.cli(&[
        "org",
        "enrol",
        &succeeds(office.run(&["charter", "relief"]).args(certify).arg("--officer")),
    ]);
    fails_saying(tidewater(&ana.data).args(["org", "enrol", &plain]), "an officer's office");
    fails_saying(office.run(&["charter", "relief"]).args(certify), "give --officer");
    fails_saying(
        tidewater(&base.data).args(["org", "certify", &ana.me().card, "--name", "Ana"]),
        "an officer's office",
    );
}

#[test]
fn no_file_of_a_kit_has_a_formula_and_each_is_read_back_as_it_was_meant() {
    let dir = TempDir::new().unwrap();
    let (roster, long) = (Roster::in_folder(dir.path()), "𠮷".repeat(70) + ",,");
    roster.write(&["=1+1,,=2+2", "'@José,,", &long]);
    roster.made(&["--out", "kit"]);
    roster.write(&["=1+1,,=2+2", "'@José,,", &long, "+Teo,,=2+2"]);
    let made = roster.made(&["--out", "kit2", "--earlier", "kit"]);
    assert_eq!((&made["to_add"], &made["people"][1]), (&json!({ "=2+2": ["+Teo"] }), &json!(null)));
    for file in ["people.csv", "register.csv", "groups.csv", "joins.csv"] {
        let text = fs::read_to_string(dir.path().join("kit2").join(file)).unwrap();
        assert!(text.split([',', '\n']).all(|it| !it.starts_with(['=', '+'])), "{text}");
        assert!(text.is_ascii() || text.starts_with('\u{feff}'));
    }
}

#[test]
fn names_that_look_alike_are_asked_about_once_and_never_joined() {
    let office = Office::open();
    let give = |rows: &str, kit: &str| {
        fs::write(office.0.path().join("people.csv"), format!("Name,Groups\n{rows}")).unwrap();
        office.run(&["provision", "people.csv", "--charter", "relief", "--no-admins", "--out", kit])
    };
    let rows = "Amal,Médicos\nArnal,Medicos";
    fails_saying(&mut give(rows, "first"), "\"Médicos\" and \"Medicos\"");
    // This leaves the register that an earlier release made without asking.
    let said = succeeds(give(rows, "first").args(["--as-spelled", "--json"]));
    assert!(said.contains("count as different people: Amal, Arnal."), "{said}");
    succeeds(&mut give(&format!("{rows}\nEva,medicos"), "second"));
    let register = register(office.0.path());
    let people = register.lines().skip(1).map(|it| Vec::from_iter(it.split(',')));
    let people = Vec::from_iter(people.map(|it| format!("{}: {}", it[0], it[3].to_lowercase())));
    assert_eq!(people, ["Amal: médicos", "Arnal: medicos", "Eva: medicos"]);
    fails_saying(&mut give("Leo,Mèdicos", "third"), "look alike");
}
