//! Nobody writes unasked to someone whose removal they, or anyone whom they have heard, had applied.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_verdict::history::{Command, Entry, Event, Happening, Node, Record, SeatState};

/// A removal that no invitation has answered.
pub struct Removal {
    /// Where it was called for, from 0.
    pub line: usize,
    pub by: Node,
    pub person: Node,
}

/// The first message that breaks the rule. A node has *heard* one who applied the removal once it is
/// given a message, or enters an epoch, that the other made afterwards. It has been *asked* once its
/// user has answered about that person, and, if it has only heard, while it asks about the other side.
pub fn first(records: &[Record], removal: &Removal) -> Option<String> {
    let [mut applied, mut heard, mut answered, mut asking] = [const { BTreeSet::new() }; 4];
    // For each message and epoch, whether its maker had applied the removal.
    let (mut messages, mut epochs) = (BTreeMap::new(), BTreeMap::new());
    let (mut lists_now, mut listing) = (BTreeMap::new(), BTreeSet::new());
    for (line, Record(_, entry)) in records.iter().enumerate() {
        let is_since = line > removal.line;
        if let Entry::Call(call) = entry
            && (call.command == Command::Withdraw(removal.person)
                || call.named.contains(&removal.person))
            && is_since
        {
            answered.insert(call.node);
        }
        if let Entry::Question(question) = entry {
            asking.remove(&question.node);
            asking.extend(question.id.map(|_| question.node));
        }
        let &Entry::Event(Event { node, ref what, .. }) = entry else { continue };
        match *what {
            Happening::Seat { person, state: SeatState::Removed, by, .. }
                if is_since && (person, by) == (removal.person, removal.by) =>
            {
                applied.insert(node);
            }
            Happening::Epoch(ref epoch) => {
                let lists: &mut bool = lists_now.entry(node).or_default();
                *lists |= epoch.added.contains(&removal.person);
                *lists &= !epoch.removed.contains(&removal.person);
                listing.extend(lists.then_some(epoch.id));
                let tells = *epochs.entry(epoch.id).or_insert(applied.contains(&epoch.author));
                heard.extend(tells.then_some(node));
            }
            Happening::Shown(message) | Happening::Ahead(message) => {
                heard.extend((messages.get(&message.id) == Some(&true)).then_some(node));
            }
            Happening::Delivery { id, epoch: Some(epoch), .. } if !messages.contains_key(&id) => {
                let has_applied = applied.contains(&node);
                messages.insert(id, has_applied);
                let knows = has_applied || heard.contains(&node) && !asking.contains(&node);
                let is_open = listing.contains(&epoch) && node != removal.person;
                if knows && is_open && !answered.contains(&node) {
                    let Removal { by, person, .. } = removal;
                    let how = if has_applied { "applied" } else { "heard one who had applied" };
                    return Some(format!(
                        "at line {} node {node} sealed {id} for node {person}, having {how} node \
                         {by}'s removal at line {}",
                        line + 1,
                        removal.line + 1
                    ));
                }
            }
            _ => {}
        }
    }
    None
}
