//! No tool gives a seat in the wrong group or to the wrong device, or shuts out another than was meant.

use std::fs;

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_core::{GroupId, api::Group};

use crate::{
    harness::{Node, eventually, fails_saying, refusal, succeeds, tidewater},
    organisation::Office,
    rosters::{Roster, group, has_group, write_id},
};

fn refuses(node: &Node, args: &[&str], words: &str) {
    fails_saying(tidewater(&node.data).args(args), words);
}

fn create(node: &Node, name: &str) -> GroupId {
    node.cli(&["group", "create", name]).trim().parse().unwrap()
}

fn sizes(node: &Node) -> Vec<usize> {
    let groups: Vec<Group> = node.api.get("/v1/groups").unwrap();
    let mut sizes = Vec::from_iter(groups.iter().map(|it| it.members.len()));
    sizes.sort_unstable();
    sizes
}

/// A kit whose groups any member may add to.
fn chartered(kit: &str) -> Vec<&str> {
    [&crate::rosters::chartered(kit)[..], &["--no-admins"]].concat()
}

/// Ana, Ben and the officer Base, who are in one group.
fn team(office: &Office) -> (Roster, [Node; 3]) {
    let mut roster = Roster::in_folder(office.0.path());
    roster.write(&["Ana,,All", "Ben,,All", "Base,yes,All"]);
    let made = roster.made(&chartered("kit"));
    let nodes = [0, 1, 2].map(|row| roster.start(row, &made["people"][row]));
    nodes.iter().for_each(|it| it.await_membership(group(&made, 0)));
    (roster, nodes)
}

#[test]
fn a_rosters_new_group_is_founded_once_and_is_no_other_of_its_name() {
    let office = Office::open();
    let (roster, [ana, ben, base]) = team(&office);
    [&ana, &base].iter().for_each(|it| _ = create(it, "Medics"));
    roster.write(&["Ana,,All;Medics", "Ben,,All;Medics", "Base,yes,All"]);
    roster.made(&chartered("kit2"));
    let admit = ["group", "admit", &roster.joins("kit2")];
    refuses(&base, &admit, "none of those groups");
    refuses(&ana, &admit, "none of those groups");
    ana.cli(&["group", "rename", "Medics", "Patients"]);
    ana.cli(&admit);
    assert_eq!((sizes(&ana), sizes(&base)), (vec![1, 2, 3], vec![1, 3]));

    eventually("he is in it", || has_group(&ben, "Medics"));
    ben.cli(&["group", "rename", "Medics", "North"]);
    roster.write(&["Ana,,All;Medics", "Ben,,All;Medics", "Base,yes,All;Medics"]);
    roster.made(&chartered("kit3"));
    ben.cli(&["group", "admit", &roster.joins("kit3")]);
    eventually("all are in it", || {
        has_group(&base, "North") && has_group(&ana, "North") && sizes(&ana) == [1, 3, 3]
    });
    ana.cli(&["group", "remove", "North", "Ben", "--for-cause"]);
    assert!(ana.cli(&admit).contains("removed or lost"));
    assert_eq!(sizes(&ana), [1, 2, 3]);

    ana.cli(&["group", "leave", "North"]);
    let delete = || tidewater(&ana.data).args(["group", "delete", "North"]).output().unwrap();
    eventually("it can be deleted", || delete().status.success());
    refuses(&ana, &admit, "none of those groups");
}

#[test]
fn a_group_whose_id_no_register_has_gains_nobody_until_the_user_gives_that() {
    let office = Office::open();
    let (roster, [_ana, ben, _base]) = team(&office);
    fs::remove_file(office.0.path().join("relief/groups.csv")).unwrap();
    let all = ben.api.get::<Vec<Group>>("/v1/groups").unwrap()[0].id;
    ben.cli(&["group", "rename", "All", "Camp"]);
    create(&ben, "all");
    roster.write(&["Ana,,All", "Ben,,All", "Base,yes,All", "Luis,,All"]);
    assert!(roster.made(&chartered("kit2"))["notes"][0].as_str().unwrap().contains("--group-id"));
    refuses(&ben, &["group", "admit", &roster.joins("kit2")], "none of those groups");
    assert_eq!(sizes(&ben), [1, 3]);
    write_id(&roster.joins("kit2"), all);
    ben.cli(&["group", "admit", &roster.joins("kit2")]);
    assert_eq!(sizes(&ben), [1, 4]);
}

#[test]
fn a_group_that_was_planned_for_a_lost_device_is_made_by_hand() {
    let (office, spare) = (Office::open(), Node::start());
    let (roster, [_ana, ben, base]) = team(&office);
    base.cli(&["lost", "Ana", "--since", "0s"]);
    let certify = ["org", "certify", &spare.me().card, "--name", "Ana", "--replaces", "Ana"];
    spare.cli(&["org", "enrol", &base.cli(&certify)]);
    eventually("it knows whom it replaces", || spare.cli(&["org", "show"]).contains("in use"));
    roster.write(&["Ana,,All;Medics", "Ben,,All;Medics", "Base,yes,All"]);
    roster.made(&chartered("kit2"));
    refuses(&spare, &["group", "admit", &roster.joins("kit2")], "none of those groups");
    write_id(&roster.joins("kit2"), create(&spare, "Medics"));
    spare.cli(&["group", "admit", &roster.joins("kit2")]);
    eventually("he is in it", || has_group(&ben, "Medics"));
    assert_eq!(sizes(&spare), [2]);
}

#[test]
fn a_later_kit_knows_what_its_key_has_revoked() {
    let office = Office::open();
    let mut roster = Roster::in_folder(office.0.path());
    roster.write(&["Ana,,South"]);
    let first = roster.made(&chartered("kit"));
    let card = first["people"][0]["card"].as_str().unwrap();
    succeeds(&mut office.run(&["charter", "relief", "revoke", "Ana"]));
    roster.write(&["Ana,,South;North", "Cruz,yes,North"]);
    let second = roster.made(&chartered("kit2"));
    assert_eq!(second["to_add"], json!({}));
    assert!(second["notes"][0].as_str().unwrap().contains("Ana is revoked"));
    refuses(
        &roster.start(1, &second["people"][0]),
        &["group", "add", "North", card],
        "reported lost",
    );
    let certify = ["charter", "relief", "certify", card, "--name", "Ana", "--officer"];
    fails_saying(&mut office.run(&certify), "reported lost");
}

#[test]
fn a_later_kit_knows_of_a_revocation_whose_notice_was_not_kept() {
    let office = Office::open();
    let mut roster = Roster::in_folder(office.0.path());
    let lost = "ab".repeat(32);
    fs::write(office.0.path().join("relief/revoked"), format!("{lost}\n")).unwrap();
    roster.write(&["Cruz,,North"]);
    fails_saying(&mut roster.provision(&chartered("kit")), "--still-lost");
    let kit = roster.made(&[&chartered("kit")[..], &["--still-lost"]].concat());
    roster.made(&chartered("kit2"));
    assert!(roster.start(0, &kit["people"][0]).cli(&["org", "revocations"]).contains(&lost[..8]));
}

#[test]
fn an_id_that_nobody_knows_revokes_nothing_unless_it_is_meant_and_is_no_slip() {
    let office = Office::open();
    let (_, [ana, base]) = office.kit("kit", ["Ana,,,", "Base,,yes,"]);
    let mut slip = ana.me().id;
    slip.0[20] ^= 1;
    let (slip, other) = (slip.to_string(), Node::start().me().id.to_string());
    refuses(&base, &["lost", &slip], "nearly");
    refuses(&base, &["lost", &slip, "--unknown"], "nearly");
    refuses(&base, &["lost", &other], "give --unknown");
    let body = json!({ "person": slip, "age_s": 0 });
    assert_eq!(
        refusal(base.api.post::<Value>("/v1/organisation/revocations", body)),
        "404 unknown_person"
    );
    for verb in ["revoke", "renew"] {
        fails_saying(&mut office.run(&["charter", "relief", verb, &slip]), "nearly");
        fails_saying(&mut office.run(&["charter", "relief", verb, &other]), "give --unknown");
    }
    assert!(base.cli(&["lost", &other, "--unknown"]).contains("does not know"));
    succeeds(&mut office.run(&["charter", "relief", "revoke", &other, "--unknown"]));
}

#[test]
fn a_lost_device_gets_no_seat_by_any_route_until_it_is_found() {
    let ([base, boat, ana], dir) = ([(); 3].map(|()| Node::start()), TempDir::new().unwrap());
    let (river, id, card) = (base.found(&[&boat, &ana]), ana.me().id.to_string(), ana.me().card);
    boat.accept(river);
    base.cli(&["direct", &id]);
    base.cli(&["lost", &id]);
    eventually("she is out", || sizes(&base) == [1, 2] && sizes(&boat) == [2]);
    refuses(&base, &["direct", &id], "reported that device lost");
    refuses(&base, &["group", "add", "ops", &card], "reported that device lost");

    refuses(&boat, &["direct", &id], "removed for cause");
    let (file, medical) = (dir.path().join("joins.csv"), create(&boat, "Medical"));
    fs::write(
        &file,
        format!("group,group_id,founds,name,card\nMedical,{medical},FALSE,Ana,{card}"),
    )
    .unwrap();
    boat.cli(&["group", "admit", file.to_str().unwrap()]);
    assert_eq!([sizes(&base), sizes(&boat)], [[1, 2]; 2]);

    base.cli(&["found", &id]);
    base.cli(&["group", "add", "ops", &card]);
    assert_eq!(sizes(&base), [1, 3]);

    eventually("she is back", || sizes(&boat) == [1, 3]);
    boat.cli(&["lost", &id]);
    eventually("she is out again", || sizes(&base) == [1, 2]);
    refuses(&base, &["direct", &id], "removed for cause");
    base.cli(&["found", &id]);
    base.cli(&["direct", &id]);
}

#[test]
fn someone_who_is_renamed_gets_no_second_identity_unnoticed() {
    let dir = TempDir::new().unwrap();
    let roster = Roster::in_folder(dir.path());
    roster.write(&["Base,,All", "Ana,,All"]);
    roster.made(&["--out", "kit"]);
    let again = ["--preview", "--earlier", "kit"];
    roster.write(&["Base,,All", "Medic,,All"]);
    fails_saying(&mut roster.provision(&again), "\"Medic\" may be \"Ana\"");
    let write = |name| {
        fs::write(dir.path().join("people.csv"), format!("Name,Groups\nBase,All\n{name},All"))
    };
    write("Ana Ruiz").unwrap();
    fails_saying(&mut roster.provision(&again), "\"Ana Ruiz\" may be \"Ana\"");
    write("Luis").unwrap();
    assert!(roster.made(&again)["notes"][0].as_str().unwrap().contains("no longer listed: Ana"));
}

#[test]
fn a_strangers_name_opens_no_private_conversation() {
    let [base, stranger] = [(); 2].map(|()| Node::start());
    stranger.cli(&["name", "Medic"]);
    stranger.found(&[&base]);
    refuses(&base, &["direct", "Medic"], "only in a request");
}

/// As after a kit of an earlier release, which kept no list of groups.
fn forget_groups(office: &Office) {
    fs::remove_file(office.0.path().join("relief/groups.csv")).unwrap();
}

#[test]
fn an_id_that_is_given_once_serves_every_later_kit() {
    let office = Office::open();
    let (roster, [ana, _ben, _base]) = team(&office);
    let mut rows = vec!["Ana,,All;Medics", "Ben,,All;Medics", "Base,yes,All"];
    roster.write(&rows);
    roster.made(&chartered("kit2"));
    ana.cli(&["group", "admit", &roster.joins("kit2")]);
    forget_groups(&office);
    let groups: Vec<Group> = ana.api.get("/v1/groups").unwrap();
    let id =
        format!("--group-id=medics={}", groups.iter().find(|it| it.name == "Medics").unwrap().id);
    let with = |kit, flag| [chartered(kit), Vec::from_iter(flag)].concat();
    let slip = id.replace("medics", "Medic");
    fails_saying(&mut roster.provision(&with("kit3", Some(&*slip))), "has no group \"Medic\"");
    rows[2] = "Base,yes,All;Medics";
    for (kit, newcomer, flag) in [("kit3", "Di,,Medics", Some(&*id)), ("kit4", "Cy,,Medics", None)]
    {
        rows.push(newcomer);
        let text = format!("Name,Officer,Groups\n{}", rows.join("\n"));
        fs::write(office.0.path().join("people.csv"), text).unwrap();
        roster.made(&with(kit, flag));
    }
    assert!(ana.cli(&["group", "admit", &roster.joins("kit4")]).contains("invited Cy"));
}

#[test]
fn the_kit_that_is_given_a_missing_id_adds_those_whom_the_last_could_not() {
    let office = Office::open();
    let (roster, [ana, _ben, _base]) = team(&office);
    forget_groups(&office);
    roster.write(&["Ana,,All", "Ben,,All", "Base,yes,All", "Luis,,All"]);
    roster.made(&chartered("kit2"));
    ana.cli(&["group", "remove", "All", "Ben"]);
    let id = format!("--group-id=All={}", ana.api.get::<Vec<Group>>("/v1/groups").unwrap()[0].id);
    roster.made(&[chartered("kit3"), vec![&*id]].concat());
    assert!(ana.cli(&["group", "admit", &roster.joins("kit3")]).contains("invited Luis;"));
    assert_eq!(roster.made(&[chartered("kit4"), vec![&*id]].concat())["to_add"], json!({}));
    let register = fs::read_to_string(office.0.path().join("relief/register.csv")).unwrap();
    assert!(!register.contains("All;All"));
}

/// Ana founds a roster's group, and is replaced. The file is run again before the new device is in any group.
fn is_founded_again(file_was_copied: bool) -> bool {
    let (office, spare) = (Office::open(), Node::start());
    let (roster, [ana, _ben, base]) = team(&office);
    roster.write(&["Ana,,All;Medics", "Ben,,All;Medics", "Base,yes,All"]);
    roster.made(&chartered("kit2"));
    let (file, copy) = (office.0.path().join("kit2/joins.csv"), office.0.path().join("joins.csv"));
    fs::copy(&file, &copy).unwrap();
    ana.cli(&["group", "admit", &roster.joins("kit2")]);
    base.cli(&["lost", "Ana", "--since", "0s"]);
    let certify = ["org", "certify", &spare.me().card, "--name", "Ana", "--replaces", "Ana"];
    spare.cli(&["org", "enrol", &base.cli(&certify)]);
    eventually("it knows whom it replaces", || spare.cli(&["org", "show"]).contains("in use"));
    let mut admit = tidewater(&spare.data);
    admit.args(["group", "admit"]).arg(if file_was_copied { copy } else { file });
    admit.output().unwrap().status.success()
}

#[test]
fn a_founders_replacement_does_not_found_the_group_again() {
    assert!(!is_founded_again(false));
}

#[test]
fn a_founders_replacement_does_not_found_the_group_again_from_a_copy_of_the_file() {
    assert!(!is_founded_again(true), "there are two groups");
}

#[test]
fn a_list_with_no_id_seats_nobody_in_a_private_group_of_the_same_name_and_people() {
    let office = Office::open();
    let (roster, [ana, ben, _base]) = team(&office);
    let mut rows = vec!["Ana,,All;Medics", "Ben,,All;Medics", "Base,yes,All"];
    roster.write(&rows);
    roster.made(&chartered("kit2"));
    forget_groups(&office);
    create(&ben, "Medics");
    ben.cli(&["group", "add", "Medics", &ana.me().card]);
    rows.push("Luis,,Medics");
    roster.write(&rows);
    roster.made(&chartered("kit3"));
    tidewater(&ben.data).args(["group", "admit", &roster.joins("kit3")]).output().unwrap();
    assert_eq!(sizes(&ben), [2, 3], "he is in the private group");
}

#[test]
fn someone_with_a_wholly_new_name_and_no_address_gets_no_second_identity() {
    let office = Office::open();
    for (name, kit) in [("Ana Ruiz", "kit"), ("Nita Vega", "kit2")] {
        fs::write(office.0.path().join("people.csv"), format!("Name,Groups\nBen,All\n{name},All"))
            .unwrap();
        office
            .run(&["provision", "people.csv", "--charter", "relief", "--out", kit])
            .output()
            .unwrap();
    }
    assert!(!office.0.path().join("kit2").exists(), "she has a second identity");
}

#[test]
fn a_card_that_is_given_twice_counts_once() {
    let (base, card) = (Node::start(), Node::start().me().card);
    create(&base, "River");
    assert_eq!(base.cli(&["group", "add", "River", &card, &card]), "People invited: 1.");
}

#[test]
fn a_later_group_of_phones_is_founded_once_by_the_desk_and_can_gain_a_laptop() {
    let office = Office::open();
    let (roster, [ana, _ben, base]) = team(&office);
    for (kit, own) in [("kit2", "All"), ("kit3", "All;Boats")] {
        let rows = format!("Name,Phone only,Groups\nAna,,{own}\nPia,yes,Boats");
        fs::write(office.0.path().join("people.csv"), rows).unwrap();
        roster.made(&chartered(kit));
    }
    refuses(&base, &["group", "admit", &roster.joins("kit3")], "none of those groups");
    refuses(&ana, &["group", "admit", &roster.joins("kit2")], "none of those groups");
    for kit in ["kit2", "kit3", "kit2", "kit3"] {
        base.cli(&["group", "admit", &roster.joins(kit)]);
    }
    eventually("she is in it", || has_group(&ana, "Boats"));
    assert_eq!(sizes(&base), [2, 3]);
}

#[test]
fn someone_who_comes_as_another_goes_gets_a_folder_on_the_users_word() {
    let dir = TempDir::new().unwrap();
    let roster = Roster::in_folder(dir.path());
    let write = |name| {
        fs::write(dir.path().join("people.csv"), format!("Name,Groups\nBen,All\n{name},All"))
    };
    write("Ana").unwrap();
    roster.made(&["--out", "kit"]);
    write("Luis").unwrap();
    let made = roster.made(&["--out", "kit2", "--earlier", "kit", "--not-renamed"]);
    assert_eq!(made["people"][0]["name"], "Luis");
}

#[test]
fn a_group_of_phones_is_founded_only_by_a_desk_that_the_user_has_named() {
    let dir = TempDir::new().unwrap();
    let roster = Roster::in_folder(dir.path());
    let rows = "Name,Phone only,Groups\nCy,,Vans\nBase,,\nPia,yes,Boats;Vans";
    fs::write(dir.path().join("people.csv"), rows).unwrap();
    fails_saying(&mut roster.provision(&["--out", "kit"]), "everyone in Boats has only a phone");
    fails_saying(&mut roster.provision(&["--out", "kit", "--desk", "Pia"]), "needs a folder");
    let made = roster.made(&["--out", "kit", "--desk", "base"]);
    assert_eq!([0, 1].map(|it| &made["groups"][it]["founder"]), ["Base", "Cy"]);
    let [boats, vans] = [0, 1].map(|it| group(&made, it));
    assert_eq!(
        Vec::from_iter(
            fs::read_to_string(dir.path().join("kit/phones.csv")).unwrap().lines().skip(1)
        ),
        [format!("Pia,,Boats,{boats},false"), format!("Pia,,Vans,{vans},false")]
    );
}

#[test]
fn a_founder_that_has_lost_its_data_founds_nothing() {
    let office = Office::open();
    let (roster, [mut ana, _ben, _base]) = team(&office);
    roster.write(&["Ana,,All;Medics", "Ben,,All;Medics", "Base,yes,All"]);
    roster.made(&chartered("kit2"));
    ana.kill();
    fs::remove_dir_all(ana.data.join("store")).unwrap();
    ana.start_again();
    refuses(&ana, &["group", "admit", &roster.joins("kit2")], "none of those groups");
    assert!(!has_group(&ana, "Medics"));
}

#[test]
fn a_list_with_no_id_seats_nobody_in_another_teams_group() {
    let (office, stranger) = (Office::open(), Node::start());
    let (_roster, [ana, _ben, _base]) = team(&office);
    let file = office.0.path().join("joins.csv");
    let rows = format!("group,group_id,founds,name,card\nAll,,false,Pia,{}", stranger.me().card);
    fs::write(&file, rows).unwrap();
    refuses(&ana, &["group", "admit", file.to_str().unwrap()], "none of those groups");
    // Nor does the file of a desk whose kit has other groups.
    let row = format!("All,,false,Pia,{},{}", stranger.me().card, stranger.found(&[]));
    fs::write(&file, format!("group,group_id,founds,name,card,desks_kit\n{row}")).unwrap();
    refuses(&ana, &["group", "admit", file.to_str().unwrap()], "none of those groups");
    assert_eq!(sizes(&ana), [3]);
}
