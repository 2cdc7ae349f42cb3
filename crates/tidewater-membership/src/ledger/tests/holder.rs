//! One node's book on its disk, with the few lines of its group that drive it.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use super::*;
use crate::{
    disk::{Disk, Row},
    ledger::book::{LedgerStore, Linked},
    records::Table,
};

pub type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

/// A disk that can be copied while it is in use. It keeps only the ledger's rows.
#[derive(Clone, Default)]
struct Shared(Arc<Mutex<Rows>>);

impl Disk for Shared {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.lock().unwrap().get(key).cloned()
    }

    fn scan(&self, from: &[u8], to: &[u8], limit: usize) -> Vec<Row> {
        let rows = self.0.lock().unwrap();
        let rows = rows.range(from.to_vec()..to.to_vec()).take(limit);
        rows.map(|(key, value)| (key.clone(), value.clone())).collect()
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        if [Table::Update as u8, Table::Aside as u8].contains(&key[0]) {
            self.0.lock().unwrap().insert(key.to_vec(), value.to_vec());
        }
    }

    fn delete(&mut self, key: &[u8]) {
        self.0.lock().unwrap().remove(key);
    }
}

pub struct Holder {
    pub identity: Identity,
    pub book: LedgerStore,
    pub now: Instant,
    /// How many updates follow a summary before it is folded to, if not as many as is usual.
    pub tail: Option<usize>,
    records: Records,
    disk: Shared,
}

/// What came of hearing a peer.
#[derive(Default)]
pub struct Heard {
    pub bytes: usize,
    pub is_apart: bool,
    pub repeats: Vec<SignedUpdate>,
}

impl Holder {
    pub fn open(cast: &Cast, person: usize, rows: Rows) -> Holder {
        let disk = Shared(Arc::new(Mutex::new(rows)));
        let records = Records::new(Box::new(disk.clone()), 0);
        let book = LedgerStore::load(GroupId(cast.founding.id().0), cast.id(person), &records);
        let (identity, now) = (cast.people[person].clone(), Instant::default());
        Holder { identity, book, now, tail: Some(0), records, disk }
    }

    /// The first people of a cast, all in one group, and then the rest with empty disks.
    pub fn all<const N: usize>(cast: &Cast, members: usize) -> [Holder; N] {
        let mut all = std::array::from_fn(|person| Holder::open(cast, person, Rows::new()));
        let (founder, others) = all.split_first_mut().unwrap();
        founder.book.add(&mut founder.records, &cast.founding);
        founder.sign(cast.join(&(1..members).collect::<Vec<_>>()));
        others[..members - 1].iter_mut().for_each(|other| _ = other.hear(founder));
        all
    }

    /// Someone whose ledger is this one, whatever it leaves out.
    pub fn with(cast: &Cast, person: usize, ledger: &Ledger) -> Holder {
        let mut holder = Holder::open(cast, person, Rows::new());
        let Holder { book, records, now, .. } = &mut holder;
        let me = cast.id(person);
        book.start_over(records, *now, me, (me, false), (&Offer::default(), ledger));
        holder
    }

    pub fn id(&self) -> PersonId {
        self.identity.id()
    }

    pub fn has(&self, id: UpdateId) -> bool {
        self.book.has_all(&self.records, &[id])
    }

    pub fn has_dropped(&self, id: UpdateId) -> bool {
        self.records.has(&self.book.dropped_key(id))
    }

    /// That of someone's first seat.
    pub fn cut_of(&self, person: PersonId) -> crate::ledger::cuts::Cut {
        self.book.cut_of(&self.records, person, 0)
    }

    pub fn rows(&self) -> Rows {
        self.disk.0.lock().unwrap().clone()
    }

    pub fn seat(&self) -> Option<UpdateId> {
        self.book.seats().standing_seat(self.id()).map(|seat| seat.join)
    }

    pub fn sign(&mut self, action: Action) -> SignedUpdate {
        let update = self.book.draft(self.id(), action).expect("only members sign");
        let update = Arc::new(Signed::new(&self.identity, update));
        self.book.add(&mut self.records, &update);
        self.rest();
        update
    }

    pub fn summarise(&mut self) -> SignedUpdate {
        self.sign(Action::Summary(self.book.summary().hash()))
    }

    /// The chore that is due, which is not done.
    pub fn rest(&mut self) -> Option<Action> {
        let (me, tail) = (self.id(), self.tail.unwrap_or(self.book.summary_period()));
        self.book.watch_claim(self.now);
        let chore = self.book.next_chore(self.now, me);
        self.book.fold(&mut self.records, me, tail);
        self.book.take_moved();
        self.book.arrivals.clear();
        chore
    }

    pub fn hear(&mut self, peer: &Holder) -> Heard {
        self.hear_in_pages(peer, tuning::LEDGER_PAGE_BYTES, false)
    }

    /// Fetches a peer's ledger, and takes what it may. It may also `give_way`.
    pub fn hear_in_pages(&mut self, peer: &Holder, bytes: usize, give_way: bool) -> Heard {
        let (me, mut heard) = (self.id(), Heard::default());
        // No ration is short after this long.
        self.now = self.now + Duration::from_secs(60);
        let Holder { book, records, now, identity, .. } = self;
        let offer = loop {
            let bookmark = book.bookmark(me, peer.id());
            let page = peer.book.serve(&peer.records, (me, &bookmark), peer.seat(), bytes);
            heard.bytes += codec::encode(&page).len();
            match book.gather(records, *now, me, (peer.id(), &page), u64::MAX) {
                Gathered::More => {}
                Gathered::Offer(offer) => break offer,
                Gathered::Astray => panic!("a page was refused"),
            }
        };
        match book.link(records, *now, (me, peer.id()), offer, u64::MAX) {
            Linked::Offer(offer) => {
                book.take(records, *now, me, peer.id(), &offer);
                give_way.then(|| book.give_way(records, *now, me, peer.id(), &offer));
            }
            Linked::Apart(offer, theirs) => {
                let mut repeats = |now| book.repeats(records, now, me, &theirs);
                let repeats = repeats(*now).or_else(|| repeats(*now + tuning::REFUSAL_WAIT));
                let repeats =
                    repeats.unwrap().into_iter().map(|it| Signed::new(identity, it).into());
                (heard.is_apart, heard.repeats) = (true, repeats.collect());
                if heard.repeats.is_empty() {
                    book.start_over(records, *now, me, (peer.id(), false), (&offer, &theirs));
                }
            }
            Linked::Refused(_, theirs) => _ = book.meet(records, &theirs),
            Linked::PutOff => panic!("an offer was put off"),
        }
        self.rest();
        heard
    }

    /// Fetches all that a peer has of the past, with this much `room` for each stretch.
    pub fn fetch_past(&mut self, peer: &Holder, room: u64) {
        let (me, Holder { book, records, now, .. }) = (self.id(), self);
        while book.may_get_past_of(peer.id())
            && let Some(page) = peer.book.serve_past(&peer.records, &book.past_bookmark(peer.id()))
        {
            *now = *now + Duration::from_secs(1);
            let gathered = book.gather_past(records, *now, (me, peer.id()), &page, room);
            assert!(!matches!(gathered, Gathered::Astray), "a page was refused");
        }
    }

    /// Is given some updates, by someone whose word counts for nothing.
    pub fn be_told(&mut self, updates: &[SignedUpdate]) {
        let me = self.id();
        for update in updates {
            let offer = Offer { updates: vec![update.clone()], ..Offer::default() };
            self.book.link(&mut self.records, self.now, (me, me), offer.clone(), u64::MAX);
            self.book.take(&mut self.records, self.now, me, PersonId::default(), &offer);
        }
        self.rest();
    }
}

/// A ledger that goes on from this one by a false summary, which `edit` makes of the true one.
pub fn lie(liar: &Holder, edit: impl FnOnce(&mut Summary)) -> Ledger {
    let mut summary = liar.book.summary();
    edit(&mut summary);
    let (author, after) = (liar.id(), liar.book.heads());
    let under = liar.book.people().get(&author).map(|seat| seat.join).or(Some(after[0]));
    let update = Update {
        author,
        under,
        after,
        action: Action::Summary(summary.hash()),
        is_in_doubt: false,
    };
    Ledger::resume(liar.book.group(), &Signed::new(&liar.identity, update).into(), summary).unwrap()
}
