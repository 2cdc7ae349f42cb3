//! Nodes under `shim.c`, which fails reads, moves the wall clock and notes or holds up syncs.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::LazyLock,
};

use rustix::io::Errno;
use tempfile::TempDir;

use crate::harness::{Node, PRIVATE, succeeds, tidewater};

static SHIM: LazyLock<PathBuf> = LazyLock::new(|| build("tests/nodes/shim.c", "node-shim.so"));

/// Compiles a library to preload.
pub fn build(source: &str, name: &str) -> PathBuf {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join(source);
    let library = Path::new(env!("CARGO_TARGET_TMPDIR")).join(name);
    // Another process may be running these tests, and a node that finds no library runs without it.
    let draft = library.with_extension(std::process::id().to_string());
    succeeds(
        Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&draft, &source]).arg("-ldl"),
    );
    std::fs::rename(draft, &library).unwrap();
    library
}

/// A node under the shim.
pub struct Shimmed {
    pub node: Node,
    home: TempDir,
}

impl Shimmed {
    pub fn start() -> Shimmed {
        Shimmed::with_clock(0)
    }

    pub fn with_clock(offset_s: i64) -> Shimmed {
        let home = TempDir::new().unwrap();
        fs::write(home.path().join("clock"), offset_s.to_string()).unwrap();
        Shimmed { node: Shimmed::launch(home.path(), "127.0.0.1:0"), home }
    }

    fn launch(home: &Path, listen: &str) -> Node {
        let (data, mut flags) = (home.join("data"), PRIVATE);
        flags[1] = listen;
        Node::start_as(program_in(home), &data, &[&flags[..], &["--log", "info"]].concat())
    }

    /// The program, under the shim and on this node's folder.
    pub fn program(&self) -> Command {
        program_in(self.home.path())
    }

    pub fn start_again(&mut self) {
        let listen = self.node.api.endpoint().listen.to_string();
        self.node = Shimmed::launch(self.home.path(), &listen);
    }

    pub fn restart(&mut self) {
        self.node.stop();
        self.start_again();
    }

    pub fn control(&self, name: &str, text: impl ToString) {
        let draft = self.home.path().join("draft");
        fs::write(&draft, text.to_string()).unwrap();
        fs::rename(draft, self.home.path().join(name)).unwrap();
    }

    /// Has exactly one read of a file fail during `act`. No byte on the disk changes.
    pub fn with_one_failed_read<T>(
        &self,
        (file, errno): (&str, Errno),
        skip: u32,
        act: impl FnOnce() -> T,
    ) -> T {
        let name = format!("fail-{file}");
        self.control(&name, format!("{} {skip}", errno.raw_os_error()));
        let result = act();
        assert!(!self.home.path().join(name).exists(), "no read was made");
        result
    }

    /// Moves the folder of a stopped node to or from a backup.
    pub fn copy(&self, from: &str, to: &str) {
        let [from, to] = [from, to].map(|name| self.home.path().join(name));
        fs::remove_dir_all(&to).ok();
        succeeds(Command::new("cp").arg("-a").args([from, to]));
    }

    pub fn syncs_during(&self, act: impl FnOnce()) -> String {
        self.control("syncs", "");
        act();
        self.syncs()
    }

    pub fn syncs(&self) -> String {
        fs::read_to_string(self.home.path().join("syncs")).unwrap()
    }
}

fn program_in(home: &Path) -> Command {
    let mut command = tidewater(&home.join("data"));
    command.env("LD_PRELOAD", &*SHIM).env("SHIM", home);
    command
}
