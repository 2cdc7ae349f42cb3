//! What is notable about a scenario, so that failures can be sorted by their likely cause.

use std::{collections::BTreeSet, fmt};

use crate::scenario::{Action, Scenario};

/// A scenario's traits. Its `Display` is one line.
#[derive(Clone, Debug, Default)]
pub struct Traits {
    /// Each one's name, and its figures if it has any.
    network: Vec<(&'static str, String)>,
    events: BTreeSet<&'static str>,
}

impl Traits {
    /// Reads them off a scenario.
    pub fn of(scenario: &Scenario) -> Traits {
        let events = scenario.events.iter().filter_map(|event| name(&event.action)).collect();
        let mut traits = Traits { network: Vec::new(), events };
        traits.add_size(scenario);
        traits.add_link(scenario);
        traits.add_channels(scenario);
        traits.add("slow processors", scenario.cpu_share);
        traits.add("slow disks", scenario.sync_ms.map(|ms| format!("{ms} ms")));
        traits
    }

    /// Their names, which many scenarios have in common.
    pub fn names(&self) -> impl Iterator<Item = &'static str> {
        self.network.iter().map(|(name, _)| *name).chain(self.events.iter().copied())
    }

    /// Whether traffic between places has to squeeze through something.
    pub fn has_pipes_or_uplinks(&self) -> bool {
        self.names().any(|name| matches!(name, "pipes" | "uplinks"))
    }

    fn add_size(&mut self, scenario: &Scenario) {
        let members = scenario.groups.iter().map(|groups| groups.size.min).max().unwrap_or(0);
        let class = match members {
            ..=24 => "small group",
            25..=60 => "medium group",
            61..=140 => "large group",
            _ => "huge group",
        };
        self.add(class, Some(format!("{members} of {}", scenario.nodes)));
        let others = scenario.groups.iter().skip(1).map(|groups| groups.count).sum();
        self.add("other groups", Some(others).filter(|others: &usize| *others > 0));
    }

    fn add_link(&mut self, scenario: &Scenario) {
        let later = scenario.events.iter().filter_map(|event| match event.action {
            Action::SetLink(keys) => Some(keys),
            _ => None,
        });
        let links: Vec<_> = later.chain([scenario.link]).collect();
        let loss = links.iter().filter_map(|link| link.loss).fold(0.0, f64::max);
        let delays = links.iter().map(|link| link.delay_ms);
        let delays = delays.chain(scenario.between.iter().map(|entry| entry.delay_ms));
        let delay_ms = delays.flatten().fold(0.0, f64::max);
        let loss_class = if loss > 0.15 { "heavy loss" } else { "some loss" };
        self.add(loss_class, (loss > 0.0).then(|| format!("{:.0}%", loss * 100.0)));
        self.add("long delay", (delay_ms >= 40.0).then(|| format!("{delay_ms} ms")));
        self.add("small mtu", scenario.link.mtu.filter(|mtu| *mtu < 1200));
        let mut cuts = scenario.between.iter().filter(|entry| entry.cut == Some(true));
        self.add("cuts", cuts.next().map(|cut| format!("{}|{}", cut.a, cut.b)));
    }

    fn add_channels(&mut self, scenario: &Scenario) {
        let mut channels = vec![("radio caps", scenario.link.node_kbit_s, scenario.link.queue_ms)];
        for entry in &scenario.between {
            let name = if entry.a == entry.b { "shared channel" } else { "pipes" };
            channels.push((name, entry.shared_kbit_s, entry.queue_ms));
        }
        for entry in &scenario.cells {
            for (name, keys) in [("air", entry.air), ("uplinks", entry.uplink)] {
                channels.extend(keys.map(|keys| (name, Some(keys.kbit_s), keys.queue_ms)));
            }
        }
        for (name, kbit_s, _) in &channels {
            self.add(name, kbit_s.map(|kbit_s| format!("{kbit_s} kbit/s")));
        }
        self.add("bridged", scenario.bridged.then_some(""));
        for queue_ms in channels.iter().filter_map(|(_, kbit_s, queue_ms)| kbit_s.and(*queue_ms)) {
            self.add("short queues", (queue_ms <= 50.0).then(|| format!("{queue_ms} ms")));
            self.add("long queues", (queue_ms >= 2000.0).then(|| format!("{queue_ms} ms")));
        }
    }

    /// A trait keeps the first figures that it is given.
    fn add(&mut self, name: &'static str, figures: Option<impl ToString>) {
        if self.network.iter().all(|(known, _)| *known != name) {
            self.network.extend(figures.map(|figures| (name, figures.to_string())));
        }
    }
}

/// None for what only prepares or ends another event.
fn name(action: &Action) -> Option<&'static str> {
    Some(match action {
        Action::Partition { one_way: true, .. } => "one-way partition",
        Action::Partition { .. } => "partition",
        Action::Hold { .. } => "hold",
        Action::SetLink(_) => "set_link",
        Action::Kill(_) | Action::PowerLoss(_) => "crash",
        Action::Pause(_) => "pause",
        Action::Restore(_) => "restore",
        Action::Wipe(_) => "wipe",
        Action::Destroy(_) => "destroy",
        Action::Move(_) => "move",
        Action::Roam { .. } => "roam",
        Action::Clock { .. } => "clock",
        Action::Updates { .. } => "updates",
        Action::Messages { count: 10.., .. } => "burst",
        Action::Messages { .. } => "messages",
        Action::Heal {} | Action::Resume(_) | Action::Start(_) | Action::Backup(_) => return None,
    })
}

impl fmt::Display for Traits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let said = |(name, figures): &(_, _)| format!("{name} {figures}").trim_end().to_owned();
        let network: Vec<String> = self.network.iter().map(said).collect();
        write!(f, "{}; {}", network.join(", "), Vec::from_iter(self.events.clone()).join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::Traits;

    #[test]
    fn a_channel_that_all_share_is_no_pipe() {
        let traits = |text: &str| Traits::of(&text.parse().unwrap());
        let channel = traits(include_str!("../../../../scenarios/channel.toml"));
        assert_eq!(
            channel.to_string(),
            "large group 120 of 150, other groups 36, some loss 5%, radio caps 2000 kbit/s, \
             shared channel 6000 kbit/s; partition, updates"
        );
        assert!(!channel.has_pipes_or_uplinks());
        assert!(traits(include_str!("../../../../scenarios/sites.toml")).has_pipes_or_uplinks());
        assert!(traits(include_str!("../../../../scenarios/camps.toml")).has_pipes_or_uplinks());
    }
}
