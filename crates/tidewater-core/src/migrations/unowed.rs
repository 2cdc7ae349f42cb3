//! To 17: before 14 an answer that was a message was owed to nobody, so it never came to a sender who was out just then.

use crate::{
    codec,
    ids::{MessageId, PersonId},
    records::{Key, Records, Table},
};

/// Whether they can, and their clocks.
type Word = (bool, (u64, u64));

/// What one reader has said of a message. Only those releases wrote `Said`, for a message.
#[derive(serde::Deserialize)]
#[expect(dead_code, reason = "the fields only give the row its shape")]
enum Answer {
    Reached,
    Acknowledged,
    AcknowledgedAt(u64),
    Said(Word, Option<u64>),
    Heard(Word, (u64, Option<u64>)),
}

/// The variant of a debt that is an answer.
const ANSWER: u8 = 1;

/// Owes each such answer of the user's to its order's sender, who notes it at once if they have it.
pub fn owe_answers(records: &mut Records) {
    let Some((_, me)) = records.get::<(u32, PersonId)>(&Key::own(Table::Stamp)) else { return };
    for group in records.groups_in(Table::Shared) {
        let key = |table| Key::of(table, group);
        for name in records.names(&key(Table::Shared), |it| it.len() == 32 + 16) {
            let partner = PersonId(codec::prefix(&name));
            let order = MessageId(codec::prefix(&name[32..]));
            let own = records.get::<(PersonId, Answer)>(&key(Table::Answer).and(order.0).and(me.0));
            if let Some((_, Answer::Said(..))) = own {
                records.put(&key(Table::Owed).and(name), &(partner, ANSWER, order));
            }
        }
    }
}
