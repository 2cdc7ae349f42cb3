//! Answers for the gate's and the desk's names by multicast DNS (RFC 6762), on each link with that link's address.
//!
//! Every box has the same name, and any of them will do. So the records are *shared* ones: nobody probes
//! for them or gives way, as the system's own responder would.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    time::Duration,
};

use simple_dns::{CLASS, Packet, PacketFlag, QTYPE, ResourceRecord, TYPE, rdata::RData};
use tokio::sync::watch;

use crate::{
    discovery::multicast::{self, Channel, Group},
    interfaces::Link,
};

const MDNS: Group = Group {
    v4: Ipv4Addr::new(224, 0, 0, 251),
    v6: Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 0xfb),
    port: 5353,
    hops: 255,
};
/// How long an answer may be kept, in seconds. A phone that walks to another camp must ask again.
const LIFE_S: u32 = 10;
/// The pause after each answer, so that a flood of questions draws no flood.
const PAUSE: Duration = Duration::from_millis(20);

/// What is answered for.
#[derive(Clone)]
pub struct Names {
    pub names: Vec<String>,
    /// What the server is bound to.
    pub ip: IpAddr,
}

/// Answers for the latest names on the latest links.
pub async fn run(
    mut wanted: watch::Receiver<Option<Names>>,
    mut links: watch::Receiver<Vec<Link>>,
) {
    loop {
        let (names, here) = (wanted.borrow_and_update().clone(), links.borrow_and_update().clone());
        tokio::select! {
            changed = wanted.changed() => if changed.is_err() { return },
            Ok(()) = links.changed() => {}
            Some(()) = async { serve(names?, here).await } => {}
        }
    }
}

async fn serve(Names { names, ip }: Names, mut links: Vec<Link>) -> Option<()> {
    // A browser can't use an address that needs a scope.
    let is_served =
        |it: &Link| it.ip == ip || ip.is_unspecified() && (ip.is_ipv6() || it.ip.is_ipv4());
    links.retain(|it| is_served(it) && !it.needs_scope());
    let (channels, mut buffer) = (Channel::join_all(&links, MDNS), [0; 1500]);
    loop {
        let (length, from, link) = multicast::receive(&channels, &mut buffer).await;
        // Whoever asks from another port is a plain resolver, which hears no multicast.
        let is_plain = from.port() != MDNS.port;
        if let Some(answer) = answer(&buffer[..length], &names, link.ip, is_plain) {
            let channel = channels.iter().find(|it| it.link == link)?;
            if is_plain {
                channel.send_to(&answer, from)
            } else {
                channel.send(&answer)
            }
            tokio::time::sleep(PAUSE).await;
        }
    }
}

fn answer(query: &[u8], names: &[String], ip: IpAddr, is_plain: bool) -> Option<Vec<u8>> {
    let query = Packet::parse(query).ok().filter(|it| !it.has_flags(PacketFlag::RESPONSE))?;
    let mut reply = Packet::new_reply(if is_plain { query.id() } else { 0 });
    reply.set_flags(PacketFlag::AUTHORITATIVE_ANSWER);
    let address = match ip {
        IpAddr::V4(ip) => RData::A(ip.into()),
        IpAddr::V6(ip) => RData::AAAA(ip.into()),
    };
    for name in names {
        let asked = query.questions.iter().find(|it| {
            matches!(it.qtype, QTYPE::ANY | QTYPE::TYPE(TYPE::A | TYPE::AAAA))
                && it.qname.to_string().eq_ignore_ascii_case(name)
        });
        let Some(asked) = asked else { continue };
        reply.questions.extend(is_plain.then(|| asked.clone()));
        let record = ResourceRecord::new(asked.qname.clone(), CLASS::IN, LIFE_S, address.clone());
        let is_asked = record.match_qtype(asked.qtype) || !is_plain;
        if is_asked { &mut reply.answers } else { &mut reply.additional_records }.push(record);
    }
    let is_ours = !reply.answers.is_empty() || !reply.additional_records.is_empty();
    is_ours.then(|| reply.build_bytes_vec().ok())?
}

#[cfg(test)]
mod tests {
    use simple_dns::{Name, Question};

    use super::*;

    const HERE: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);

    fn reply_to(bytes: &[u8]) -> Option<Vec<u8>> {
        answer(bytes, &["a-gate.local".to_owned()], HERE.into(), false)
    }

    fn question(name: &str) -> Vec<u8> {
        let (mut query, name) = (Packet::new_query(7), Name::new_unchecked(name));
        query.questions.push(Question::new(name, TYPE::A.into(), CLASS::IN.into(), true));
        query.build_bytes_vec().unwrap()
    }

    #[test]
    fn only_a_question_for_one_of_its_names_is_answered_and_no_other_box_is_displaced() {
        let reply = reply_to(&question("A-Gate.local")).unwrap();
        let [record] = &Packet::parse(&reply).unwrap().answers[..] else { panic!() };
        assert!(record.rdata == RData::A(HERE.into()) && !record.cache_flush);
        for other in [&question("a-app.local")[..], &reply, &question("a-gate.local")[..20], &[]] {
            assert_eq!(reply_to(other), None);
        }
    }
}
