//! The failure detector, discovery, and paths through other nodes.

use super::*;

fn is_relayed(mesh: &Mesh, from: usize, to: usize) -> bool {
    mesh.nets[from].is_relayed(mesh.ids[to])
}

#[test]
fn a_cut_link_is_bypassed_without_anyone_being_down_and_is_used_again_once_it_heals() {
    for is_one_way in [false, true] {
        let mut mesh = Mesh::acquainted(3);
        mesh.cut(move |from, to| (from, to) == (0, 1) || !is_one_way && (from, to) == (1, 0));
        mesh.send(0, 1, Class::Keys, vec![1; 5000]);
        mesh.run(s(2));
        mesh.send(1, 0, Class::Live, vec![2]);
        mesh.run(ms(30));
        assert!(mesh.frames(1) == [[1; 5000]] && mesh.frames(0) == [[2]]);
        assert!(is_relayed(&mesh, 0, 1) && mesh.frames(2).is_empty());
        assert_eq!(mesh.count(|event| matches!(event, Event::Down(_))), 0);
        mesh.heal();
        for _ in 0..10 {
            mesh.send(0, 1, Class::Live, vec![3]);
            mesh.run(ms(500));
        }
        assert!(!is_relayed(&mesh, 0, 1) && !is_relayed(&mesh, 1, 0));
    }
}

#[test]
fn two_who_have_never_met_shake_hands_through_a_third() {
    let mut mesh = Mesh::new(3);
    mesh.wipe(1);
    mesh.cut(|from, to| from + to == 1);
    mesh.send(0, 2, Class::Live, vec![0]);
    mesh.seek(0, 1);
    mesh.run(s(2));
    mesh.send(1, 0, Class::Live, vec![1]);
    mesh.run(ms(30));
    assert_eq!((mesh.frames(0), mesh.nets[1].address(mesh.ids[0])), (vec![vec![1]], None));
}

#[test]
fn the_ends_of_a_chain_of_camps_find_each_other() {
    for (camps, size) in [(8, 1), (4, 6)] {
        let (mut mesh, last) = (Mesh::new(camps * size), camps * size - 1);
        mesh.loss = 0.02;
        mesh.cut(move |from, to| (from / size).abs_diff(to / size) > 1);
        for (from, to) in (0..=last).flat_map(|from| (0..=last).map(move |to| (from, to))) {
            mesh.seek(from, to);
        }
        mesh.run(s(10));
        mesh.send(0, last, Class::Live, vec![1; 3000]);
        mesh.run(s(2));
        assert!(mesh.frames(last) == [[1; 3000]], "{camps} camps");
    }
}

#[test]
fn another_relay_is_found_when_one_dies() {
    let mut mesh = Mesh::acquainted(5);
    mesh.cut(|from, to| from + to == 1);
    mesh.send(0, 1, Class::Live, vec![1]);
    mesh.run(s(2));
    let relay = (2..5).find(|&node| mesh.nets[node].stats.sent.forwarded.datagrams > 0).unwrap();
    mesh.cut(move |from, to| from + to == 1 || from == relay || to == relay);
    mesh.send(0, 1, Class::Live, vec![2]);
    mesh.run(s(2));
    assert_eq!(mesh.frames(1), [[1], [2]]);
}

#[test]
fn a_relay_forwards_no_more_than_its_limit() {
    let mut mesh = Mesh::acquainted(3);
    let (ahead, datagram) = (vec![Hop::of(mesh.ids[1])], &[0; 1000][..]);
    for _ in 0..2000 {
        let forward = Forward { behind: Vec::new(), ahead: ahead.clone(), datagram };
        let (_, bytes) = mesh.nets[0].carry(Hop::of(mesh.ids[2]), forward).unwrap();
        mesh.plan(mesh.now, Step::Arrive(0, 2, bytes, Duration::ZERO));
        mesh.run(ms(1));
    }
    let most = tuning::FORWARDING.at_once + 2 * tuning::FORWARDING.per_s;
    assert!((most / 2..most).contains(&(mesh.nets[2].stats.sent.forwarded.bytes as usize)));
}

fn assert_a_partition_is_cheap_and_its_end_found_within(time: Duration) {
    let mut mesh = Mesh::acquainted(40);
    mesh.cut(|from, to| (from < 20) != (to < 20));
    (20..40).for_each(|to| mesh.send(0, to, Class::Live, vec![1]));
    mesh.run(s(10));
    assert!((20..40).all(|to| mesh.reach(0, to) == Reach::Down));
    (20..30).for_each(|to| mesh.seek(0, to));
    mesh.run(s(10));
    let before = mesh.nets[0].stats.bytes_sent;
    mesh.run(s(10));
    assert!(mesh.nets[0].stats.bytes_sent - before < 10 * tuning::EAGER_PROBES.per_s as u64);
    mesh.heal();
    mesh.run(time);
    assert!((20..30).all(|to| mesh.reach(0, to) == Reach::Up));
    // The rest stay shunned until a gateway says that they are back.
    (30..40).for_each(|to| mesh.nets[0].pardon(mesh.now, mesh.ids[to]));
    assert!((30..40).all(|to| mesh.reach(0, to) == Reach::Unknown));
}

#[test]
fn a_partition_costs_little_and_its_end_is_found_within_a_second() {
    assert_a_partition_is_cheap_and_its_end_found_within(s(1));
}

#[test]
fn the_end_of_a_partition_is_found_within_half_a_second() {
    assert_a_partition_is_cheap_and_its_end_found_within(ms(500));
}

#[test]
fn knocks_find_the_one_who_answers_and_its_distance_without_a_handshake() {
    let mut mesh = Mesh::new(100);
    mesh.cut(|from, to| from + to != 77);
    (1..100).for_each(|to| mesh.nets[0].knock(mesh.now, mesh.ids[to], false, to as u32));
    mesh.wake(0, mesh.now);
    mesh.run(s(2));
    let [(_, 0, Event::Echo(person, 77, Echo { trip, .. }))] = mesh.events[..] else {
        panic!("one echo")
    };
    assert!(person == mesh.ids[77] && (ms(20)..ms(21)).contains(&trip));
    assert_eq!(mesh.air_bytes, 99 * 38 + 32);
}

fn nowhere(host: u8) -> SocketAddr {
    ([10, 9, 9, host], 1).into()
}

#[test]
fn of_several_addresses_the_one_that_works_is_taken_though_another_node_has_one_of_the_rest() {
    let mut mesh = Mesh::new(3);
    mesh.wipe(0);
    mesh.nets[0].locate(mesh.now, mesh.ids[1], &[mesh.addresses[2], nowhere(1), mesh.addresses[1]]);
    mesh.send(0, 1, Class::Live, vec![1]);
    mesh.run(ms(40));
    assert_eq!(mesh.frames(1), [[1]]);
    assert_eq!(mesh.count(|it| matches!(it, Event::SeenAt(_, at) if at.port() == 0)), 1);
}

#[test]
fn two_who_both_fall_back_on_their_other_addresses_find_each_other() {
    let mut mesh = Mesh::acquainted(2);
    for (node, other) in [(0, 1), (1, 0)] {
        let addresses = [mesh.addresses[other], nowhere(other as u8)];
        mesh.nets[node].locate(mesh.now, mesh.ids[other], &addresses);
    }
    mesh.addresses = vec![nowhere(0), nowhere(1)];
    mesh.send(0, 1, Class::Live, vec![1]);
    mesh.run(s(2));
    assert_eq!(mesh.frames(1), [[1]]);
}

#[test]
fn a_stranger_is_dialled_as_a_relay_if_the_peer_names_it_or_it_is_a_gateway() {
    for is_named in [false, true] {
        let mut mesh = Mesh::new(3);
        mesh.wipe(0);
        mesh.nets[0].locate(mesh.now, mesh.ids[1], &[]);
        mesh.nets[0].locate(mesh.now, mesh.ids[2], &[mesh.addresses[2]]);
        match is_named {
            true => mesh.nets[0].set_relays(mesh.ids[1], vec![mesh.ids[2]]),
            false => mesh.nets[0].set_gateways(vec![mesh.ids[2]]),
        }
        mesh.cut(|from, to| from + to == 1);
        mesh.seek(0, 1);
        mesh.run(s(3));
        assert!(mesh.reach(0, 1) == Reach::Up && is_relayed(&mesh, 0, 1));
    }
}

#[test]
fn a_peer_whose_address_another_node_has_is_found_through_a_relay_and_stays_found() {
    [false, true].into_iter().for_each(reach_a_peer_whose_address_is_usurped);
}

fn reach_a_peer_whose_address_is_usurped(is_relay_named: bool) {
    let mut mesh = Mesh::new(4);
    mesh.wipe(0);
    mesh.nets[0].locate(mesh.now, mesh.ids[1], &[mesh.addresses[3]]);
    mesh.nets[0].locate(mesh.now, mesh.ids[2], &[mesh.addresses[2]]);
    match is_relay_named {
        true => mesh.nets[0].set_relays(mesh.ids[1], vec![mesh.ids[2]]),
        false => mesh.send(0, 2, Class::Live, vec![0]),
    }
    mesh.cut(|from, to| from + to == 1);
    mesh.send(0, 1, Class::Live, vec![0]);
    mesh.run(s(6));
    for count in 1..200 {
        assert_eq!(mesh.frames(1).len(), count);
        mesh.send(0, 1, Class::Live, vec![1]);
        mesh.run(ms(150));
    }
}

#[test]
fn peers_who_have_lost_their_sessions_are_dialled_though_retries_have_spent_the_budget() {
    let mut mesh = Mesh::acquainted(10);
    mesh.cut(|_, _| true);
    for to in 1..10 {
        mesh.wipe(to);
        (0..8).for_each(|_| mesh.send(0, to, Class::Keys, vec![0; 1000]));
    }
    for to in 1..10 {
        let place = mesh.nets[0].place(mesh.ids[to]);
        let ways = &mut mesh.nets[0].table.shared.ways;
        while ways.pay(mesh.now, place, crate::net::ways::Price::Probe) {}
    }
    mesh.heal();
    mesh.run(s(15));
    assert!((1..10).all(|to| !mesh.frames(to).is_empty()));
}

#[test]
fn no_guide_is_passed_over_however_many_probes_go_between_two_draws() {
    let mut mesh = Mesh::acquainted(14);
    mesh.cut(|from, to| from == 1 || to == 1);
    mesh.send(0, 1, Class::Live, vec![1]);
    mesh.run(s(5));
    let (sought, mut untried) = (mesh.ids[1], mesh.ids[2..].to_vec());
    for _ in 0..4 {
        let guides = mesh.nets[0].next_guides(sought, &mesh.ids[2..], (0, 3));
        untried.retain(|it| !guides.contains(it));
        mesh.nets[0].set_guides(mesh.now, sought, guides);
        mesh.seek(0, 1);
        mesh.run(s(4));
    }
    assert_eq!(untried, []);
}

#[test]
fn only_the_one_who_is_meant_echoes_and_no_echo_is_as_long_as_its_knock() {
    for is_padded in [false, true] {
        let mut mesh = Mesh::new(3);
        mesh.nets[0].knock(mesh.now, mesh.ids[1], is_padded, 0);
        let knock = mesh.nets[0].poll_transmit(mesh.now).unwrap().bytes;
        let echoes = [1, 2].map(|node| {
            mesh.nets[node].receive(mesh.now, mesh.addresses[0], &knock);
            mesh.nets[node].poll_transmit(mesh.now).map(|echo| echo.bytes.len())
        });
        assert_eq!(echoes, [Some(if is_padded { knock.len() - 2 } else { 4 }), None]);
    }
}

#[test]
fn a_relay_looks_for_another_way_to_someone_whom_it_has_found_down() {
    let mut mesh = Mesh::acquainted(4);
    mesh.cut(|from, to| from.abs_diff(to) > 1 || from.max(to) == 3);
    (0..2).for_each(|node| mesh.send(node, 3, Class::Live, vec![0]));
    mesh.run(s(10));
    assert!((0..2).all(|node| mesh.reach(node, 3) == Reach::Down));
    mesh.cut(|from, to| from.abs_diff(to) > 1);
    mesh.seek(0, 3);
    mesh.run(s(5));
    assert!(is_relayed(&mesh, 0, 3) && mesh.reach(0, 3) == Reach::Up, "no way was found");
}
