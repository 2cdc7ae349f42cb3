//! What the honest nodes hold, what the attacker knows, and every step that either can take.

use tidewater_core::epochs::leaf::{Serial, Successor};

use crate::rules::{Epoch, Leaf, MALLORY, MOST_HONEST, People, Person, Rule, Rules, Stage};

/// Between two values there is room for as many more as a search ever draws.
const SERIAL_STEP: u64 = 1 << 12;
const HASH_STEP: u64 = 1 << 5;

/// What may still happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    /// Epochs after the first, whoever makes them.
    pub epochs: u8,
    /// Of those, and of epochs that are shown to one node only for the serial that they list.
    pub forgeries: u8,
    /// New leaves, for whatever reason.
    pub leaves: u8,
    /// Of those.
    pub refreshes: u8,
    /// Each takes all of another node's secrets.
    pub thefts: u8,
    pub wipes: u8,
    /// Each is from a backup that may be made at any moment.
    pub restores: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    pub stage: Stage,
    pub head: Option<Epoch>,
    /// Whether the key that it took for its head is one that the attacker made up.
    pub has_false_key: bool,
    /// The latest of each person's, its own too.
    pub leaves: [Option<Leaf>; MOST_HONEST],
    has_refreshed: bool,
    awaited: People,
    /// The rest is only for judging it. Those whose refresh after a theft it has known of.
    knows_cured: People,
    /// The last leaf of the disk that it has lost, until it hears of that.
    forgotten: Option<Leaf>,
    /// Whether it has been asked to refresh since it was robbed.
    pub was_told_to_refresh: bool,
}

/// An epoch that someone has made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Made {
    pub epoch: Epoch,
    /// Whether the attacker has its key.
    pub is_exposed: bool,
    /// Whether a message has been sealed under it that the attacker is promised not to read.
    pub is_promised: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub nodes: Vec<Node>,
    /// All that have ever been made. The attacker can deliver any to anyone at any time.
    pub epochs: Vec<Made>,
    pub leaves: Vec<Leaf>,
    pub stolen: [Option<Leaf>; MOST_HONEST],
    pub backup: Option<(Person, Node)>,
    pub is_removed: bool,
    pub left: Budget,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// A node starts Mallory's removal, or hears of it.
    Remove(Person),
    Refresh(Person),
    /// On an epoch of this height, or on none.
    Commit(Person, Option<u8>),
    HearLeaf(Person, Leaf),
    /// A node is shown a header that lists this serial for it, and is not given the key.
    HearListing {
        node: Person,
        listed: Serial,
        is_forged: bool,
    },
    /// A node is shown an epoch, which may be a new forgery, and given a key for it.
    Enter {
        node: Person,
        epoch: Epoch,
        has_false_key: bool,
    },
    Rob(Person),
    Wipe(Person),
    Back(Person),
    Restore,
}

/// Where a drawn value falls among those that there are: 0 is below all, 1 is after the first.
pub type Luck = usize;

impl Node {
    pub fn serials(&self) -> [Serial; MOST_HONEST] {
        self.leaves.map(|leaf| leaf.map_or(0, |leaf| leaf.serial))
    }

    /// The epoch that it would seal a message under now.
    pub fn sealing_epoch(&self, rules: &Rules) -> Option<Epoch> {
        self.head.filter(|it| rules.gate_is_open(it, self.stage, self.serials(), self.awaited))
    }

    fn enter(&mut self, rules: &Rules, epoch: Epoch, has_false_key: bool) {
        let standing = rules.standing(self.stage);
        let readers = self.head.map_or(standing, |left| left.roster).0 | self.awaited.0;
        self.awaited = People(readers & standing.0 & !epoch.roster.0);
        (self.head, self.has_false_key) = (Some(epoch), has_false_key);
    }

    fn has_refreshed(&self, rules: &Rules) -> bool {
        self.has_refreshed && rules.has(Rule::OwnerRepeatsAnOvertakenRefresh)
    }

    fn hold(&mut self, leaf: Leaf) {
        self.leaves[leaf.owner] = Some(leaf);
        if leaf.is_cure {
            self.knows_cured = self.knows_cured.with(leaf.owner);
        }
    }
}

impl World {
    /// Everyone is in one epoch, and has everyone's first leaf.
    pub fn new(rules: &Rules, honest: usize, stage: Stage, left: Budget) -> World {
        let first = |owner| Leaf { owner, secret: HASH_STEP as u8, ..Leaf::default() };
        let (roster, serials) = (rules.standing(stage), [0; _]);
        let epoch = Epoch { height: 0, hash: 0, is_forged: false, heads: stage, roster, serials };
        let leaves = std::array::from_fn(|owner| (owner < honest).then(|| first(owner)));
        let mut world = World {
            nodes: vec![Node { head: Some(epoch), leaves, ..blank(stage) }; honest],
            epochs: vec![Made { epoch, is_exposed: false, is_promised: false }],
            leaves: (0..honest).map(first).collect(),
            stolen: [None; _],
            backup: None,
            is_removed: stage == Stage::Removed,
            left,
        };
        world.conclude(rules);
        world
    }

    pub fn own_leaf(&self, node: Person) -> Leaf {
        self.nodes[node].leaves[node].expect("a node always has a leaf")
    }

    pub fn made(&self, epoch: &Epoch) -> Option<&Made> {
        self.epochs.iter().find(|made| made.epoch == *epoch)
    }

    /// Takes a step, unless it is refused, or there is no such luck.
    pub fn take(&mut self, rules: &Rules, step: Step, luck: Luck) -> Option<()> {
        let is_certain =
            matches!(step, Step::Remove(_) | Step::Rob(_) | Step::Back(_) | Step::Restore);
        (luck == 0 || !is_certain).then_some(())?;
        match step {
            Step::Remove(node) => {
                (self.nodes[node].stage, self.is_removed) = (Stage::Removed, true)
            }
            Step::Refresh(node) => {
                spend(&mut self.left.refreshes)?;
                self.nodes[node].was_told_to_refresh |= self.stolen[node].is_some();
                let above = self.own_leaf(node).serial;
                self.replace_leaf(node, Successor::Drawn { above }, luck)?;
            }
            Step::Commit(node, parent) => self.commit(rules, node, parent, luck)?,
            Step::HearLeaf(node, leaf) => self.hear_leaf(rules, node, leaf, luck)?,
            Step::HearListing { node, listed, is_forged } => {
                self.left.forgeries = self.left.forgeries.checked_sub(is_forged.into())?;
                self.hear_listing(rules, node, listed, luck)?;
            }
            Step::Enter { node, epoch, has_false_key } => {
                self.enter(rules, node, epoch, has_false_key)?;
                self.keep_caught_up(rules, node, epoch.serials[node], luck)?;
            }
            Step::Rob(node) => self.rob(rules, node)?,
            Step::Wipe(node) => {
                spend(&mut self.left.wipes)?;
                // What never changes in a search is fetched again at once, which spares states.
                let mut disk = blank(self.epochs[0].epoch.heads);
                disk.leaves[rules.victims..]
                    .copy_from_slice(&self.nodes[node].leaves[rules.victims..]);
                self.lose_disk(node, disk);
                self.replace_leaf(node, Successor::FIRST, luck)?;
            }
            Step::Back(node) => {
                spend(&mut self.left.restores)?;
                self.backup = Some((node, self.nodes[node]));
            }
            Step::Restore => {
                let (node, backup) = self.backup.take()?;
                self.lose_disk(node, backup);
            }
        }
        self.conclude(rules);
        Some(())
    }

    fn commit(&mut self, rules: &Rules, by: Person, parent: Option<u8>, luck: Luck) -> Option<()> {
        spend(&mut self.left.epochs)?;
        let (node, height) = (&mut self.nodes[by], parent.map_or(0, |height| height + 1));
        let rivals = self.epochs.iter().filter(|made| made.epoch.height == height);
        let hash = draw(0, HASH_STEP, rivals.map(|made| made.epoch.hash.into()), luck)? as u8;
        let (heads, roster, serials) = (node.stage, rules.standing(node.stage), node.serials());
        let epoch = Epoch { height, hash, is_forged: false, heads, roster, serials };
        let is_exposed = !rules.has(Rule::KeyOwesNothingToItsParent)
            && self.epochs.iter().any(|made| Some(made.epoch) == node.head && made.is_exposed);
        node.enter(rules, epoch, false);
        self.epochs.push(Made { epoch, is_exposed, is_promised: false });
        Some(())
    }

    fn hear_leaf(&mut self, rules: &Rules, me: Person, leaf: Leaf, luck: Luck) -> Option<()> {
        let node = &mut self.nodes[me];
        node.leaves[leaf.owner].is_none_or(|held| rules.supersedes(&leaf, &held)).then_some(())?;
        if leaf.owner != me {
            return (luck == 0).then(|| node.hold(leaf));
        }
        rules.has(Rule::OwnerSignsAboveItsLostLeaf).then_some(())?;
        node.forgotten.take_if(|last| *last == leaf);
        let has_refreshed = node.has_refreshed(rules);
        let own = rules.leaf(&self.own_leaf(me));
        self.replace_leaf(me, own.above(has_refreshed, leaf.serial, leaf.revision), luck)
    }

    fn hear_listing(
        &mut self,
        rules: &Rules,
        me: Person,
        listed: Serial,
        luck: Luck,
    ) -> Option<()> {
        let (own, node) = (self.own_leaf(me), &self.nodes[me]);
        let (heads, roster, serials) = (node.stage, rules.standing(node.stage), [listed; _]);
        let epoch = Epoch { height: 0, hash: 0, is_forged: true, heads, roster, serials };
        (!rules.door_admits(&epoch, &own) && rules.has(Rule::OwnerAnswersAListing)).then_some(())?;
        let successor = match rules.has(Rule::AnswerKeepsItsSerial) {
            true => rules.leaf(&own).answering(listed),
            false => rules.leaf(&own).above(node.has_refreshed(rules), listed, 0),
        };
        self.replace_leaf(me, successor, luck)
    }

    /// The node is given the benefit of every doubt: that someone claims the epoch, and that
    /// someone who has the key, and whom the door lets, has the node's leaf.
    fn enter(&mut self, rules: &Rules, me: Person, epoch: Epoch, is_false: bool) -> Option<()> {
        let made = self.made(&epoch).copied();
        let has_key = match is_false {
            true => !rules.has(Rule::KeyMatchesCommitment),
            false => {
                made.is_none_or(|it| it.is_exposed) || rules.door_admits(&epoch, &self.own_leaf(me))
            }
        };
        let node = &mut self.nodes[me];
        let is_ready = has_key && epoch.roster.has(me) && epoch.heads <= node.stage;
        (is_ready && rules.is_sound(&epoch) && rules.beats(&epoch, node.head.as_ref()))
            .then(|| node.enter(rules, epoch, is_false))?;
        if made.is_none() {
            spend(&mut self.left.forgeries).and(spend(&mut self.left.epochs))?;
            self.epochs.push(Made { epoch, is_exposed: true, is_promised: false });
        }
        Some(())
    }

    fn keep_caught_up(
        &mut self,
        rules: &Rules,
        me: Person,
        listed: Serial,
        luck: Luck,
    ) -> Option<()> {
        let own = rules.leaf(&self.own_leaf(me));
        let successor = own.caught_up(self.nodes[me].has_refreshed(rules), listed);
        match successor.filter(|_| rules.has(Rule::OwnerKeepsCaughtUpOfItsHead)) {
            Some(successor) => self.replace_leaf(me, successor, luck),
            None => (luck == 0).then_some(()),
        }
    }

    /// The thief gets the leaf's secret, and every key that the node could have had by now.
    /// Nothing is promised of what was sealed under those.
    fn rob(&mut self, rules: &Rules, node: Person) -> Option<()> {
        spend(&mut self.left.thefts)?;
        let (leaf, head) = (self.own_leaf(node), self.nodes[node].head);
        self.stolen[node].replace(leaf).is_none().then_some(())?;
        for made in &mut self.epochs {
            if Some(made.epoch) == head || rules.door_admits(&made.epoch, &leaf) {
                (made.is_exposed, made.is_promised) = (true, false);
            }
        }
        Some(())
    }

    fn lose_disk(&mut self, node: Person, disk: Node) {
        let last = self.nodes[node].forgotten.unwrap_or(self.own_leaf(node));
        let forgotten = Some(last).filter(|&last| Some(last) != disk.leaves[node]);
        self.nodes[node] = Node { forgotten, ..disk };
    }

    fn replace_leaf(&mut self, owner: Person, successor: Successor, luck: Luck) -> Option<()> {
        let node = &mut self.nodes[owner];
        let was_cured = node.leaves[owner].is_some_and(|own| own.is_cure);
        let earlier = self.leaves.iter().filter(|leaf| leaf.owner == owner);
        let leaf = match successor {
            Successor::Drawn { above } => {
                let listed = self.epochs.iter().map(|made| made.epoch.serials[owner]);
                let had = earlier.flat_map(|leaf| leaf.answers.into_iter().chain([leaf.serial]));
                let serial = draw(above, SERIAL_STEP, had.chain(listed), luck)?;
                node.has_refreshed = true;
                let is_cure = self.stolen[owner].is_some() && node.forgotten.is_none();
                Leaf { owner, serial, secret: HASH_STEP as u8, is_cure, ..Leaf::default() }
            }
            Successor::Revised { serial, revision, answers } => {
                let alike = earlier.filter(|it| (it.serial, it.revision) == (serial, revision));
                let secret = draw(0, HASH_STEP, alike.map(|it| it.secret.into()), luck)? as u8;
                let is_cure = was_cured && node.forgotten.is_none();
                Leaf { owner, serial, revision, answers, secret, is_cure }
            }
        };
        node.hold(leaf);
        self.leaves.push(leaf);
        spend(&mut self.left.leaves)
    }

    /// Everyone seals a message if they can, and every key to every leaf that their door admits.
    /// The attacker sees all of it, and opens what it has the secret for.
    fn conclude(&mut self, rules: &Rules) {
        self.epochs.sort_unstable();
        self.leaves.sort_unstable();
        let robbed: People = self.stolen.iter().flatten().map(|leaf| leaf.owner).collect();
        for (me, node) in self.nodes.iter().enumerate() {
            let is_promised = node.stage == Stage::Removed && node.knows_cured == robbed;
            let sealed_under = is_promised.then(|| node.sealing_epoch(rules)).flatten();
            let stolen = self.stolen.iter().flatten().filter(|leaf| leaf.owner != me);
            let stolen = stolen.filter(|&&leaf| node.leaves[leaf.owner] == Some(leaf));
            let open = stolen.copied().chain([Leaf { owner: MALLORY, ..Leaf::default() }]);
            for made in self.epochs.iter_mut().filter(|made| made.epoch.roster.has(me)) {
                made.is_promised |= Some(made.epoch) == sealed_under;
                made.is_exposed = made.is_exposed
                    || open.clone().any(|leaf| rules.door_admits(&made.epoch, &leaf));
            }
        }
    }
}

/// An empty disk, once it has been given a ledger.
fn blank(stage: Stage) -> Node {
    Node {
        stage,
        head: None,
        has_false_key: false,
        leaves: [None; _],
        has_refreshed: false,
        awaited: People(0),
        knows_cured: People(0),
        forgotten: None,
        was_told_to_refresh: false,
    }
}

fn spend(left: &mut u8) -> Option<()> {
    left.checked_sub(1).map(|rest| *left = rest)
}

/// A random value above `floor`. It equals no other, and may fall between any two that are near.
fn draw(floor: u64, step: u64, others: impl Iterator<Item = u64>, luck: Luck) -> Option<u64> {
    let leads = others.map(|other| other.wrapping_sub(floor)).filter(|&lead| lead < 64 * step);
    let mut leads: Vec<_> = leads.chain([0]).collect();
    leads.sort_unstable();
    leads.dedup();
    let below = *leads.get(luck)?;
    let lead = leads.get(luck + 1).map_or(below + step, |above| below.midpoint(*above));
    assert!(lead > below, "there is no room between two values");
    Some(floor.wrapping_add(lead))
}
