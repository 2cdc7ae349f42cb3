//! The bundles that a node carries for others. Each is a blob, with a row that says whose it is.
//!
//! Nothing here is anyone's only copy, so a full bag drops the oldest bundle of whoever has most in it.
//! While most of that is files, it drops the oldest of those. On a disk that is short, it drops only files.
//! Either way whoever has more than a share gives way first. **While there is room, no message is dropped.**

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use super::{
    bundle::{Bundle, Cover, Label, MAX_BUNDLE_BYTES, MAX_COVER_BYTES, MAX_SLOTS_END, id_of},
    talk::Order,
};
use crate::{
    age::{Age, RunningTime},
    codec,
    disk::Blobs,
    ids::{FileId, PersonId},
    organisation::Organisation,
    records::{Key, Records, Table},
    time::Now,
    tuning,
};

/// What a user's bundles count against.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Share {
    /// Only the whole bag: the carrier's user has loaded them.
    Own,
    /// A share of their own.
    Colleague,
    /// The one that all strangers have together, since names cost nothing.
    #[default]
    Stranger,
}

/// Who hands a bundle in, and how.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Origin {
    /// Who hands it in.
    pub user: PersonId,
    /// Whose share of the bag it takes.
    pub share: Share,
    /// Whether it takes the place of that user's last such bundle under its label.
    pub is_standing: bool,
    /// On the disk this is a row of its own.
    #[serde(skip)]
    pub has_files: bool,
}

/// One bundle.
#[derive(Serialize, Deserialize)]
pub struct Entry {
    label: Label,
    order: Order,
    id: FileId,
    bytes: u32,
    origin: Origin,
    /// Since it was first carried.
    age: Age,
}

impl Entry {
    fn price(&self) -> u64 {
        price(self.bytes)
    }
}

fn price(bytes: u32) -> u64 {
    u64::from(bytes).max(tuning::LEAST_BUNDLE_PRICE)
}

#[derive(Default)]
struct User {
    share: Share,
    taken: u64,
    /// Oldest first.
    bundles: BTreeSet<(Order, Label)>,
    standing: BTreeMap<Label, Order>,
    /// Those that are not standing and have no files.
    texts: BTreeSet<(Label, Order)>,
    /// Those that have files, and what they take.
    files: BTreeSet<(Order, Label)>,
    taken_by_files: u64,
}

impl User {
    fn next_to_go(&self) -> Option<&(Order, Label)> {
        if is_mostly(self.taken_by_files, self.taken) { &self.files } else { &self.bundles }.first()
    }
}

/// Files keep a half, or a fortnight of texts that have long been fetched would shut them out.
fn is_mostly(files: u64, of: u64) -> bool {
    2 * files > of
}

/// What these take in all, and in files.
fn taken_by<'a>(users: impl Iterator<Item = &'a User>) -> (u64, u64) {
    users.fold((0, 0), |(all, files), it| (all + it.taken, files + it.taken_by_files))
}

/// The oldest bundle of files of whoever has most of those.
fn next_file_to_go<'a>(users: impl Iterator<Item = &'a User>) -> Option<(Order, Label)> {
    users.max_by_key(|it| it.taken_by_files)?.files.first().copied()
}

/// Why a bundle was not taken.
#[derive(PartialEq)]
pub enum Refusal {
    /// It is here, with this number.
    Held(Order),
    /// It is no bundle, or is too old.
    Needless,
    /// The disk is short or slow.
    NoRoom,
}

/// One node's.
pub struct Bag {
    blobs: Box<dyn Blobs>,
    entries: BTreeMap<(Label, Order), Entry>,
    users: BTreeMap<PersonId, User>,
    last: Order,
    /// The driver's last word on the disk's spare bytes, and what the bag took then.
    measured: Option<(u64, u64)>,
}

impl Bag {
    /// None on a disk that keeps no blobs.
    pub fn open(records: &Records) -> Option<Bag> {
        let (entries, users) = Default::default();
        let last = records.get(&last_key()).unwrap_or(0);
        let mut bag = Bag { blobs: records.blobs()?, entries, users, last, measured: None };
        for mut entry in records.scan::<Entry>(&Key::own(Table::Bag), usize::MAX) {
            entry.origin.has_files = records.has(&files_key(entry.id));
            bag.enter(entry);
        }
        Some(bag)
    }

    /// The last number that it has given.
    pub fn last(&self) -> Order {
        self.last
    }

    /// How many bundles it has.
    pub fn count(&self) -> usize {
        self.entries.len()
    }

    /// Their bytes.
    pub fn bytes(&self) -> u64 {
        self.entries.values().map(|it| u64::from(it.bytes)).sum()
    }

    /// Every bundle that has files, or every other, oldest first.
    pub fn all(&self, with_files: bool) -> BTreeSet<(Order, Label)> {
        let meant = self.entries.values().filter(|it| it.origin.has_files == with_files);
        meant.map(|it| (it.order, it.label)).collect()
    }

    /// Whether one is still here.
    pub fn has(&self, which: (Label, Order)) -> bool {
        self.entries.contains_key(&which)
    }

    /// Whether a user has left something here as other than a stranger.
    pub fn knows(&self, user: PersonId) -> bool {
        self.users.get(&user).is_some_and(|it| it.share != Share::Stranger)
    }

    /// Whether a stranger has handed one in.
    pub fn is_strangers(&self, which: (Label, Order)) -> bool {
        self.entries.get(&which).is_some_and(|it| it.origin.share == Share::Stranger)
    }

    /// A user's standing bundle.
    pub fn standing(&self, user: PersonId, label: Label) -> Option<Order> {
        self.users.get(&user)?.standing.get(&label).copied()
    }

    /// The oldest of a user's bundles under a label that is not standing and has no files.
    pub fn first_of(&self, user: PersonId, label: Label) -> Option<Order> {
        Some(self.users.get(&user)?.texts.range((label, 0)..=(label, Order::MAX)).next()?.1)
    }

    /// The bundles under a label that come after one, each with its length.
    pub fn list(&self, label: Label, after: Order) -> impl Iterator<Item = (Order, u32, Cover)> {
        let later = self.entries.range((label, after.saturating_add(1))..=(label, Order::MAX));
        later.filter_map(|(&which, it)| Some((it.order, it.bytes, self.cover(which)?)))
    }

    /// The cover of a bundle that is here.
    pub fn cover(&self, which: (Label, Order)) -> Option<Cover> {
        Some(codec::decode_start(&self.read(which, 0, MAX_COVER_BYTES)?)?.0)
    }

    /// At `most` so many bytes of one, from an offset on. This is its only way out, and no revoked
    /// device's slot leaves by it.
    pub fn get(
        &self,
        organisation: &Organisation,
        which: (Label, Order),
        offset: usize,
        most: usize,
    ) -> Option<Vec<u8>> {
        let mut revoked = organisation.revocations().map(|it| it.notice.lost).peekable();
        match organisation.id().filter(|_| offset < MAX_SLOTS_END && revoked.peek().is_some()) {
            None => self.read(which, offset, most),
            Some(id) => {
                let whole = Bundle::shut_out(&self.read(which, 0, MAX_BUNDLE_BYTES)?, id, revoked)?;
                Some(whole.get(offset..)?.chunks(most).next()?.to_vec())
            }
        }
    }

    fn read(&self, which: (Label, Order), offset: usize, most: usize) -> Option<Vec<u8>> {
        let entry = self.entries.get(&which).filter(|it| offset < it.bytes as usize)?;
        self.blobs.read(entry.id, offset..(offset + most).min(entry.bytes as usize))
    }

    /// For how long one has been carried.
    pub fn age_s(&self, label: Label, order: Order, ran: RunningTime) -> Option<u32> {
        self.entries.get(&(label, order))?.age.secs(ran).try_into().ok()
    }

    /// Takes a bundle that has been carried for so long already.
    pub fn put(
        &mut self,
        records: &mut Records,
        now: Now,
        mut origin: Origin,
        (bundle, age_s): (&[u8], u32),
    ) -> Result<(Label, Order), Refusal> {
        let cover = Bundle::decode(bundle).ok_or(Refusal::Needless)?.cover;
        let (label, id) = (cover.label, id_of(bundle));
        origin.has_files |= cover.has_files();
        if let Some(held) = records.get::<Entry>(&key(id)) {
            return Err(Refusal::Held(held.order));
        } else if u64::from(age_s) >= tuning::BUNDLE_LIFE_S {
            return Err(Refusal::Needless);
        } else if records.is_backed_up() || !self.make_room(records, price(bundle.len() as u32)) {
            return Err(Refusal::NoRoom);
        } else if !self.blobs.write(id, 0, bundle) {
            self.blobs.remove(id);
            return Err(Refusal::NoRoom);
        }
        self.blobs.flush(id);
        // A power cut may take the last few numbers, which visitors have read past.
        self.last = (self.last + 1).max(now.unix_s << 16);
        let (order, bytes) = (self.last, bundle.len() as u32);
        let age = Age::of(Duration::from_secs(age_s.into()), records.ran());
        let entry = Entry { label, order, id, bytes, origin, age };
        records.put(&key(id), &entry);
        origin.has_files.then(|| records.put(&files_key(id), &()));
        records.put(&last_key(), &order);
        records.sync_soon();
        if let Some(old) = self.standing(origin.user, label).filter(|_| origin.is_standing) {
            self.remove(records, (old, label));
        }
        self.enter(entry);
        while let Some(next) = self.file_beyond_share(origin).or_else(|| self.beyond_cap()) {
            self.remove(records, next);
        }
        Ok((label, order))
    }

    /// Whether so much may be added. While the disk is short, that takes the place of what is beyond a share, or of files.
    fn make_room(&mut self, records: &mut Records, price: u64) -> bool {
        let taken = |bag: &Bag| taken_by(bag.users.values()).0;
        let (spare, before) = (records.spare_bytes(), taken(self));
        // A stick brings many bundles between two looks at the disk.
        self.measured.take_if(|it| it.0 != spare);
        let (_, then) = *self.measured.get_or_insert((spare, before));
        let most = spare.saturating_add(then).saturating_sub(tuning::KEPT_FROM_FILES).max(before);
        while taken(self) + price > most {
            let next = self.beyond_share().or_else(|| next_file_to_go(self.users.values()));
            let Some(oldest) = next else { return false };
            self.remove(records, oldest);
        }
        true
    }

    /// Drops the bundles that have been carried for so long or longer.
    pub fn drop_older(&mut self, records: &mut Records, age_s: u64) {
        let old = self.entries.values().filter(|it| it.age.secs(records.ran()) >= age_s);
        for bundle in Vec::from_iter(old.map(|it| (it.order, it.label))) {
            self.remove(records, bundle);
        }
        if !self.entries.is_empty() {
            records.keep_counting();
        }
    }

    /// The next bundle of files to go for the share that one has just been added to.
    fn file_beyond_share(&self, origin: Origin) -> Option<(Order, Label)> {
        let is_fellow = |&(&id, user): &(&PersonId, &User)| match origin.share {
            Share::Own => false,
            Share::Colleague => id == origin.user,
            Share::Stranger => user.share == Share::Stranger,
        };
        let fellows = self.users.iter().filter(is_fellow).map(|it| it.1);
        let (taken, by_files) = taken_by(fellows.clone());
        (taken > tuning::BAG_SHARE_BYTES && is_mostly(by_files, tuning::BAG_SHARE_BYTES))
            .then(|| next_file_to_go(fellows))?
    }

    /// The next to go of the colleague, or of all strangers together, who is furthest beyond a share.
    fn beyond_share(&self) -> Option<(Order, Label)> {
        let with = |share| self.users.values().filter(move |it| it.share == share);
        let (by_strangers, _) = taken_by(with(Share::Stranger));
        let stranger = with(Share::Stranger).max_by_key(|it| it.taken).map(|it| (by_strangers, it));
        let (taken, user) = with(Share::Colleague)
            .map(|it| (it.taken, it))
            .chain(stranger)
            .max_by_key(|it| it.0)?;
        user.next_to_go().copied().filter(|_| taken > tuning::BAG_SHARE_BYTES)
    }

    /// The next to go, if the whole bag is too full.
    fn beyond_cap(&self) -> Option<(Order, Label)> {
        let (taken, by_files) = taken_by(self.users.values());
        (taken > tuning::BAG_BYTES).then_some(())?;
        self.beyond_share().or_else(|| match is_mostly(by_files, taken) {
            true => next_file_to_go(self.users.values()),
            false => self.users.values().max_by_key(|it| it.taken)?.next_to_go().copied(),
        })
    }

    fn enter(&mut self, entry: Entry) {
        let user = self.users.entry(entry.origin.user).or_default();
        (user.share, user.taken) = (entry.origin.share, user.taken + entry.price());
        user.bundles.insert((entry.order, entry.label));
        if entry.origin.has_files {
            user.files.insert((entry.order, entry.label));
            user.taken_by_files += entry.price();
        } else if !entry.origin.is_standing {
            user.texts.insert((entry.label, entry.order));
        }
        user.standing.extend(entry.origin.is_standing.then_some((entry.label, entry.order)));
        self.entries.insert((entry.label, entry.order), entry);
    }

    fn remove(&mut self, records: &mut Records, (order, label): (Order, Label)) {
        let entry = self.entries.remove(&(label, order)).expect("it was listed");
        let user = self.users.get_mut(&entry.origin.user).expect("each bundle has a user");
        user.taken -= entry.price();
        user.bundles.remove(&(order, label));
        user.texts.remove(&(label, order));
        if user.files.remove(&(order, label)) {
            user.taken_by_files -= entry.price();
            records.delete(&files_key(entry.id));
        }
        if user.standing.get(&label) == Some(&order) {
            user.standing.remove(&label);
        }
        if user.bundles.is_empty() {
            self.users.remove(&entry.origin.user);
        }
        records.delete(&key(entry.id));
        self.blobs.remove(entry.id);
    }
}

fn key(id: FileId) -> Key {
    Key::own(Table::Bag).and(id.0)
}

fn files_key(id: FileId) -> Key {
    Key::own(Table::Mail).and("files").and(id.0)
}

fn last_key() -> Key {
    Key::own(Table::Mail).and("order")
}
