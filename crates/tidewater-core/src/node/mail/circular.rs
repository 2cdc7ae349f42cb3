//! A *circular*: an organisation's notices as mail, for colleagues who may share no group with its writer.
//!
//! Whoever knows the organisation's ID can open one, just as any node would tell them its notices.

use crate::{
    api::Loaded,
    codec,
    context::Context,
    identity::{self, Identity},
    ids::{GroupId, PersonId},
    mail::{
        bundle::{Addressee, Bundle, Contents},
        letter::{Enclosure, Letter, Letterhead},
    },
    tuning,
};

/// A bundle for each page of this node's notices.
pub fn write(cx: &mut Context) -> Vec<Vec<u8>> {
    let Some(organisation) = cx.organisation.id() else { return Vec::new() };
    // Notices have signatures of their own, so the letter need not say who wrote it.
    let anyone = anyone_in(organisation);
    let (group, writer) = (GroupId::default(), anyone.id());
    let (seat, card, mark, serial) = Default::default();
    let head = Letterhead { group, writer, seat, card, mark, serial };
    let (addressee, key) = (Addressee::Organisation(organisation), identity::link_key(writer));
    let seal = |page: &[_]| {
        let mut letter = Letter::new(head);
        letter.enclose(&Enclosure::Notices(page.to_vec()));
        let to = (addressee, key.as_slice());
        codec::encode(&Bundle::seal_marked(&anyone, (&letter, Contents::News), to, &mut cx.rng))
    };
    let notices = Vec::from_iter(cx.organisation.notices().cloned());
    notices.chunks(tuning::NOTICE_PAGE).map(seal).collect()
}

/// Takes in and counts one that has this organisation's label.
pub fn read(cx: &mut Context, organisation: PersonId, bundle: &Bundle, loaded: &mut Loaded) {
    match bundle.open_as(0, &anyone_in(organisation)).and_then(|it| it.enclosure_at(0)) {
        Some((Enclosure::Notices(page), _)) => {
            match cx.organisation.take_page(&mut cx.records, cx.unix_s, &page) {
                true => loaded.taken += 1,
                false => loaded.nothing_new += 1,
            }
        }
        _ => loaded.damaged += 1,
    }
}

fn anyone_in(organisation: PersonId) -> Identity {
    Identity::from_secret(&codec::hash("circular", &organisation))
}
