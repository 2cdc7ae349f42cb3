//! The listening's question and answer in a form that anyone can carry.
//!
//! A hello is for one peer, and needs a session with it. These are signed instead, so one inquiry serves
//! all members, and one attestation all who have started together. They settle only the usual case, in
//! which the member has nothing to tell. Anything else takes a hello.

use serde::{Deserialize, Serialize};

use crate::{
    codec,
    identity::{Identity, Signature},
    ids::{GroupId, PersonId, Run, UpdateId},
    ledger::LedgerDigest,
    lives::{Descent, RunMark},
    ranges::Ranges,
    tuning,
};

/// The start of a member's ID. It only says whose signature to expect, or where to forward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Initials([u8; 4]);

impl Initials {
    /// This person's.
    pub fn of(person: PersonId) -> Initials {
        Initials(codec::prefix(&person.0))
    }

    /// The first of these people who has them.
    pub fn among(self, people: &[PersonId]) -> Option<PersonId> {
        people.iter().copied().find(|&it| Initials::of(it) == self)
    }
}

/// Names one listening of one member. Nobody else can make an inquiry that has the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct InquiryId([u8; 8]);

impl InquiryId {
    /// That of this asker's inquiries with this nonce.
    pub fn new(asker: PersonId, nonce: Nonce) -> InquiryId {
        InquiryId(codec::hash("inquiry id", &(asker, nonce)))
    }
}

/// A listener's challenge, and how many times it has begun to listen in this run.
pub type Nonce = (Run, u32);

/// "I have just started, and my disk knows this much of my past. Do you know more?"
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inquiry {
    /// What makes the answer fresh.
    pub nonce: Nonce,
    /// The asker's run,
    pub run: RunMark,
    /// and what came before that.
    pub descent: Descent,
    /// Its own messages of its latest runs that it has shown.
    pub shown: Vec<(Run, Ranges)>,
}

/// "I have a seat and this ledger, and have read these inquiries."
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Attestation {
    /// The digest of the member's ledger,
    pub ledger: LedgerDigest,
    /// and its heads, if they are few. They show that ledger to be part of a later one.
    pub heads: Vec<UpdateId>,
    /// The digest of its organisation's notices.
    pub notices: [u8; 8],
    /// Whether it has just started too.
    pub is_listening: bool,
    /// The inquiries to which it has nothing to add, but any older marks of their askers' runs.
    pub clear: Vec<(InquiryId, Vec<RunMark>)>,
    /// Those whose askers have to ask it in person.
    pub referred: Vec<InquiryId>,
}

impl Attestation {
    /// All the inquiries that it answers.
    pub fn answers(&self) -> impl Iterator<Item = InquiryId> {
        self.clear.iter().map(|it| it.0).chain(self.referred.iter().copied())
    }
}

/// What a member signs for others to carry.
pub trait Statement: Serialize {
    /// Keeps a signature of one kind from passing for another.
    const PURPOSE: &'static str;
}

impl Statement for Inquiry {
    const PURPOSE: &'static str = "inquiry";
}

impl Statement for Attestation {
    const PURPOSE: &'static str = "attestation";
}

impl<T: Statement> Statement for &T {
    const PURPOSE: &'static str = T::PURPOSE;
}

/// A statement with its author's signature, which holds for one group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Carried<T> {
    /// Who is said to have signed it.
    pub author: Initials,
    /// What it says. That is anybody's word until [`Carried::signer`] has named someone.
    pub body: T,
    signature: Signature,
}

impl<T: Statement> Carried<T> {
    /// Signs it.
    pub fn new(identity: &Identity, group: GroupId, body: T) -> Carried<T> {
        let signature = identity.sign(T::PURPOSE, &(group, &body));
        Carried { author: Initials::of(identity.id()), body, signature }
    }

    /// The same, with a body that is only lent.
    pub fn as_ref(&self) -> Carried<&T> {
        Carried { author: self.author, body: &self.body, signature: self.signature.clone() }
    }

    /// The one of these members who has signed it for this group, if any has.
    pub fn signer(&self, group: GroupId, members: &[PersonId]) -> Option<PersonId> {
        let author = self.author.among(members)?;
        self.signature.verifies(author, T::PURPOSE, &(group, &self.body)).then_some(author)
    }
}

/// Attestations as they travel. Most members say the very same, which is then written once.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Attestations(Vec<(Attestation, Vec<(Initials, Signature)>)>);

impl Attestations {
    /// Adds one.
    pub fn push(&mut self, Carried { author, body, signature }: Carried<&Attestation>) {
        match self.0.iter_mut().find(|it| it.0 == *body) {
            Some((_, signatures)) => signatures.push((author, signature)),
            None => self.0.push((body.clone(), vec![(author, signature)])),
        }
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Each of them, up to what a group of so many `members` can honestly have to say at once.
    pub fn unpack(&self, members: usize) -> impl Iterator<Item = Carried<&Attestation>> {
        let lean = self.0.iter().filter(move |(body, _)| {
            body.answers().count() <= members
                && body.heads.len() <= tuning::MOST_HEADS_SHOWN
                && body.clear.iter().all(|(_, marks)| marks.len() < tuning::MOST_MARKS)
        });
        let all = lean.flat_map(|(body, signatures)| signatures.iter().map(move |it| (body, it)));
        all.take(2 * members).map(|(body, (author, signature))| Carried {
            author: *author,
            body,
            signature: signature.clone(),
        })
    }
}

impl From<Carried<&Attestation>> for Attestations {
    fn from(Carried { author, body, signature }: Carried<&Attestation>) -> Attestations {
        Attestations(vec![(body.clone(), vec![(author, signature)])])
    }
}
