//! A node in a process of its own, with the program's driver, socket and store. The one difference
//! is that it writes each frame that it receives to a file.

use std::{
    env,
    fs::{self, File},
    io::{BufRead, BufReader, Lines, Write, stdin},
    net::SocketAddr,
    path::{Path, PathBuf},
    process::{Child, ChildStdout, Command, Stdio},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater::driver::{Driver, Opened, Recipe, Socket, Started};
use tidewater_core::{
    Config, GroupId, Identity, Node, Now,
    api::{self, Content, EpochId, Happening},
    forensics,
    messages::sealed::Sealed,
};
use tidewater_store::Store;

/// Only there to end a test that hangs.
const PATIENCE: Duration = Duration::from_secs(300);
const SETUP: &str = "TIDEWATER_WIRETAP";
/// Tells an answer from what the test runner prints.
const ANSWER: &str = "answer: ";

#[derive(Serialize, Deserialize)]
pub enum Order {
    Address,
    Found,
    /// For someone who is about to be invited to this group.
    Card(GroupId),
    Add(GroupId, Vec<String>),
    Refresh(GroupId),
    Send(GroupId, String),
    Head(GroupId),
    Inbox,
}

pub struct Tapped {
    process: Child,
    answers: Lines<BufReader<ChildStdout>>,
    home: TempDir,
    number: u8,
    address: SocketAddr,
}

impl Tapped {
    pub fn start(number: u8) -> Tapped {
        let (home, address) = (TempDir::new().unwrap(), ([127, 0, 0, 1], 0).into());
        let (process, answers) = spawn(home.path(), number, address);
        let mut node = Tapped { process, answers, home, number, address };
        node.address = node.obey(&Order::Address);
        node
    }

    pub fn kill(&mut self) {
        self.process.kill().ok();
        self.process.wait().ok();
    }

    pub fn start_again(&mut self) {
        (self.process, self.answers) = spawn(self.home.path(), self.number, self.address);
    }

    pub fn obey<T: DeserializeOwned>(&mut self, order: &Order) -> T {
        writeln!(self.process.stdin.as_ref().unwrap(), "{}", json!(order)).unwrap();
        let answer = |line: String| serde_json::from_str(line.split_once(ANSWER)?.1).ok();
        self.answers.by_ref().map_while(Result::ok).find_map(answer).expect("the node has ended")
    }

    pub fn card(&mut self, group: GroupId) -> String {
        self.obey(&Order::Card(group))
    }

    pub fn head(&mut self, group: GroupId) -> Option<EpochId> {
        self.obey(&Order::Head(group))
    }

    pub fn process_id(&self) -> u32 {
        self.process.id()
    }

    pub fn identity(&self) -> Identity {
        identity(self.number)
    }

    pub fn folder(&self) -> PathBuf {
        self.home.path().join("data")
    }

    /// All that it has received, end to end.
    pub fn frames(&self) -> Vec<u8> {
        fs::read(self.home.path().join("frames")).unwrap()
    }

    /// What is on its disk, once it has ended.
    pub fn sealed_messages(&self, group: GroupId) -> Vec<Sealed> {
        let store = Store::open(&self.folder(), &self.identity().derive_key("database")).unwrap();
        forensics::sealed_messages(&*store.disk(), group)
    }
}

impl Drop for Tapped {
    fn drop(&mut self) {
        self.kill();
    }
}

pub fn eventually<T>(what: &str, mut found: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        match found() {
            Some(found) => return found,
            None => thread::sleep(Duration::from_millis(20)),
        }
        assert!(began.elapsed() < PATIENCE, "it never came about that {what}");
    }
}

fn identity(number: u8) -> Identity {
    Identity::from_secret(&[number; 32])
}

fn spawn(home: &Path, number: u8, at: SocketAddr) -> (Child, Lines<BufReader<ChildStdout>>) {
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(["--exact", "wiretap::node", "--ignored", "--nocapture"]);
    command.env(SETUP, json!([home, number, at]).to_string());
    let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let answers = BufReader::new(process.stdout.take().unwrap()).lines();
    (process, answers)
}

#[tokio::test]
#[ignore = "it is no test, but what the tests run as a process"]
async fn node() {
    let Ok(setup) = env::var(SETUP) else { return };
    let (home, number, address): (PathBuf, u8, SocketAddr) = serde_json::from_str(&setup).unwrap();
    let socket = Socket::bind(address).unwrap();
    let (folder, config) = (home.join("data"), Config::new(socket.address()));
    fs::create_dir_all(&folder).unwrap();
    let recipe = Recipe { folder, identity: identity(number), config };
    let (driver, mut opened) = Driver::open(recipe, socket, 0).unwrap();

    let (tap, frames) = mpsc::channel::<Vec<u8>>();
    let Started::Open(Opened { node, .. }) = &mut opened else { panic!("the disk is full") };
    node.tap_frames(tap);
    let mut file = File::options().create(true).append(true).open(home.join("frames")).unwrap();
    thread::spawn(move || frames.iter().for_each(|frame| file.write_all(&frame).unwrap()));

    let (handle, (reader, mut lines)) = (driver.handle(), tokio::sync::mpsc::channel(1));
    thread::spawn(move || stdin().lines().try_for_each(|line| reader.blocking_send(line.unwrap())));
    let serve = async {
        while let Some(line) = lines.recv().await {
            let order = serde_json::from_str(&line).unwrap();
            let answer = handle.command(|node, now| carry_out(node, now, order)).await;
            println!("{ANSWER}{}", answer.unwrap());
        }
    };
    driver.run(opened, serve).await.unwrap();
}

fn carry_out(node: &mut Node, now: Now, order: Order) -> Result<Value, api::Error> {
    Ok(match order {
        Order::Address => json!(node.addresses()[0]),
        Order::Found => json!(node.create_group(now, "River")?),
        Order::Card(group) => {
            node.accept_in_advance(group);
            json!(node.card())
        }
        Order::Add(group, cards) => node.add(now, group, &cards).map(|_| Value::Null)?,
        Order::Refresh(group) => node.refresh(now, group).map(|_| Value::Null)?,
        Order::Send(group, text) => {
            let content = Content { text, ..Content::default() };
            node.send(now, group, content, None).map(|_| Value::Null)?
        }
        Order::Head(group) => json!(node.group(now, group).ok().and_then(|it| Some(it.epoch?.id))),
        Order::Inbox => {
            let events = node.events_after(0, usize::MAX)?.into_iter();
            let text = |event: api::Event| match event.what {
                Happening::Shown(message) => Some(message.content.text),
                _ => None,
            };
            events.filter_map(text).collect()
        }
    })
}
