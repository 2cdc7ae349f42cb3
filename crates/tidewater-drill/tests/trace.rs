//! The trace of a simulated run.

use std::{fs, path::Path, process::Command};

use tidewater_drill::{director::Log, scenario::Scenario, sim};

/// The trace or the tables, and the history of cells.toml.
fn run(options: &str) -> (String, String) {
    run_in(tempfile::tempdir().unwrap().path(), options)
}

fn run_in(out: &Path, options: &str) -> (String, String) {
    let mut drill = Command::new(env!("CARGO_BIN_EXE_tidewater-drill"));
    drill.current_dir(env!("CARGO_MANIFEST_DIR")).args([
        "tests/cells.toml",
        "--simulated",
        "--out",
    ]);
    let run = drill.arg(out).args(options.split_whitespace()).output().unwrap();
    assert!(run.status.success(), "{}", String::from_utf8_lossy(&run.stderr));
    let read = |name| fs::read_to_string(out.join(name)).unwrap_or_default();
    (read("trace.txt") + &read("tables.txt"), read("history.jsonl"))
}

#[test]
fn a_trace_leaves_the_run_as_it_was() {
    assert!(run("").1 == run("--trace 0..8 --wire").1);
}

#[test]
fn a_trace_has_one_node_in_order_of_time_with_numbers_for_ids() {
    let (trace, _) = run("--trace 0 --seconds 1..4 --wire");
    let time = |line: &str| line.split_whitespace().next().unwrap().parse::<f64>().unwrap();
    let times: Vec<f64> = trace.lines().map(time).collect();
    assert!(times.is_sorted() && times.iter().all(|at_s| (1.0..=4.0).contains(at_s)));
    assert!(trace.lines().all(|line| line.contains("n0") || line.contains("     * ")), "{trace}");
    for said in ["2.0000 n0   * Suffered(Roam", "* g0 call", "* g0 Epoch(", "arrives to=n0"] {
        assert!(trace.contains(said), "{said}: {trace}");
    }
}

#[test]
fn a_trace_can_leave_out_other_groups() {
    let [both, one] = ["--trace 0..8", "--trace 0..8 --group 1"].map(|options| run(options).0);
    assert!(both.contains(" g0 ") && !both.contains("datagram "));
    assert!(one.contains(" g1 ") && one.contains("Suffered(Kill)") && !one.contains(" g0 "));
}

#[test]
fn tables_leave_the_run_as_it_was_and_count_only_their_seconds() {
    let [all, some] = ["--tables", "--tables --seconds 1..2"].map(run);
    assert!(all.1 == run("").1);
    let kilobytes = |tables: &str| -> u64 {
        tables.split_once(" s: ").unwrap().1.split_once(' ').unwrap().0.parse().unwrap()
    };
    assert!((1..kilobytes(&all.0)).contains(&kilobytes(&some.0)), "{}{}", all.0, some.0);
    assert!(all.0.contains("Uplink(") && all.0.contains("The busiest node"), "{}", all.0);
}

#[test]
fn meters_leave_the_run_as_it_was_and_account_for_all_of_a_channels_time() {
    let scenario = Scenario::read("tests/cells.toml".as_ref()).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let history = folder.path().join("unmetered.jsonl");
    sim::run(&scenario, Log::create(&history).unwrap(), |_| ()).unwrap().0.close().unwrap();
    assert!(fs::read_to_string(history).unwrap() == run_in(folder.path(), "").1);

    let report = fs::read(folder.path().join("report.json")).unwrap();
    let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
    let channels = report["channels"].as_array().unwrap();
    assert_eq!(channels.len(), 4, "two cells, each with air and an uplink");
    for channel in channels {
        let share = |name: &str| channel["all"][name].as_f64().unwrap();
        let kinds = channel["all"]["kinds"].as_object().unwrap();
        let sum_of = |starts: &[&str]| -> f64 {
            let such = kinds.iter().filter(|it| starts.iter().any(|start| it.0.starts_with(start)));
            such.map(|it| it.1.as_f64().unwrap()).sum()
        };
        assert!((sum_of(&[""]) - 1.0).abs() < 0.01, "{channel}");
        let upkeep = sum_of(&["ack", "probe", "ping", "knock", "hello"]);
        assert!((share("upkeep") - upkeep).abs() < 0.01, "{channel}");
        let with_news = sum_of(&["push", "relay", "answer"]);
        assert!((with_news / 2.0..=with_news).contains(&share("first_delivery")), "{channel}");
        assert!((1..=28).contains(&channel["pairs"].as_u64().unwrap()), "{channel}");
    }
}
