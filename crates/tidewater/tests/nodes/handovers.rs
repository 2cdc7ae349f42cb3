//! The brief, handovers and forwards, through the API and the command line.

use std::fs;

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{Node, eventually, fails_saying, refusal, tidewater};

#[test]
fn a_joiner_who_was_off_gets_the_brief_and_reads_the_shared_hours_with_their_file() {
    let [base, boat, mut relief] = [(); 3].map(|()| Node::start());
    let (id, dir) = (base.found(&[&boat]), TempDir::new().unwrap());
    let (group, plan) = (&id.to_string(), dir.path().join("plan.txt"));
    boat.accept(id);
    fs::write(&plan, "north ramp").unwrap();
    let file = boat.cli(&["send", group, "the plan", "--file", plan.to_str().unwrap()]);
    // More than a page, and more than is fetched unasked.
    for number in 0..250 {
        boat.send_patiently(id, &json!({ "text": format!("{} gauge {number}", "~".repeat(1200)) }));
    }
    boat.cli(&["withdraw", group, &boat.cli(&["send", group, "a slip"])]);
    boat.cli(&["brief", group, "Channel 4"]);
    eventually("Base has the brief", || base.cli(&["brief", group]).contains("Channel 4"));
    relief.cli(&["name", "Relief"]);
    let card = relief.me().card;
    relief.stop();
    base.cli(&["group", "add", group, &card]);
    let handover = base.cli(&["hand-over", group, "Relief", "--hours", "8"]);
    eventually("Boat is told", || boat.read().contains("(SHARES 252 MESSAGES SINCE"));
    fails_saying(
        tidewater(&boat.data).args(["shared", group, &handover]),
        "shares nothing with you",
    );

    relief.start_again();
    eventually("Relief has it", || relief.read().contains("WITH Relief"));
    relief.accept(id);
    let shared = relief.cli(&["shared", group, &handover]);
    let gauges = Vec::from_iter(
        shared.lines().filter_map(|it| it.split_once(" gauge ")?.1.parse::<u32>().ok()),
    );
    assert!(gauges == Vec::from_iter(0..250) && !shared.contains("a slip"));
    assert_eq!(relief.cli(&["fetch", group, &file, "--out", "-"]), "north ramp");
    eventually("Relief has the brief", || relief.cli(&["brief", group]).contains("Channel 4"));
    assert_eq!(relief.read().lines().count(), 1);
    eventually("only the handover is unread", || relief.conversations()[0]["unread"] == 1);

    relief.cli(&["brief", group, "--clear"]);
    eventually("it is down", || base.cli(&["brief", group]).contains("TAKEN DOWN"));
}

#[test]
fn a_forward_has_the_text_and_the_file_but_no_order_and_a_withdrawn_message_has_none() {
    let [base, boat, clinic] = [(); 3].map(|()| Node::start());
    let ids = [&boat, &clinic].map(|it| base.found(&[it]));
    let ([from, to], dir) = (ids.map(|it| it.to_string()), TempDir::new().unwrap());
    clinic.accept(ids[1]);
    let list = dir.path().join("list.txt");
    fs::write(&list, "splints").unwrap();
    let sent = boat.cli(&["send", &from, "needed", "--urgent", "--file", list.to_str().unwrap()]);
    base.await_inbox(&["needed"]);
    let copy = base.cli(&["forward", &from, &sent, &to]);
    clinic.await_inbox(&["needed"]);
    assert!(clinic.read().contains("(forwarded)") && !clinic.read().contains("URGENT"));
    assert_eq!(clinic.cli(&["fetch", &to, &copy, "--out", "-"]), "splints");
    let corrected = boat.cli(&["correct", &from, &sent, "wanted"]);
    base.await_inbox(&["needed", "wanted"]);
    let copy = base.cli(&["forward", &from, &corrected, &to]);
    assert_eq!(base.cli(&["fetch", &to, &copy, "--out", "-"]), "splints");
    boat.cli(&["withdraw", &from, &sent]);
    base.await_inbox(&["needed", "wanted", ""]);
    fails_saying(tidewater(&base.data).args(["forward", &from, &sent, &to]), "withdrawn");
    fails_saying(
        tidewater(&base.data).args(["forward", &to, &sent, &from]),
        "no message with that ID",
    );
}

#[test]
fn a_forward_keeps_an_unable_a_withdrawal_and_a_markers_kind() {
    let [base, boat] = [(); 2].map(|()| Node::start());
    let [from, to] = [base.found(&[&boat]), base.found(&[])].map(|it| it.to_string());
    let order =
        base.try_send(from.parse().unwrap(), json!({ "text": "Go", "acknowledge": "everyone" }));
    let order = order.unwrap().to_string();
    boat.await_inbox(&["Go"]);
    let unable = boat.cli(&["unable", &from, &order, "Tonight"]);
    base.await_inbox(&["Tonight"]);
    let withdrawal = base.cli(&["withdraw", &from, &order, "Evacuation"]);
    let marker = base.cli(&["map", "mark", &from, "29.76,-95.37", "Elm", "--symbol", "casualty"]);
    for id in [unable, withdrawal, marker] {
        base.cli(&["forward", &from, &id, &to]);
    }
    let read = base.cli(&["read", &to]);
    for words in
        ["[UNABLE] Tonight", "[WITHDRAWN] Evacuation", "(ON THE MAP: Casualty) (forwarded)"]
    {
        assert!(read.contains(words), "{read}");
    }
}

#[test]
fn a_brief_or_a_handover_past_its_limits_is_refused_by_name() {
    let [base, boat] = [(); 2].map(|()| Node::start());
    let (group, to) = (base.found(&[&boat]), [boat.me().id]);
    let pin = |bytes| {
        base.try_send(group, json!({ "text": "x".repeat(bytes), "extensions": [{ "pin": {} }] }))
    };
    assert_eq!(refusal(pin(4097)), "400 bad_pin");
    let correction = format!("/v1/groups/{group}/messages/{}/correction", pin(4096).unwrap());
    assert_eq!(refusal(base.api.get::<Value>(&correction)), "409 not_corrected");
    let forged = json!({ "text": "", "extensions": [{ "outdated": { "marks": [] } }] });
    assert_eq!(refusal(base.try_send(group, forged)), "400 bad_extension");
    let post =
        |route, body| base.api.post::<Value>(&format!("/v1/groups/{group}/handovers{route}"), body);
    for hours in [0, 169] {
        assert_eq!(refusal(post("/plan", json!({ "to": to, "hours": hours }))), "400 bad_hours");
    }
    let plan = post("/plan", json!({ "to": to, "hours": 168 })).unwrap();
    assert_eq!(refusal(post("", plan["handover"].clone())), "409 nothing_to_share");
}
