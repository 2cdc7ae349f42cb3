//! Calls for help, at the command line and in the API.

use serde_json::{Value, json};
use tidewater::api::sos::Emergency;

use crate::harness::{Node, eventually, refusal};

fn says(node: &Node, args: &[&str], words: &str) {
    eventually(words, || node.cli(args).contains(words));
}

#[test]
fn an_sos_is_one_alarm_in_two_groups_and_is_answered_mapped_closed_and_logged() {
    let [boat, mut base] = [(); 2].map(|()| Node::start());
    assert_eq!(refusal(boat.api.post::<Value>("/v1/sos", json!({}))), "409 nobody_to_call");
    boat.cli(&["name", "Boat"]);
    base.cli(&["name", "Base"]);
    let groups = [(); 2].map(|()| boat.found(&[&base]));
    groups.iter().for_each(|&it| base.accept(it));
    let group = groups[0].to_string();

    base.stop();
    boat.cli(&["sos", "raise"]);
    assert!(boat.cli(&["sos"]).contains("IT HAS REACHED NOBODY YET"));
    assert_eq!(boat.cli(&["alarms"]), "Nothing rings.");
    base.start_again();
    says(&boat, &["sos"], "reached: Base");
    let open = || base.api.get::<Vec<Emergency>>("/v1/sos").unwrap();
    eventually("it is in both groups", || matches!(&open()[..], [it] if it.groups.len() == 2));
    let ringing = base.cli(&["alarms"]);
    assert!(
        ringing.starts_with("SOS") && ringing.ends_with("Boat: SOS") && !ringing.contains('\n')
    );

    boat.cli(&["map", "here", "11.244,125.0035"]);
    says(&base, &["sos"], "at 11.24400,125.00350");
    says(&base, &["map", "show", &group], "SOS Boat");
    assert!(base.cli(&["map", "show", &group, "--format", "gpx"]).contains("SOS Boat"));
    base.cli(&["sos", "respond", "Boat"]);
    assert_eq!(base.cli(&["alarms"]), "Nothing rings.");
    says(&boat, &["sos"], "responding: Base");

    let id = open()[0].id;
    base.cli(&["sos", "close", &id.to_string()]);
    says(&boat, &["sos"], "No SOS is open.");
    assert_eq!(refusal(base.api.delete::<Value>(&format!("/v1/sos/{id}"))), "404 no_open_sos");
    for words in ["SOS: calls for help", "SOS: position", "SOS: is responding", "SOS: closes it"] {
        says(&boat, &["read"], words);
        assert!(boat.cli(&["log", "--json"]).contains(words), "the log lacks {words:?}");
    }
}

#[test]
fn a_strangers_sos_is_not_heard_and_no_client_writes_one_by_hand() {
    let [stranger, base] = [(); 2].map(|()| Node::start());
    let group = stranger.found(&[&base]);
    stranger.cli(&["sos", "raise", "--at", "-1.5,30"]);
    let sos = || base.events().iter().find_map(|it| it.what.message()?.sos().cloned());
    eventually("it has come", || sos().is_some());
    assert_eq!([base.cli(&["sos"]), base.cli(&["alarms"])], ["No SOS is open.", "Nothing rings."]);
    let forged = json!({ "text": "", "extensions": [{ "sos": sos() }] });
    assert_eq!(refusal(stranger.try_send(group, forged)), "400 bad_extension");

    base.accept(group);
    assert!(base.cli(&["alarms", "--silence"]).starts_with("SOS"));
    assert_eq!(base.cli(&["alarms"]), "Nothing rings.");
    assert!(base.cli(&["sos"]).contains("at -1.50000,30.00000"));
}

#[test]
fn each_call_rings_anew_but_a_retry_does_not_and_one_that_lapses_rings_its_caller() {
    let [boat, base] = [(); 2].map(|()| Node::start());
    boat.cli(&["name", "Boat"]);
    let group = base.found(&[&boat]);
    boat.accept(group);
    let raise = |key| boat.api.post::<Value>("/v1/sos", json!({ "retry_key": key })).unwrap();
    let first = raise("one");
    says(&base, &["alarms", "--silence"], "SOS");
    assert_eq!(raise("one"), first);
    let second = raise("two");
    says(&base, &["alarms"], "Boat: SOS");
    assert!(second != first && raise("one") == first);
    let ids =
        || base.api.get::<Vec<Emergency>>("/v1/sos").unwrap().into_iter().map(|it| json!(it.id));
    eventually("only the second is open", || ids().eq([second["id"].clone()]));

    base.cli(&["group", "remove", &group.to_string(), "Boat"]);
    says(&boat, &["sos"], "IT MAY BE GOING UNHEARD");
    assert!(boat.cli(&["alarms"]).contains("[LAPSED] SOS"));
    boat.cli(&["sos", "close", second["id"].as_str().unwrap()]);
    assert_eq!([boat.cli(&["sos"]), boat.cli(&["alarms"])], ["No SOS is open.", "Nothing rings."]);
}
