//! How much is lost by chance, and so how many misses make a silence.
//!
//! Losses come in runs, so there are two figures: how often a first try fails, and for how many tries
//! that goes on. A full queue shows in the first, and a fading radio mostly in the second.

use super::{Seconds, tuning};

/// The most first tries that are taken to fail by chance: 30% each way.
pub const WORST_LUCK: f32 = 0.52;
/// The share of tries that may end in a silence, though the peer is there.
const FALSE_SILENCES: f32 = 0.0005;
const TRIES: (f32, f32) = (4.0, 48.0);
/// The answers over which losses are averaged.
const SPAN: f32 = 40.0;
/// What each person who is known adds to the longest guess. A few can't fill a link by their repeats, and
/// their bad links look much like full ones.
const FOR_EACH_PERSON: Seconds = 0.008;
/// So many can bring the toll to 1 by such losses, and so many by those that it can't, or in a crowd.
const CROWDS: (f32, f32) = (45.0, 12.0);

/// A mean of the latest samples, and how many those are.
#[derive(Clone, Copy)]
pub(super) struct Mean(pub f32, pub f32);

impl Mean {
    /// Whether it is above a share by more than so few samples may be.
    pub fn exceeds(self, share: f32) -> bool {
        self.0 > share + 0.8 / self.1.sqrt()
    }

    pub fn add(&mut self, sample: f32, span: f32) {
        self.1 = (self.1 + 1.0).min(span);
        self.0 += (sample - self.0) / self.1;
    }
}

pub struct Luck {
    /// The people whom this node knows of, who may all be sending across one link.
    pub crowd: usize,
    /// The mean number of losses before an answer, and those of them that are chance.
    pub losses: f32,
    pub calm_losses: f32,
    /// The share of first tries that fail: of all, of those whose answer met no queue, and by neighbours' word.
    failures: [Mean; 3],
    /// The length of a run of losses to one peer: here, and by neighbours' word.
    runs: [Mean; 2],
}

impl Default for Luck {
    fn default() -> Luck {
        let (failures, runs) =
            ([Mean(0.25, 4.0), Mean(0.1, 8.0), Mean(0.0, 0.0)], [Mean(1.6, 1.0); 2]);
        Luck { crowd: 0, losses: 0.4, calm_losses: 0.1, failures, runs }
    }
}

impl Luck {
    /// The share of first tries that fail by chance. Most nodes send too little to learn that soon.
    pub fn chance(&self) -> f32 {
        self.failures[1].0.max(self.failures[2].0).min(WORST_LUCK)
    }

    pub fn run(&self) -> f32 {
        self.runs[0].0.max(self.runs[1].0)
    }

    /// Both, as this node has found them itself.
    pub(super) fn own(&self) -> (f32, f32) {
        (self.failures[1].0, self.runs[0].0)
    }

    /// Whether more first tries fail than the worst of luck explains.
    pub(super) fn is_past_chance(&self) -> bool {
        self.failures[0].exceeds(WORST_LUCK)
    }

    /// Whether enough people are known to jam a link by their own talk.
    pub(super) fn is_crowd(&self) -> bool {
        self.crowd > 2 * tuning::FEW_PEERS
    }

    /// Whether they are a crowd, but too few to keep it jammed once all of them brake.
    pub(super) fn is_dozens(&self) -> bool {
        self.is_crowd() && self.crowd <= 8 * tuning::FEW_PEERS
    }

    /// Whether a crowd loses more than that luck explains. No radio loses so much, so a steady delay is then a full queue.
    pub(super) fn is_collapse(&self) -> bool {
        self.is_crowd() && self.is_past_chance()
    }

    /// The longest queue that is made of losses which chance might explain.
    pub(super) fn longest_guess(&self) -> Seconds {
        self.crowd as f32 * FOR_EACH_PERSON
    }

    /// The same for the toll.
    pub(super) fn highest_toll(&self) -> Seconds {
        let is_likely = self.is_past_chance() || self.is_crowd() && self.failures[0].0 > WORST_LUCK;
        (self.crowd as f32 / if is_likely { CROWDS.1 } else { CROWDS.0 }).powi(2)
    }

    /// How many tries in a row must fail for a peer to be silent.
    pub fn patience(&self) -> u8 {
        let first = self.failures[0].0.max(self.chance()).max(0.01);
        let next = (1.0 - 1.0 / self.run()).max(first).min(0.95);
        (1.0 + (FALSE_SILENCES / first).ln() / next.ln()).clamp(TRIES.0, TRIES.1) as u8
    }

    /// How many tries make it likely that one is answered.
    pub fn tries(&self) -> u8 {
        (2.5 + 12.0 * self.losses / (1.0 + self.losses)).min(8.0) as u8
    }

    /// How many different peers must miss a try, with no ack between, for that to be no chance.
    pub fn chance_misses(&self) -> u8 {
        (3.0 + 10.0 * self.chance()) as u8
    }

    /// Whether much is lost, and through no queue's doing.
    pub fn is_bad(&self) -> bool {
        self.failures[0].0 < 1.25 * WORST_LUCK && self.calm_losses > 0.2
    }

    /// A peer has answered, after so many `misses`.
    pub fn on_ack(&mut self, misses: f32, is_prompt: bool) {
        self.failures[..=usize::from(is_prompt)]
            .iter_mut()
            .for_each(|it| it.add(misses.min(1.0), SPAN));
        if misses > 0.0 && is_prompt {
            // One outage must not pass for the rule.
            self.runs[0].add(misses.min(4.0 * self.run()), SPAN / 2.0);
        }
        self.sum_up();
    }

    /// The acks that were taken for prompt have met a queue, so their losses were no chance.
    pub(super) fn forget_chance(&mut self) {
        self.failures[1] = Luck::default().failures[1];
        self.sum_up();
    }

    /// A neighbour has found these for itself.
    pub fn heed(&mut self, (chance, run): (f32, f32)) {
        self.failures[2].add(chance, SPAN / 4.0);
        self.runs[1].add(run, SPAN / 4.0);
        self.sum_up();
    }

    fn sum_up(&mut self) {
        (self.losses, self.calm_losses) =
            (self.failures[0].0 * self.run(), self.chance() * self.run());
    }
}
