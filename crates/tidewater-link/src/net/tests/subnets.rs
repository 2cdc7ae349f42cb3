//! The way to another subnet, which may be thin, and which hundreds may share.

use std::{cell::Cell, rc::Rc};

use super::{
    jams::{FAR, NODES, crosses, lay_pipe, mesh, meter, talk},
    *,
};

/// The first few are on a subnet of their own behind a pipe, and each node knows of 300 people.
fn routed() -> Mesh {
    let mut mesh = mesh(true);
    lay_pipe(&mut mesh, 200, s(8));
    mesh.nets.iter_mut().for_each(|net| net.set_crowd(300));
    mesh
}

/// Counts the datagrams that are offered to the pipe from now on.
fn count_crossings(mesh: &mut Mesh, is_cut: bool) -> Rc<Cell<usize>> {
    let offered = Rc::new(Cell::new(0));
    let count = offered.clone();
    mesh.cut(move |from, to| {
        count.set(count.get() + usize::from(crosses(from, to)));
        is_cut && crosses(from, to)
    });
    offered
}

#[test]
fn hundreds_send_a_silent_subnet_ever_fewer_datagrams_and_find_it_soon_when_it_is_back() {
    let mut mesh = routed();
    let offered = count_crossings(&mut mesh, false);
    talk(&mut mesh, 5);
    let (calm, offered) = (offered.get(), count_crossings(&mut mesh, true));
    let silent = [(); 4].map(|()| {
        talk(&mut mesh, 5);
        offered.take()
    });
    assert!(silent.iter().all(|&it| it <= calm) && silent[3] < calm / 2, "{calm}, {silent:?}");
    mesh.heal();
    talk(&mut mesh, 4);
    let is_heard = |node: usize, far: usize| {
        mesh.nets[node].heard_at(mesh.ids[far]).is_some_and(|at| mesh.now - at < s(4))
    };
    assert!((FAR..NODES).all(|node| (0..FAR).any(|far| is_heard(node, far))));
}

#[test]
fn a_burst_that_fills_the_way_to_another_subnet_for_a_moment_is_not_repeated() {
    let mut mesh = routed();
    let repeats = |mesh: &Mesh| mesh.nets.iter().map(|net| net.stats.retransmissions).sum::<u64>();
    let before = repeats(&mesh);
    (FAR..NODES).for_each(|node| mesh.send(node, node % FAR, Class::Live, vec![1; 150]));
    mesh.run(s(10));
    assert_eq!(repeats(&mesh), before);
    assert_eq!(mesh.count(|event| matches!(event, Event::Silent(_))), 0);
}

#[test]
fn someone_who_has_moved_to_another_subnet_is_not_dialled_by_all_who_hear_of_it() {
    let mut mesh = routed();
    let offered = meter(&mut mesh, false);
    mesh.addresses[0].set_ip([10, 0, 1, 2].into());
    for node in FAR..NODES {
        mesh.introduce(node);
        mesh.wake(node, mesh.now);
    }
    mesh.run(s(5));
    assert_eq!(offered.get(), 0);
    mesh.send(FAR, 0, Class::Live, vec![7]);
    mesh.run(s(1));
    assert_eq!(mesh.frames(0), [[7]]);
}

#[test]
fn a_subnet_is_a_way_of_its_own_though_the_first_answers_from_it_and_from_home_were_all_late() {
    let mut mesh = routed();
    mesh.wipe(0);
    mesh.introduce(0);
    mesh.nets[0].set_home(mesh.now, &[mesh.addresses[0]]);
    mesh.delay = ms(500);
    [1, FAR].into_iter().for_each(|to| mesh.send(0, to, Class::Live, vec![1]));
    mesh.run(s(5));
    assert!([1, FAR].into_iter().all(|to| mesh.reach(0, to) == Reach::Up));
    let lanes = [1, FAR].map(|it| mesh.nets[0].lane(mesh.ids[it]));
    assert!(matches!(lanes, [Place::Home, Place::Subnet(_)]), "{lanes:?}");
}

/// The first node knows of 500 people. It has met forty on so many other subnets, and now hears none of them.
fn cut_off_from(subnets: usize) -> Mesh {
    let mut mesh = Mesh { delay: ms(2), ..Mesh::new(41) };
    (1..=40).for_each(|it| mesh.addresses[it].set_ip([10, 0, 1 + (it % subnets) as u8, 1].into()));
    mesh.wipe(0);
    mesh.introduce(0);
    mesh.nets[0].set_home(mesh.now, &[mesh.addresses[0]]);
    mesh.nets[0].set_crowd(500);
    (1..=40).for_each(|to| mesh.send(0, to, Class::Live, vec![0]));
    mesh.run(s(5));
    mesh.cut(|_, _| true);
    mesh
}

/// That node keeps a frame waiting for so many of those. Returns the tenths of a second in which it sent a datagram.
fn tries(mesh: &mut Mesh, (class, peers): (Class, usize), seconds: usize) -> Vec<usize> {
    let in_tenth = |tenth: usize| {
        let (before, frame) = (mesh.dropped, outgoing(vec![1; 150]));
        mesh.send_with(0, 1 + tenth % peers, Outgoing { class, subject: Some(1), ..frame });
        mesh.run(ms(100));
        vec![tenth; mesh.dropped - before]
    };
    (0..10 * seconds).flat_map(in_tenth).collect()
}

#[test]
fn a_node_behind_a_silent_link_tries_many_subnets_no_more_often_than_one() {
    let [one, many] = [1, 40].map(|it| tries(&mut cut_off_from(it), (Class::Live, 40), 60).len());
    // Each peer is probed once, wherever it is.
    assert!(many - 40 < 2 * (one - 40), "{one}, {many}");
}

#[test]
fn a_link_that_falls_silent_is_tried_ever_more_seldom_but_for_keys() {
    let [keys, others] = [Class::Keys, Class::Live].map(|class| {
        let mut mesh = cut_off_from(1);
        tries(&mut mesh, (class, FAR), 60);
        Vec::from_iter(tries(&mut mesh, (class, FAR), 90).windows(2).map(|it| it[1] - it[0]))
    });
    assert!(keys.len() >= 30 && keys.iter().all(|&gap| gap < 30), "{keys:?}");
    assert!(!others.is_empty() && others.iter().all(|&gap| gap > 150), "{others:?}");
}

#[test]
fn the_subnets_of_one_flat_network_with_jitter_are_one_way_and_those_behind_a_router_are_not() {
    for (ttl, are_one) in [(64, true), (63, false)] {
        let mut mesh = Mesh { delay: ms(21), jitter: ms(14), ttl: Some(ttl), ..Mesh::new(4) };
        (0..4).for_each(|it| mesh.addresses[it].set_ip([10, 0, it as u8, 1].into()));
        mesh.wipe(0);
        mesh.introduce(0);
        mesh.nets[0].set_home(mesh.now, &[mesh.addresses[0]]);
        // The last has never answered.
        [1, 2].into_iter().for_each(|to| mesh.send(0, to, Class::Live, vec![0]));
        mesh.run(s(2));
        let at_home = [1, 2, 3].map(|it| mesh.nets[0].lane(mesh.ids[it]) == Place::Home);
        assert_eq!(at_home, [are_one; 3]);
    }
}

#[test]
fn one_member_who_echoes_late_does_not_keep_hellos_from_the_rest_of_its_subnet() {
    for sleep in [s(6), s(20), s(600)] {
        let mut mesh = routed();
        assert!(mesh.nets[FAR].sound(mesh.now, mesh.ids[0]));
        let knock = mesh.nets[FAR].poll_transmit(mesh.now).unwrap();
        mesh.wake(FAR, mesh.now);
        mesh.run(sleep);
        mesh.plan(mesh.now, Step::Arrive(FAR, 0, knock.bytes, Duration::ZERO));
        mesh.run(s(1));
        let hello = || Outgoing { is_digest: true, ..outgoing(vec![7]) };
        (1..=3).for_each(|node| mesh.send_with(FAR, node, hello()));
        mesh.run(s(4));
        assert!((1..=3).all(|node| mesh.frames(node) == [[7]]), "{sleep:?}");
        assert!(!mesh.nets[FAR].is_congested(mesh.now), "{sleep:?}");
    }
}

/// The seconds in which a node that is cut off from the other subnet finds a relay to someone there.
fn time_to_find_a_relay(crowd: usize) -> Option<usize> {
    let mut mesh = mesh(true);
    mesh.nets.iter_mut().for_each(|net| net.set_crowd(crowd));
    mesh.cut(|from, to| crosses(from, to) && from.max(to) == FAR);
    let is_found = |_| {
        (0..FAR).for_each(|far| mesh.send(FAR, far, Class::Live, vec![1]));
        mesh.seek(FAR, 0);
        mesh.run(s(1));
        !mesh.frames(0).is_empty()
    };
    (0..30).position(is_found)
}

#[test]
fn a_relay_to_another_subnet_is_found_though_the_tries_at_it_are_spent() {
    let times = [100, 300, 500].map(time_to_find_a_relay);
    assert!(times.iter().all(|it| it.is_some_and(|it| it < 8)), "{times:?}");
}
