//! Many who each send little across one link, and much to others who answer well.

use std::{cell::Cell, rc::Rc};

use test_case::test_matrix;

use super::*;

/// The first few are behind the pipe.
pub const FAR: usize = 8;
pub const NODES: usize = 48;
/// Too thin for their talk by half.
const THIN_KBIT_S: u64 = 48;

pub fn crosses(from: usize, to: usize) -> bool {
    (from < FAR) != (to < FAR)
}

/// Those behind the pipe have a subnet of their own, if the mesh `is_routed`.
pub fn mesh(is_routed: bool) -> Mesh {
    let mut mesh = Mesh { delay: ms(2), ..Mesh::new(NODES) };
    (0..FAR).for_each(|node| mesh.addresses[node].set_ip([10, 0, is_routed.into(), 1].into()));
    for node in 0..NODES {
        mesh.wipe(node);
        mesh.introduce(node);
        mesh.nets[node].set_home(mesh.now, &[mesh.addresses[node]]);
    }
    mesh.acquaint();
    mesh
}

/// The same, where each node may know of a crowd.
fn among(crowd: Option<usize>, is_routed: bool) -> Mesh {
    let mut mesh = mesh(is_routed);
    if let Some(crowd) = crowd {
        mesh.nets.iter_mut().for_each(|net| net.set_crowd(crowd));
    }
    mesh
}

pub fn lay_pipe(mesh: &mut Mesh, kbit_s: u64, queue: Duration) {
    mesh.shared = Some((Channel::new(kbit_s, queue), Box::new(|from, to, _| crosses(from, to))));
}

/// Counts the bytes that are offered to the pipe from now on.
pub fn meter(mesh: &mut Mesh, is_cut: bool) -> Rc<Cell<usize>> {
    let offered = Rc::new(Cell::new(0));
    let count = offered.clone();
    mesh.drops = Box::new(move |from, to, bytes| {
        count.set(count.get() + usize::from(crosses(from, to)) * (bytes.len() + 28));
        is_cut && crosses(from, to)
    });
    offered
}

/// Each second, every near node greets a far one and looks for it, and talks with five near ones.
pub fn talk(mesh: &mut Mesh, seconds: usize) {
    for round in 0..seconds {
        for node in FAR..NODES {
            let far = (node + round) % FAR;
            let hello = Outgoing { subject: Some(1), is_digest: true, ..outgoing(vec![1; 150]) };
            mesh.send_with(node, far, hello);
            mesh.seek(node, far);
            for near in (1..=5).map(|step| FAR + (node - FAR + step) % (NODES - FAR)) {
                mesh.send(node, near, Class::Live, vec![2; 300]);
            }
            mesh.run(s(1) / (NODES - FAR) as u32);
        }
        mesh.events.clear();
    }
}

fn jammed(mesh: &Mesh) -> usize {
    mesh.nets[FAR..].iter().filter(|net| net.is_congested(mesh.now)).count()
}

#[test_matrix([None, Some(300)])]
fn what_all_offer_a_full_pipe_falls_to_about_what_it_carries_however_well_others_answer(
    crowd: Option<usize>,
) {
    for (is_routed, queue) in
        [false, true].into_iter().flat_map(|it| [100, 2000, 8000].map(|queue| (it, ms(queue))))
    {
        let mut mesh = among(crowd, is_routed);
        lay_pipe(&mut mesh, THIN_KBIT_S, queue);
        talk(&mut mesh, 40);
        let offered = meter(&mut mesh, false);
        talk(&mut mesh, 20);
        let percent = 100 * offered.get() / (20 * 125 * THIN_KBIT_S as usize);
        assert!(percent < 110, "it is offered too much: {is_routed}, {queue:?}, {percent}%");
    }
}

#[test]
fn a_queue_of_seconds_on_the_way_to_another_subnet_drains_however_few_each_knows_of() {
    for crowd in [300, 10] {
        let mut mesh = among(Some(crowd), true);
        lay_pipe(&mut mesh, THIN_KBIT_S, s(8));
        talk(&mut mesh, if crowd == 10 { 40 } else { 30 });
        for _ in 0..20 {
            talk(&mut mesh, 1);
            let queue = mesh.shared.as_ref().unwrap().0.free_at - mesh.now;
            assert!(queue < s(2), "it still stands: {crowd}, {queue:?}");
        }
    }
}

#[test_matrix([None, Some(300)])]
fn a_path_that_is_cut_is_no_jam_and_is_found_at_once_when_it_is_back(crowd: Option<usize>) {
    let mut mesh = among(crowd, false);
    mesh.cut(crosses);
    talk(&mut mesh, 20);
    assert_eq!(jammed(&mesh), 0);
    mesh.heal();
    talk(&mut mesh, 3);
    assert!((FAR..NODES).all(|from| (0..FAR).all(|to| mesh.reach(from, to) == Reach::Up)));
    assert_eq!(jammed(&mesh), 0);
}

#[test_matrix([None, Some(300)])]
fn the_end_of_a_cut_on_a_link_with_much_jitter_is_no_jam(crowd: Option<usize>) {
    let mut mesh = among(crowd, false);
    (mesh.delay, mesh.jitter) = (ms(20), ms(20));
    talk(&mut mesh, 90);
    mesh.cut(crosses);
    talk(&mut mesh, 10);
    mesh.heal();
    for _ in 0..3 {
        talk(&mut mesh, 1);
        assert!(jammed(&mesh) <= NODES / 10, "they see a jam: {}", jammed(&mesh));
    }
}

#[test_matrix([None, Some(300)])]
fn a_link_that_only_loses_much_is_no_jam(crowd: Option<usize>) {
    let mut mesh = among(crowd, false);
    mesh.loss = 0.25;
    talk(&mut mesh, 30);
    assert!(jammed(&mesh) <= NODES / 10, "{}", jammed(&mesh));
}

#[test_matrix([None, Some(300)])]
fn one_peer_who_answers_late_is_no_jam(crowd: Option<usize>) {
    let mut mesh = among(crowd, false);
    mesh.radios[0] = Channel::new(4, s(8));
    for _ in 0..20 {
        talk(&mut mesh, 1);
        assert_eq!(jammed(&mesh), 0, "they see a jam");
    }
}

#[test_matrix([None, Some(300)])]
fn a_fetch_of_keys_that_was_lost_does_not_wait_for_the_brake(crowd: Option<usize>) {
    let mut mesh = among(crowd, false);
    lay_pipe(&mut mesh, THIN_KBIT_S, s(2));
    talk(&mut mesh, 20);
    mesh.shared = None;
    mesh.cut(crosses);
    (FAR..NODES).for_each(|node| mesh.send(node, node % FAR, Class::Fetch, vec![3; 50]));
    mesh.run(ms(100));
    mesh.heal();
    mesh.run(s(5));
    let count = (0..FAR).flat_map(|node| mesh.frames(node)).filter(|it| it[0] == 3).count();
    assert!(4 * count >= 3 * (NODES - FAR), "{count}");
}

#[test]
fn what_all_offer_a_silent_subnet_falls_from_the_start_however_well_others_answer() {
    let mut mesh = mesh(true);
    lay_pipe(&mut mesh, 200, s(8));
    let offered = meter(&mut mesh, false);
    talk(&mut mesh, 5);
    let (calm, offered) = (offered.get(), meter(&mut mesh, true));
    let silent = [(); 4].map(|()| {
        talk(&mut mesh, 5);
        offered.take()
    });
    assert!(
        silent.iter().all(|&it| it <= calm) && silent[3] < calm / 2,
        "it is offered too much: {calm}, {silent:?}"
    );
    mesh.heal();
    talk(&mut mesh, 4);
    let is_heard = |node: usize, far: usize| {
        mesh.nets[node].heard_at(mesh.ids[far]).is_some_and(|at| mesh.now - at < s(4))
    };
    assert!((FAR..NODES).all(|node| (0..FAR).any(|far| is_heard(node, far))));
}

#[test]
fn a_crowd_that_starts_together_on_slow_air_opens_each_session_with_few_repeats() {
    let mut mesh = Mesh { delay: ms(2), ..Mesh::new(NODES) };
    let offered = Rc::new(Cell::new(0));
    let count = offered.clone();
    let is_shared = move |_, _, _: &[u8]| {
        count.set(count.get() + 1);
        true
    };
    mesh.shared = Some((Channel::new(500, s(7)), Box::new(is_shared)));
    for node in 0..NODES {
        mesh.nets[node].set_crowd(NODES);
        (1..=12).for_each(|step| mesh.send(node, (node + step) % NODES, Class::Keys, vec![0; 200]));
    }
    mesh.run(s(20));
    assert!((0..NODES).all(|node| mesh.frames(node).len() == 12));
    assert!(offered.get() < 10 * 12 * NODES, "{} datagrams", offered.get());
}
