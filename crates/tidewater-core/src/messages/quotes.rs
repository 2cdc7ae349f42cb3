//! A handover's file: messages as their authors sealed and signed them, each with its own key.
//!
//! That key is derived one way from its epoch's, and so opens nothing else. The file is sealed twice. Any
//! member can carry and check the outer layer, as of any file. Only the joiners open the inner one.

use std::{collections::BTreeMap, slice::SliceIndex, sync::Arc};

use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce, aead::Aead};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::sealed::{MessageKey, Sealed};
use crate::{
    api::{Error, Handover, MAX_FILE_BYTES, MAX_QUOTES, Message},
    codec,
    entropy::Entropy,
    epochs::header::{Epoch, EpochTag, Header},
    identity::Identity,
    ids::{GroupId, PersonId},
    wrapped::WrappedKey,
};

/// One message, and all that it takes to check and read it but its epoch's header.
#[derive(Clone, Serialize, Deserialize)]
pub struct Quote {
    /// Who signed it.
    pub author: PersonId,
    /// As it was sent.
    pub sealed: Sealed,
    /// Its own key.
    pub key: MessageKey,
}

impl Quote {
    /// What it says, whoever has signed it.
    pub(crate) fn unchecked(&self, group: GroupId) -> Option<Message> {
        let Quote { author, sealed, key } = self;
        Some(sealed.open_with(key)?.into_message(group, *author, sealed.envelope.number))
    }
}

/// A message of this node's log that may be shared.
pub struct Quotable {
    /// What it says.
    pub message: Message,
    /// When it came here, if that was recorded.
    pub came_at_unix_s: Option<u64>,
    pub(crate) epoch: Arc<Epoch>,
    pub(crate) quote: Quote,
}

/// What a handover holds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Quotes {
    /// Those of the quotes' epochs, each once.
    pub headers: Vec<Header>,
    /// Oldest first.
    pub quotes: Vec<Quote>,
}

impl FromIterator<Quotable> for Quotes {
    fn from_iter<T: IntoIterator<Item = Quotable>>(all: T) -> Quotes {
        let (epochs, quotes): (BTreeMap<_, _>, _) =
            all.into_iter().map(|it| ((it.epoch.tag(), it.epoch), it.quote)).unzip();
        Quotes { headers: epochs.values().map(|it| (*it.header).clone()).collect(), quotes }
    }
}

impl Quotes {
    /// Seals them for these people, and gives the bytes of the file. All follows from the `secret`, which
    /// is the sender's for this one message, so a retry gives the same.
    pub fn seal(
        &self,
        (group, sender): (GroupId, PersonId),
        secret: &[u8; 32],
        (to, since_unix_s): (Vec<PersonId>, u64),
    ) -> Result<(Handover, Vec<u8>), Error> {
        let plain = Zeroizing::new(codec::encode(self));
        let source = (secret, *blake3::hash(&plain).as_bytes(), &to);
        let key = Zeroizing::new(codec::hash("handover key", &source));
        let mut rng = Entropy::new(codec::hash("handover randomness", &source));
        let bytes = cipher(&key).encrypt(&Nonce::default(), &plain[..]).ok();
        let bytes =
            bytes.filter(|it| it.len() <= MAX_FILE_BYTES && self.quotes.len() <= MAX_QUOTES);
        let wrap =
            |&it: &PersonId| WrappedKey::for_person(it, &info(group, sender), &key, &mut rng);
        let handover = Handover {
            keys: to.iter().map(wrap).collect::<Option<_>>().ok_or(Error::BadHandover)?,
            messages: self.quotes.len() as u32,
            keep_s: self.headers.iter().filter_map(|it| it.keep_s).min(),
            to,
            since_unix_s,
        };
        Ok((handover, bytes.ok_or(Error::HandoverTooLong)?))
    }

    /// The reverse. No quote has been checked yet.
    pub fn open(
        identity: &Identity,
        (group, sender): (GroupId, PersonId),
        handover: &Handover,
        bytes: &[u8],
    ) -> Result<Quotes, Error> {
        let mut slots = handover.to.iter().zip(&handover.keys);
        let (_, wrapped) = slots.find(|it| *it.0 == identity.id()).ok_or(Error::NotHandedOver)?;
        let open = || {
            let key = wrapped.open_as(identity, &info(group, sender))?;
            codec::decode(&Zeroizing::new(cipher(&key).decrypt(&Nonce::default(), bytes).ok()?))
        };
        let is_as_told = |it: &Quotes| it.quotes.len() == handover.messages as usize;
        open().filter(is_as_told).ok_or(Error::FileUnreadable)
    }

    /// Those that put something on the map.
    pub fn markers(&self, group: GroupId) -> Quotes {
        let is_marker = |it: &&Quote| it.unchecked(group).is_some_and(|it| it.marker().is_some());
        let quotes = self.quotes.iter().filter(is_marker).cloned().collect();
        Quotes { headers: self.headers.clone(), quotes }
    }

    /// Those of some that their authors signed in this group, and in the hours that the group was told.
    pub fn check(
        &self,
        group: GroupId,
        handover: &Handover,
        some: impl SliceIndex<[Quote], Output = [Quote]>,
    ) -> Vec<Message> {
        let ids = self.headers.iter().filter(|it| it.group == group).map(Header::id);
        let epochs = BTreeMap::from_iter(ids.map(|id| (EpochTag::from(id), id)));
        let check = |quote @ Quote { author, sealed, .. }: &Quote| {
            let epoch = *epochs.get(&sealed.envelope.epoch)?;
            sealed.stub().is_signed_by(*author, epoch).then_some(())?;
            let message = quote.unchecked(group)?;
            (message.sent_at_unix_s >= handover.since_unix_s && may_be_quoted(&message))
                .then_some(Message { epoch: Some(epoch), ..message })
        };
        self.quotes.get(some).unwrap_or_default().iter().filter_map(check).collect()
    }
}

/// Whether a message is of a kind that a handover has. A withdrawal means nothing without its original.
pub(crate) fn may_be_quoted(message: &Message) -> bool {
    !(message.is_silent()
        || message.handover().is_some()
        || message.revision().is_some_and(|it| it.is_withdrawn))
}

fn cipher(key: &[u8; 32]) -> ChaCha20Poly1305 {
    ChaCha20Poly1305::new(key.into())
}

/// Nobody else can pass a handover off as theirs.
fn info(group: GroupId, sender: PersonId) -> [u8; 32] {
    codec::hash("handover", &(group, sender))
}
