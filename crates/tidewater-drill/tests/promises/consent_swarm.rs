//! Random stories of invitations, blocks, declines, leaves, deletions and changes of shift, in which node 0 loses its disk twice.
//!
//! Each story is also run with restarts in place of the losses. Both must come to the same groups, members, messages and blocks.
//! `CONSENT_SEEDS=100..400` runs others.

use std::collections::BTreeSet;

use fastrand::Rng;
use tidewater_core::{
    GroupId, PersonId,
    api::{Content, Standing},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{
    consent::{given, team},
    has, quick_link, secs,
};

const USER: NodeIndex = 0;
/// They take turns in the user's base, and keep the settings backup.
const SHIFTS: [[NodeIndex; 2]; 2] = [[1, 2], [3, 4]];
/// These invite the user, are blocked and removed, and go off. The first is in the base too.
const OTHERS: [NodeIndex; 3] = [5, 6, 7];
const NODES: NodeIndex = 8;
/// Each of these has shown a bug.
const KEPT_SEEDS: [u64; 15] =
    [33, 46, 53, 70, 83, 158, 375, 490, 544, 671, 734, 799, 831, 912, 1086];
/// Only the user and someone who is out for cause have this text, so it is never saved.
const IN_VAIN: &str = "in vain";

/// What happens in one group. A deed that makes no sense there is skipped.
#[derive(Clone, Copy, Debug)]
enum Deed {
    Invite,
    /// In a split, by someone who is removed for cause on the other side. The user declines it, or not.
    InviteInVain(bool),
    Accept,
    Reply,
    Hear,
    Leave,
    /// The user declines a request, or leaves a group and deletes it.
    Delete,
    RemoveAll,
    BeRemoved,
    Block,
    Unblock,
    SwitchOff,
    ChangeShift,
    BackUp,
}

const DEEDS: [Deed; 19] = {
    use Deed::*;
    [
        Invite,
        Invite,
        Invite,
        InviteInVain(false),
        InviteInVain(true),
        Accept,
        Reply,
        Hear,
        Hear,
        Leave,
        Delete,
        Delete,
        RemoveAll,
        BeRemoved,
        Block,
        Unblock,
        SwitchOff,
        ChangeShift,
        BackUp,
    ]
};

/// What a group is to the user, and to the others.
#[derive(Debug, PartialEq)]
struct Outcome {
    /// Whether it is a request, and whether the user is a member, unless it is not listed.
    listed: Option<(bool, bool)>,
    texts: BTreeSet<String>,
    /// Those who take the user for a member, and those who read what the user writes there now.
    seated_at: Vec<NodeIndex>,
    readers: Vec<NodeIndex>,
    /// Whether another member could bring it back.
    is_shared: bool,
}

struct Story {
    mesh: Script,
    rng: Rng,
    base: GroupId,
    shift: usize,
    /// Each with its first members.
    groups: Vec<(GroupId, Vec<NodeIndex>)>,
    count: u32,
    /// The groups to which someone has invited the user while they were blocked, and who.
    barred: Vec<(GroupId, PersonId)>,
}

impl Story {
    fn new(seed: u64) -> Story {
        let (mut mesh, mut rng) =
            (Script::start_with(seed, NODES, quick_link()), Rng::with_seed(seed));
        // In an organisation, nobody has to accept anything.
        let only_reads = rng.bool();
        only_reads.then(|| mesh.enrol(0..6, [1]));
        let base = team(&mut mesh, &[1, 2, OTHERS[0]]);
        mesh.add(1, base, USER);
        mesh.run_for(secs(5));
        (!only_reads).then(|| mesh.command(USER, |node, now| node.accept(now, base)));
        mesh.run_for(secs(10));
        let mut groups = Vec::new();
        for _ in 0..3 {
            let mut members = OTHERS.to_vec();
            rng.shuffle(&mut members);
            members.truncate(rng.usize(1..=3));
            groups.push((team(&mut mesh, &members), members));
        }
        mesh.inflict(USER, NodeFault::Backup);
        Story { mesh, rng, base, shift: 0, groups, count: 0, barred: Vec::new() }
    }

    fn blocked(&self) -> Vec<PersonId> {
        self.mesh.node(USER).unwrap().0.blocked()
    }

    fn is_member(&self, node: NodeIndex, group: GroupId) -> bool {
        self.mesh.standing(node, group) == Some(Standing::Member)
    }

    fn send(&mut self, by: NodeIndex, group: GroupId, text: String) {
        _ = self.mesh.call(by, |node, now| {
            node.send(now, group, Content { text, ..Content::default() }, None)
        });
    }

    fn remove(&mut self, by: NodeIndex, group: GroupId, whom: NodeIndex, is_for_cause: bool) {
        let person = self.mesh.person(whom);
        _ = self.mesh.call(by, |node, now| match is_for_cause {
            true => node.remove_for_cause(now, group, person),
            false => node.remove(now, group, person),
        });
    }

    fn invite(&mut self, by: NodeIndex, group: GroupId, text: &str) {
        let (cards, inviter) = ([self.mesh.card(USER)], self.mesh.person(by));
        if self.blocked().contains(&inviter) && !self.is_member(USER, group) {
            self.barred.push((group, inviter));
        }
        _ = self.mesh.call(by, |node, now| node.add(now, group, &cards));
        self.count += 1;
        self.send(by, group, format!("{text} {}", self.count));
    }

    fn delete(&mut self, group: GroupId) {
        _ = self.mesh.call(USER, |node, now| node.delete(now, group));
    }

    fn act(&mut self, deed: Deed) {
        let at = self.rng.usize(0..self.groups.len());
        let (group, members) = self.groups[at].clone();
        let turn = self.rng.usize(0..members.len());
        let (other, next) = (members[turn], members[(turn + 1) % members.len()]);
        let (person, coin) = (self.mesh.person(other), self.rng.bool());
        eprintln!("{deed:?} in group {at}, with {other} of {members:?}, {coin}");
        self.count += 1;
        match deed {
            Deed::Invite => self.invite(other, group, "welcome"),
            Deed::InviteInVain(declines) if other != next && self.is_member(next, group) => {
                let rest = (1..NODES).filter(|&it| it != other);
                self.mesh.partition([[USER, other].into(), NodeSet::from_iter(rest)]);
                self.invite(other, group, IN_VAIN);
                self.remove(next, group, other, true);
                self.mesh.run_for(secs(10));
                declines.then(|| self.delete(group));
                self.mesh.run_for(secs(10));
                self.mesh.heal();
                self.mesh.run_for(secs(60));
            }
            Deed::InviteInVain(_) => {}
            Deed::Accept => _ = self.mesh.call(USER, |node, now| node.accept(now, group)),
            Deed::Reply => self.send(USER, group, format!("reply {}", self.count)),
            Deed::Hear => self.send(other, group, format!("news {}", self.count)),
            Deed::Leave => self.remove(USER, group, USER, false),
            Deed::Delete => {
                if self.mesh.group(USER, group).is_some_and(|it| !it.is_request) {
                    self.remove(USER, group, USER, false);
                }
                self.delete(group);
            }
            Deed::RemoveAll => members.iter().for_each(|&it| self.remove(USER, group, it, coin)),
            Deed::BeRemoved => self.remove(other, group, USER, false),
            Deed::Block | Deed::Unblock => {
                let is_blocked = matches!(deed, Deed::Block);
                self.mesh.call(USER, |node, now| node.set_blocked(now, person, is_blocked));
            }
            Deed::SwitchOff => members.iter().for_each(|&it| self.switch(it, false)),
            Deed::ChangeShift => self.change_shift(),
            Deed::BackUp => self.mesh.inflict(USER, NodeFault::Backup),
        }
        self.mesh.run_for(secs(10));
    }

    fn switch(&mut self, node: NodeIndex, is_on: bool) {
        if self.mesh.node(node).is_some() != is_on {
            self.mesh.inflict(node, if is_on { NodeFault::Start } else { NodeFault::Kill });
        }
    }

    fn change_shift(&mut self) {
        let (old, new, base) = (SHIFTS[self.shift], SHIFTS[1 - self.shift], self.base);
        self.shift = 1 - self.shift;
        for node in new {
            self.switch(node, true);
            self.mesh.add(old[0], base, node);
        }
        self.mesh.run_for(secs(60));
        new.into_iter().for_each(|it| self.mesh.command(it, |node, now| node.accept(now, base)));
        old.into_iter().for_each(|it| self.remove(it, base, it, false));
        self.mesh.run_for(secs(60));
        old.into_iter().for_each(|it| self.switch(it, false));
    }

    /// Some deeds, the fault, and what comes of both.
    fn round(&mut self, fault: NodeFault) -> (Vec<PersonId>, Vec<Outcome>) {
        for at in 0..self.groups.len() {
            let (group, inviter) = (self.groups[at].0, self.groups[at].1[0]);
            self.rng.bool().then(|| self.invite(inviter, group, "welcome"));
        }
        self.mesh.run_for(secs(10));
        for _ in 0..self.rng.usize(4..16) {
            let deed = DEEDS[self.rng.usize(0..DEEDS.len())];
            self.act(deed);
        }
        self.mesh.run_for(secs(120));
        self.mesh.node(USER).and_then(|it| it.0.papers()).inspect(|_| self.mesh.keep_papers(USER));
        eprintln!("{fault:?}");
        self.mesh.restart(USER, fault);
        self.mesh.run_for(secs(self.rng.u64(0..3) * 20));
        OTHERS.into_iter().for_each(|it| self.switch(it, true));
        self.mesh.run_for(secs(700));
        let groups = Vec::from_iter(self.groups.iter().map(|it| it.0).chain([self.base]));
        let secret = format!("secret {}", self.count);
        for &group in &groups {
            // An old shift that is off may be waited for.
            if self.mesh.group(USER, group).is_some_and(|it| !it.is_request) {
                _ = self.mesh.call(USER, |node, now| node.pass_over_all(now, group));
                self.send(USER, group, secret.clone());
            }
        }
        self.mesh.run_for(secs(60));
        let outcomes = groups.into_iter().map(|it| self.outcome(it, &secret)).collect();
        (self.blocked(), outcomes)
    }

    fn outcome(&self, group: GroupId, secret: &str) -> Outcome {
        let (mesh, view) = (&self.mesh, self.mesh.group(USER, group));
        let running = || (1..NODES).filter(|&it| mesh.node(it).is_some());
        let seats =
            |&it: &NodeIndex| self.is_member(it, group) && mesh.roster(it, group).contains(USER);
        Outcome {
            listed: view.as_ref().map(|it| (it.is_request, it.standing == Standing::Member)),
            texts: given(mesh, USER, group).into_iter().filter(|_| view.is_some()).collect(),
            seated_at: running().filter(seats).collect(),
            readers: running().filter(|&it| has(mesh, it, group, secret)).collect(),
            is_shared: view
                .is_some_and(|it| it.standing == Standing::Member && it.members.len() > 1),
        }
    }
}

fn compare(found: &Outcome, expected: &Outcome, is_second_loss: bool, story: &str) {
    assert!(found.readers.iter().all(|it| expected.readers.contains(it)), "a leak at {story}");
    assert_eq!(found.seated_at, expected.seated_at, "a leave is made or undone at {story}");
    // A group's last member has nobody to wait for, so its leave may come back late. The user is then asked.
    if found.listed == Some((true, true)) && !found.is_shared {
        return assert!(expected.listed != Some((false, true)), "it is a request again at {story}");
    }
    assert!(found.texts.is_subset(&expected.texts), "a deletion is undone at {story}");
    let is_gone = found.listed.is_none() && !expected.is_shared;
    // A seat that has ended before all its members were heard was the user's only for that time.
    let is_asked = (found.listed, expected.listed) == (Some((true, false)), Some((false, false)))
        && is_second_loss;
    assert!(found.listed == expected.listed || is_gone || is_asked, "consent differs at {story}");
    let is_whole = expected.texts.difference(&found.texts).all(|it| it.starts_with(IN_VAIN));
    assert!(
        is_whole && found.readers == expected.readers || !expected.is_shared,
        "something is lost at {story}"
    );
}

/// A block that has come back declines no seat that a lost disk may have had. It hides that, or makes a request of it.
/// Nothing is compared once the user has lifted such a block, which lets the invitation be heard.
fn compare_barred(found: &Outcome, expected: &Outcome, is_second_loss: bool, story: &str) {
    let is_own = |it: &Outcome| it.listed == Some((false, true));
    if is_own(expected) {
        return compare(found, expected, is_second_loss, story);
    }
    assert!(!is_own(found) && found.readers.is_empty(), "a block is undone at {story}");
    let is_request = found.listed.is_some_and(|it| it.0);
    // After the first, they may have been given as a request's.
    assert!(
        is_request || is_second_loss || found.texts.is_subset(&expected.texts),
        "its texts are given at {story}"
    );
}

fn run(seed: u64) {
    let [mut spared, mut struck] = [seed; 2].map(Story::new);
    let mut faults = Rng::with_seed(!seed);
    for round in 0..2 {
        eprintln!("seed {seed}, round {round}");
        let (blocked, expected) = spared.round(NodeFault::Kill);
        let (recalled, found) =
            struck.round(if faults.bool() { NodeFault::Wipe } else { NodeFault::Restore });
        assert_eq!(recalled, blocked, "seed {seed}: the blocks differ");
        for (at, (found, expected)) in found.iter().zip(&expected).enumerate() {
            let story = format!("seed {seed}, group {at}: {found:?}, and not {expected:?}");
            let id = spared.groups.get(at).map(|it| it.0);
            let barred = Vec::from_iter(spared.barred.iter().filter(|it| Some(it.0) == id));
            if barred.is_empty() {
                compare(found, expected, round > 0, &story);
            } else if round == 0 || barred.iter().all(|it| blocked.contains(&it.1)) {
                compare_barred(found, expected, round > 0, &story);
            }
        }
        // A group that nobody else was in may have gone with the disk, and the stories then part.
        if found != expected {
            return;
        }
    }
}

#[test_case::test_matrix([0, 1, 2, 3])]
fn what_comes_back_after_a_lost_disk_is_what_was_there(part: usize) {
    let seeds = std::env::var("CONSENT_SEEDS").unwrap_or("0..32".into());
    let (first, end) = seeds.split_once("..").expect("a range");
    let seeds =
        (first.parse().unwrap()..end.parse().unwrap()).chain(KEPT_SEEDS).skip(part).step_by(4);
    let failed = Vec::from_iter(seeds.filter(|&it| std::panic::catch_unwind(|| run(it)).is_err()));
    assert_eq!(failed, [0u64; 0], "these seeds have failed");
}
