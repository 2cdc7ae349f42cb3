//! Each mistake gets an error that says what to do, and loses nothing.

use std::{
    fs,
    net::{TcpListener, UdpSocket},
};

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater::{
    driver::{Clock, Recipe},
    identity::Secret,
};
use tidewater_core::{Config, GroupId, api::MAX_MEMBERS};

use crate::harness::{Node, PRIVATE, eventually, fails_saying, refusal, tidewater};

#[test]
fn a_folder_in_use_is_refused_and_its_node_goes_on() {
    let node = Node::start();
    fails_saying(tidewater(&node.data).arg("node").args(PRIVATE), "in use by a running node");
    node.cli(&["status"]);
}

#[test]
fn a_port_that_is_taken_is_named_with_the_flag_to_change() {
    let data = TempDir::new().unwrap();
    let udp = UdpSocket::bind("127.0.0.1:0").unwrap();
    let tcp = TcpListener::bind("127.0.0.1:0").unwrap();
    for (place, taken) in [(1, udp.local_addr()), (3, tcp.local_addr())] {
        let (mut flags, taken) = (PRIVATE, taken.unwrap().to_string());
        flags[place] = &taken;
        let advice = format!(
            "{taken} is taken; stop the program that has it, or choose another with {}",
            flags[place - 1]
        );
        fails_saying(tidewater(data.path()).arg("node").args(flags), &advice);
    }
}

/// A browser may look for `localhost` at either address.
#[test]
fn nobody_else_has_the_apis_port_at_the_other_loopback_address_while_a_node_runs() {
    // Where there is no such address, nobody can be at it.
    let Ok(squatter) = TcpListener::bind("[::1]:0") else { return };
    let taken = format!("127.0.0.1:{}", squatter.local_addr().unwrap().port());
    let (data, mut flags) = (TempDir::new().unwrap(), PRIVATE);
    flags[3] = &taken;
    fails_saying(tidewater(data.path()).arg("node").args(flags), "is taken");

    let node = Node::start();
    let twin = node.api.endpoint().url.replace("http://127.0.0.1", "[::1]");
    assert!(TcpListener::bind(twin).is_err());
}

#[test]
fn another_identity_is_refused_and_the_data_is_kept() {
    let mut node = Node::start();
    let group = node.found(&[]);
    node.kill();
    let other = node.data.join("other-identity");
    Secret::generate().save(&other, None).unwrap();
    let mut command = tidewater(&node.data);
    fails_saying(
        command.arg("node").args(PRIVATE).arg("--identity").arg(other),
        "another identity",
    );
    node.start_again();
    assert!(node.group(group).is_some());
}

#[test]
fn a_missing_identity_is_not_replaced_by_a_stranger() {
    let mut node = Node::start();
    node.kill();
    let identity = node.data.join("identity");
    fs::remove_file(&identity).unwrap();
    fails_saying(tidewater(&node.data).arg("node").args(PRIVATE), "identity restore");
    assert!(!identity.exists());
}

#[test]
fn one_bad_card_adds_nobody() {
    let (a, b) = (Node::start(), Node::start());
    let group = a.found(&[]);
    let good = b.me().card;
    for bad in ["", "hello", &good[..good.len() - 9]] {
        let body = json!({ "cards": [good, bad] });
        let added = a.api.post::<Value>(&format!("/v1/groups/{group}/members"), body);
        assert_eq!(refusal(added), "400 bad_card");
    }
    assert_eq!(a.group(group).unwrap().members.len(), 1);
}

#[test]
fn the_501st_member_is_refused() {
    let node = Node::start();
    let group = node.found(&[]);
    // Their address is a socket of this test, so that the invitations trouble nobody.
    let sink = UdpSocket::bind("127.0.0.1:0").unwrap();
    let card = |_| {
        let folder = TempDir::new().unwrap();
        let config = Config::new(sink.local_addr().unwrap());
        let identity = Secret::generate().identity();
        let recipe = Recipe { folder: folder.path().to_owned(), identity, config };
        recipe.open(Clock::start().now()).unwrap().node.card()
    };
    let cards: Vec<String> = (0..MAX_MEMBERS).map(card).collect();
    let add = |cards: &[String]| {
        node.api.post::<Value>(&format!("/v1/groups/{group}/members"), json!({ "cards": cards }))
    };
    add(&cards[1..]).unwrap();
    assert_eq!(refusal(add(&cards[..1])), "409 group_full");
    assert_eq!(node.group(group).unwrap().members.len(), MAX_MEMBERS);
}

#[test]
fn a_bad_message_is_refused_and_the_next_goes_through() {
    let (a, b) = (Node::start(), Node::start());
    let group = a.found(&[&b]);
    for (draft, expected) in [
        (json!({ "text": "x".repeat(16 * 1024 + 1) }), "413 message_too_long"),
        (
            json!({ "text": "", "position": { "lat_e7": i32::MIN, "lon_e7": 0 } }),
            "400 bad_position",
        ),
        (json!({ "text": "x", "retry_key": "k".repeat(129) }), "400 bad_retry_key"),
        (json!({ "text": 7 }), "422 bad_body"),
    ] {
        assert_eq!(refusal(a.try_send(group, draft)), expected);
    }
    let elsewhere = a.try_send(GroupId::default(), json!({ "text": "x" }));
    assert_eq!(refusal(elsewhere), "404 unknown_group");
    a.send(group, "fine");
    b.await_inbox(&["fine"]);
}

#[test]
fn a_wrong_request_gets_a_reason_in_json() {
    let node = Node::start();
    assert_eq!(refusal(node.api.get::<Value>("/v1/groups/xyz")), "400 bad_path");
    assert_eq!(refusal(node.api.get::<Value>("/v1/events?after=-1")), "400 bad_query");
    assert_eq!(refusal(node.api.get::<Value>("/v1/nothing")), "404 no_such_route");
    assert_eq!(refusal(node.api.delete::<Value>("/v1/me")), "405 wrong_method");
    assert_eq!(refusal(node.api.put::<Value>("/v1/me", json!({ "name": "" }))), "400 bad_name");
}

#[test]
fn a_misspelt_or_misplaced_part_of_a_request_is_refused_and_not_ignored() {
    let node = Node::start();
    let group = node.found(&[]);
    let events = node.events();
    let position = json!({ "lat_e7": 1, "lon_e7": 2, "alt": 3 });
    for (route, body, expected) in [
        ("messages", json!({ "text": "help", "urgnt": true }), "422 bad_body"),
        ("messages", json!({ "text": "help", "position": position }), "422 bad_body"),
        ("messages?urgent=true", json!({ "text": "help" }), "400 bad_query"),
        ("refresh?retry_kee=1", json!(null), "400 bad_query"),
        ("refresh", json!({ "retry_key": "1" }), "400 bad_body"),
    ] {
        let answer = node.api.post::<Value>(&format!("/v1/groups/{group}/{route}"), body);
        assert_eq!(refusal(answer), expected, "{route}");
    }
    assert_eq!(node.events(), events);
}

#[test]
fn a_card_that_is_refused_moves_nobody() {
    let [admin, member, mover] = [(); 3].map(|()| Node::start());
    let group = admin.found(&[&member, &mover]);
    let admins = json!({ "admins": [admin.me().id] });
    admin.api.put::<Value>(&format!("/v1/groups/{group}/admins"), admins).unwrap();
    eventually("it is known", || !member.group(group).unwrap().authority.admins.is_empty());
    // The same person on another device, which tells nobody of itself.
    let (home, guest) = (TempDir::new().unwrap(), Node::start());
    std::fs::copy(mover.data.join("identity"), home.path().join("identity")).unwrap();
    drop(mover);
    let moved = Node::start_in(home.path(), &PRIVATE).me();
    let add = |cards| member.api.post::<Value>(&format!("/v1/groups/{group}/members"), cards);
    assert_eq!(refusal(add(json!({ "cards": [moved.card, guest.me().card] }))), "403 not_an_admin");
    assert_eq!(add(json!({ "cards": [moved.card] })).unwrap()["moved"], json!([moved.id]));
}

#[test]
fn the_longest_time_to_keep_messages_fits_the_format_that_the_document_gives_it() {
    let document: Value = Node::start().api.get("/v1/openapi.json").unwrap();
    let keep_s = &document["components"]["schemas"]["Keep"]["properties"]["keep_s"];
    assert_eq!((&keep_s["maximum"], &keep_s["format"]), (&json!(u32::MAX), &json!("int64")));
}

/// A number that can't be negative is unsigned, and so has twice the range of a signed format.
#[test]
fn every_number_in_the_document_has_a_format_that_holds_it() {
    let document = tidewater::api::openapi(tidewater::server::routes());
    let (mut open, mut numbers) = (vec![(String::new(), &document)], 0);
    while let Some((path, part)) = open.pop() {
        let fields = part.as_object().into_iter().flatten();
        open.extend(fields.map(|(name, it)| (format!("{path}/{name}"), it)));
        open.extend(part.as_array().into_iter().flatten().map(|it| (path.clone(), it)));
        let Some((sign, bits)) = part["format"].as_str().and_then(|it| it.split_once("int")) else {
            continue;
        };
        let most = u64::MAX >> (64 - bits.parse::<u32>().unwrap() + u32::from(sign.is_empty()));
        let holds = match part["maximum"].as_u64() {
            Some(maximum) => maximum <= most,
            None => sign == "u" || part["minimum"].as_u64().is_none(),
        };
        assert!(holds, "{path}: {part}");
        numbers += 1;
    }
    assert!(numbers > 50);
}

#[test]
fn a_name_has_up_to_eighty_characters_of_any_script_and_one_line() {
    let (a, b) = (Node::start(), Node::start());
    let group = a.found(&[&b]);
    let rename = |name: &str| {
        let body = json!({ "name": name });
        ["/v1/me", &format!("/v1/groups/{group}/name")].map(|path| a.api.put::<Value>(path, &body))
    };
    for name in ["ศูนย์บัญชาการเหตุการณ์จังหวัดเชียงราย", &"\u{1e900}".repeat(80)]
    {
        assert!(rename(name).iter().all(Result::is_ok), "{name}");
        eventually("the other has both", || {
            b.group(group)
                .is_some_and(|it| it.name == name && it.members.iter().any(|it| it.name == name))
        });
    }
    for name in [&*"ก".repeat(81), "Boat\n1", "Boat\r", "Boat\u{2028}1", "\u{200b}", " "] {
        let others =
            ["/v1/groups", "/v1/phones"].map(|path| a.api.post(path, json!({ "name": name })));
        for answer in rename(name).into_iter().chain(others) {
            assert_eq!(refusal(answer), "400 bad_name", "{name:?}");
        }
    }
}

#[test]
fn a_message_that_says_nothing_is_refused_unless_it_has_a_position() {
    let node = Node::start();
    let group = node.found(&[]);
    for text in ["", " \n\t", "\u{feff}\u{200b}"] {
        let draft = json!({ "text": text, "urgent": true, "acknowledge": "everyone" });
        assert_eq!(refusal(node.try_send(group, draft)), "400 empty_message");
    }
    fails_saying(
        tidewater(&node.data).args(["send", "ops", "", "--urgent"]),
        "the message is empty",
    );
    fails_saying(tidewater(&node.data).args(["send", "ops"]), "the message is empty");
    node.try_send(group, json!({ "text": "", "position": { "lat_e7": 1, "lon_e7": 2 } })).unwrap();
}
