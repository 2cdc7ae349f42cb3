//! A leaf: the public key, for one person in one group, that read keys are sealed to.

use std::sync::Arc;

use hpke::{Kem as _, Serializable, kem::X25519HkdfSha256};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{key::mix, winner::ABSURD_LEAD};
use crate::{
    codec,
    identity::{Signed, Statement},
    ids::{GroupId, PersonId},
};

pub(super) type Kem = X25519HkdfSha256;

/// A leaf as it is held and passed on.
pub type SignedLeaf = Arc<Signed<Leaf>>;

/// Rises with each refresh. It is 0 for someone who has made none.
pub type Serial = u64;

/// Whether one serial, or revision, comes after another.
///
/// They lie on a circle, as in RFC 1982, so there is no last one: 0 comes after the highest.
pub fn is_later(this: u64, that: u64) -> bool {
    if this.abs_diff(that) >= 1 << 63 { this < that } else { this > that }
}

/// Whether a serial that an epoch lists is that of a leaf, or may be that of a later one.
///
/// It is only the author's word. One that is absurdly far ahead is not believed, or a few lies
/// could drive a serial round the circle, and behind the leaves that it had replaced.
pub fn is_current(listed: Serial, leaf: Serial) -> bool {
    listed.wrapping_sub(leaf) < ABSURD_LEAD
}

/// One person's key in one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct Leaf {
    /// The group.
    pub group: GroupId,
    /// Its owner.
    pub person: PersonId,
    /// What epochs list. A new serial is a refresh, and takes a commit.
    pub serial: Serial,
    /// Rises when a secret was merely lost or the mail key is new, which takes none.
    pub revision: u64,
    /// A later serial that an epoch had listed when this leaf was made. So the leaf is no older
    /// than that listing, true or false, and may have the keys of the epochs that share it.
    pub answers: Option<Serial>,
    /// An X25519 public key.
    pub key: [u8; 32],
    /// Another, which only mail is sealed to. A leaf that an earlier release signed has none.
    pub mail_key: Option<[u8; 32]>,
    /// Mail keys for messages that expire, the shortest-lived first. Only in a group that has such messages.
    pub short_keys: Option<Box<ShortKeys>>,
}

/// A leaf's, of rising lives.
pub type ShortKeys = [ShortKey; 3];

/// A mail key whose secret is erased early.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortKey {
    /// An X25519 public key.
    pub key: [u8; 32],
    /// By its owner's wall clock. It tells writers which key to use, and erases nothing.
    pub drawn_unix_s: u64,
    /// For how much of its owner's running time the secret is kept.
    pub life_s: u32,
}

impl ShortKey {
    /// Whether seven eighths of so many seconds are left of its life, or more if its owner has been off.
    /// A clock that is behind its drawing is wrong by at least that much, which counts as age too.
    pub fn lasts(&self, unix_s: u64, wanted_s: u32) -> bool {
        let left_s = u64::from(self.life_s).saturating_sub(unix_s.abs_diff(self.drawn_unix_s));
        8 * left_s > 7 * u64::from(wanted_s)
    }
}

/// A leaf as it is signed.
type Encoded = (GroupId, PersonId, Serial, u64, Options, [u8; 32]);

/// Its `answers` and its mail keys. Without those, these are the bytes of the first alone.
#[derive(Serialize, Deserialize)]
enum Options {
    Neither,
    Answers(Serial),
    MailKey([u8; 32]),
    Both(Serial, [u8; 32]),
    Short(Option<Serial>, [u8; 32], Box<ShortKeys>),
}

impl From<Leaf> for Encoded {
    fn from(leaf: Leaf) -> Encoded {
        let Leaf { group, person, serial, revision, answers, key, mail_key, short_keys } = leaf;
        let options = match (answers, mail_key, short_keys) {
            (None, None, _) => Options::Neither,
            (Some(listed), None, _) => Options::Answers(listed),
            (None, Some(mail_key), None) => Options::MailKey(mail_key),
            (Some(listed), Some(mail_key), None) => Options::Both(listed, mail_key),
            (_, Some(mail_key), Some(short_keys)) => Options::Short(answers, mail_key, short_keys),
        };
        (group, person, serial, revision, options, key)
    }
}

impl From<Encoded> for Leaf {
    fn from((group, person, serial, revision, options, key): Encoded) -> Leaf {
        let (answers, mail_key, short_keys) = match options {
            Options::Neither => (None, None, None),
            Options::Answers(listed) => (Some(listed), None, None),
            Options::MailKey(mail_key) => (None, Some(mail_key), None),
            Options::Both(listed, mail_key) => (Some(listed), Some(mail_key), None),
            Options::Short(answers, mail_key, short) => (answers, Some(mail_key), Some(short)),
        };
        Leaf { group, person, serial, revision, answers, key, mail_key, short_keys }
    }
}

impl Statement for Leaf {
    const PURPOSE: &'static str = "leaf";

    fn signer(&self) -> PersonId {
        self.person
    }
}

impl Leaf {
    /// Whether it has replaced no other.
    pub fn is_first(&self) -> bool {
        (self.serial, self.revision) == (0, 0)
    }

    /// The key for mail with messages that are kept for `keep_s`: the shortest-lived that lasts about as long as they do.
    pub fn mail_key_for(&self, keep_s: Option<u32>, unix_s: u64) -> Option<[u8; 32]> {
        let mut short = self.short_keys.iter().flat_map(|it| it.iter());
        let short = keep_s.and_then(|keep_s| short.find(|it| it.lasts(unix_s, keep_s)));
        short.map(|it| it.key).or(self.mail_key)
    }

    /// Every key that mail may be sealed to.
    pub fn mail_keys(&self) -> impl Iterator<Item = [u8; 32]> {
        self.short_keys.iter().flat_map(|it| it.map(|it| it.key)).chain(self.mail_key)
    }

    /// Its name.
    pub fn hash(&self) -> [u8; 32] {
        codec::hash("leaf id", self)
    }

    /// Whether it replaces another of the same person: by serial, then revision, then hash.
    pub fn supersedes(&self, other: &Leaf) -> bool {
        if self.serial != other.serial {
            is_later(self.serial, other.serial)
        } else if self.revision != other.revision {
            is_later(self.revision, other.revision)
        } else {
            self != other && self.hash() > other.hash()
        }
    }

    /// How its owner gets above another leaf in its name, from a disk that it has lost.
    ///
    /// That takes no commit, unless this disk `has_refreshed` too. The other leaf may then be the
    /// very one that the refresh was to be rid of.
    pub fn above(&self, has_refreshed: bool, serial: Serial, revision: u64) -> Successor {
        match has_refreshed && serial != self.serial {
            true => Successor::Drawn { above: serial },
            false => {
                Successor::Revised { serial, revision: revision.wrapping_add(1), answers: None }
            }
        }
    }

    /// The same for a leaf that the owner's head lists and nobody has shown, if there is one.
    pub fn caught_up(&self, has_refreshed: bool, listed: Serial) -> Option<Successor> {
        let is_behind = listed != self.serial && is_current(listed, self.serial);
        is_behind.then(|| self.above(has_refreshed, listed, 0))
    }

    /// How its owner gets through a door that lists a later serial. Anyone can sign such a header,
    /// so it must not move the serial.
    pub fn answering(&self, listed: Serial) -> Successor {
        let revision = self.revision.wrapping_add(1);
        Successor::Revised { serial: self.serial, revision, answers: Some(listed) }
    }
}

/// What a node's next leaf is to say. It has a new secret in any case.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)] // The fields are a leaf's.
pub enum Successor {
    /// A refresh, with a serial that is drawn above this one.
    Drawn { above: Serial },
    /// No refresh.
    Revised { serial: Serial, revision: u64, answers: Option<Serial> },
}

impl Successor {
    /// That of an empty disk.
    pub const FIRST: Successor = Successor::Revised { serial: 0, revision: 0, answers: None };
}

/// The secret half of one of a leaf's keys: the input of HPKE's `DeriveKeyPair`.
#[derive(Clone, Serialize, Deserialize)]
pub struct LeafSecret(Zeroizing<[u8; 32]>);

impl From<[u8; 32]> for LeafSecret {
    fn from(bytes: [u8; 32]) -> LeafSecret {
        LeafSecret(Zeroizing::new(bytes))
    }
}

impl LeafSecret {
    /// Those of a new leaf's key and of its mail key, neither of which gives the other. They depend on
    /// a secret of their owner's too, so one bad draw does not give them away.
    pub fn draw(mut rng: impl CryptoRng, own_secret: &[u8; 32]) -> [LeafSecret; 2] {
        let mut fresh = Zeroizing::new([0; 32]);
        rng.fill_bytes(&mut *fresh);
        ["tidewater leaf secret", "tidewater mail secret"]
            .map(|purpose| LeafSecret(mix(purpose, &[&*fresh, own_secret])))
    }

    /// The key for a new epoch. It depends on this secret too, so one bad draw is not fatal.
    pub fn draw_read_key(&self, mut rng: impl CryptoRng) -> super::key::ReadKey {
        let mut fresh = Zeroizing::new([0; 32]);
        rng.fill_bytes(&mut *fresh);
        super::key::ReadKey(mix("tidewater read key", &[&*fresh, &*self.0]))
    }

    /// The HPKE private key, which opens what is sealed to the leaf.
    pub fn private(&self) -> <Kem as hpke::Kem>::PrivateKey {
        Kem::derive_keypair(&*self.0).0
    }

    /// The public half.
    pub fn public(&self) -> [u8; 32] {
        Kem::derive_keypair(&*self.0).1.to_bytes().into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_serial_has_a_later_one() {
        for serial in [0, 7, ABSURD_LEAD, u64::MAX - 1, u64::MAX] {
            assert!(is_later(serial.wrapping_add(1), serial));
            assert!(!is_later(serial, serial.wrapping_add(1)) && !is_later(serial, serial));
        }
    }

    #[test]
    fn of_two_different_leaves_exactly_one_supersedes_the_other() {
        let (group, person) = Default::default();
        let leaf = |(serial, revision, key)| Leaf {
            group,
            person,
            serial,
            revision,
            answers: None,
            mail_key: None,
            short_keys: None,
            key: [key; 32],
        };
        let leaves = [(0, 0, 1), (0, 0, 2), (0, 9, 1), (5, 0, 1), (u64::MAX, 0, 1)].map(leaf);
        for (a, b) in leaves.iter().flat_map(|a| leaves.iter().map(move |b| (a, b))) {
            assert_eq!(u8::from(a.supersedes(b)) + u8::from(b.supersedes(a)), u8::from(a != b));
        }
        assert!(leaves[3].supersedes(&leaves[2]));
    }
}
