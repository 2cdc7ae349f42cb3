//! How memory, opening, reading and the size on disk change as a store grows to a million messages.
//!
//!     cargo run --release -p tidewater-store --example growth

use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use tidewater_store::Store;

const STREAMS: u64 = 180;

fn main() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let mut written = 0;
    println!(" messages  writes/s  open ms  get us  scan-50 us  peak RSS MB  disk MB");
    for messages in [10_000, 100_000, 1_000_000] {
        let (store, start) = (Store::open(dir.path(), &[1; 32])?, Instant::now());
        let mut disk = store.disk();
        for n in written..messages {
            disk.put(&message_key(n), &[1; 300]);
            disk.put(&[&b"e"[..], &n.to_be_bytes()].concat(), &[2; 300]);
            if n % 100 == 99 {
                store.commit().wait()?;
            }
        }
        drop(disk);
        store.close()?;
        let rate = (messages - written) as f64 / start.elapsed().as_secs_f64();
        written = messages;

        let start = Instant::now();
        let disk = Store::open(dir.path(), &[1; 32])?.disk();
        let open_ms = start.elapsed().as_secs_f64() * 1e3;
        let any_key = || message_key(fastrand::u64(..messages));
        let get_us = mean_us(|| disk.get(&any_key()).is_some())?;
        let scan_us = mean_us(|| !disk.scan(&any_key(), b"n", 50).is_empty())?;
        let (rss_mb, disk_mb) = (peak_rss_mb()?, size_mb(&dir.path().join("store"))?);
        println!(
            "{messages:9} {rate:9.0} {open_ms:8.1} {get_us:7} {scan_us:11} {rss_mb:12.1} {disk_mb:8.1}"
        );
    }
    Ok(())
}

/// As long as a real one: a group, a stream and a number.
fn message_key(n: u64) -> Vec<u8> {
    [&b"m"[..], &[0; 16], &(n % STREAMS).to_be_bytes(), &n.to_be_bytes()].concat()
}

fn mean_us(read: impl Fn() -> bool) -> Result<u128> {
    let start = Instant::now();
    ensure!((0..1000).all(|_| read()), "a message is missing");
    Ok(start.elapsed().as_micros() / 1000)
}

fn peak_rss_mb() -> Result<f64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no VmHWM")?;
    Ok(line.trim_end_matches("kB").trim().parse::<f64>()? / 1024.0)
}

fn size_mb(dir: &Path) -> Result<f64> {
    let sizes = dir.read_dir()?.map(|entry| Ok(entry?.metadata()?.len() as f64 / 1e6));
    sizes.sum()
}
