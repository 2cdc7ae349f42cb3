//! How everything else reaches the node, which one task owns: its driver.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidewater_core::{
    Instant, Node, Now, SyncNeed,
    api::{self, Event},
};
use tokio::sync::{broadcast, mpsc, oneshot, watch};
use utoipa::ToSchema;

use crate::stamps::{Stamp, Stamps};

/// Calls that may wait for the driver. Further callers wait their turn.
const CALL_QUEUE: usize = 256;
/// Events kept in memory for listeners. One that falls further behind reads from the disk.
const FEED_QUEUE: usize = 128;
/// How long writes that nobody waits for may stay unsynced. Most ride along with an urgent one.
const LAZY_WAIT: Duration = Duration::from_secs(3);

/// When a driver syncs, if no command waits for that. It begins anew at each sync.
#[derive(Default)]
pub struct SyncRule {
    lazy_deadline: Option<Instant>,
}

impl SyncRule {
    /// Whether a node with this need is to be synced now.
    pub fn is_due(&mut self, need: Option<SyncNeed>, now: Instant) -> bool {
        self.lazy_deadline = need.and(self.lazy_deadline.or(Some(now + LAZY_WAIT)));
        need == Some(SyncNeed::Now) || self.lazy_deadline.is_some_and(|at| at <= now)
    }

    /// When to ask again at the latest.
    pub fn deadline(&self) -> Option<Instant> {
        self.lazy_deadline
    }
}

/// Why a call gave no result.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CallError {
    /// The node turned it down, and nothing changed.
    #[error(transparent)]
    Refused(#[from] api::Error),
    /// The node is stopped until its disk works again. A command may or may not have taken effect.
    #[error("{0}; the node will then carry on by itself")]
    Disk(Arc<str>),
    /// The disk has failed since an earlier call of the same request.
    #[error("the disk failed while this was under way, and some of it may be lost; repeat it")]
    Reopened,
    /// The program is ending.
    #[error("the node is stopping; start it again, then repeat this")]
    Stopping,
}

/// How much room this node's disk has, and for how long.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Space {
    /// The free space that messages may take, if the system says.
    pub spare_bytes: Option<u64>,
    /// How soon none is left, at the rate of the last day. None if it is not getting less, or it is too early to say.
    pub full_in_hours: Option<u64>,
    /// Whether that is within a week, so that the user should be told.
    pub is_filling: bool,
}

/// What listeners hear.
#[derive(Clone, Debug)]
pub enum Feed {
    /// An event that has become durable.
    Event(Arc<Event>),
    /// The node was closed or opened anew, so events may be missing from here on.
    Interrupted,
}

/// Tells a command's caller whether the sync that covers it succeeded.
pub type Answer = Box<dyn FnOnce(Result<(), CallError>) + Send>;

/// What a call is for.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// To look at the node, and so perhaps at its events.
    Look,
    /// To bring it news that comes from no client.
    News,
    /// For a change that must be kept.
    Command,
}

/// A call on its way to the driver.
pub struct Call {
    /// What it is for.
    pub purpose: Purpose,
    /// It gives back its [`Answer`], and whether that needs a sync.
    pub run: Run,
}

type Run = Box<dyn FnOnce(Result<&mut Node, CallError>, Now) -> (Answer, bool) + Send>;

/// A cheap, cloneable way to run closures on the node.
///
/// The closures run between datagrams, on the thread that forwards them, so keep them short.
#[derive(Clone)]
pub struct NodeHandle {
    calls: mpsc::Sender<Call>,
    feed: broadcast::Sender<Feed>,
    stamps: watch::Sender<Stamps>,
    space: watch::Sender<Space>,
    is_read_only: watch::Sender<bool>,
    /// It has a receiver for each client that follows the events.
    listeners: watch::Sender<()>,
    /// It changes after each command, of which some make no event.
    commands: watch::Sender<()>,
    /// If this is one request's: the opening that its first call has reached.
    opening: Option<Arc<OnceLock<Opening>>>,
    /// Whether that request is a [first try](Node::trying).
    is_first_try: bool,
}

/// One opening of the node. Those that only show what a full disk has are all alike, and have no name.
type Opening = Option<tidewater_core::Run>;

/// The driver's end of the handles.
pub struct Callers {
    /// Their calls.
    pub calls: mpsc::Receiver<Call>,
    handle: NodeHandle,
}

impl Default for Callers {
    fn default() -> Callers {
        let (calls, queue) = mpsc::channel(CALL_QUEUE);
        let feed = broadcast::Sender::new(FEED_QUEUE);
        let (stamps, space, is_read_only, listeners, commands) = Default::default();
        Callers {
            calls: queue,
            handle: NodeHandle {
                calls,
                feed,
                stamps,
                space,
                is_read_only,
                listeners,
                commands,
                opening: None,
                is_first_try: false,
            },
        }
    }
}

impl Callers {
    /// For one more caller.
    pub fn handle(&self) -> NodeHandle {
        self.handle.clone()
    }

    /// Whether any client waits for events.
    pub fn has_listeners(&self) -> bool {
        self.handle.listeners.receiver_count() > 0
    }

    /// Tells those who listen.
    pub fn tell(&self, feed: Feed) {
        self.handle.feed.send(feed).ok();
    }

    /// The events up to `cursor` are durable now.
    pub fn note_durable(&self, cursor: u64, now: Stamp) {
        self.handle.stamps.send_modify(|stamps| stamps.note(cursor, now));
    }

    /// Where to put what [`NodeHandle::space`] gives.
    pub fn space(&self) -> watch::Sender<Space> {
        self.handle.space.clone()
    }

    /// Sets what [`NodeHandle::is_read_only`] gives.
    pub fn set_read_only(&self, is_read_only: bool) {
        self.handle.is_read_only.send_replace(is_read_only);
    }
}

impl NodeHandle {
    /// A handle whose calls fail once the node has been opened again since its first. What the earlier
    /// ones have done or seen may be gone then.
    pub fn for_one_request(&self) -> NodeHandle {
        NodeHandle { opening: Some(Arc::default()), ..self.clone() }
    }

    /// A handle for a request that its client says [is a first try](Node::trying), or does not.
    pub(crate) fn trying(self, is_first_try: bool) -> NodeHandle {
        NodeHandle { is_first_try, ..self }
    }

    /// Looks at the node. Events that have come while nobody listened are synced first.
    pub async fn read<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Node, Now) -> Result<T, api::Error> + Send + 'static,
    ) -> Result<T, CallError> {
        self.inquire(move |node, now| look(node, now)).await
    }

    /// The same, for a look that may set something going of which no promise is made.
    pub async fn inquire<T: Send + 'static>(
        &self,
        look: impl FnOnce(&mut Node, Now) -> Result<T, api::Error> + Send + 'static,
    ) -> Result<T, CallError> {
        self.call(look, Purpose::Look, |_| false).await
    }

    /// Brings the node news from the device, which is no reason to sync.
    pub async fn inform(
        &self,
        act: impl FnOnce(&mut Node, Now) -> Result<(), api::Error> + Send + 'static,
    ) -> Result<(), CallError> {
        self.call(act, Purpose::News, |_| false).await
    }

    /// Looks at who is in a group, and answers once every removal that this shows is on the disk.
    pub async fn view<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Node, Now) -> Result<T, api::Error> + Send + 'static,
    ) -> Result<T, CallError> {
        self.call(move |node, now| look(node, now), Purpose::Look, Node::has_unsynced_removal).await
    }

    /// Changes the node, and answers once the change is on the disk. A refusal comes at once.
    pub async fn command<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut Node, Now) -> Result<T, api::Error> + Send + 'static,
    ) -> Result<T, CallError> {
        self.call(change, Purpose::Command, |_| true).await.inspect(|_| self.note_command())
    }

    /// Hears of each command from now on.
    pub(crate) fn commands(&self) -> watch::Receiver<()> {
        self.commands.subscribe()
    }

    /// The user has changed something, here or in the app's index.
    pub(crate) fn note_command(&self) {
        self.commands.send_replace(());
    }

    /// Hears the events that become durable from now on.
    pub fn subscribe(&self) -> broadcast::Receiver<Feed> {
        self.feed.subscribe()
    }

    /// Has each event synced at once, for as long as this is kept.
    pub(crate) fn listen(&self) -> watch::Receiver<()> {
        self.listeners.subscribe()
    }

    /// A time by which the event with this cursor was on the disk.
    pub fn durable_by(&self, cursor: u64) -> Option<Stamp> {
        self.stamps.borrow().durable_by(cursor)
    }

    /// The room on the disk.
    pub fn space(&self) -> Space {
        *self.space.borrow()
    }

    /// Whether the node is stopped for a full disk, and only shows what it has.
    pub fn is_read_only(&self) -> bool {
        *self.is_read_only.borrow()
    }

    async fn call<T: Send + 'static>(
        &self,
        act: impl FnOnce(&mut Node, Now) -> Result<T, api::Error> + Send + 'static,
        purpose: Purpose,
        needs_sync: fn(&Node) -> bool,
    ) -> Result<T, CallError> {
        let (reply, answer) = oneshot::channel();
        let (first, is_read_only) = (self.opening.clone(), self.is_read_only.clone());
        let is_first_try = self.is_first_try;
        let act = move |node: &mut Node, now| node.trying(is_first_try, |node| act(node, now));
        let run: Run = Box::new(move |node, now| {
            let node = node.and_then(|node| {
                let opening = (!*is_read_only.borrow()).then(|| node.run());
                let is_same = first.is_none_or(|it| *it.get_or_init(|| opening) == opening);
                is_same.then_some(node).ok_or(CallError::Reopened)
            });
            let result = node.and_then(|node| Ok((act(node, now)?, needs_sync(node))));
            let needs_sync = matches!(result, Ok((_, true)));
            let result = result.map(|(answer, _)| answer);
            (Box::new(move |disk| drop(reply.send(disk.and(result)))), needs_sync)
        });
        self.calls.send(Call { purpose, run }).await.map_err(|_| CallError::Stopping)?;
        answer.await.map_err(|_| CallError::Stopping)?
    }
}
