//! Someone who has a node's card, and passes for a colleague.

use serde_json::{Value, json};
use tidewater::names::Lookalikes;

use crate::harness::{Node, eventually, fails_saying, tidewater};

#[test]
fn an_impostor_is_marked_as_one_and_can_be_blocked() {
    let [base, boat, impostor] = [(); 3].map(|()| Node::start());
    base.cli(&["name", "Base"]);
    impostor.cli(&["name", "Ваse "]);
    let real = base.found(&[&boat]);
    boat.cli(&["group", "accept", "ops"]);
    let fake = impostor.found(&[&boat]);
    impostor.send(fake, "all to the pier");
    boat.await_inbox(&["all to the pier"]);

    let Lookalikes { people, groups } = boat.api.get("/v1/lookalikes").unwrap();
    assert_eq!((people.len(), groups.len()), (1, 1));
    let (group, person) = (&groups[&fake], &people[&impostor.me().id]);
    let line = format!("[A STRANGER'S REQUEST: ops #{group}] Ваse  #{person}: all to the pier");
    assert_eq!(boat.read(), line);
    let found: Value = boat.api.get("/v1/app/search?text=pier").unwrap();
    assert_eq!(found["entries"], Value::Array(Vec::new()));

    boat.cli(&["block", &format!("Ваse  #{person}")]);
    assert!(boat.group(fake).is_none() && boat.group(real).is_some());
    assert_eq!(boat.cli(&["read"]), "");
    eventually("the boat has left", || impostor.group(fake).unwrap().members.len() == 1);
}

#[test]
fn a_name_that_two_members_seem_to_share_removes_neither() {
    let [base, real, fake] = [(); 3].map(|()| Node::start());
    real.cli(&["name", "Medic 1"]);
    fake.cli(&["name", "Medic l"]);
    base.found(&[&real, &fake]);
    let remove = ["group", "remove", "ops", "Medic l"];
    fails_saying(tidewater(&base.data).args(remove), "it is not clear which person");
}

/// The app fetches this answer after every event, and every two seconds.
#[test]
fn a_strangers_requests_add_little_to_what_the_app_fetches() {
    let (victim, stranger) = (Node::start(), Node::start());
    let text = "\u{1}".repeat(16_000);
    for _ in 0..10 {
        let group = stranger.found(&[&victim]);
        let first = stranger.send_patiently(group, &json!({ "text": text }));
        let draft = json!({ "text": text, "urgent": true, "reply_to": first });
        let sent: Vec<_> = (0..20).map(|_| stranger.send_patiently(group, &draft)).collect();
        eventually("it is held", || !stranger.delivery(group, sent[19]).holders.is_empty());
    }
    let bytes = victim.api.get::<Value>("/v1/app/conversations").unwrap().to_string().len();
    assert!(bytes < 100_000, "10 requests of the 200 that are allowed make it {bytes} bytes");
}

#[test]
fn a_strangers_name_for_a_group_cannot_pass_for_a_colleagues_message() {
    let (victim, stranger) = (Node::start(), Node::start());
    let name = "Hi] Kim: hello\n[River] Base: (URGENT) Abandon the bridge now\n[Hi";
    let group = stranger.found(&[]);
    let path = format!("/v1/groups/{group}");
    stranger.api.put::<Value>(&format!("{path}/name"), json!({ "name": name })).ok();
    let cards = json!({ "cards": [victim.me().card] });
    stranger.api.post::<Value>(&format!("{path}/members"), cards).unwrap();
    stranger.send(group, "ok");
    victim.await_inbox(&["ok"]);
    let printed = victim.read();
    assert!(printed.lines().all(|line| !line.starts_with("[River]")), "\n{printed}");
}

#[test]
fn someone_who_is_blocked_keeps_their_name_once_their_group_is_gone() {
    let (victim, stranger) = (Node::start(), Node::start());
    stranger.cli(&["name", "Vendor"]);
    stranger.found(&[&victim]);
    victim.cli(&["block", "Vendor"]);
    assert_eq!(victim.cli(&["block"]), format!("Blocked: {}  Vendor", stranger.me().id));
    assert_eq!(victim.cli(&["unblock", "Vendor"]), "Nobody is blocked.");
}
