use std::{
    fs,
    net::TcpListener,
    sync::{
        atomic::{AtomicU16, Ordering},
        mpsc::{Receiver, channel},
    },
};

use tempfile::TempDir;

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
    let cluster = Cluster { addresses, machine, nodes: None, relay_port: 0, power_cuts: true };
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

#[test]
fn machines_with_different_scenarios_do_not_begin() {
    let [first, second] = start_all(&addresses(2), [1, 2]);
    assert!(first.err().unwrap().to_string().contains("another scenario") && second.is_err());
}
