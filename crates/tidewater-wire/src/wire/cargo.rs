//! What a datagram was for, so that the simulator can say what fills a channel. Nothing that a node
//! does depends on it.

use super::{Frame, Hello, Item, Short, Talk};

/// What one frame is for, or a datagram that has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cargo {
    /// The kind of its frame, or of a datagram that has none.
    pub kind: &'static str,
    /// What a pull or an answer is about, or why a hello is said.
    pub topic: &'static str,
    /// Whether its frame has been sent before.
    pub is_repeat: bool,
    /// How many people its group has known. It is 0 if it is no group's.
    pub people: usize,
}

impl Cargo {
    /// That of a frame, and the group that it is about.
    pub fn of(frame: &Frame) -> (Cargo, Option<Short>) {
        let ((kind, topic), group) = match frame {
            Frame::Push(group, item) => (("push", topic_of(item)), Some(*group)),
            Frame::Relay(group, item, _) => (("relay", topic_of(item)), Some(*group)),
            Frame::Unknown(group) => (("unknown", ""), Some(*group)),
            Frame::Talk(group, talk) => (kind_of(talk), Some(group.short())),
            Frame::Ping => (("ping", ""), None),
            Frame::Clock(..) => (("clock", ""), None),
            Frame::Health(..) => (("health", ""), None),
            Frame::SettingsBackup(..) => (("keepsake", ""), None),
            Frame::Mail(talk) => (("mail", talk.kind()), None),
            Frame::Bulletin(_) => (("bulletin", ""), None),
            Frame::Profile(_) => (("profile", ""), None),
        };
        (Cargo { kind, topic, ..Cargo::default() }, group)
    }
}

fn topic_of(item: &Item) -> &'static str {
    match item {
        Item::Brief(_) | Item::Message(_) => "message",
        Item::Commit(..) => "commit",
        Item::Place(..) => "place",
        Item::BadRelays(..) => "shirkers",
        Item::Move(..) => "move",
        Item::Leaf(..) => "leaf",
        Item::Fix(_) => "fix",
    }
}

fn kind_of(talk: &Talk) -> (&'static str, &'static str) {
    match talk {
        Talk::Hello(Hello { reminder: Some(it), .. }) if it.lost_ms.is_some() => ("hello", "doubt"),
        Talk::Hello(Hello { listening: Some(_), .. }) => ("hello", "listening"),
        Talk::Hello(Hello { echo: Some(_), .. }) => ("hello", "echo"),
        Talk::Hello(Hello { seat: None, .. } | Hello { you_stand: false, .. }) => {
            ("hello", "outsider")
        }
        Talk::Hello(_) => ("hello", ""),
        Talk::Fixes(_) => ("fixes", ""),
        Talk::Inquiries(..) => ("hello", "inquiries"),
        Talk::Attestations(_) => ("hello", "attestations"),
        Talk::Tip(_) => ("tip", ""),
        Talk::Ask(_, request) => ("pull", request.name()),
        Talk::Answer(_, answer) => ("answer", answer.name()),
        Talk::Query(_) | Talk::QueryShelf(..) => ("receipt", "query"),
        Talk::Receipt(..) => ("receipt", ""),
        Talk::Words(_) => ("receipt", "words"),
        Talk::File(_, talk) => ("file", talk.name()),
        Talk::Mesh(talk) => ("mesh", talk.kind()),
        _ => ("other talk", ""),
    }
}
