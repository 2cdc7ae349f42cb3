//! Which scenarios a protocol can be blamed for failing.
//!
//! The rules are arithmetic on the scenario and its plan, and know nothing of how Tidewater does.
//! They were fixed before the first seed was run. Don't tighten them to be rid of a failure.

use std::collections::BTreeSet;

use crate::{
    NodeIndex,
    link::HEADER_BYTES,
    plan::{Deed, Plan},
    scenario::{Between, ChannelKeys, Scenario},
    time::SECOND,
};

/// FORMAT.md's rule: key changes need under a third of the ten seconds.
const MOST_FOR_KEYS_S: f64 = 10.0 / 3.0;
/// What FORMAT.md takes a key change to be for one member.
const KEY_BYTES: usize = 500;
/// How many members' worth of one key change need cross an uplink: FORMAT.md's 6 KB.
const KEYS_OVER_AN_UPLINK: f64 = 12.0;
/// What FORMAT.md's floor adds to the text of a message.
const MESSAGE_BYTES: usize = 128;
/// What a server's core takes to read one signed datagram and write it down. It does not follow the
/// simulator's prices, so that a change to those leaves each seed its scenario.
const DATAGRAM_US: f64 = 309.0;
/// The share of any channel that the floor of the steady chat may take.
const MOST_FOR_CHAT: f64 = 0.2;
/// The floor of all bursts together, which is that of rush.toml. The drain is six times as long.
const MOST_FOR_BURSTS_S: f64 = 10.0;

/// Whether no channel or processor is asked for more than the rules allow.
pub fn is_fair(scenario: &Scenario) -> bool {
    let plan = Plan::draw(scenario);
    bottlenecks(scenario, &plan).iter().all(|bottleneck| {
        bottleneck.keys_s(&plan) < MOST_FOR_KEYS_S
            && bottleneck.chat_s(&plan) <= MOST_FOR_CHAT * scenario.duration_s
            && bottleneck.bursts_s(&plan) <= MOST_FOR_BURSTS_S
    })
}

/// Something that handles one datagram at a time.
struct Bottleneck {
    speed: ChannelKeys,
    /// For each group.
    copies: Vec<Copies>,
}

/// How many datagrams a bottleneck must handle, at the least.
struct Copies {
    of_a_message: f64,
    /// For the key change that each group needs after a heal.
    of_a_heal: f64,
    /// For the key change of each update.
    of_an_update: f64,
}

impl Copies {
    /// Air, and a pipe that all share, carry everything once for each datagram.
    fn each(datagrams: usize) -> Copies {
        let all = datagrams as f64;
        Copies { of_a_message: all, of_a_heal: all, of_an_update: all }
    }

    /// We take it that every message has a reader on the other side.
    fn across(members: usize) -> Copies {
        let keys = KEYS_OVER_AN_UPLINK.min(members as f64);
        Copies { of_a_message: 1.0, of_a_heal: keys, of_an_update: keys }
    }

    /// In a heal, one node may have to make or take in the keys of all members.
    fn at_a_node(members: usize, fan_out: f64) -> Copies {
        let passed_on = fan_out.min(members as f64);
        Copies { of_a_message: passed_on, of_a_heal: members as f64, of_an_update: passed_on }
    }
}

impl Bottleneck {
    /// A heal in every group, and all updates of the busiest ten seconds.
    fn keys_s(&self, plan: &Plan) -> f64 {
        let updates = plan.steps.iter().filter_map(|step| match &step.deed {
            Deed::Update { starter, .. } => Some((step.at, starter.group as usize)),
            _ => None,
        });
        let updates: Vec<_> = updates.collect();
        let from = |first: usize| -> f64 {
            let ends = updates[first].0 + 10 * SECOND;
            let within = updates[first..].iter().take_while(|(at, _)| *at < ends);
            within.map(|(_, group)| self.copies[*group].of_an_update).sum()
        };
        let busiest = (0..updates.len()).map(from).fold(0.0, f64::max);
        let heals: f64 = self.copies.iter().map(|copies| copies.of_a_heal).sum();
        (heals + busiest) * self.seconds(KEY_BYTES)
    }

    /// Each message is charged as if it went to the dearest group.
    fn chat_s(&self, plan: &Plan) -> f64 {
        let copies = self.copies.iter().map(|copies| copies.of_a_message).fold(0.0, f64::max);
        let seconds = plan.steps.iter().map(|step| match step.deed {
            Deed::Chat { bytes, .. } => copies * self.seconds(bytes + MESSAGE_BYTES),
            _ => 0.0,
        });
        seconds.sum()
    }

    fn bursts_s(&self, plan: &Plan) -> f64 {
        let seconds = plan.steps.iter().map(|step| match &step.deed {
            Deed::Message { starter, bytes } => {
                let copies = self.copies[starter.group as usize].of_a_message;
                copies * self.seconds(bytes + MESSAGE_BYTES)
            }
            _ => 0.0,
        });
        seconds.sum()
    }

    fn seconds(&self, payload: usize) -> f64 {
        let bits = (payload as u64 + HEADER_BYTES) as f64 * 8.0;
        self.speed.packet_us / 1e6 + bits / (self.speed.kbit_s * 1e3)
    }
}

fn bottlenecks(scenario: &Scenario, plan: &Plan) -> Vec<Bottleneck> {
    let mut all = Vec::new();
    let mut add = |speed: Option<ChannelKeys>, copies: &dyn Fn(&[NodeIndex]) -> Copies| {
        let copies = plan.groups.iter().map(|group| copies(&group.members)).collect();
        all.extend(speed.map(|speed| Bottleneck { speed, copies }));
    };
    let cap = |kbit_s: Option<f64>| kbit_s.map(|kbit_s| ChannelKeys::cap(kbit_s, None));
    let processor = scenario.cpu_share.map(|share| ChannelKeys {
        packet_us: DATAGRAM_US / share,
        ..ChannelKeys::cap(f64::INFINITY, None)
    });
    let fan_out = fan_out(scenario);
    for speed in [cap(scenario.link.node_kbit_s), processor] {
        add(speed, &|members| Copies::at_a_node(members.len(), fan_out));
    }
    for pipe in &scenario.between {
        add(cap(pipe.shared_kbit_s), &|members| match pipe.a == pipe.b {
            true => Copies::each(members.len() - 1),
            false => Copies::across(members.len()),
        });
    }
    let ever_in: BTreeSet<_> = scenario.leases().into_iter().collect();
    for (index, cell) in scenario.tree().cells.iter().enumerate() {
        let is_here = |node: &&NodeIndex| ever_in.contains(&(**node, index));
        add(cell.air, &|members| Copies::each(members.iter().filter(is_here).count()));
        add(cell.uplink, &|members| Copies::across(members.len()));
    }
    all
}

/// How many copies the busiest node passes on, if each node gets its own from any of those whom
/// it hears. That is 1 where all hear all, and everyone else for the hub of a star.
fn fan_out(scenario: &Scenario) -> f64 {
    let hear = |a, b| {
        let covers = |entry: &&Between| {
            (entry.a.contains(a) && entry.b.contains(b))
                || (entry.a.contains(b) && entry.b.contains(a))
        };
        let cut = scenario.between.iter().rev().filter(covers).find_map(|entry| entry.cut);
        a != b && cut != Some(true)
    };
    let neighbours = |node| (0..scenario.nodes).filter(move |other| hear(node, *other));
    let degrees: Vec<usize> = (0..scenario.nodes).map(|node| neighbours(node).count()).collect();
    let passes_on = |node| neighbours(node).map(|other| 1.0 / degrees[other as usize] as f64).sum();
    (0..scenario.nodes).map(passes_on).fold(1.0, f64::max)
}

#[cfg(test)]
mod tests {
    /// A group of 101, for 100 s.
    fn is_fair(keys: &[&str]) -> bool {
        let group = "nodes = 101\nduration_s = 100\ngroups = [{ name = 'all', size = 101 }]";
        super::is_fair(&format!("{group}\n{}", keys.join("\n")).parse().unwrap())
    }

    /// On it, a datagram of 1,000 bytes for each member takes 0.8 s.
    const CHANNEL: &str = "between = [{ a = '0..101', b = '0..101', shared_kbit_s = 1000 }]";

    fn burst(of: &str, count: usize, keys: &str) -> String {
        format!("event = [{{ at_s = 1, do = '{of}', group = 'all', count = {count}, {keys} }}]")
    }

    #[test]
    fn the_key_changes_of_any_ten_seconds_may_take_a_third_of_them() {
        // Each takes 0.42 s, and the heal is one more.
        assert!(is_fair(&[CHANNEL, &burst("updates", 6, "over_s = 0")]));
        assert!(!is_fair(&[CHANNEL, &burst("updates", 7, "over_s = 9")]));
        assert!(is_fair(&[CHANNEL, &burst("updates", 12, "over_s = 24")]));
    }

    #[test]
    fn six_kilobytes_of_a_key_change_cross_a_pipe() {
        let pipe = "between = [{ a = '0..50', b = '50..101', shared_kbit_s = 100 }]";
        assert!(is_fair(&[pipe, &burst("updates", 5, "over_s = 0")]));
        assert!(!is_fair(&[pipe, &burst("updates", 6, "over_s = 0")]));
    }

    #[test]
    fn the_chat_may_take_a_fifth_of_the_air_with_what_each_datagram_costs_there() {
        let cell =
            "cells = [{ name = 'ap', nodes = '0..101', air = { kbit_s = 1e9, packet_us = 1000 } }]";
        let load = |per_min| format!("load = {{ messages_per_node_per_min = {per_min} }}");
        assert!(is_fair(&[cell, &load(0.9)]) && !is_fair(&[cell, &load(1.5)]));
    }

    #[test]
    fn bursts_may_fill_a_channel_for_ten_seconds() {
        assert!(is_fair(&[CHANNEL, &burst("messages", 12, "bytes = 844")]));
        assert!(!is_fair(&[CHANNEL, &burst("messages", 13, "bytes = 844")]));
    }

    #[test]
    fn the_hub_of_a_star_must_have_the_radio_or_processor_to_serve_everyone() {
        let star = "between = [{ a = '1..101', b = '1..101', cut = true }]";
        let messages = burst("messages", 100, "bytes = 844");
        for device in ["link = { node_kbit_s = 1000 }", "cpu_share = 0.05"] {
            assert!(is_fair(&[device, &messages]) && !is_fair(&[device, star, &messages]));
        }
    }
}
