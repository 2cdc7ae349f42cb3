//! The rule of the brake: what all nodes together offer a link falls while it answers badly, whatever
//! their other peers do.

use std::{cell::Cell, rc::Rc};

use super::*;

/// The first few are behind the pipe.
pub const FAR: usize = 8;
pub const NODES: usize = 48;
const PIPE_KBIT_S: u64 = 48;
const PIPE_BYTES_PER_S: usize = 125 * PIPE_KBIT_S as usize;

pub fn crosses(from: usize, to: usize) -> bool {
    (from < FAR) != (to < FAR)
}

/// Nodes that each know of a `crowd`.
fn mesh(crowd: usize) -> Mesh {
    let mut mesh = Mesh::acquainted_at(NODES, ms(2));
    mesh.nets.iter_mut().for_each(|net| net.set_crowd(crowd));
    mesh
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

/// What a pipe is offered after 40 s of that, in hundredths of what it carries.
fn offered(crowd: usize, queue: Duration) -> usize {
    let (mut mesh, bytes) = (mesh(crowd), Rc::new(Cell::new(0)));
    let count = bytes.clone();
    let is_piped = move |from, to, datagram: &[u8]| {
        count.set(count.get() + usize::from(crosses(from, to)) * (datagram.len() + 28));
        crosses(from, to)
    };
    mesh.shared = Some((Channel::new(PIPE_KBIT_S, queue), Box::new(is_piped)));
    talk(&mut mesh, 40);
    bytes.set(0);
    talk(&mut mesh, 20);
    100 * bytes.get() / (20 * PIPE_BYTES_PER_S)
}

#[test]
fn what_all_offer_a_full_pipe_falls_to_what_it_carries_or_by_half_however_well_others_answer() {
    for queue in [ms(100), s(2), s(8)] {
        let [unbraked, braked] = [0, 300].map(|crowd| offered(crowd, queue));
        assert!(
            unbraked > 150 && braked < (unbraked / 2).max(110),
            "{queue:?}: {unbraked}% and {braked}%"
        );
    }
}

#[test]
fn a_path_that_is_cut_is_no_jam_and_is_found_at_once_when_it_is_back() {
    let mut mesh = mesh(300);
    mesh.cut(crosses);
    talk(&mut mesh, 20);
    assert!(mesh.nets.iter().all(|net| net.jam(mesh.now) == Jam::None));
    mesh.heal();
    talk(&mut mesh, 3);
    assert!((FAR..NODES).all(|from| (0..FAR).all(|to| mesh.reach(from, to) == Reach::Up)));
    assert!(mesh.nets.iter().all(|net| net.jam(mesh.now) != Jam::Present));
}

#[test]
fn nor_is_the_end_of_a_cut_on_a_link_with_much_jitter() {
    let mut mesh = mesh(300);
    (mesh.delay, mesh.jitter) = (ms(20), ms(20));
    talk(&mut mesh, 90);
    mesh.cut(crosses);
    talk(&mut mesh, 10);
    mesh.heal();
    for _ in 0..3 {
        talk(&mut mesh, 1);
        let jammed = mesh.nets.iter().filter(|net| net.jam(mesh.now) == Jam::Present).count();
        assert!(jammed <= NODES / 10, "{jammed}");
    }
}

#[test]
fn a_link_that_only_loses_much_is_no_jam() {
    let mut mesh = mesh(300);
    mesh.loss = 0.25;
    talk(&mut mesh, 30);
    let jammed = mesh.nets.iter().filter(|net| net.jam(mesh.now) == Jam::Present).count();
    assert!(jammed <= NODES / 10, "{jammed}");
}

#[test]
fn one_peer_who_answers_late_is_no_jam() {
    let mut mesh = mesh(300);
    mesh.radios[0] = Channel::new(4, s(8));
    for _ in 0..20 {
        talk(&mut mesh, 1);
        assert!(mesh.nets[FAR..].iter().all(|net| net.jam(mesh.now) != Jam::Present));
    }
}

#[test]
fn a_fetch_of_keys_that_was_lost_does_not_wait_for_the_brake() {
    let mut mesh = mesh(300);
    let is_piped = |from, to, _: &[u8]| crosses(from, to);
    mesh.shared = Some((Channel::new(PIPE_KBIT_S, s(2)), Box::new(is_piped)));
    talk(&mut mesh, 20);
    mesh.shared = None;
    mesh.cut(crosses);
    let request = || Outgoing { class: Class::Fetch, is_digest: true, ..outgoing(vec![3; 50]) };
    (FAR..NODES).for_each(|node| mesh.send_with(node, node % FAR, request()));
    mesh.run(ms(100));
    mesh.heal();
    mesh.run(s(5));
    let requests = (0..FAR).flat_map(|node| mesh.frames(node)).filter(|it| it[0] == 3);
    let count = requests.count();
    assert!(4 * count >= 3 * (NODES - FAR), "{count}");
}
