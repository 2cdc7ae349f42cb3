//! A message on the wire and on disk, and the receipt that says who holds it.

use chacha20::{
    ChaCha20,
    cipher::{KeyIvInit, StreamCipher, StreamCipherSeek},
};
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce, aead::Aead};
use serde::{Deserialize, Serialize};

use super::{shorthand, twins::Place};
use crate::{
    api::{Content, EpochId, Extension, MAX_TEXT_BYTES, Message, Part, Tail},
    codec::{self, Bytes},
    epochs::header::{Epoch, EpochTag},
    epochs::key::ReadKey,
    identity::{Identity, Signature},
    ids::{GroupId, MessageId, Number, PersonId, Run},
    ranges::Ranges,
    tuning,
};

const PURPOSE: &str = "message";
const TAG_BYTES: usize = 16;
/// The start of the key stream, which keys the tag and encrypts nothing (RFC 8439, section 2.8).
const TAG_KEY_BLOCK_BYTES: u32 = 64;

/// A hash of a retry key, which only the sender can make.
pub type RetryTag = [u8; 12];

/// What opens one message.
pub type MessageKey = zeroize::Zeroizing<[u8; 32]>;

/// What is encrypted. It is fixed when the message is accepted, so sealing one number again after
/// a restore encrypts the same bytes, and a key is never used for two different texts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Body {
    /// What it says.
    pub content: Content,
    /// The sender's logical clock.
    pub clock: u64,
    /// The sender's wall clock.
    pub sent_at_unix_s: u64,
    /// How far that is behind the highest that an earlier message of the sender's bore.
    pub set_back_s: u64,
    /// Stands for the retry key that it was sent with.
    pub retry_tag: Option<RetryTag>,
    /// The rest is frozen, since it is in stored rows and in IDs. So these are no part of its
    /// encoding, and whatever holds a body puts them after it.
    #[serde(skip)]
    pub extensions: Vec<Part>,
    /// Whether its text is encrypted in shorthand. A draft of an earlier release may have been sealed without.
    #[serde(skip)]
    pub is_in_shorthand: bool,
}

impl Body {
    /// The bytes that are encrypted.
    pub fn to_plaintext(&self) -> Vec<u8> {
        let longhand = codec::encode(&(self, Tail(&self.extensions)));
        match split_text(&longhand).filter(|_| self.is_in_shorthand) {
            Some((text, rest)) => join_text(shorthand::write(text), rest),
            None => longhand,
        }
    }

    /// The reverse, if a message may say that.
    pub fn from_plaintext(plaintext: &[u8]) -> Option<Body> {
        let (text, rest) = split_text(plaintext)?;
        if !shorthand::is_marked(text) {
            return Body::from_longhand(plaintext);
        }
        let body = Body::from_longhand(&join_text(shorthand::read(text)?, rest))?;
        Some(Body { is_in_shorthand: true, ..body })
    }

    fn from_longhand(plaintext: &[u8]) -> Option<Body> {
        let (mut body, tail): (Body, _) = codec::decode_start(plaintext)?;
        if !tail.is_empty() {
            body.extensions = codec::decode(tail).filter(|it: &Vec<Part>| !it.is_empty())?;
        }
        body.content.check().and(Part::check_all(&body.extensions)).is_ok().then_some(body)
    }

    /// Its steady wall clock, and its logical one.
    pub fn clocks(&self) -> (u64, u64) {
        (self.sent_at_unix_s.saturating_add(self.set_back_s), self.clock)
    }

    /// The ID of the message with this body. Two texts under one number have two IDs.
    ///
    /// With a retry key it depends on nothing that a sender forgets with its disk.
    pub fn id(&self, group: GroupId, sender: PersonId, number: Number) -> MessageId {
        match self.retry_tag {
            Some(tag) => Body::retried_id(group, sender, tag, (&self.content, &self.extensions)),
            None => {
                extend(codec::hash("message id", &(group, sender, number, self)), &self.extensions)
            }
        }
    }

    pub(super) fn retried_id(
        group: GroupId,
        sender: PersonId,
        tag: RetryTag,
        (content, extensions): (&Content, &[Part]),
    ) -> MessageId {
        let extensions = Vec::from_iter(extensions.iter().map(without_stewards));
        extend(codec::hash("retried message id", &(group, sender, tag, content)), &extensions)
    }

    /// The message as its sender accepted it, before it had an epoch.
    pub fn into_message(self, group: GroupId, sender: PersonId, number: Number) -> Message {
        Message {
            id: self.id(group, sender, number),
            sender,
            epoch: None,
            clock: self.clock,
            sent_at_unix_s: self.sent_at_unix_s,
            steady_unix_s: self.sent_at_unix_s.saturating_add(self.set_back_s),
            content: self.content,
            after_removal: false,
            left_out: 0,
            extensions: Extension::read_all(&self.extensions),
        }
    }
}

/// A part as each retry has it. A handover's stewards are among the members of the moment.
fn without_stewards(part: &Part) -> Part {
    match Extension::read_all(std::slice::from_ref(part)).pop() {
        Some(Extension::Handover(mut it)) if it.keys.len() > it.to.len() + 1 => {
            it.keys.truncate(it.to.len() + 1);
            Extension::Handover(it).part()
        }
        _ => part.clone(),
    }
}

/// A plaintext's text, with which it begins, and the rest.
fn split_text(plaintext: &[u8]) -> Option<(&[u8], &[u8])> {
    codec::decode_start(plaintext)
}

fn join_text(text: Vec<u8>, rest: &[u8]) -> Vec<u8> {
    [&codec::encode(&Bytes::from(text)), rest].concat()
}

/// The ID of a message that would have this one without its extensions.
fn extend(id: [u8; 16], extensions: &[Part]) -> MessageId {
    MessageId(if extensions.is_empty() {
        id
    } else {
        codec::hash("extended id", &(id, extensions))
    })
}

/// The messages that a reader has to be shown before this one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum After {
    /// None.
    Nothing,
    /// The one just before it in its run.
    Previous,
    /// These. There are several only if the sender has lost a disk, and got old messages back.
    Messages(Vec<Number>),
    /// These, of which some expire sooner than this message, and so may never come.
    Expiring(Vec<End>),
    /// The same from a sender who has lost a disk, with the clocks that put this message after them. Its body has
    /// those of a time when they may not have been known.
    Dated(Vec<End>, (u64, u64)),
}

/// A message that the next has to follow.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct End {
    /// Its number.
    pub number: Number,
    /// For how long it is kept, unless for good.
    pub keep_s: Option<u32>,
}

impl After {
    /// The shortest way for message `next` to name `earlier`.
    pub fn new(next: End, earlier: &[End]) -> After {
        let is_sooner =
            |end: &End| end.keep_s.is_some_and(|it| it < next.keep_s.unwrap_or(u32::MAX));
        let numbers: Vec<_> = earlier.iter().map(|end| end.number).collect();
        match earlier {
            [] => After::Nothing,
            _ if earlier.iter().any(is_sooner) => After::Expiring(earlier.to_vec()),
            _ if After::Previous.resolve(next.number) == numbers => After::Previous,
            _ => After::Messages(numbers),
        }
    }

    fn resolve(&self, number: Number) -> Vec<Number> {
        match self {
            After::Nothing => Vec::new(),
            After::Previous => {
                Vec::from_iter(number.count.checked_sub(1).map(|count| Number { count, ..number }))
            }
            After::Messages(earlier) => earlier.clone(),
            After::Expiring(earlier) | After::Dated(earlier, _) => {
                earlier.iter().map(|end| end.number).collect()
            }
        }
    }

    /// The same, each with the time for which it is said to be kept.
    fn ends(&self, number: Number) -> Vec<End> {
        match self {
            After::Expiring(ends) | After::Dated(ends, _) => ends.clone(),
            _ => self
                .resolve(number)
                .into_iter()
                .map(|number| End { number, keep_s: None })
                .collect(),
        }
    }

    /// How many numbers it spells out.
    fn numbers(&self) -> usize {
        match self {
            After::Nothing | After::Previous => 0,
            After::Messages(earlier) => earlier.len(),
            After::Expiring(earlier) | After::Dated(earlier, _) => earlier.len(),
        }
    }
}

/// What members need in order to carry a message and put it in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    /// The epoch that it is sealed under.
    pub epoch: EpochTag,
    /// The sender's position in that epoch's roster.
    pub sender: u16,
    /// Its number.
    pub number: Number,
    /// The sender's previous message.
    pub after: After,
    /// For each reader who could not read that one, the last that they could. So nobody waits for
    /// a message that is not theirs, and nobody has to take a peer's word for that.
    pub except: Vec<(u16, After)>,
    /// Where the sender's earlier runs ended, if some reader has missed messages. Runs have no
    /// order of their own, and a leftover from any of them may yet be sealed again for that reader.
    /// Also after a draft was called unsent, since an earlier life may have sealed it.
    /// Its own number here says that it [may be a repeat](Envelope::may_be_repeat).
    pub run_ends: Vec<Number>,
    /// Whether it goes ahead of other traffic.
    pub urgent: bool,
    /// Whether it was found waiting at a start. The disk may be a backup, and then it may have been
    /// sealed before, for other readers.
    pub is_leftover: bool,
    /// That of the seat which it was written in. A thief who lies about it gains nothing: by the time
    /// that there is such a seat, it can write in it.
    pub generation: u32,
}

impl Envelope {
    /// The messages that the reader at this position has to be shown first.
    pub fn after_for(&self, reader: u16) -> Vec<Number> {
        self.named_for(reader).resolve(self.number)
    }

    /// For how long one of those is kept, if it is said to expire.
    pub fn keep_s(&self, reader: u16, earlier: Number) -> Option<u32> {
        self.named_for(reader).ends(self.number).iter().find(|end| end.number == earlier)?.keep_s
    }

    /// Has readers wait only so long for each earlier message that `may_be_lost`.
    pub(super) fn limit_wait(&mut self, wait_s: u32, may_be_lost: impl Fn(Number) -> bool) {
        for after in self.except.iter_mut().map(|(_, after)| after).chain([&mut self.after]) {
            let mut ends = after.ends(self.number);
            let lost = ends.iter_mut().filter(|it| may_be_lost(it.number));
            let limit = |it: &mut End| it.keep_s = Some(it.keep_s.unwrap_or(wait_s).min(wait_s));
            lost.for_each(limit);
            if ends != after.ends(self.number) {
                *after = After::Expiring(ends);
            }
        }
    }

    /// The least clocks of its message, if it is [`After::Dated`].
    pub fn clocks(&self) -> Option<(u64, u64)> {
        if let After::Dated(_, clocks) = self.after { Some(clocks) } else { None }
    }

    /// Makes it so.
    pub(super) fn date(&mut self, clocks: (u64, u64)) {
        self.after = After::Dated(self.after.ends(self.number), clocks);
    }

    /// Messages that were sealed before this one, as was all before them in their runs.
    pub fn earlier(&self) -> impl Iterator<Item = Number> {
        let run_ends = self.run_ends.iter().copied().filter(|&end| end != self.number);
        self.after.resolve(self.number).into_iter().chain(run_ends)
    }

    /// Whether its sender may have sealed the same ID under another number.
    pub fn may_be_repeat(&self) -> bool {
        self.run_ends.contains(&self.number)
    }

    /// Has it say so.
    pub(super) fn mark_as_repeat(&mut self) {
        self.run_ends.drain(..(self.run_ends.len() + 1).saturating_sub(tuning::MOST_RUNS_SEEN));
        self.run_ends.push(self.number);
    }

    /// The key of its message, from that of its epoch.
    pub fn key(&self, of_epoch: &ReadKey) -> MessageKey {
        message_key(of_epoch, self.place())
    }

    /// Where its message is in the archive.
    pub fn place(&self) -> Place {
        (self.epoch, self.sender, self.number)
    }

    fn named_for(&self, reader: u16) -> &After {
        let exception = self.except.iter().find(|(position, _)| *position == reader);
        exception.map_or(&self.after, |(_, after)| after)
    }

    fn afters(&self) -> impl Iterator<Item = &After> {
        self.except.iter().map(|(_, after)| after).chain([&self.after])
    }
}

/// A message, sealed and signed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sealed {
    /// What is in the clear to members.
    pub envelope: Envelope,
    ciphertext: Bytes,
    signature: Signature,
    /// Not signed, and ignored. Handovers and mail of releases up to 0.3.0 have its holder's word here.
    pub is_in_time: bool,
}

/// What shows that a message was sealed. It is short however long that is, so a thin link can carry it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stub {
    /// The message's envelope.
    pub envelope: Envelope,
    ciphertext_hash: [u8; 32],
    signature: Signature,
}

impl Stub {
    /// Whether this person signed it under this epoch.
    pub fn is_signed_by(&self, sender: PersonId, epoch: EpochId) -> bool {
        self.signature.verifies(sender, PURPOSE, &(epoch, &self.envelope, self.ciphertext_hash))
    }
}

fn hash(ciphertext: &Bytes) -> [u8; 32] {
    codec::hash("ciphertext", ciphertext)
}

impl Sealed {
    /// Seals and signs a body.
    pub fn new(
        identity: &Identity,
        epoch: &Epoch,
        key: &ReadKey,
        envelope: Envelope,
        body: &Body,
    ) -> Sealed {
        let ciphertext =
            cipher(key, &envelope).encrypt(&Nonce::default(), &body.to_plaintext()[..]);
        let ciphertext = Bytes::from(ciphertext.expect("a body is far below the cipher's limit"));
        let signature = identity.sign(PURPOSE, &(epoch.id, &envelope, hash(&ciphertext)));
        Sealed { envelope, ciphertext, signature, is_in_time: false }
    }

    /// Its sender, if they are in this epoch and signed it.
    pub fn verify(&self, epoch: &Epoch) -> Option<PersonId> {
        let sender = *epoch.roster.get(usize::from(self.envelope.sender))?;
        let is_bounded = self.envelope.except.len() <= epoch.roster.len()
            && self.envelope.run_ends.len() <= tuning::MOST_RUNS_SEEN
            && self.envelope.afters().all(|after| after.numbers() <= tuning::MOST_PREDECESSORS)
            && self.ciphertext.len() < 2 * MAX_TEXT_BYTES;
        (is_bounded && self.stub().is_signed_by(sender, epoch.id)).then_some(sender)
    }

    /// All that its signature covers.
    pub fn stub(&self) -> Stub {
        let (envelope, signature) = (self.envelope.clone(), self.signature.clone());
        Stub { envelope, ciphertext_hash: hash(&self.ciphertext), signature }
    }

    /// Its body, if this is its key.
    pub fn open(&self, key: &ReadKey) -> Option<Body> {
        self.open_with(&self.envelope.key(key))
    }

    /// The same, with the key of this one message.
    pub fn open_with(&self, key: &MessageKey) -> Option<Body> {
        let plaintext =
            ChaCha20Poly1305::new((&**key).into()).decrypt(&Nonce::default(), &self.ciphertext[..]);
        Body::from_plaintext(&plaintext.ok()?)
    }

    /// Under one epoch and number, it is the same exactly if the body is.
    pub(super) fn ciphertext(&self) -> &Bytes {
        &self.ciphertext
    }

    /// Its ciphertext without the tag, and its signature.
    pub(super) fn untagged(&self) -> Option<(&[u8], Signature)> {
        let (untagged, _) = self.ciphertext.split_last_chunk::<TAG_BYTES>()?;
        Some((untagged, self.signature.clone()))
    }

    /// The reverse. The signature covers the tag, so [`Sealed::verify`] fails unless it comes out
    /// as the sender's did. Until then the tag is a secret: it may be of bytes that a peer chose.
    pub(super) fn retagged(
        envelope: Envelope,
        key: &ReadKey,
        untagged: &[u8],
        signature: Signature,
    ) -> Option<Sealed> {
        let ciphertext = retag(key, &envelope, untagged)?;
        Some(Sealed { envelope, ciphertext, signature, is_in_time: false })
    }

    /// About how long it is.
    pub fn bytes(&self) -> usize {
        let Envelope { except, run_ends, .. } = &self.envelope;
        let numbers = run_ends.len() + self.envelope.afters().map(After::numbers).sum::<usize>();
        self.ciphertext.len() + 4 * except.len() + 8 * numbers + 96
    }
}

/// A message as the archive keeps it: without its place, which is the name of its row, and without
/// the cipher's tag, which its key gives again.
#[derive(Serialize, Deserialize)]
pub struct Shelved {
    after: After,
    unusual: Option<Unusual>,
    ciphertext: Bytes,
    signature: Signature,
}

/// What nearly every message has none of.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Unusual {
    except: Vec<(u16, After)>,
    run_ends: Vec<Number>,
    urgent: bool,
    is_leftover: bool,
    generation: u32,
    /// Only releases up to 0.3.0 set it.
    is_marked: bool,
    /// It won't open, so its tag is kept as it came.
    is_tagged: bool,
}

impl Shelved {
    /// The form in which a message is stored. One that `opens` needs no tag.
    pub fn new(sealed: &Sealed, opens: bool) -> Shelved {
        let is_tagged = !opens;
        let Sealed { envelope, mut ciphertext, signature, .. } = sealed.clone();
        ciphertext.truncate(sealed.ciphertext.len() - if is_tagged { 0 } else { TAG_BYTES });
        let Envelope { after, except, run_ends, urgent, is_leftover, generation, .. } = envelope;
        let unusual = Unusual {
            except,
            run_ends,
            urgent,
            is_leftover,
            generation,
            is_marked: false,
            is_tagged,
        };
        Shelved {
            after,
            unusual: Some(unusual).filter(|it| *it != Unusual::default()),
            ciphertext,
            signature,
        }
    }

    /// Whether it did not open when it was shelved.
    pub(super) fn is_unopened(&self) -> bool {
        self.unusual.as_ref().is_some_and(|it| it.is_tagged)
    }

    /// Its body. A tag that had to be made from these very bytes would vouch for nothing, so none is.
    pub fn open(self, place: Place, key: &ReadKey) -> Option<Body> {
        if self.is_unopened() {
            return self.at(place, None).open(key);
        }
        Body::from_plaintext(&decrypt_untagged(&message_key(key, place), &self.ciphertext))
    }

    /// Without its key it stays as short as it is, and is of no use.
    pub fn at(self, (epoch, sender, number): Place, key: Option<&ReadKey>) -> Sealed {
        let Shelved { after, unusual, ciphertext, signature } = self;
        let Unusual { except, run_ends, urgent, is_leftover, generation, is_marked, is_tagged } =
            unusual.unwrap_or_default();
        let envelope = Envelope {
            epoch,
            sender,
            number,
            after,
            except,
            run_ends,
            urgent,
            is_leftover,
            generation,
        };
        let tagged = key.filter(|_| !is_tagged).and_then(|key| retag(key, &envelope, &ciphertext));
        Sealed {
            envelope,
            ciphertext: tagged.unwrap_or(ciphertext),
            signature,
            is_in_time: !is_marked,
        }
    }
}

fn retag(key: &ReadKey, envelope: &Envelope, untagged: &[u8]) -> Option<Bytes> {
    let key = envelope.key(key);
    let (cipher, plaintext) =
        (ChaCha20Poly1305::new((&*key).into()), decrypt_untagged(&key, untagged));
    cipher.encrypt(&Nonce::default(), &plaintext[..]).ok().map(Bytes::from)
}

fn decrypt_untagged(key: &MessageKey, untagged: &[u8]) -> Vec<u8> {
    let (mut stream, mut text) =
        (ChaCha20::new((&**key).into(), &Nonce::default()), untagged.to_vec());
    stream.seek(TAG_KEY_BLOCK_BYTES);
    stream.apply_keystream(&mut text);
    text
}

fn message_key(of_epoch: &ReadKey, (_, sender, number): Place) -> MessageKey {
    of_epoch.derive(&codec::encode(&(sender, number)))
}

/// Each message has a key of its own, so the nonce can be constant.
fn cipher(key: &ReadKey, envelope: &Envelope) -> ChaCha20Poly1305 {
    ChaCha20Poly1305::new((&*envelope.key(key)).into())
}

/// A member's word that some messages, their keys and their rosters are synced on its disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    /// The group.
    pub group: GroupId,
    /// Who holds them.
    pub holder: PersonId,
    /// Who sent them.
    pub sender: PersonId,
    /// In which run.
    pub run: Run,
    /// Their counts.
    pub counts: Ranges,
    /// What it says of them.
    pub kind: ReceiptKind,
}

/// What a receipt says. In every case its holder sends it straight to its `sender`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReceiptKind {
    /// The holder has shown or offered these messages of the sender's.
    Shown,
    /// As `Shown`, and it has them as sealed under this epoch.
    Shelved(EpochTag),
    /// The holder's user has deleted them with their group, and is never shown them again.
    Deleted,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn body(extensions: Vec<Part>) -> Body {
        let content = Content { text: "Go".into(), ..Content::default() };
        Body {
            content,
            clock: 1,
            sent_at_unix_s: 2,
            set_back_s: 0,
            retry_tag: None,
            extensions,
            is_in_shorthand: false,
        }
    }

    #[test]
    fn a_list_of_extensions_that_is_empty_cut_short_or_too_long_does_not_open() {
        let long = codec::encode(&[Part { kind: 1, bytes: vec![0; 12_285] }][..]);
        for tail in [&[0][..], &[1, 7, 2, 0], &[1, 7, 0, 0], &long] {
            let plaintext = [&body(Vec::new()).to_plaintext(), tail].concat();
            assert_eq!(Body::from_plaintext(&plaintext), None);
        }
    }

    #[test]
    fn bodies_that_differ_only_in_their_extensions_are_twins_with_two_ids() {
        for retry_tag in [None, Some([7; _])] {
            let [none, one, other] = [vec![], vec![1], vec![2]].map(|kinds| {
                let parts = kinds.into_iter().map(|kind| Part { kind, bytes: Vec::new() });
                let body = Body { retry_tag, ..body(parts.collect()) };
                assert_eq!(Body::from_plaintext(&body.to_plaintext()).as_ref(), Some(&body));
                (body.id(GroupId::default(), PersonId::default(), Number::default()), body)
            });
            for (a, b) in [(&none, &one), (&one, &other)] {
                assert!(a.0 != b.0 && a.1 != b.1);
            }
        }
    }
}
