//! A handover's file: messages as their authors sealed and signed them, each with its own key.
//!
//! That key is derived one way from its epoch's, and so opens nothing else. The file is sealed twice. Any
//! member can carry and check the outer layer, as of any file. Only the joiners open the inner one.
//! Its key is also left with *stewards*, for a joiner's replacement: members who were sent all of it anyway.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce, aead::Aead};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::sealed::{MessageKey, Sealed};
use crate::{
    api::{
        Error, Extension, File, Handover, MAX_FILE_BYTES, MAX_HANDOVER_READERS, MAX_QUOTES,
        Message, Part,
    },
    codec,
    entropy::Entropy,
    epochs::{
        header::{EpochTag, Header},
        roster::Roster,
    },
    identity::Identity,
    ids::{GroupId, MessageId, PersonId},
    tuning,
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
    /// What it says, if its author has signed it under this header.
    pub fn signed_under(&self, header: &Header) -> Option<Message> {
        let id = header.id();
        let is_signed = self.sealed.envelope.epoch == id.into()
            && self.sealed.stub().is_signed_by(self.author, id);
        self.unchecked(header.group).filter(|_| is_signed)
    }

    /// What it says, whoever has signed it.
    pub(crate) fn unchecked(&self, group: GroupId) -> Option<Message> {
        let Quote { author, sealed, key } = self;
        Some(sealed.open_with(key)?.into_message(group, *author, sealed.envelope.number))
    }
}

/// A message that may be shared.
pub struct Quotable {
    /// What it says.
    pub message: Message,
    /// When it came here, if that was recorded.
    pub came_at_unix_s: Option<u64>,
    /// The epoch that it was sealed under.
    pub epoch: (EpochTag, Header),
    /// The message, with its own key.
    pub quote: Quote,
    /// Its file, if it has one.
    pub enclosed: Option<Enclosed>,
    /// Whether a file of an earlier version may be its own, as far as this node can tell.
    pub may_inherit: bool,
    /// Some who were sent it, and what it encloses.
    pub readers: Roster,
    /// Whether it is an order that its readers are to [oversee](super::oversight).
    pub gives_oversight: bool,
}

impl Quotable {
    /// Whether it is a correction whose file, if any, has come only in a handover.
    pub fn seeks_file(&self) -> bool {
        self.enclosed.is_none() && self.may_inherit && lacks_file(&self.message)
    }

    /// For how long its first readers keep it. The highest number means for good.
    pub fn life_s(&self) -> u32 {
        self.epoch.1.keep_s.unwrap_or(u32::MAX)
    }
}

/// The file of a correction's original, and when that was written. The original can't be quoted, since its key
/// opens the words that were taken back. So only the sharer vouches for this.
pub type Enclosed = (u64, Part);

/// The latest file of each message that was handed over, with its version's clock, by sender and original.
#[derive(Default)]
pub struct HandedFiles(BTreeMap<(PersonId, MessageId), (u64, Enclosed, Roster)>);

impl HandedFiles {
    /// Takes note of a quote's, whether or not that still holds.
    pub fn note(&mut self, Quotable { message, enclosed, readers, .. }: &Quotable) {
        let own = |it: &File| (message.sent_at_unix_s, Extension::File(it.clone()).part());
        let file = enclosed.clone().or_else(|| message.attachment().map(own));
        let key = Self::key(message);
        if self.0.get(&key).is_none_or(|it| it.0 <= message.clock) {
            self.0.extend(file.map(|it| (key, (message.clock, it, readers.clone()))));
        }
    }

    /// Gives a correction that file.
    pub fn enclose(&self, quote: &mut Quotable) {
        if quote.seeks_file()
            && let Some((_, file, readers)) = self.0.get(&Self::key(&quote.message))
        {
            quote.enclosed = Some(file.clone());
            quote.readers = quote.readers.among(readers);
        }
    }

    fn key(message: &Message) -> (PersonId, MessageId) {
        (message.sender, message.revision().map_or(message.id, |it| it.of))
    }
}

/// For how many seconds the messages of some epochs are kept. The highest number means for good.
pub type Lives = BTreeMap<EpochTag, u32>;

/// What a handover holds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Quotes {
    /// Those of the quotes' epochs, each once.
    pub headers: Vec<Header>,
    /// Oldest first.
    pub quotes: Vec<Quote>,
    /// By their corrections. If there are any, they are encoded after the rest.
    #[serde(skip)]
    enclosed: BTreeMap<MessageId, Enclosed>,
    /// Some who were sent all of it. Only its sharer knows them.
    #[serde(skip)]
    pub readers: Roster,
    /// What its sharer has sealed for itself, to know the remainder by after a lost disk. If there is any, it comes next.
    #[serde(skip)]
    pub sharers_note: Vec<u8>,
    /// The orders whose oversight it gives. If there are any, they come last.
    #[serde(skip)]
    overseen: BTreeSet<MessageId>,
}

impl FromIterator<Quotable> for Quotes {
    fn from_iter<T: IntoIterator<Item = Quotable>>(all: T) -> Quotes {
        let (mut epochs, mut quotes, mut enclosed) = (BTreeMap::new(), Vec::new(), BTreeMap::new());
        let (mut readers, mut overseen) = (None::<Roster>, BTreeSet::new());
        for each in all {
            readers = Some(each.readers.among(readers.as_ref().unwrap_or(&each.readers)));
            epochs.extend([each.epoch]);
            quotes.push(each.quote);
            overseen.extend(each.gives_oversight.then_some(each.message.id));
            enclosed.extend(each.enclosed.map(|it| (each.message.id, it)));
        }
        let readers = readers.unwrap_or_default();
        let headers = epochs.into_values().collect();
        Quotes { headers, quotes, enclosed, readers, sharers_note: Vec::new(), overseen }
    }
}

impl Quotes {
    /// Seals them for these people, and gives the bytes of the file. All follows from the `secret`, which
    /// is the sender's for this one message, so a retry gives the same. Its stewards are some of the `members`.
    pub fn seal(
        &self,
        (group, sender): (GroupId, PersonId),
        secret: &[u8; 32],
        (to, since_unix_s): (Vec<PersonId>, u64),
        members: &Roster,
    ) -> Result<(Handover, Vec<u8>), Error> {
        let enclosed =
            BTreeMap::from_iter(self.enclosed.iter().filter(|it| it.1.0 >= since_unix_s));
        let plain = Zeroizing::new(match enclosed.is_empty() {
            _ if !self.overseen.is_empty() => {
                codec::encode(&(self, enclosed, &self.sharers_note, &self.overseen))
            }
            _ if !self.sharers_note.is_empty() => {
                codec::encode(&(self, enclosed, &self.sharers_note))
            }
            true => codec::encode(self),
            false => codec::encode(&(self, enclosed)),
        });
        let source = (secret, *blake3::hash(&plain).as_bytes(), &to);
        let key = Zeroizing::new(codec::hash("handover key", &source));
        let mut rng = Entropy::new(codec::hash("handover randomness", &source));
        let bytes = cipher(&key).encrypt(&Nonce::default(), &plain[..]).ok();
        let bytes =
            bytes.filter(|it| it.len() <= MAX_FILE_BYTES && self.quotes.len() <= MAX_QUOTES);
        let wrap =
            |&it: &PersonId| WrappedKey::for_person(it, &info(group, sender), &key, &mut rng);
        let mut stewards = self.readers.among(members).to_vec();
        stewards.retain(|it| *it != sender && !to.contains(it));
        // A message has no room for more keys.
        stewards.truncate(tuning::STEWARDS.min(MAX_HANDOVER_READERS.saturating_sub(to.len())));
        let handover = Handover {
            keys: to
                .iter()
                .chain([&sender])
                .chain(&stewards)
                .map(wrap)
                .collect::<Option<_>>()
                .ok_or(Error::BadHandover)?,
            messages: self.quotes.len() as u32,
            gives_oversight: !self.overseen.is_empty(),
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
            let plain = Zeroizing::new(cipher(&key).decrypt(&Nonce::default(), bytes).ok()?);
            let (all, tail): (Quotes, _) = codec::decode_start(&plain)?;
            if tail.is_empty() {
                return Some(all);
            }
            let (enclosed, tail) = codec::decode_start(tail)?;
            if tail.is_empty() {
                return Some(Quotes { enclosed, ..all });
            }
            let (sharers_note, tail) = codec::decode_start(tail)?;
            let overseen = if tail.is_empty() { BTreeSet::new() } else { codec::decode(tail)? };
            Some(Quotes { enclosed, sharers_note, overseen, ..all })
        };
        let is_as_told = |it: &Quotes| it.quotes.len() == handover.messages as usize;
        open().filter(is_as_told).ok_or(Error::FileUnreadable)
    }

    /// Whether they give the oversight of an order. None if they don't say, as those of releases up to 0.4.0 don't.
    pub fn names(&self, handover: &Handover, order: MessageId) -> Option<bool> {
        (!handover.gives_oversight || !self.overseen.is_empty())
            .then(|| handover.gives_oversight && self.overseen.contains(&order))
    }

    /// The IDs of all, whoever has signed them.
    pub fn ids(&self, group: GroupId) -> impl Iterator<Item = MessageId> {
        self.quotes.iter().filter_map(move |it| Some(it.unchecked(group)?.id))
    }

    /// For how long their first readers keep them, which may be longer than the handover is kept.
    pub fn lives(&self) -> Lives {
        self.headers.iter().map(|it| (it.id().into(), it.keep_s.unwrap_or(u32::MAX))).collect()
    }

    /// Those of some that their authors signed in this group, and in the hours that the group was told.
    pub fn check(&self, group: GroupId, handover: &Handover, some: Range<usize>) -> Vec<Message> {
        self.pick(group, handover, some, |_| true).map(|it| it.message).collect()
    }

    /// The same, as they can be passed on. Signatures are dear, so only those that are wanted are checked.
    pub fn pick(
        &self,
        group: GroupId,
        handover: &Handover,
        some: Range<usize>,
        is_wanted: impl Fn(&Message) -> bool,
    ) -> impl DoubleEndedIterator<Item = Quotable> {
        let ids = self.headers.iter().filter(|it| it.group == group).map(|it| (it.id(), it));
        let epochs = BTreeMap::from_iter(ids.map(|it| (EpochTag::from(it.0), it)));
        let readers = Roster::new(handover.to.clone());
        let check = move |quote @ Quote { author, sealed, .. }: &Quote| {
            let (id, header) = *epochs.get(&sealed.envelope.epoch)?;
            let mut message = Message { epoch: Some(id), ..quote.unchecked(group)? };
            if let Some(clocks) = sealed.envelope.clocks() {
                (message.steady_unix_s, message.clock) = clocks;
            }
            let enclosed = self.enclosed.get(&message.id).filter(|_| lacks_file(&message));
            let file = enclosed.map(|it| Extension::read_all(std::slice::from_ref(&it.1)));
            message
                .extensions
                .extend(file.into_iter().flatten().filter(|it| matches!(it, Extension::File(_))));
            let is_right = is_wanted(&message)
                && message.sent_at_unix_s >= handover.since_unix_s
                && may_be_quoted(&message)
                && sealed.stub().is_signed_by(*author, id);
            is_right.then(|| {
                let epoch = (id.into(), header.clone());
                Quotable {
                    message,
                    came_at_unix_s: None,
                    epoch,
                    quote: quote.clone(),
                    enclosed: enclosed.cloned(),
                    may_inherit: true,
                    readers: readers.clone(),
                    gives_oversight: false,
                }
            })
        };
        self.quotes.get(some).unwrap_or_default().iter().filter_map(check)
    }
}

/// Puts messages in the order of the app's timeline. A sender's logical clock starts again after a lost disk, so each
/// message goes by the highest clock of all that its sender wrote up to it.
pub fn sort_as_sent<T>(all: &mut [T], message: impl Fn(&T) -> &Message) {
    let turn = |it: &Message| (it.sender, it.steady_unix_s, it.clock, it.id);
    let mut clocks = BTreeMap::from_iter(all.iter().map(&message).map(|it| (turn(it), it.clock)));
    let mut highest = BTreeMap::new();
    for ((sender, ..), clock) in &mut clocks {
        let so_far = highest.entry(*sender).or_default();
        *so_far = (*clock).max(*so_far);
        *clock = *so_far;
    }
    all.sort_by_cached_key(|it| (clocks[&turn(message(it))], turn(message(it))));
}

/// Whether a message is a correction whose file, if any, is its original's.
pub fn lacks_file(message: &Message) -> bool {
    message.revision().is_some() && message.attachment().is_none()
}

/// A handover's key for one more reader, if this identity has sent it, been given it, or is its steward.
pub fn wrap_for(
    reader: PersonId,
    identity: &Identity,
    (group, sender): (GroupId, PersonId),
    handover: &Handover,
) -> Option<WrappedKey> {
    let own = handover.to.iter().chain([&sender]).position(|&it| it == identity.id());
    let slots = own.into_iter().chain((handover.to.len() + 1..).take(tuning::STEWARDS));
    let mut keys = slots.filter_map(|it| handover.keys.get(it));
    let key = keys.find_map(|it| it.open_as(identity, &info(group, sender)))?;
    let rng = Entropy::new(codec::hash("spare key randomness", &(*key, reader)));
    WrappedKey::for_person(reader, &info(group, sender), &key, rng)
}

/// Whether a message is of a kind that a handover has. A withdrawal means nothing without its original.
pub fn may_be_quoted(message: &Message) -> bool {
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
