//! How much is lost by chance, and so how many misses make a silence.

use super::{Seconds, age};
use crate::time::Instant;

/// The most losses for each ack that are put down to chance: 30% each way.
pub const WORST_LUCK: f32 = 1.1;
/// The share of those who are there that may be taken for silent.
const FALSE_SILENCES: f32 = 0.001;
const TRIES: (f32, f32) = (4.0, 48.0);
/// The acks over which losses are averaged.
const SPAN: f32 = 48.0;
/// Without acks, what is known of chance counts for half after this time.
const HALF_LIFE: Seconds = 4.0;
/// How far one hint moves it.
const HEARSAY: f32 = 0.05;
/// What each person who is known adds to the longest guess and spell. A few can't fill a link by their repeats, and
/// their bad links look much like full ones.
const FOR_EACH_PERSON: (Seconds, Seconds) = (0.008, 0.2);
const SHORTEST_SPELL: Seconds = 4.0;
const LONGEST_SPELL: Seconds = 60.0;

pub struct Luck {
    /// The people whom this node knows of, who may all be sending across one link.
    pub crowd: usize,
    /// The mean number of losses before an ack, and before a prompt one.
    pub losses: f32,
    pub calm_losses: f32,
    /// The mean length of a run of losses to one peer.
    pub run: f32,
    acks: f32,
    /// The same for prompt ones, and when the last came.
    calm_acks: (f32, Instant),
}

impl Default for Luck {
    fn default() -> Luck {
        Luck {
            losses: 0.4,
            calm_losses: 0.1,
            run: 1.6,
            acks: 4.0,
            calm_acks: Default::default(),
            crowd: 0,
        }
    }
}

impl Luck {
    /// The longest queue that is made of losses which chance might explain.
    pub(super) fn longest_guess(&self) -> Seconds {
        self.crowd as f32 * FOR_EACH_PERSON.0
    }

    /// For how long a steady delay with such losses is taken for a queue.
    pub(super) fn longest_spell(&self) -> Seconds {
        (SHORTEST_SPELL + self.crowd as f32 * FOR_EACH_PERSON.1).min(LONGEST_SPELL)
    }

    /// How many tries in a row must fail for a peer to be silent.
    pub fn patience(&self) -> u8 {
        let losses = self.losses.max(self.calm_losses);
        let loss = losses / (1.0 + losses);
        (FALSE_SILENCES.ln() / loss.ln()).max(8.0 * (self.run - 0.6)).clamp(TRIES.0, TRIES.1) as u8
    }

    /// How many tries make it likely that one is answered.
    pub fn tries(&self) -> u8 {
        (2.5 + 12.0 * self.losses / (1.0 + self.losses)).min(8.0) as u8
    }

    /// How many different peers must miss a try, with no ack between, for that to be no chance.
    pub fn chance_misses(&self) -> u8 {
        (3.0 + 4.0 * self.calm_losses) as u8
    }

    /// Whether much is lost, and through no queue's doing.
    pub fn is_bad(&self) -> bool {
        self.losses < 1.4 * WORST_LUCK && self.calm_losses > 0.2
    }

    /// An ack has come from a place, after so many `misses` there.
    pub fn on_ack(&mut self, now: Instant, misses: f32, is_prompt: bool) {
        self.acks = (self.acks + 1.0).min(SPAN);
        self.losses = (self.losses + (misses - self.losses) / self.acks).max(0.01);
        if is_prompt {
            let kept = self.calm_acks.0 * (-age(now, self.calm_acks.1) / HALF_LIFE).exp2();
            self.calm_acks = ((kept + 1.0).clamp(8.0, SPAN), now);
            let step = (misses - self.calm_losses) / self.calm_acks.0;
            self.calm_losses = (self.calm_losses + step).clamp(0.0, WORST_LUCK);
        }
    }

    /// A peer has answered after missing so many tries in a row.
    pub fn on_run(&mut self, run: u8) {
        let fading = if self.losses < 0.15 { 0.03 } else { 0.004 };
        let gain = if run > 0 { 0.15 } else { fading };
        self.run += (f32::from(run).clamp(1.0, TRIES.1) - self.run) * gain;
    }

    /// A neighbour loses so much by chance.
    pub fn heed(&mut self, calm_losses: f32) {
        self.calm_losses += (calm_losses.min(WORST_LUCK) - self.calm_losses) * HEARSAY;
    }
}
