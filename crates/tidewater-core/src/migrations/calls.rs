//! To 18: the user's last call for help is kept with their last position. Their node adopts it anew, once a group shows it.

use crate::records::{Key, Records, Table};

type Sighting = (u32, u64, (i32, i32), Option<u32>);
type Sos = (u8, [u8; 32], [u8; 16], u64, Option<Sighting>, Vec<[u8; 32]>);
/// With a group, the joins that it had gone to, and the run and the loss of its time.
type LastCall = (Sos, [u8; 20], Vec<[u8; 20]>, ([u8; 5], Option<u64>));

pub(super) fn keep_the_last(records: &mut Records) {
    let key = |name: &str| Key::own(Table::Own).and(name);
    if let Some((sos, group, ..)) = records.get::<LastCall>(&key("sos")) {
        records.put(&key("said of sos"), &said(sos, group));
        records.delete(&key("sos"));
    }
}

/// With no life and no position, and doubted.
fn said(sos: Sos, group: [u8; 20]) -> impl serde::Serialize {
    (None::<()>, Some((sos, group, 0_u8, Vec::<()>::new())), None::<()>)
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
    fn the_last_call_of_format_17_is_kept() {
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
        let (old, group, ..): LastCall = codec::decode(&codec::encode(&row)).unwrap();
        let call = codec::decode::<Said>(&codec::encode(&said(old, group))).unwrap().call.unwrap();
        assert!((call.sos, call.group, call.origin) == (sos, GroupId([3; _]), Origin::Doubted));
    }
}
