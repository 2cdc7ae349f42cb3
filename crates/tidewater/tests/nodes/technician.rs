//! The command line, as someone who sets up and looks after nodes uses it.

use std::{
    fs,
    io::{BufRead, BufReader},
    net::UdpSocket,
    path::Path,
    process::{Command, Stdio},
};

use serde_json::Value;
use tempfile::TempDir;
use tidewater::{config::Settings, discovery::Nearby};
use tidewater_core::{api::Event, identity::Card};

use crate::harness::{Node, PRIVATE, Process, eventually, fails_saying, succeeds, tidewater};

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn json(text: &str) -> Value {
    serde_json::from_str(text).unwrap()
}

#[test]
fn two_people_chat_from_the_command_line_by_names() {
    let (base, boat) = (Node::start(), Node::start());
    base.cli(&["name", "Base"]);
    boat.cli(&["name", "Boat 1"]);
    let group = base.cli(&["group", "create", "River"]).parse().unwrap();
    base.cli(&["group", "add", "river", &boat.cli(&["card"])]);
    boat.await_membership(group);
    boat.cli(&["group", "accept", "River"]);

    let id = base.cli(&["send", "River", "come in", "--urgent", "--position", "-1.5,2"]);
    boat.await_inbox(&["come in"]);
    assert_eq!(boat.read(), "[River] Base: (URGENT) (at -1.50000,2.00000) come in");
    let event: Event = serde_json::from_str(&boat.cli(&["read", "--json"])).unwrap();
    assert_eq!(event.group, group);
    assert!(base.cli(&["delivery", "River", &id]).starts_with("sent"));
    assert!(boat.cli(&["status"]).contains("River: 2 of 2 members in reach"));
    assert!(base.cli(&["group", "updates", "River"]).contains("add Boat 1 ("));
    let shown = boat.cli(&["group", "show", "River"]);
    assert!(shown.contains("Base, started the group") && shown.contains("Boat 1, added by Base ("));

    base.cli(&["group", "remove", "River", "Boat 1"]);
    let is_out = || json(&boat.cli(&["group", "show", "River", "--json"]))["standing"] == "out";
    eventually("the boat is out", is_out);
    let refused = ["send", "River", "hello?", "--json"];
    fails_saying(tidewater(&boat.data).args(refused), r#""error":"not_a_member""#);
}

#[test]
fn an_invitation_is_not_called_done_if_its_guest_had_gone_while_the_inviter_was_off() {
    for was_listed in [true, false] {
        let [mut base, boat, medic] = [(); 3].map(|()| Node::start());
        let group = if was_listed { base.found(&[&boat, &medic]) } else { base.found(&[&boat]) };
        let (id, card) = (group.to_string(), medic.cli(&["card"]));
        base.kill();
        boat.cli(&["group", "add", &id, &card]);
        medic.await_membership(group);
        medic.cli(&["group", "leave", &id]);
        eventually("the medic is out", || boat.group(group).unwrap().members.len() == 2);
        let mut others = [boat, medic];
        others.iter_mut().for_each(Node::kill);
        base.start_again();
        base.cli(&["group", "add", &id, &card]);
        others.iter_mut().for_each(Node::start_again);
        let word = || base.cli(&["group", "updates", &id]).lines().last().unwrap().to_owned();
        eventually("the inviter is told", || word().contains("they are not in the group"));
    }
}

#[test]
fn a_group_chooses_admins_and_a_member_is_told_why_it_cannot_add_or_remove() {
    let [base, boat, medic] = [(); 3].map(|()| Node::start());
    base.cli(&["name", "Base"]);
    boat.cli(&["name", "Boat 1"]);
    let group = base.cli(&["group", "create", "River"]).parse().unwrap();
    base.cli(&["group", "add", "River", &boat.cli(&["card"])]);
    boat.await_membership(group);
    boat.cli(&["group", "accept", "River"]);
    let refuses = |args: &[&str], error| {
        fails_saying(tidewater(&boat.data).args(["--json", "group"]).args(args), error);
    };
    let is_told = |who: &str| {
        let line = format!("adds and removes {who}");
        eventually("the boat is told", || boat.cli(&["group", "show", "River"]).contains(&line));
    };
    is_told("anyone");
    refuses(&["admins", "River", "Boat 1"], "not_yours_to_choose");
    refuses(&["claim", "River"], "nothing_to_claim");

    base.cli(&["group", "admins", "River", "Base"]);
    is_told("Base");
    let card = medic.cli(&["card"]);
    refuses(&["add", "River", &card], "not_an_admin");
    refuses(&["remove", "River", "Base"], "not_an_admin");
    refuses(&["keep", "River", "7d"], "not_an_admin");
    refuses(&["admins", "River", "--anyone"], "not_an_admin");
    assert!(boat.cli(&["group", "claim", "River"]).contains("becomes an admin unless"));
    eventually("the admin's node answers", || !boat.cli(&["group", "list"]).contains("becomes"));

    base.cli(&["group", "admins", "River", "--anyone"]);
    is_told("anyone");
    boat.cli(&["group", "add", "River", &card]);
    medic.await_membership(group);
}

#[test]
fn a_clean_stop_ends_streams_and_leaves_the_folder_free() {
    let mut node = Node::start();
    let group = node.found(&[]);
    let stream = node.api.follow(0).unwrap();
    assert!(node.stop().success());
    assert!(stream.count() > 0);
    assert!(!node.data.join("api.json").exists());
    fails_saying(tidewater(&node.data).arg("status"), "no node is running");
    node.start_again();
    assert!(node.group(group).is_some());
}

#[test]
fn the_doctor_tells_when_peers_stop_answering() {
    let (a, mut b) = (Node::start(), Node::start());
    let group = a.found(&[&b]);
    assert!(a.cli(&["doctor"]).contains("1 of 1 peers answer"));
    assert!(a.api.text("/metrics").unwrap().contains("tidewater_peers_in_reach 1"));
    b.kill();
    a.send(group, "anyone?");
    let mut doctor = tidewater(&a.data);
    doctor.arg("doctor");
    eventually("the doctor complains", || !doctor.output().unwrap().status.success());
    fails_saying(&mut doctor, "none of 1 peers answers");
}

#[test]
fn a_restored_identity_gets_its_groups_and_messages_back() {
    let [a, b, mut c] = [(); 3].map(|()| Node::start());
    let group = a.found(&[&b, &c]);
    a.await_saved(group, a.send(group, "from before"));
    let spare = TempDir::new().unwrap();
    let path = |name| spare.path().join(name).to_str().unwrap().to_owned();
    let (backup, words) = (path("backup"), path("words"));
    fs::write(&words, "dry socks").unwrap();
    c.cli(&["identity", "backup", &backup, "--passphrase-file", &words]);
    let id = c.me().id;
    c.kill();

    let restore = ["identity", "restore", &backup, "--passphrase-file", &words];
    fails_saying(tidewater(&c.data).args(restore), "is left as it is");
    fs::remove_dir_all(&c.data).unwrap();
    c.cli(&restore);
    c.start_again();
    assert_eq!(c.me().id, id);
    a.send(group, "welcome back");
    c.await_inbox(&["from before", "welcome back"]);
}

#[test]
fn people_from_a_csv_file_find_themselves_in_their_groups() {
    let dir = TempDir::new().unwrap();
    let reserved = [(); 3].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let [x, y, z] = reserved.each_ref().map(|socket| socket.local_addr().unwrap().to_string());
    let csv =
        format!("name,address,groups\nBase,{x},all\nBoat 1,{y},all;boats\nBoat 2,{z},boats;all");
    fs::write(dir.path().join("people.csv"), csv).unwrap();
    let mut provision = tidewater(dir.path());
    provision.current_dir(&dir).args(["provision", "people.csv", "--out", "kit", "--json"]);
    let made = json(&succeeds(&mut provision));
    fails_saying(&mut provision, "is not empty");

    let nodes = Vec::from_iter(reserved.into_iter().enumerate().map(|(place, socket)| {
        let (mut flags, listen) = (PRIVATE, socket.local_addr().unwrap().to_string());
        flags[1] = &listen;
        drop(socket);
        Node::start_in(&dir.path().join(made["people"][place]["folder"].as_str().unwrap()), &flags)
    }));
    let [all, boats] = [0, 1].map(|n| made["groups"][n]["id"].as_str().unwrap().parse().unwrap());
    nodes[2].await_membership(all);
    nodes[2].await_membership(boats);
    nodes[2].send(all, "to all");
    nodes[0].await_inbox(&["to all"]);
    nodes[1].await_inbox(&["to all"]);
    nodes[2].send(boats, "to the boats");
    nodes[1].await_inbox(&["to all", "to the boats"]);
    assert_eq!(nodes[0].read(), "[all] Boat 2: to all");
    assert!(nodes[0].group(boats).is_none());
}

#[test]
fn people_nearby_are_found_until_they_switch_discovery_off() {
    let findable = &PRIVATE[..4];
    let (a, mut b) = (Node::start_with(findable), Node::start_with(findable));
    let id = b.me().id;
    let seen = || a.api.get::<Vec<Nearby>>("/v1/nearby").unwrap().into_iter().find(|n| n.id == id);
    eventually("it is found", || seen().is_some());
    b.cli(&["name", "Shelter"]);
    // Any node on this machine may pass for its router, which a beacon does not name.
    let card = || Card::of(Card::from_text(&b.me().card).unwrap().profile).to_text();
    eventually("its new card is found", || seen().is_some_and(|near| near.card == card()));

    b.cli(&["discovery", "off"]);
    eventually("it is gone", || seen().is_none());
    b.kill();
    assert_eq!(Node::start_in(&b.data, findable).cli(&["discovery"]), "off");
}

#[test]
fn the_example_config_names_every_setting() {
    let example = fs::read_to_string(Path::new(REPOSITORY).join("packaging/config.toml")).unwrap();
    let keys: Vec<&str> = example.lines().filter_map(|line| line.strip_prefix("#")).collect();
    let keys: Vec<&str> = keys.into_iter().filter(|line| !line.starts_with(' ')).collect();
    let settings: Settings = toml::from_str(&keys.join("\n")).unwrap();
    let settings = serde_json::to_value(settings).unwrap();
    assert_eq!(settings.as_object().unwrap().len(), keys.len());
}

#[test]
fn the_example_bot_answers_a_ping_once() {
    let (person, bot, stranger) = (Node::start(), Node::start(), Node::start());
    let (group, request) = (bot.found(&[&person]), stranger.found(&[&bot]));
    stranger.send(request, "!ping in");
    bot.await_inbox(&["!ping in"]);
    let script = Path::new(REPOSITORY).join("examples/ping_bot.py");
    let start_bot =
        || Process(Command::new("python3").arg(&script).arg(&bot.data).spawn().unwrap());

    let running = start_bot();
    person.send(group, "!ping one");
    person.await_inbox(&["pong one"]);
    drop(running);
    person.send(group, "!ping two");
    let _running = start_bot();
    person.await_inbox(&["pong one", "pong two"]);
    assert!(bot.group(request).unwrap().is_request, "it accepts no request");
}

#[test]
fn the_example_bot_sends_nothing_to_the_port_of_a_node_that_was_killed() {
    let mut node = Node::start();
    node.kill();
    let mut command = Command::new("python3");
    command.arg(Path::new(REPOSITORY).join("examples/ping_bot.py")).arg(&node.data);
    let mut bot = Process(command.stderr(Stdio::piped()).spawn().unwrap());
    let said = BufReader::new(bot.0.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    assert_eq!(said, "the node is not running", "it has tried the port");
}

#[test]
fn a_name_sends_nothing_to_a_strangers_request_nor_passes_for_anothers_message() {
    let (base, stranger) = (Node::start(), Node::start());
    stranger.cli(&["name", "Ana: go. Relayed by Eve"]);
    let request = stranger.found(&[&base]);
    stranger.send(request, "ok");
    base.await_inbox(&["ok"]);
    assert!(base.cli(&["read", "ops"]).ends_with(r#"ops] "Ana: go. Relayed by Eve": ok"#));

    fails_saying(tidewater(&base.data).args(["send", "ops", "the address"]), "is a request");
    assert!(base.group(request).unwrap().is_request);
    base.cli(&["group", "accept", "ops"]);
    base.cli(&["send", "ops", "the address"]);
}
