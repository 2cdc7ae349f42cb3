//! What a refresh is worth. A thief copies all of a running node's memory and disk, is then given
//! the plaintext of every frame that anyone receives, and sends nothing.
#![cfg(target_os = "linux")]

mod thief;
mod wiretap;

use thief::Thief;
use tidewater_core::GroupId;
use wiretap::{Order, Tapped};

/// Waits until all are in one epoch that is higher than `height`, and returns its height.
fn settle(nodes: &mut [Tapped], group: GroupId, height: u64) -> u64 {
    wiretap::eventually("all are in one new epoch", || {
        let heads: Vec<_> = nodes.iter_mut().map(|node| node.head(group)).collect();
        let head = heads[0].filter(|head| head.height > height)?;
        heads.iter().all(|other| *other == Some(head)).then_some(head.height)
    })
}

/// Has everyone write, and waits until each has what the others wrote.
fn chat(nodes: &mut [Tapped], group: GroupId, topic: &str) -> Vec<String> {
    let texts: Vec<_> = (0..nodes.len()).map(|writer| format!("{topic}, from {writer}")).collect();
    for (node, text) in nodes.iter_mut().zip(&texts) {
        node.obey::<()>(&Order::Send(group, text.clone()));
    }
    for (node, own) in nodes.iter_mut().zip(&texts) {
        wiretap::eventually("all of it is shown", || {
            let inbox: Vec<String> = node.obey(&Order::Inbox);
            texts.iter().all(|text| text == own || inbox.contains(text)).then_some(())
        });
    }
    texts
}

/// Returns how many of the messages that follow the victim's chance to refresh the thief reads,
/// and how many there are. It must read all that came before.
fn rob(victim_refreshes: bool) -> (usize, usize) {
    let mut nodes: Vec<_> = (0..3).map(Tapped::start).collect();
    let group: GroupId = nodes[0].obey(&Order::Found);
    let cards = nodes[1..].iter_mut().map(|node| node.card(group)).collect();
    nodes[0].obey::<()>(&Order::Add(group, cards));
    let mut height = settle(&mut nodes, group, 0);
    let mut earlier = chat(&mut nodes, group, "before the theft");

    let thief = Thief::rob(&nodes[0]);
    let mut refresh = |nodes: &mut [Tapped], by: usize, topic| {
        nodes[by].obey::<()>(&Order::Refresh(group));
        height = settle(nodes, group, height);
        chat(nodes, group, topic)
    };
    earlier.extend(refresh(&mut nodes, 1, "after another's refresh"));
    let mut later = refresh(&mut nodes, if victim_refreshes { 0 } else { 2 }, "next");
    later.extend(refresh(&mut nodes, 1, "and then"));

    // A key also travels in answer to a request, as here to a joiner and to the victim's return.
    nodes[0].kill();
    nodes.push(Tapped::start(3));
    let card = nodes[3].card(group);
    nodes[1].obey::<()>(&Order::Add(group, vec![card]));
    settle(&mut nodes[1..], group, height);
    nodes[0].start_again();
    settle(&mut nodes, group, height);
    later.extend(chat(&mut nodes, group, "after a join"));

    nodes.iter_mut().for_each(Tapped::kill);
    let frames: Vec<u8> = nodes.iter().flat_map(Tapped::frames).collect();
    let messages = nodes[0].sealed_messages(group);
    assert_eq!(messages.len(), earlier.len() + later.len());
    let read = thief.read(group, &frames, &messages);
    assert!(earlier.iter().all(|text| read.contains(text)), "the thief reads only {read:?}");
    (later.iter().filter(|text| read.contains(text)).count(), later.len())
}

#[test]
fn a_thief_with_a_nodes_memory_and_disk_and_every_frame_reads_nothing_after_its_refresh() {
    assert_eq!(rob(true), (0, 10));
}

#[test]
fn without_that_refresh_the_same_thief_reads_everything() {
    assert_eq!(rob(false), (10, 10));
}
