//! Attackers who try hashes until two names start alike.

use std::{collections::BTreeMap, sync::Arc};

use tidewater_core::{
    GroupId, Identity, UpdateId,
    api::{DeliveryState, Standing},
    codec,
    identity::{Card, Signed},
    ledger::{
        Ledger, LedgerDigest,
        update::{Action, Invite, SignedUpdate, Update},
    },
    wire::{Hello, Short, Talk},
};
use tidewater_drill::scenario::NodeFault;

use crate::siege::{Enemy, MOMENT, SETTLE, Siege};

/// Two foundings whose groups' IDs start alike. To match a given group takes a few minutes, which
/// is too long for a test, and does the same harm.
fn like_foundings(enemy: &mut Enemy) -> [SignedUpdate; 2] {
    let key: Identity = enemy.forger.identity.clone();
    let founder = enemy.forger.invite(&key, 0).invites()[0].clone();
    let founding = |nonce: u128| {
        let (name, nonce, founder) = ("like".to_owned(), nonce.to_le_bytes(), founder.clone());
        let action = Action::Found { name, nonce, founder };
        Update { author: key.id(), under: None, after: Vec::new(), action, is_in_doubt: false }
    };
    let mut tried = BTreeMap::<Short, _>::new();
    let pair = (0..).find_map(|nonce| {
        Some([tried.insert(codec::prefix(&founding(nonce).id().0), nonce)?, nonce])
    });
    pair.unwrap().map(|nonce| Arc::new(Signed::new(&key, founding(nonce))))
}

/// Invites the first `members` nodes to the group of a founding.
fn invite(siege: &mut Siege, enemy: &mut Enemy, founding: &SignedUpdate, members: u32) -> GroupId {
    let id = founding.founds().unwrap();
    (enemy.forger.group, enemy.forger.ledger) = (id, Ledger::of(id, [founding]));
    let profile = |node| Card::from_text(&siege.card(node)).unwrap().profile;
    let invites = (0..members).map(|node| Invite { profile: profile(node), generation: 0 });
    enemy.forger.update(Action::Join(invites.collect()));
    for peer in siege.people(0..members) {
        enemy.talk(peer, Talk::Hello(Hello { head: None, ..enemy.forger.hello() }));
        siege.suffer(MOMENT, enemy, |enemy| _ = enemy.listen());
    }
    id
}

#[test]
fn groups_whose_ids_start_alike_both_work() {
    let mut siege = Siege::start(6, 6);
    let mut stranger = siege.stranger(1, 0);
    let foundings = like_foundings(&mut stranger);
    let groups = foundings.map(|founding| invite(&mut siege, &mut stranger, &founding, 6));
    siege.run_for(6 * SETTLE);

    for id in groups {
        let message = siege.send(0, id, "hello");
        siege.run_for(MOMENT);
        assert!((1..6).all(|node| siege.inbox(node, id) == ["hello"]));
        assert_eq!(siege.delivery(0, id, message).state, DeliveryState::Saved);
    }
    siege.restart(3, NodeFault::Wipe);
    siege.wait_for(6 * SETTLE, |mesh| {
        groups.iter().all(|&id| mesh.standing(3, id) == Some(Standing::Member))
    });
}

/// An author chooses both halves of a collision, and so needs only the root of the work.
#[test]
fn two_updates_or_ledgers_with_one_name_take_two_to_the_eightieth_hashes() {
    for bytes in [size_of::<UpdateId>(), size_of::<GroupId>(), size_of::<LedgerDigest>()] {
        assert!(8 * bytes / 2 >= 80);
    }
}
