//! The layout of the disk, and the event log on it.
//!
//! A key is a table's byte, a group's ID (zeros for the node's own rows) and the row's name.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use zeroize::Zeroizing;

use crate::{
    age::RunningTime,
    api::{DeliveryState, Event, Happening, Message, Part},
    codec,
    disk::{Blobs, Disk, Row, SyncMark, SyncNeed},
    freed::Freed,
    ids::{GroupId, Number},
    outline::Outline,
    spoilt::Spoilt,
    time::Now,
    tuning,
};

/// Every kind of row. A number is never changed or used again. [`layout`](crate::layout) has their types.
#[derive(Clone, Copy, Debug, strum::FromRepr)]
#[repr(u8)]
pub enum Table {
    /// The version of the rows, and whose disk this is.
    Stamp = 0,
    /// This node's profile.
    Own = 1,
    /// By person: where they are, if more is known than a ledger says. And this node's contacts.
    Address = 2,
    /// By cursor.
    Event = 3,
    /// By the first cursor of a run: the last before it.
    Leap = 4,
    /// The cursor of the last event. Among a group's rows: that of its first.
    Cursor = 5,
    /// One row for each group that this node knows.
    Group = 6,
    /// By depth and ID: the ledger.
    Update = 7,
    /// What belongs beside the ledger: its summaries, and what it has dropped or folded away.
    Aside = 8,
    /// By person: their latest leaf.
    Leaf = 9,
    /// This node's own leaf, and its secret.
    LeafSecret = 10,
    /// By order: this node's own updates, and the last word on each.
    Report = 11,
    /// The epoch that this node is in, with its key.
    Head = 12,
    /// What the client was last told of the group. Among the node's own rows: what it has yet to be told.
    Told = 13,
    /// By hash.
    Roster = 14,
    /// By epoch: its header, serials and read key. Only for epochs with a message on this disk.
    Epoch = 15,
    /// By epoch, highest first: the tally of its messages.
    Shelf = 16,
    /// By epoch: the number that the log knows its shelf by. Among the node's own rows: the reverse.
    ShelfNumber = 17,
    /// How far the erasing has come.
    Expiry = 18,
    /// By epoch, lowest first: when the time of a shelf that expires began.
    Term = 19,
    /// By epoch: nothing. Its shelf has expired, and is not taken again.
    Expired = 20,
    /// By person: by how much their tally differs for good, for shelves that have expired.
    WrittenOff = 21,
    /// For each person, the tally of the closed shelves that list them.
    Totals = 22,
    /// The shelves that are not in the totals.
    OpenShelves = 23,
    /// By epoch, sender and run: which messages are on this disk.
    Held = 24,
    /// By epoch, sender and number. A twin has one byte more.
    Message = 25,
    /// Likewise: of twins, the one that came first.
    FirstTwin = 26,
    /// By sender and run: which messages have been shown, or offered ahead. Among the node's own
    /// rows: the last that had been when a group was deleted.
    Shown = 27,
    /// By sender and the number that they wait for: messages that came early.
    Early = 28,
    /// By sender and clock: those of them that have not been offered ahead.
    Withheld = 29,
    /// The clocks, the deferred messages, and the count of those withheld.
    Inbox = 30,
    /// By order: this node's messages that are not yet saved.
    Outgoing = 31,
    /// Where this node's chain of messages ends, for each reader.
    Chain = 32,
    /// By the client's key.
    Retry = 33,
    /// By person: what someone outside the ring of members last held in common with this node.
    Level = 34,
    /// By sender, run and count, highest first: the epoch that messages were shown under from there on.
    ShownUnder = 35,
    /// By person: those who have signed twins.
    TwoFaced = 36,
    /// By person: those whose invitations are turned down unseen.
    Blocked = 37,
    /// By group: those that the user has declined or deleted.
    Dismissed = 38,
    /// By message ID: this node's messages, and those that ask it for acknowledgement. Its own that
    /// ask for any are here by number too. With one byte more: the cursor of its last delivery event,
    /// and its retry key.
    Subject = 39,
    /// By message ID and person: who has it, and their latest answer to it.
    Answer = 40,
    /// By partner and order: what they have yet to note.
    Owed = 41,
    /// By person: those who ask this node for answers, or whom it asks.
    Partner = 180,
    /// By partner and order: the answers that both are to have.
    Shared = 181,
    /// By a hash: the retry keys of groups that have been erased.
    Spent = 182,
    /// By group and person: the generation of their last seat when they deleted the group too.
    Deleter = 215,
    /// By group and file: those that were on the disk when the user deleted the group.
    DeletedFile = 216,
    /// By group: the user's answers whose messages have yet to go out.
    PendingAnswers = 217,
    /// By the first of them: some hashes of [`Table::Spent`], with their age.
    SpentSince = 218,
    /// By group and person: a successor key whose confirmer this node can't check.
    UnprovenSuccessorKey = 219,
    /// By group: the marks for the activity log that a backup holder has handed back, by their messages' places.
    PlacedMarks = 202,
    /// Up to format 16, by group and file: the handovers for which it was to outlast its message.
    Holdover = 240,
    /// By ID: the notices of this node's organisation.
    Notice = 42,
    /// By person: others of that organisation, from this node's kit.
    Colleague = 43,
    /// What a ledger has lately taken, and when; and the replacements that the user has declined.
    Diary = 44,
    /// That this node has lost part of its memory of the group. Among its own rows: the disk's mark.
    Doubt = 45,
    /// By epoch and cursor: this node's messages that are not yet saved, and not kept in memory.
    Parked = 46,
    /// By the running time at which they are given up: missing messages that expire.
    Gap = 47,
    /// By group: those that are declined and still needed, and are not loaded at a start.
    PutAway = 48,
    /// By sender, epoch and cursor: the messages whose mark may yet be taken off.
    Marked = 49,
    /// By their last cursor: what the slices of the event log are about.
    Outline = 60,
    /// By person: their names, if they have had several.
    Name = 61,
    /// By entry: those that the user has marked for their activity log.
    Activity = 62,
    /// Which messages have been corrected, and by which.
    Version = 63,
    /// By ID: a file, and the messages that name it.
    File = 80,
    /// By message ID: its file. Among the node's own rows, by file: its group.
    FileOf = 81,
    /// By the tag that each would be sent anew with: the drafts that have gone back to the user.
    Unsent = 70,
    /// The user's own state as it is left with others, what others have left here, and the papers.
    SettingsBackup = 71,
    /// The pins that are current, and by ID those that have been replaced.
    Pin = 126,
    /// Corrections and handovers, and which of the first those who got the second are owed word of.
    Outdated = 127,
    /// By group, handover and replacement: that handover's key, sealed for that device.
    SpareKey = 200,
    /// By group and forward, if that had to wait: the group and the message that it is a copy of.
    Forwarded = 201,
    /// The secrets of this node's mail keys.
    MailKeys = 100,
    /// This node's carriers, serial and bag. Among a group's rows, by carrier: how far it has read there.
    Mail = 101,
    /// By ID: the bundles that this node carries.
    Bag = 102,
    /// Those whose mail has been read. By person: their serials.
    Correspondents = 103,
    /// By person: what they have, by their latest mail.
    Inventory = 104,
    /// By sender and order: the acknowledgements that have yet to be noted, and are no messages.
    Unsaid = 105,
    /// By person: their last fix. And until when this node shares its own.
    Fix = 132,
    /// The markers on the map, and those that have been taken off.
    Marker = 133,
    /// The members whom a message has shown to be put out, in ledgers that have yet to come.
    Omissions = 140,
    /// By person: what their device last said of its health.
    Health = 150,
    /// By epoch and logical clock, the latest first: where the urgent messages are.
    Urgent = 115,
    /// That the head was entered in advance of its ledger.
    Advance = 116,
    /// When files were last audited, and by person, when they last answered about one. By file: who waits to hear that it is here.
    Audits = 160,
    /// For how long the node has run on this disk, in milliseconds.
    RunningTime = 165,
}

/// An event as the disk has it.
#[derive(Serialize, Deserialize)]
pub enum Logged {
    /// As it is.
    Whole(GroupId, Happening),
    /// One that brings a message which is in the archive.
    Message(Pointer),
    /// How far a sealed message of this node's has come.
    Delivery {
        /// How many cursors back it was accepted.
        back: u64,
        /// Its state.
        state: DeliveryState,
        /// Their positions in its epoch's roster.
        holders: Vec<u16>,
    },
    /// The acceptance of a message with extensions, until that is in the archive.
    ExtendedDraft(GroupId, Message, Vec<Part>),
    /// Any of the others, with the wall clock at which it happened. Release 0.1.0 wrote none.
    At(u64, Box<Logged>),
}

impl Logged {
    fn at(self, unix_s: Option<u64>) -> Logged {
        match unix_s {
            Some(unix_s) => Logged::At(unix_s, Box::new(self)),
            None => self,
        }
    }

    /// Its time, and the rest of it.
    pub fn split(self) -> (Option<u64>, Logged) {
        match self {
            Logged::At(unix_s, logged) => (Some(unix_s), *logged),
            logged => (None, logged),
        }
    }
}

/// Where a message is, and what its event says beyond what was sealed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Pointer {
    /// The kind of event.
    pub told: Told,
    /// The number of its shelf.
    pub shelf: u32,
    /// Its sender's position in the roster.
    pub sender: u16,
    /// Its number.
    pub number: Number,
    /// None if all are as its body has them.
    pub marks: Option<Marks>,
}

/// The fields of a [`Message`] in which its reader has a say.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Marks(u64, u64, bool, u16);

impl Marks {
    /// Takes them from a message.
    pub fn of(it: &Message) -> Marks {
        Marks(it.clock, it.steady_unix_s, it.after_removal, it.left_out)
    }

    /// Whether the message has `after_removal`.
    pub fn is_after_removal(self) -> bool {
        self.2
    }

    /// The reverse of [`Marks::of`].
    pub fn put_on(self, it: &mut Message) {
        Marks(it.clock, it.steady_unix_s, it.after_removal, it.left_out) = self;
    }
}

/// The kinds of event that bring a message.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Told {
    /// Shown in its turn.
    Shown,
    /// Offered ahead of its turn.
    Ahead,
    /// Given after later ones had been shown.
    Late,
    /// Accepted from this node's user, when it had no epoch yet.
    Drafted,
    /// Accepted from others, after a lost disk.
    Returned,
    /// Cleared of the mark `after_removal`.
    Cleared,
    /// Given that mark.
    Marked,
}

impl Told {
    /// The event.
    pub fn of(self, message: Message) -> Happening {
        match self {
            Told::Shown => Happening::Shown(message),
            Told::Ahead => Happening::Ahead(message),
            Told::Late => Happening::Late(message),
            Told::Drafted | Told::Returned => Happening::Accepted(message),
            Told::Cleared => Happening::Cleared(message),
            Told::Marked => Happening::Marked(message),
        }
    }
}

/// The key of a row, or the start of the keys of many.
#[derive(Clone, Debug)]
pub struct Key(Vec<u8>);

impl Key {
    /// Among a group's rows.
    pub fn of(table: Table, group: GroupId) -> Key {
        Key(Vec::with_capacity(64)).and([table as u8]).and(group.0)
    }

    /// Among the node's own rows.
    pub fn own(table: Table) -> Key {
        Key::of(table, GroupId::default())
    }

    /// With more of the name. Numbers go big-endian, so that they sort.
    pub fn and(mut self, name: impl AsRef<[u8]>) -> Key {
        self.0.extend(name.as_ref());
        self
    }

    /// The rows whose keys start with this one, on a disk that no node has open.
    #[cfg(feature = "forensics")]
    pub fn read_all<T: DeserializeOwned>(
        &self,
        disk: &dyn Disk,
    ) -> impl Iterator<Item = T> + use<T> {
        self.read_named(disk).map(|(_, value)| value)
    }

    /// The same, each with the rest of its key.
    #[cfg(feature = "forensics")]
    pub fn read_named<T: DeserializeOwned>(
        &self,
        disk: &dyn Disk,
    ) -> impl Iterator<Item = (Vec<u8>, T)> + use<T> {
        self.named((disk, &Spoilt::default()), disk.scan(&self.0, &self.past().0, usize::MAX))
    }

    /// A key that sorts after all that start with this one.
    pub fn past(&self) -> Key {
        let last = self.0.iter().rposition(|&byte| byte != 0xff).expect("no table is 0xff");
        Key([&self.0[..last], &[self.0[last] + 1]].concat())
    }

    fn named<T: DeserializeOwned>(
        &self,
        disk: (&dyn Disk, &Spoilt),
        rows: Vec<Row>,
    ) -> impl Iterator<Item = (Vec<u8>, T)> + use<T> {
        let named = |(key, row): Row| Some((key[self.0.len()..].to_vec(), read(disk, &key, &row)?));
        Vec::from_iter(rows.into_iter().filter_map(named)).into_iter()
    }
}

/// Decodes a row. One that won't is not absent, so the disk is told, and keeps nothing that follows.
fn read<T: DeserializeOwned>(disk: (&dyn Disk, &Spoilt), key: &[u8], row: &[u8]) -> Option<T> {
    codec::decode(row).or_else(|| undecodable(disk, key))
}

fn undecodable<T>((disk, spoilt): (&dyn Disk, &Spoilt), key: &[u8]) -> Option<T> {
    spoilt.note(GroupId(codec::prefix(&key[1..])));
    unreadable(disk, key)
}

fn unreadable<T>(disk: &dyn Disk, key: &[u8]) -> Option<T> {
    let table = Table::from_repr(key[0]).expect("every key is made from a table");
    let group = GroupId(codec::prefix(&key[1..]));
    let owner =
        if group == GroupId::default() { "the node".into() } else { format!("group {group}") };
    disk.on_unreadable(&format!("a row of {owner} in the table {table:?}"));
    None
}

/// Typed rows on a [`Disk`], and who waits for them to be synced.
pub struct Records {
    /// The free space that messages may take, as the driver last told it.
    spare_bytes: u64,
    /// How often there has been news of each subject since none was left.
    news_in_reserve: BTreeMap<Vec<u8>, u32>,
    disk: Box<dyn Disk>,
    freed: Freed,
    written_bytes: u64,
    /// The bytes of rows and events that are in memory until a sync: the next, and the one under way.
    held_bytes: [u64; 2],
    need: Option<SyncNeed>,
    /// Whether more waits for the next sync than the showing of messages.
    is_pledged: bool,
    /// Whether a message that may ring waits for the next sync.
    has_alarm: bool,
    /// The last that [`Records::sync_soon`] has given.
    last_urged: SyncMark,
    next_mark: SyncMark,
    synced: SyncMark,
    /// What has been said since this was last taken must wait until it is synced.
    barrier: Option<SyncMark>,
    last_barrier: SyncMark,
    cursor: u64,
    durable_cursor: u64,
    /// How far the first event of this run lies past the last one.
    cursor_leap: u64,
    unsynced: VecDeque<(SyncMark, Event)>,
    durable: VecDeque<Event>,
    /// The groups whose first cursor is known to be on the disk.
    logged: BTreeSet<GroupId>,
    /// Of the latest events. It is written once it is full.
    outline: Outline,
    /// The wall clock, once the node has said what it is.
    pub unix_s: Option<u64>,
    ran: RunningTime,
    /// Where the group of a row that won't decode is noted.
    pub spoilt: Spoilt,
}

impl Records {
    /// Cursors leap by a random amount at each start, so that a cursor from before a restore or a
    /// wipe matches no event and is refused instead of silently skipping some.
    pub fn new(disk: Box<dyn Disk>, cursor_leap: u64) -> Records {
        let [cursor, ran_ms] = [Table::Cursor, Table::RunningTime].map(|table| {
            let Key(key) = Key::own(table);
            disk.get(&key).and_then(|row| read((&*disk, &Spoilt::default()), &key, &row))
        });
        Records {
            spare_bytes: u64::MAX,
            news_in_reserve: BTreeMap::new(),
            disk,
            freed: Freed::default(),
            written_bytes: 0,
            held_bytes: [0; 2],
            need: None,
            is_pledged: false,
            has_alarm: false,
            last_urged: SyncMark(0),
            next_mark: SyncMark(1),
            synced: SyncMark(0),
            barrier: None,
            last_barrier: SyncMark(0),
            cursor: cursor.unwrap_or(0),
            durable_cursor: cursor.unwrap_or(0),
            cursor_leap,
            unsynced: VecDeque::new(),
            durable: VecDeque::new(),
            logged: BTreeSet::new(),
            outline: Outline::after(cursor.unwrap_or(0)),
            unix_s: None,
            spoilt: Spoilt::default(),
            ran: RunningTime::resume(ran_ms.unwrap_or(0)),
        }
    }

    /// Takes the time of the node's next input.
    pub fn set_time(&mut self, now: Now) {
        self.unix_s = Some(now.unix_s);
        self.ran.count_to(now.instant);
    }

    /// See [`RunningTime::skip`].
    pub fn skip_time(&mut self, suspended: std::time::Duration) {
        self.ran.skip(suspended);
    }

    /// See [`RunningTime::unconfirmed`].
    pub fn set_unconfirmed_time(&mut self, time: std::time::Duration) {
        self.ran.unconfirmed = time;
    }

    /// What every [`Age`](crate::age::Age) is read by.
    pub fn ran(&self) -> RunningTime {
        self.ran
    }

    /// Something is to be erased in time. A node that is idle between crashes must get there too.
    pub fn keep_counting(&mut self) {
        if self.ran.is_worth_a_sync() {
            self.want(SyncNeed::Lazy);
        }
    }

    /// The version of the rows on a disk that has any. It leads the stamp in every version.
    pub fn version(disk: &dyn Disk) -> Option<u32> {
        postcard::from_bytes(&disk.get(&Key::own(Table::Stamp).0)?).ok()
    }

    /// Says that a row makes no sense, though it decodes. See [`Disk::on_unreadable`].
    pub fn report(&self, key: &Key) {
        unreadable::<()>(&*self.disk, &key.0);
    }

    /// Where the disk keeps files. One that is removed leaves it only after the next sync.
    pub fn blobs(&self) -> Option<Box<dyn Blobs>> {
        self.freed.blobs_of(&*self.disk)
    }

    /// The free space that messages may take.
    pub fn spare_bytes(&self) -> u64 {
        self.spare_bytes
    }

    /// Takes the driver's word on that.
    pub fn set_spare_bytes(&mut self, bytes: u64) {
        self.spare_bytes = bytes;
        if bytes > 0 && !self.news_in_reserve.is_empty() {
            self.news_in_reserve.clear();
            self.emit_deferred();
        }
    }

    fn source(&self) -> (&dyn Disk, &Spoilt) {
        (&*self.disk, &self.spoilt)
    }

    /// A row.
    pub fn get<T: DeserializeOwned>(&self, key: &Key) -> Option<T> {
        read(self.source(), &key.0, &Zeroizing::new(self.disk.get(&key.0)?))
    }

    /// A row that is one string of bytes, and no secret. It is not copied, however long it is.
    pub fn get_bytes(&self, key: &Key) -> Option<Vec<u8>> {
        let mut row = self.disk.get(&key.0)?;
        let length = postcard::from_bytes::<&[u8]>(&row).ok().map(<[u8]>::len);
        let length = length.or_else(|| undecodable(self.source(), &key.0))?;
        row.drain(..row.len() - length);
        Some(row)
    }

    /// Whether there is such a row.
    pub fn has(&self, key: &Key) -> bool {
        self.disk.get(&key.0).map(Zeroizing::new).is_some()
    }

    /// Whether the key of any row starts with `prefix`.
    pub fn has_any(&self, prefix: &Key) -> bool {
        !self.disk.scan(&prefix.0, &prefix.past().0, 1).is_empty()
    }

    /// The first `limit` rows whose keys start with `prefix`.
    pub fn scan<T: DeserializeOwned>(&self, prefix: &Key, limit: usize) -> Vec<T> {
        self.scan_from(prefix, prefix, limit)
    }

    /// The same, from the key `first` on.
    pub fn scan_from<T: DeserializeOwned>(
        &self,
        prefix: &Key,
        first: &Key,
        limit: usize,
    ) -> Vec<T> {
        let rows = self.disk.scan(&first.0, &prefix.past().0, limit);
        rows.iter().filter_map(|(key, row)| read(self.source(), key, row)).collect()
    }

    /// The same, each with its key after `prefix`.
    pub fn scan_named<T: DeserializeOwned>(
        &self,
        prefix: &Key,
        first: &Key,
        limit: usize,
    ) -> impl Iterator<Item = (Vec<u8>, T)> + use<T> {
        prefix.named(self.source(), self.disk.scan(&first.0, &prefix.past().0, limit))
    }

    /// The keys after `prefix` that are wanted, with few rows in memory at a time.
    pub fn names(&self, prefix: &Key, is_wanted: impl Fn(&[u8]) -> bool) -> Vec<Vec<u8>> {
        let (mut from, mut names) = (prefix.clone(), Vec::new());
        loop {
            let rows = self.disk.scan(&from.0, &prefix.past().0, tuning::ROWS_PER_VISIT);
            let Some((last, _)) = rows.last() else { return names };
            from = Key(last.clone()).and([0]);
            let page = rows.iter().map(|(key, _)| &key[prefix.0.len()..]);
            names.extend(page.filter(|it| is_wanted(it)).map(<[u8]>::to_vec));
        }
    }

    /// Writes a row.
    pub fn put<T: Serialize + ?Sized>(&mut self, key: &Key, value: &T) {
        let value = codec::encode(value);
        self.disk.put(&key.0, &value);
        let bytes = (key.0.len() + value.len()) as u64;
        self.written_bytes += bytes;
        self.held_bytes[0] += bytes;
        self.want(SyncNeed::Lazy);
    }

    /// Gives every row of a table these last bytes, as when its type has gained a field.
    pub fn append_to_all(&mut self, table: Table, bytes: &[u8]) {
        let prefix = Key(vec![table as u8]);
        for (key, row) in self.disk.scan(&prefix.0, &prefix.past().0, usize::MAX) {
            self.disk.put(&key, &[&row[..], bytes].concat());
        }
        self.want(SyncNeed::Lazy);
    }

    /// Gives the one row that each group has under a table's bare key another type.
    pub fn rewrite_all<A: DeserializeOwned, B: Serialize>(&mut self, table: Table, to: fn(A) -> B) {
        for key in self.groups_in(table).into_iter().map(|it| Key::of(table, it)) {
            self.get(&key).map(to).inspect(|row| self.put(&key, row));
        }
    }

    /// The groups that have rows in a table.
    pub fn groups_in(&self, table: Table) -> Vec<GroupId> {
        let next = |from: Key| {
            let (first, _) = self.disk.scan(&from.0, &[table as u8 + 1], 1).pop()?;
            Some(GroupId(codec::prefix(&first[1..])))
        };
        std::iter::successors(next(Key(vec![table as u8])), |&it| next(Key::of(table, it).past()))
            .collect()
    }

    /// Replaces a secret row, or erases it, leaving no trace of what it was.
    pub fn replace_secret<T: Serialize>(&mut self, key: &Key, value: Option<&T>) {
        self.disk.erase(&key.0);
        if let Some(value) = value {
            self.disk.put_secret(&key.0, &Zeroizing::new(codec::encode(value)));
        }
        self.want(SyncNeed::Lazy);
    }

    /// Deletes a row.
    pub fn delete(&mut self, key: &Key) {
        self.disk.delete(&key.0);
        self.want(SyncNeed::Lazy);
    }

    /// Erases every row whose key starts with `prefix`, with few of them in memory at a time.
    pub fn erase_all(&mut self, prefix: &Key) {
        let (mut from, Key(end)) = (prefix.0.clone(), prefix.past());
        loop {
            let mut rows = self.disk.scan(&from, &end, tuning::ROWS_PER_VISIT);
            rows.iter().for_each(|(key, _)| self.disk.erase(key));
            let Some((last, _)) = rows.pop() else { return self.want(SyncNeed::Lazy) };
            from = last;
        }
    }

    /// Erases every row of a group.
    pub fn erase_group(&mut self, group: GroupId) {
        let tables = (0..u8::MAX).map(|table| Key(vec![table]).and(group.0));
        for rows in tables.chain([deferred_key(group, []), Key::own(Table::Group).and(group.0)]) {
            self.erase_all(&rows);
        }
        self.logged.remove(&group);
        self.sync_soon();
    }

    /// Adds to the event log. Clients see the event once it is synced.
    pub fn emit(&mut self, group: GroupId, what: Happening) {
        let logged = Logged::Whole(group, what.clone());
        self.emit_as(group, what, |_| logged)
    }

    /// The same, for an event that is kept in a shorter form, which is made from its cursor.
    pub fn emit_as(&mut self, group: GroupId, what: Happening, logged: impl FnOnce(u64) -> Logged) {
        let (last, cursor) = (self.cursor, self.cursor + 1 + std::mem::take(&mut self.cursor_leap));
        self.cursor = cursor;
        if cursor > last + 1 {
            self.put(&Key::own(Table::Leap).and(cursor.to_be_bytes()), &last);
        }
        let first = Key::of(Table::Cursor, group);
        if self.logged.insert(group) && self.get::<u64>(&first).is_none() {
            self.put(&first, &cursor);
        }
        self.put(&event_key(cursor), &logged(cursor).at(self.unix_s));
        self.held_bytes[0] += what.message().map_or(0, |it| it.content.text.len() as u64);
        self.want(SyncNeed::Now);
        self.is_pledged |= !matches!(what, Happening::Shown(_));
        self.has_alarm |= what.message().is_some_and(|it| it.content.seeks_attention());
        let mark = self.next_mark;
        let event = Event { cursor, group, what, at_unix_s: self.unix_s };
        self.outline.add(&event);
        if self.outline.is_full() {
            let full = std::mem::replace(&mut self.outline, Outline::after(cursor));
            self.keep_outline(&full);
        }
        self.unsynced.push_back((mark, event));
    }

    /// Keeps an event from the clients who follow the log, if they have yet to be given it.
    pub fn hold_back(&mut self, cursor: u64) {
        self.unsynced.retain(|it| it.1.cursor != cursor);
        self.durable.retain(|it| it.cursor != cursor);
    }

    /// The cursor of the last event, durable or not.
    pub fn last_cursor(&self) -> u64 {
        self.cursor
    }

    /// Keeps an event in another form, with the time that it had.
    pub fn relog(&mut self, cursor: u64, logged: Logged) {
        let unix_s = self.logged_at(cursor).and_then(|(unix_s, _)| unix_s);
        self.put(&event_key(cursor), &logged.at(unix_s));
    }

    /// Erases an event, and the outline that speaks of it. Its cursor can still be resumed from.
    pub fn unlog(&mut self, cursor: u64) {
        self.replace_secret(&event_key(cursor), None::<&Logged>);
        if cursor > self.outline.slice().after {
            self.outline = Outline::after(self.cursor);
        } else if let Some(outline) = self.outlines_after(cursor.saturating_sub(1), 1).pop()
            && outline.slice().after < cursor
        {
            self.replace_secret(&outline_key(outline.slice().until), None::<&Outline>);
        }
    }

    /// The first `limit` outlines that end after a cursor. There may be gaps between them.
    pub fn outlines_after(&self, cursor: u64, limit: usize) -> Vec<Outline> {
        let first = outline_key(cursor.saturating_add(1));
        let mut outlines = self.scan_from(&Key::own(Table::Outline), &first, limit);
        outlines.extend((outlines.len() < limit).then(|| self.outline.clone()));
        outlines
    }

    /// Writes one of events that have none.
    pub fn keep_outline(&mut self, outline: &Outline) {
        self.put(&outline_key(outline.slice().until), outline);
    }

    /// Whether the log takes one more event on a subject that a peer can change without end.
    pub fn admits_news(&mut self, group: GroupId, subject: impl AsRef<[u8]>) -> bool {
        self.spare_bytes > 0 || {
            let count = self.news_in_reserve.entry(deferred_key(group, subject).0).or_default();
            *count = count.saturating_add(1);
            *count <= tuning::NEWS_IN_RESERVE
        }
    }

    /// Emits an event on such a subject, or else keeps it in place of the last until there is room.
    pub fn emit_latest(&mut self, group: GroupId, subject: impl AsRef<[u8]>, what: Happening) {
        if self.admits_news(group, &subject) {
            self.emit(group, what);
        } else {
            self.put(&deferred_key(group, &subject), &(group, subject.as_ref(), what));
        }
    }

    /// Asks for a sync now, and says which mark will cover all that has been written.
    pub fn sync_soon(&mut self) -> SyncMark {
        self.want(SyncNeed::Now);
        (self.is_pledged, self.last_urged) = (true, self.next_mark);
        self.next_mark
    }

    /// The last sync that was asked for so, unless it has finished.
    pub fn awaited(&self) -> Option<SyncMark> {
        Some(self.last_urged).filter(|&it| !self.is_synced(it))
    }

    /// Keeps the group that is at work silent until all that has been written is synced. This
    /// follows everything that the node signs, so that it never forgets what it has said.
    pub fn sync_before_sending(&mut self) {
        self.last_barrier = self.sync_soon();
        self.barrier = Some(self.last_barrier);
    }

    /// The last sync that has finished, if some group is kept silent for a later one.
    pub fn silence(&self) -> Option<SyncMark> {
        (self.synced < self.last_barrier).then_some(self.synced)
    }

    /// The mark that [`Records::sync_before_sending`] has asked for since this was last called.
    pub fn take_barrier(&mut self) -> Option<SyncMark> {
        self.barrier.take()
    }

    /// The mark that will cover all that has been written, whenever that is synced.
    pub fn next_mark(&self) -> SyncMark {
        self.next_mark
    }

    /// Whether the writes under this mark are durable.
    pub fn is_synced(&self, mark: SyncMark) -> bool {
        mark <= self.synced
    }

    /// The bytes of all rows written since the start, secrets aside.
    pub fn written_bytes(&self) -> u64 {
        self.written_bytes
    }

    /// Whether so much waits in memory for a sync that messages must wait too.
    pub fn is_backed_up(&self) -> bool {
        self.held_bytes[0] + self.held_bytes[1] >= tuning::MOST_UNSYNCED_BYTES
    }

    /// About the writes since the last [`Records::begin_sync`].
    pub fn need(&self) -> Option<SyncNeed> {
        self.need.or_else(|| self.freed.needs_sync().then_some(SyncNeed::Lazy))
    }

    /// Whether messages wait for the next sync to be shown, and nothing else does.
    pub fn is_only_to_show(&self) -> bool {
        self.need == Some(SyncNeed::Now) && !self.is_pledged && !self.freed.needs_sync()
    }

    /// Whether the next sync has so little to write that waiting for more would spare the disk, and nothing that may ring.
    pub fn is_slight(&self) -> bool {
        self.held_bytes[0] < tuning::WORTH_A_SYNC_BYTES && !self.has_alarm
    }

    /// Closes the writes so far under a mark.
    pub fn begin_sync(&mut self) -> SyncMark {
        let mark = self.next_mark;
        if self.unsynced.back().is_some_and(|(last, _)| *last == mark) {
            self.disk.put(&Key::own(Table::Cursor).0, &codec::encode(&self.cursor));
        }
        if let Some(ran_ms) = self.ran.take_unsaved_ms() {
            self.disk.put(&Key::own(Table::RunningTime).0, &codec::encode(&ran_ms));
        }
        self.freed.begin_sync(mark);
        (self.need, self.is_pledged, self.next_mark) = (None, false, SyncMark(mark.0 + 1));
        self.has_alarm = false;
        self.held_bytes = [0, self.held_bytes[0] + self.held_bytes[1]];
        mark
    }

    /// The writes under this mark are durable.
    pub fn on_synced(&mut self, mark: SyncMark) {
        self.synced = self.synced.max(mark);
        self.held_bytes[1] = 0;
        self.freed.on_synced(&*self.disk, mark);
        while let Some((_, event)) = self.unsynced.pop_front_if(|(waits_for, _)| *waits_for <= mark)
        {
            self.durable_cursor = event.cursor;
            self.durable.push_back(event);
        }
    }

    /// The events that are not durable yet.
    pub fn unsynced(&self) -> impl Iterator<Item = &Event> {
        self.unsynced.iter().map(|(_, event)| event)
    }

    /// The next event that has become durable.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.durable.pop_front()
    }

    /// The cursor of the last durable event.
    pub fn durable_cursor(&self) -> u64 {
        self.durable_cursor
    }

    /// Whether this is 0, or an event has had this cursor.
    pub fn has_given(&self, cursor: u64) -> bool {
        let leaps = Key::own(Table::Leap);
        let next = leaps.clone().and(cursor.saturating_add(1).to_be_bytes());
        cursor <= self.scan_from(&leaps, &next, 1).pop().unwrap_or(self.cursor)
    }

    /// An event, durable or not.
    pub fn logged(&self, cursor: u64) -> Option<Logged> {
        self.logged_at(cursor).map(|(_, logged)| logged)
    }

    /// The same with its time.
    pub fn logged_at(&self, cursor: u64) -> Option<(Option<u64>, Logged)> {
        event(cursor, &self.disk.get(&event_key(cursor).0)?).map(Logged::split)
    }

    /// The first `limit` of those from a cursor on.
    pub fn logged_from(&self, cursor: u64, limit: usize) -> Vec<(u64, (Option<u64>, Logged))> {
        let (all, mut from, mut events) = (Key::own(Table::Event), event_key(cursor), Vec::new());
        // Rows that don't decode must not pass for the end of the log.
        while events.len() < limit {
            let rows = self.disk.scan(&from.0, &all.past().0, limit - events.len());
            let Some((last, _)) = rows.last() else { break };
            from = Key(last.clone()).and([0]);
            events.extend(rows.iter().filter_map(|(key, row)| {
                let cursor = u64::from_be_bytes(codec::prefix(&key[all.0.len()..]));
                Some((cursor, event(cursor, row)?.split()))
            }));
        }
        events
    }

    fn want(&mut self, need: SyncNeed) {
        self.need = self.need.max(Some(need));
    }

    /// Emits what [`Records::emit_latest`] has kept back.
    pub fn emit_deferred(&mut self) {
        let deferred: Vec<(GroupId, Vec<u8>, _)> = self.scan(&Key::own(Table::Told), usize::MAX);
        for (group, subject, what) in deferred {
            self.delete(&deferred_key(group, subject));
            self.emit(group, what);
        }
    }
}

/// Nothing is decided by an old event, so one that won't decode is only reported, and stays as it is.
fn event(cursor: u64, row: &[u8]) -> Option<Logged> {
    let logged = codec::decode(row);
    if logged.is_none() {
        tracing::error!(cursor, "an event can't be read, and is left out of the log");
    }
    logged
}

fn outline_key(until: u64) -> Key {
    Key::own(Table::Outline).and(until.to_be_bytes())
}

fn event_key(cursor: u64) -> Key {
    Key::own(Table::Event).and(cursor.to_be_bytes())
}

fn deferred_key(group: GroupId, subject: impl AsRef<[u8]>) -> Key {
    Key::own(Table::Told).and(group.0).and(subject)
}
