use super::*;
use crate::{
    NodeIndex,
    scenario::NodeSet,
    time::{MILLISECOND, SECOND},
    timetable::Timetable,
};

/// Nodes 0 and 1 are at one access point, and 2 and 3 at another. A datagram of 1,000 bytes takes
/// 2 ms of the air, and 10 ms of an uplink before its delay.
const TWO_CELLS: &str = "
    [[cells]]
    name = 'hill'
    [[cells]]
    name = 'ap'
    count = 2
    nodes = '0..4'
    parent = 'hill'
    air = { kbit_s = 8000, packet_us = 1000 }
    uplink = { kbit_s = 800, delay_ms = 5, queue_ms = 45 }
";

fn layout(nodes: NodeIndex, keys: &str) -> Layout {
    Layout::of(&format!("nodes = {nodes}\nduration_s = 1\n{keys}").parse().unwrap())
}

/// Four nodes and the whole way between them.
struct Bench {
    links: Conditions,
    radios: Vec<Radio>,
    channels: Channels,
    flights: Vec<Flight>,
}

impl Bench {
    fn new(link: &str, between: &[&str]) -> Bench {
        let between: String = between.iter().map(|keys| format!("[[between]]\n{keys}\n")).collect();
        Bench::of(&format!("[link]\n{link}\n{between}"))
    }

    fn of(keys: &str) -> Bench {
        let layout = layout(4, keys);
        let channels = Channels::new(&layout, &(0..4).into());
        let mut links = Conditions::new(layout);
        links.apply(&LinkFault::EndSetUp);
        let radios = (0..4).map(|node| Radio::new(1, node)).collect();
        Bench { links, radios, channels, flights: vec![] }
    }

    fn send(&mut self, now: Micros, from: NodeIndex, to: NodeIndex, bytes: Vec<u8>) {
        let datagram = Datagram::new(Address::first(from), Address::first(to), bytes);
        self.radios[from as usize].send(now, &self.links, datagram, &mut self.flights);
    }

    fn release(&mut self, now: Micros, nodes: NodeSet) {
        self.links.apply(&LinkFault::Release(nodes));
        self.radios.iter_mut().for_each(|radio| radio.release(now, &self.links, &mut self.flights));
    }

    fn arrivals(&mut self) -> Vec<Flight> {
        let (mut waiting, mut crossed) = (Timetable::default(), Vec::new());
        self.flights.drain(..).for_each(|flight| waiting.push(flight.at, flight));
        while let Some((_, flight)) = waiting.pop_due(Micros::MAX) {
            if let Stage::Downlink = flight.stage {
                crossed.push(flight);
            } else if let Some(onward) = self.channels.cross(flight) {
                waiting.push(onward.at, onward);
            }
        }
        let receive = |f: Flight| self.radios[f.datagram.to.node as usize].receive(&self.links, f);
        crossed.into_iter().filter_map(receive).collect()
    }

    fn arrival_ms(&mut self) -> Vec<Micros> {
        self.arrivals().iter().map(|flight| flight.at / MILLISECOND).collect()
    }

    /// For each access point, the milliseconds asked of its air and of its uplink.
    fn offered_ms(&self) -> Vec<[Micros; 2]> {
        let cells = self.channels.offered().into_iter().skip(1);
        cells.map(|cell| [cell.air_us / MILLISECOND, cell.uplink_us / MILLISECOND]).collect()
    }

    fn reaches(&mut self, from: NodeIndex, to: NodeIndex) -> bool {
        self.send(0, from, to, vec![0]);
        !self.arrivals().is_empty()
    }
}

#[test]
fn bursts_have_the_asked_length_and_share() {
    let mut bench = Bench::new("loss = 0.2\nloss_burst = 4", &[]);
    let lost: Vec<bool> = (0..100_000).map(|_| !bench.reaches(0, 1)).collect();
    let losses = lost.iter().filter(|lost| **lost).count() as f64;
    let runs = lost.windows(2).filter(|pair| pair[1] && !pair[0]).count() as f64;
    assert!((losses / 1e5 - 0.2).abs() < 0.01, "{losses}");
    assert!((losses / runs - 4.0).abs() < 0.2, "{}", losses / runs);
}

#[test]
fn jitter_duplication_and_corruption_match_their_figures() {
    let mut bench =
        Bench::new("delay_ms = 20\njitter_ms = 10\nduplicate = 0.1\ncorrupt = 0.3", &[]);
    (0..10_000).for_each(|_| bench.send(0, 0, 1, vec![0; 8]));
    let arrivals = bench.arrivals();
    let corrupted = arrivals.iter().filter(|flight| flight.datagram.bytes != [0; 8]).count();
    assert!(arrivals.len().abs_diff(11_000) < 150 && corrupted.abs_diff(3_300) < 200);
    assert!((20_000..20_100).contains(&arrivals[0].at));
    assert!((29_900..=30_000).contains(&arrivals[arrivals.len() - 1].at));
}

#[test]
fn a_cap_queues_half_a_second_and_drops_the_rest_which_still_counts_as_air() {
    let mut bench = Bench::new("node_kbit_s = 800", &[]);
    (0..100).for_each(|_| bench.send(0, 0, 1, vec![0; 972]));
    let arrivals = bench.arrivals();
    assert_eq!(arrivals.len(), 51);
    assert_eq!(arrivals[50].at / MILLISECOND, 520);
    assert_eq!(bench.radios[0].take_air(), Air { bytes: 100_000, datagrams: 100 });
}

#[test]
fn a_pipe_is_shared_by_all_senders_but_not_by_both_directions() {
    let mut bench = Bench::new("", &["a = '0..2'\nb = '2..4'\nshared_kbit_s = 800"]);
    for (from, to) in [(0, 2), (1, 3), (2, 0)] {
        (0..40).for_each(|_| bench.send(0, from, to, vec![0; 972]));
    }
    let arrivals = bench.arrivals();
    let back = arrivals.iter().filter(|flight| flight.datagram.from.node == 2).count();
    assert_eq!((arrivals.len() - back, back), (51, 40));
}

#[test]
fn later_entries_win_and_oversized_datagrams_are_dropped() {
    let cut = "a = '0'\nb = '1..4'\ncut = true";
    let mut bench = Bench::new("mtu = 100", &[cut, "a = '3'\nb = '0'\ncut = false"]);
    assert!(!bench.reaches(0, 1) && !bench.reaches(2, 0) && bench.reaches(0, 3));
    bench.send(0, 1, 2, vec![0; 101]);
    assert!(bench.arrivals().is_empty());
}

#[test]
fn a_one_way_partition_loses_only_what_goes_to_later_sides() {
    let mut bench = Bench::new("", &[]);
    bench.links.apply(&LinkFault::Partition { sides: vec![[0].into(), [1].into()], one_way: true });
    assert!(!bench.reaches(0, 1) && bench.reaches(1, 0));
    assert!(bench.reaches(0, 2) && bench.reaches(2, 1));
}

#[test]
fn overlapping_holds_keep_a_datagram_until_the_last_ends() {
    let mut bench = Bench::new("", &[]);
    bench.links.apply(&LinkFault::Hold([0, 1].into()));
    assert!(bench.reaches(0, 1) && !bench.reaches(2, 0) && !bench.reaches(0, 2));
    bench.links.apply(&LinkFault::Hold([0, 3].into()));
    bench.release(SECOND, [0, 1].into());
    assert!(bench.arrivals().is_empty());
    bench.release(2 * SECOND, [0, 3].into());
    let arrivals = bench.arrivals();
    assert_eq!(arrivals.len(), 1);
    assert_eq!((arrivals[0].datagram.from.node, arrivals[0].at), (0, 2 * SECOND + 1));
}

#[test]
fn a_set_has_one_pipe_with_itself_and_a_queue_is_as_long_as_asked() {
    let pipe = Bench::new("", &["a = '0..4'\nb = '0..4'\nshared_kbit_s = 800\nqueue_ms = 100"]);
    let cap = Bench::new("node_kbit_s = 800\nqueue_ms = 20", &[]);
    for (mut bench, arrived) in [(pipe, 11), (cap, 2 * 3)] {
        for (from, to) in [(0, 2), (2, 0)] {
            (0..40).for_each(|_| bench.send(0, from, to, vec![0; 972]));
        }
        assert_eq!(bench.arrivals().len(), arrived);
    }
}

#[test]
fn a_datagram_takes_two_airs_and_each_uplink_between_them() {
    for (to, ms, offered_ms) in [(1, 4, [[4, 0], [0, 0]]), (2, 34, [[2, 10], [2, 10]])] {
        let mut bench = Bench::of(TWO_CELLS);
        bench.send(0, 0, to, vec![0; 972]);
        assert_eq!((bench.arrival_ms(), bench.offered_ms()), (vec![ms], offered_ms.into()));
    }
}

#[test]
fn what_an_uplink_drops_was_still_offered_to_it_and_to_nothing_behind_it() {
    let mut bench = Bench::of(TWO_CELLS);
    (0..8).for_each(|_| bench.send(0, 0, 2, vec![0; 972]));
    assert_eq!(bench.arrival_ms(), [34, 44, 54, 64, 74, 84]);
    assert_eq!(bench.offered_ms(), [[16, 80], [12, 60]]);
}

#[test]
fn a_partition_drops_a_datagram_after_its_senders_air_and_loss_drops_it_last() {
    let mut split = Bench::of(TWO_CELLS);
    split
        .links
        .apply(&LinkFault::Partition { sides: vec![[0].into(), [2].into()], one_way: false });
    let lossy = Bench::of(&format!("[link]\nloss = 1\n{TWO_CELLS}"));
    for (mut bench, offered_ms) in [(split, [[2, 0], [0, 0]]), (lossy, [[2, 10], [2, 10]])] {
        bench.send(0, 0, 2, vec![0; 972]);
        assert_eq!((bench.arrival_ms(), bench.offered_ms()), (vec![], offered_ms.into()));
    }
}

#[test]
fn the_ttl_falls_at_each_uplink_from_where_a_node_is_now_unless_the_mesh_is_bridged() {
    for (bridged, far) in [(false, 62), (true, 64)] {
        let mut links = Conditions::new(layout(4, &format!("bridged = {bridged}\n{TWO_CELLS}")));
        assert_eq!([links.ttl(0, 1), links.ttl(0, 2)], [64, far]);
        links.apply(&LinkFault::Roam([0].into(), 2));
        assert_eq!([links.ttl(0, 1), links.ttl(0, 2)], [far, 64]);
    }
}

#[test]
fn a_cell_has_a_subnet_of_its_own_where_a_roamer_gets_a_fresh_address_and_a_move_keeps_it() {
    let events = "event = [{ at_s = 0.6, do = 'move', nodes = '0' }, { at_s = 0.5, do = 'roam', nodes = '0', to = 'ap/1' }]";
    let addresses = layout(4, &format!("{events}\n{TWO_CELLS}")).addresses;
    let mut all: Vec<Address> = (0..4).map(Address::first).collect();
    all.extend([all[0].moved(), all[0].moved().moved()]);
    all.iter()
        .for_each(|address| assert_eq!(addresses.find(addresses.ip(*address)), Some(*address)));
    let subnets: Vec<u32> =
        all.iter().map(|address| addresses.ip(*address).to_bits() >> 8).collect();
    let (here, there) = (subnets[0], subnets[2]);
    assert!(here != there && subnets == [here, here, there, there, there, there]);
}

#[test]
fn in_one_subnet_an_address_says_nothing_of_a_nodes_number() {
    let addresses = layout(1000, "").addresses;
    let all = (0..1000).map(Address::first);
    let ips: Vec<_> = all.clone().map(|address| addresses.ip(address)).collect();
    let ascents = ips.windows(2).filter(|pair| pair[0] < pair[1]).count();
    assert!(ascents.abs_diff(500) < 50, "{ascents}");
    for address in all.flat_map(|address| [address, address.moved()]) {
        assert_eq!(addresses.find(addresses.ip(address)), Some(address));
    }
}

#[test]
fn a_pair_in_one_subnet_counts_once_a_second_if_a_partition_or_a_cut_stops_it() {
    let split = LinkFault::Partition { sides: vec![[0].into(), (1..4).into()], one_way: false };
    let cut = "[[between]]\na = '0'\nb = '1..4'\ncut = true";
    for (keys, fault, pairs) in [
        (TWO_CELLS.to_owned(), &split, vec![1, 1]),
        (format!("bridged = true\n{TWO_CELLS}"), &split, vec![3, 3]),
        (cut.to_owned(), &LinkFault::Heal, vec![3, 3]),
        (String::new(), &LinkFault::Hold((1..4).into()), vec![]),
        ("[link]\nloss = 1".to_owned(), &LinkFault::Heal, vec![]),
    ] {
        let mut bench = Bench::of(&keys);
        bench.links.apply(fault);
        for at in [0, SECOND - 1, SECOND, 2 * SECOND] {
            (1..4).for_each(|to| bench.send(at, 0, to, vec![]));
        }
        let mut all = VainTries::default();
        all.gather(&mut bench.radios[0].vain, 2 * SECOND + 1);
        let counts = all.count(&bench.links.layout().addresses);
        assert_eq!(Vec::from_iter(counts.iter().map(|it| it.pairs)), pairs, "{keys}");
    }
}
