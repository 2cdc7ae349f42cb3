//! To 18: the user's last call for help is kept with their last position. It is doubted if a loss has been found since.

use crate::records::{Key, Records, Table};

type Sighting = (u32, u64, (i32, i32), Option<u32>);
type Sos = (u8, [u8; 32], [u8; 16], u64, Option<Sighting>, Vec<[u8; 32]>);
/// With a group, the joins that it had gone to, and the run and the loss of its time.
type LastCall = (Sos, [u8; 20], Vec<[u8; 20]>, ([u8; 5], Option<u64>));

pub(super) fn keep_the_last(records: &mut Records) {
    let key = |name: &str| Key::own(Table::Own).and(name);
    if let Some(call) = records.get::<LastCall>(&key("sos")) {
        let loss = records.get(&key("loss found at"));
        records.put(&key("said of sos"), &said(call, loss));
        records.delete(&key("sos"));
    }
}

#[derive(serde::Serialize)]
enum Origin {
    Doubted,
    _Adopted,
    Raised([u8; 5]),
}

/// With no life, which the node fills in, and no position.
fn said((sos, group, joins, life): LastCall, loss: Option<u64>) -> impl serde::Serialize {
    let origin = if life.1 == loss { Origin::Raised(life.0) } else { Origin::Doubted };
    (None::<()>, Some((sos, group, origin, joins, false)), None::<()>)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        api::{self, SosStep},
        codec,
        ids::{GroupId, MessageId, PersonId, UpdateId},
        said::{Origin, Said},
    };

    #[test]
    fn the_last_call_of_format_17_is_kept_and_is_doubted_only_after_a_loss() {
        let sos = api::Sos {
            step: SosStep::Raise,
            caller: PersonId([1; _]),
            id: MessageId([2; _]),
            raised_at_unix_s: 1_800_000_000,
            sighting: None,
            responders: Vec::new(),
            source: None,
        };
        let row = (&sos, GroupId([3; _]), vec![UpdateId([4; _])], ([5_u8; 5], Some(6_u64)));
        for (loss, origin) in [(6, Origin::Raised([5; _])), (7, Origin::Doubted)] {
            let new = said(codec::decode(&codec::encode(&row)).unwrap(), Some(loss));
            let call = codec::decode::<Said>(&codec::encode(&new)).unwrap().call.unwrap();
            assert!((&call.sos, call.group, &call.spared) == (&sos, row.1, &row.2));
            assert!(call.origin == origin && !call.may_be_repeat);
        }
    }
}
