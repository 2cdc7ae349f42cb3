//! The promises hold in scenarios that are kept as files. Each is a test of its own.

use std::{collections::BTreeMap, fs, path::Path, process::ExitCode};

use libtest_mimic::{Arguments, Trial};
use tidewater_drill::{scenario::Scenario, swarm};

fn main() -> ExitCode {
    let all = [regressions(), first_swarm()].into_iter().flatten();
    libtest_mimic::run(&Arguments::from_args(), all.collect()).exit_code()
}

/// Each of these once broke a promise.
fn regressions() -> Vec<Trial> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/regressions");
    let files = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let files = files.filter(|file| file.extension().is_some_and(|ending| ending == "toml"));
    let trials = Vec::from_iter(files.map(|file| {
        let name = format!("regressions::{}", file.file_stem().unwrap().display());
        Trial::test(name, move || {
            let failures = swarm::trial(&Scenario::read(&file)?).failures;
            assert!(failures.is_empty(), "{}: {failures:#?}", file.display());
            Ok(())
        })
    }));
    assert!(!trials.is_empty());
    trials
}

/// Three hundred small seeds, and large groups with chains, stars, outposts and bridges, each of
/// which once broke a promise.
fn first_swarm() -> Vec<Trial> {
    let all: BTreeMap<String, BTreeMap<String, toml::Table>> =
        toml::from_str(include_str!("first-swarm.toml")).unwrap();
    assert_eq!((all["small"].len(), all["large"].len()), (300, 9));
    let mut trials = Vec::new();
    for (size, scenarios) in all {
        trials.extend(scenarios.into_iter().map(|(name, keys)| {
            Trial::test(format!("first_swarm::{size}::{name}"), move || {
                let file = keys.to_string();
                let failures = swarm::trial(&file.parse()?).failures;
                assert!(failures.is_empty(), "{failures:#?}\n{file}");
                Ok(())
            })
        }));
    }
    trials
}
