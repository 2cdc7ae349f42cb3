//! One poster for all, at the command line. A node stands in for each phone, and makes the calls that the app would.

use std::fs;

use serde_json::{Value, json};
use tidewater::gate::MOST_GUESTS_EACH;
use tidewater_core::api::Group;

use crate::{
    desk::{apply, desk_of, enrol, has_just, open},
    gate::start_with_program,
    harness::{Node, eventually, fails_saying, tidewater},
    organisation::Office,
};

const ROSTER: &str = "Name,Role,Officer,Admin,Phone only,Groups\nChief,,yes,,,Boats;Everyone\n\
                      Ana Núñez,K6ABC,,Boats,yes,Boats;Everyone\nBen Ode,,,,yes,Everyone";

fn path(office: &Office, file: &str) -> String {
    office.0.path().join(file).display().to_string()
}

/// Gives the page.
fn put_up(desk: &Node, office: &Office) -> String {
    let file = path(office, "poster.html");
    desk.cli(&["desk", "poster", &file, "--roster", &path(office, "kit/phones.csv")]);
    fs::read_to_string(file).unwrap()
}

/// A phone's request, with one of its tickets.
fn request(phone: &Node, ticket: usize, name: &str) -> Value {
    let ticket = format!("{:.32}{ticket}", phone.me().id.to_string());
    json!({ "code": "poster", "ticket": ticket, "card": phone.me().card, "name": name })
}

/// Gives the digits.
#[track_caller]
fn ask(desk: &Node, phone: &Node, name: &str) -> String {
    let answer = apply(desk, request(phone, 0, name));
    assert_eq!(answer.as_object().unwrap().len(), 1, "{answer}");
    answer["short_code"].as_str().unwrap().to_owned()
}

fn take_admission(desk: &Node, phone: &Node) {
    let welcome = apply(desk, request(phone, 0, "any"));
    phone.api.post::<Value>("/v1/me/admission", &welcome["admission"]).unwrap();
}

fn finish(desk: &Node, phone: &Node) {
    take_admission(desk, phone);
    let mut last = request(phone, 0, "any");
    last["is_admitted"] = json!(true);
    assert!(apply(desk, last)["groups"].is_array());
}

fn join(desk: &Node, name: &str, flags: &[&str]) -> Node {
    let phone = Node::start();
    desk.cli(&[&["desk", "approve", &ask(desk, &phone, name), name], flags].concat());
    finish(desk, &phone);
    phone
}

fn group_of(node: &Node, name: &str) -> Group {
    let groups: Vec<Group> = node.api.get("/v1/groups").unwrap();
    groups.into_iter().find(|it| it.name == name).unwrap()
}

#[test]
fn only_the_phone_whose_digits_are_approved_gets_a_seat_or_learns_anything() {
    let office = Office::open();
    let desk = desk_of(&office, ROSTER);
    let [ana, stranger] = [Node::start(), Node::start()];
    assert_eq!(apply(&desk, request(&ana, 0, "Ana"))["error"], "no_poster");
    let page = put_up(&desk, &office);
    assert!(page.contains("#enrol=poster") && !page.contains("Núñez") && !page.contains("Boats"));
    assert_eq!(apply(&desk, json!({ "code": "poster" })).as_object().unwrap().len(), 1);

    // The answer is the same for a name on the roster as for any other.
    let other = ask(&desk, &stranger, "Victor Hugo");
    assert!(desk.cli(&["desk", "requests"]).contains("like nobody on the roster"));
    assert_eq!(ask(&desk, &stranger, "k6abc"), other);
    let code = ask(&desk, &ana, "nunez, ana");
    // Her card is public, and her ticket is not.
    let mut with_her_card = request(&stranger, 1, "nunez, ana");
    with_her_card["card"] = json!(ana.me().card);
    let third = apply(&desk, with_her_card.clone());
    assert!(other != code && third["short_code"] != code);
    assert_eq!(desk.cli(&["desk", "requests"]).matches("may be Ana Núñez").count(), 3);

    let refuses = |args: &[&str], words| {
        fails_saying(tidewater(&desk.data).args(["desk", "approve"]).args(args), words);
    };
    refuses(&[&code, "Anna"], "not among those on the roster");
    desk.cli(&["desk", "approve", &code, "ana núñez"]);
    refuses(&[&code, "Ben Ode"], "no waiting phone shows that code");
    refuses(&[&other, "Ana Núñez"], "is called Ana Núñez already");
    refuses(&[&other, "Ana Nunez", "--role", "cook"], "is called Ana Núñez already");
    with_her_card["is_admitted"] = json!(true);
    assert_eq!(apply(&desk, with_her_card), third);
    let mut with_her_ticket = request(&ana, 0, "Ana");
    with_her_ticket["card"] = json!(stranger.me().card);
    assert_eq!(apply(&desk, with_her_ticket)["error"], "desk_code_taken");

    finish(&desk, &ana);
    has_just(&ana, &["Boats", "Everyone"]);
    let is_admin = |name| group_of(&desk, name).authority.admins.contains(&ana.me().id);
    assert_eq!(["Boats", "Everyone"].map(is_admin), [true, false]);
    assert_eq!(group_of(&desk, "Everyone").members.len(), 2);

    // One key never gets two people's groups.
    let again = apply(&desk, request(&ana, 1, "Ben Ode"));
    refuses(&[again["short_code"].as_str().unwrap(), "Ben Ode"], "has another name already");
    desk.cli(&["desk", "turn-away", &other]);
    assert_eq!(apply(&desk, request(&stranger, 0, "Ben Ode"))["error"], "turned_away");
    desk.cli(&["desk", "poster", "--down"]);
    assert_eq!(apply(&desk, request(&stranger, 2, "Ben Ode"))["error"], "no_poster");
    let again = desk.cli(&["desk", "poster", &path(&office, "again.html"), "--language", "es"]);
    assert!(again.contains("People on its roster: 2"));
}

#[test]
fn a_flood_is_refused_and_holds_up_neither_those_who_wait_nor_a_single_code() {
    let office = Office::open();
    let desk = desk_of(&office, ROSTER);
    put_up(&desk, &office);
    let [ana, stranger] = [Node::start(), Node::start()];
    let code = ask(&desk, &ana, "Ana");
    let flood = Vec::from_iter((0..40).map(|it| apply(&desk, request(&stranger, it, "Ana"))));
    let waiting: Vec<Value> = desk.api.get("/v1/desk/requests").unwrap();
    assert_eq!(waiting.len(), MOST_GUESTS_EACH);
    assert_eq!(flood[39]["error"], "too_many_requests");
    for (field, bad) in [("ticket", "short"), ("name", "two\nlines"), ("card", "tidewater:")] {
        let mut request = request(&ana, 0, "Ana");
        request[field] = json!(bad);
        assert!(apply(&desk, request)["error"].as_str().unwrap().starts_with("bad_"), "{field}");
    }

    desk.cli(&["desk", "approve", &code, "Ana Núñez"]);
    assert!(desk.cli(&["desk", "turn-away", "--all"]).contains("No phone is waiting"));
    finish(&desk, &ana);
    has_just(&ana, &["Boats", "Everyone"]);
    has_just(&enrol(&desk, &["Ben Ode", "--group", "Everyone"]), &["Everyone"]);
}

#[test]
fn a_desk_that_is_killed_at_any_step_goes_on_and_gives_later_the_seats_that_it_could_not() {
    let office = Office::open();
    let rows = "Name,Officer,Admin,Phone only,Groups\nChief,yes,,,Boats\nSouth,yes,,,Medical\n\
                Ana,,Medical,yes,Boats;Medical\nBen,,,yes,Medical";
    let mut desk = desk_of(&office, rows);
    let south = start_with_program(&office.0.path().join("kit/0002-south"), &office.0);
    let restart = |desk: &mut Node| {
        desk.kill();
        *desk = start_with_program(&desk.data.clone(), &office.0);
        open(desk);
    };
    put_up(&desk, &office);
    let poster: Value = desk.api.get("/v1/desk/poster").unwrap();
    assert_eq!(poster["poster"]["closed_groups"], json!(["Medical"]));

    let ana = Node::start();
    let code = ask(&desk, &ana, "Ana");
    for has_admission in [false, true] {
        restart(&mut desk);
        assert_eq!(ask(&desk, &ana, "Ana"), code);
        assert!(desk.cli(&["desk", "approve", &code, "Ana"]).contains("Boats; Medical (not yet)"));
        has_admission.then(|| take_admission(&desk, &ana));
    }
    restart(&mut desk);
    desk.cli(&["desk", "approve", &ask(&desk, &ana, "Ana"), "Ana"]);
    finish(&desk, &ana);
    has_just(&ana, &["Boats"]);
    let lost = join(&desk, "Ben", &[]);
    desk.cli(&["lost", "Ben", "--since", "1s"]);

    restart(&mut desk);
    south.cli(&["group", "add", "Medical", &desk.me().card]);
    south.cli(&["group", "admins", "Medical", "South", "Chief"]);
    has_just(&ana, &["Boats", "Medical"]);
    eventually("she is its admin at the other camp too", || {
        group_of(&south, "Medical").authority.admins.contains(&ana.me().id)
    });
    assert!(group_of(&desk, "Medical").members.iter().all(|it| it.id != lost.me().id));

    // His lost phone never had that seat, so there is nothing for a member to confirm.
    let new = Node::start();
    let approve = ["desk", "approve", &ask(&desk, &new, "Ben"), "Ben"];
    fails_saying(tidewater(&desk.data).args(approve), "give --replaces \"Ben\"");
    desk.cli(&[&approve[..], &["--replaces", "Ben"]].concat());
    finish(&desk, &new);
    has_just(&new, &["Medical"]);
}
