//! Which steps are tried, and what must hold after each.

use stateright::{Model, Property};
use tidewater_core::epochs::leaf::Serial;

use crate::{
    rules::{Epoch, MALLORY, People, Person, Rule, Rules, Stage},
    world::{Budget, Luck, Node, Step, World},
};

pub const SECRECY: &str = "a removed member reads nothing from a sender who knows of the removal";
pub const RECOVERY: &str = "a thief reads nothing from a sender who knows of the refresh";
pub const AGREEMENT: &str = "nodes in one epoch have one key, and the ledger's roster";
pub const INCLUSION: &str = "nobody seals under an epoch that leaves out an honest member";
pub const HEALING: &str = "left alone, all can write in one epoch, and no refresh is lost";
/// This is not promised, and is false: see `main.rs`.
pub const BLIND_RECOVERY: &str = "a thief reads nothing that its victim writes after any refresh";

/// How far ahead of a node's serial Mallory lists one: just, by nearly the most that is believed,
/// by nearly half the circle, and by so much that it is behind.
const LIES: [Serial; 4] = [1 << 16, (1 << 32) - (1 << 11), (1 << 63) - (1 << 11), u64::MAX << 16];
/// More than any healing takes.
const ROUNDS: usize = 6;

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// How many people there are besides Mallory.
    pub honest: usize,
    /// How many of them may refresh, be robbed, lose a disk, or be lied about.
    pub victims: usize,
    /// The ledger that all begin with.
    pub stage: Stage,
    pub budget: Budget,
}

pub struct Search {
    pub bounds: Bounds,
    pub rules: Rules,
    /// The properties to check.
    pub wanted: Vec<&'static str>,
}

impl Search {
    fn steps(&self, world: &World, me: Person, mut try_out: impl FnMut(Step)) {
        let (node, is_victim) = (&world.nodes[me], me < self.bounds.victims);
        if node.stage != Stage::Removed {
            try_out(Step::Remove(me));
        }
        // A node that can't get the key of a better epoch commits on that, and not on its own.
        let (own, top) = (node.head.map(|it| it.height), world.epochs.last().unwrap().epoch.height);
        try_out(Step::Commit(me, own));
        if own != Some(top) {
            try_out(Step::Commit(me, Some(top)));
        }
        world.leaves.iter().for_each(|&leaf| try_out(Step::HearLeaf(me, leaf)));
        let made = world.epochs.iter().map(|made| made.epoch);
        for epoch in made.chain(self.forgeries(world, top + 1)) {
            try_out(Step::Enter { node: me, epoch, has_false_key: false });
            if !self.rules.has(Rule::KeyMatchesCommitment) {
                try_out(Step::Enter { node: me, epoch, has_false_key: true });
            }
        }
        if is_victim {
            [Step::Refresh, Step::Rob, Step::Wipe, Step::Back]
                .iter()
                .for_each(|step| try_out(step(me)));
            world.epochs.iter().for_each(|made| try_out(listing(me, &made.epoch)));
            for listed in lies(world, me) {
                try_out(Step::HearListing { node: me, listed, is_forged: true });
            }
        }
    }

    /// Every epoch that Mallory can sign and that would not be refused at once.
    fn forgeries(&self, world: &World, height: u8) -> Vec<Epoch> {
        let mut epochs = Vec::new();
        if world.left.forgeries == 0 || world.left.epochs == 0 {
            return epochs;
        }
        let stages = [Stage::Founded, Stage::Joined, Stage::Removed];
        let everyone = self.rules.standing(Stage::Joined);
        for heads in stages.into_iter().filter(|&it| world.is_removed || it != Stage::Removed) {
            let rosters = (0..2 << MALLORY).filter(|bits| bits & !everyone.0 == 0).map(People);
            let blank = |roster| Epoch {
                height,
                hash: 32,
                is_forged: true,
                heads,
                roster,
                serials: [0; _],
            };
            epochs.extend(rosters.map(blank).filter(|epoch| self.rules.is_sound(epoch)));
        }
        for victim in 0..self.bounds.victims {
            let listing = |mut epoch: Epoch| {
                lies(world, victim).into_iter().map(move |listed| {
                    epoch.serials[victim] = listed;
                    epoch
                })
            };
            epochs = epochs.into_iter().flat_map(listing).collect();
        }
        epochs
    }

    /// The attacker falls silent, and the honest nodes tell each other what they hold. Here a key
    /// comes only from a node that is in its epoch, by way of the leaf that this node holds.
    fn heals(&self, world: &World) -> bool {
        let (rules, mut world) = (&self.rules, world.clone());
        let everyone = 0..self.bounds.honest;
        let stage = world.nodes.iter().map(|node| node.stage).max().unwrap();
        world.nodes.iter_mut().for_each(|node| node.stage = stage);
        world.left.leaves = u8::MAX;
        for _ in 0..ROUNDS {
            let before = world.nodes.clone();
            for (me, peer) in everyone.clone().flat_map(|a| everyone.clone().map(move |b| (a, b))) {
                for leaf in world.nodes[peer].leaves.into_iter().flatten() {
                    world.take(rules, Step::HearLeaf(me, leaf), 0);
                }
                let Some(epoch) = world.nodes[peer].head else { continue };
                if !rules.beats(&epoch, world.nodes[me].head.as_ref()) {
                    continue;
                }
                world.take(rules, listing(me, &epoch), 0);
                let own = world.own_leaf(me);
                if world.nodes[peer].leaves[me] == Some(own) && rules.door_admits(&epoch, &own) {
                    world.take(rules, Step::Enter { node: me, epoch, has_false_key: false }, 0);
                }
            }
            if world.nodes != before {
                continue;
            }
            let top = world.nodes.iter().filter_map(|node| Some(node.head?.height)).max();
            let is_at_top = |me: &Person| world.nodes[*me].head.map(|head| head.height) == top;
            let is_shut = |me: &Person| world.nodes[*me].sealing_epoch(rules).is_none();
            let Some(me) = everyone.clone().filter(is_at_top).find(is_shut) else {
                return self.is_healed(&world);
            };
            world.left.epochs = 1;
            world.take(rules, Step::Commit(me, top), 0);
        }
        false
    }

    fn is_healed(&self, world: &World) -> bool {
        let Some(head) = world.nodes[0].head else { return false };
        let is_safe = |(node, stolen): (&Node, Option<_>)| {
            node.stage == Stage::Removed && (stolen.is_none() || node.was_told_to_refresh)
        };
        let must_be_secret = world.nodes.iter().zip(world.stolen).all(is_safe);
        world.nodes.iter().all(|node| node.sealing_epoch(&self.rules) == Some(head))
            && !(must_be_secret && world.made(&head).unwrap().is_exposed)
    }

    fn keeps_secrets(&self, world: &World) -> bool {
        let mut deceived = world.nodes.iter().filter(|node| node.has_false_key);
        world.epochs.iter().all(|made| !(made.is_promised && made.is_exposed))
            && deceived
                .all(|it| it.stage != Stage::Removed || it.sealing_epoch(&self.rules).is_none())
    }

    fn recovers_blindly(&self, world: &World) -> bool {
        let refreshed = world.nodes.iter().filter(|node| node.was_told_to_refresh);
        let mut epochs = refreshed.filter_map(|node| world.made(&node.sealing_epoch(&self.rules)?));
        epochs.all(|made| !made.is_exposed)
    }

    fn agrees(&self, world: &World) -> bool {
        world.nodes.iter().all(|node| {
            let mut fellows = world.nodes.iter().filter(|other| other.head == node.head);
            fellows.all(|other| other.has_false_key == node.has_false_key)
                && node.head.is_none_or(|head| head.roster == self.rules.standing(head.heads))
        })
    }

    fn includes_everyone(&self, world: &World) -> bool {
        let mut epochs = world.nodes.iter().filter_map(|node| node.sealing_epoch(&self.rules));
        epochs.all(|epoch| (0..self.bounds.honest).all(|person| epoch.roster.has(person)))
    }
}

impl Model for Search {
    type State = World;
    type Action = (Step, Luck);

    fn init_states(&self) -> Vec<World> {
        let Bounds { honest, stage, budget, .. } = self.bounds;
        vec![World::new(&self.rules, honest, stage, budget)]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Self::Action>) {
        let mut try_out = |step| {
            let lucks = (0..).take_while(|&luck| self.next_state(world, (step, luck)).is_some());
            actions.extend(lucks.map(|luck| (step, luck)));
        };
        (0..self.bounds.honest).for_each(|me| self.steps(world, me, &mut try_out));
        try_out(Step::Restore);
    }

    fn next_state(&self, world: &World, (step, luck): Self::Action) -> Option<World> {
        let mut next = world.clone();
        next.take(&self.rules, step, luck).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let all = [
            Property::always(SECRECY, |it: &Self, world| {
                is_robbed(world) || it.keeps_secrets(world)
            }),
            Property::always(RECOVERY, |it: &Self, world| {
                !is_robbed(world) || it.keeps_secrets(world)
            }),
            Property::always(AGREEMENT, Self::agrees),
            Property::always(INCLUSION, Self::includes_everyone),
            Property::always(HEALING, Self::heals),
            Property::always(BLIND_RECOVERY, Self::recovers_blindly),
        ];
        all.into_iter().filter(|property| self.wanted.contains(&property.name)).collect()
    }
}

fn is_robbed(world: &World) -> bool {
    world.stolen.iter().any(Option::is_some)
}

/// A node is shown the header of an epoch that has been made.
fn listing(node: Person, epoch: &Epoch) -> Step {
    Step::HearListing { node, listed: epoch.serials[node], is_forged: false }
}

/// The serials that Mallory lists for someone: any that they have had, or one ahead.
fn lies(world: &World, victim: Person) -> Vec<Serial> {
    let had = world.leaves.iter().filter(|leaf| leaf.owner == victim).map(|leaf| leaf.serial);
    let ahead = LIES.map(|lead| world.own_leaf(victim).serial.wrapping_add(lead));
    let mut serials: Vec<_> = had.chain(ahead).collect();
    serials.dedup();
    serials
}
