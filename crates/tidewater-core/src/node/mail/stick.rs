//! Writing and loading a [file of mail](crate::mail::stick). The client holds the work that is under
//! way, and the node does a little of it in each call.

use std::{collections::BTreeSet, time::Duration};

use super::{circular, desk::Desk};
use crate::{
    api::{Error, Loaded},
    group::{
        Group,
        mail::{Consignment, Left, Reading},
    },
    ids::{FileId, GroupId},
    mail::{
        bag::{Origin, Refusal, Share},
        bundle::Label,
        stick::{self, Found, Unpacker},
        talk::Order,
    },
    messages::sos,
    node::Node,
    time::Now,
    tuning,
};

/// A file that is being written.
#[derive(Default)]
pub struct Stick {
    has_begun: bool,
    has_ended: bool,
    /// What is left of the bundles that the node carries, and of its groups.
    carried: BTreeSet<(Order, Label)>,
    groups: Vec<GroupId>,
    consignment: Option<(GroupId, Consignment)>,
    /// Files come last, so a file that is cut short has all the messages that it can.
    carried_files: BTreeSet<(Order, Label)>,
    files: Vec<(GroupId, Consignment)>,
}

/// A file that is being loaded.
#[derive(Default)]
pub struct Loading {
    unpacker: Unpacker,
    reading: Option<Reading>,
    loaded: Loaded,
    /// The files of its new messages that have not come.
    lacking: BTreeSet<FileId>,
    /// Its bundles that are in the bag.
    carried: Vec<(Label, Order)>,
}

impl Loading {
    /// Takes the file's next bytes. Call [`Node::load_mail`] until it has done with them.
    pub fn push(&mut self, bytes: &[u8]) -> Result<(), Error> {
        self.unpacker.push(bytes)
    }

    /// There are no more.
    pub fn finish(self) -> Result<Loaded, Error> {
        Ok(Loaded { is_cut_short: !self.unpacker.finish()?, ..self.loaded })
    }
}

impl Node {
    /// The next bytes of a file with all that this node carries, and what its groups' other members may
    /// lack. As with any command, they must not leave before the next sync.
    pub fn write_mail(&mut self, now: Now, stick: &mut Stick) -> Option<Vec<u8>> {
        self.cx.set_time(now);
        (!stick.has_ended).then_some(())?;
        let mut bytes = Vec::new();
        if !std::mem::replace(&mut stick.has_begun, true) {
            let carried = |with_files| self.post.carrier.as_ref().map(|it| it.bag.all(with_files));
            [stick.carried, stick.carried_files] =
                [false, true].map(|it| carried(it).unwrap_or_default());
            stick.groups = self.groups.ids();
            stick.groups.retain(|&id| self.groups.writes_mail(&self.cx, &self.consent, id));
            // The last is written first.
            stick.groups.sort_by_cached_key(|&id| sos::is_any_open(&self.cx.records, id));
            bytes.extend(stick::HEADER);
            bytes.extend(circular::write(&mut self.cx).iter().flat_map(|it| stick::record(it, 0)));
        }
        while bytes.len() < tuning::MAIL_PIECE_BYTES && !stick.has_ended {
            if let Some((order, label)) = stick.carried.pop_first() {
                let carrier = self.post.carrier.as_ref();
                let carried = carrier.and_then(|it| it.for_stick(&mut self.cx, (label, order)));
                bytes.extend(carried.iter().flat_map(|(it, age_s)| stick::record(it, *age_s)));
            } else if let Some((id, consignment)) = &mut stick.consignment {
                match self
                    .groups
                    .with(&mut self.cx, *id, |it, cx| it.write_on(cx, consignment))
                    .flatten()
                {
                    Some(written) => bytes.extend(stick::record(&written.bytes, 0)),
                    None => {
                        let has_files = consignment.turn_to_files();
                        stick.files.extend(stick.consignment.take().filter(|_| has_files));
                    }
                }
            } else if let Some(id) = stick.groups.pop() {
                self.groups.with(&mut self.cx, id, Group::prepare_for_all);
                let consignment = self.groups.with(&mut self.cx, id, |it, cx| {
                    it.consign_for_all(cx, &mut Left::default(), tuning::STICK_POSTAGE)
                });
                stick.consignment = consignment.flatten().map(|it| (id, it));
            } else if let Some(files) = stick.files.pop() {
                stick.consignment = Some(files);
            } else if !stick.carried_files.is_empty() {
                stick.carried = std::mem::take(&mut stick.carried_files);
            } else {
                stick.has_ended = true;
                bytes.extend(stick::END);
            }
        }
        self.cx.records.sync_soon();
        Some(bytes)
    }

    /// Takes in some of what has been pushed. Says how long to wait before the next call, unless it has done.
    pub fn load_mail(&mut self, now: Now, loading: &mut Loading) -> Option<Duration> {
        let wait = self.load_some(now, loading);
        self.spread_news();
        wait
    }

    fn load_some(&mut self, now: Now, loading: &mut Loading) -> Option<Duration> {
        let (
            Node { cx, groups, consent, post, .. },
            Loading { unpacker, reading, loaded, lacking, carried },
        ) = (self, loading);
        cx.set_time(now);
        let (mut desk, mut bytes) =
            (Desk { cx, groups, consent, invitations: &mut post.invitations }, 0);
        while reading.is_none() && bytes < tuning::FULL_BUNDLE_BYTES {
            bytes += tuning::LEAST_ENCLOSURE_PRICE;
            match unpacker.pop()? {
                Found::Damaged => loaded.damaged += 1,
                Found::TooLarge => loaded.too_large += 1,
                Found::Bundle(bundle, age_s) => {
                    if let Some(carrier) = &mut post.carrier {
                        let origin = Origin {
                            user: desk.cx.me,
                            share: Share::Own,
                            is_standing: false,
                            has_files: false,
                        };
                        let (bag, had) = (&mut carrier.bag, carried.len());
                        let count = bag.count();
                        match bag.put(&mut desk.cx.records, now, origin, (&bundle, age_s)) {
                            Ok(which) => {
                                carried.push(which);
                                // It may have pushed out others of this very file.
                                (bag.count() <= count).then(|| carried.retain(|&it| bag.has(it)));
                                loaded.incomplete += (had + 1 - carried.len()) as u64;
                            }
                            Err(refusal) => {
                                loaded.incomplete += u64::from(refusal == Refusal::NoRoom)
                            }
                        }
                        loaded.carried = carried.len() as u64;
                        bytes += tuning::LEAST_BUNDLE_PRICE as usize;
                    }
                    bytes += bundle.len();
                    *reading = desk.open(&bundle, loaded);
                }
            }
        }
        let wait = reading.as_mut().and_then(|it| desk.read_on(it, loaded));
        lacking.extend(reading.iter_mut().flat_map(|it| it.files.drain(..)));
        lacking.retain(|&it| !desk.cx.vault.is_whole(it));
        loaded.files_left_out = lacking.len() as u64;
        reading.take_if(|_| wait.is_none());
        Some(wait.unwrap_or_default())
    }
}
