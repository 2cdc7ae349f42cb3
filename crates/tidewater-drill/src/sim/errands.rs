//! A client that calls a node directly.

use tidewater_core::{
    Node, Now,
    api::{self, Content},
};
use tidewater_verdict::history::{Id, Outcome, Reply};

use crate::director::{Errand, Request, Seen, Task, digest_inbox};

/// What comes of an errand.
#[derive(Default)]
pub(super) struct Done {
    pub at_once: Vec<Seen>,
    /// What the client learns only once the node's writes are synced.
    pub after_sync: Option<Seen>,
}

impl Done {
    fn at_once(seen: impl IntoIterator<Item = Seen>) -> Done {
        Done { at_once: seen.into_iter().collect(), after_sync: None }
    }
}

pub(super) fn run(node: &mut Node, now: Now, errand: Errand) -> Done {
    let done = match errand {
        Errand::Found { group, name } => node
            .create_group(now, &name)
            .map(|id| Done { after_sync: Some(Seen::Founded(group, id)), ..Done::default() }),
        Errand::Invite { group, cards } => node.add(now, group, &cards).map(|_| Done::default()),
        Errand::SetAddress(address) => {
            node.set_address(now, address);
            let up = Seen::Up { person: node.id(), card: node.card() };
            Ok(Done { after_sync: Some(up), ..Done::default() })
        }
        Errand::Accept(group) => {
            // The disk that told of the group may have been wiped since.
            for group in group.map_or_else(|| node.groups(), |group| vec![group]) {
                node.accept(now, group).ok();
            }
            Ok(Done::default())
        }
        Errand::Call(task) => Ok(call(node, now, *task)),
        Errand::ReadQuestions(id) => {
            let questions = node.group(now, id).map(|group| Seen::Questions(id, group.questions));
            Ok(Done::at_once(questions))
        }
        Errand::Snapshot => {
            let groups =
                node.groups().into_iter().map(|id| node.group(now, id).map(Seen::snapshot));
            groups.collect::<Result<Vec<_>, _>>().map(Done::at_once)
        }
        Errand::Audit => node.events_after(0, usize::MAX).map(|events| {
            let inbox = Seen::Inbox(digest_inbox(Id::default(), &events));
            Done::at_once([inbox, Seen::Stats(node.stats()), Seen::Audited])
        }),
    };
    done.unwrap_or_else(|error| Done::at_once([Seen::Failed(error.to_string())]))
}

fn call(node: &mut Node, now: Now, task: Task) -> Done {
    let group = task.group_id;
    let view = task.needs_members().then(|| node.group(now, group).ok()).flatten();
    let Some((call, request)) = task.settle(view.as_ref().map_or(&[], |view| &view.members)) else {
        return Done::at_once([Seen::Skipped]);
    };
    let outcome = match request {
        Request::Send(text) => {
            let content = Content { text, ..Content::default() };
            node.send(now, group, content, None).map(|id| Outcome::Accepted(Id::of(&id.0)))
        }
        Request::Add(card) => {
            node.add(now, group, &[card]).map(|ids| Outcome::Accepted(Id::of(&ids[0].0)))
        }
        Request::Remove(person) => {
            node.remove(now, group, person).map(|id| Outcome::Accepted(Id::of(&id.0)))
        }
        Request::Refresh => node.refresh(now, group).map(|id| Outcome::Accepted(Id::of(&id.0))),
        Request::Withdraw(person) => node.withdraw(now, group, person).map(|()| Outcome::Done),
    };
    let outcome = outcome.unwrap_or_else(|error| Outcome::Rejected(error_code(&error)));
    let reply = Seen::Replied(Reply { call: call.call, outcome });
    Done { at_once: vec![Seen::Called(call)], after_sync: Some(reply) }
}

/// The variant's name in snake case, as the HTTP API gives it.
fn error_code(error: &api::Error) -> String {
    let variant = format!("{error:?}");
    heck::AsSnakeCase(variant.split('(').next().unwrap_or_default()).to_string()
}
