//! Starts `tidewater` processes that can't outlive the drill.

use std::{
    env,
    ffi::OsString,
    fs::{self, File},
    net::SocketAddr,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Stdio,
};

use anyhow::{Context, Result, ensure};
use rustix::process::{self, Pid, Resource, Rlimit, Signal};
use tokio::process::{Child, Command};

use super::home::Home;
use crate::link::Place;

/// The hidden subcommand of `tidewater-drill` that calls [`tether`].
pub const TETHER_COMMAND: &str = "tether";

/// Where the programs are.
pub(super) struct Launcher {
    drill: PathBuf,
    tidewater: PathBuf,
    faketime: Option<PathBuf>,
}

/// The flags that differ from one start to the next.
pub(super) struct Flags {
    pub listen: SocketAddr,
    pub advertise: SocketAddr,
    pub place: Place,
    pub api_port: u16,
    /// Whether the node's wall clock is to follow [`Home::clock`].
    pub wrong_clock: bool,
}

impl Launcher {
    /// Looks beside the running program, and for a test also one folder up.
    pub fn find() -> Result<Launcher> {
        let running = env::current_exe()?;
        let find = |name: &str| {
            let mut places = running.ancestors().skip(1).take(2).map(|folder| folder.join(name));
            places.find(|path| path.is_file()).with_context(|| {
                format!("there is no `{name}` beside {}; `cargo build` makes it", running.display())
            })
        };
        // Each node costs two connections, a pipe and a handle to its process.
        let files = process::getrlimit(Resource::Nofile);
        process::setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
        Ok(Launcher {
            drill: find("tidewater-drill")?,
            tidewater: find("tidewater")?,
            faketime: find_faketime(),
        })
    }

    pub fn can_set_clocks(&self) -> bool {
        self.faketime.is_some()
    }

    /// The calling thread must live as long as the node should.
    pub fn spawn(&self, home: &Home, flags: &Flags) -> Result<Child> {
        let mut command = Command::new(&self.drill);
        command.args([TETHER_COMMAND, &std::process::id().to_string()]);
        if let Some(faketime) = self.faketime.as_ref().filter(|_| flags.wrong_clock) {
            command
                .arg("--preload")
                .arg(faketime)
                .env("FAKETIME_TIMESTAMP_FILE", home.clock())
                .envs([
                    ("FAKETIME_NO_CACHE", "1"),
                    ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
                    ("NO_FAKE_STAT", "1"),
                ]);
        }
        command.arg("--").arg(&self.tidewater).args(["node", "--no-discovery"]);
        command.arg("--data").arg(home.data()).arg("--identity").arg(home.identity());
        command.args(["--listen", &flags.listen.to_string()]);
        command.args(["--advertise", &flags.advertise.to_string()]);
        command.args(["--subnet", &flags.place.subnet.to_string()]);
        command.args(flags.place.site.iter().flat_map(|site| ["--site", site]));
        command.args(flags.place.sleeps.then_some("--sleeps"));
        command.args(["--api", &format!("127.0.0.1:{}", flags.api_port)]);
        let log = File::options().create(true).append(true).open(home.log())?;
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(log);
        // In a group of its own, Ctrl-C doesn't reach it, and the drill decides how it ends.
        command.process_group(0).kill_on_drop(true).spawn().context("can't start a process")
    }
}

/// The shared memory that libfaketime makes for a process, and leaves behind if that is killed.
/// Dropping this removes its names, which the process needs only while it starts.
pub(super) struct FaketimeLitter(pub Pid);

impl Drop for FaketimeLitter {
    fn drop(&mut self) {
        for name in ["faketime_shm", "sem.faketime_sem"] {
            fs::remove_file(format!("/dev/shm/{name}_{}", self.0.as_raw_nonzero())).ok();
        }
    }
}

/// Becomes `command`, which the kernel will kill when `parent` dies, even by SIGKILL.
///
/// Only a process can ask that for itself, and doing so between fork and exec would take unsafe
/// code. So the drill starts each node by way of itself. Returns only if it fails.
pub fn tether(parent: i32, preload: Option<&Path>, command: &[OsString]) -> Result<()> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(process::getppid() == Pid::from_raw(parent), "the drill has ended already");
    // The thread that has started this has a higher priority than a node is to have.
    process::setpriority_process(None, process::getpriority_process(process::getppid())?)?;
    let (program, arguments) = command.split_first().context("no program was named")?;
    let preload = preload.map(|library| ("LD_PRELOAD", library));
    Err(std::process::Command::new(program).args(arguments).envs(preload).exec().into())
}

fn find_faketime() -> Option<PathBuf> {
    let multiarch = fs::read_dir("/usr/lib").ok()?.flatten().map(|entry| entry.path());
    let folders = ["/usr/lib", "/usr/lib64", "/usr/local/lib"].map(PathBuf::from);
    let mut places =
        folders.into_iter().chain(multiarch).map(|f| f.join("faketime/libfaketimeMT.so.1"));
    places.find(|path| path.is_file())
}
