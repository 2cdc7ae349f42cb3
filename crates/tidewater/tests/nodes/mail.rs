//! Mail between real nodes that have no link, from the command line.

use std::{fs, net::UdpSocket, thread, time::Duration};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tidewater_core::{
    GroupId,
    api::{DeliveryState, Mail},
    mail::stick,
};

use crate::harness::{Node, PRIVATE, eventually, fails_saying, tidewater};

/// Longer than a node takes for a mere hiccup.
const NAP: Duration = Duration::from_secs(12);

fn signal(node: &Node, signal: Signal) {
    kill_process(Pid::from_raw(node.process.0.id() as i32).unwrap(), signal).unwrap();
}

/// Its socket is filled too. That would keep what comes meanwhile, as a radio that is off does not.
fn put_to_sleep(node: &Node) {
    signal(node, Signal::STOP);
    thread::sleep(Duration::from_millis(200));
    let (socket, port) = (UdpSocket::bind("127.0.0.1:0").unwrap(), node.api.endpoint().listen);
    for length in [60_000, 1] {
        (0..1000).for_each(|_| _ = socket.send_to(&vec![0; length], port).unwrap());
    }
}

/// Two members of a group, who have both been killed. Their ports swallow whatever is sent there.
struct Parted {
    group: GroupId,
    homes: [Node; 2],
    _ports: [UdpSocket; 2],
}

impl Parted {
    fn new() -> Parted {
        let mut homes = ["Base", "Boat 1"].map(|name| {
            let node = Node::start();
            node.cli(&["name", name]);
            node
        });
        let group = homes[0].found(&[&homes[1]]);
        homes[1].accept(group);
        homes[1].send(group, "here");
        homes[0].await_inbox(&["here"]);
        let _ports = homes.each_mut().map(|node| {
            node.kill();
            UdpSocket::bind(node.api.endpoint().listen).unwrap()
        });
        Parted { group, homes, _ports }
    }

    /// Starts one at a new address. What its user writes waits for their one tap.
    fn restart(&self, at: usize, send: &[&str]) -> (Node, String) {
        let node = Node::start_in(&self.homes[at].data, &PRIVATE);
        let id = node.cli(&[&["send", "ops"], send].concat());
        eventually("it is alone", || node.group(self.group).unwrap().is_alone);
        assert_eq!(node.api.get::<Mail>("/v1/mail").unwrap().held_back, [self.group]);
        node.api.delete::<Value>("/v1/unheard").unwrap();
        self.await_sent(&node, &id);
        (node, id)
    }

    fn await_sent(&self, node: &Node, id: &str) {
        let state = || node.delivery(self.group, id.parse().unwrap()).state;
        eventually("it is sealed", || state() == DeliveryState::Sent);
    }
}

#[test]
fn two_who_are_never_awake_together_talk_through_a_box_with_one_tap_after_a_restart_and_none_after_a_sleep()
 {
    let (parted, the_box) = (Parted::new(), Node::start());
    the_box.cli(&["mail", "carry", "on"]);
    let [base, boat] = [(0, "one"), (1, "two")].map(|(at, text)| {
        let (node, _) = parted.restart(at, &[text]);
        node.cli(&["mail", "use", &the_box.me().card]);
        assert!(node.cli(&["mail", "exchange"]).contains("in reach, last exchange"));
        put_to_sleep(&node);
        node
    });
    let bundles = || the_box.api.get::<Mail>("/v1/mail").unwrap().bag.unwrap().bytes;
    // Shorthand leaves capitals as long as they are.
    for (node, text) in [(&base, "THREE"), (&boat, "FOUR")] {
        thread::sleep(NAP);
        signal(node, Signal::CONT);
        let before = bundles();
        node.send(parted.group, &text.repeat(3000));
        eventually("the box has it", || bundles() > before + 12_000);
        put_to_sleep(node);
    }

    signal(&base, Signal::CONT);
    base.await_inbox(&["here", "two", &"FOUR".repeat(3000)]);
    assert!(
        base.group(parted.group).unwrap().members.iter().all(|it| it.last_heard_ms_ago.is_none())
    );
    drop(base);
    signal(&boat, Signal::CONT);
    boat.await_inbox(&["one", &"THREE".repeat(3000)]);
    assert!(the_box.events().is_empty());
}

#[test]
fn an_order_and_its_acknowledgement_cross_by_a_file_and_a_bad_file_is_called_what_it_is() {
    let (parted, stick) = (Parted::new(), TempDir::new().unwrap());
    let [out, back, bad] =
        ["out", "back", "bad"].map(|it| format!("{}/{it}", stick.path().display()));
    let (base, id) = parted.restart(0, &["evacuate", "--acknowledge", "everyone"]);
    assert!(base.cli(&["mail", "write", &out]).starts_with("Wrote "));
    fails_saying(tidewater(&base.data).args(["mail", "write", &out]), "is there already");
    fails_saying(tidewater(&base.data).args(["mail", "exchange"]), "knows no box or courier");
    fails_saying(tidewater(&base.data).args(["mail", "use", &base.me().card]), "own card");
    signal(&base, Signal::STOP);

    let (mut boat, _) = parted.restart(1, &["all quiet"]);
    let sound = fs::read(&out).unwrap();
    let swollen = [&sound[..100], &vec![0; 20 << 20], stick::HEADER, stick::END].concat();
    for (bytes, advice) in [
        (&[][..], "not a file of mail"),
        (&vec![b'x'; 20 << 20], "not a file of mail"),
        (&sound[..100], "The end of the file is missing"),
        (&swollen, "too large to be mail"),
    ] {
        fs::write(&bad, bytes).unwrap();
        fails_saying(tidewater(&boat.data).args(["mail", "load", &bad]), advice);
    }
    assert!(Node::start().cli(&["mail", "load", &out]).ends_with("not for you."));
    assert!(boat.cli(&["mail", "load", &out]).contains("taken, with 1 new message"));
    assert!(boat.cli(&["mail", "load", &out]).ends_with("nothing new."));
    boat.cli(&["acknowledge", "ops", &id]);
    boat.cli(&["mail", "write", &back]);
    assert_eq!(boat.in_app(parted.group).len(), 3);
    boat.kill();

    signal(&base, Signal::CONT);
    base.cli(&["mail", "load", &back]);
    assert!(
        base.cli(&["roll-call", "ops", &id, "--wait", "1"]).contains("Acknowledged by 1: Boat 1")
    );
    assert_eq!(base.inbox(), ["here", "all quiet"]);
}
