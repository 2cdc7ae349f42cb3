//! Drives the core from a worker's events.
//!
//! A worker has one thread, and its files block. So a sync is part of a turn, and whatever has come
//! meanwhile shares the next. When a write fails, as on a full quota, the node is opened again as in a
//! crash, and only shows what it has until a sync works. When a read fails, the worker ends.

use std::{
    cell::RefCell,
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use anyhow::{Result, bail};
use tidewater_api::{
    forecast::{Forecast, SAMPLE_EVERY},
    gate::{Datagram, HEARTBEAT},
    handle::{Answer, Call, CallError, Callers, Feed, NodeHandle, Purpose, SyncRule},
};
use tidewater_core::{Config, Identity, Instant, Node, Now, OpenError, Spoilt, SyncNeed};
use tidewater_store::plain::PlainStore;
use wasm_bindgen::prelude::*;
use zeroize::Zeroizing;

use crate::{
    browser::{self, random_bytes},
    clock::{self, Clock},
    files::{self, has_run},
    tally,
};

/// The last of the quota is kept from messages, for the largest ledger and for the index.
const RESERVE_BYTES: u64 = 64_000_000;
/// With less, a stopped node would start, fail at the first large write, and stop, over and over.
const ROOM_TO_GO_ON: u32 = 8 << 20;

thread_local!(static DRIVER: RefCell<Option<Driver>> = const { RefCell::new(None) });

pub struct Driver {
    pub identity: Identity,
    pub clock: Clock,
    pub callers: Callers,
    node: Node,
    store: PlainStore,
    /// Commands given since the last sync.
    waiting: Vec<Answer>,
    sync: SyncRule,
    /// Erased values are wiped as unhurriedly as lazy writes are synced.
    wipe: SyncRule,
    /// Why the last sync failed, and when to try again.
    trouble: Option<(CallError, Instant)>,
    forecast: Forecast,
    sample_at: Instant,
}

pub fn with<T>(work: impl FnOnce(&mut Driver) -> T) -> T {
    DRIVER.with_borrow_mut(|it| work(it.as_mut().expect("the node is open")))
}

/// Opens the node, and gives its secret and its disk's mark too. The first time, it makes an identity.
pub fn start(is_suspect: bool) -> Result<(NodeHandle, Zeroizing<[u8; 32]>, [u8; 16])> {
    crate::secret::take_staged()?;
    let secret = Zeroizing::new(crate::secret::load(*random_bytes())?);
    let identity = Identity::from_secret(&secret);
    let open = |store: PlainStore| {
        let clock = Clock::start(&store.mark_and_note()?.1);
        anyhow::Ok((open_node(&identity, &store, clock.now())?, store, clock))
    };
    let (node, store, clock) = match open(files::open_store(is_suspect)?) {
        Err(error) if matches!(error.downcast_ref(), Some(OpenError::Damaged)) => {
            open(files::start_over()?)
        }
        opened => opened,
    }?;
    let (callers, waiting, sync, wipe, trouble, forecast, sample_at) = Default::default();
    let mut driver = Driver {
        identity,
        clock,
        callers,
        node,
        store,
        waiting,
        sync,
        wipe,
        trouble,
        forecast,
        sample_at,
    };
    driver.sync()?;
    if !has_run()? {
        driver.trouble.take().map_or(Ok(()), |(error, _)| Err(error))?;
        files::keep("has run", true)?;
    }
    let opened = (driver.callers.handle(), secret, driver.store.mark_and_note()?.0);
    DRIVER.set(Some(driver));
    browser::want_turn();
    Ok(opened)
}

fn open_node(identity: &Identity, store: &PlainStore, now: Now) -> Result<Node> {
    thread_local!(static SPOILT: Spoilt = Spoilt::default());
    SPOILT.with(|spoilt| spoilt.retry(|| try_to_open(identity, store, spoilt.clone(), now)))
}

fn try_to_open(identity: &Identity, store: &PlainStore, spoilt: Spoilt, now: Now) -> Result<Node> {
    store.roll_back();
    let config = Config {
        disk_mark: Some(store.mark_and_note()?.0),
        is_identity_old: files::is_identity_old()?,
        papers: files::kept("papers")?.unwrap_or_default(),
        sleeps: true,
        spoilt,
        ..Config::default()
    };
    let node = Node::open(identity.clone(), Box::new(store.clone()), config, *random_bytes(), now);
    // Rows that could not be read are not rows that make no sense.
    if let Some(failure) = store.failure() {
        bail!(failure);
    }
    Ok(node?)
}

/// Answers calls, sends, and syncs if that is due. Gives the milliseconds until the next turn.
#[wasm_bindgen(js_name = takeTurn)]
pub fn take_turn() -> Result<f64, JsError> {
    let wait = with(Driver::turn).map_err(|it| JsError::new(&format!("{it:#}")))?;
    Ok(wait.as_secs_f64() * 1e3)
}

/// The browser says how much of the quota is left.
#[wasm_bindgen(js_name = setFreeBytes)]
pub fn set_free_bytes(bytes: f64) {
    with(|Driver { clock, callers, forecast, sample_at, .. }| {
        let (now, spare_bytes) =
            (clock.now().instant, (bytes as u64).saturating_sub(RESERVE_BYTES));
        if now >= *sample_at {
            *sample_at = now + SAMPLE_EVERY;
            forecast.sample(spare_bytes);
        }
        callers.space().send_replace(forecast.space(spare_bytes));
    });
}

struct OnCall;

impl Wake for OnCall {
    fn wake(self: Arc<Self>) {
        browser::want_turn();
    }
}

impl Driver {
    /// Gives the node some input, unless it is stopped.
    pub fn input(&mut self, give: impl FnOnce(&mut Node, Now)) {
        if self.trouble.is_none() {
            self.wake();
            give(&mut self.node, self.clock.now());
            browser::want_turn();
        }
    }

    pub fn look(&self, at: impl FnOnce(&Node)) -> Result<(), CallError> {
        at(&self.node);
        self.check()
    }

    /// After a failed read, whatever the node says may be wrong.
    fn check(&self) -> Result<(), CallError> {
        self.store.failure().map_or(Ok(()), |it| Err(CallError::Disk(it.into())))
    }

    fn wake(&mut self) {
        self.node.add_entropy(&random_bytes());
        let slept = self.clock.take_sleep();
        self.node.on_woken(self.clock.now(), slept);
        self.node.set_unconfirmed_time(self.clock.unconfirmed());
    }

    fn turn(&mut self) -> Result<Duration> {
        let now = self.clock.now().instant;
        if let Some((_, retry_at)) = self.trouble.as_mut().filter(|it| it.1 <= now) {
            *retry_at = now + HEARTBEAT;
            if self.store.try_room(ROOM_TO_GO_ON).is_ok() {
                self.reopen()?;
                self.sync()?;
            }
        }
        self.wake();
        self.node.set_spare_bytes(self.callers.space().borrow().spare_bytes.unwrap_or(u64::MAX));
        let waker = Waker::from(Arc::new(OnCall));
        while let Poll::Ready(Some(call)) =
            self.callers.calls.poll_recv(&mut Context::from_waker(&waker))
        {
            self.answer(call);
        }
        if self.trouble.is_none() {
            self.emit()?;
            if !self.waiting.is_empty() || self.is_sync_due() {
                self.sync()?;
            }
        }
        if let Some((_, retry_at)) = self.trouble {
            return Ok(retry_at - self.clock.now().instant);
        }
        self.emit()?;
        let now = self.clock.now().instant;
        if self.wipe.is_due(self.store.has_traces().then_some(SyncNeed::Lazy), now) {
            // Without room for it, it is tried again.
            self.store.wipe_traces().ok();
            self.wipe = SyncRule::default();
        }
        let soon = [self.is_sync_due().then_some(now), self.sync.deadline(), self.wipe.deadline()];
        Ok(soon.into_iter().chain([self.node.deadline()]).flatten().fold(now + HEARTBEAT, Ord::min)
            - now)
    }

    fn is_sync_due(&mut self) -> bool {
        self.sync.is_due(self.node.sync_need(), self.clock.now().instant)
    }

    fn answer(&mut self, Call { purpose, run }: Call) {
        let refusal = self.trouble.as_ref().filter(|_| purpose == Purpose::Command);
        match run(refusal.map_or(Ok(&mut self.node), |it| Err(it.0.clone())), self.clock.now()) {
            (answer, true) if self.trouble.is_none() => self.waiting.push(answer),
            (answer, _) => answer(self.check()),
        }
    }

    fn emit(&mut self) -> Result<()> {
        self.node.run_timers(self.clock.now());
        while let Some(transmit) = self.node.next_transmit(self.clock.now()) {
            self.check()?;
            browser::send_bytes(
                &Datagram { peer: transmit.to, ttl: None, bytes: &transmit.bytes }.to_frame(),
            );
        }
        while let Some(event) = self.node.poll_client_event() {
            self.callers.tell(Feed::Event(Arc::new(event)));
        }
        Ok(self.check()?)
    }

    fn sync(&mut self) -> Result<()> {
        let mark = self.node.begin_sync();
        self.check()?;
        self.sync = SyncRule::default();
        let outcome = self.store.sync(&self.clock.note()).map_err(|error| {
            CallError::Disk(
                format!("this phone's storage takes no more ({error}): free some space").into(),
            )
        });
        let trouble = outcome.clone().err().map(|it| (it, self.clock.now().instant + HEARTBEAT));
        let was_stopped = std::mem::replace(&mut self.trouble, trouble).is_some();
        // One bad page hides all that follows it in the log, and no member may have what the user has just done.
        if outcome.is_ok() && !self.waiting.is_empty() {
            self.store.wipe_traces().ok();
        }
        self.waiting.drain(..).for_each(|answer| answer(outcome.clone()));
        if was_stopped != outcome.is_err() {
            self.callers.set_read_only(outcome.is_err());
            self.callers.tell(Feed::Interrupted);
        }
        if outcome.is_err() {
            return self.reopen();
        }
        tally::note(&self.store);
        self.node.synced(self.clock.now(), mark);
        self.callers.note_durable(self.node.cursor(), clock::stamp());
        if was_stopped {
            browser::redial();
        }
        Ok(())
    }

    fn reopen(&mut self) -> Result<()> {
        self.node = open_node(&self.identity, &self.store, self.clock.now())?;
        Ok(())
    }
}
