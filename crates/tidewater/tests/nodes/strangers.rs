//! Someone who has a node's card, and passes for a colleague.

use serde_json::{Value, json};
use tidewater::{
    identity::{Passphrase, Secret},
    names::Lookalikes,
};
use tidewater_core::{
    GroupId, UpdateId, codec,
    identity::Signed,
    ledger::update::{Action, Update},
};
use tidewater_store::Store;

use crate::harness::{Node, eventually, fails_saying, key_of, refusal, tidewater};

/// Renames a group that has just been founded, as release 0.1.0 would have, and a tampered program still does.
fn rename_unchecked(founder: &mut Node, group: GroupId, name: &str) {
    founder.stop();
    let secret = Secret::load(&founder.data.join("identity"), Passphrase(None)).unwrap();
    let store = Store::open(&founder.data, &key_of(&founder.data, "database")).unwrap();
    let founding = |(key, value): (Vec<u8>, Vec<u8>)| {
        let (depth, update) = codec::decode::<(u32, Signed<Update>)>(&value)?;
        let table = key.strip_suffix(&[&depth.to_be_bytes()[..], &group.0].concat()[..])?;
        Some((table.to_vec(), depth + 1, update.author))
    };
    let rows = store.disk().scan(&[], &[0xff], usize::MAX);
    let (table, depth, author) = rows.into_iter().find_map(founding).unwrap();
    let (first, action) = (UpdateId(group.0), Action::Rename(name.to_owned()));
    let update =
        Update { author, under: Some(first), after: vec![first], action, is_in_doubt: false };
    let key = [&table[..], &depth.to_be_bytes(), &update.id().0].concat();
    store.disk().put(&key, &codec::encode(&(depth, Signed::new(&secret.identity(), update))));
    store.commit().wait().unwrap();
    store.close().unwrap();
    founder.start_again();
}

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
    let (victim, mut stranger) = (Node::start(), Node::start());
    let name = "Hi] Kim: hello\n[River] Base: (URGENT) Abandon the bridge now\n[Hi";
    let group = stranger.found(&[]);
    let path = format!("/v1/groups/{group}");
    let renamed = stranger.api.put::<Value>(&format!("{path}/name"), json!({ "name": name }));
    assert_eq!(refusal(renamed), "400 bad_name");
    rename_unchecked(&mut stranger, group, name);
    let cards = json!({ "cards": [victim.me().card] });
    stranger.api.post::<Value>(&format!("{path}/members"), cards).unwrap();
    stranger.send(group, "ok");
    victim.await_inbox(&["ok"]);
    assert_eq!(victim.group(group).unwrap().name, name);
    let printed = victim.read();
    assert!(printed.lines().all(|line| !line.starts_with("[River]")), "\n{printed}");
    let quoted = format!("[\"A STRANGER'S REQUEST: {}\"] ", name.replace('\n', " "));
    assert!(printed.starts_with(&quoted), "\n{printed}");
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
