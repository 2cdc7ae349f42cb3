//! Someone who has a node's card, and passes for a colleague.

use serde_json::Value;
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
    assert_eq!(boat.cli(&["read"]), line);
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
