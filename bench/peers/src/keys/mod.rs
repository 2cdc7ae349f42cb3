//! Changing keys: catching up after 400 commits, and 60 refreshes at once.
//!
//! The peers are libraries with no network, so they are charged only the bytes of their own
//! messages, and the least time that those could take. Tidewater is charged all that its nodes put
//! on the lossy link, and the time that they really took there.

mod beekem;
mod openmls;
mod p2panda;
mod tidewater;

use std::time::Duration;

use anyhow::Result;
use cpu_time::ThreadTime;
use rayon::prelude::*;

use crate::{Side, world::World};

const MISSED_COMMITS: usize = 400;
const CONCURRENT_UPDATES: usize = 60;
/// Those who commit must follow all commits, which for OpenMLS is most of this program's time.
const REGULARS: usize = 60;

/// Who does what. The founder is member 0, and does nothing else.
struct Cast {
    members: usize,
    /// They refresh in turn, which makes a young group a used one.
    regulars: Vec<usize>,
    /// They all refresh at once.
    updaters: Vec<usize>,
    /// They only look on, or are away.
    bystanders: Vec<usize>,
}

/// What it takes for one member to get back into the group.
struct CatchUp {
    method: String,
    /// Received and sent by that member.
    bytes: usize,
    time: Duration,
    cpu: Option<Duration>,
    /// What the others receive or send for it, on average.
    others_bytes: usize,
}

/// What it takes until all members have one key that covers all concurrent updates.
struct Storm {
    method: &'static str,
    /// Received by the mean member.
    member_bytes: usize,
    /// Sent by whoever sends most, if that can be told without a network.
    busiest_bytes: Option<usize>,
    time: Duration,
    member_cpu: Duration,
}

/// One side's rows in both tables.
struct Rows {
    catch_ups: Vec<CatchUp>,
    /// For each contender, in a young and in a used group.
    storms: Vec<[Storm; 2]>,
}

/// Prints both tables.
pub fn compare(world: &World, sides: &[Side]) -> Result<()> {
    let cast = Cast::draw(world);
    let rows: Vec<_> =
        sides.par_iter().map(|side| run(side, world, &cast)).collect::<Result<_>>()?;
    let catch_ups = rows.iter().flat_map(|rows| &rows.catch_ups);

    println!("\nCatching up on {MISSED_COMMITS} commits, {} members\n", cast.members);
    println!("| | KB, the member | KB, each other | ms on the link | CPU ms, the member |");
    println!("|---|--:|--:|--:|--:|");
    for CatchUp { method, bytes, time, cpu, others_bytes } in catch_ups {
        let (bytes, others, cpu) = (kb(*bytes), kb(*others_bytes), cpu.map_or("".into(), ms));
        println!("| {method} | {bytes} | {others} | {} | {cpu} |", ms(*time));
    }

    println!("\n{CONCURRENT_UPDATES} refreshes at once, {} members\n", cast.members);
    println!(
        "| group | | KB to a member | KB from the busiest | ms on the link | CPU ms a member |"
    );
    println!("|---|---|--:|--:|--:|--:|");
    for (at, age) in ["young", "used"].into_iter().enumerate() {
        for storm in rows.iter().flat_map(|rows| &rows.storms).map(|storms| &storms[at]) {
            let (bytes, busiest) = (kb(storm.member_bytes), storm.busiest_bytes.map(kb));
            let (busiest, time) = (busiest.unwrap_or_default(), ms(storm.time));
            let (method, cpu) = (storm.method, ms(storm.member_cpu));
            println!("| {age} | {method} | {bytes} | {busiest} | {time} | {cpu} |");
        }
    }
    Ok(())
}

fn run(side: &Side, world: &World, cast: &Cast) -> Result<Rows> {
    match side {
        Side::Tidewater => {
            let (catch_ups, storms) = tidewater::run(world, cast)?;
            Ok(Rows { catch_ups, storms: vec![storms] })
        }
        Side::Peers => {
            let (openmls, (p2panda, beekem)) = rayon::join(
                || openmls::run(world, cast),
                || rayon::join(|| p2panda::run(world, cast), || beekem::run(world, cast)),
            );
            Ok(Rows { catch_ups: openmls?.into(), storms: vec![p2panda?, beekem?] })
        }
    }
}

impl Cast {
    fn draw(world: &World) -> Cast {
        let members = world.members as usize;
        let mut rest: Vec<usize> = (1..members).collect();
        fastrand::Rng::with_seed(world.seed).shuffle(&mut rest);
        let regulars = rest.drain(..REGULARS).collect();
        let updaters = rest.drain(..CONCURRENT_UPDATES).collect();
        Cast { members, regulars, updaters, bystanders: rest }
    }

    /// The author of each commit that is missed.
    fn committers(&self) -> impl Iterator<Item = usize> {
        self.regulars.iter().copied().cycle().take(MISSED_COMMITS)
    }
}

/// The processor time that `work` takes on this thread, which other programs hardly disturb.
fn timed<T>(work: impl FnOnce() -> Result<T>) -> Result<(T, Duration)> {
    let start = ThreadTime::now();
    Ok((work()?, start.elapsed()))
}

fn kb(bytes: usize) -> String {
    format!("{:.1}", bytes as f64 / 1e3)
}

fn ms(span: Duration) -> String {
    span.as_millis().to_string()
}
