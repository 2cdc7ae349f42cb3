//! The key that makes an update safe to repeat.

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidewater_core::{Node, Now, api::Error};
use utoipa::IntoParams;

use super::Api;
use crate::handle::CallError;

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
