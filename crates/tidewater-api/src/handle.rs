//! How everything else reaches the node, which one task owns: its driver.

use std::{sync::Arc, time::SystemTime};

use serde::{Deserialize, Serialize};
use tidewater_core::{
    Node, Now,
    api::{self, Event},
};
use tokio::sync::{broadcast, mpsc, oneshot, watch};
use utoipa::ToSchema;

use crate::stamps::Stamps;

/// Calls that may wait for the driver. Further callers wait their turn.
const CALL_QUEUE: usize = 256;
/// Events kept in memory for listeners. One that falls further behind reads from the disk.
const FEED_QUEUE: usize = 128;

/// Why a call gave no result.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CallError {
    /// The node turned it down, and nothing changed.
    #[error(transparent)]
    Refused(#[from] api::Error),
    /// The node is stopped until its disk works again. A command may or may not have taken effect.
    #[error("{0}; the node will then carry on by itself")]
    Disk(Arc<str>),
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
    /// The node was closed, so events may be missing from here on.
    Interrupted,
}

/// Tells a command's caller whether the sync that covers it succeeded.
pub type Answer = Box<dyn FnOnce(Result<(), CallError>) + Send>;

/// A call on its way to the driver.
pub struct Call {
    /// Whether it is for a change that must be kept.
    pub is_command: bool,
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
}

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
        let (stamps, space, is_read_only) = Default::default();
        Callers { calls: queue, handle: NodeHandle { calls, feed, stamps, space, is_read_only } }
    }
}

impl Callers {
    /// For one more caller.
    pub fn handle(&self) -> NodeHandle {
        self.handle.clone()
    }

    /// Tells those who listen.
    pub fn tell(&self, feed: Feed) {
        self.handle.feed.send(feed).ok();
    }

    /// The events up to `cursor` are durable now.
    pub fn note_durable(&self, cursor: u64, now: SystemTime) {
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
    /// Looks at the node, and answers at once.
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
        self.call(look, false, |_| false).await
    }

    /// Looks at who is in a group, and answers once every removal that this shows is on the disk.
    pub async fn view<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Node, Now) -> Result<T, api::Error> + Send + 'static,
    ) -> Result<T, CallError> {
        self.call(move |node, now| look(node, now), false, Node::has_unsynced_removal).await
    }

    /// Changes the node, and answers once the change is on the disk. A refusal comes at once.
    pub async fn command<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut Node, Now) -> Result<T, api::Error> + Send + 'static,
    ) -> Result<T, CallError> {
        self.call(change, true, |_| true).await
    }

    /// Hears the events that become durable from now on.
    pub fn subscribe(&self) -> broadcast::Receiver<Feed> {
        self.feed.subscribe()
    }

    /// A time by which the event with this cursor was on the disk.
    pub fn durable_by(&self, cursor: u64) -> Option<SystemTime> {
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
        is_command: bool,
        needs_sync: fn(&Node) -> bool,
    ) -> Result<T, CallError> {
        let (reply, answer) = oneshot::channel();
        let run: Run = Box::new(move |node, now| {
            let result = node.and_then(|node| Ok((act(node, now)?, needs_sync(node))));
            let needs_sync = matches!(result, Ok((_, true)));
            let result = result.map(|(answer, _)| answer);
            (Box::new(move |disk| drop(reply.send(disk.and(result)))), needs_sync)
        });
        self.calls.send(Call { is_command, run }).await.map_err(|_| CallError::Stopping)?;
        answer.await.map_err(|_| CallError::Stopping)?
    }
}
