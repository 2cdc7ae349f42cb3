//! The simulator's cells, processors and disks, as a report shows them.

use tidewater_drill::{director::Log, scenario::Scenario, sim};
use tidewater_verdict::Report;

fn play(text: &str) -> (Report, sim::Mesh) {
    let scenario: Scenario = text.parse().unwrap();
    let (log, mesh) = sim::run(&scenario, Log::in_memory(), |_| ()).unwrap();
    let report = log.close().unwrap().unwrap().finish().unwrap();
    assert!(report.held(), "{report}");
    (report, mesh)
}

/// Five people who chat on a perfect link, with these keys at the top of the file.
fn chat(keys: &str) -> Report {
    let rest = "groups = [{ name = 'ops', size = 5 }]\nload = { messages_per_node_per_min = 20 }";
    play(&format!("nodes = 5\nduration_s = 10\n{keys}\n{rest}")).0
}

#[test]
fn a_roamer_learns_its_address_in_the_new_cells_subnet_unless_the_mesh_is_bridged() {
    for bridged in [false, true] {
        let (_, mesh) = play(&format!("bridged = {bridged}\n{}", include_str!("cells.toml")));
        let subnet = |node| {
            let address = mesh.node(node).unwrap().0.addresses()[0];
            assert_eq!(address, mesh.address(node));
            address.to_string().rsplit_once('.').unwrap().0.to_owned()
        };
        assert_eq!([subnet(0), subnet(7)], [subnet(4), subnet(2)]);
        assert_eq!(subnet(2) == subnet(4), bridged);
    }
}

#[test]
fn the_report_has_the_air_of_each_second_and_the_use_of_each_kind_of_channel() {
    let (report, _) = play(include_str!("cells.toml"));
    assert_eq!(report.air.by_second.len(), 8);
    assert!((1..report.air.bytes).contains(&report.air.by_second.iter().sum()));
    assert_eq!(report.airtime.keys().collect::<Vec<_>>(), ["ap.air", "ap.uplink"]);
    for channel in report.airtime.values() {
        assert!(0.0 < channel.floor && channel.floor < channel.offered, "{channel:?}");
        assert!(channel.offered <= channel.most, "{channel:?}");
    }
}

#[test]
fn nothing_is_saved_sooner_than_a_disk_syncs() {
    assert!(chat("").saved_ms.p50.unwrap() < 100.0);
    let slow = chat("sync_ms = 150");
    assert!(slow.saved_ms.p50.unwrap() >= 150.0);
    assert!(slow.notes.iter().any(|note| note.contains("150 ms for a sync")), "{:?}", slow.notes);
}

/// The reader has at least to wake, open a datagram and check a signature.
#[test]
fn a_slow_processor_delays_every_message_by_its_work() {
    let [free, slow] = ["", "cpu_share = 0.005"].map(|keys| chat(keys).shown_ms.p50.unwrap());
    assert!(slow > free + 20.0, "{free} ms and {slow} ms");
}
