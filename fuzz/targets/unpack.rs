//! Writes a target's corpus into `work/`, as the files that libFuzzer starts from.

use std::{env, fs, io};

// The instrumented crates report to its runtime, even when nothing is being fuzzed.
use libfuzzer_sys as _;

fn main() -> io::Result<()> {
    let target = env::args().nth(1).expect("name a target");
    fs::create_dir_all(format!("work/{target}"))?;
    let mut inputs = tidewater_hostile::fuzz::corpus(&target).into_iter().enumerate();
    inputs.try_for_each(|(at, input)| fs::write(format!("work/{target}/corpus-{at}"), input))
}
