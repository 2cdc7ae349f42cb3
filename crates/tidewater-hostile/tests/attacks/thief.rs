//! Someone with a copy of a member's disk, while that member still has a seat.

use tidewater_core::{
    PersonId, codec, forensics,
    identity::{Profile, Signed},
    mls::OwnPackage,
    wire::{AskWay, Basis, BodyKind, Item, Talk, Way},
};
use tidewater_hostile::Forger;

use crate::siege::{Enemy, MOMENT, SETTLE, Siege};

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

/// A session's keys are the same at both ends, so a peer who shakes no more hands hears just what
/// a thief with the node's old sessions would.
#[test]
fn a_thief_with_a_nodes_session_keys_gets_the_read_key_that_follows_its_refresh() {
    let mut siege = Siege::start(3, 3);
    let (mut thief, id) = (siege.turn(2), siege.id);
    thief.talk(siege.person(0), Talk::Hello(thief.forger.hello()));
    siege.pass(SETTLE, &mut [&mut thief]);
    thief.is_deaf_to_handshakes = true;
    thief.reaches = (0..1).into();
    siege.refresh(0, id);
    siege.send(0, id, "under the new key");
    siege.pass(MOMENT, &mut [&mut thief]);

    assert!(siege.head(0).tag() > thief.forger.head.tag());
    assert!(thief.intruder.has_heard_key(&siege.key(0)));
}

#[test]
fn a_new_leaf_for_a_stolen_cards_package_lets_its_thief_back_in_until_the_next_refresh() {
    let mut siege = Siege::start(4, 4);
    let (mut informer, id, authors) = (siege.turn(3), siege.id, siege.people(0..3));
    let mut thief = Forger::new(siege.identity(2).clone(), siege.disk(2), id);
    let own = |(_, row): (_, Vec<u8>)| codec::decode::<(Signed<Profile>, OwnPackage)>(&row);
    let (_, package) = siege.disk(2).rows().into_iter().find_map(own).expect("its card");
    siege.refresh(2, id);
    siege.pass(4 * MOMENT, &mut [&mut informer]);
    // The informer is invited with the victim, and so may have the same Welcome.
    (2..4).for_each(|node| _ = siege.remove(0, id, node));
    siege.pass(SETTLE, &mut [&mut informer]);
    let cards = [siege.card(2), siege.card(3)];
    siege.command(0, |node, now| node.add(now, id, &cards));
    siege.pass(SETTLE, &mut [&mut informer]);
    let (footholds, spoiled, basis) = (Vec::new(), Vec::new(), Basis::Nothing);
    let ask = AskWay { footholds, spoiled, lowest_welcome: 0, is_stuck: false, basis };
    informer.talk(authors[0], Talk::AskWay(ask));
    siege.pass(MOMENT, &mut [&mut informer]);

    let opened = informer.talks().into_iter().find_map(|(_, talk)| match talk {
        Talk::Way(Way::Steps(steps)) => thief.mls.join(id, &steps[0].2, &package),
        _ => None,
    });
    thief.head.state = opened.expect("the Welcome opens").0;
    for (refresher, can_follow) in [(0, true), (2, false)] {
        siege.refresh(refresher, id);
        siege.pass(4 * MOMENT, &mut [&mut informer]);
        follow(&mut thief, &informer, &authors);
        assert_eq!(*thief.head.key() == siege.key(0), can_follow);
    }
}
