//! One visit to a carrier. It reads all that is new there, and only then writes, one request at a time.
//! Any group's mail may have a revocation that binds them all.
//!
//! **No file is handed in while any group has anything else to leave.**

use std::collections::{BTreeMap, VecDeque};

use rand::RngExt;

use super::{desk::Desk, say};
use crate::{
    api::{CarrierState, Loaded},
    context::Context,
    disk::SyncMark,
    group::{
        Group,
        mail::{BagFiles, Charge, Consignment, Left, Reading, Written},
    },
    identity::CardTag,
    ids::{GroupId, PersonId},
    mail::{
        bundle::{Addressee, MAX_BUNDLE_BYTES},
        inventory::Print,
        talk::{Errand, Listing, MailTalk, Order, Piece, Reply},
    },
    records::{Key, Table},
    seam::{Output, View},
    time::Instant,
    tuning,
};

/// The last bundle under one label that has been read, by the numbers of one of a carrier's disks.
pub type Cursor = (CardTag, Order);

/// What outlasts a visit.
#[derive(Default)]
pub struct Dealings {
    /// How far each label has been read, and whether nothing before that is to be read again. Only
    /// then is the cursor kept on the disk.
    cursors: BTreeMap<Addressee, (Cursor, bool)>,
    /// What lies there, and the number of this node's inventory. That comes last, so it speaks for the rest.
    left: BTreeMap<GroupId, (Left, Option<Order>)>,
    /// The [turn](MailTalk::turn) of the last request.
    turn: u32,
}

impl Dealings {
    /// Goes back to the first bundles for which room or a ration was short.
    pub fn read_again(&mut self) {
        self.cursors.retain(|_, (_, is_clean)| *is_clean);
    }

    /// Whether a group has something to leave there.
    pub fn is_behind(&self, cx: &Context, group: &Group) -> bool {
        group.has_more_than(cx, self.left.get(&group.id()).map_or(&Left::default(), |it| &it.0))
    }
}

pub struct Visit {
    carrier: PersonId,
    /// It is for the groups in which this node has at least this charge.
    least: Charge,
    /// Whether the user has asked for it.
    is_for_all: bool,
    /// Whether that is so, or the carrier has answered.
    pub is_shown: bool,
    stage: Stage,
    /// The groups that have yet to be read for, once those are known; and to be written for.
    unread: Option<Vec<GroupId>>,
    unwritten: Vec<GroupId>,
    /// The consignments of which only files are left, and each group's state before any was planned.
    files: Vec<(GroupId, Consignment)>,
    states: Option<Vec<Print>>,
    /// The open request, and then its answer.
    asked: Option<Asked>,
    reply: Option<Reply>,
    go_on_at: Instant,
}

struct Asked {
    id: u32,
    errand: Errand,
    /// When it was first made, and last.
    at: (Instant, Instant),
}

enum Stage {
    Arriving,
    Between,
    Fetching(Box<Fetching>),
    Leaving(Box<Leaving>),
}

/// What a stage does next.
enum Step {
    Ask(Errand),
    Wait(std::time::Duration),
    /// All but its files has been left.
    FilesLater,
    /// So has a bundle of those.
    FilesLeft,
    Done,
    End(CarrierState),
}

impl Visit {
    pub fn new(now: Instant, carrier: PersonId, least: Charge, is_for_all: bool) -> Visit {
        let (unread, unwritten, files, states, asked, reply) = Default::default();
        let stage = Stage::Arriving;
        Visit {
            carrier,
            least,
            is_for_all,
            is_shown: is_for_all,
            stage,
            unread,
            unwritten,
            files,
            states,
            asked,
            reply,
            go_on_at: now,
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.asked.is_none().then_some(self.go_on_at)
    }

    pub fn is_reading(&self) -> bool {
        !matches!(self.stage, Stage::Leaving(_))
    }

    /// How many groups it has yet to begin reading for, once that is known.
    pub fn unread(&self) -> Option<usize> {
        self.unread.as_ref().map(Vec::len)
    }

    pub fn on_answer(&mut self, now: Instant, id: u32, reply: &Reply) {
        if self.asked.take_if(|it| it.id == id).is_some() {
            (self.reply, self.go_on_at, self.is_shown) = (Some(reply.clone()), now, true);
        }
    }

    /// Repeats the open request, whatever the network has come to think of the carrier.
    pub fn call_again(&self, cx: &mut Context) {
        if let Some(Asked { id, errand, .. }) = &self.asked {
            cx.emit(Output::MayBeBack(self.carrier));
            say(cx, self.carrier, MailTalk::Ask(*id, errand.clone()));
        }
    }

    /// Does what is due, and says how the visit has ended if it has.
    pub fn go_on(&mut self, desk: &mut Desk, dealings: &mut Dealings) -> Option<CarrierState> {
        let (now, carrier) = (desk.cx.now, self.carrier);
        if let Some(Asked { id, ref errand, at: (at, ref mut last_at) }) = self.asked {
            let sign_at = desk.cx.view().heard_at(carrier).map_or(at, |it| it.max(at));
            let is_lost =
                now - sign_at >= tuning::CARRIER_SILENCE || now - at >= tuning::CARRIER_PATIENCE;
            // The link may have given up the request or its answer, and a busy carrier drops requests.
            let fed_at = desk.cx.view().fed_at(carrier).map_or(*last_at, |it| it.max(*last_at));
            if !is_lost && now - fed_at >= tuning::CARRIER_SILENCE {
                *last_at = now;
                say(desk.cx, carrier, MailTalk::Ask(id, errand.clone()));
            }
            return is_lost.then_some(CarrierState::OutOfReach);
        }
        while self.asked.is_none() && self.go_on_at <= now {
            let step = match (&mut self.stage, self.reply.take()) {
                (_, Some(Reply::Closed)) => Step::End(CarrierState::Closed),
                (_, Some(Reply::Busy)) => Step::Wait(tuning::MAIL_RETRY),
                (Stage::Arriving | Stage::Between, _) => Step::Done,
                (Stage::Fetching(it), reply) => it.step(desk, dealings, reply),
                (Stage::Leaving(it), reply) => it.step(desk, (self.carrier, dealings), reply),
            };
            match step {
                Step::Ask(errand) => {
                    debug_assert!(!matches!(errand, Errand::Put(_)) || self.unread() == Some(0));
                    dealings.turn ^= 1;
                    let id = desk.cx.rng.random::<u32>() & !1 | dealings.turn;
                    self.asked = Some(Asked { id, errand: errand.clone(), at: (now, now) });
                    say(desk.cx, carrier, MailTalk::Ask(id, errand));
                }
                Step::Wait(wait) => self.go_on_at = now + wait.max(tuning::MAIL_PAUSE),
                Step::End(state) => return Some(state),
                Step::FilesLater => {
                    if let Stage::Leaving(it) = std::mem::replace(&mut self.stage, Stage::Between) {
                        self.files.push((it.group, it.consignment));
                    }
                }
                Step::FilesLeft if self.states == Some(states(desk)) => {}
                // It begins anew. The other files are still due, and so are planned again.
                Step::FilesLeft => {
                    (self.stage, self.unread, self.states) = (Stage::Between, None, None)
                }
                Step::Done => match self.next_stage(desk, dealings) {
                    Some(stage) => self.stage = stage,
                    None => return Some(CarrierState::Visited),
                },
            }
        }
        None
    }

    fn next_stage(&mut self, desk: &mut Desk, dealings: &mut Dealings) -> Option<Stage> {
        let fetch =
            |addressee| Some(Stage::Fetching(Box::new(Fetching::new(self.carrier, addressee))));
        if matches!(self.stage, Stage::Arriving) {
            return fetch(Addressee::Newcomer(desk.cx.me));
        }
        let unread = self.unread.get_or_insert_with(|| {
            let mut all = desk.groups();
            dealings.left.retain(|id, _| all.contains(id));
            dealings
                .cursors
                .retain(|it, _| !matches!(it, Addressee::Group(id) if !all.contains(id)));
            all.retain(|&id| {
                desk.groups.get(id).ok().is_none_or(|it| it.charge(desk.cx) >= self.least)
            });
            all
        });
        if let Some(id) = unread.pop() {
            self.unwritten.push(id);
            return fetch(Addressee::Group(id));
        }
        if self.states.is_none() {
            (self.states, self.files) = (Some(states(desk)), Vec::new());
        }
        while let Some(group) = self.unwritten.pop() {
            if let Some(consignment) =
                consign(desk, (self.carrier, dealings), group, self.is_for_all)
            {
                return Some(leave((group, consignment)));
            }
        }
        self.files.pop().map(leave)
    }
}

/// What a group has to leave there.
fn consign(
    Desk { cx, groups, consent, .. }: &mut Desk,
    (carrier, dealings): (PersonId, &mut Dealings),
    group: GroupId,
    is_for_all: bool,
) -> Option<Consignment> {
    if !groups.writes_mail(cx, consent, group) {
        dealings.left.remove(&group);
        return None;
    }
    let (left, _) = dealings.left.entry(group).or_default();
    left.files = BagFiles::load(&cx.records, (group, carrier)).left;
    if is_for_all {
        groups.with(cx, group, |it, cx| it.prepare_for_all(cx));
        groups.with(cx, group, |it, cx| it.consign_for_all(cx, left, tuning::BAG_POSTAGE))?
    } else {
        groups.with(cx, group, |it, cx| it.consign_to_bag(cx, left))?
    }
}

fn leave((group, consignment): (GroupId, Consignment)) -> Stage {
    Stage::Leaving(Box::new(Leaving { group, consignment, bundle: None }))
}

fn states(desk: &Desk) -> Vec<Print> {
    desk.groups.iter().map(|it| it.mail_state(desk.cx)).collect()
}

/// Reading what is new under one label.
struct Fetching {
    carrier: PersonId,
    addressee: Addressee,
    /// The carrier's last number when this began. What comes later waits, so that a flood does not
    /// keep this node from writing.
    until: Option<Order>,
    /// The rest of a page, each with its length if it is for this node.
    listed: VecDeque<(Order, Option<usize>)>,
    /// Of the first of those.
    bytes: Vec<u8>,
    reading: Option<Reading>,
}

impl Fetching {
    fn new(carrier: PersonId, addressee: Addressee) -> Fetching {
        let (until, listed, bytes, reading) = Default::default();
        Fetching { carrier, addressee, until, listed, bytes, reading }
    }

    fn step(&mut self, desk: &mut Desk, dealings: &mut Dealings, reply: Option<Reply>) -> Step {
        let (label, uncounted) = (self.addressee.label(), &mut Loaded::default());
        match (reply, self.listed.front()) {
            (None, _) => {}
            (Some(Reply::Listing(listing)), None) => self.on_listing(desk, dealings, listing),
            (Some(Reply::Piece(piece)), Some(&(_, Some(length)))) if !piece.is_empty() => {
                self.bytes.extend_from_slice(&piece);
                if self.bytes.len() >= length {
                    self.reading = desk.open(&std::mem::take(&mut self.bytes), uncounted);
                    self.listed[0].1 = None;
                }
            }
            (Some(Reply::Refused), Some(_)) => (self.bytes, self.listed[0].1) = (Vec::new(), None),
            (Some(_), _) => return Step::End(CarrierState::OutOfReach),
        }
        if let Some(wait) = self.reading.as_mut().and_then(|it| desk.read_on(it, uncounted)) {
            return Step::Wait(wait);
        }
        let read = self.reading.take();
        if let Some(read) = &read
            && let Ok(group) = desk.groups.get(read.group())
        {
            group.note_lying(desk.cx, read, &mut dealings.left.entry(read.group()).or_default().0);
            if let Some(&(order, _)) = self.listed.front() {
                BagFiles::on_read(desk.cx, group, (self.carrier, order), &read.enclosed);
            }
        }
        let key = self.cursor_key(desk);
        let kept =
            || (key.as_ref().and_then(|it| desk.cx.records.get(it)).unwrap_or_default(), true);
        let (cursor, is_clean) = dealings.cursors.entry(self.addressee).or_insert_with(kept);
        *is_clean &= read.is_none_or(|it| !it.was_short);
        let before = cursor.1;
        if let (None, Addressee::Group(id)) = (self.until, self.addressee)
            && let Ok(group) = desk.groups.get(id)
            && let Some(order) = BagFiles::take_wanted(desk.cx, group, self.carrier)
        {
            cursor.1 = cursor.1.min(order.saturating_sub(1));
        }
        while let Some((order, _)) = self.listed.pop_front_if(|it| it.1.is_none()) {
            cursor.1 = order;
        }
        key.filter(|_| *is_clean && cursor.1 != before)
            .inspect(|it| desk.cx.records.put(it, cursor));
        match self.listed.front() {
            Some(&(order, _)) => Step::Ask(Errand::Get(label, order, self.bytes.len() as u32)),
            None if self.until.is_some_and(|until| until <= cursor.1) => Step::Done,
            None => Step::Ask(Errand::List(label, cursor.1)),
        }
    }

    fn on_listing(&mut self, desk: &mut Desk, dealings: &mut Dealings, listing: Listing) {
        if let Addressee::Group(id) = self.addressee
            && let mut files = BagFiles::load(&desk.cx.records, (id, self.carrier))
            && listing.yours < files.standing
        {
            (files.left, files.standing) = Default::default();
            files.save(&mut desk.cx.records, (id, self.carrier));
        }
        if let Addressee::Group(id) = self.addressee
            && dealings.left.get(&id).is_some_and(|it| it.1.is_some() && it.1 != listing.yours)
        {
            dealings.left.remove(&id);
        }
        let ((card, after), _) = dealings.cursors.entry(self.addressee).or_default();
        let is_another_disk =
            std::mem::replace(card, listing.card) != listing.card || listing.last < *after;
        if is_another_disk && std::mem::take(after) > 0 {
            return;
        }
        let until = *self.until.get_or_insert(listing.last);
        for (order, length, cover) in listing.bundles {
            let is_own = matches!(self.addressee, Addressee::Group(id) if dealings.left.get(&id).is_some_and(|it| it.1 == Some(order)));
            let is_wanted = !is_own
                && length as usize <= MAX_BUNDLE_BYTES
                && desk.has_slot_in(self.addressee, &cover);
            if self.listed.back().map_or(*after, |it| it.0) < order && order <= until {
                self.listed.push_back((order, is_wanted.then_some(length as usize)));
            }
        }
        if self.listed.is_empty() {
            self.until = Some(0);
        }
    }

    /// It goes with its group's other rows.
    fn cursor_key(&self, desk: &Desk) -> Option<Key> {
        let Addressee::Group(id) = self.addressee else { return None };
        desk.groups.get(id).is_ok().then(|| Key::of(Table::Mail, id).and(self.carrier.0))
    }
}

/// Leaving one group's consignment.
struct Leaving {
    group: GroupId,
    consignment: Consignment,
    /// The bundle that is being handed in, how much of it has been, and the sync that it waits for.
    bundle: Option<(Written, usize, SyncMark)>,
}

impl Leaving {
    /// Notes how far it has come, since a sleep or a stop may end the visit at any time.
    fn note(
        &self,
        cx: &mut Context,
        carrier: PersonId,
        (left, standing): &mut (Left, Option<Order>),
    ) {
        *left = self.consignment.left();
        let mut files = BagFiles::load(&cx.records, (self.group, carrier));
        (files.left, files.standing) = (std::mem::take(&mut left.files), *standing);
        files.save(&mut cx.records, (self.group, carrier));
    }

    fn step(
        &mut self,
        desk: &mut Desk,
        (carrier, dealings): (PersonId, &mut Dealings),
        reply: Option<Reply>,
    ) -> Step {
        let (Desk { cx, groups, .. }, left) = (desk, dealings.left.entry(self.group).or_default());
        if groups.get(self.group).is_err() {
            return Step::Done;
        }
        match (reply, &mut self.bundle) {
            (None, _) => {}
            (Some(Reply::Taken(None)), Some((_, offset, _))) => *offset += tuning::MAIL_PIECE_BYTES,
            (Some(Reply::Taken(order)), Some((written, ..))) => {
                left.1 = if written.is_standing { order } else { left.1 };
                if self.bundle.take().is_some_and(|it| it.0.has_files) {
                    self.note(cx, carrier, left);
                    return Step::FilesLeft;
                }
            }
            (Some(_), _) => return Step::End(CarrierState::Full),
        }
        let Some((written, offset, mark)) = &self.bundle else {
            let written =
                groups.with(cx, self.group, |it, cx| it.write_on(cx, &mut self.consignment));
            let Some(written) = written.flatten() else {
                let has_files = self.consignment.turn_to_files();
                self.consignment.repeat_inventory();
                self.note(cx, carrier, left);
                return if has_files { Step::FilesLater } else { Step::Done };
            };
            self.bundle = Some((written, 0, cx.records.sync_soon()));
            return Step::Wait(tuning::MAIL_PAUSE);
        };
        let may_go = groups.get(self.group).is_ok_and(|it| it.may_hand_over(cx, written));
        let Some(rest) = written.bytes.get(*offset..).filter(|_| may_go) else { return Step::Done };
        if !cx.records.is_synced(*mark) {
            return Step::Wait(tuning::MAIL_PAUSE);
        }
        let (bytes, more) = rest.split_at(rest.len().min(tuning::MAIL_PIECE_BYTES));
        let own = cx.own.profile();
        Step::Ask(Errand::Put(Piece {
            offset: *offset as u32,
            bytes: bytes.to_vec().into(),
            is_last: more.is_empty(),
            is_standing: written.is_standing,
            has_files: written.has_files,
            profile: own.certificate.is_some().then(|| Box::new(own.clone())),
        }))
    }
}
