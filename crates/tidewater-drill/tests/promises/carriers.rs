//! Messages that the only member between two camps may not read, and so can't carry.

use tidewater_drill::{
    scenario::{Between, NodeSet},
    sim::Script,
};

use crate::{has, quick_link, save, secs, settled_on};

/// Two camps, which only the pair 3 and 4 join. While they are split, a message is saved for an epoch
/// that may lack node 3. Says whether the other camp gets it in half an hour.
fn is_fetched_past_the_bridge(seed: u64, lacks_the_bridge: bool) -> bool {
    let cut = |a: NodeSet, b: NodeSet| Between { a, b, cut: Some(true), ..Between::default() };
    let cuts = [cut((0..3).into(), (4..7).into()), cut([3].into(), (5..7).into())];
    let (mut mesh, group) = settled_on(Script::start_between(seed, 7, quick_link(), &cuts), 7);
    (0..7).for_each(|node| _ = mesh.send(node, group, "hello"));
    mesh.run_for(secs(30));
    mesh.partition([0..3, 3..7]);
    if lacks_the_bridge {
        mesh.remove(0, group, 3);
    }
    save(&mut mesh, 0, group, "saved");
    mesh.run_for(secs(seed % 4 * 10));
    if lacks_the_bridge {
        mesh.add(0, group, 3);
    }
    mesh.heal();
    for _ in 0..30 {
        mesh.run_for(secs(60));
        if (4..7).all(|node| has(&mesh, node, group, "saved")) {
            return true;
        }
    }
    assert!(mesh.agree(group, 0..7), "seed {seed}: all should be in reach");
    false
}

#[test]
fn a_saved_message_reaches_a_camp_whose_bridge_may_not_read_it() {
    let lost = (0..40).filter(|&seed| !is_fetched_past_the_bridge(seed, true));
    assert_eq!(Vec::from_iter(lost), [0; 0], "seeds in which it never comes");
}

#[test]
fn a_saved_message_reaches_a_camp_whose_bridge_may_read_it() {
    assert!((0..40).all(|seed| is_fetched_past_the_bridge(seed, false)));
}
