//! What the user writes and answers while this node listens, on a disk that may be behind.
//!
//! Those messages are for whichever seat the node turns out to have, also across a restart, until a listening has
//! ended. And those answers are later than any that the disk turns out to have forgotten.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{common::Common, orders};
use crate::{
    context::Context,
    ids::{GroupId, MessageId, Run},
    records::{Key, Records, Table},
};

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Row {
    /// The runs that have written so.
    runs: BTreeSet<Run>,
    /// The orders that have been answered so, each with its run.
    orders: BTreeSet<(MessageId, Run)>,
}

/// One group's.
pub struct Blind {
    group: GroupId,
    row: Row,
}

impl Blind {
    pub fn load(group: GroupId, records: &Records) -> Blind {
        Blind { group, row: records.get(&key(group)).unwrap_or_default() }
    }

    pub fn on_written(&mut self, records: &mut Records, common: &Common) {
        if self.row.runs.insert(common.mail.outbox.run()) {
            records.put(&key(self.group), &self.row);
        }
    }

    pub fn on_answered(&mut self, records: &mut Records, common: &Common, order: MessageId) {
        self.row.orders.insert((order, common.mail.outbox.run()));
        records.put(&key(self.group), &self.row);
    }

    /// What an old disk has answered, its user may have taken back since. Not so what they have in this run.
    pub fn on_old_disk(&self, cx: &mut Context, common: &mut Common) {
        let run = common.mail.outbox.run();
        for &(order, _) in self.row.orders.iter().filter(|it| it.1 == run) {
            orders::on_given_since_loss(cx, common, order);
        }
    }

    /// Acts on what the node has heard so far.
    pub fn poll(&mut self, cx: &mut Context, common: &mut Common, is_listening: bool) {
        if self.row == Row::default() {
            return;
        }
        if let Some(seat) = common.keys.book.seats().standing_seat(cx.me) {
            common.mail.outbox.reseat(&mut cx.records, seat.generation, &self.row.runs);
        }
        if is_listening {
            return;
        }
        self.row = Row::default();
        cx.records.delete(&key(self.group));
    }
}

fn key(group: GroupId) -> Key {
    Key::of(Table::Told, group).and("blind")
}
