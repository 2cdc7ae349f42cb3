//! Refuses values that parse but make no sense, naming the key.

use tidewater_core::api::MAX_MEMBERS;

use super::{
    Action, Between, Cells, ChannelKeys, Groups, LinkKeys, Load, MOST_IN_A_CELL, Mix, NodeSet,
    Scenario, Span,
};
use crate::MAX_NODES;

/// The loopback network has a /24 for each.
const MOST_CELLS: usize = 1 << 15;

type Checked = Result<(), String>;

pub(super) fn scenario(scenario: &Scenario) -> Checked {
    let within = |table: &'static str, position: usize| {
        move |problem| format!("in [[{table}]] number {}: {problem}", position + 1)
    };
    require((1..=MAX_NODES).contains(&scenario.nodes), "nodes", &format!("1 to {MAX_NODES}"))?;
    not_negative("duration_s", scenario.duration_s)?;
    not_negative("drain_s", scenario.drain_s)?;
    not_negative("min_drain_s", scenario.min_drain_s)?;
    not_negative("hesitation_s", scenario.hesitation_s)?;
    not_negative("sync_ms", scenario.sync_ms.unwrap_or(0.0))?;
    require(scenario.cpu_share.is_none_or(|share| share > 0.0), "cpu_share", "more than 0")?;
    link(&scenario.link)?;
    load(&scenario.load)?;
    if let Some(sleepers) = &scenario.sleepers {
        exist(scenario, "sleepers.nodes", [&sleepers.nodes])?;
        for (key, time_s) in [("awake_s", sleepers.awake_s), ("asleep_s", sleepers.asleep_s)] {
            require(time_s.is_finite() && time_s >= 1.0, key, "at least 1")?;
        }
    }
    for (position, entry) in scenario.between.iter().enumerate() {
        between(scenario, entry).map_err(within("between", position))?;
    }
    for (position, entry) in scenario.cells.iter().enumerate() {
        cells(scenario, &scenario.cells[..position], entry).map_err(within("cells", position))?;
    }
    for (position, entry) in scenario.groups.iter().enumerate() {
        groups(scenario, entry).map_err(within("groups", position))?;
    }
    for (position, event) in scenario.events.iter().enumerate() {
        not_negative("at_s", event.at_s)
            .and_then(|()| action(scenario, &event.action))
            .map_err(within("event", position))?;
    }
    if scenario.cells.is_empty() { Ok(()) } else { places(scenario) }
}

fn cells(scenario: &Scenario, earlier: &[Cells], entry: &Cells) -> Checked {
    let is_earlier = |name: &String| earlier.iter().any(|other| other.name == *name);
    require(!is_earlier(&entry.name), "name", "unlike that of any other [[cells]]")?;
    require((1..=MOST_CELLS).contains(&entry.count), "count", &format!("1 to {MOST_CELLS}"))?;
    exist(scenario, "nodes", [&entry.nodes])?;
    let fit = entry.nodes.len() <= entry.count * MOST_IN_A_CELL;
    require(fit, "nodes", &format!("at most {MOST_IN_A_CELL} for each cell"))?;
    if earlier.is_empty() {
        require(
            entry.parent.is_none(),
            "parent",
            "left out of the first entry, which is the root",
        )?;
        require(entry.count == 1, "count", "1 for the root")?;
        require(entry.uplink.is_none(), "uplink", "left out of the root")?;
    } else {
        require(entry.parent.iter().any(is_earlier), "parent", "the name of an earlier entry")?;
    }
    entry.air.iter().chain(&entry.uplink).try_for_each(channel)
}

fn channel(keys: &ChannelKeys) -> Checked {
    require(keys.kbit_s > 0.0, "kbit_s", "more than 0")?;
    not_negative("packet_us", keys.packet_us)?;
    not_negative("delay_ms", keys.delay_ms)?;
    not_negative("queue_ms", keys.queue_ms.unwrap_or(0.0))
}

/// Every node has a cell, and every cell an address for all who come to it.
fn places(scenario: &Scenario) -> Checked {
    let dealt = || scenario.cells.iter().flat_map(|entry| entry.nodes.iter());
    let once = dealt().count() == scenario.nodes as usize;
    let all = dealt().collect::<NodeSet>() == scenario.all_nodes();
    require(once && all, "cells", "such that each node is in exactly one")?;
    let mut leased = vec![0; scenario.tree().cells.len()];
    require(leased.len() <= MOST_CELLS, "cells", &format!("at most {MOST_CELLS} in all"))?;
    scenario.leases().into_iter().for_each(|(_, cell)| leased[cell] += 1);
    let enough = scenario.bridged || leased.iter().all(|count| *count <= MOST_IN_A_CELL);
    let what = format!(
        "such that none gives out over {MOST_IN_A_CELL} addresses, moves and roams included"
    );
    require(enough, "cells", &what)
}

fn link(keys: &LinkKeys) -> Checked {
    not_negative("delay_ms", keys.delay_ms.unwrap_or(0.0))?;
    not_negative("jitter_ms", keys.jitter_ms.unwrap_or(0.0))?;
    not_negative("queue_ms", keys.queue_ms.unwrap_or(0.0))?;
    for (key, share) in
        [("loss", keys.loss), ("duplicate", keys.duplicate), ("corrupt", keys.corrupt)]
    {
        require(share.is_none_or(|share| (0.0..=1.0).contains(&share)), key, "from 0 to 1")?;
    }
    require(keys.loss_burst.is_none_or(|burst| burst >= 1.0), "loss_burst", "at least 1")?;
    require(keys.node_kbit_s.is_none_or(|cap| cap > 0.0), "node_kbit_s", "more than 0")
}

fn between(scenario: &Scenario, entry: &Between) -> Checked {
    exist(scenario, "a", [&entry.a])?;
    exist(scenario, "b", [&entry.b])?;
    require(entry.shared_kbit_s.is_none_or(|cap| cap > 0.0), "shared_kbit_s", "more than 0")?;
    not_negative("queue_ms", entry.queue_ms.unwrap_or(0.0))?;
    link(&entry.keys())
}

fn groups(scenario: &Scenario, entry: &Groups) -> Checked {
    exist(scenario, "from", &entry.from)?;
    span("size", entry.size)?;
    let fits = entry.size.min >= 1 && entry.size.max <= MAX_MEMBERS;
    require(fits, "size", &format!("1 to {MAX_MEMBERS}"))?;
    let pool = entry.from.as_ref().map_or(scenario.nodes as usize, NodeSet::len);
    require(entry.size.min <= pool, "size", &format!("at most the {pool} nodes to draw from"))?;
    require((0.0..=1.0).contains(&entry.local), "local", "from 0 to 1")?;
    require(entry.size_skew.is_finite(), "size_skew", "a number")
}

fn load(load: &Load) -> Checked {
    not_negative("messages_per_node_per_min", load.messages_per_node_per_min)?;
    not_negative("sender_skew", load.sender_skew)?;
    not_negative("group_skew", load.group_skew)?;
    not_negative("updates_per_group_per_hour", load.updates_per_group_per_hour)?;
    span("message_bytes", load.message_bytes)?;
    mix("update_mix", &load.update_mix)
}

fn action(scenario: &Scenario, action: &Action) -> Checked {
    let batch = |group: &str, over_s: f64, by: &Option<NodeSet>| {
        let known = scenario.groups.iter().any(|groups| groups.name == group);
        require(known, "group", &format!("the name of some [[groups]], which \"{group}\" is not"))?;
        not_negative("over_s", over_s)?;
        exist(scenario, "by", by)
    };
    match action {
        Action::Partition { sides, .. } => {
            exist(scenario, "sides", sides)?;
            let union: NodeSet = sides.iter().flat_map(NodeSet::iter).collect();
            let apart = union.len() == sides.iter().map(NodeSet::len).sum::<usize>();
            require(apart, "sides", "sets with no node in common")
        }
        Action::Hold { nodes, for_s } => {
            not_negative("for_s", *for_s).and(exist(scenario, "nodes", [nodes]))
        }
        Action::SetLink(keys) => link(keys),
        Action::Roam { nodes, to } => {
            let tree = scenario.tree();
            let entry = tree.find(to).map(|cell| &scenario.cells[tree.cells[cell].entry]);
            let takes_nodes = entry.is_some_and(|it| it.air.is_some() || !it.nodes.is_empty());
            require(takes_nodes, "to", "a cell that is no router, such as \"ap/7\"")?;
            exist(scenario, "nodes", [nodes])
        }
        Action::Clock { nodes, offset_s } => {
            require(offset_s.is_finite(), "offset_s", "a number")?;
            exist(scenario, "nodes", [nodes])
        }
        Action::Updates { group, over_s, by, mix: weights, target, .. } => {
            batch(group, *over_s, by)?;
            exist(scenario, "target", target)?;
            weights.iter().try_for_each(|weights| mix("mix", weights))
        }
        Action::Messages { group, over_s, by, bytes, .. } => {
            batch(group, *over_s, by)?;
            bytes.iter().try_for_each(|bytes| span("bytes", *bytes))
        }
        other => exist(scenario, "nodes", other.node_fault().map(|(_, nodes)| nodes)),
    }
}

fn mix(key: &str, mix: &Mix) -> Checked {
    let weights = [mix.join, mix.remove, mix.refresh];
    weights.iter().try_for_each(|weight| not_negative(key, *weight))?;
    require(weights.iter().any(|weight| *weight > 0.0), key, "given at least one weight above 0")
}

fn span(key: &str, span: Span) -> Checked {
    require(span.min <= span.max, key, "[min, max], in that order")
}

fn exist<'a>(
    scenario: &Scenario,
    key: &str,
    sets: impl IntoIterator<Item = &'a NodeSet>,
) -> Checked {
    let known = sets.into_iter().filter_map(NodeSet::last).all(|last| last < scenario.nodes);
    require(known, key, &format!("within the nodes 0..{}", scenario.nodes))
}

fn not_negative(key: &str, value: f64) -> Checked {
    require(value.is_finite() && value >= 0.0, key, "0 or more")
}

fn require(holds: bool, key: &str, what: &str) -> Checked {
    if holds { Ok(()) } else { Err(format!("`{key}` must be {what}")) }
}
