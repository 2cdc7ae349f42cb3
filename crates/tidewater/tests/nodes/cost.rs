//! What a node spends, in counts.

use std::{
    io::{Read, Write},
    net::TcpStream,
    time::{Duration, Instant},
};

use tidewater::api::alarms::Alarms;

use crate::{harness::Node, shim::Shimmed};

/// So many that most are not asked for a receipt.
fn base_and_readers() -> (Node, [Shimmed; 8], tidewater_core::GroupId) {
    let (base, readers) = (Node::start(), [(); 8].map(|()| Shimmed::start()));
    let group = base.found(&readers.each_ref().map(|it| &it.node));
    readers.iter().for_each(|it| it.node.accept(group));
    (base, readers, group)
}

/// How many syncs all readers have for each message, and how many of those may be lazy ones.
fn syncs_for_a_message<T>(client: impl Fn(&Node) -> T) -> (f32, f32) {
    let (base, readers, group) = base_and_readers();
    let _clients = readers.each_ref().map(|it| client(&it.node));
    let (texts, began) = (Vec::from_iter((0..60).map(|n| format!("Report {n}"))), Instant::now());
    readers.iter().for_each(|it| it.control("syncs", ""));
    for text in &texts {
        base.await_saved(group, base.send(group, text));
        std::thread::sleep(Duration::from_millis(30));
    }
    let syncs: usize = readers.iter().map(|it| it.syncs().matches("journal").count()).sum();
    let lazy = readers.len() as f32 * began.elapsed().as_secs_f32() / 3.0;
    let texts = Vec::from_iter(texts.iter().map(String::as_str));
    readers.iter().for_each(|it| it.node.await_inbox(&texts));
    (syncs as f32 / texts.len() as f32, lazy / texts.len() as f32)
}

fn request(node: &Node, path: &str) -> TcpStream {
    let endpoint = node.api.endpoint();
    let mut stream = TcpStream::connect(endpoint.url.trim_start_matches("http://")).unwrap();
    let headers = format!("Host: localhost\r\nAuthorization: Bearer {}", endpoint.token);
    write!(stream, "GET {path} HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
    stream
}

pub fn follow_events(node: &Node) -> TcpStream {
    let mut stream = request(node, "/v1/events/stream");
    let mut status = [0; 12];
    stream.read_exact(&mut status).unwrap();
    assert_eq!(&status, b"HTTP/1.1 200");
    stream
}

#[test]
fn of_readers_with_no_client_only_those_who_give_a_receipt_sync_for_each_message() {
    let (syncs, lazy) = syncs_for_a_message(|_| ());
    assert!((2.0..5.0 + lazy).contains(&syncs), "{syncs} syncs, of which {lazy} may be lazy");
}

#[test]
fn so_it_is_while_each_has_a_client_that_waits_for_alarms() {
    let (syncs, lazy) = syncs_for_a_message(|node| {
        let Alarms { tag, .. } = node.api.get("/v1/alarms").unwrap();
        request(node, &format!("/v1/alarms?after={tag}&wait_s=300"))
    });
    assert!((2.0..5.0 + lazy).contains(&syncs), "{syncs} syncs, of which {lazy} may be lazy");
}

#[test]
fn readers_whose_events_are_followed_sync_for_each_message() {
    let (syncs, _) = syncs_for_a_message(follow_events);
    assert!(syncs > 6.0, "{syncs} syncs");
}

#[test]
fn the_first_look_at_a_node_with_no_client_has_what_it_has_just_been_sent() {
    let (base, readers, group) = base_and_readers();
    let (mut texts, mut whole) = (Vec::new(), 0);
    for n in 0..10 {
        texts.push(format!("Report {n}"));
        base.await_saved(group, base.send(group, &texts[n]));
        std::thread::sleep(Duration::from_millis(200));
        whole += readers.iter().filter(|it| it.node.inbox() == texts).count();
    }
    // On a busy machine a push or a sync may be late now and then.
    assert!(whole >= 65, "{whole} of 80 looks had all");
}
