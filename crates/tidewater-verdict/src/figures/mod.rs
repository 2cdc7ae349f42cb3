//! The report's figures. Like the promises, each is gathered one group at a time.

mod accord;
mod airtime;
mod distribution;
mod heals;
mod rejoins;
mod tree;
mod updates;
mod waits;

pub use accord::Accord;
pub use airtime::{Airtime, Floors};
pub use distribution::{Distribution, Sample};
pub use heals::{Heal, Heals};
pub use rejoins::Rejoins;
pub use tree::{EpochTree, Forks, TreeEpoch};
pub use updates::{UpdateCounts, Updates};
pub use waits::{Bucket, MessageCounts, Wait, Waits};

use crate::{case::Case, facts::Facts, history::Micros};

pub struct Figures {
    pub waits: Waits,
    pub updates: Updates,
    pub heals: Heals,
    pub recoveries: Heals,
    pub accord: Accord,
    pub rejoins: Rejoins,
    pub forks: Forks,
    pub floors: Floors,
}

impl Figures {
    pub fn new(run: &Facts) -> Figures {
        Figures {
            waits: Waits::default(),
            updates: Updates::default(),
            heals: Heals::new(run),
            recoveries: Heals::recoveries(run),
            accord: Accord::new(),
            rejoins: Rejoins::default(),
            forks: Forks::default(),
            floors: Floors::new(run),
        }
    }

    pub fn measure(&mut self, case: &Case) {
        self.waits.measure(case);
        self.updates.measure(case);
        self.heals.measure(case);
        self.recoveries.measure(case);
        self.accord.measure(case);
        self.rejoins.measure(case);
        self.forks.measure(case);
        self.floors.measure(case);
    }
}

fn millis(span: Micros) -> f64 {
    span as f64 / 1000.0
}
