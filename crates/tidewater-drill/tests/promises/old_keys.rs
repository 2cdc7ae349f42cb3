//! Superseded keys are few, and soon gone.

use tidewater_core::{codec, forensics};

use crate::{head, secs, settled};

#[test]
fn at_most_eight_old_keys_are_held_and_none_after_fifteen_minutes() {
    let (mut mesh, group) = settled(4, 4);
    let mut keys = Vec::new();
    for round in 0..5 {
        mesh.partition([0..2, 2..4]);
        for committer in [0, 2, 2, 0, 2 * (round % 2)] {
            mesh.commit(committer, group, 1);
            keys.extend(forensics::read_keys(mesh.disk(committer), group));
        }
        mesh.heal();
        mesh.converge(group, 0..4);
    }
    for node in 0..4 {
        assert!(mesh.group(node, group).unwrap().old_states > 0);
        assert!((2..=8).contains(&mesh.node(node).unwrap().0.stats().old_states_max));
    }
    let present = forensics::read_keys(mesh.disk(0), group).pop().unwrap();
    keys.retain(|key| key.fingerprint() != present.fingerprint());
    assert!(keys.len() >= 24);

    // Ten of the 900 seconds since the last commit may have passed already.
    mesh.run_for(secs(15 * 60 - 10));
    for node in 0..4 {
        assert_eq!(mesh.group(node, group).unwrap().old_states, 0);
        let in_memory = mesh.node(node).unwrap().0.epoch_tree(group).unwrap();
        let in_memory: Vec<_> = in_memory.iter().map(|epoch| epoch.id).collect();
        assert_eq!(in_memory, [head(&mesh, node, group)]);

        let rows = mesh.disk(node).durable_copy().rows();
        let is_on_disk = |key| {
            let key = codec::encode(key);
            rows.iter().any(|(_, row)| row.windows(key.len()).any(|bytes| bytes == key))
        };
        assert!(is_on_disk(&present), "the search should find a key that is there");
        assert!(!keys.iter().any(is_on_disk));
    }
}

#[test]
fn a_fork_is_still_resolved_once_its_parents_key_is_gone() {
    let (mut mesh, group) = settled(4, 4);
    mesh.partition([0..2, 2..4]);
    mesh.commit(0, group, 1);
    mesh.commit(2, group, 2);
    mesh.send(0, group, "from a quarter of an hour ago");
    mesh.run_for(secs(15 * 60));
    (0..4).for_each(|node| assert_eq!(mesh.group(node, group).unwrap().old_states, 0));
    mesh.heal();
    mesh.converge(group, 0..4);
    assert_eq!(mesh.inbox(3, group), ["from a quarter of an hour ago"]);
}
