//! The offline map, and what the map's commands refuse.

use std::{fs, io::Read};

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{Node, PRIVATE, fails_saying, refusal, succeeds, tidewater};

const MAP: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../web/tests/maps/water.pmtiles");

#[test]
fn a_kit_has_the_map_and_no_file_that_is_not_a_whole_one_takes_its_place() {
    let (dir, map) = (TempDir::new().unwrap(), fs::read(MAP).unwrap());
    fs::write(
        dir.path().join("people.csv"),
        "Name,Address,Groups\nBase,127.0.0.1:9,River\nBoat,127.0.0.2:9,River\n",
    )
    .unwrap();
    let words = ["provision", "people.csv", "--out", "kit", "--json", "--map", MAP];
    let made: Value =
        serde_json::from_str(&succeeds(tidewater(dir.path()).current_dir(&dir).args(words)))
            .unwrap();
    let boat =
        Node::start_in(&dir.path().join(made["people"][1]["folder"].as_str().unwrap()), &PRIVATE);
    let bad = dir.path().join("bad.pmtiles");
    for (bytes, advice) in
        [(&map[..map.len() - 1], "cut short"), (b"SQLite format 3", "MBTiles"), (b"", "no PMTiles")]
    {
        fs::write(&bad, bytes).unwrap();
        fails_saying(tidewater(&boat.data).args(["map", "load"]).arg(&bad), advice);
    }
    for offset in [0, 100, usize::MAX] {
        let (path, mut bytes) = (format!("/v1/map/bytes?offset={offset}&length=9999"), Vec::new());
        boat.api.download(&path).unwrap().read_to_end(&mut bytes).unwrap();
        assert_eq!(bytes, map[offset.min(map.len())..]);
    }
}

#[test]
fn a_location_that_goes_nowhere_and_input_past_the_maps_limits_are_refused_by_name() {
    let base = Node::start();
    let group = base.found(&[]);
    fails_saying(tidewater(&base.data).args(["map", "here", "29.7,-95.3"]), "map share");
    fails_saying(
        tidewater(&base.data).args(["map", "share", &group.to_string(), "--hours", "25"]),
        "1 to 24",
    );
    base.cli(&["map", "share", &group.to_string()]);
    let fed = |bytes: &[u8]| {
        fs::write(base.data.join("lines"), bytes).unwrap();
        let mut command = tidewater(&base.data);
        command.args(["map", "here"]).stdin(fs::File::open(base.data.join("lines")).unwrap());
        command
    };
    succeeds(&mut fed(b"\xef\xbb\xbf1.5,2.5\r\n\xff\r\n"));
    fails_saying(&mut fed(b"no sky\n"), "no line had a position");
    let off_earth = json!({ "position": { "lat_e7": 900_000_001, "lon_e7": 0 } });
    assert_eq!(refusal(base.api.put::<Value>("/v1/location", off_earth)), "400 bad_position");
    let nowhere = json!({ "text": "here", "extensions": [{ "marker": { "symbol": "place" } }] });
    assert_eq!(refusal(base.try_send(group, nowhere)), "400 bad_marker");
    assert_eq!(refusal(base.api.text("/v1/map/bytes?offset=0&length=1")), "404 no_map");
}

#[test]
fn a_map_of_another_makers_layers_is_refused() {
    let (base, mut map) = (Node::start(), fs::read(MAP).unwrap());
    let layers = br#"{"vector_layers":[{"id":"water"},{"id":"transportation"}]}"#;
    let whereabouts = [map.len(), layers.len()].map(|it| (it as u64).to_le_bytes());
    map[24..40].copy_from_slice(whereabouts.as_flattened());
    map[97] = 1;
    let file = base.data.join("other.pmtiles");
    fs::write(&file, [&map[..], layers].concat()).unwrap();
    fails_saying(tidewater(&base.data).args(["map", "load"]).arg(&file), "Protomaps' layers");
}
