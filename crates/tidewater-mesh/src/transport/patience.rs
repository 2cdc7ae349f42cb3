//! How long a node calls someone on a stranger's word.
//!
//! Anyone with a node's card can put it in a request, whose ledger can name any address. So someone whom only
//! requests name is called for a while, and then *rests*: no address of theirs is tried that has not answered.

use std::collections::BTreeMap;

use crate::{ids::PersonId, time::Instant, tuning};

/// Those whom only requests name.
#[derive(Default)]
pub struct Patience(BTreeMap<PersonId, Wait>);

struct Wait {
    /// When there was last a sign of them.
    since: Instant,
    is_resting: bool,
}

impl Patience {
    pub fn is_resting(&self, person: PersonId) -> bool {
        self.0.get(&person).is_some_and(|it| it.is_resting)
    }

    /// There is a sign of someone. Says whether that ends a rest.
    pub fn renew(&mut self, person: PersonId) -> bool {
        self.0.remove(&person).is_some_and(|it| it.is_resting)
    }

    /// Takes them all anew, each with whether a message is held for them, and when they were last heard.
    /// Returns those whose rest has begun or ended.
    pub fn review(
        &mut self,
        now: Instant,
        people: impl Iterator<Item = (PersonId, bool, Option<Instant>)>,
    ) -> Vec<PersonId> {
        let (mut before, mut changed) = (std::mem::take(&mut self.0), Vec::new());
        for (person, is_owed, heard_at) in people {
            let was = before.remove(&person).unwrap_or(Wait { since: now, is_resting: false });
            let since = was.since.max(heard_at.unwrap_or_default());
            let spans = (now - since).as_secs() / tuning::STRANGERS_WORD_LIFE.as_secs();
            // This node may be the last to hold that message, so it tries again, ever more seldom.
            let is_resting = spans > 0 && !(is_owed && spans.is_power_of_two());
            changed.extend((is_resting != was.is_resting).then_some(person));
            self.0.insert(person, Wait { since, is_resting });
        }
        changed.extend(before.into_iter().filter(|it| it.1.is_resting).map(|it| it.0));
        changed
    }
}
