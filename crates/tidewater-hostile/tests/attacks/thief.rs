//! Someone with a copy of a member's disk, while that member still has a seat.

use tidewater_core::{
    codec,
    epochs::proof::Asker,
    forensics,
    wire::{Request, Talk, Which},
};

use crate::siege::{MOMENT, SETTLE, Siege};

/// An enemy in node 2's place hears what a thief with that node's sessions would.
#[test]
fn a_refresh_locks_out_a_thief_who_only_listens_even_with_the_session_keys() {
    for (refresher, is_invited_again) in [(1, false), (2, false), (2, true)] {
        let mut siege = Siege::start(3, 3);
        let (id, stolen) = (siege.id, siege.leaf(2));
        siege.refresh(refresher, id);
        siege.run_for(SETTLE);
        if is_invited_again {
            siege.remove(0, id, 2);
            siege.run_for(SETTLE);
            siege.add(0, id, 2);
            siege.converge(id, 0..3);
        }
        let mut wire = siege.turn(2);
        wire.talk(siege.person(0), Talk::Hello(wire.forger.hello()));
        siege.pass(SETTLE, &mut [&mut wire]);
        siege.refresh(0, id);
        siege.pass(MOMENT, &mut [&mut wire]);
        // Nor does an old request that is replayed get an answer to the old leaf.
        let asker = Asker { leaf: stolen.0.clone(), ..wire.forger.asker() };
        wire.ask(siege.person(0), Request::Epoch(Which::Tag(siege.head(0).tag()), asker));
        siege.pass(MOMENT, &mut [&mut wire]);

        let key = siege.key(0);
        assert!(wire.intruder.has_heard_key(&key) && !wire.intruder.has_heard_bare(&key));
        assert_eq!(wire.intruder.opens_with(&stolen, &key), refresher != 2);
    }
}

#[test]
fn a_stolen_disk_has_the_keys_of_its_messages_and_of_its_head_and_no_others() {
    let mut siege = Siege::start(3, 3);
    let (id, mut keys) = (siege.id, Vec::new());
    for has_message in [false, true, false, false] {
        siege.refresh(0, id);
        siege.run_for(MOMENT);
        keys.push(siege.key(0));
        if has_message {
            siege.send(0, id, "kept");
            siege.run_for(MOMENT);
        }
    }
    let rows = siege.disk(2).rows();
    let is_on_disk = |key| {
        let key = codec::encode(key);
        rows.iter().any(|(_, row)| row.windows(key.len()).any(|bytes| bytes == key))
    };
    assert_eq!(keys.iter().map(is_on_disk).collect::<Vec<_>>(), [false, true, false, true]);
    assert!(forensics::sealed_messages(siege.disk(2), id)[0].open(&keys[1]).is_some());
}
