//! Thefts drawn at random, while everyone talks, power fails and the mesh splits.
//!
//! `THEFTS=500` runs that many seeds, and `FIRST_THEFT` says from which.

use std::time::Duration;

use fastrand::Rng;
use tidewater_core::{
    GroupId, MessageId,
    api::{Content, DeliveryState, Group},
    forensics,
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{reference_link, secs};

/// Nodes below this are the group, and the last of them is an officer.
const MEMBERS: NodeIndex = 10;
const OFFICER: NodeIndex = MEMBERS - 1;
const PUPPETS: [NodeIndex; 2] = [10, 11];
const SPARE: NodeIndex = 12;
const NODES: NodeIndex = 13;

struct Sent {
    by: NodeIndex,
    id: MessageId,
    text: String,
    /// Whether its sender had the revocation when it was written.
    is_secret: bool,
}

struct Theft {
    mesh: Script,
    rng: Rng,
    group: GroupId,
    thief: NodeIndex,
    sent: Vec<Sent>,
}

impl Theft {
    fn honest(&self) -> Vec<NodeIndex> {
        (0..MEMBERS).filter(|&it| it != self.thief).collect()
    }

    /// Five messages a second, and if `is_rough` a fault every two or so.
    fn talk(&mut self, seconds: u32, is_rough: bool) {
        for _ in 0..5 * seconds {
            let (by, group) = (self.rng.choice(self.honest()).unwrap(), self.group);
            let text = format!("{by}: {}", self.mesh.now());
            let content = Content { text: text.clone(), ..Content::default() };
            let sent = self.mesh.call(by, |node, now| {
                let is_secret = !node.organisation()?.lost.is_empty();
                Some((node.send(now, group, content, None).ok()?, is_secret))
            });
            self.mesh.run_for(Duration::from_millis(200));
            self.sent.extend(sent.flatten().map(|(id, is_secret)| Sent {
                by,
                id,
                text,
                is_secret,
            }));
            match self.rng.u32(..30) {
                0 if is_rough => {
                    let (left, right): (Vec<_>, Vec<_>) = (0..NODES).partition(|_| self.rng.bool());
                    self.mesh.partition([left, right].map(NodeSet::from_iter));
                }
                1 => self.mesh.heal(),
                2 if is_rough => {
                    self.mesh.restart(by, NodeFault::PowerLoss);
                    self.mesh.run_for(Duration::from_millis(50));
                }
                _ => {}
            }
        }
    }

    /// The thief or a puppet invites a puppet or removes a member, if its own node lets it. With
    /// `usurps` it then tries to make the two of them the admins.
    fn strike(&mut self, usurps: bool) {
        let by = self.rng.choice([self.thief, self.thief, PUPPETS[0]]).unwrap();
        let (card, group) = (self.mesh.card(self.rng.choice(PUPPETS).unwrap()), self.group);
        let victims = self.honest().into_iter().filter(|_| self.rng.u8(..3) == 0);
        let victims: Vec<_> = victims.map(|it| self.mesh.person(it)).collect();
        let invites = self.rng.bool();
        self.mesh.call(by, |node, now| match invites {
            true => _ = node.add(now, group, &[card]),
            false => victims.into_iter().for_each(|it| _ = node.remove(now, group, it)),
        });
        if usurps {
            let admins = [self.thief, PUPPETS[0]].map(|it| self.mesh.person(it));
            self.mesh.call(by, |node, now| _ = node.choose_admins(now, group, &admins));
        }
    }

    /// One person at a time taps, a member if any is asked to, until nobody is.
    fn bring_back(&mut self) {
        let group = self.group;
        for _ in 0..5 {
            let views =
                self.honest().into_iter().map(|it| (it, self.mesh.group(it, group).unwrap()));
            let asked = views.filter(|(_, view)| view.may_bring_back);
            let is_out = |(by, view): &(_, Group)| view.wronged.contains(&self.mesh.person(*by));
            let Some((by, view)) = asked.min_by_key(is_out) else { return };
            self.mesh.command(by, |node, now| node.bring_back(now, group, &view.wronged));
            self.talk(20, false);
        }
    }
}

/// If it `is_harder`, ledgers are summarised all the time, and the thief chooses admins.
fn run(seed: u64, is_harder: bool) {
    let mut mesh = match is_harder {
        true => Script::start_summarising(NODES, 2 + seed as usize % 5),
        false => Script::start_with(seed, NODES, reference_link()),
    };
    mesh.enrol(0..MEMBERS, [OFFICER]);
    let (group, mut rng) = (mesh.create_group(0..MEMBERS), Rng::with_seed(seed));
    let thief = if rng.bool() { 0 } else { rng.u32(1..OFFICER) };
    let mut theft = Theft { mesh, rng, group, thief, sent: Vec::new() };
    theft.talk(10, false);
    let (lost_at, owed) = (theft.mesh.now(), theft.sent.len());
    for turn in 0..8 {
        theft.strike(is_harder);
        theft.talk(3, true);
        if turn == seed % 8 {
            theft.mesh.revoke(OFFICER, thief, (theft.mesh.now() - lost_at) as u32 / 1_000_000 + 3);
            // An officer is told that it is done only once that is on its disk.
            theft.mesh.run_for(secs(1));
        }
    }
    theft.mesh.heal();
    theft.talk(40, false);
    theft.bring_back();
    let honest = theft.honest();
    theft.mesh.converge(group, NodeSet::from_iter(honest.iter().copied()));

    let Theft { mesh, sent, .. } = &mut theft;
    let (card, old) = (mesh.card(SPARE), Some(mesh.person(thief)));
    let enrolment = mesh.command(OFFICER, |node, now| node.certify(now, &card, ("Ana", ""), old));
    mesh.enrol_with(SPARE, &enrolment);
    mesh.run_for(secs(10));
    let (by, new) = (honest[0], mesh.person(SPARE));
    mesh.command(by, |node, now| node.confirm_replacement(now, group, new));
    mesh.run_for(secs(30));
    mesh.converge(group, NodeSet::from_iter(honest.iter().copied().chain([SPARE])));

    let enemies = [thief, PUPPETS[0], PUPPETS[1]].map(|it| mesh.person(it));
    let inboxes = Vec::from_iter((0..NODES).map(|it| mesh.inbox(it, group)));
    for (number, Sent { by, id, text, is_secret }) in sent.iter().enumerate() {
        let delivery = mesh.delivery(*by, group, *id);
        assert!(!matches!(delivery.state, DeliveryState::Waiting(_)), "{text}: {delivery:?}");
        let Some(epoch) = delivery.epoch else { continue };
        let roster = &forensics::rosters(mesh.disk(*by), group)[&epoch.into()];
        assert!(!is_secret || !enemies.iter().any(|&it| roster.lists(it)), "{text} was leaked");
        let is_reader = |it: &&NodeIndex| *it != by && roster.lists(mesh.person(**it));
        let successor_key = roster.lists(enemies[0]).then_some(&SPARE);
        assert!(number >= owed || successor_key.is_some());
        for &reader in honest.iter().filter(is_reader).chain(successor_key) {
            assert!(inboxes[reader as usize].contains(text), "{reader} lacks {text}");
        }
    }
}

#[test]
fn after_any_theft_the_members_are_back_the_enemies_read_nothing_and_the_replacement_has_it_all() {
    run_all(false);
}

#[test]
fn any_theft_is_undone_across_summaries_and_with_a_thief_who_chooses_admins() {
    run_all(true);
}

#[test]
fn nobody_is_asked_about_a_puppets_fallen_removal() {
    run(35, true);
}

fn run_all(is_harder: bool) {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let first = number("FIRST_THEFT", 0);
    let failed = (first..first + number("THEFTS", 8))
        .filter(|&seed| std::panic::catch_unwind(|| run(seed, is_harder)).is_err());
    assert_eq!(Vec::from_iter(failed), [0u64; 0]);
}
