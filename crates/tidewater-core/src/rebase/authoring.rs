//! Making an epoch: signing its header, entering it, and pushing its notice and its bodies.
//!
//! Whether and when to make one is for the [proposer](super::proposer).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use super::bodies::Bodies;
use crate::{
    api::Via,
    codec::{self, Bytes},
    context::{Cargo, Context},
    epochs::{
        Keys,
        branch::Foothold,
        header::{Epoch, Header, body_hash},
        roster::{Roster, RosterCode},
    },
    identity::Signed,
    ids::{GroupId, PersonId},
    mls::{Committed, Entered},
    spread::Spread,
    wire::{BodyKind, Item, Share},
};

/// What a head lacks.
#[derive(Default)]
pub struct Difference {
    /// Leaves to take out, of those who have lost their seats or are to get new ones.
    pub remove: Vec<PersonId>,
    /// Those who get new leaves, and their key packages.
    pub add: BTreeMap<PersonId, Bytes>,
    /// Whether any of those is a ticket,
    pub has_tickets: bool,
    /// and whether any was first sent to this node alone.
    pub has_my_tickets: bool,
}

impl Difference {
    pub fn len(&self) -> usize {
        self.remove.len() + self.add.len()
    }
}

/// What leads to an epoch that is not a root.
#[derive(Clone, Copy)]
struct Descent<'a> {
    parent: &'a Epoch,
    difference: &'a Difference,
    commit: &'a Bytes,
    welcome: Option<&'a Bytes>,
}

/// Enters a new root, which lists only this node. `refreshes` is how many it has been asked for.
pub fn root(cx: &mut Context, keys: &mut Keys, group: GroupId, refreshes: u64) {
    let entered = cx.mls.root(group);
    enter(cx, keys, group, entered, None, refreshes);
}

/// Enters the epoch that an MLS commit of this difference begins, and tells everyone.
pub fn child(
    cx: &mut Context,
    keys: &mut Keys,
    (kept, spread): (&mut Bodies, &mut Spread),
    parent: &Epoch,
    (difference, Committed { entered, commit, shares, welcome }): (&Difference, Committed),
    refreshes: u64,
) {
    let audience = keys.members();
    let descent = Descent { parent, difference, commit: &commit, welcome: welcome.as_ref() };
    let epoch = enter(cx, keys, parent.header.group, entered, Some(descent), refreshes);
    cx.stats.commits_made += 1;
    let (tag, removed, added) = (epoch.tag(), difference.remove.len(), difference.add.len());
    tracing::debug!(epoch = ?tag, removed, added, bytes = commit.len(), "committed");

    // A removal shuts every send gate, so its notice brings the key that opens them again.
    let is_removal = parent.roster.without(&epoch.roster).next().is_some();
    let keyed = keys.keyring.recent(tag).filter(|_| is_removal);
    let roster = RosterCode::new(&epoch.roster, Some(&parent.roster));
    let notice = Item::Notice(epoch.header.clone(), roster);
    let mut cargoes = vec![Cargo::new(Arc::new(notice), audience, keyed.cloned())];

    let share = |(section, secrets)| {
        let share = Share { author: cx.me, epoch: tag, section, secrets };
        (BodyKind::Share(section), codec::encode(&Signed::new(&cx.identity, share)).into())
    };
    let mut bodies = vec![(BodyKind::Commit, commit)];
    bodies.extend(shares.into_iter().map(share));
    bodies.extend(welcome.map(|welcome| (BodyKind::Welcome, welcome)));
    for (kind, body) in bodies {
        kept.add(cx.now, &epoch, kind, &body);
        // Those who are new to the group fetch their Welcome once they have the ledger.
        if kind != BodyKind::Welcome || difference.has_tickets {
            let crowd = Roster::new(kind.entrants(&epoch).collect());
            cargoes.push(Cargo::new(Arc::new(Item::Body(tag, kind, body)), crowd, None));
        }
    }

    spread.stateless.retain(|&person| !epoch.welcomes(person));
    spread.broadcast(cx, &keys.book, cargoes);
}

/// Signs the header of a new state, and makes it the head. Nothing is sent until that is on disk.
fn enter(
    cx: &mut Context,
    keys: &mut Keys,
    group: GroupId,
    (state, members): Entered,
    descent: Option<Descent>,
    refreshes: u64,
) -> Arc<Epoch> {
    let roster = Roster::new(members);
    let is_welcomed = |person| descent.is_some_and(|by| by.difference.add.contains_key(&person));
    let header = Header {
        group,
        height: descent.map_or(0, |by| by.parent.id.height + 1),
        parent: descent.map(|by| by.parent.id.hash),
        author: cx.me,
        ledger: keys.book.heads(),
        context: state.context,
        roster: roster.hash(),
        key: state.read_key.fingerprint(),
        commit: descent.map(|by| body_hash(by.commit)),
        welcome: descent.and_then(|by| by.welcome).map(body_hash),
        welcomed: Header::bits(&roster, is_welcomed),
    };
    let (id, header) = (header.id(), Signed::new(&cx.identity, header));
    let epoch = Arc::new(Epoch { id, header, roster });
    let head = (Foothold { epoch: epoch.clone(), state, refreshes }, Via::Committed);
    keys.branch.enter(&mut cx.records, &mut keys.keyring, cx.now, head, Duration::ZERO);
    cx.records.sync_before_sending();
    epoch
}
