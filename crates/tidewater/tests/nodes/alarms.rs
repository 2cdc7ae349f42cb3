//! What rings, as a phone's service and a buzzer hear it.

use std::{fs, os::unix::fs::PermissionsExt, thread};

use serde_json::{Value, json};
use tidewater::api::{
    alarms::{Alarm, AlarmKind, Alarms},
    groups::Created,
};

use crate::harness::{Node, eventually, fails_saying, refusal, tidewater};

fn now(node: &Node) -> Alarms {
    node.api.get("/v1/alarms").unwrap()
}

/// The answer to a call that waits while `act` is done. It must not be the end of the wait that brings it.
fn next<T>(node: &Node, last: &Alarms, act: impl FnOnce() -> T) -> Alarms {
    let (api, path) = (node.api.clone(), format!("/v1/alarms?after={}&wait_s=300", last.tag));
    let waiting = thread::spawn(move || api.get(&path).unwrap());
    act();
    waiting.join().unwrap()
}

fn said(alarms: &[Alarm]) -> Vec<(AlarmKind, &str)> {
    alarms.iter().map(|it| (it.kind, &*it.text)).collect()
}

#[test]
fn a_wait_ends_with_each_alarm_and_each_tap_and_a_restart_changes_neither() {
    let [base, mut boat] = [(); 2].map(|()| Node::start());
    base.cli(&["name", "Base"]);
    let group = base.found(&[&boat]);
    boat.accept(group);
    let say = |draft: Value| base.try_send(group, draft).unwrap();
    boat.try_send(group, json!({ "text": "Mine", "urgent": true })).unwrap();
    say(json!({ "text": "Chat" }));
    say(json!({ "text": "For Base", "acknowledge": "mentioned", "mentions": [base.me().id] }));
    boat.await_inbox(&["Chat", "For Base"]);

    let one = next(&boat, &now(&boat), || say(json!({ "text": "Go", "acknowledge": "everyone" })));
    assert_eq!((said(&one.ringing), &*one.chimes), (vec![(AlarmKind::Order, "Go")], &[][..]));
    let Alarm { id: order, group_name, sender_name, .. } = &one.ringing[0];
    assert_eq!([group_name, sender_name], ["ops", "Base"]);
    let two = next(&boat, &one, || say(json!({ "text": "Fire\nnow", "urgent": true })));
    assert_eq!(said(&two.ringing), [(AlarmKind::Urgent, "Fire now"), (AlarmKind::Order, "Go")]);

    let silence = || boat.api.delete::<Value>(&format!("/v1/alarms/{order}")).unwrap();
    assert_eq!(said(&next(&boat, &two, silence).ringing), [(AlarmKind::Urgent, "Fire now")]);
    boat.kill();
    boat.start_again();
    let left = now(&boat);
    assert_eq!(said(&left.ringing), [(AlarmKind::Urgent, "Fire now")]);
    assert_eq!(boat.conversations()[0]["pinned_count"], 2);
    let urgent = left.ringing[0].id.to_string();
    let withdrawn = next(&boat, &left, || base.cli(&["withdraw", "ops", &urgent]));
    assert!(withdrawn.ringing.iter().all(|it| it.text != "Fire now"));
    assert_eq!(refusal(boat.api.get::<Value>("/v1/alarms?after=soon")), "400 bad_query");
}

#[test]
fn a_mention_and_a_private_message_chime_once_and_a_request_is_silent_until_it_is_accepted() {
    let [base, boat] = [(); 2].map(|()| Node::start());
    let (group, me, start) = (base.found(&[&boat]), boat.me().id, now(&boat));
    base.try_send(group, json!({ "text": "Pier", "urgent": true })).unwrap();
    base.try_send(group, json!({ "text": "You", "mentions": [me] })).unwrap();
    boat.await_inbox(&["Pier", "You"]);
    let since = |last: &Alarms| -> Alarms {
        boat.api.get(&format!("/v1/alarms?after={}", last.tag)).unwrap()
    };
    let request = since(&start);
    assert_eq!((request.ringing.len(), request.chimes.len()), (0, 0));
    let accepted = next(&boat, &request, || boat.accept(group));
    assert_eq!(said(&accepted.ringing), [(AlarmKind::Urgent, "Pier")]);

    let mention = || base.try_send(group, json!({ "text": "Call", "mentions": [me] })).unwrap();
    let mentioned = next(&boat, &accepted, mention);
    assert_eq!(said(&mentioned.chimes), [(AlarmKind::Mention, "Call")]);
    let Created { id } = base.api.post(&format!("/v1/people/{me}/direct"), ()).unwrap();
    let written = next(&boat, &mentioned, || base.send(id, "Well?"));
    assert_eq!(said(&written.chimes), [(AlarmKind::Private, "Well?")]);
    assert_eq!(since(&written).chimes, []);
}

#[test]
fn a_buzzer_is_run_again_and_again_and_gets_the_text_as_data() {
    let folder = tempfile::tempdir().unwrap();
    let (program, heard) = (folder.path().join("buzz me"), folder.path().join("heard"));
    let script = r#"printf '%s|%s|%s\n' $# "$TIDEWATER_ALARM" "$TIDEWATER_TEXT" >>"${0%/*}/heard""#;
    fs::write(&program, format!("#!/bin/sh\n{script}\nexit 1\n")).unwrap();
    let flags = ["--buzzer", program.to_str().unwrap()];
    fails_saying(tidewater(folder.path()).arg("node").args(flags), "name an executable file");
    fs::set_permissions(&program, fs::Permissions::from_mode(0o700)).unwrap();

    let (base, boat) = (Node::start(), Node::start_with(&flags));
    let group = base.found(&[&boat]);
    boat.accept(group);
    let text = "-n $(echo a) `echo b`; \"c\" 'd'\0\ne";
    base.try_send(group, json!({ "text": text, "urgent": true })).unwrap();
    let lines = || fs::read_to_string(&heard).unwrap_or_default();
    eventually("it has rung twice", || lines().matches('\n').count() >= 2);
    assert!(lines().lines().all(|it| it == "0|urgent|-n $(echo a) `echo b`; \"c\" 'd'  e"));

    assert!(boat.cli(&["alarms", "--silence"]).starts_with("URGENT (silenced)"));
    assert_eq!(boat.cli(&["alarms"]), "Nothing rings.");
    base.try_send(group, json!({ "text": "Call", "mentions": [boat.me().id] })).unwrap();
    eventually("it has chimed", || lines().contains("0|mention|Call\n"));
}

#[test]
fn what_is_urgent_and_was_sent_while_a_disk_was_being_replaced_rings() {
    let [base, mut boat] = [(); 2].map(|()| Node::start());
    let group = base.found(&[&boat]);
    boat.accept(group);
    boat.kill();
    fs::remove_dir_all(boat.data.join("store")).unwrap();
    base.try_send(group, json!({ "text": "Evacuate", "urgent": true })).unwrap();
    // A message's time is in whole seconds, and this one is to be from before the start.
    thread::sleep(std::time::Duration::from_secs(2));
    boat.start_again();
    boat.await_membership(group);
    boat.accept(group);
    boat.await_inbox(&["Evacuate"]);
    assert_eq!(boat.conversations()[0]["earlier_count"], 1);
    assert_eq!(said(&now(&boat).ringing), [(AlarmKind::Urgent, "Evacuate")]);
    boat.cli(&["alarms", "--silence"]);
    assert_eq!(now(&boat).ringing, []);
}
