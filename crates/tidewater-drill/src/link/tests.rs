use super::*;
use crate::{
    NodeIndex,
    scenario::{Between, LinkKeys, NodeSet},
    time::{MILLISECOND, SECOND},
};

/// Four nodes and the whole way between them.
struct Bench {
    links: Conditions,
    radios: Vec<Radio>,
    pipes: Pipes,
    flights: Vec<Flight>,
}

impl Bench {
    fn new(link: &str, between: &[&str]) -> Bench {
        let link: LinkKeys = toml::from_str(link).unwrap();
        let between: Vec<Between> = between.iter().map(|b| toml::from_str(b).unwrap()).collect();
        let mut links = Conditions::new(link, &between);
        links.apply(&LinkFault::EndSetUp);
        let radios = (0..4).map(|node| Radio::new(1, node)).collect();
        Bench { links, radios, pipes: Pipes::new(&between, &(0..4).into()), flights: vec![] }
    }

    fn send(&mut self, now: Micros, from: NodeIndex, to: NodeIndex, bytes: Vec<u8>) {
        let datagram = Datagram { from: Address::first(from), to: Address::first(to), bytes };
        self.radios[from as usize].send(now, &self.links, datagram, &mut self.flights);
    }

    fn release(&mut self, now: Micros, nodes: NodeSet) {
        self.links.apply(&LinkFault::Release(nodes));
        self.radios.iter_mut().for_each(|radio| radio.release(now, &self.links, &mut self.flights));
    }

    fn arrivals(&mut self) -> Vec<Flight> {
        self.flights.sort_by_key(|flight| flight.at);
        let crossed: Vec<_> = self.flights.drain(..).filter_map(|f| self.pipes.cross(f)).collect();
        let receive = |f: Flight| self.radios[f.datagram.to.node as usize].receive(&self.links, f);
        crossed.into_iter().filter_map(receive).collect()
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
