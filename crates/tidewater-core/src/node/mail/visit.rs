//! One visit to a carrier. It reads all that is new there, and only then writes, one request at a time.
//! Any group's mail may have a revocation that binds them all.
//!
//! **No file is handed in while any group has anything else to leave.**

use std::{cmp::Reverse, collections::BTreeMap};

use rand::RngExt;

use super::{
    desk::Desk,
    fetching::{Fetching, Marks},
    say,
};
use crate::{
    api::CarrierState,
    context::Context,
    disk::SyncMark,
    group::{
        Group,
        mail::{BagFiles, Charge, Consignment, Left, Written, left_texts},
    },
    identity::{Profile, Signed},
    ids::{GroupId, PersonId},
    mail::{
        bundle::Addressee,
        inventory::Print,
        talk::{Errand, Listing, MailTalk, Order, Piece, Reply},
    },
    messages::sos,
    seam::{Output, View},
    time::Instant,
    tuning,
};

/// What outlasts a visit.
#[derive(Default)]
pub struct Dealings {
    pub marks: Marks,
    /// What lies there, and the number of this node's inventory. That comes last, so the rest has arrived.
    pub left: BTreeMap<GroupId, (Left, Option<Order>)>,
    /// The [turn](MailTalk::turn) of the last request.
    turn: u32,
}

impl Dealings {
    /// The carrier has said which inventory of this node's it has. What was left counts only if that is the
    /// last, whose number is then returned, and the first bundle that went before it is still there.
    pub fn on_standing(
        &mut self,
        cx: &mut Context,
        of: (GroupId, PersonId),
        &Listing { yours, your_first, .. }: &Listing,
    ) -> Option<Order> {
        let mut files = BagFiles::load(&cx.records, of);
        if yours < files.standing {
            (files.left, files.standing) = Default::default();
            files.save(&mut cx.records, of);
        }
        let left = self.left.entry(of.0).or_insert_with(|| left_texts::load(&cx.records, of));
        if left.1.is_some() && left.1 != yours || left.0.has_lost_some(your_first) {
            *left = Default::default();
            left_texts::forget(&mut cx.records, of);
        }
        left.1
    }

    /// Whether a group has something to leave there.
    pub fn is_behind(&self, cx: &Context, group: &Group) -> bool {
        group.has_more_than(cx, self.left.get(&group.id()).map_or(&Left::default(), |it| &it.0))
    }
}

pub struct Visit {
    carrier: PersonId,
    profile: Signed<Profile>,
    /// It is for the groups in which this node has at least this charge.
    least: Charge,
    /// Whether the user has asked for it.
    is_for_all: bool,
    /// Whether that is so, or the carrier has answered.
    pub is_shown: bool,
    stage: Stage,
    /// The groups that have yet to be written for. The next is last.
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
    /// Its answer is short, and so soon shows that the carrier is there.
    Invitations(Box<Fetching>),
    Texts(Box<Fetching>),
    Files(Box<Fetching>),
    Between,
    Leaving(Box<Leaving>),
}

/// What a stage does next.
pub enum Step {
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
    pub fn new(cx: &Context, profile: Signed<Profile>, least: Charge, is_for_all: bool) -> Visit {
        let carrier = profile.person;
        let (unwritten, files, states, asked, reply) = Default::default();
        let stage = Stage::Invitations(Box::new(Fetching::new(
            carrier,
            [Addressee::Newcomer(cx.me)].into(),
        )));
        Visit {
            carrier,
            profile,
            least,
            is_for_all,
            is_shown: is_for_all,
            stage,
            unwritten,
            files,
            states,
            asked,
            reply,
            go_on_at: cx.now,
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.asked.is_none().then_some(self.go_on_at)
    }

    /// Whether it has read all but the files, for every group.
    pub fn has_read(&self) -> bool {
        !matches!(self.stage, Stage::Invitations(_) | Stage::Texts(_))
    }

    /// Says whether that was the answer to its open request.
    pub fn on_answer(&mut self, now: Instant, id: u32, reply: &Reply) -> bool {
        let is_awaited = self.asked.take_if(|it| it.id == id).is_some();
        if is_awaited {
            (self.reply, self.go_on_at, self.is_shown) = (Some(reply.clone()), now, true);
        }
        is_awaited
    }

    /// A bundle that has waited for the disk may be handed in now.
    pub fn on_synced(&mut self, cx: &Context) {
        if let Stage::Leaving(it) = &self.stage
            && it.bundle.as_ref().is_some_and(|it| it.1 == 0 && cx.records.is_synced(it.2))
        {
            self.go_on_at = self.go_on_at.min(cx.now);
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
                (Stage::Between, _) => Step::Done,
                (Stage::Invitations(it) | Stage::Texts(it) | Stage::Files(it), reply) => {
                    it.step(desk, dealings, reply)
                }
                (Stage::Leaving(it), reply) => it.step(desk, (self.carrier, dealings), reply),
            };
            match step {
                Step::Ask(errand) => {
                    debug_assert!(!matches!(errand, Errand::Put(_)) || self.has_read());
                    dealings.turn ^= 1;
                    let id = desk.cx.rng.random::<u32>() & !1 | dealings.turn;
                    if let Errand::Get(_) = &errand {
                        dealings.marks.on_asked(id);
                    }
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
                Step::FilesLeft => self.stage = self.read_for_all(desk, dealings),
                Step::Done => match self.next_stage(desk, dealings) {
                    Some(stage) => self.stage = stage,
                    None => return Some(CarrierState::Visited),
                },
            }
        }
        None
    }

    fn read_for_all(&mut self, desk: &Desk, dealings: &mut Dealings) -> Stage {
        let mut all = desk.groups();
        let known = std::collections::BTreeSet::from_iter(all.iter().copied());
        dealings.left.retain(|id, _| known.contains(id));
        dealings.marks.keep_only(&known);
        let shared = desk.groups.iter().filter(|it| it.seats(self.carrier));
        let fellows = shared.flat_map(|it| it.members().iter().copied()).collect();
        all.retain(|&id| {
            desk.groups
                .get(id)
                .ok()
                .is_none_or(|it| it.charge(desk.cx, &self.profile, &fellows) >= self.least)
        });
        let labels = all.iter().map(|&it| Addressee::Group(it)).collect();
        (self.unwritten, self.states) = (all, None);
        Stage::Texts(Box::new(Fetching::new(self.carrier, labels)))
    }

    fn next_stage(&mut self, desk: &mut Desk, dealings: &mut Dealings) -> Option<Stage> {
        match self.stage {
            Stage::Invitations(_) => return Some(self.read_for_all(desk, dealings)),
            Stage::Texts(_) => {
                // What has waited for the reading is sealed meanwhile.
                self.go_on_at = desk.cx.now + tuning::MAIL_PAUSE;
                return Some(Stage::Files(Box::new(Fetching::of_files(
                    self.carrier,
                    &dealings.marks,
                ))));
            }
            _ => {}
        }
        if self.states.is_none() {
            (self.states, self.files) = (Some(states(desk)), Vec::new());
            // A wake may be too short for all. An SOS goes first, then unsaved messages, and then whichever has waited longest.
            self.unwritten.sort_by_cached_key(|id| {
                let has_unsaved = desk.groups.get(*id).is_ok_and(Group::has_unsaved);
                let has_sos = sos::is_any_open(&desk.cx.records, *id);
                (has_sos, has_unsaved, Reverse(dealings.left.get(id).and_then(|it| it.1)))
            });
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
        left_texts::save(&mut cx.records, (self.group, carrier), left, *standing);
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
            (Some(Reply::Lost), Some((_, offset @ 1.., _))) => *offset = 0,
            (Some(Reply::Taken(Some(order))), Some((written, ..))) => {
                self.consignment.on_taken(written, order);
                left.1 = if written.is_standing { Some(order) } else { left.1 };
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
