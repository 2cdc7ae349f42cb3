//! All of it at once, on lossy links, while people write and keys change.

use std::{thread, time::Duration};

use crate::lab::{Host, Lease, Node, Wifi, chat, eventually, need, team, timed};

const MEMBERS: usize = 24;
const TURNS: usize = 300;

#[test]
fn every_message_is_shown_once_and_in_order_while_members_roam_hide_behind_nat_and_crash() {
    need!("nft");
    let (router, pockets) = (Host::router(), [Host::router(), Host::router()]);
    let open = [1, 2, 3, 4].map(|number| Wifi::new(&router, number, Lease::Ipv4));
    let hidden = pockets.each_ref().map(|pocket| open[3].pocket(pocket));
    let wifis = Vec::from_iter(open.iter().chain(&hidden));
    let mut nodes: [Node; MEMBERS] = std::array::from_fn(|number| open[number % 3].node());
    for node in &nodes {
        node.host.sh("nft 'add table inet radio; add chain inet radio in { type filter hook input priority 0; };
                      add rule inet radio in meta l4proto udp numgen random mod 100 < 5 drop'");
    }
    let group = timed("24 on lossy links: invited, and chatting", || team(&nodes.each_ref()));

    // Ten messages a second, a move each second, a refresh every three and a crash every five.
    let mut sent = vec![Vec::new(); MEMBERS];
    for turn in 0..TURNS {
        let (writer, other) = (turn * 7 % MEMBERS, turn / 10 * 5 % MEMBERS);
        sent[writer].push(format!("from {writer}: {turn}"));
        nodes[writer].send(group, sent[writer].last().unwrap());
        (turn % 10 == 0).then(|| wifis[turn / 10 % wifis.len()].join(&nodes[other].host));
        (turn % 30 == 5).then(|| nodes[writer].refresh(group));
        (turn % 50 == 2).then(|| nodes[other].restart());
        thread::sleep(Duration::from_millis(100));
    }

    timed("24 under load: all is shown after the last move", || {
        for (reader, node) in nodes.iter().enumerate() {
            let shown =
                || Vec::from_iter(node.texts().into_iter().filter(|it| it.starts_with("from")));
            eventually("all is shown", || shown().len() >= TURNS - sent[reader].len());
            let shown = shown();
            for writer in (0..MEMBERS).filter(|&writer| writer != reader) {
                let theirs = shown.iter().filter(|it| it.starts_with(&format!("from {writer}:")));
                assert!(theirs.eq(&sent[writer]), "{reader} was shown {shown:?}");
            }
        }
    });
    timed("24, some behind NAT: chatting", || chat(group, &nodes.each_ref()));
    timed("24 have all moved: chatting", || {
        nodes.iter().for_each(|node| open[3].join(&node.host));
        chat(group, &nodes.each_ref());
    });
}
