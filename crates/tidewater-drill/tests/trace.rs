//! The trace of a simulated run.

use std::{fs, process::Command};

/// The trace or the tables, and the history of cells.toml.
fn run(options: &str) -> (String, String) {
    let out = tempfile::tempdir().unwrap();
    let mut drill = Command::new(env!("CARGO_BIN_EXE_tidewater-drill"));
    drill.current_dir(env!("CARGO_MANIFEST_DIR")).args([
        "tests/cells.toml",
        "--simulated",
        "--out",
    ]);
    let run = drill.arg(out.path()).args(options.split_whitespace()).output().unwrap();
    assert!(run.status.success(), "{}", String::from_utf8_lossy(&run.stderr));
    let read = |name| fs::read_to_string(out.path().join(name)).unwrap_or_default();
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
