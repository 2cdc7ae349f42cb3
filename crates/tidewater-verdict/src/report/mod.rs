//! The verdict and the figures, as `report.json`, `report.html` and a summary for a terminal.

mod assemble;
mod html;
mod plots;
mod summary;

use std::{collections::BTreeMap, fs, path::Path};

use serde::Serialize;

use crate::{
    Error,
    history::{Mode, Traffic},
};
pub use crate::{
    figures::{
        Airtime, Bucket, Distribution, EpochTree, Heal, MessageCounts, TreeEpoch, UpdateCounts,
        Wait,
    },
    promises::{Clause, Promise, Tally, Violation},
};

/// What `scenarios/FORMAT.md` calls the report, where each figure is defined. Its `Display` is a
/// summary for a terminal.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    /// The scenario's name.
    pub name: String,
    /// The seed that was used.
    pub seed: u64,
    /// How the nodes ran.
    pub mode: Mode,
    /// How many nodes there were.
    pub nodes: u32,
    /// How many groups there were.
    pub groups: usize,
    /// How long set-up took.
    pub setup_s: f64,
    /// Actions for which no node was eligible.
    pub skipped: u64,
    /// Pairs that stopped being owed, because of what the scenario did; and messages that a new life
    /// left open to a removed member, since all who held the removal were passed over or unheard of.
    pub excused: u64,
    /// Members whom the drill passed over, once for each group and life of a node that waited for them.
    pub passed_over: usize,
    /// The drill's answers to questions about members: its taps for a waiting list, its withdrawals, and the ledgers that it took.
    pub taps: usize,
    /// Pairs of a group's members that were kept apart, for a time, only for want of an address.
    pub waived: usize,
    /// Sends that were turned away at least once.
    pub turned_away: usize,
    /// Groups that ended as two, with both sides saying so.
    pub schisms: u64,
    /// The verdict.
    pub promises: BTreeMap<Promise, Tally>,
    /// The first few violations of each clause.
    pub violations: Vec<Violation>,
    /// What became of the messages.
    pub messages: MessageCounts,
    /// What became of the updates.
    pub updates: UpdateCounts,
    /// The main number: from due to shown, over owed pairs that were in reach.
    pub shown_ms: Distribution,
    /// The same, by the size of the message's epoch.
    pub shown_ms_by_size: BTreeMap<&'static str, Distribution>,
    /// The same for the readers in the cell with the longest p99, of those with 100 such pairs.
    pub shown_ms_worst_cell: Distribution,
    /// In a run with pauses: the same for the pairs of which neither was ever paused.
    pub shown_ms_never_paused: Distribution,
    /// The same for all other owed pairs.
    pub backlog_ms: Distribution,
    /// Pairs still owed when the drain ended.
    pub never_shown: u64,
    /// From due to reported saved.
    pub saved_ms: Distribution,
    /// From due until every member in reach had the update in its epoch.
    pub update_ms: Distribution,
    /// Each heal and end of a hold, and last the quiet phase.
    pub heals: Vec<Heal>,
    /// The same for each `start`, `resume`, `roam` and `set_link`.
    pub recoveries: Vec<Heal>,
    /// From a node's start until it is back in a group.
    pub rejoin_ms: Distribution,
    /// How far behind it was.
    pub rejoin_epochs_behind: Distribution,
    /// The commits that it processed on the way.
    pub rejoin_commits_processed: Distribution,
    /// Epochs that had more than one child.
    pub forks: u64,
    /// All that nodes sent after set-up.
    pub air: Air,
    /// With cells, the use of each kind of channel.
    pub airtime: BTreeMap<String, Airtime>,
    /// The most pairs of a sender and an address in its subnet that were tried in vain in one second.
    pub vain_addresses: u64,
    /// The most superseded key states that one node held for one group at once.
    pub old_states_max: u64,
    /// Peak memory, over real processes.
    pub rss_mb: Distribution,
    /// CPU time, over real processes.
    pub cpu_ms_per_s: Distribution,
    /// Disk space, over real processes.
    pub disk_mb: Distribution,
    /// What a reader should know before trusting the figures.
    pub notes: Vec<String>,
    /// Where to look when a figure is poor.
    pub diagnostics: Diagnostics,
}

/// What went over the air.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Air {
    /// With 28 bytes of header a datagram.
    pub bytes: u64,
    /// Lost or not.
    pub datagrams: u64,
    /// The text's length + 128 for each owed pair.
    pub floor_bytes: u64,
    /// The bytes of each second of the load.
    pub by_second: Vec<u64>,
    /// What the nodes say that it was, with headers. A process that is killed while paused says
    /// nothing, so this can be less than all.
    pub by_kind: Traffic,
}

/// Figures that help with tuning, and what the plots are drawn from. Times are in seconds since
/// load began.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Diagnostics {
    /// All violations, counted by clause.
    pub broken: BTreeMap<Clause, u64>,
    /// Whether a promise would have been broken if a link needed no address, and none was.
    pub held_only_by_waiver: bool,
    /// Air bytes over the floor.
    pub air_over_floor: Option<f64>,
    /// What the mean node sent while the load lasted.
    pub load_bytes_per_node_per_s: Option<f64>,
    /// Calls that nodes turned down, by error code.
    pub rejected: BTreeMap<String, u64>,
    /// How often a node's keys were tried on a captured message.
    pub attack_tries: u64,
    /// How many of those opened it, rightly or not. If none ever does, the attack is broken.
    pub attack_openings: u64,
    /// Rejoins that were timed by their epoch alone, because the node took no message.
    pub rejoins_without_probe: u64,
    /// When the quiet phase began.
    pub quiet_s: f64,
    /// From then until the last disagreement ended. None if the run ended in one.
    pub agreed_for_good_ms: Option<f64>,
    /// When the drain ended.
    pub end_s: f64,
    /// The slowest messages in `shown_ms`.
    pub worst_waits: Vec<Wait>,
    /// Waits by when the message was due.
    pub waits_over_time: Vec<Bucket>,
    /// The start of each five seconds, and what the mean node sent in a second of them.
    pub air_over_time: Vec<(f64, f64)>,
    /// What the drill did.
    pub faults: Vec<FaultMark>,
    /// The epochs of the group that had the most forks.
    pub epoch_tree: Option<EpochTree>,
}

/// A fault, or several of one kind in quick succession.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct FaultMark {
    /// When.
    pub at_s: f64,
    /// Its name, as in a scenario file.
    pub what: &'static str,
    /// How many nodes it named.
    pub nodes: usize,
    /// Whether it did harm, as opposed to ending some.
    pub harms: bool,
}

impl Report {
    /// Whether every promise held.
    pub fn held(&self) -> bool {
        self.promises.values().all(|tally| tally.broken == 0)
    }

    /// Writes `report.json` and `report.html` into the folder `out`.
    pub fn write(&self, out: &Path) -> Result<(), Error> {
        let write = |name, text: String| {
            let path = out.join(name);
            fs::write(&path, text).map_err(Error::at(&path))
        };
        let json = serde_json::to_string_pretty(self).expect("every key of a report is a string");
        fs::create_dir_all(out).map_err(Error::at(out))?;
        write("report.json", json + "\n")?;
        write("report.html", html::page(self))
    }
}
