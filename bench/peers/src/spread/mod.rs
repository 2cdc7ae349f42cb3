//! Spreading messages: the same sends, over the same links, by Tidewater and by iroh-gossip.

mod iroh;
mod quic;
mod tidewater;

use std::collections::BTreeMap;

use anyhow::Result;
use fastrand::Rng;
pub use iroh::Tuning;
use rayon::prelude::*;
use tidewater_drill::{
    NodeIndex,
    link::Air,
    time::{self, MILLISECOND, Micros, SECOND},
};

use crate::{Side, world::World};

const LOSSES_PERCENT: [u8; 2] = [0, 5];
/// About what the largest group of main.toml carries.
const MESSAGES_PER_S: f64 = 10.0;
/// Not measured: connections open, round trips are learned, and Plumtree prunes its tree.
const WARM_UP: Micros = 15 * SECOND;
const MEASURED: Micros = 20 * SECOND;
/// How long the last messages have to arrive.
const DRAIN: Micros = 5 * SECOND;
/// A text begins with its message's position in the workload.
const NUMBER_DIGITS: usize = 6;

/// One message of the workload.
struct Send {
    at: Micros,
    sender: NodeIndex,
    text: String,
}

/// A protocol running on every member. Its time starts at 0 once the group has formed.
trait Contender {
    fn broadcast(&mut self, sender: NodeIndex, text: &str) -> Result<()>;
    /// Lets time pass, and says who was shown what meanwhile.
    fn run_until(&mut self, until: Micros) -> Result<Vec<Shown>>;
    fn take_air(&mut self) -> Air;
}

struct Shown {
    at: Micros,
    reader: NodeIndex,
    text: String,
}

/// Prints the table.
pub fn compare(world: &World, sides: &[Side], tunings: &[Tuning]) -> Result<()> {
    println!("\nSpreading to {} members, seed {}\n", world.members, world.seed);
    println!("| senders | loss | | p50 ms | p99 ms | max ms | never shown | bytes a delivery |");
    println!("|---|--:|---|--:|--:|--:|--:|--:|");
    let contenders = sides.iter().flat_map(|side| match side {
        Side::Tidewater => vec![None],
        Side::Peers => tunings.iter().map(Some).collect(),
    });
    let cases = [("all", world.members), ("one", 1)].into_iter().flat_map(|senders| {
        let rows = |loss| contenders.clone().map(move |tuning| (senders, loss, tuning));
        LOSSES_PERCENT.map(rows).into_iter().flatten()
    });
    let row = |((label, senders), loss_percent, tuning): (_, u8, Option<&Tuning>)| {
        let world = world.with_loss(f64::from(loss_percent) / 100.0);
        let (name, mut contender): (_, Box<dyn Contender>) = match tuning {
            None => ("Tidewater".to_owned(), Box::new(tidewater::Group::form(&world))),
            Some(tuning) => (tuning.to_string(), Box::new(iroh::Swarm::form(&world, tuning)?)),
        };
        let figures = measure(&mut *contender, &workload(world.seed, senders), world.members)?;
        anyhow::Ok(format!("| {label} | {loss_percent}% | {name} | {figures} |"))
    };
    let cases = cases.collect::<Vec<((&str, _), _, _)>>().into_par_iter().with_max_len(1);
    println!("{}", cases.map(row).collect::<Result<Vec<_>>>()?.join("\n"));
    Ok(())
}

/// Poisson arrivals, with lengths as in main.toml.
fn workload(seed: u64, senders: NodeIndex) -> Vec<Send> {
    let (mut rng, mut sends, mut at) = (Rng::with_seed(seed), Vec::new(), 0);
    loop {
        at += time::from_seconds(-(1.0 - rng.f64()).ln() / MESSAGES_PER_S);
        if at >= WARM_UP + MEASURED {
            return sends;
        }
        let bytes = (20.0 * 20f64.powf(rng.f64())) as usize;
        let mut text = format!("{:0NUMBER_DIGITS$}", sends.len());
        text.extend((NUMBER_DIGITS..bytes).map(|_| rng.lowercase()));
        sends.push(Send { at, sender: rng.u32(..senders), text });
    }
}

/// The cells of one row.
fn measure(contender: &mut dyn Contender, sends: &[Send], members: NodeIndex) -> Result<String> {
    let first = sends.partition_point(|send| send.at < WARM_UP);
    let mut shown = Vec::new();
    for (number, send) in sends.iter().enumerate() {
        shown.extend(contender.run_until(send.at)?);
        if number == first {
            contender.take_air();
        }
        contender.broadcast(send.sender, &send.text)?;
    }
    shown.extend(contender.run_until(WARM_UP + MEASURED + DRAIN)?);

    let mut waits = BTreeMap::new();
    for Shown { at, reader, text } in shown {
        let number: usize = text[..NUMBER_DIGITS].parse()?;
        let send = &sends[number];
        if number >= first && reader != send.sender && text == send.text {
            waits.entry((number, reader)).or_insert((at - send.at) / MILLISECOND);
        }
    }
    let mut waits_ms: Vec<_> = waits.into_values().collect();
    waits_ms.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|share| waits_ms[(waits_ms.len() - 1) * share / 100]);
    let owed = (sends.len() - first) * (members as usize - 1);
    let (missing, bytes) = (owed - waits_ms.len(), contender.take_air().bytes / owed as u64);
    Ok(format!("{p50} | {p99} | {max} | {missing} | {bytes}"))
}
