use std::{fs, path::Path};

use tidewater_verdict::{Error, judge_file};

use crate::story::*;

fn save<'a>(path: &Path, records: impl IntoIterator<Item = &'a Record>) {
    let mut writer = Writer::create(path).unwrap();
    records.into_iter().for_each(|record| writer.write(record).unwrap());
    writer.flush().unwrap();
}

/// Node 3 is never shown a message.
fn flawed_story() -> Story {
    let mut story = Story::new();
    story.wait(1);
    story.join(0, (4, 0), &[1, 2, 3, 4]);
    story.wait(1);
    let message = story.send(0);
    story.wait(40);
    story.deliver(message, &[1, 2]);
    story.wait(1);
    story.show(message, &[4]);
    story.end();
    story
}

#[test]
fn a_file_gets_the_same_verdict_as_its_records_and_a_report_with_every_key() {
    let (story, folder) = (flawed_story(), tempfile::tempdir().unwrap());
    let history = folder.path().join("history.jsonl");
    save(&history, &story.records);
    assert_eq!(judge_file(&history, folder.path()).unwrap(), story.checker().finish().unwrap());

    let read = |name| fs::read_to_string(folder.path().join(name)).unwrap();
    let json: serde_json::Value = serde_json::from_str(&read("report.json")).unwrap();
    let format = include_str!("../../../../scenarios/FORMAT.md");
    let rows = format.split("## The report").nth(1).unwrap().lines();
    let cells = rows.filter_map(|row| row.split('|').nth(1));
    let keys: Vec<&str> = cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)).collect();
    assert!(keys.len() > 20);
    let has = |key: &str| json.pointer(&format!("/{}", key.replace('.', "/"))).is_some();
    keys.iter().for_each(|key| assert!(has(key), "the report lacks {key}"));
    assert_eq!(json["promises"]["saved"]["broken"], 1);

    let page = read("report.html");
    assert!(page.contains("saved/never_shown") && page.contains("&lt;team&gt;"));
}

#[test]
fn the_histories_of_two_machines_merge_into_one_verdict() {
    let (story, folder) = (flawed_story(), tempfile::tempdir().unwrap());
    let parts = ["a", "b"].map(|name| folder.path().join(name));
    let is_node_4s = |record: &&Record| matches!(&record.1, Entry::Event(event) if event.node == 4);
    let is_shared = |record: &&Record| matches!(record.1, Entry::Header(_) | Entry::Phase(_));
    save(&parts[0], story.records.iter().filter(|record| !is_node_4s(record)));
    save(&parts[1], story.records.iter().filter(|record| is_node_4s(record) || is_shared(record)));
    let history = folder.path().join("history.jsonl");
    merge(&parts, &history).unwrap();
    assert_eq!(judge_file(&history, folder.path()).unwrap(), story.checker().finish().unwrap());
}

#[test]
fn a_history_that_is_cut_short_or_makes_no_sense_gets_no_verdict() {
    assert!(matches!(Story::new().checker().finish(), Err(Error::Unusable(_))));
    let mut story = Story::new();
    story.fault(Fault::Kill(vec![6]));
    story.end();
    assert!(story.checker().finish().unwrap_err().to_string().contains("no node 6"));
}
