use std::{
    fs,
    net::TcpListener,
    sync::{
        atomic::{AtomicU16, Ordering},
        mpsc::{Receiver, channel},
    },
};

use tempfile::TempDir;
use tidewater_verdict::history::{Entry, Fault, Phase, Reader, Record};

use super::*;

struct Machine {
    machines: Arc<Machines>,
    missed: Vec<News>,
    heard: Receiver<Heard>,
    _out: TempDir,
}

/// With a port below those that the system hands out, which any caller might be given before it is used.
fn addresses(count: usize) -> Vec<String> {
    static NEXT: AtomicU16 = AtomicU16::new(0);
    let first = 20_000 + (std::process::id() % 1000) as u16 * 10;
    let mut ports = std::iter::repeat_with(|| first + NEXT.fetch_add(1, Ordering::Relaxed));
    let free = ports.find(|&port| TcpListener::bind(("0.0.0.0", port)).is_ok()).unwrap();
    vec![format!("127.0.0.1:{free}"); count]
}

fn start(addresses: &[String], machine: usize, seed: u64) -> Result<Machine> {
    let scenario = format!("seed = {seed}\nnodes = 9\nduration_s = 1").parse()?;
    let addresses = addresses.to_vec();
    let (power_cuts, may_vanish) = (true, false);
    let cluster =
        Cluster { addresses, machine, nodes: None, relay_port: 0, power_cuts, may_vanish };
    let ((sender, heard), out) = (channel(), TempDir::new()?);
    let (machines, missed) = Machines::gather(&cluster, &scenario, out.path(), &sender)?;
    Ok(Machine { machines, missed, heard, _out: out })
}

fn start_all<const N: usize>(addresses: &[String], seeds: [u64; N]) -> [Result<Machine>; N] {
    thread::scope(|scope| {
        let started =
            std::array::from_fn(|at| scope.spawn(move || start(addresses, at, seeds[at])));
        started.map(|thread| thread.join().unwrap())
    })
}

#[test]
fn news_reaches_every_other_machine_and_one_that_comes_back() {
    let addresses = addresses(3);
    let [first, second, third] = start_all(&addresses, [1; 3]).map(Result::unwrap);
    assert_eq!(second.machines.share().nodes, (3..6).into());
    second.machines.tell(&News::LoadAt(7));
    for machine in [&first, &third] {
        assert!(matches!(machine.heard.recv(), Ok(Heard::News(News::LoadAt(7)))));
    }
    assert!(matches!(start(&addresses, 2, 1).unwrap().missed[..], [News::LoadAt(7)]));
}

#[test]
fn the_first_machine_gets_the_others_histories() {
    let [first, second] = start_all(&addresses(2), [1; 2]).map(Result::unwrap);
    let history = "a line\n".repeat(100_000);
    fs::write(second.machines.part(1), &history).unwrap();
    second.machines.hand_in().unwrap();
    assert!(matches!(first.heard.recv(), Ok(Heard::HandedIn)));
    assert!(fs::read_to_string(first.machines.part(1)).unwrap() == history);
}

/// What the first machine hears, and then has of the second, which vanishes in the last of `phases`.
fn vanish_in(phases: &[Phase]) -> (Heard, Vec<Record>) {
    let addresses = addresses(2);
    let first = thread::scope(|scope| {
        let first = scope.spawn(|| start(&addresses, 0, 1).unwrap());
        let scenario: Scenario = "seed = 1\nnodes = 9\nduration_s = 1".parse().unwrap();
        let run = blake3::hash(format!("{scenario:?} 2 0 true").as_bytes()).to_string();
        let hello = Hello { machine: 1, run, nodes: (4..9).into() };
        let line = gather::visit(resolve(&addresses[0]).unwrap(), hello).unwrap().lines.remove(0);
        for (at, phase) in (7..).zip(phases) {
            line.mouth.say(Frame::Record(Record(at, Entry::Phase(*phase))));
        }
        first.join().unwrap()
    });
    let heard = first.heard.recv().unwrap();
    (heard, Reader::open(&first.machines.part(1)).unwrap().map(Result::unwrap).collect())
}

#[test]
fn the_nodes_of_a_machine_that_vanishes_were_destroyed_at_its_last_record() {
    let (heard, part) = vanish_in(&[Phase::Load]);
    let destruction = Entry::Fault(Fault::Destroy((4..9).collect()));
    assert!(matches!(heard, Heard::HandedIn));
    assert_eq!(part[..2], [Record(7, Entry::Phase(Phase::Load)), Record(7, destruction)]);
}

#[test]
fn a_machine_that_vanishes_after_the_load_ends_the_run() {
    let (heard, _) = vanish_in(&[Phase::Load, Phase::Quiet]);
    assert!(matches!(heard, Heard::GiveUp(why) if why.contains("only during the load")));
}

#[test]
fn machines_with_different_scenarios_do_not_begin() {
    let [first, second] = start_all(&addresses(2), [1, 2]);
    assert!(first.err().unwrap().to_string().contains("another scenario") && second.is_err());
}
