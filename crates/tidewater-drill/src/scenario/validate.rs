//! Refuses values that parse but make no sense, naming the key.

use tidewater_core::api::MAX_MEMBERS;

use super::{Action, Between, Groups, LinkKeys, Load, Mix, NodeSet, Scenario, Span};
use crate::MAX_NODES;

type Checked = Result<(), String>;

pub(super) fn scenario(scenario: &Scenario) -> Checked {
    let within = |table: &'static str, position: usize| {
        move |problem| format!("in [[{table}]] number {}: {problem}", position + 1)
    };
    require((1..=MAX_NODES).contains(&scenario.nodes), "nodes", &format!("1 to {MAX_NODES}"))?;
    not_negative("duration_s", scenario.duration_s)?;
    not_negative("drain_s", scenario.drain_s)?;
    not_negative("min_drain_s", scenario.min_drain_s)?;
    link(&scenario.link)?;
    load(&scenario.load)?;
    for (position, entry) in scenario.between.iter().enumerate() {
        between(scenario, entry).map_err(within("between", position))?;
    }
    for (position, entry) in scenario.groups.iter().enumerate() {
        groups(scenario, entry).map_err(within("groups", position))?;
    }
    for (position, event) in scenario.events.iter().enumerate() {
        not_negative("at_s", event.at_s)
            .and_then(|()| action(scenario, &event.action))
            .map_err(within("event", position))?;
    }
    Ok(())
}

fn link(keys: &LinkKeys) -> Checked {
    not_negative("delay_ms", keys.delay_ms.unwrap_or(0.0))?;
    not_negative("jitter_ms", keys.jitter_ms.unwrap_or(0.0))?;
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
    link(&entry.keys())
}

fn groups(scenario: &Scenario, entry: &Groups) -> Checked {
    exist(scenario, "from", &entry.from)?;
    span("size", entry.size)?;
    let fits = entry.size.min >= 1 && entry.size.max <= MAX_MEMBERS;
    require(fits, "size", &format!("1 to {MAX_MEMBERS}"))?;
    let pool = entry.from.as_ref().map_or(scenario.nodes as usize, NodeSet::len);
    require(entry.size.min <= pool, "size", &format!("at most the {pool} nodes to draw from"))?;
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
