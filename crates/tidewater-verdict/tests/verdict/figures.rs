use tidewater_verdict::report::{Airtime, Distribution};

use crate::story::*;

fn summary(values: Distribution) -> (usize, f64, f64) {
    (values.n, values.p50.unwrap(), values.max.unwrap())
}

#[test]
fn waits_count_from_when_the_send_was_due() {
    let mut story = Story::new();
    let text = story.text();
    let message = story.call(0, Command::Send(text));
    story.wait(30);
    story.reply(message, Outcome::Accepted(message.id));
    for reader in [1, 2, 3] {
        story.wait(10);
        story.show(message, &[reader]);
    }
    story.report(message, DeliveryState::Saved, &[1, 2]);
    story.write(Entry::Air { bytes: 900, datagrams: 3 });
    let report = story.holds();
    assert_eq!(summary(report.shown_ms), (3, 50.0, 60.0));
    assert_eq!(report.shown_ms_by_size["3-9"], report.shown_ms);
    assert_eq!(summary(report.saved_ms), (1, 60.0, 60.0));
    assert_eq!(report.air.floor_bytes, 3 * (72 + 128));
    assert_eq!(report.diagnostics.air_over_floor, Some(1.5));
    assert_eq!(report.diagnostics.worst_waits[0].reader, 3);
}

#[test]
fn the_clock_stops_only_while_the_two_are_out_of_reach() {
    let mut story = Story::new();
    let message = story.send(0);
    story.wait(20);
    story.fault(Fault::Hold(vec![0, 1]));
    story.wait(5000);
    story.show(message, &[1]);
    story.fault(Fault::Release(vec![0, 1]));
    story.wait(70);
    story.deliver(message, &[2, 3]);
    let report = story.holds();
    assert_eq!(summary(report.shown_ms), (3, 90.0, 5020.0));
    assert_eq!(summary(report.saved_ms), (1, 90.0, 90.0));
}

#[test]
fn a_pair_is_backlog_until_it_has_been_in_reach_for_ten_seconds() {
    for (ms, backlog) in [(9_999, 1), (10_000, 0)] {
        let mut story = Story::new();
        story.fault(Fault::Pause(vec![3]));
        story.wait(500);
        story.fault(Fault::Resume(vec![3]));
        story.wait(ms);
        let message = story.send(0);
        story.deliver(message, &[1, 2, 3]);
        let report = story.holds();
        assert_eq!((report.backlog_ms.n, report.shown_ms.n), (backlog, 3 - backlog));
    }
}

#[test]
fn a_pair_that_is_never_shown_counts_at_its_age() {
    let mut story = Story::new();
    let message = story.send(0);
    story.deliver(message, &[1, 2]);
    assert_eq!(summary(story.judge().shown_ms), (3, 0.0, 10_001.0));
}

#[test]
fn an_update_takes_until_the_last_member_in_reach_has_it() {
    let mut story = Story::new();
    story.fault(Fault::Kill(vec![3]));
    story.join(0, (4, 0), &[1]);
    for (ms, node) in [(40, 2), (40, 4)] {
        story.wait(ms);
        story.enter(&[node], story.epoch(0));
    }
    assert_eq!(summary(story.holds().update_ms), (1, 80.0, 80.0));
}

#[test]
fn a_heal_settles_once_the_losers_update_is_applied_again() {
    let mut story = Story::new();
    story.split(&[0], &[1, 2, 3]);
    let refresh = story.start(0, Command::Refresh);
    story.commit(0, &MEMBERS);
    story.say(refresh, UpdateState::Applied);
    let winner = story.commit(1, &MEMBERS);
    story.enter(&[2, 3], winner);
    story.wait(1000);
    story.fault(Fault::Heal);
    story.wait(100);
    story.enter(&[0], winner);
    story.say(refresh, UpdateState::Pending);
    story.wait(100);
    let again = story.commit(1, &MEMBERS);
    story.enter_with(0, again, |entry| entry.leaf_serial = 1);
    story.say(refresh, UpdateState::Applied);
    story.wait(50);
    story.enter(&[2, 3], again);
    let report = story.holds();
    let heals: Vec<_> = report.heals.iter().map(|h| (h.at_s, h.settle_ms, h.commits)).collect();
    assert_eq!(heals, [(1.0, Some(250.0), 1), (1.251, Some(0.0), 0)]);
    assert_eq!(report.forks, 1);
}

#[test]
fn a_heal_that_the_next_fault_overtakes_has_no_time() {
    let mut story = Story::new();
    story.split(&[0], &[1, 2, 3]);
    let epoch = story.commit(0, &MEMBERS);
    story.fault(Fault::Heal);
    story.wait(100);
    story.fault(Fault::Pause(vec![5]));
    story.wait(100);
    story.enter(&[1, 2, 3], epoch);
    assert_eq!(story.holds().heals[0].settle_ms, None);
}

#[test]
fn a_rejoin_ends_when_the_node_has_caught_up_and_been_heard() {
    let mut story = Story::new();
    story.fault(Fault::Kill(vec![2, 3]));
    for _ in 0..5 {
        let epoch = story.commit(0, &MEMBERS);
        story.enter(&[1], epoch);
    }
    story.wait(5000);
    story.fault(Fault::Start(vec![2, 3]));
    let text = story.text();
    let probe = story.start(3, Command::Probe(text));
    story.wait(200);
    story.enter_with(2, story.epoch(0), |entry| entry.via = Via::Joined);
    story.enter(&[3], story.epoch(0));
    story.wait(100);
    story.deliver(probe, &[0, 1, 2]);
    let report = story.holds();
    assert_eq!(summary(report.rejoin_ms), (2, 200.0, 300.0));
    assert_eq!(summary(report.rejoin_epochs_behind), (2, 5.0, 5.0));
    assert_eq!(summary(report.rejoin_commits_processed), (2, 1.0, 1.0));
    assert_eq!(report.diagnostics.rejoins_without_probe, 1);
}

#[test]
fn the_floor_of_the_airtime_takes_each_air_for_each_member_and_each_uplink_once() {
    let mut story = Story::new();
    // A datagram of 228 bytes takes 1 ms of either.
    let air = Some(Channel { kbit_s: 2280.0, packet_us: 200.0 });
    let uplink = Some(Channel { kbit_s: 1824.0, packet_us: 0.0 });
    let root = Cell { name: "hill".into(), parent: None, air: None, uplink: None };
    let ap = Cell { name: "ap".into(), parent: Some(0), air, uplink };
    let cells = vec![root, ap.clone(), ap.clone(), ap.clone(), ap];
    story.write(Entry::Cells(Cells { cells, homes: vec![1, 1, 2, 2, 4, 4] }));
    for roamer in [vec![], vec![3]] {
        story.fault(Fault::Roam { nodes: roamer, to: 3, new_address: false });
        let message = story.send(0);
        story.deliver(message, &[1, 2, 3]);
        story.wait(1000);
        story.write(Entry::Air { bytes: 700, datagrams: 1 });
    }
    let offered = [0, 8000, 4000, 4000, 0].map(|air_us| Offered { air_us, uplink_us: 0 });
    story.write(Entry::Offered(offered.into()));
    let report = story.holds();
    assert_eq!(report.air.by_second, [700, 700]);
    let ms = |name: &str| {
        let Airtime { offered, most, floor } = report.airtime[name];
        [offered, most, floor].map(|share| (share * report.diagnostics.quiet_s * 1e5).round() / 1e2)
    };
    assert_eq!((ms("ap.air"), ms("ap.uplink")), ([4.0, 8.0, 2.0], [0.0, 0.0, 1.25]));
    assert_eq!(report.airtime.len(), 2);
}

#[test]
fn a_recovery_is_timed_from_its_event_unless_the_next_fault_comes_first() {
    for (is_cut_short, settle_ms) in [(false, Some(300.0)), (true, None)] {
        let mut story = Story::new();
        story.fault(Fault::Kill(vec![2, 3]));
        let epoch = story.commit(0, &MEMBERS);
        story.enter(&[1], epoch);
        story.wait(2000);
        let (event, nodes) = ("start".to_owned(), vec![2, 3]);
        story.write(Entry::Recovery(Recovery { event, at_s: 2.0, nodes }));
        for node in [2, 3] {
            story.wait(100);
            story.fault(Fault::Start(vec![node]));
        }
        story.wait(50);
        if is_cut_short {
            story.fault(Fault::Kill(vec![5]));
        }
        story.wait(50);
        story.enter(&[2, 3], epoch);
        let recoveries = story.holds().recoveries;
        assert_eq!(recoveries.len(), 1);
        assert_eq!((recoveries[0].at_s, recoveries[0].settle_ms), (2.0, settle_ms));
    }
}

#[test]
fn the_air_by_kind_leaves_out_set_up_and_adds_up_a_nodes_processes() {
    let acks =
        |datagrams| Traffic::from([("acks".into(), Volume { datagrams, bytes: 22 * datagrams })]);
    let counts = |node, datagrams| Entry::Stats { node, old_states_max: 0, sent: acks(datagrams) };
    let mut story = Story::new();
    story.write(Entry::SentInSetUp { node: 0, sent: acks(100) });
    story.write(counts(0, 103));
    story.fault(Fault::Kill(vec![0]));
    story.fault(Fault::Start(vec![0]));
    story.write(counts(0, 4));
    story.write(counts(0, 7));
    // Node 1 never said how much of this was set-up.
    story.write(counts(1, 500));
    assert_eq!(story.holds().air.by_kind["acks"], Volume { datagrams: 10, bytes: 500 });
}

#[test]
fn the_worst_cell_has_the_longest_p99_of_those_with_a_hundred_readings_where_they_were_due() {
    // Node 1 is shown each message after 10 ms, node 2 after 20 and node 3 after 30.
    let worst_cell = |messages, roams_after| {
        let mut story = Story::new();
        let cell = |parent| Cell { name: "ap".into(), parent, air: None, uplink: None };
        let cells = vec![cell(None), cell(Some(0)), cell(Some(0))];
        story.write(Entry::Cells(Cells { cells, homes: vec![0, 0, 0, 1, 0, 0] }));
        for number in 1..=messages {
            let message = story.send(0);
            for reader in [1, 2, 3] {
                story.wait(10);
                if (number, reader) == (roams_after, 1) {
                    story.fault(Fault::Roam { nodes: vec![3], to: 2, new_address: false });
                }
                story.show(message, &[reader]);
            }
            story.report(message, DeliveryState::Saved, &[1, 2]);
        }
        let worst = story.holds().shown_ms_worst_cell;
        (worst.n, worst.p99)
    };
    assert_eq!(worst_cell(49, 0), (0, None));
    assert_eq!(worst_cell(99, 0), (198, Some(20.0)));
    assert_eq!(worst_cell(100, 0), (100, Some(30.0)));
    assert_eq!(worst_cell(110, 100), (100, Some(30.0)));
    assert_eq!(worst_cell(110, 99), (220, Some(20.0)));
}

#[test]
fn vain_addresses_add_up_over_machines_and_not_over_seconds_or_subnets() {
    let mut story = Story::new();
    for (second, subnet, pairs) in [(1, "a", 4), (1, "b", 6), (2, "a", 5), (1, "a", 3)] {
        story.write(Entry::Vain(Vain { second, subnet: subnet.into(), pairs }));
    }
    assert_eq!(story.holds().vain_addresses, 7);
}
