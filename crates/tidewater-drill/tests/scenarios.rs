//! Reading scenario files, and drawing plans from them.

use std::{collections::BTreeMap, fs, path::Path};

use tidewater_drill::{
    plan::{Deed, Plan},
    scenario::Scenario,
};

fn parse(rest: &str) -> Result<Scenario, String> {
    let text = format!("nodes = 100\nduration_s = 600\n{rest}");
    text.parse::<Scenario>().map_err(|error| error.to_string())
}

#[test]
fn every_shipped_scenario_is_usable() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let files: Vec<_> =
        paths.filter(|path| path.extension().is_some_and(|e| e == "toml")).collect();
    assert!(files.len() >= 11);
    for file in files {
        assert!(!Plan::draw(&Scenario::read(&file).unwrap()).groups.is_empty());
    }
}

#[test]
fn an_unknown_key_is_named_wherever_it_is() {
    for place in [
        "",
        "[link]",
        "[[between]]\na = '0'\nb = '1'",
        "[[cells]]\nname = 'a'",
        "[[cells]]\nname = 'a'\n[cells.air]\nkbit_s = 1",
        "[[groups]]\nname = 'a'\nsize = 3",
        "[load]",
        "[load.update_mix]",
        "[[event]]\nat_s = 1\ndo = 'heal'",
        "[[event]]\nat_s = 1\ndo = 'kill'\nnodes = '1'",
        "[[event]]\nat_s = 1\ndo = 'set_link'",
        "[[event]]\nat_s = 1\ndo = 'hold'\nnodes = '1'\nfor_s = 1",
    ] {
        assert!(
            parse(&format!("{place}\nwibble = 1")).unwrap_err().contains("unknown field `wibble`"),
            "{place}"
        );
    }
}

#[test]
fn a_value_that_makes_no_sense_is_refused_by_its_key() {
    for (text, key) in [
        ("[link]\nloss = 1.5", "`loss`"),
        ("[[groups]]\nname = 'a'\nsize = 101", "`size`"),
        ("[[event]]\nat_s = 1\ndo = 'kill'\nnodes = '100'", "`nodes`"),
        ("cpu_share = 0", "`cpu_share`"),
        ("[[cells]]\nname = 'a'\nnodes = '0..99'", "`cells`"),
        ("[[event]]\nat_s = 1\ndo = 'roam'\nnodes = '1'\nto = 'ap/0'", "`to`"),
        ("[[event]]\nat_s = 1\ndo = 'explode'", "`explode`"),
        ("[[event]]\nat_s = 1\ndo = 'updates'\ngroup = 'none'\ncount = 1", "`group`"),
        ("[[event]]\nat_s = 1\ndo = 'partition'\nsides = ['0..5', '4..9']", "`sides`"),
    ] {
        assert!(parse(text).unwrap_err().contains(key), "{text}");
    }
}

#[test]
fn the_load_has_the_asked_mean_over_members_and_follows_zipfs_law() {
    let groups = "[[groups]]\nname = 'a'\nsize = 50\nfrom = '0..50'";
    let load = "[load]\nmessages_per_node_per_min = 60\nsender_skew = 1.0";
    let plan = Plan::draw(&parse(&format!("{groups}\n{load}")).unwrap());
    let mut sent = BTreeMap::new();
    for step in &plan.steps {
        if let Deed::Chat { sender, bytes } = step.deed {
            assert!((20..=400).contains(&bytes));
            *sent.entry(sender).or_insert(0.0) += 1.0;
        }
    }
    let by_members: f64 = sent.range(0..50).map(|(_, count)| count).sum();
    assert!((by_members / 30_000.0 - 1.0).abs() < 0.03, "{by_members}");
    let mut counts: Vec<f64> = sent.into_values().collect();
    counts.sort_by(|a, b| b.total_cmp(a));
    assert!((counts[0] / counts[3] - 4.0).abs() < 0.4, "{counts:?}");
}

#[test]
fn a_local_group_is_drawn_from_the_smallest_subtree_with_twice_its_size() {
    let cells = "cells = [
        { name = 'hill' },
        { name = 'camp', count = 2, parent = 'hill' },
        { name = 'ap', count = 10, parent = 'camp', nodes = '0..100' },
    ]";
    for (size, subtree) in [(5, 10), (6, 50)] {
        let groups = format!("groups = [{{ name = 'a', count = 20, size = {size}, local = 1.0 }}]");
        let plan = Plan::draw(&parse(&format!("{cells}\n{groups}")).unwrap());
        let all_within = |width| {
            let together = |nodes: &[u32]| nodes.iter().all(|it| it / width == nodes[0] / width);
            plan.groups.iter().all(|group| together(&group.members))
        };
        assert!(all_within(subtree) && !all_within(subtree / 5));
    }
}
