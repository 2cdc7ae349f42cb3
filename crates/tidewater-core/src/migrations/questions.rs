//! To 17: the removals that a node was only told of become questions that its group shares.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::{
    codec,
    records::{Key, Records, Table},
};

type Person = [u8; 32];
type Seats = BTreeMap<Person, u32>;
/// The seat's generation, the remover, the removal and a former member if a merge request showed it, and whether it is open.
type Allegation = (u32, Person, Option<([u8; 20], Person)>, bool);

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
enum Grounds {
    OtherSide(Person, [u8; 20], Person),
    Fallen(Person),
}

const SEEN: u8 = 1;
const CLOSED: u8 = 3;
const NO_HOLDS: &[u8] = &[];

pub fn share(records: &mut Records) {
    for group in records.groups_in(Table::Aside) {
        let key = || Key::of(Table::Aside, group);
        let (alleged, is_muted): (BTreeMap<Person, Allegation>, bool) =
            records.get(&key().and("alleged")).unwrap_or_default();
        let mut rows = BTreeMap::new();
        for (person, (generation, by, shown, is_open)) in alleged {
            let grounds =
                shown.map_or(Grounds::Fallen(by), |it| Grounds::OtherSide(by, it.0, it.1));
            rows.insert((person, generation, grounds), if is_open { SEEN } else { CLOSED });
        }
        // A member's fallen removal was a question of each node's own, which did not note the remover.
        let own = records.get_bytes(&key());
        let own = own.and_then(|it| Some(codec::decode_start(&it)?.0));
        let (asked, unrepeated): (Seats, Seats) = own.unwrap_or_default();
        for (person, generation) in asked.into_iter().filter(|it| !unrepeated.contains_key(&it.0)) {
            rows.insert((person, generation, Grounds::Fallen(person)), SEEN);
        }
        if !rows.is_empty() || is_muted {
            records.put(&key().and("shared questions"), &(rows, is_muted, NO_HOLDS));
        }
        for old in ["alleged", "let stay"].map(|it| key().and(it)) {
            if records.has(&old) {
                records.delete(&old);
            }
        }
    }
}
