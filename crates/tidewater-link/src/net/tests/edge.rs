//! A node that has lost all links but one, and spends its budget on those who are gone.

use super::*;

const NODES: usize = 16;

fn keys(bytes: usize) -> Outgoing<u32> {
    Outgoing { class: Class::Keys, is_vital: true, ..outgoing(vec![1; bytes]) }
}

/// The first node hears only the second, and has just sent all the others long frames.
fn cut_off() -> Mesh {
    let mut mesh = Mesh::acquainted(NODES);
    mesh.loss = 0.15;
    for round in 0..300 {
        mesh.send(0, 2 + round % (NODES - 2), Class::Live, vec![0]);
        mesh.run(ms(100));
    }
    mesh.loss = 0.0;
    mesh.cut(|from, to| from.min(to) == 0 && from.max(to) > 1);
    (2..NODES).for_each(|to| mesh.send_with(0, to, keys(1000)));
    mesh.events.clear();
    mesh
}

#[test]
fn it_finds_out_that_they_are_silent_though_it_can_repeat_nothing() {
    let mut mesh = cut_off();
    mesh.run(s(6));
    assert!(mesh.count(|event| matches!(event, Event::Silent(_))) >= NODES / 2);
}

#[test]
fn keys_for_one_who_has_echoed_do_not_wait_for_the_budget() {
    let mut mesh = cut_off();
    mesh.run(s(3));
    mesh.nets[0].forget(mesh.ids[1]);
    mesh.introduce(0);
    mesh.nets[0].pardon(mesh.now, mesh.ids[1]);
    mesh.send_with(0, 1, keys(100));
    mesh.run(ms(100));
    assert_eq!(mesh.frames(1).len(), 1);
}
