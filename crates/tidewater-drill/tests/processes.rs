//! The program, with real `tidewater` processes. `cargo test --workspace` builds both.

use std::{
    fs,
    path::Path,
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tidewater::{client::Client, folder::Folder};
use tidewater_core::api::Whereabouts;

fn drill(scenario: &Path, out: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater-drill"));
    command.current_dir(env!("CARGO_MANIFEST_DIR")).arg(scenario).arg("--out").arg(out);
    command
}

/// How many processes have their data under `out`.
fn nodes_alive(out: &Path) -> usize {
    let command_lines =
        procfs::process::all_processes().unwrap().filter_map(|p| p.ok()?.cmdline().ok());
    let is_ours = |word: &String| Path::new(word).starts_with(out.join("nodes"));
    command_lines.filter(|words| words.iter().any(is_ours)).count()
}

#[track_caller]
fn wait_until(holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(120), "it never happened");
        thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn the_promises_hold_through_every_kind_of_event_and_nothing_is_left_behind() {
    let out = TempDir::new().unwrap();
    let run = drill(Path::new("tests/every-event.toml"), out.path()).output().unwrap();
    let said = String::from_utf8_lossy(&run.stdout) + String::from_utf8_lossy(&run.stderr);
    assert_eq!(run.status.code(), Some(0), "{said}");

    let report = fs::read(out.path().join("report.json")).unwrap();
    let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
    assert_eq!(report["mode"], "processes");
    assert_eq!(report["rss_mb"]["n"], 10);
    assert!(report["messages"]["saved"].as_u64().unwrap() > 20);
    assert!(said.contains("only a kill"), "{said}");
    assert_eq!(nodes_alive(out.path()), 0);
    assert!(!out.path().join("nodes").exists());
}

#[test]
fn the_promises_hold_while_nodes_roam_between_cells() {
    let out = TempDir::new().unwrap();
    let run = drill(Path::new("tests/cells.toml"), out.path()).output().unwrap();
    let said = String::from_utf8_lossy(&run.stdout) + String::from_utf8_lossy(&run.stderr);
    assert_eq!(run.status.code(), Some(0), "{said}");

    let report = fs::read(out.path().join("report.json")).unwrap();
    let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
    let uplink = |figure| report["airtime"]["ap.uplink"][figure].as_f64().unwrap();
    assert!(0.0 < uplink("floor") && uplink("floor") < uplink("offered"), "{report}");
}

#[test]
fn labelled_processes_are_told_their_cells_and_a_dead_address_is_counted() {
    let out = TempDir::new().unwrap();
    let (scenario, cells) = (out.path().join("it.toml"), include_str!("cells.toml"));
    let destruction = "[[event]]\nat_s = 1\ndo = 'destroy'\nnodes = '5'";
    fs::write(&scenario, format!("labelled = true\nbridged = true\n{cells}\n{destruction}"))
        .unwrap();
    let mut run = drill(&scenario, out.path()).stdout(Stdio::null()).spawn().unwrap();
    let site = |node: u32| {
        let folder = Folder::at(out.path().join(format!("nodes/{node}/data")));
        Client::of(&folder).ok()?.get::<Whereabouts>("/v1/me/address").ok()?.site
    };
    // Node 0 begins beside node 2, and roams to where node 4 is.
    wait_until(|| {
        site(2).is_some() && site(2) != site(4) && site(0).is_some_and(|it| Some(it) == site(4))
    });
    assert!(run.wait().unwrap().success());
    let report = fs::read(out.path().join("report.json")).unwrap();
    let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
    assert!(report["vain_addresses"].as_u64().unwrap() > 0);
}

#[test]
fn no_node_outlives_a_drill_that_is_interrupted_or_killed() {
    for (signal, code) in [(Signal::INT, Some(2)), (Signal::KILL, None)] {
        let out = TempDir::new().unwrap();
        let scenario = out.path().join("long.toml");
        fs::write(&scenario, "nodes = 3\nduration_s = 600").unwrap();
        let mut drill = drill(&scenario, out.path()).stderr(Stdio::null()).spawn().unwrap();
        wait_until(|| {
            (0..3).all(|node| out.path().join(format!("nodes/{node}/data/api.json")).exists())
        });
        assert_eq!(nodes_alive(out.path()), 3);
        kill_process(Pid::from_child(&drill), signal).unwrap();
        assert_eq!(drill.wait().unwrap().code(), code);
        wait_until(|| nodes_alive(out.path()) == 0);
    }
}

#[test]
fn a_run_whose_relay_is_held_up_is_unusable() {
    let out = TempDir::new().unwrap();
    let scenario = out.path().join("chat.toml");
    let chat = "groups = [{ name = 'ops', size = 3 }]\nload = { messages_per_node_per_min = 120 }";
    fs::write(&scenario, format!("nodes = 3\nduration_s = 4\nlink = {{ delay_ms = 50 }}\n{chat}"))
        .unwrap();
    let mut drill = drill(&scenario, out.path()).stderr(Stdio::piped()).spawn().unwrap();
    while drill.try_wait().unwrap().is_none() {
        for signal in [Signal::STOP, Signal::CONT] {
            kill_process(Pid::from_child(&drill), signal).unwrap();
            thread::sleep(Duration::from_millis(500));
        }
    }
    let run = drill.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&run.stderr);
    assert!(run.status.code() == Some(2) && said.contains("relay did not keep up"), "{said}");
    assert!(!out.path().join("report.json").exists());
}

#[test]
fn an_unusable_file_ends_with_status_2_and_the_key_named() {
    let out = TempDir::new().unwrap();
    let scenario = out.path().join("typo.toml");
    fs::write(&scenario, "nodes = 3\nduration_s = 1\n[link]\nlos = 0.1").unwrap();
    let run = drill(&scenario, out.path()).output().unwrap();
    assert_eq!(run.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&run.stderr).contains("unknown field `los`"));
}
