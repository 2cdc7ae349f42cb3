//! The pulls that were given up unfinished, since their peers were down.
//!
//! A peer who comes back mostly says hello, and that begins a new pull. But only a few members have the duty to greet
//! each other, and an answer may be passed over. In a quiet group nothing else would show what is lacking.

use std::collections::BTreeMap;

use crate::{
    context::Context,
    group::common::Common,
    ids::PersonId,
    sync::{Want, pull::Pull},
    time::Instant,
    tuning,
};

/// By peer: the pull, and when to go on with it, once that peer is back.
#[derive(Default)]
pub struct Unfinished(BTreeMap<PersonId, (Box<Pull>, Option<Instant>)>);

impl Unfinished {
    pub fn deadline(&self) -> Option<Instant> {
        self.0.values().filter_map(|it| it.1).min()
    }

    /// This peer answers again, and has some time to say hello.
    pub fn on_up(&mut self, now: Instant, peer: PersonId) {
        self.0.entry(peer).and_modify(|it| _ = it.1.get_or_insert(now + tuning::LONGEST_BACKOFF));
    }

    /// This peer has said what it holds now.
    pub fn forget(&mut self, peer: PersonId) {
        self.0.remove(&peer);
    }

    /// Another peer has given this many new messages.
    pub fn on_gained(&mut self, gained: usize) {
        self.0.values_mut().for_each(|it| it.0.count_down(gained));
    }
}

/// Notes the pulls that have been given up, drops those that others have met, and goes on with those that are due.
pub fn poll(cx: &Context, Common { keys, mail, mesh, .. }: &mut Common) {
    let Unfinished(all) = &mut mesh.unfinished;
    for (peer, want) in mesh.asker.take_given_up() {
        if let Want::Messages(pull) = want
            && all.len() < tuning::MOST_LEADS
        {
            all.insert(peer, (pull, None));
        }
    }
    all.retain(|&peer, (pull, _)| {
        keys.book.seats().stands(peer) && pull.lacks(mail.archive.total_for(peer)) > 0
    });
    for (peer, (pull, _)) in all.extract_if(.., |_, it| it.1.is_some_and(|at| at <= cx.now)) {
        mesh.asker.note(peer, true, Want::Messages(pull), cx.now);
    }
}
