//! What a simulated node is told of its place.

use tidewater_core::Surroundings;
use tidewater_drill::{
    NodeIndex,
    director::Runner,
    link::{Layout, LinkFault},
    scenario::NodeFault,
    sim::{Hardware, Mesh, Script},
};

/// Two nodes in each of two cells. The first will roam to the other cell.
fn two_cells(keys: &str) -> Script {
    let scenario = format!(
        "nodes = 4\nduration_s = 1\n{keys}
        cells = [{{ name = 'hill' }}, {{ name = 'ap', count = 2, nodes = '0..4', parent = 'hill' }}]
        event = [{{ at_s = 0.5, do = 'roam', nodes = '0', to = 'ap/1' }}]"
    );
    Script::on(Mesh::new(Layout::of(&scenario.parse().unwrap()), Hardware::FAST))
}

fn told(mesh: &Script, node: NodeIndex) -> Surroundings {
    mesh.node(node).unwrap().0.surroundings().clone()
}

#[test]
fn a_labelled_node_is_told_its_cell_at_the_start_after_a_roam_and_at_a_restart() {
    for bridged in [false, true] {
        let mut mesh = two_cells(&format!("labelled = true\nbridged = {bridged}"));
        let (here, there) = (told(&mesh, 1), told(&mesh, 2));
        assert!(here.site.is_some() && here.site != there.site);
        assert_eq!(told(&mesh, 0), here);
        mesh.change_links(&LinkFault::Roam([0].into(), 2));
        mesh.inflict(0, NodeFault::Roam { to: 2, new_address: !bridged });
        assert_eq!(told(&mesh, 0), there);
        mesh.restart(0, NodeFault::Kill);
        assert_eq!(told(&mesh, 0), there);
    }
}

#[test]
fn an_unlabelled_node_knows_only_its_netmask_which_on_a_bridged_mesh_covers_every_cell() {
    for bridged in [false, true] {
        let mesh = two_cells(&format!("bridged = {bridged}"));
        let own = told(&mesh, 0);
        let on_link = [1, 2].map(|other| own.is_on_link(mesh.address(other).ip()));
        assert_eq!((own.site, on_link), (None, [Some(true), Some(bridged)]));
    }
}
