//! Retry keys. One is looked up before anything else is checked, since a refusal says that nothing was done.

use serde::{Serialize, de::DeserializeOwned};

use super::Node;
use crate::{
    api::{Error, MAX_RETRY_KEY_BYTES},
    codec,
    ids::{GroupId, MessageId},
    messages::{roll_call, sealed::RetryTag},
    records::{Key, Table},
};

/// The digest of a request, and its answer.
type Row = ([u8; 16], Vec<u8>);

impl Node {
    /// Makes any command but a send safe to retry. A second call with the same `retry_key` returns what
    /// the first did and changes nothing, or is refused if its `request` is another.
    pub fn once<T: Serialize + DeserializeOwned>(
        &mut self,
        retry_key: Option<&str>,
        request: &impl Serialize,
        command: impl FnOnce(&mut Node) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let key = checked(retry_key)?.map(|key| Key::own(Table::Retry).and(key));
        self.cx.retry_tag = retry_key.map(|key| codec::hash("update retry tag", &key));
        let answer = self.retried(key, request, command);
        self.cx.retry_tag = None;
        answer
    }

    /// Whether a message has been sent with this key, on this disk or a lost one. A send with it then gives that
    /// one's ID or is refused, and so needs no check of how things stand now.
    pub fn has_sent(&self, group: GroupId, retry_key: Option<&str>) -> bool {
        let tag = self.retry_tag(group, retry_key).ok().flatten();
        tag.is_some_and(|it| roll_call::is_used(&self.cx.records, group, it))
    }

    /// Runs a request, and says whether it `is_first`: no earlier one has had its retry key. After a lost disk a message
    /// then need not wait for the node's own earlier ones to come back.
    pub fn trying<T>(&mut self, is_first: bool, request: impl FnOnce(&mut Node) -> T) -> T {
        self.cx.is_first_try = is_first;
        let answer = request(self);
        self.cx.is_first_try = false;
        answer
    }

    /// Has `send` date its message so much earlier. That changes neither its order nor its age.
    pub fn backdated<T>(&mut self, waited_s: u32, send: impl FnOnce(&mut Node) -> T) -> T {
        self.cx.waited_s = waited_s;
        let sent = send(self);
        self.cx.waited_s = 0;
        sent
    }

    /// The message that was made from this request, under this key. It may be past making again by now.
    pub fn made_from(
        &self,
        (group, retry_key): (GroupId, Option<&str>),
        request: &impl Serialize,
    ) -> Option<MessageId> {
        let key = roll_call::request_key(group, self.retry_tag(group, retry_key).ok()??);
        answer(self.cx.records.get(&key)?, request)
    }

    /// The message that this disk has sent under a key, if nothing says what that was made from.
    pub fn made_from_unknown(
        &self,
        (group, retry_key): (GroupId, Option<&str>),
    ) -> Option<MessageId> {
        let tag = self.retry_tag(group, retry_key).ok()??;
        let (_, id): Row = self.cx.records.get(&roll_call::retry_key(group, tag))?;
        codec::decode(&id).filter(|_| !self.cx.records.has(&roll_call::request_key(group, tag)))
    }

    /// Notes that one has been.
    pub fn note_made_from(
        &mut self,
        (group, retry_key): (GroupId, Option<&str>),
        request: &impl Serialize,
        id: MessageId,
    ) {
        if let Ok(Some(tag)) = self.retry_tag(group, retry_key) {
            self.cx.records.put(&roll_call::request_key(group, tag), &row(request, &id));
        }
    }

    pub(super) fn retry_tag(
        &self,
        group: GroupId,
        key: Option<&str>,
    ) -> Result<Option<RetryTag>, Error> {
        let secret = || self.cx.identity.derive_key("tidewater retry tags");
        Ok(checked(key)?.map(|key| codec::hash("retry tag", &(*secret(), group, key))))
    }

    pub(super) fn retried<T: Serialize + DeserializeOwned>(
        &mut self,
        key: Option<Key>,
        request: &impl Serialize,
        command: impl FnOnce(&mut Node) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let Some(key) = key else { return command(self) };
        match self.cx.records.get(&key) {
            Some(first) => answer(first, request).ok_or(Error::BadRetryKey),
            None => command(self).inspect(|it| self.cx.records.put(&key, &row(request, it))),
        }
    }
}

fn row(request: &impl Serialize, answer: &impl Serialize) -> Row {
    (codec::hash("request", request), codec::encode(answer))
}

fn answer<T: DeserializeOwned>((digest, answer): Row, request: &impl Serialize) -> Option<T> {
    codec::decode(&answer).filter(|_| digest == codec::hash("request", request))
}

fn checked(key: Option<&str>) -> Result<Option<&str>, Error> {
    key.is_none_or(|it| it.len() <= MAX_RETRY_KEY_BYTES).then_some(key).ok_or(Error::BadRetryKey)
}
