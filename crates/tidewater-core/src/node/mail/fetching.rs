//! Reading all that is new in one bag. Each request is about as many groups as it can be, and files come last.
//!
//! **What has been fetched outlasts a sleep**, so short wakes add up.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use super::{
    desk::Desk,
    visit::{Dealings, Step},
};
use crate::{
    api::{CarrierState, Loaded},
    codec::Bytes,
    group::mail::{BagFiles, Reading},
    identity::CardTag,
    ids::{GroupId, PersonId},
    mail::{
        bundle::{Addressee, Excerpt, Label, MAX_BUNDLE_BYTES},
        talk::{Errand, Listing, Order, Reply, Span},
    },
    records::{Key, Table},
    tuning,
};

/// The last bundle under one label that has been read, by the numbers of one of a carrier's disks.
type Cursor = (CardTag, Order);

/// A span that is asked for, and how much is fetched of its bundle before it.
type Wanted = (Span, usize);

/// How far one label has been read.
struct Mark {
    cursor: Cursor,
    /// Whether nothing before that is to be read again. Only then is the cursor kept on the disk.
    is_clean: bool,
    /// The bundles of files before it that have been put off, with their lengths. The disk's cursor stays before them.
    files: BTreeMap<Order, usize>,
}

/// How far one bag has been read.
#[derive(Default)]
pub struct Marks {
    labels: BTreeMap<Addressee, Mark>,
    /// What has come of the bundles that have yet to be opened: their [parts](Listed::parts), one after the other.
    fetched: BTreeMap<(Label, Order), Vec<u8>>,
    /// The last few requests for some that are unanswered, the latest first. An answer may come in a later wake.
    asked: VecDeque<(u32, Vec<Wanted>)>,
    /// What the next one is for.
    wanted: Vec<Wanted>,
}

impl Marks {
    /// Goes back to the first bundles for which room or a ration was short.
    pub fn read_again(&mut self) {
        self.labels.retain(|_, it| it.is_clean);
    }

    /// Goes back to the first invitation, if any was pushed out.
    pub fn read_invitations_again(&mut self) {
        self.labels.retain(|to, it| it.is_clean || !matches!(to, Addressee::Newcomer(_)));
    }

    pub fn keep_only(&mut self, groups: &BTreeSet<GroupId>) {
        self.labels.retain(|it, _| !matches!(it, Addressee::Group(id) if !groups.contains(id)));
    }

    pub fn on_asked(&mut self, id: u32) {
        self.asked.truncate(tuning::FETCHES_REMEMBERED - 1);
        self.asked.push_front((id, std::mem::take(&mut self.wanted)));
    }

    /// Takes the answer to one of those, and says whether it was one.
    pub fn on_pieces(&mut self, id: u32, pieces: &[Bytes]) -> bool {
        let at = self.asked.iter().position(|it| it.0 == id);
        let Some((_, spans)) = at.and_then(|at| self.asked.remove(at)) else { return false };
        let fits = |((span, _), piece): &(&Wanted, &Bytes)| piece.len() <= span.bytes as usize;
        for ((span, before), piece) in spans.iter().zip(pieces).filter(fits) {
            let held = self.fetched.entry(span.of).or_default();
            let new = held.len().checked_sub(*before).and_then(|had| piece.get(had..));
            held.extend_from_slice(new.unwrap_or_default());
        }
        true
    }

    fn of(&mut self, desk: &Desk, carrier: PersonId, addressee: Addressee) -> &mut Mark {
        self.labels.entry(addressee).or_insert_with(|| {
            let kept = cursor_key(desk, carrier, addressee).and_then(|it| desk.cx.records.get(&it));
            Mark { cursor: kept.unwrap_or_default(), is_clean: true, files: BTreeMap::new() }
        })
    }

    fn held(&self, bundle: &Listed) -> usize {
        self.fetched.get(&bundle.of()).map_or(0, Vec::len)
    }

    fn lacks(&self, bundle: &Listed) -> bool {
        bundle.want == Want::Now && self.held(bundle) < bundle.parts().iter().map(Range::len).sum()
    }
}

/// It goes with its group's other rows.
fn cursor_key(desk: &Desk, carrier: PersonId, addressee: Addressee) -> Option<Key> {
    let Addressee::Group(id) = addressee else { return None };
    desk.groups.get(id).is_ok().then(|| Key::of(Table::Mail, id).and(carrier.0))
}

struct Listed {
    which: (Addressee, Order),
    length: usize,
    want: Want,
    /// Bundles of files have none, since those that are put off are known only by their lengths.
    excerpt: Option<Excerpt>,
}

impl Listed {
    /// What is fetched of it.
    fn parts(&self) -> [Range<usize>; 2] {
        self.excerpt.as_ref().map_or([0..0, 0..self.length], |it| it.parts(self.length))
    }

    /// What is left of those once so much is held, each with how much comes before it.
    fn rest(&self, held: usize) -> impl Iterator<Item = (Range<usize>, usize)> + use<> {
        let [first, second] = self.parts();
        let rest = |(part, before): (Range<usize>, usize)| {
            (part.start + held.saturating_sub(before)..part.end, held.max(before))
        };
        let before = first.len();
        [(first, 0), (second, before)].map(rest).into_iter().filter(|it| !it.0.is_empty())
    }

    fn of(&self) -> (Label, Order) {
        (self.which.0.label(), self.which.1)
    }
}

#[derive(PartialEq)]
enum Want {
    Now,
    Later,
    /// It is not for this node, is gone, or has been opened.
    No,
}

/// Reading what is new under some labels.
pub struct Fetching {
    carrier: PersonId,
    /// Those that have yet to be listed to their end.
    unlisted: VecDeque<Addressee>,
    /// The carrier's last number when this began. What comes later waits, so that a flood does not
    /// keep this node from writing.
    until: Option<Order>,
    /// The rest of a page.
    listed: VecDeque<Listed>,
    /// The first of those.
    reading: Option<Reading>,
    /// What it last asked for.
    spans: Vec<Span>,
    /// How much to ask for next.
    stride: usize,
}

impl Fetching {
    /// It puts off their files.
    pub fn new(carrier: PersonId, unlisted: VecDeque<Addressee>) -> Fetching {
        let (until, listed, reading, spans) = Default::default();
        Fetching {
            carrier,
            unlisted,
            until,
            listed,
            reading,
            spans,
            stride: tuning::FIRST_FETCH_BYTES,
        }
    }

    /// For the files that have been put off.
    pub fn of_files(carrier: PersonId, marks: &Marks) -> Fetching {
        let listed = marks.labels.iter().flat_map(|(&addressee, mark)| {
            mark.files.iter().map(move |(&order, &length)| Listed {
                which: (addressee, order),
                length,
                want: Want::Now,
                excerpt: None,
            })
        });
        Fetching { listed: listed.collect(), ..Fetching::new(carrier, VecDeque::new()) }
    }

    pub fn step(&mut self, desk: &mut Desk, dealings: &mut Dealings, reply: Option<Reply>) -> Step {
        match (reply, self.listed.is_empty()) {
            (None, _) => {}
            (Some(Reply::Listings(listings)), true) if !listings.is_empty() => {
                let count = listings.len().min(self.unlisted.len());
                for it in Vec::from_iter(self.unlisted.drain(..count).zip(listings)) {
                    self.on_listing(desk, dealings, it);
                }
            }
            (Some(Reply::Pieces(pieces)), false) if !pieces.is_empty() => {
                self.on_pieces(&pieces);
            }
            (Some(_), _) => return Step::End(CarrierState::OutOfReach),
        }
        let (uncounted, mut bytes_read) = (&mut Loaded::default(), 0);
        while let Some(first) = self.listed.front_mut() {
            if first.want == Want::Now {
                if dealings.marks.lacks(first) {
                    return Step::Ask(self.get(&mut dealings.marks));
                }
                if let addressee @ Addressee::Newcomer(_) = first.which.0 {
                    dealings.marks.of(desk, self.carrier, addressee).is_clean &=
                        desk.has_room_for_invitation();
                }
                let bytes = dealings.marks.fetched.remove(&first.of()).unwrap_or_default();
                let bytes = first.excerpt.as_ref().map(|it| it.restore(&bytes)).unwrap_or(bytes);
                (self.reading, first.want) = (desk.open(&bytes, uncounted), Want::No);
            }
            if let Some(wait) = self.reading.as_mut().and_then(|it| desk.read_on(it, uncounted)) {
                return Step::Wait(wait);
            }
            let read = self.reading.take();
            bytes_read +=
                read.as_ref().map_or(0, |_| first.length.max(tuning::LEAST_BUNDLE_PRICE as usize));
            self.pass_first(desk, dealings, read.as_ref());
            if bytes_read >= tuning::MAIL_PIECE_BYTES {
                return Step::Wait(tuning::MAIL_PAUSE);
            }
        }
        if self.unlisted.is_empty() {
            Step::Done
        } else {
            Step::Ask(self.list(desk, &mut dealings.marks))
        }
    }

    fn list(&self, desk: &mut Desk, marks: &mut Marks) -> Errand {
        let after = |&addressee: &Addressee| {
            let (_, after) = &mut marks.of(desk, self.carrier, addressee).cursor;
            if let Addressee::Group(id) = addressee
                && let Ok(group) = desk.groups.get(id)
                && let Some(order) = BagFiles::take_wanted(desk.cx, group, self.carrier)
            {
                *after = order.saturating_sub(1).min(*after);
            }
            let after = *after;
            self.save(desk, marks, addressee);
            (addressee.label(), after)
        };
        Errand::List(self.unlisted.iter().take(tuning::MOST_ASKED).map(after).collect())
    }

    fn on_listing(
        &mut self,
        desk: &mut Desk,
        dealings: &mut Dealings,
        (addressee, listing): (Addressee, Listing),
    ) {
        let own = match addressee {
            Addressee::Group(id) => dealings.on_standing(desk.cx, (id, self.carrier), &listing),
            _ => None,
        };
        let marks = &mut dealings.marks;
        let put_off: usize = marks.labels.values().map(|it| it.files.len()).sum();
        let Mark { cursor: (card, after), files, .. } = marks.of(desk, self.carrier, addressee);
        let is_another_disk =
            std::mem::replace(card, listing.card) != listing.card || listing.last < *after;
        if is_another_disk && std::mem::take(after) > 0 {
            files.clear();
            (marks.fetched, marks.asked) = Default::default();
            self.unlisted.push_back(addressee);
            return;
        }
        let (until, mut last) = (*self.until.get_or_insert(listing.last), *after);
        for (order, length, cover) in listing.bundles {
            let (length, slot) = (length as usize, desk.slot_in(addressee, &cover));
            let want = match () {
                _ if own == Some(order) || length > MAX_BUNDLE_BYTES => Want::No,
                _ if slot.is_none() || desk.is_old_news(addressee, &cover) => Want::No,
                _ if cover.has_files() && put_off < tuning::MOST_FILES_PUT_OFF => Want::Later,
                _ => Want::Now,
            };
            if last < order && order <= until {
                let slot = slot.filter(|_| !cover.has_files());
                let excerpt = slot.and_then(|it| Excerpt::new(cover, it));
                self.listed.push_back(Listed { which: (addressee, order), length, want, excerpt });
                last = order;
            }
        }
        if !listing.is_whole && *after < last && last < until {
            self.unlisted.push_back(addressee);
        }
    }

    fn get(&mut self, marks: &mut Marks) -> Errand {
        // A carrier could have any number begun, and none ended.
        let price = |it: &Vec<u8>| it.len().max(tuning::FIRST_FETCH_BYTES);
        if marks.fetched.values().map(price).sum::<usize>() > MAX_BUNDLE_BYTES {
            marks.fetched.retain(|&which, _| which == self.listed[0].of());
        }
        let mut room = self.stride;
        let span = |(of, (part, before)): (_, (Range<usize>, usize))| {
            let bytes = part.len().min(room);
            room -= bytes;
            let span = Span { of, offset: part.start as u32, bytes: bytes as u32 };
            (bytes > 0).then_some((span, before))
        };
        let lacked = self.listed.iter().filter(|it| marks.lacks(it));
        let parts = lacked.flat_map(|it| it.rest(marks.held(it)).map(|part| (it.of(), part)));
        marks.wanted = parts.take(tuning::MOST_ASKED).map_while(span).collect();
        self.spans = marks.wanted.iter().map(|it| it.0).collect();
        Errand::Get(self.spans.clone())
    }

    /// The [`Marks`] have their bytes already.
    fn on_pieces(&mut self, pieces: &[Bytes]) {
        for (span, piece) in self.spans.drain(..).zip(pieces) {
            self.stride = (self.stride + piece.len()).min(tuning::MAIL_PIECE_BYTES);
            if piece.len() != span.bytes as usize {
                let gone = self.listed.iter_mut().filter(|it| it.which.1 == span.of.1);
                gone.for_each(|it| it.want = Want::No);
            }
        }
    }

    /// The first that is listed has been read, or is not to be now.
    fn pass_first(&mut self, desk: &mut Desk, dealings: &mut Dealings, read: Option<&Reading>) {
        let Some(Listed { which: (addressee, order), length, want, .. }) = self.listed.pop_front()
        else {
            return;
        };
        if let Some(read) = read
            && let Ok(group) = desk.groups.get(read.group())
        {
            group.note_lying(desk.cx, read, &mut dealings.left.entry(read.group()).or_default().0);
            BagFiles::on_read(desk.cx, group, (self.carrier, order), &read.enclosed);
        }
        let mark = dealings.marks.of(desk, self.carrier, addressee);
        mark.is_clean &= read.is_none_or(|it| !it.was_short);
        mark.cursor.1 = mark.cursor.1.max(order);
        match want {
            Want::Later => mark.files.insert(order, length),
            _ => mark.files.remove(&order),
        };
        if read.is_some() || self.listed.front().is_none_or(|it| it.which.0 != addressee) {
            self.save(desk, &mut dealings.marks, addressee);
        }
    }

    fn save(&self, desk: &mut Desk, marks: &mut Marks, addressee: Addressee) {
        let Mark { cursor: (card, after), is_clean, files } =
            marks.of(desk, self.carrier, addressee);
        let cursor = (*card, files.keys().next().map_or(*after, |first| (first - 1).min(*after)));
        if let Some(key) = cursor_key(desk, self.carrier, addressee).filter(|_| *is_clean)
            && desk.cx.records.get::<Cursor>(&key).map_or(cursor.1 > 0, |it| it != cursor)
        {
            desk.cx.records.put(&key, &cursor);
        }
    }
}
