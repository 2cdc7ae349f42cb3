//! The simulator: the nodes' own logic and cryptography, in virtual time and in one process.
//!
//! A seed gives the same history byte for byte, on any number of threads. [`run`] plays a
//! scenario; [`Script`] is for tests that move a mesh by hand.

mod blobs;
mod disk;
mod errands;
mod host;
mod memory;
mod mesh;
mod meter;
mod process;
mod processor;
mod script;
mod trace;

use std::fmt::Display;

use anyhow::Result;
pub use disk::SimDisk;
pub use host::Tapped;
pub use mesh::Mesh;
pub use process::SYNC_TIME;
pub use processor::Hardware;
pub use script::Script;
use tidewater_verdict::history::{Entry, Mode};
pub use trace::{Focus, Trace};
use tracing_subscriber::EnvFilter;

use crate::{
    NodeIndex,
    director::{Device, Director, Log, Share},
    link::Layout,
    scenario::Scenario,
    time::{MILLISECOND, Micros},
};

/// How often the director looks at the mesh. It assigns calls this far ahead, so that they are made
/// on time without cutting the mesh's windows short.
const STRIDE: Micros = 20 * MILLISECOND;

/// Plays a scenario into `log`, and returns that and the mesh as the run left it.
pub fn run(
    scenario: &Scenario,
    log: Log,
    mut show_progress: impl FnMut(&dyn Display),
) -> Result<(Log, Mesh)> {
    run_watched(scenario, log, |_, progress| show_progress(progress))
}

/// The same, and lends the mesh to `watch` after each stride.
pub fn run_watched(
    scenario: &Scenario,
    log: Log,
    mut watch: impl FnMut(&mut Mesh, &dyn Display),
) -> Result<(Log, Mesh)> {
    let mut mesh = Mesh::new(Layout::of(scenario), Hardware::of(scenario));
    let mut director = Director::new(scenario, Mode::Simulated, Share::whole(scenario), log);
    loop {
        let now = mesh.now();
        report(&mut mesh, &mut director)?;
        let next = director.advance(&mut mesh, now, STRIDE)?;
        report(&mut mesh, &mut director)?;
        if director.is_finished() {
            let device = |node| (mesh.identity(node).clone(), mesh.disk(node).clone());
            let devices: Vec<_> = (0..scenario.nodes).map(device).collect();
            let open = |node: NodeIndex| -> Result<Device> {
                let (identity, disk) = &devices[node as usize];
                Ok((identity.clone(), Box::new(disk.copy())))
            };
            let pasts = mesh.take_pasts();
            let mut log = director.finish(now, open, |node| Ok(pasts[node as usize]()))?;
            log.write(now, Entry::Note(mesh.bill()))?;
            return Ok((log, mesh));
        }
        watch(&mut mesh, &director.progress(now));
        mesh.run_until(next.min(now + STRIDE));
    }
}

/// Tells the director all that was seen, also of what it does about it.
fn report(mesh: &mut Mesh, director: &mut Director) -> Result<()> {
    loop {
        let observations = mesh.take_observations();
        if observations.is_empty() {
            return Ok(());
        }
        observations.into_iter().try_for_each(|observation| director.observe(mesh, observation))?;
    }
}

/// If `RUST_LOG` is set, prints the nodes' tracing, each line with its node and virtual time.
///
/// `RUST_LOG=debug` shows every node, and `RUST_LOG='[node{n=3}]=debug'` one.
pub fn trace_if_asked() {
    let Ok(asked) = std::env::var(EnvFilter::DEFAULT_ENV) else { return };
    let filter = EnvFilter::new(format!("{}=error,{asked}", module_path!()));
    let lines = tracing_subscriber::fmt().with_env_filter(filter).without_time().with_ansi(false);
    // Several tests in one process may ask, and the first one serves them all.
    lines.with_test_writer().try_init().ok();
}
