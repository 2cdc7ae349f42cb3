//! A member who is asked whom else it hears, and lies.

use std::time::Duration;

use tidewater_core::{api::DeliveryState, wire::Talk};
use tidewater_drill::{
    NodeIndex,
    director::Runner,
    link::{Layout, LinkFault},
    scenario::{LinkKeys, Scenario},
    sim::{Hardware, Mesh, Script},
};

use crate::siege::{Enemy, Siege};

const MEMBERS: NodeIndex = 80;
const CULPRIT: NodeIndex = MEMBERS - 1;

/// Node 0 hears only node 1 and the culprit, and node 1 hears only node 2 besides.
fn at_the_edge(seed: u64) -> (Siege, Enemy) {
    let cuts = format!(
        "nodes = {MEMBERS}\nduration_s = 1\nbetween = [{{ a = '0', b = '2..{CULPRIT}', cut = true }}, \
         {{ a = '1', b = '3..{MEMBERS}', cut = true }}]"
    );
    let mut siege = Siege::start_seeded(seed, MEMBERS, MEMBERS, |script| {
        let link = LinkKeys { delay_ms: Some(10.0), loss: Some(0.15), ..LinkKeys::default() };
        let between = cuts.parse::<Scenario>().unwrap().between;
        let layout = Layout { between, ..Layout::flat(seed, MEMBERS, link) };
        *script = Script::on(Mesh::new(layout, Hardware::FAST));
    });
    siege.change_links(&LinkFault::EndSetUp);
    let mut culprit = siege.turn(CULPRIT);
    culprit.reaches = (0..1).into();
    (siege, culprit)
}

/// It keeps up its link, gives no receipt, and passes nothing on. Asked whom it hears, it names the
/// one whom the honest neighbour does, and some who are out of reach.
#[test]
fn a_neighbour_who_gives_no_receipt_and_lies_about_whom_it_hears_keeps_no_message_unsaved() {
    for seed in 1..=4 {
        let (mut siege, mut culprit) = at_the_edge(seed);
        let (group, sender, named) = (siege.id, siege.person(0), siege.people(2..6));
        let mut steps = 0;
        let mut mischief = |culprit: &mut Enemy| {
            steps += 1;
            if steps % 20 == 0 {
                culprit.talk(sender, Talk::Neighbours(named.clone()));
            }
        };
        let id = siege.send(0, group, "from the edge");
        let has_it = |siege: &Siege| siege.inbox(2, group) == ["from the edge"];
        siege.endure(Duration::from_secs(60), &mut culprit, &mut mischief, has_it);
        let is_saved = |siege: &Siege| siege.delivery(0, group, id).state == DeliveryState::Saved;
        siege.endure(Duration::from_secs(30), &mut culprit, &mut mischief, is_saved);
    }
}
