//! The station's log, the export and `read`, as records of what happened.

use std::{
    io::{BufRead, BufReader},
    process::Stdio,
};

use jiff::Timestamp;
use serde_json::{Value, json};
use tidewater::{
    api::search::Matches,
    logbook::{Line, Log},
};
use tidewater_core::{GroupId, MessageId, api::Happening};

use crate::{
    formats::{copy_of, kept},
    harness::{Node, PRIVATE, Process, eventually, fails_saying, refusal, tidewater, undated},
    shim::Shimmed,
};

const DAY_S: i64 = 24 * 3600;

fn named<const N: usize>(names: [&str; N]) -> [Node; N] {
    names.map(|name| {
        let node = Node::start();
        node.cli(&["name", name]);
        node
    })
}

fn log(node: &Node, query: &str) -> Vec<Line> {
    node.api.get::<Log>(&format!("/v1/log?{query}")).unwrap().lines
}

fn texts(node: &Node, query: &str) -> Vec<String> {
    log(node, query).into_iter().filter(|it| it.sender.is_some()).map(|it| it.text).collect()
}

fn line(node: &Node, query: &str, text: &str) -> Line {
    log(node, query).into_iter().find(|it| it.text == text).expect(text)
}

fn rows(sheet: &str) -> Vec<Vec<String>> {
    let mut reader = csv::ReaderBuilder::new().has_headers(false).from_reader(sheet.as_bytes());
    reader.deserialize().map(Result::unwrap).collect()
}

fn export(node: &Node, group: GroupId, format: &str) -> String {
    node.api.text(&format!("/v1/app/conversations/{group}/export?format={format}")).unwrap()
}

fn acknowledge(node: &Node, group: GroupId, id: MessageId) {
    let path = format!("/v1/groups/{group}/messages/{id}/acknowledge");
    eventually("it is acknowledged", || node.api.post::<Value>(&path, ()).is_ok());
}

fn local(unix_s: u64, zone: &str) -> String {
    Timestamp::from_second(unix_s as i64)
        .unwrap()
        .in_tz(zone)
        .unwrap()
        .strftime("%F %T")
        .to_string()
}

#[test]
fn the_form_has_its_heading_all_groups_local_times_and_who_came_and_went() {
    let [mut base, boat, medic] = named(["Base", "Boat 1", "Medic"]);
    let (ops, other) = (base.found(&[&boat, &medic]), base.found(&[&boat]));
    base.cli(&["group", "rename", &other.to_string(), "Supply"]);
    let id = boat.send(ops, "Bridge is out");
    base.await_inbox(&["Bridge is out"]);
    base.send(other, "Fuel at 14:00");
    base.cli(&["group", "remove", "ops", "Medic"]);
    base.try_send(ops, json!({ "text": "Copy", "reply_to": id })).unwrap();
    let arrived = base.events().into_iter().find(|it| it.entry() == Some(id)).unwrap();
    base.kill();
    base.start_again();

    let zone = "Asia/Kathmandu";
    let heading = ["--incident", "=Flood", "--prepared-by", "A. Díaz", "--zone", zone];
    let rows = rows(&base.cli(&[&["log", "--format", "csv"], &heading[..]].concat()));
    let boxes = Vec::from_iter(rows[..8].iter().map(|it| format!("{}: {}", it[0], it[1])));
    assert_eq!(boxes[..2], ["Communications Log (ICS 309): ", "Incident name: '=Flood"]);
    let rest = [
        "Time zone: Asia/Kathmandu (UTC+05:45)",
        "Radio net: Supply, ops",
        "Radio operator: Base",
        "Prepared by: A. Díaz",
    ];
    assert_eq!(boxes[3..7], rest);
    assert_eq!(
        rows[9][..8],
        ["No.", "Sent", "Arrived", "Group", "From", "To", "Message ID", "Message"]
    );
    assert!(rows[10..].iter().zip(1..).all(|(row, number)| row[0] == number.to_string()));

    let row = |text: &str| rows.iter().find(|it| it[7] == text).expect(text);
    let times = [arrived.what.message().unwrap().sent_at_unix_s, arrived.at_unix_s.unwrap()];
    assert_eq!(row("Bridge is out")[1..3], times.map(|it| local(it, zone)));
    assert_eq!(row("Bridge is out")[3..7], ["ops", "Boat 1", "Everyone", &id.to_string()]);
    assert_eq!(row("Copy")[4..6], ["Base", "Boat 1"]);
    assert_eq!(row("Fuel at 14:00")[3], "Supply");
    let story = ["Base added Medic", "Bridge is out", "Base removed Medic", "Copy"];
    assert!(story.map(|text| row(text)[0].parse::<u32>().unwrap()).is_sorted());
    assert_eq!(texts(&base, &format!("groups={other}")), ["Fuel at 14:00"]);
    assert!(base.cli(&["log", "Supply", "--language", "es"]).contains("Base añadió a Boat 1"));
}

#[test]
fn an_order_for_everyone_is_to_everyone_and_says_who_has_acknowledged_it_and_when() {
    let [mut base, ben, mut cruz] = named(["Base", "Ben", "Cruz"]);
    let group = base.found(&[&ben, &cruz]);
    let order =
        json!({ "text": "Leave the levee", "acknowledge": "everyone", "mentions": [ben.me().id] });
    let id = base.try_send(group, order).unwrap();
    acknowledge(&ben, group, id);
    let order = |node: &Node| line(node, &format!("groups={group}"), "Leave the levee");
    eventually("Ben's word has come", || order(&base).acknowledged.len() == 1);
    let notes =
        ["to be acknowledged", "an order for everyone", "mentions Ben", "no answer yet from Cruz"];
    assert_eq!((order(&base).to, order(&base).notes), (None, notes.map(String::from).into()));

    cruz.await_inbox(&["Leave the levee"]);
    base.stop();
    acknowledge(&cruz, group, id);
    assert_eq!(order(&cruz).acknowledged[0].name, "Cruz");
    cruz.stop();
    cruz.start_again();
    base.start_again();
    eventually("Cruz's word has come", || order(&base).acknowledged.len() == 2);
    // Whoever has acknowledged stays in the record when they have gone.
    base.cli(&["group", "remove", "ops", "Ben"]);
    let events =
        base.events().into_iter().filter(|it| matches!(it.what, Happening::Acknowledged(_)));
    let times = Vec::from_iter(events.map(|it| it.at_unix_s.unwrap()));
    assert_eq!(Vec::from_iter(order(&base).acknowledged.iter().flat_map(|it| it.at_unix_s)), times);

    let utc = |at: usize| Timestamp::from_second(times[at] as i64).unwrap();
    let each = [format!("Ben ({})", utc(0)), format!("Cruz ({})", utc(1))];
    let row = rows(&export(&base, group, "csv")).pop().unwrap();
    assert_eq!(row[2], "ops");
    for said in [&row[5], &export(&base, group, "text")] {
        assert!(each.iter().all(|it| said.contains(it)) && said.contains("for everyone"), "{said}");
        assert!(!said.contains("to be acknowledged") && !said.contains("(to Ben"), "{said}");
    }
    assert!(export(&base, group, "json").contains(r#""name":"Cruz","at_unix_s":"#));
}

#[test]
fn a_message_keeps_the_name_that_it_was_written_under_whenever_it_arrives() {
    let [mut desk, near, mut away] = named(["Day desk", "Near", "Away"]);
    let group = desk.found(&[&near, &away]);
    away.stop();
    // All in about a second, and the absent member gets the names before any of the messages.
    for (text, next) in [("one", "Night desk"), ("two", "Relief"), ("three", "Night desk")] {
        desk.send(group, text);
        desk.cli(&["name", next]);
    }
    desk.stop();
    desk.start_again();
    desk.send(group, "four");
    away.start_again();
    let names =
        ["Day desk (now Night desk)", "Night desk", "Relief (now Night desk)", "Night desk"];
    for node in [&near, &away] {
        node.await_inbox(&["one", "two", "three", "four"]);
        let renamed = format!("/v1/groups/{group}/renamed");
        eventually("it has every name", || {
            node.api.get::<Value>(&renamed).unwrap()[0]["names"][3].is_object()
        });
    }
    for node in [&desk, &near, &away] {
        let lines =
            log(node, &format!("groups={group}")).into_iter().filter(|it| it.sender.is_some());
        assert_eq!(Vec::from_iter(lines.map(|it| it.from)), names);
        assert_eq!(
            Vec::from_iter(rows(&export(node, group, "csv"))[1..].iter().map(|it| it[1].clone())),
            names
        );
        assert!(
            node.read()
                .lines()
                .zip(names)
                .all(|(line, name)| line.contains(&format!("] {name}: ")))
        );
    }
}

#[test]
fn an_earlier_name_that_looks_like_anothers_has_its_tag() {
    let [base, eve] = named(["Base", "Ваse"]);
    let group = base.found(&[&eve]);
    eve.send(group, "Stand down");
    eve.cli(&["name", "Eve"]);
    base.await_inbox(&["Stand down"]);
    eventually("it is renamed", || line(&base, "", "Stand down").from.contains("Eve"));
    assert!(line(&base, "", "Stand down").from.starts_with("Ваse #"));
}

#[test]
fn a_message_from_a_wrong_clock_is_in_the_shift_in_which_it_came_with_both_times() {
    let base = Node::start();
    let [slow, fast] = [-3 * DAY_S, 400 * DAY_S].map(Shimmed::with_clock);
    let group = base.found(&[&slow.node, &fast.node]);
    slow.node.send(group, "slow");
    base.await_inbox(&["slow"]);
    fast.node.send(group, "fast");
    base.await_inbox(&["slow", "fast"]);
    let (sheet, read) =
        (rows(&export(&base, group, "csv")), base.cli(&["read", "--since", "1h", "--zone", "UTC"]));
    for (at, (text, offset)) in
        [("slow", -3 * DAY_S), ("fast", 400 * DAY_S)].into_iter().enumerate()
    {
        let line = line(&base, "", text);
        let [sent, arrived] = [line.sent_at_unix_s, line.arrived_at_unix_s].map(Option::unwrap);
        assert!((sent as i64 - offset).abs_diff(arrived as i64) < 100);
        assert!(line.notes[0].ends_with("a clock is wrong"), "{:?}", line.notes);
        let row = sheet.iter().find(|it| it[3] == text).unwrap();
        assert!(row[5].contains(&local(arrived, "UTC").replace(' ', "T")), "{row:?}");
        let start =
            format!("{} {} (arrived {})", local(sent, "UTC"), line.id, local(arrived, "UTC"));
        assert!(read.lines().nth(at).unwrap().starts_with(&start), "{read}");
    }
}

#[test]
fn a_period_has_just_its_own_messages_though_the_clock_was_set_back_and_the_node_restarted() {
    let mut base = Shimmed::with_clock(-DAY_S);
    let group = base.node.found(&[]);
    let mut first = None;
    for (days, text) in [(1, "Monday"), (3, "Saturday"), (2, "Sunday"), (0, "Tuesday")] {
        base.control("clock", -days * DAY_S);
        for n in 0..70 {
            let draft = json!({ "text": format!("{text} {n}"), "reply_to": first });
            first = first.or(Some(base.node.send_patiently(group, &draft)));
        }
        if days == 3 {
            base.restart();
        }
    }
    let all = |text| Vec::from_iter((0..70).map(|n| format!("{text} {n}")));
    let node = &base.node;
    assert_eq!(texts(node, ""), all("Tuesday"));
    assert!(line(node, "", "Tuesday 0").to.is_some(), "what it answers is from before the period");
    assert_eq!(texts(node, "from=60h&to=36h"), all("Sunday"));
    assert_eq!(texts(node, "from=84h&to=36h"), [all("Saturday"), all("Sunday")].concat());
    assert_eq!(log(node, "from=30d&to=20d").len(), 0);
    assert_eq!(node.cli(&["read", "--since", "30h"]).lines().count(), 140);
}

#[test]
fn marks_make_the_activity_log_and_outlast_a_restart_and_the_apps_index() {
    let [mut base, boat] = named(["Base", "Boat 1"]);
    let group = base.found(&[&boat]);
    let [_, second, third] = ["one", "two", "three"].map(|text| boat.send(group, text).to_string());
    base.await_inbox(&["one", "two", "three"]);
    let join = line(&base, "", "Base added Boat 1").id.to_string();
    [&third, &join, &second, &second].into_iter().for_each(|id| _ = base.cli(&["mark", id]));
    base.cli(&["mark", &third, "--undo"]);
    base.in_app(group);
    base.kill();
    for name in ["conversations.db", "conversations.db-wal"] {
        std::fs::remove_file(base.data.join(name)).unwrap();
    }
    base.start_again();
    let sheet = rows(&base.cli(&["log", "--form", "214", "--format", "csv", "--agency", "Relief"]));
    assert_eq!([&sheet[0][0], &sheet[6][1]], ["Activity Log (ICS 214)", "Relief"]);
    assert_eq!(
        Vec::from_iter(sheet[11..].iter().map(|it| &it[7])),
        ["Notable activities", "Base added Boat 1", "two"]
    );
    assert_eq!(log(&base, "form=214&to=1h").len(), 0);
    assert_eq!(log(&boat, &format!("form=214&groups={group}")).len(), 0);
    fails_saying(tidewater(&base.data).args(["mark", &"7".repeat(32)]), "no entry with this ID");
}

#[test]
fn what_people_write_stays_text_and_a_southern_position_stays_a_number() {
    let [base, boat] = named(["=cmd()", "سارة\u{2069}\u{202e}"]);
    let group = base.found(&[&boat]);
    base.cli(&["group", "rename", "ops", "+<i>x"]);
    let (text, position) = (
        " @SUM(1)\n<script>alert(1)</script>\u{1b}[2J",
        json!({ "lat_e7": -339_249_000, "lon_e7": -704_000_000 }),
    );
    base.try_send(
        group,
        json!({ "text": text, "position": position, "mentions": [boat.me().id, base.me().id] }),
    )
    .unwrap();

    let sheet = rows(&base.cli(&["log", "--format", "csv"]));
    let row = sheet.iter().find(|it| it[7].contains("SUM")).unwrap();
    assert_eq!(row[3..6], ["'+<i>x", "'=cmd()", "\u{2068}سارة\u{2069}; =cmd()"]);
    assert_eq!(row[7..10], [&format!("'{text}"), "-33.92490", "-70.40000"]);
    let is_inert = |it: &String| {
        !it.trim_start().starts_with(['=', '+', '-', '@']) || it.parse::<f64>().is_ok()
    };
    assert!(sheet.iter().flatten().all(is_inert), "{sheet:?}");
    assert_eq!(rows(&export(&base, group, "csv"))[1][4], "-33.92490, -70.40000");

    let page = base.cli(&["log", "--format", "html", "--incident", "</title><b>"]);
    assert!(page.contains("&lt;script&gt;") && page.contains("default-src 'none'"));
    assert!(!["<script", "<i>", "<b>"].iter().any(|it| page.contains(it)), "{page}");
    assert!(!base.cli(&["log"]).contains('\u{1b}'));
}

#[test]
fn a_strangers_request_is_in_the_log_only_if_it_is_asked_for() {
    let (base, stranger) = (Node::start(), Node::start());
    let group = stranger.found(&[&base]);
    stranger.send(group, "All to the pier");
    base.await_inbox(&["All to the pier"]);
    assert_eq!(log(&base, "").len(), 0);
    assert_eq!(texts(&base, &format!("groups={group}")), ["All to the pier"]);
}

#[test]
fn a_bad_period_zone_group_or_heading_is_refused_with_its_cause() {
    let base = Node::start();
    for (query, expected) in [
        ("zone=Mars/Olympus".to_owned(), "400 bad_zone"),
        ("from=yesterday".into(), "400 bad_period"),
        ("from=1h&to=2h".into(), "400 bad_period"),
        ("from=2027-03-14T02:30&zone=America/Chicago".into(), "400 bad_period"),
        ("form=205".into(), "400 bad_query"),
        ("groups=River".into(), "400 bad_query"),
        (format!("groups={}", "7".repeat(40)), "404 unknown_group"),
        (format!("incident={}", "x".repeat(201)), "400 bad_query"),
    ] {
        assert_eq!(refusal(base.api.get::<Log>(&format!("/v1/log?{query}"))), expected, "{query}");
    }
    fails_saying(tidewater(&base.data).args(["log", "--zone", "CST6"]), "such as America/Chicago");
    fails_saying(tidewater(&base.data).args(["log", "--to", "13:61"]), "\"13:61\" is not a time");
    fails_saying(tidewater(&base.data).args(["read", "--since", "noon"]), "\"noon\" is not a time");
    assert_eq!(refusal(base.api.get::<Matches>("/v1/events/search?after=9")), "409 unknown_cursor");
}

#[test]
fn times_that_the_first_release_did_not_record_are_unknown() {
    let copy = copy_of(&kept("present"));
    let node = Node::start_in(copy.path(), &PRIVATE);
    let sheet =
        rows(&node.cli(&["log", "--format", "csv", "--from", "1970-01-02", "--to", "2200-01-01"]));
    let row = |text: &str| sheet.iter().find(|it| it[7] == text).expect(text);
    assert!(row("Report")[1].starts_with("20"));
    assert_eq!([&row("Report")[2], &row("Report")[10]], ["unknown", "Boat (unknown)"]);
    assert_eq!(row("Base removed Medic")[1..3], ["", "unknown"]);
    assert_eq!(row("Waiting")[11], "not sent");
    assert_eq!(log(&node, "from=2200-01-01&to=2200-01-02").len(), 0);
}

#[test]
fn read_begins_with_the_last_messages_of_a_group_and_gives_the_ids_that_a_reply_needs() {
    let base = Node::start();
    let (quiet, busy) = (base.found(&[]), base.found(&[]));
    let ids = ["q1", "q2", "q3"].map(|text| base.send(quiet, text));
    (0..1010).for_each(|n| _ = base.send_patiently(busy, &json!({ "text": format!("b{n}") })));
    let text = |line: &str| undated(line).rsplit(' ').next().unwrap().to_owned();
    let read =
        |args: &[&str]| Vec::from_iter(base.cli(&[&["read"], args].concat()).lines().map(text));
    let quiet = quiet.to_string();
    assert_eq!(read(&["--last", "2"]), ["b1008", "b1009"]);
    assert_eq!(read(&["--last", "2", &quiet]), ["q2", "q3"]);
    assert_eq!(read(&["--last", "1011"])[..2], ["q3", "b0"]);
    assert_eq!(
        [read(&["--last", "0"]).len(), read(&["--last", "9999"]).len(), read(&[]).len()],
        [0, 1013, 1013]
    );
    assert!(base.cli(&["read", &quiet]).contains(&format!(" {} [", ids[1])));

    for (args, first, count) in
        [(&[][..], "b10", 1000), (&["--last", "1"], "live", 1), (&["--after", "0"], "q1", 1015)]
    {
        let mut command = tidewater(&base.data);
        let mut reader = Process(
            command.args(["read", "--follow"]).args(args).stdout(Stdio::piped()).spawn().unwrap(),
        );
        let mut lines =
            BufReader::new(reader.0.stdout.take().unwrap()).lines().map(|it| text(&it.unwrap()));
        assert_eq!(Vec::from_iter(lines.by_ref().take(count))[0], first);
        base.send(busy, "live");
        assert_eq!(lines.next().unwrap(), "live");
    }
}
