//! Someone with a copy of a member's disk, while that member still has a seat.

use tidewater_core::{
    PersonId, codec, forensics,
    wire::{BodyKind, Item},
};
use tidewater_hostile::Forger;

use crate::siege::{Enemy, MOMENT, Siege};

/// Follows the commits that an informer has been sent, as far as the stolen state allows.
fn follow(thief: &mut Forger, informer: &Enemy, authors: &[PersonId]) {
    for item in informer.overheard() {
        let Item::Body(_, BodyKind::Commit, commit) = item else { continue };
        let process =
            |&author| thief.mls.process(thief.group, &thief.head.state, author, &commit, &[]);
        if let Some((state, _)) = authors.iter().find_map(process) {
            thief.head.state = state;
        }
    }
}

#[test]
fn a_refresh_locks_out_a_thief_who_only_listens() {
    let mut siege = Siege::start(4, 4);
    let (mut informer, id, authors) = (siege.turn(3), siege.id, siege.people(0..3));
    let mut thief = Forger::new(siege.identity(2).clone(), siege.disk(2), id);
    for (refresher, can_follow) in [(0, true), (1, true), (2, false), (0, false)] {
        siege.refresh(refresher, id);
        siege.pass(4 * MOMENT, &mut [&mut informer]);
        follow(&mut thief, &informer, &authors);
        assert_eq!(*thief.head.key() == siege.key(0), can_follow);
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
