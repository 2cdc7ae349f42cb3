//! What a node's work costs, on a device that has only a share of a server's core.

use tidewater_core::work::{self, Work};

use crate::{
    scenario::Scenario,
    time::{self, Micros},
};

// Microseconds of one server core, among hundreds of processes and so with cold caches.
// journal/drill.md holds their sums against real runs.
/// Waking from idleness, which a busy node is spared.
pub(super) const WAKE_US: u64 = 120;
/// Reading a datagram from the socket, and opening it.
pub(super) const RECEIVE_US: u64 = 19;
pub(super) const SEND_US: u64 = 14;
/// Handing one event to a client, or taking one call from it.
pub(super) const CLIENT_US: u64 = 200;
pub(super) const SYNC_US: u64 = 192;
const SIGN_US: u64 = 30;
const VERIFY_US: u64 = 68;
/// A handshake has ten, and takes 634 µs on its two sides together.
const KEY_AGREEMENT_US: u64 = 63;
/// It is 29 for a small group, and 50 for a large one.
const SETTLE_US: u64 = 40;

/// What a simulated device is made of.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    /// Its share of a server's core. With none, work takes no time.
    pub cpu_share: Option<f64>,
    /// What a sync takes.
    pub sync_time: Micros,
    /// How often its node is set to summarise ledgers, from the first start on.
    pub summary_period: Option<usize>,
}

impl Hardware {
    /// What every device has during set-up, and afterwards unless the scenario says otherwise.
    pub const FAST: Hardware =
        Hardware { cpu_share: None, sync_time: super::SYNC_TIME, summary_period: None };

    /// What a scenario asks for.
    pub fn of(scenario: &Scenario) -> Hardware {
        let sync_time = scenario.sync_ms.map_or(super::SYNC_TIME, time::from_millis);
        Hardware {
            cpu_share: scenario.cpu_share,
            sync_time,
            summary_period: scenario.summary_period,
        }
    }
}

/// One device's processor.
pub(super) struct Processor {
    pub hardware: Hardware,
    /// It can take up nothing new before this.
    pub busy_until: Micros,
    /// What it has been charged, in microseconds of a server's core.
    pub charged_us: u64,
}

impl Processor {
    pub fn new(hardware: Hardware) -> Processor {
        Processor { hardware, busy_until: 0, charged_us: 0 }
    }

    /// Charges for a driver's work that begins at `at`, or when the work before it is done.
    pub fn charge(&mut self, at: Micros, core_us: u64) {
        self.charged_us += core_us;
        if let Some(share) = self.hardware.cpu_share {
            self.busy_until = self.busy_until.max(at) + (core_us as f64 / share).round() as Micros;
        }
    }

    /// Calls into the node, and charges for what it did.
    pub fn run<T>(&mut self, at: Micros, call: impl FnOnce() -> T) -> T {
        let (result, Work { signatures, verifications, key_agreements, settlings }) =
            work::measure(call);
        let cryptography =
            signatures * SIGN_US + verifications * VERIFY_US + key_agreements * KEY_AGREEMENT_US;
        self.charge(at, cryptography + settlings * SETTLE_US);
        result
    }
}
