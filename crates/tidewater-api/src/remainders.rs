//! Where a handover's *remainder* begins: what its readers still lack, and its sharer has not left out on purpose.
//!
//! That is whatever has come since its messages were listed, by the cursors of the log. But after a lost disk messages
//! come back in any order. So a handover also has a [`Note`] that only its sharer can open, and such a node goes by that.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewater_core::{GroupId, Identity, MessageId, api::Error, codec, messages::quotes::Quotes};
use utoipa::ToSchema;

use crate::{Api, Problem, files, logbook, shared::if_here};

const PURPOSE: &str = "handover note";
/// A note names a multiple of so many messages, so that its length does not show whether a few were left out.
const PADDED_TO: usize = 32;

/// The start of a message's ID.
type Print = [u8; 8];

/// All that a plan has offered. Post it back as it is.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = OfferedMessages)]
pub struct Offered {
    /// The messages.
    pub messages: Vec<MessageId>,
    /// The handover whose remainder they are.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after: Option<MessageId>,
}

/// It follows from the request, and not from the log, so a retry after a lost disk makes the same handover.
#[derive(Serialize, Deserialize)]
struct Note {
    /// The handover whose remainder this one is.
    after: Option<MessageId>,
    /// What was offered and is not in it: left out, or sent in another part.
    passed: Vec<Print>,
}

impl Offered {
    /// The note for a handover that quotes these, and goes with other parts that have the `rest`.
    pub(crate) fn note(
        &self,
        identity: &Identity,
        quoted: &BTreeSet<MessageId>,
        rest: impl Iterator<Item = MessageId>,
    ) -> Vec<u8> {
        let all = self.messages.iter().copied().chain(rest).filter(|it| !quoted.contains(it));
        let mut passed = Vec::from_iter(BTreeSet::from_iter(all.map(print)));
        passed.resize((passed.len() + 1).next_multiple_of(PADDED_TO), Print::default());
        identity.seal_for_self(PURPOSE, &Note { after: self.after, passed })
    }
}

/// Where a remainder begins. By default, at the start of the log.
#[derive(Default)]
pub(crate) struct After {
    /// The handover,
    pub id: Option<MessageId>,
    /// the last cursor among which its messages were chosen,
    pub listed: u64,
    /// and its own.
    pub sent: u64,
    /// After a lost disk: all that it and those before it have shared or left out.
    settled: BTreeSet<Print>,
}

impl After {
    pub(crate) async fn handover(
        api: &Api,
        group: GroupId,
        id: MessageId,
    ) -> Result<After, Problem> {
        let sent = logbook::entry(api, id).await?.ok_or(Error::NotHandedOver)?.cursor;
        let read = api
            .node
            .read(move |node, _| Ok((node.listed_until(group, id), node.has_lost_a_disk())));
        let (listed, has_lost_a_disk) = read.await?;
        let (settled, is_all) = match has_lost_a_disk {
            true => settled_by(api, group, id).await?,
            false => Default::default(),
        };
        let listed = if is_all { 0 } else { listed.map_or(sent, |it| it.min(sent)) };
        Ok(After { id: Some(id), listed, sent, settled })
    }

    /// Whether a message is no part of the remainder, wherever it is in the log.
    pub(crate) fn has_settled(&self, id: MessageId) -> bool {
        self.settled.contains(&print(id))
    }
}

/// What a handover and those before it have shared or left out, and whether that is all. It is not if one of them has
/// expired, or has no note.
async fn settled_by(
    api: &Api,
    group: GroupId,
    last: MessageId,
) -> Result<(BTreeSet<Print>, bool), Problem> {
    let (mut settled, mut next) = (BTreeSet::new(), Some(last));
    while let Some(id) = next {
        let Some((ids, note)) = open_own(api, group, id).await? else {
            return Ok((settled, false));
        };
        settled.extend(ids.into_iter().map(print));
        let Some(Note { after, passed }) = note else { return Ok((settled, false)) };
        settled.extend(passed);
        next = after;
    }
    Ok((settled, true))
}

/// What a handover of this node's quotes, and its note. If its file has yet to come back, that is fetched, and is an error.
async fn open_own(
    api: &Api,
    group: GroupId,
    id: MessageId,
) -> Result<Option<(Vec<MessageId>, Option<Note>)>, Problem> {
    let (identity, me) = (api.identity.clone(), api.identity.id());
    let message = if_here(logbook::message(api, group, id).await)?.filter(|it| it.sender == me);
    let Some(handover) = message.and_then(|it| it.handover()?.for_sharer(me)) else {
        return Ok(None);
    };
    let bytes = files::read(api, group, id).await;
    if bytes.as_ref().is_err_and(|it| it.error == "file_not_here") {
        api.node.inquire(move |node, now| node.fetch_file(now, group, id)).await?;
    }
    let bytes = bytes?;
    let open = move || {
        let all = Quotes::open(&identity, (group, me), &handover, &bytes).ok()?;
        Some((all.ids(group).collect(), identity.open_own(PURPOSE, &all.sharers_note)))
    };
    Ok(api.aside(open).await?)
}

fn print(id: MessageId) -> Print {
    codec::prefix(&id.0)
}
