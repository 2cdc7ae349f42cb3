//! Many processes syncing to one disk, as the nodes of a mesh do on a test machine.
//!
//!     cargo run --release -p tidewater-store --example sync_load -- store --processes 1000
//!
//! The figures and what was made of them are in `journal/store.md`.

mod designs;

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use designs::Design;
use itertools::Itertools;
use rustix::time::{ClockId, clock_gettime};
use tidewater_core::Row;

#[derive(Parser)]
struct Options {
    design: Design,
    #[arg(long, default_value_t = 100)]
    processes: usize,
    /// Syncs a second in each process, at random times.
    #[arg(long, default_value_t = 9.0)]
    rate: f64,
    #[arg(long, default_value_t = 10.0)]
    seconds: f64,
    /// The mean time between key states of 250 KB in each process, in seconds; 0 for none.
    #[arg(long, default_value_t = 0.0)]
    state_every: f64,
    /// The share of processes that write a key state at half time, as after a large group's commit.
    #[arg(long, default_value_t = 0.0)]
    burst: f64,
    /// Messages to write first: a random number up to this, so that processes aren't in step.
    #[arg(long, default_value_t = 0)]
    history: u64,
    /// Be one of the processes, in this folder.
    #[arg(long, hide = true)]
    writer: Option<PathBuf>,
}

fn main() -> Result<()> {
    let options = Options::parse();
    match &options.writer {
        Some(dir) => write(&options, dir),
        None => conduct(&options),
    }
}

/// Starts the writers, lets them go together, and sums up what they print.
fn conduct(options: &Options) -> Result<()> {
    let root = tempfile::tempdir()?;
    let mut writers = Vec::new();
    for n in 0..options.processes {
        let mut child = Command::new(std::env::current_exe()?)
            .args(std::env::args().skip(1))
            .arg("--writer")
            .arg(root.path().join(n.to_string()))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let lines = BufReader::new(child.stdout.take().context("no stdout")?).lines();
        writers.push((child, lines));
    }
    for (_, lines) in &mut writers {
        lines.next().context("a writer died while starting")??;
    }
    rustix::fs::syncfs(std::fs::File::open(root.path())?)?;
    for (child, _) in &mut writers {
        writeln!(child.stdin.as_mut().context("no stdin")?)?;
    }

    let (mut cpu_us, mut waits_us) = (0, Vec::<u64>::new());
    for (_, lines) in &mut writers {
        let line = lines.next().context("a writer died")??;
        let numbers = line.split(' ').map(str::parse).collect::<Result<Vec<u64>, _>>()?;
        cpu_us += numbers[0];
        waits_us.extend(&numbers[1..]);
    }
    for (mut child, _) in writers {
        ensure!(child.wait()?.success(), "a writer failed");
    }
    waits_us.sort_unstable();
    let ms = |share: f64| waits_us[((waits_us.len() - 1) as f64 * share) as usize] as f64 / 1e3;
    println!(
        "{:?}: {:.0} syncs/s, {} us of CPU each; ms p50 {:.2} p90 {:.2} p99 {:.2} max {:.0}",
        options.design,
        waits_us.len() as f64 / options.seconds,
        cpu_us / waits_us.len() as u64,
        ms(0.5),
        ms(0.9),
        ms(0.99),
        ms(1.0),
    );
    Ok(())
}

/// Prints an empty line when ready, and at the end its CPU time and every wait, in microseconds.
fn write(options: &Options, dir: &Path) -> Result<()> {
    std::fs::create_dir_all(dir)?;
    let mut subject = options.design.open(dir)?;
    let history = fastrand::u64(..=options.history);
    for batch in &(0..history).chunks(200) {
        subject.sync(&batch.flat_map(message).collect_vec(), None)?;
    }
    println!();
    std::io::stdin().read_line(&mut String::new())?;

    let (start, cpu_at_start) = (Instant::now(), cpu_time());
    let end = start + Duration::from_secs_f64(options.seconds);
    let (mut due, mut states, mut waits) = (start, 0u64, String::new());
    let mut burst = (fastrand::f64() < options.burst).then(|| start + (end - start) / 2);
    for n in history.. {
        due += Duration::from_secs_f64(-(1.0 - fastrand::f64()).ln() / options.rate);
        std::thread::sleep(due.min(end).saturating_duration_since(Instant::now()));
        if due.max(Instant::now()) >= end {
            break;
        }
        let (mut rows, mut old_state) = (message(n), None);
        let syncs_a_state = options.rate * options.state_every;
        let by_chance = syncs_a_state > 0.0 && fastrand::f64() * syncs_a_state < 1.0;
        if by_chance || burst.take_if(|at| *at <= due).is_some() {
            old_state = Some(key(b's', &[states]));
            states += 1;
            rows.push((key(b's', &[states]), vec![7; 250_000]));
        }
        let began = Instant::now();
        subject.sync(&rows, old_state.as_deref())?;
        waits += &format!(" {}", began.elapsed().as_micros());
    }
    println!("{}{waits}", (cpu_time() - cpu_at_start).as_micros());
    // Closing does work of its own, which must not fall into the others' measurements.
    std::io::stdin().read_line(&mut String::new())?;
    Ok(())
}

/// What showing message `n` writes: the message, its event, and how far its stream has come.
fn message(n: u64) -> Vec<Row> {
    let (group, stream) = (fastrand::u64(..3), fastrand::u64(..60));
    vec![
        (key(b'm', &[group, 0, stream, n]), vec![1; 300]),
        (key(b'e', &[n]), vec![2; 300]),
        (key(b'c', &[group, 0, stream]), vec![3; 24]),
    ]
}

fn key(kind: u8, parts: &[u64]) -> Vec<u8> {
    [kind].into_iter().chain(parts.iter().flat_map(|part| part.to_be_bytes())).collect()
}

fn cpu_time() -> Duration {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
