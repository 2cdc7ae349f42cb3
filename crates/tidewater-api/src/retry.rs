//! The key that makes a request safe to repeat.

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidewater_core::{
    GroupId, MessageId, Node, Now,
    api::{Error, Message},
};
use utoipa::IntoParams;

use super::Api;
use crate::{Problem, handle::CallError, logbook, shared::if_here};

/// It is in the query, because most updates have no body.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Retry {
    /// Makes this safe to repeat: the same key gives the same answer, and changes nothing more.
    retry_key: Option<String>,
}

impl Retry {
    /// Runs a command, unless its key has been used. `request` has to say all that was asked for,
    /// so that a key which is used for something else is refused.
    pub(super) async fn once<T: Serialize + DeserializeOwned + Send + 'static>(
        self,
        api: &Api,
        request: impl Serialize + Send + 'static,
        command: impl FnOnce(&mut Node, Now) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, CallError> {
        let once = move |node: &mut Node, now| {
            node.once(self.retry_key.as_deref(), &request, |node| command(node, now))
        };
        api.node.command(once).await
    }
}

/// A request from which the node makes a message, out of others that may change or go.
#[derive(Clone)]
pub(super) struct Derived<R> {
    pub to: GroupId,
    pub key: Option<String>,
    pub request: R,
}

/// What its key has been used for.
#[derive(PartialEq)]
pub(super) enum Earlier {
    Nothing,
    TheSame(MessageId),
    /// A message with no record of its request, as after a lost disk. Only making it again can tell.
    Something,
}

impl<R: Clone + Serialize + Send + 'static> Derived<R> {
    /// It comes before any check, and waits for the disk as the first try did.
    pub(super) async fn look_up(self, api: &Api) -> Result<Earlier, CallError> {
        let look = move |node: &mut Node, _| {
            Ok(match node.made_from((self.to, self.key.as_deref()), &self.request) {
                Some(id) => Earlier::TheSame(id),
                None if node.has_sent(self.to, self.key.as_deref()) => Earlier::Something,
                None => Earlier::Nothing,
            })
        };
        api.node.command(look).await
    }

    /// What its key has sent with no record of the request. Release 0.2.0 kept none, and made other messages of the same requests.
    pub(super) async fn unrecorded(&self, api: &Api) -> Result<Option<Message>, Problem> {
        let (to, key) = (self.to, self.key.clone());
        match api.node.read(move |node, _| Ok(node.made_from_unknown((to, key.as_deref())))).await?
        {
            Some(id) => if_here(logbook::message(api, to, id).await),
            None => Ok(None),
        }
    }

    pub(super) fn on_sent(&self, node: &mut Node, id: MessageId) {
        node.note_made_from((self.to, self.key.as_deref()), &self.request, id);
    }
}
