//! Orders, roll calls and direct messages, from the command line.

use crate::harness::{Node, PRIVATE, eventually, fails_saying, succeeds, tidewater};

fn named<const N: usize>(names: [&str; N]) -> [Node; N] {
    names.map(|name| {
        let node = Node::start();
        node.cli(&["name", name]);
        node
    })
}

#[test]
fn a_roll_call_names_whoever_lacks_an_order_and_whoever_has_acknowledged_it() {
    let [base, boat, mut medic] = named(["Base", "Boat 1", "Medic 2"]);
    base.found(&[&boat, &medic]);
    medic.kill();
    let mentions = ["--mention", "Boat 1", "--mention", "medic 2", "--acknowledge", "mentioned"];
    let id = base.cli(&[&["send", "ops", "evacuate"], &mentions[..]].concat());
    boat.await_inbox(&["evacuate"]);
    let line = format!("Base @Boat 1 @Medic 2: (TO BE ACKNOWLEDGED: {id}) evacuate");
    assert!(boat.cli(&["read"]).ends_with(&line));

    boat.cli(&["acknowledge", "ops", &id]);
    let roll = || base.cli(&["roll-call", "ops", &id, "--wait", "1"]);
    eventually("the boat has acknowledged", || roll().contains("Acknowledged by 1: Boat 1"));
    assert!(roll().starts_with("No answer from 1: Medic 2"));

    medic.start_again();
    eventually("it has reached both", || roll().starts_with("Reached 2"));
    assert!(roll().contains("Not yet acknowledged by 1: Medic 2"));
}

#[test]
fn an_order_is_corrected_declined_and_cancelled_and_the_log_keeps_every_version() {
    let [base, boat] = named(["Base", "Boat 1"]);
    base.found(&[&boat]);
    let first = base.cli(&["send", "ops", "gate 4", "--urgent", "--acknowledge", "everyone"]);
    boat.await_inbox(&["gate 4"]);
    boat.cli(&["group", "accept", "ops"]);
    fails_saying(tidewater(&boat.data).args(["correct", "ops", &first, "gate 1"]), "message");
    fails_saying(tidewater(&base.data).args(["correct", "ops", &first, " "]), "is empty");
    let second = base.cli(&["correct", "ops", &first, "gate 9"]);
    boat.await_inbox(&["gate 4", "gate 9"]);
    let line = format!("(CORRECTS {}) (URGENT) (TO BE ACKNOWLEDGED: {second}) gate 9", &first[..8]);
    assert!(boat.read().ends_with(&line), "{}", boat.read());
    fails_saying(tidewater(&boat.data).args(["acknowledge", "ops", &first]), "has been corrected");

    boat.cli(&["unable", "ops", &second, "no fuel"]);
    base.await_inbox(&["no fuel"]);
    assert!(base.read().contains("Boat 1 @Base: (UNABLE)"));
    assert!(base.cli(&["roll-call", "ops", &second]).contains("Unable 1: Boat 1"));

    // Any version names the whole message.
    let off = base.cli(&["cancel", "ops", &first, "stand down"]);
    boat.await_inbox(&["gate 4", "gate 9", "stand down"]);
    let log: serde_json::Value = base.cli(&["log", "--json"]).parse().unwrap();
    let lines = log["lines"].as_array().unwrap();
    let notes =
        |text: &str| lines.iter().find(|it| it["text"] == text).unwrap()["notes"].to_string();
    for text in ["gate 4", "gate 9"] {
        assert!(notes(text).contains(&format!("WITHDRAWN SINCE (see {})", &off[..8])), "{log}");
    }
    assert!(notes("gate 9").contains("unable: Boat 1") && notes("no fuel").contains("UNABLE"));
    assert!(notes("stand down").contains(&format!("withdraws {}", &first[..8])));
}

#[test]
fn two_colleagues_share_one_direct_conversation_until_a_third_is_added() {
    let [base, boat, medic] = named(["Base", "Boat 1", "Medic 2"]);
    base.found(&[&boat, &medic]);
    medic.cli(&["group", "accept", "ops"]);
    boat.cli(&["group", "accept", "ops"]);
    let direct = boat.cli(&["direct", "Medic 2"]);
    boat.cli(&["send", &direct, "just us"]);
    medic.await_inbox(&["just us"]);
    assert_eq!(medic.read(), "[Direct message] Boat 1: just us");
    assert_eq!(medic.cli(&["direct", "Boat 1"]), direct);

    boat.cli(&["group", "add", &direct, &base.me().card]);
    assert_ne!(boat.cli(&["direct", "Medic 2"]), direct);
}

#[test]
fn a_private_conversation_that_the_other_has_left_takes_no_message_until_they_are_invited_again() {
    let [base, boat] = named(["Base", "Boat 1"]);
    base.found(&[&boat]);
    let direct = base.cli(&["direct", "Boat 1"]);
    let group = direct.parse().unwrap();
    boat.await_membership(group);
    boat.cli(&["group", "leave", &direct]);
    eventually("the base has heard", || base.group(group).unwrap().members.len() == 1);
    fails_saying(
        tidewater(&base.data).args(["send", &direct, "hello"]),
        "no longer in this private",
    );
    assert_eq!(base.cli(&["direct", "Boat 1"]), direct);
    boat.await_membership(group);
    base.cli(&["send", &direct, "hello"]);
    boat.await_inbox(&["hello"]);
}

#[test]
fn a_name_that_runs_from_right_to_left_is_fenced_in_a_line_and_can_be_typed_either_way() {
    let [base, team] = named(["Base", "فريق"]);
    let group = base.found(&[&team]);
    team.send(group, "2 boats");
    base.await_inbox(&["2 boats"]);
    assert!(base.cli(&["read"]).ends_with("\u{2068}فريق\u{2069}: 2 boats"));
    assert_eq!(base.cli(&["direct", "فريق"]), base.cli(&["direct", "\u{2068}فريق\u{2069}"]));
}

#[test]
fn an_admin_and_a_relief_list_anothers_order_and_call_it_off_and_a_box_is_not_asked() {
    let office = crate::organisation::Office::open();
    let rows = "Name,Role,Officer,Groups\nNorth,box,yes,Boats\nChief,,yes,Boats\nDay,,,Boats\nAna,,,Boats\nNight,,,Vans";
    std::fs::write(office.0.path().join("people.csv"), rows).unwrap();
    succeeds(&mut office.run(&["provision", "people.csv", "--out", "kit", "--charter", "relief"]));
    let [north, chief, mut day, ana, night] =
        ["0001-north", "0002-chief", "0003-day", "0004-ana", "0005-night"]
            .map(|it| Node::start_in(&office.0.path().join("kit").join(it), &PRIVATE));
    for member in [&chief, &day, &ana] {
        north.cli(&["group", "add", "Boats", &member.me().card]);
    }
    let has_boats = |node: &Node| {
        eventually("it has the group", || node.cli(&["group", "list"]).contains("Boats"));
    };
    [&chief, &day, &ana].into_iter().for_each(has_boats);
    let give = |text| day.cli(&["send", "Boats", text, "--acknowledge", "everyone"]);
    let [first, second] = ["clear the ford", "fuel up"].map(give);
    [&north, &chief, &ana].iter().for_each(|it| it.await_inbox(&["clear the ford", "fuel up"]));
    let orders = |node: &Node| node.cli(&["orders", "--wait", "0"]);
    assert_eq!(orders(&ana).matches("(WAITS FOR YOU)").count(), 2);
    assert_eq!(north.cli(&["alarms"]), "Nothing rings.");
    fails_saying(tidewater(&north.data).args(["acknowledge", "Boats", &first]), "has asked you");
    ana.cli(&["acknowledge", "Boats", &first]);
    for command in ["cancel", "roll-call"] {
        fails_saying(
            tidewater(&ana.data).args([command, "Boats", &first]),
            "an admin, or a relief",
        );
    }

    chief.cli(&["group", "add", "Boats", &night.me().card]);
    has_boats(&night);
    eventually("the sender knows them", || day.cli(&["group", "show", "Boats"]).contains("Night"));
    day.cli(&["hand-over", "Boats", "Night", "--hours", "8"]);
    eventually("the relief has both", || {
        orders(&night).contains(&first) && orders(&night).contains(&second)
    });
    day.kill();
    for overseer in [&north, &chief, &night] {
        let is_counted =
            |line: &str| line.starts_with(&first) && line.contains("1 of 2 acknowledged");
        eventually("it has her answer", || orders(overseer).lines().any(is_counted));
        let roll = overseer.cli(&["roll-call", "Boats", &first, "--wait", "0"]);
        assert!(
            roll.contains("Acknowledged by 1: Ana") && roll.contains("acknowledged by 1: Chief"),
            "{roll}"
        );
    }

    let off = night.cli(&["cancel", "Boats", &first, "the water is down"]);
    fails_saying(tidewater(&night.data).args(["cancel", "Boats", &off]), "give the order anew");
    let other = chief.cli(&["cancel", "Boats", &second]);
    day.start_again();
    let is_listed = |node: &Node, id: &str| orders(node).lines().any(|it| it.starts_with(id));
    for node in [&north, &chief, &day, &ana] {
        eventually("only their cancellations are open", || {
            is_listed(node, &off) && orders(node).lines().all(|it| it.contains("(CANCELS "))
        });
    }
    for (id, asked) in [(&off, [&chief, &day, &ana]), (&other, [&night, &day, &ana])] {
        for node in asked {
            eventually("it is asked", || is_listed(node, id));
            node.cli(&["acknowledge", "Boats", id]);
        }
    }
    for node in [&north, &chief, &day, &ana, &night] {
        eventually("no order is open", || orders(node) == "No order is open.");
    }
    assert!(ana.read().contains(&format!("(CALLS OFF {})", &first[..8])));
    assert!(!ana.cli(&["alarms"]).contains("fuel up"));
    let log = ana.cli(&["log", "--json"]);
    assert!(log.contains(&format!("WITHDRAWN SINCE (see {})", &off[..8])), "{log}");
}
