//! Signs of a fault that only a person can mend: another version of the program, a wrong clock, or one
//! identity on two devices. They are only shown to the user. No rule goes by them, and none is stored.

use std::{collections::BTreeMap, time::Duration};

use crate::{ids::PersonId, time::Instant, tuning};

/// What has been seen in this run, of people whom the node knows.
#[derive(Default)]
pub(crate) struct Symptoms(BTreeMap<PersonId, Seen>);

#[derive(Default)]
struct Seen {
    /// The wire version that they seemed to speak, and when.
    version: Option<(u8, Instant)>,
    /// Their wall clock, and when it was read.
    clock: Option<(u64, Instant)>,
    /// When they are next to be asked for it.
    ask_at: Instant,
    /// How often in a row two lives of theirs have clashed, and when last.
    clashes: (u32, Instant),
}

impl Symptoms {
    pub fn on_other_version(&mut self, now: Instant, person: PersonId, version: u8) {
        self.0.entry(person).or_default().version = Some((version, now));
    }

    pub fn on_clock(&mut self, now: Instant, person: PersonId, unix_s: u64) {
        self.0.entry(person).or_default().clock = Some((unix_s, now));
    }

    /// Whether it is time to ask for someone's clock.
    pub fn take_turn_to_ask(&mut self, now: Instant, person: PersonId) -> bool {
        let ask_at = &mut self.0.entry(person).or_default().ask_at;
        (*ask_at <= now).then(|| *ask_at = now + tuning::CLOCKS_COMPARED_EVERY).is_some()
    }

    /// A life of this person's has turned up that should be over, or that their disk lacks.
    pub fn on_clash(&mut self, now: Instant, person: PersonId) {
        let (count, at) = &mut self.0.entry(person).or_default().clashes;
        (*count, *at) =
            (if now - *at < tuning::CLASH_MEMORY { count.saturating_add(1) } else { 1 }, now);
    }

    pub fn forget(&mut self, person: PersonId) {
        self.0.remove(&person);
    }

    pub fn people(&self) -> impl Iterator<Item = PersonId> {
        self.0.keys().copied()
    }

    /// The other version that someone has seemed to speak since they were last `heard`.
    pub fn other_version(&self, person: PersonId, heard: Option<Instant>) -> Option<u8> {
        let (version, at) = self.0.get(&person)?.version?;
        (Some(at) > heard).then_some(version)
    }

    /// What someone's wall clock should say by now, unless it may have been set since.
    pub fn clock(&self, now: Instant, person: PersonId) -> Option<u64> {
        self.clock_since(now, person, Duration::ZERO)
    }

    /// The same by a reading that was still good so long ago.
    pub fn clock_since(&self, now: Instant, person: PersonId, ago: Duration) -> Option<u64> {
        let (unix_s, at) = self.0.get(&person)?.clock?;
        let is_fresh = (now - at).saturating_sub(ago) < 2 * tuning::CLOCKS_COMPARED_EVERY;
        is_fresh.then(|| unix_s.saturating_add((now - at).as_secs()))
    }

    /// A restore clashes once or twice. Two devices go on for as long as both run.
    pub fn is_on_two_devices(&self, now: Instant, person: PersonId) -> bool {
        self.0.get(&person).is_some_and(|&Seen { clashes: (count, at), .. }| {
            count >= tuning::CLASHES_OF_TWO_DEVICES && now - at < tuning::CLASH_MEMORY
        })
    }
}
