//! A full disk, a damaged one, and a flood. These use Linux's `prlimit` and `/proc`.

use std::{
    fs,
    io::{Read, Write},
    net::{SocketAddr, UdpSocket},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater::{api::node::Disk, driver::Space, random::random_bytes};
use tidewater_core::{
    Entropy, Identity, MAX_DATAGRAM_BYTES, PersonId,
    api::{DeliveryState, Group, Stats},
    net::{Class, Net, Outgoing},
};

use crate::harness::{
    Node, PRIVATE, Process, eventually, fails_saying, refusal, shown_text, tidewater,
};

const JUNK_PER_SECOND: u32 = 50_000;
const JUNK_IN_ALL: u32 = 5 * JUNK_PER_SECOND;

/// With a file size limit of zero, every write of the process fails. That needs no root.
fn set_disk_full(node: &Node, is_full: bool) {
    let usual = getrlimit(Resource::Fsize);
    let limit = if is_full { Rlimit { current: Some(0), ..usual } } else { usual };
    prlimit(Some(Pid::from_child(&node.process.0)), Resource::Fsize, limit).unwrap();
}

pub fn peak_memory_kib(node: &Node) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", node.process.0.id())).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse().unwrap()
}

#[test]
fn a_send_on_a_full_disk_is_refused_and_the_node_recovers_by_itself() {
    let (a, b) = (Node::start(), Node::start());
    let group = a.found(&[&b]);
    a.send(group, "before");
    let stream = a.api.follow(0).unwrap();

    set_disk_full(&a, true);
    let draft = json!({ "text": "during", "retry_key": "k" });
    assert_eq!(refusal(a.try_send(group, draft.clone())), "503 disk_failing");
    assert!(stream.count() > 0, "the stream ends, so that its client asks what is wrong");
    fails_saying(tidewater(&a.data).arg("doctor"), "disk");
    assert!(a.api.text("/metrics").unwrap().contains("tidewater_up 0"));
    eventually("it is logged", || a.log().contains("its disk is failing"));

    set_disk_full(&a, false);
    eventually("the node is back", || a.try_send(group, draft.clone()).is_ok());
    a.send(group, "after");
    b.await_inbox(&["before", "during", "after"]);
}

#[test]
fn a_member_with_a_full_disk_does_not_acknowledge() {
    let [a, b, c] = [(); 3].map(|()| Node::start());
    let group = a.found(&[&b, &c]);
    a.await_saved(group, a.send(group, "first"));

    set_disk_full(&c, true);
    let id = a.send(group, "second");
    eventually("its disk fails", || c.api.get::<Disk>("/v1/disk").unwrap().is_read_only);
    assert_eq!(c.inbox(), ["first"]);
    eventually("the other acknowledges", || !a.delivery(group, id).holders.is_empty());
    let delivery = a.delivery(group, id);
    assert_eq!((delivery.state, delivery.holders), (DeliveryState::Sent, vec![b.me().id]));

    set_disk_full(&c, false);
    a.await_saved(group, id);
    c.await_inbox(&["first", "second"]);
}

/// A small disk that only this test sees, for as long as the process lives.
fn small_disk(at: &Path) -> (Process, PathBuf) {
    let script = r#"mount -t tmpfs -o size=8m tmpfs "$0" && echo && exec sleep infinity"#;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script]).arg(at).stdout(Stdio::piped());
    let mut holder = Process(command.spawn().unwrap());
    holder
        .0
        .stdout
        .as_mut()
        .unwrap()
        .read_exact(&mut [0])
        .expect("this test needs user namespaces");
    let seen = PathBuf::from(format!("/proc/{}/root{}", holder.0.id(), at.display()));
    (holder, seen)
}

#[test]
fn a_disk_that_another_program_fills_stays_readable_also_after_a_restart() {
    let home = TempDir::new().unwrap();
    let (holder, disk) = small_disk(home.path());
    let start = |listen: &str| {
        let mut command = Command::new("nsenter");
        command.args([
            "--user",
            "--mount",
            "--preserve-credentials",
            "--target",
            &holder.0.id().to_string(),
        ]);
        command.arg(env!("CARGO_BIN_EXE_tidewater")).arg("--data").arg(home.path().join("data"));
        let mut flags = [&PRIVATE[..], &["--reserve-mb", "1"]].concat();
        flags[1] = listen;
        Node::start_as(command, &disk.join("data"), &flags)
    };
    let fill = || {
        let mut filler =
            fs::File::options().create(true).append(true).open(disk.join("filler")).unwrap();
        while filler.write_all(&[1; 4096]).is_ok() {}
    };
    let (base, mut boat) = (Node::start(), start("127.0.0.1:0"));
    let (group, listen) = (base.found(&[&boat]), boat.api.endpoint().listen.to_string());
    let draft = |boat: &Node, text| {
        boat.api
            .put::<Value>(&format!("/v1/app/conversations/{group}/draft"), json!({ "text": text }))
    };
    boat.accept(group);
    draft(&boat, "Half a thought").unwrap();
    // The app's index has yet to hear of it.
    base.send(group, "Meet at the north ramp");
    boat.await_inbox(&["Meet at the north ramp"]);

    fill();
    for _ in 0..3 {
        eventually("it is stopped", || {
            let renamed = boat
                .api
                .put::<Value>("/v1/me", json!({ "name": "x".repeat(fastrand::usize(1..80)) }));
            fill();
            renamed.is_err() && boat.api.get::<Disk>("/v1/disk").unwrap().is_read_only
        });
        assert_eq!(refusal(boat.try_send(group, json!({ "text": "lost" }))), "503 disk_failing");
        assert!(boat.cli(&["read"]).contains("north ramp"));
        assert_eq!(boat.in_app(group), ["Meet at the north ramp"]);
        assert_eq!(boat.conversations()[0]["draft"]["content"]["text"], "Half a thought");
        fails_saying(tidewater(&boat.data).arg("doctor"), "the disk is full");
        boat.kill();
        fill();
        boat = start(&listen);
    }
    assert_eq!(refusal(draft(&boat, "Not kept")), "503 disk_failing");

    base.send(group, "Bring fuel");
    fs::remove_file(disk.join("filler")).unwrap();
    boat.await_inbox(&["Meet at the north ramp", "Bring fuel"]);
    draft(&boat, "Kept").unwrap();
    boat.send(group, "On our way");
    base.await_inbox(&["On our way"]);
    assert!(!boat.log().contains("is a copy") && !boat.log().contains("index again"));
}

#[test]
fn a_disk_that_has_been_filling_is_announced_days_ahead_also_after_a_restart() {
    let mut node = Node::start();
    let spare = node.api.get::<Space>("/v1/disk").unwrap().spare_bytes.unwrap();
    assert!(!node.cli(&["status"]).contains("WARNING"));
    // A day in which it lost a little over a quarter of what it has now.
    let samples = Vec::from_iter((0..=144).rev().map(|ago| spare + spare * ago * 2 / 7 / 144));
    fs::write(node.data.join("space.json"), json!(samples).to_string()).unwrap();
    node.kill();
    node.start_again();

    let space: Space = node.api.get("/v1/disk").unwrap();
    assert!(space.is_filling && space.full_in_hours > Some(24), "{space:?}");
    assert!(node.cli(&["status"]).contains("free some space"));
    assert!(node.log().contains("the disk is filling"));
}

#[test]
fn a_node_at_its_reserve_takes_no_messages_says_so_and_can_still_remove_someone() {
    let (a, b) = (Node::start(), Node::start());
    // No disk has this much free.
    let c = Node::start_with(&[&PRIVATE[..], &["--reserve-mb", "4000000000"]].concat());
    let group = a.found(&[&b, &c]);
    let id = a.send(group, "not for a full disk");
    eventually("the other acknowledges", || !a.delivery(group, id).holders.is_empty());

    assert_eq!(refusal(c.try_send(group, json!({ "text": "no room" }))), "503 disk_full");
    fails_saying(tidewater(&c.data).arg("doctor"), "too full for messages");
    assert!(c.log().contains("the disk is nearly full"));
    c.cli(&["group", "remove", &group.to_string(), &b.me().id.to_string()]);
    eventually("the removal is carried out", || {
        let view = a.api.get::<Group>(&format!("/v1/groups/{group}")).unwrap();
        view.epoch.is_some_and(|epoch| epoch.roster.len() == 2)
    });
    assert_eq!(a.delivery(group, id).holders, [b.me().id]);
}

#[test]
fn a_damaged_store_is_set_aside_and_refilled_by_peers() {
    let [a, b, mut c] = [(); 3].map(|()| Node::start());
    let group = a.found(&[&b, &c]);
    a.await_saved(group, a.send(group, "kept elsewhere"));
    c.stop();
    fs::write(c.data.join("store/rows.db"), *random_bytes::<8192>()).unwrap();

    c.start_again();
    a.send(group, "are you there");
    c.await_inbox(&["kept elsewhere", "are you there"]);
    // Also after a restart, and until the old files are deleted.
    c.stop();
    c.start_again();
    let is_told = |node: &Node| {
        let Disk { set_aside, .. } = node.api.get("/v1/disk").unwrap();
        let says = |command| tidewater(&node.data).arg(command).output().unwrap().stdout;
        let says = |command| String::from_utf8(says(command)).unwrap().contains("set aside");
        [!set_aside.is_empty(), says("status"), says("doctor")]
    };
    assert_eq!((is_told(&c), is_told(&a)), ([true; 3], [false; 3]));
    fs::remove_dir_all(c.data.join("damaged-1")).unwrap();
    assert_eq!(is_told(&c), [false; 3]);
}

/// Sends numbered datagrams from many ports, at an even rate.
fn flood(target: SocketAddr, mut junk: impl FnMut(u32) -> Vec<u8>) {
    let sockets = [(); 64].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let start = Instant::now();
    for (n, socket) in (0..JUNK_IN_ALL).zip(sockets.iter().cycle()) {
        socket.send_to(&junk(n), target).unwrap();
        let due = Duration::from_secs(n.into()) / JUNK_PER_SECOND;
        if let Some(early) = due.checked_sub(start.elapsed()) {
            thread::sleep(early);
        }
    }
}

#[test]
fn chat_goes_on_under_a_flood_of_junk_and_memory_stays_bounded() {
    chat_under_flood(|_| {
        |n| {
            let junk = random_bytes::<{ MAX_DATAGRAM_BYTES + 100 }>();
            junk[..n as usize * 7 % junk.len()].to_vec()
        }
    });
}

/// The costliest junk there is. Each has to be answered as if it were new, up to the node's limit.
#[test]
fn chat_goes_on_under_a_flood_of_replayed_openings() {
    chat_under_flood(|victim| {
        let (now, nowhere) = (Default::default(), ([127, 0, 0, 1], 9).into());
        let opening = |_| {
            let mut links =
                Net::<()>::new(Identity::from_secret(&[1; 32]), Entropy::new(*random_bytes()));
            links.locate(now, victim, &[nowhere]);
            let ping = Outgoing {
                class: Class::Live,
                bytes: [].into(),
                subject: None,
                is_vital: false,
                is_digest: false,
                token: None,
            };
            links.send(now, victim, ping);
            links.poll_transmit(now).unwrap().bytes
        };
        let openings: Vec<_> = (0..101).map(opening).collect();
        move |n| openings[n as usize % openings.len()].clone()
    });
}

fn chat_under_flood<J: FnMut(u32) -> Vec<u8> + Send + 'static>(junk_for: impl Fn(PersonId) -> J) {
    // The log is kept at its usual level, or this would measure the logging.
    let flags = [&PRIVATE[..], &["--log", "info"]].concat();
    let (a, b) = (Node::start(), Node::start_with(&flags));
    let group = a.found(&[&b]);
    let mut inbox = b.api.follow(0).unwrap().map(Result::unwrap).filter_map(shown_text);
    let mut time_one = |text: String| {
        let start = Instant::now();
        a.send(group, &text);
        assert_eq!(inbox.next(), Some(text));
        start.elapsed()
    };
    time_one("warming up".to_owned());
    let memory_before = peak_memory_kib(&b);

    let junk = junk_for(b.me().id);
    let (target, start) = (b.api.endpoint().listen, Instant::now());
    let flooder = thread::spawn(move || flood(target, junk));
    let mut waits = Vec::new();
    while !flooder.is_finished() {
        waits.push(time_one(format!("message {}", waits.len())));
        thread::sleep(Duration::from_millis(25));
    }
    flooder.join().unwrap();

    waits.sort();
    let rejected = b.api.get::<Stats>("/v1/stats").unwrap().datagrams_rejected;
    let growth_kib = peak_memory_kib(&b) - memory_before;
    println!(
        "{rejected} of {JUNK_IN_ALL} junk datagrams reached the node in {:.1?}; {} messages waited \
         {:.1?} at the median and {:.1?} at worst; peak memory grew by {growth_kib} KiB \
         from {memory_before}",
        start.elapsed(),
        waits.len(),
        waits[waits.len() / 2],
        waits[waits.len() - 1],
    );
    assert!(rejected > 0 && waits.len() > 1, "no message got through while the flood lasted");
    // Keeping even 32 bytes of each datagram would take more than this.
    assert!(growth_kib < 7_500);
}

/// The same route is open to everyone on the phones' Wi-Fi, for 256 connections.
#[test]
fn callers_without_a_token_cannot_fill_the_memory() {
    let node = Node::start();
    let (before, host) = (peak_memory_kib(&node), &node.api.endpoint().url["http://".len()..]);
    let head = format!(
        "POST /pair HTTP/1.1\r\nHost: {host}\r\nContent-Type: application/json\r\n\
         Content-Length: 1048576\r\n\r\n"
    );
    let stall = |_| {
        let mut stream = std::net::TcpStream::connect(host).unwrap();
        std::io::Write::write_all(&mut stream, &[head.as_bytes(), &[b' '; 1_048_000]].concat())
            .ok();
        stream
    };
    let _open = Vec::from_iter((0..256).map(stall));
    thread::sleep(Duration::from_secs(2));
    let growth_kib = peak_memory_kib(&node) - before;
    assert!(growth_kib < 50_000, "it has grown by {growth_kib} KiB");
}
