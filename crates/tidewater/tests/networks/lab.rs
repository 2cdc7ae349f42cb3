//! Hosts in network namespaces, the links between them, and nodes with default flags on them.
//!
//! A namespace has no name, and lasts only while a process of the test's holds it. So nothing is
//! added to the machine's own network, and nothing is left behind.

use std::{
    cell::Cell,
    fs::File,
    io::{BufRead, BufReader},
    os::fd::AsFd,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater::{
    api::{
        groups::{Created, Joins},
        node::Me,
    },
    client::Client,
    folder::Folder,
};
use tidewater_core::{
    GroupId,
    api::{Event, Group, Happening, Standing},
};

/// Only there to end a test that hangs. The times that matter are printed.
const PATIENCE: Duration = Duration::from_secs(120);
pub const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");

/// Ends the test, and says so, unless it may make namespaces and has the tools for them.
macro_rules! need {
    ($($tool:literal),*) => {
        if let Some(lack) = $crate::lab::lack(&[$($tool),*]) {
            // Past the test harness, which would show nothing of a test that passes.
            let test = std::thread::current().name().unwrap_or_default().to_owned();
            let line = format!("SKIPPED {test}: {lack}\n");
            return std::io::Write::write_all(&mut std::io::stderr(), line.as_bytes()).unwrap();
        }
    };
}
pub(crate) use need;

pub fn lack(tools: &[&str]) -> Option<String> {
    let works = |script: &str| shell(script).output().is_ok_and(|done| done.status.success());
    let missing =
        ["unshare", "ip"].iter().chain(tools).find(|it| !works(&format!("command -v {it}")));
    let may = || works("unshare -n ip link set lo up");
    missing.map(|tool| format!("{tool} is not installed")).or_else(|| {
        (!may())
            .then(|| "it may not make network namespaces; try `unshare -rn cargo test ...`".into())
    })
}

fn shell(script: &str) -> Command {
    let mut command = Command::new("sh");
    command.arg("-ec").arg(format!("PATH=$PATH:/usr/sbin:/sbin; {script}"));
    command
}

/// A child process that does not outlive its test.
pub struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

/// Starts a program, and waits for its first line.
fn start(command: &mut Command) -> Process {
    let mut process =
        Process(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
    let line = BufReader::new(process.0.stdout.as_mut().unwrap()).lines().next();
    assert!(line.is_some(), "{command:?} did not start");
    process
}

/// A machine.
pub struct Host {
    holder: Process,
    namespace: File,
}

impl Host {
    pub fn new() -> Host {
        let holder = start(&mut shell("exec unshare -n sh -c 'ip link set lo up; echo; exec cat'"));
        let namespace = File::open(format!("/proc/{}/ns/net", holder.0.id())).unwrap();
        Host { holder, namespace }
    }

    pub fn router() -> Host {
        let host = Host::new();
        host.sh(
            "echo 1 | tee /proc/sys/net/ipv4/ip_forward /proc/sys/net/ipv6/conf/all/forwarding",
        );
        host
    }

    /// Does something on this machine's network.
    pub fn within<T: Send>(&self, act: impl FnOnce() -> T + Send) -> T {
        let entered = || {
            move_into_link_name_space(self.namespace.as_fd(), Some(LinkNameSpaceType::Network))
                .unwrap();
            act()
        };
        thread::scope(|scope| scope.spawn(entered).join().unwrap())
    }

    #[track_caller]
    pub fn sh(&self, script: &str) -> String {
        let done = self.within(|| shell(script).output().unwrap());
        assert!(done.status.success(), "{script}: {}", String::from_utf8_lossy(&done.stderr));
        String::from_utf8(done.stdout).unwrap()
    }

    /// Runs a daemon.
    pub fn spawn(&self, script: &str) -> Process {
        self.within(|| start(&mut shell(&format!("echo; exec {script} >/dev/null 2>&1"))))
    }

    /// Lays a cable to another machine, and gives its ends these names.
    pub fn wire(&self, here: &str, other: &Host, there: &str) {
        let namespace = other.holder.0.id();
        self.sh(&format!("ip link add {here} up type veth peer name {there} netns {namespace}"));
        other.sh(&format!("ip link set {there} up"));
    }
}

/// What an access point gives its clients.
#[derive(Clone, Copy, PartialEq)]
pub enum Lease {
    /// An address in 10.N.0.0/24, and a default route.
    Ipv4,
    /// An address in fd00:N::/64, and a default route.
    Ipv6,
    /// An address in 192.168.8.0/24, like every pocket router's, and a default route.
    Pocket,
    Nothing,
}

/// An access point.
pub struct Wifi<'a> {
    router: &'a Host,
    number: u8,
    lease: Lease,
    clients: Cell<u8>,
}

impl<'a> Wifi<'a> {
    pub fn new(router: &'a Host, number: u8, lease: Lease) -> Wifi<'a> {
        let wifi = Wifi { router, number, lease, clients: Cell::new(1) };
        router.sh(&format!("ip link add lan{number} up type bridge mcast_snooping 0"));
        if let Some((address, bits)) = wifi.address(1) {
            router.sh(&format!("ip address add {address}/{bits} dev lan{number}"));
        }
        wifi
    }

    /// One on a router that is a client of this one, and hides its own clients behind NAT.
    pub fn pocket<'b>(&self, router: &'b Host) -> Wifi<'b> {
        self.join(router);
        router.sh(
            "nft 'add table nat; add chain nat out { type nat hook postrouting priority 100; }; \
                   add rule nat out oifname wlan0 masquerade random'",
        );
        Wifi::new(router, 0, Lease::Pocket)
    }

    /// Does what association and DHCP would: leaves any other network, and takes the next address.
    pub fn join(&self, host: &Host) {
        host.sh("ip link delete wlan0 2>/dev/null || true");
        self.join_by(host, "wlan0");
        if let Some((gateway, _)) = self.address(1) {
            host.sh(&format!("ip route add default via {gateway} dev wlan0"));
        }
    }

    /// Joins by one more interface, and takes no route.
    pub fn join_by(&self, host: &Host, interface: &str) {
        self.clients.update(|clients| clients + 1);
        let port = format!("p{}-{}", self.number, self.clients.get());
        self.router.wire(&port, host, interface);
        self.router.sh(&format!("ip link set {port} master lan{}", self.number));
        if let Some((address, bits)) = self.address(self.clients.get()) {
            host.sh(&format!("ip address add {address}/{bits} dev {interface}"));
        }
    }

    /// A new machine on it, with a node.
    pub fn node(&self) -> Node {
        let host = Host::new();
        self.join(&host);
        Node::start(host)
    }

    pub fn nodes<const COUNT: usize>(&self) -> [Node; COUNT] {
        std::array::from_fn(|_| self.node())
    }

    fn address(&self, client: u8) -> Option<(String, u8)> {
        match self.lease {
            Lease::Ipv4 => Some((format!("10.{}.0.{client}", self.number), 24)),
            Lease::Ipv6 => Some((format!("fd00:{}::{client}", self.number), 64)),
            Lease::Pocket => Some((format!("192.168.8.{client}"), 24)),
            Lease::Nothing => None,
        }
    }
}

/// `tidewater node`, with no flag but its folder.
pub struct Node {
    process: Option<Process>,
    pub host: Host,
    data: PathBuf,
    _home: Option<TempDir>,
}

impl Node {
    pub fn start(host: Host) -> Node {
        let home = TempDir::new().unwrap();
        let node = Node::start_in(host, &home.path().join("data"));
        Node { _home: Some(home), ..node }
    }

    pub fn start_in(host: Host, data: &Path) -> Node {
        let mut node = Node { process: None, host, data: data.to_owned(), _home: None };
        node.restart();
        node
    }

    /// Starts it again with these settings.
    pub fn configure(&mut self, settings: &str) {
        std::fs::write(self.data.join("config.toml"), settings).unwrap();
        self.restart();
    }

    pub fn kill(&mut self) {
        self.process = None;
    }

    pub fn restart(&mut self) {
        self.kill();
        let mut command = self.command(&["node"]);
        command.env("TIDEWATER_LOG", std::env::var("TIDEWATER_LOG").unwrap_or("error".into()));
        command
            .env("TIDEWATER_PHONE_PROGRAM", crate::guest::program_in(self.data.parent().unwrap()));
        self.process = Some(self.host.within(|| start(&mut command)));
    }

    fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(PROGRAM);
        command.arg("--data").arg(&self.data).args(args);
        command
    }

    /// What a command prints.
    pub fn cli(&self, args: &[&str]) -> String {
        let done = self.host.within(|| self.command(args).output().unwrap());
        String::from_utf8([done.stdout, done.stderr].concat()).unwrap()
    }

    fn api<T: Send>(&self, call: impl FnOnce(Client) -> T + Send) -> T {
        self.host.within(|| call(Client::of(&Folder::at(&self.data)).unwrap()))
    }

    pub fn get<T: DeserializeOwned + Send>(&self, path: &str) -> T {
        self.api(|api| api.get(path).unwrap())
    }

    pub fn put(&self, path: &str, body: Value) -> Value {
        self.api(|api| api.put(path, body).unwrap())
    }

    /// Expects a phone at this address.
    pub fn serve_phones(&self, ip: &str) {
        self.put("/v1/phone-listener", json!({ "address": format!("{ip}:4749") }));
        self.api(|api| api.post::<Value>("/v1/phones", json!({ "name": "phone" })).unwrap());
    }

    pub fn card(&self) -> String {
        self.get::<Me>("/v1/me").card
    }

    /// Waits until its card has this address, and gives the card.
    #[track_caller]
    pub fn card_with(&self, ip: &str) -> String {
        let lists = || self.get::<Value>("/v1/me/address")["addresses"].to_string().contains(ip);
        eventually("the card has the new address", lists);
        self.card()
    }

    /// Founds a group, and adds these cards.
    pub fn invite(&self, cards: &[String]) -> GroupId {
        self.api(|api| {
            let Created { id } = api.post("/v1/groups", json!({ "name": "ops" })).unwrap();
            let _: Joins =
                api.post(&format!("/v1/groups/{id}/members"), json!({ "cards": cards })).unwrap();
            id
        })
    }

    fn is_in(&self, group: GroupId) -> bool {
        let group = self.api(|api| api.get::<Group>(&format!("/v1/groups/{group}")));
        group.is_ok_and(|it| it.standing == Standing::Member)
    }

    pub fn send(&self, group: GroupId, text: &str) {
        let (path, draft) = (format!("/v1/groups/{group}/messages"), json!({ "text": text }));
        self.api(|api| api.post::<Value>(&path, draft).unwrap());
    }

    pub fn refresh(&self, group: GroupId) {
        self.api(|api| api.post::<Value>(&format!("/v1/groups/{group}/refresh"), ()).unwrap());
    }

    /// What it has been shown, in order.
    pub fn texts(&self) -> Vec<String> {
        let (mut texts, mut cursor) = (Vec::new(), 0);
        while let page = self.get::<Vec<Event>>(&format!("/v1/events?after={cursor}"))
            && let Some(last) = page.last()
        {
            cursor = last.cursor;
            texts.extend(page.into_iter().filter_map(|event| match event.what {
                Happening::Shown(message) => Some(message.content.text),
                _ => None,
            }));
        }
        texts
    }

    /// Waits until the doctor has a line of this level that says this.
    #[track_caller]
    pub fn await_diagnosis(&self, level: &str, words: &str) {
        let (began, says) =
            (Instant::now(), |line: &str| line.starts_with(level) && line.contains(words));
        while let said = self.cli(&["doctor"])
            && !said.lines().any(says)
        {
            assert!(began.elapsed() < PATIENCE, "the doctor never said {words:?}:\n{said}");
            thread::sleep(Duration::from_millis(200));
        }
    }

    #[track_caller]
    pub fn assert_not_called_ok(&self, address: &str) {
        let said = self.cli(&["doctor"]);
        assert!(
            !said.lines().any(|line| line.starts_with("ok") && line.contains(address)),
            "{said}"
        );
    }
}

/// A group of these nodes, founded by the first, in which all have chatted.
#[track_caller]
pub fn team(nodes: &[&Node]) -> GroupId {
    let group = nodes[0].invite(&Vec::from_iter(nodes[1..].iter().map(|node| node.card())));
    chat(group, nodes);
    group
}

/// Has each write as soon as it is in the group, and waits until all have been shown everything.
#[track_caller]
pub fn chat(group: GroupId, nodes: &[&Node]) {
    let round = format!("{:?}", Instant::now());
    let text = |node: usize| format!("{round} {node}");
    for (number, node) in nodes.iter().enumerate() {
        eventually("the node is a member", || node.is_in(group));
        node.send(group, &text(number));
    }
    for (reader, node) in nodes.iter().enumerate() {
        eventually("all messages are shown", || {
            let shown = node.texts();
            (0..nodes.len()).all(|sender| sender == reader || shown.contains(&text(sender)))
        });
    }
}

/// Does something, and prints how long it took.
pub fn timed<T>(what: &str, act: impl FnOnce() -> T) -> T {
    let (began, result) = (Instant::now(), act());
    println!("TIME {:5.1} s  {what}", began.elapsed().as_secs_f32());
    result
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "it never came about that {what}");
        thread::sleep(Duration::from_millis(50));
    }
}
