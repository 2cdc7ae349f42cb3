//! What the user writes and acknowledges while this node listens, on a disk that may be behind.
//!
//! Those messages are for whichever seat the node turns out to have. And an acknowledgement has to undo
//! any "unable" that the disk has forgotten. Both hold across a restart, until a listening has ended.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{common::Common, post};
use crate::{
    api::{Extension, OrderAnswer},
    context::Context,
    ids::{GroupId, MessageId, Run},
    records::{Key, Records, Table},
};

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Row {
    /// The runs that have written so.
    runs: BTreeSet<Run>,
    /// The orders that have been acknowledged so, each with its run.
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

    pub fn on_acknowledged(&mut self, records: &mut Records, common: &Common, order: MessageId) {
        self.row.orders.insert((order, common.mail.outbox.run()));
        records.put(&key(self.group), &self.row);
    }

    /// The user has answered an order by a message, which is their last word.
    pub fn on_answered(&mut self, records: &mut Records, order: MessageId) {
        self.forget_orders(records, |it| it.0 == order);
    }

    /// What an old disk has acknowledged, its user may have declined since.
    pub fn on_old_disk(&mut self, records: &mut Records, common: &Common) {
        self.forget_orders(records, |it| it.1 != common.mail.outbox.run());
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
        for (of, _) in std::mem::take(&mut self.row).orders {
            if common.mail.roll_calls.is_unable(&cx.records, of)
                && let Ok(content) = post::answer_to(cx, common, of, String::new())
            {
                let answer = Extension::Answer(OrderAnswer { of, can: true });
                _ = post::accept(cx, common, (content, vec![answer.part()]), None);
            }
        }
        cx.records.delete(&key(self.group));
    }

    fn forget_orders(
        &mut self,
        records: &mut Records,
        is_meant: impl Fn(&(MessageId, Run)) -> bool,
    ) {
        if self.row.orders.extract_if(.., is_meant).count() > 0 {
            records.put(&key(self.group), &self.row);
        }
    }
}

fn key(group: GroupId) -> Key {
    Key::of(Table::Told, group).and("blind")
}
