//! Random stories in which node 0 loses its disk, and with it its retry keys, its removals and what it has deleted.
//!
//! `FORGETTING_SEEDS=100..400` runs others.

use fastrand::Rng;
use tidewater_core::{
    GroupId, MessageId,
    api::{Content, Error},
};
use tidewater_drill::{
    scenario::{LinkKeys, NodeFault, NodeSet},
    sim::Script,
};

use crate::{has, ms, numbered, quick_link, save, secs, shown};

/// It joins the team after all of node 0's keyed messages.
const JOINER: u32 = 4;
/// It is the other member of the pair, and may bring in the guest.
const PARTNER: u32 = 5;
const GUEST: u32 = 6;

/// What node 0 does between its backup and its loss.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Deed {
    Chat,
    SendKeyed,
    /// It removes node 3 under a retry key, and node 1 adds that again.
    RemoveKeyed,
    RemovePartner,
    /// It leaves a third group, deletes it, and is added again.
    Delete,
}

struct Story {
    mesh: Script,
    rng: Rng,
    team: GroupId,
    pair: GroupId,
    third: GroupId,
    sent: Vec<(String, MessageId)>,
}

impl Story {
    fn new(seed: u64) -> Story {
        let mut mesh = Script::start_with(seed, 7, quick_link());
        let team = mesh.create_group(0..4);
        let pair = mesh.create_group([0, PARTNER]);
        let third = mesh.create_group(0..3);
        mesh.run_for(secs(10));
        (0..4).for_each(|it| mesh.command(it, |node, now| node.accept(now, team)));
        mesh.command(PARTNER, |node, now| node.accept(now, pair));
        mesh.run_for(secs(10));
        Story { mesh, rng: Rng::with_seed(seed), team, pair, third, sent: Vec::new() }
    }

    fn send(&mut self, text: &str, is_first: bool) -> Result<MessageId, Error> {
        let (team, content) = (self.team, Content { text: text.into(), ..Content::default() });
        let answer = self.mesh.call(0, |node, now| {
            node.trying(is_first, |it| it.send(now, team, content, Some(text)))
        });
        answer.expect("node 0 runs")
    }

    fn remove_keyed(&mut self) -> tidewater_core::UpdateId {
        let (team, person) = (self.team, self.mesh.person(3));
        self.mesh
            .command(0, |node, now| node.once(Some("key"), &(), |it| it.remove(now, team, person)))
    }

    fn act(&mut self, deed: Deed) {
        let Story { mesh, rng, team, pair, third, .. } = self;
        match deed {
            Deed::Chat => {
                for number in 0..rng.usize(0..400) {
                    mesh.send(number as u32 % 2, *team, &numbered(number, 700));
                    mesh.run_for(ms(100));
                }
            }
            Deed::SendKeyed => {
                let text = format!("keyed {}", self.sent.len());
                let id = self.send(&text, true).unwrap();
                self.sent.push((text, id));
            }
            Deed::RemoveKeyed => {
                self.remove_keyed();
                self.mesh.run_for(secs(5));
                self.mesh.add(1, self.team, 3);
            }
            Deed::RemovePartner => {
                for number in 0..rng.u32(0..3) * rng.u32(0..9) {
                    mesh.command(0, |node, now| node.rename(now, *pair, &number.to_string()));
                }
                mesh.remove(0, *pair, PARTNER);
                let steps = [(PARTNER, GUEST), (PARTNER, PARTNER), (GUEST, PARTNER)];
                for &(by, whom) in &steps[..rng.usize(0..=3)] {
                    let act = if by == whom { Script::remove } else { Script::add };
                    act(mesh, by, *pair, whom);
                    mesh.run_for(secs(20));
                }
            }
            Deed::Delete => {
                save(mesh, 1, *third, "deleted");
                mesh.remove(0, *third, 0);
                mesh.run_for(secs(10));
                mesh.command(0, |node, now| node.delete(now, *third));
                mesh.run_for(secs(rng.u64(1..60)));
                mesh.add(1, *third, 0);
            }
        }
        self.mesh.run_for(secs(10));
    }
}

fn run(seed: u64) {
    let mut story = Story::new(seed);
    let mut deeds = vec![Deed::RemoveKeyed, Deed::RemovePartner, Deed::Delete];
    deeds.retain(|_| story.rng.f64() < 0.6);
    deeds.extend([Deed::Chat, Deed::SendKeyed].repeat(3));
    story.rng.shuffle(&mut deeds);
    let loss = if story.rng.bool() { NodeFault::Wipe } else { NodeFault::Restore };
    eprintln!("seed {seed}: {deeds:?}, {loss:?}");
    story.mesh.inflict(0, NodeFault::Backup);
    story.mesh.partition([0..5, 5..7]);
    deeds.iter().for_each(|&it| story.act(it));
    let (team, pair, third) = (story.team, story.pair, story.third);
    story.mesh.add(1, team, JOINER);
    story.mesh.run_for(secs(60));

    story.mesh.inflict(0, loss);
    let kbit_s = [64.0, 256.0, 2000.0][story.rng.usize(0..3)];
    story.mesh.set_link(LinkKeys { node_kbit_s: Some(kbit_s), ..quick_link() });
    story.mesh.inflict(0, NodeFault::Start);
    story.mesh.wait_for(secs(300), |mesh| mesh.group(0, team).is_some());
    story.mesh.run_for(ms(story.rng.u64(0..15_000)));
    if story.rng.bool() {
        story.mesh.partition(
            [vec![0, JOINER], vec![1, 2, 3], vec![PARTNER, GUEST]].map(NodeSet::from_iter),
        );
    }
    if story.rng.f64() < 0.3 {
        story.mesh.run_for(secs(5));
        story.mesh.restart(0, NodeFault::Kill);
    }
    story.send("new", true).unwrap();
    for (text, id) in story.sent.clone() {
        assert_eq!(story.send(&text, false), Ok(id));
    }
    deeds.contains(&Deed::RemoveKeyed).then(|| story.remove_keyed());
    let Story { mesh, rng, sent, .. } = &mut story;
    mesh.run_for(secs(rng.u64(0..400)));
    mesh.set_link(quick_link());
    mesh.partition([0..5, 5..7]);
    mesh.run_for(secs(120));
    mesh.heal();
    [PARTNER, GUEST]
        .into_iter()
        .for_each(|it| _ = mesh.call(it, |node, now| node.watch(now, pair)));
    mesh.run_for(secs(120));
    _ = mesh.call(0, |node, now| {
        node.send(now, pair, Content { text: "secret".into(), ..Content::default() }, None)
    });
    mesh.run_for(secs(60));

    assert_eq!(shown(mesh, 2, team, "keyed"), Vec::from_iter(sent.iter().map(|it| it.0.clone())));
    assert_eq!(mesh.inbox(JOINER, team), ["new"], "the joiner reads a retry, or nothing");
    assert_eq!(mesh.roster(1, team), (0..5).into(), "a removal is done twice");
    let has_read = [PARTNER, GUEST].iter().any(|&it| has(mesh, it, pair, "secret"));
    assert!(!has_read || !deeds.contains(&Deed::RemovePartner), "a removal is undone");
    assert!(loss != NodeFault::Wipe || !has(mesh, 0, third, "deleted"), "a deletion is undone");
}

#[test_case::test_matrix([0, 1, 2, 3])]
fn a_lost_disk_undoes_nothing_and_repeats_nothing(part: usize) {
    let seeds = std::env::var("FORGETTING_SEEDS").unwrap_or("0..16".into());
    let (first, end) = seeds.split_once("..").expect("a range");
    let seeds = (first.parse().unwrap()..end.parse().unwrap()).skip(part).step_by(4);
    let failed = Vec::from_iter(seeds.filter(|&it| std::panic::catch_unwind(|| run(it)).is_err()));
    assert_eq!(failed, [0u64; 0], "these seeds have failed");
}
