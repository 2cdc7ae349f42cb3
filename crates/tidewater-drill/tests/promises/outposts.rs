//! The ten seconds for members who have just lost all links but one, in a group that has a past.

use std::time::Duration;

use tidewater_core::GroupId;
use tidewater_drill::{
    NodeIndex,
    director::Runner,
    link::LinkFault,
    scenario::{Between, LinkKeys, NodeSet},
    sim::Script,
};

use crate::ten_seconds::{assert_in_time, time_to_agree};

/// Enough to be a large group.
const NODES: NodeIndex = 44;

/// Three members come to hear only one other each, and the group may be split as well. Two of those
/// three and two others refresh. This is a round of the profile `single` of outside/promises.
fn round(mesh: &mut Script, group: GroupId, rng: &mut fastrand::Rng) -> Duration {
    let mut nodes = Vec::from_iter(0..NODES);
    rng.shuffle(&mut nodes);
    let cut_off = |pair: &[NodeIndex]| Between {
        a: [pair[0]].into(),
        b: (0..NODES).filter(|node| !pair.contains(node)).collect(),
        cut: Some(true),
        ..Between::default()
    };
    mesh.change_links(&LinkFault::Rewire(nodes[..6].chunks(2).map(cut_off).collect()));
    let starters = [nodes[0], nodes[2], nodes[6], nodes[7]];
    if rng.bool() {
        rng.shuffle(&mut nodes);
        mesh.partition(nodes.chunks(nodes.len() / 2).map(|it| NodeSet::from_iter(it.to_vec())));
    }
    for _ in 0..rng.u8(1..8) {
        mesh.send(nodes[rng.usize(..nodes.len())], group, "all is well");
        mesh.run_for(Duration::from_secs(1));
    }
    for node in starters {
        mesh.refresh(node, group);
        mesh.run_for(Duration::from_millis(500));
    }
    mesh.heal();
    time_to_agree(mesh, group, NODES)
}

#[test]
fn three_members_of_44_lose_all_links_but_one_and_then_three_others_do() {
    let link = LinkKeys { delay_ms: Some(20.0), jitter_ms: Some(20.0), ..LinkKeys::default() };
    assert_in_time((1..=4).flat_map(|seed| {
        let mut mesh = Script::start_with(seed, NODES, link);
        let group = mesh.create_group(0..NODES);
        mesh.set_link(LinkKeys { loss: Some(0.1), ..LinkKeys::default() });
        let mut rng = fastrand::Rng::with_seed(seed);
        (0..4).map(move |_| round(&mut mesh, group, &mut rng))
    }));
}
