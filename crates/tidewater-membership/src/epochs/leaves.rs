//! Each person's latest leaf, and this node's own secret.
//!
//! Leaves are kept outside the ledger, so refreshes don't grow it. Two members compare a digest,
//! and if that differs, one gives a [`Summary`] and is answered with the leaves that it omits.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::{
    Local,
    door::SealedKey,
    header::Epoch,
    key::ReadKey,
    leaf::{Leaf, LeafSecret, Serial, SignedLeaf, Successor, is_later},
    mail_keys::MailKeys,
};
use crate::{
    codec,
    identity::Signed,
    ids::{GroupId, PersonId},
    ledger::{Ledger, LedgerDigest},
    rations::Rations,
    records::{Key, Records, Table},
    time::Instant,
    tuning,
};

/// Equal for two members with one ledger exactly when they hold the same leaves.
pub type LeavesDigest = [u8; 16];

/// The leaves that a member holds, in three bytes each.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Summary {
    /// It is new each time, so nobody can make two leaves that look alike.
    pub salt: [u8; 8],
    /// The start of each leaf's salted hash.
    pub prints: Vec<[u8; 3]>,
}

/// This node's leaf, as it is on disk.
#[derive(Serialize, Deserialize)]
pub struct Own {
    /// The public half, as it was given out.
    pub leaf: SignedLeaf,
    /// The secret half.
    pub secret: LeafSecret,
    /// The first of the serials that this disk has drawn since it last found itself behind. None
    /// if it has drawn none, and has only taken over those of a disk that was lost.
    first_drawn: Option<Serial>,
}

/// What a leaf takes of its owner's ration. A refresh shuts every gate until someone commits.
#[derive(Clone, Copy, PartialEq)]
pub enum Cost {
    /// Nothing: its owner has made that commit. It pays off one earlier leaf too, since on a lossy
    /// link some of an honest member's overtake their commits, and are charged.
    Free,
    /// Another member has taken it, so it is taken here too. The charge has the whole group take
    /// about as many as one node would.
    Charged,
    /// It is turned away if the ration is spent.
    Rationed,
}

struct Held {
    leaf: SignedLeaf,
    hash: [u8; 32],
}

/// One group's leaves.
pub struct Leaves {
    group: GroupId,
    own: Option<Own>,
    /// The first and the last of its leaves that differed from that one only in the mail key. A read key
    /// is bound to a whole leaf, and may be on its way to one, or come from someone who has long been away.
    revised: Vec<SignedLeaf>,
    /// The keys that open this node's mail.
    pub mail_keys: MailKeys,
    /// With this node's own, and those of former members.
    held: BTreeMap<PersonId, Held>,
    /// With the digest of the ledger that it is for, unless a leaf has come since.
    digest: std::cell::Cell<Option<(LedgerDigest, LeavesDigest)>>,
    rations: Rations,
    /// Whether the group has yet to be told of this node's leaf.
    is_untold: bool,
}

impl Leaves {
    /// Reads the group's leaves from the disk.
    pub fn load(group: GroupId, local: &Local) -> Leaves {
        let records = &*local.records;
        let own: Option<Own> = records.get(&Key::of(Table::LeafSecret, group));
        let others: Vec<SignedLeaf> = records.scan(&Key::of(Table::Leaf, group), usize::MAX);
        let all = others.into_iter().chain(own.as_ref().map(|own| own.leaf.clone()));
        Leaves {
            group,
            held: all.map(|leaf| (leaf.person, Held { hash: leaf.hash(), leaf })).collect(),
            own,
            revised: Vec::new(),
            mail_keys: MailKeys::load(group, local),
            digest: None.into(),
            rations: Rations::new(tuning::LEAF_RATION.per_s),
            is_untold: false,
        }
    }

    /// A person's latest leaf.
    pub fn get(&self, person: PersonId) -> Option<&SignedLeaf> {
        self.held.get(&person).map(|held| &held.leaf)
    }

    /// Its serial, or 0.
    pub fn serial_of(&self, person: PersonId) -> Serial {
        self.get(person).map_or(0, |leaf| leaf.serial)
    }

    /// This node's leaf. The first is made when it is needed.
    pub fn own(&mut self, local: &mut Local) -> SignedLeaf {
        match &self.own {
            Some(own) => own.leaf.clone(),
            None => self.replace(local, Successor::FIRST),
        }
    }

    /// This node's leaf, once each time that it has been replaced.
    pub fn take_untold(&mut self) -> Option<SignedLeaf> {
        self.own.as_ref().filter(|_| std::mem::take(&mut self.is_untold)).map(|it| it.leaf.clone())
    }

    /// Replaces this node's leaf with one that takes a commit, and returns its serial.
    pub fn refresh(&mut self, local: &mut Local) -> Serial {
        self.replace(local, Successor::Drawn { above: self.serial_of(local.me()) }).serial
    }

    /// Gives this node's leaf new mail keys for those that are not fresh, which takes no commit. Says whether it has.
    pub fn renew_mail_key(&mut self, local: &mut Local) -> bool {
        let leaf = self.own(local);
        let is_spent = !self.mail_keys.are_fresh(local, &leaf);
        self.mail_keys.renew_at = None;
        if let Some(Own { secret, first_drawn, .. }) = self.own.take_if(|_| is_spent) {
            let (mail_key, short_keys) = self.mail_keys.renew(local, &leaf);
            self.revised.truncate(1);
            self.revised.push(leaf.clone());
            let revision = leaf.revision.wrapping_add(1);
            let leaf = Leaf { revision, mail_key, short_keys, ..**leaf };
            self.sign(local, leaf, secret, first_drawn);
        }
        is_spent
    }

    /// Whether an earlier release has signed this node's leaf.
    pub fn lacks_mail_key(&self) -> bool {
        self.own.as_ref().is_some_and(|it| it.leaf.mail_key.is_none())
    }

    /// Whether an epoch carries out the refresh of this node's that drew `serial`.
    pub fn is_carried_out(&self, serial: Serial, epoch: &Epoch) -> bool {
        let Some(Own { leaf, first_drawn: Some(first), .. }) = &self.own else { return false };
        epoch.serial_of(leaf.person).is_some_and(|listed| {
            !is_later(serial, listed) && !is_later(*first, listed) && !is_later(listed, leaf.serial)
        })
    }

    /// Keeps a leaf if it is genuine and its owner's latest, and says whether it did.
    ///
    /// The caller has checked that the ledger names the owner.
    pub fn take(&mut self, local: &mut Local, leaf: &SignedLeaf, cost: Cost) -> bool {
        if leaf.person == local.me() {
            self.own(local);
        }
        if !self.is_news(leaf) {
            return false;
        }
        if leaf.person == local.me() {
            let own = self.own(local);
            self.replace(local, own.above(self.has_refreshed(), leaf.serial, leaf.revision));
            return true;
        }
        if cost == Cost::Rationed
            && !self.rations.allows(local.now, leaf.person, tuning::LEAF_RATION.at_once)
        {
            return false;
        }
        if cost == Cost::Free {
            self.rations.refund(local.now, leaf.person, tuning::LEAF_WEIGHT);
        } else {
            self.rations.charge(local.now, leaf.person, tuning::LEAF_WEIGHT);
        }
        local.records.put(&Key::of(Table::Leaf, self.group).and(leaf.person.0), leaf);
        self.hold(leaf.clone());
        true
    }

    /// Whether a leaf is genuine, and supersedes the one that is held.
    pub fn is_news(&self, leaf: &SignedLeaf) -> bool {
        leaf.group == self.group
            && self.get(leaf.person).is_none_or(|held| leaf.supersedes(held))
            && leaf.is_genuine()
    }

    /// This node has entered an epoch, which may list a leaf from a disk that it has lost.
    pub fn keep_caught_up(&mut self, local: &mut Local, head: &Epoch) {
        let (own, listed) = (self.own(local), head.serial_of(local.me()));
        if let Some(successor) = listed.and_then(|it| own.caught_up(self.has_refreshed(), it)) {
            self.replace(local, successor);
        }
    }

    /// The key of an epoch, if it was sealed to this node's leaf and is the one in the header.
    pub fn open(&self, epoch: &Epoch, sealed: &SealedKey) -> Option<ReadKey> {
        let Own { leaf, secret, .. } = self.own.as_ref()?;
        let mut leaves = std::iter::once(leaf).chain(&self.revised);
        let key = leaves.find_map(|leaf| sealed.open(epoch.id.hash, leaf, secret))?;
        (epoch.header.commitment_for(&key) == epoch.header.commitment).then_some(key)
    }

    /// The key for a new epoch. It depends on this node's secret too, so one bad draw is not fatal.
    pub fn draw_key(&mut self, local: &mut Local) -> ReadKey {
        self.own(local);
        let secret = &self.own.as_ref().expect("it has just been made").secret;
        secret.draw_read_key(&mut *local.rng)
    }

    /// The digest of the leaves of those who stand.
    pub fn digest(&self, ledger: &Ledger) -> LeavesDigest {
        if let Some((_, digest)) = self.digest.get().filter(|(of, _)| *of == ledger.digest()) {
            return digest;
        }
        let digest = digest_of(self.standing(ledger).map(|held| held.hash));
        self.digest.set(Some((ledger.digest(), digest)));
        digest
    }

    /// It grows as a rule with each leaf that is taken, so it tells which of two members is behind.
    pub fn refreshes(&self, ledger: &Ledger) -> u32 {
        let weight =
            |Held { leaf, .. }: &Held| (leaf.serial >> 12).wrapping_add(leaf.revision) as u32;
        self.standing(ledger)
            .fold(0, |sum: u32, held| sum.wrapping_add(weight(held)).wrapping_add(1))
    }

    /// What that would be with these leaves in place of their owners'.
    pub fn digest_with(&self, ledger: &Ledger, leaves: &[SignedLeaf]) -> LeavesDigest {
        let theirs: BTreeMap<_, _> = leaves.iter().map(|leaf| (leaf.person, leaf.hash())).collect();
        let hash = |person| theirs.get(person).or(self.held.get(person).map(|held| &held.hash));
        digest_of(ledger.seats().standing().iter().filter_map(hash).copied())
    }

    /// The request for what a member with another digest may have.
    pub fn summary(&self, ledger: &Ledger, salt: [u8; 8]) -> Summary {
        Summary { salt, prints: self.standing(ledger).map(|held| held.print(salt)).collect() }
    }

    /// The same for those alone that have replaced another.
    pub fn summary_of_refreshes(&self, ledger: &Ledger, salt: [u8; 8]) -> Summary {
        let refreshed = self.standing(ledger).filter(|it| !it.leaf.is_first());
        Summary { salt, prints: refreshed.map(|held| held.print(salt)).collect() }
    }

    /// The answer. Some may be older than the asker's.
    pub fn beyond(&self, ledger: &Ledger, summary: &Summary) -> Vec<SignedLeaf> {
        let theirs: BTreeSet<_> = summary.prints.iter().collect();
        let others = self.standing(ledger).filter(|it| !theirs.contains(&it.print(summary.salt)));
        others.map(|held| held.leaf.clone()).collect()
    }

    /// Those whose leaves have lately been turned away.
    pub fn flooding(&self, now: Instant) -> impl Iterator<Item = PersonId> + '_ {
        self.rations.flooding(now)
    }

    /// This person left long ago. They bring a leaf with any request for a key.
    pub fn forget(&mut self, records: &mut Records, person: PersonId) {
        self.held.remove(&person);
        records.delete(&Key::of(Table::Leaf, self.group).and(person.0));
    }

    /// Forgets the rations that are full again.
    pub fn expire(&mut self, now: Instant) {
        self.rations.expire(now);
    }

    fn standing(&self, ledger: &Ledger) -> impl Iterator<Item = &Held> {
        // Both are in order of ID, so one pass does it.
        let mut held = self.held.iter().peekable();
        ledger.seats().standing().iter().filter_map(move |person| {
            while held.next_if(|(it, _)| *it != person && *it < person).is_some() {}
            held.next_if(|(it, _)| *it == person).map(|(_, held)| held)
        })
    }

    fn has_refreshed(&self) -> bool {
        self.own.as_ref().is_some_and(|own| own.first_drawn.is_some())
    }

    /// The new secret is synced, and the old one erased, before anyone hears of the leaf.
    pub(super) fn replace(&mut self, local: &mut Local, successor: Successor) -> SignedLeaf {
        let mut first_drawn = self.own.as_ref().and_then(|own| own.first_drawn);
        let (serial, revision, answers) = match successor {
            Successor::Revised { serial, revision, answers } => (serial, revision, answers),
            Successor::Drawn { above } => {
                let (serial, was_behind) =
                    (draw_above(local, above), above != self.serial_of(local.me()));
                first_drawn = first_drawn.filter(|_| !was_behind).or(Some(serial));
                (serial, 0, None)
            }
        };
        let [secret, mail_secret] = draw_secrets(local);
        let (group, person) = (self.group, local.me());
        let (key, (mail_key, short_keys)) =
            (secret.public(), self.mail_keys.draw(local, mail_secret));
        let leaf = Leaf { group, person, serial, revision, answers, key, mail_key, short_keys };
        self.revised.clear();
        self.sign(local, leaf, secret, first_drawn)
    }

    fn sign(
        &mut self,
        local: &mut Local,
        leaf: Leaf,
        secret: LeafSecret,
        first_drawn: Option<Serial>,
    ) -> SignedLeaf {
        let leaf = Arc::new(Signed::new(local.identity, leaf));
        let own = Own { leaf: leaf.clone(), secret, first_drawn };
        local.records.replace_secret(&Key::of(Table::LeafSecret, self.group), Some(&own));
        local.records.sync_before_sending();
        (self.own, self.is_untold) = (Some(own), true);
        self.hold(leaf.clone());
        leaf
    }

    fn hold(&mut self, leaf: SignedLeaf) {
        self.held.insert(leaf.person, Held { hash: leaf.hash(), leaf });
        self.digest.set(None);
    }
}

impl Held {
    fn print(&self, salt: [u8; 8]) -> [u8; 3] {
        codec::hash("leaf print", &(salt, self.hash))
    }
}

pub(super) fn draw_secrets(local: &mut Local) -> [LeafSecret; 2] {
    LeafSecret::draw(&mut *local.rng, &local.identity.derive_key("tidewater leaf"))
}

/// Serials rise by a random step. So no epoch can list one before it is drawn, and a restored disk
/// does not draw one that its earlier life has had listed.
fn draw_above(local: &mut Local, serial: Serial) -> Serial {
    serial.wrapping_add(local.rng.random_range(1..tuning::MOST_SERIAL_STEP))
}

fn digest_of(hashes: impl Iterator<Item = [u8; 32]>) -> LeavesDigest {
    let mut hasher = blake3::Hasher::new_derive_key("tidewater leaves");
    hashes.for_each(|hash| _ = hasher.update(&hash));
    codec::prefix(hasher.finalize().as_bytes())
}
