//! Making and checking the [passages](Passage) that a leave names.
//!
//! Only someone who holds all of a passage can check it. So a new one begins wherever a member may hold only what follows:
//! where they came or went, and with each shelf that expires.

use std::collections::{BTreeMap, BTreeSet};

use super::{archive, inbox::Inbox, sealed::Sealed, twins::Place};
use crate::{
    codec,
    epochs::keyring,
    ids::{GroupId, Number, PersonId},
    ledger::{book::LedgerStore, cuts::Passage},
    records::Records,
    tuning,
};

/// The passage that these messages are, if there are any.
pub fn of(messages: impl IntoIterator<Item = Sealed>) -> Option<Passage> {
    let (mut hasher, mut end) = (blake3::Hasher::new(), None);
    for (earlier, sealed) in (0..).zip(messages) {
        hasher.update(&codec::hash::<32, _>("passage part", &sealed.stub()));
        end = Some((sealed.envelope.number, earlier));
    }
    let hash = codec::hash("passage", hasher.finalize().as_bytes());
    end.map(|(last, earlier)| Passage { last, earlier, hash })
}

/// Whether this node holds all of a passage of someone's, and its hash is theirs.
pub(super) fn is_true(
    (records, inbox): (&Records, &Inbox),
    (group, sender): (GroupId, PersonId),
    passage: &Passage,
) -> bool {
    let place = |count| inbox.twins.shown_at(records, sender, Number { count, ..passage.last });
    let message = |count| read(records, group, place(count)?);
    message(passage.last.count).is_some()
        && of(passage.counts().map_while(message)) == Some(*passage)
}

/// Those of this node's own messages that it still holds, up to the `ends` of its runs, which are oldest first.
pub fn own(
    (records, inbox): (&Records, &Inbox),
    (book, me): (&LedgerStore, PersonId),
    ends: &[Number],
) -> Vec<Passage> {
    let (group, longest) = (book.group(), tuning::LONGEST_PASSAGE as usize);
    let of_run = |&end: &Number| {
        let place = move |count| inbox.twins.shown_at(records, me, Number { count, ..end });
        (1..=end.count).rev().map_while(place)
    };
    let mut places =
        Vec::from_iter(ends.iter().rev().flat_map(of_run).take(tuning::MOST_PASSAGES * longest));
    places.retain(|&it| archive::first_to_come(records, group, it, None).is_some());
    places.reverse();
    let epochs = BTreeSet::from_iter(places.iter().map(|it| it.0)).into_iter();
    let epochs = epochs.filter_map(|tag| {
        let (epoch, _) = keyring::load(records, group, tag)?;
        let members = epoch.roster.iter().copied().filter(|&it| book.seats().stands(it));
        Some((tag, (Vec::from_iter(members), epoch.header.keep_s.is_some())))
    });
    let epochs = BTreeMap::from_iter(epochs);
    let members = |it: &Place| epochs.get(&it.0).map(|it| &it.0);
    let expires = |it: &Place| epochs.get(&it.0).is_none_or(|it| it.1);
    let are_held_alike = |a: &Place, b: &Place| {
        follows(a, b) && (a.0 == b.0 || members(a) == members(b) && !expires(a) && !expires(b))
    };
    let parts = places.chunk_by(are_held_alike).flat_map(|it| it.chunks(longest));
    let mut parts = Vec::from_iter(parts.map(<[_]>::to_vec));
    // The oldest are the likeliest to have witnesses, so those are joined, or else left out. To join two with
    // the same readers costs something only once the first has expired.
    while parts.len() > tuning::MOST_PASSAGES {
        let fit = |it: &[Vec<Place>]| {
            it[0].len() + it[1].len() <= longest && follows(&it[0][it[0].len() - 1], &it[1][0])
        };
        let have_same_readers =
            |it: &[Vec<Place>]| fit(it) && members(&it[0][0]) == members(&it[1][0]);
        match parts
            .windows(2)
            .position(have_same_readers)
            .or_else(|| parts.windows(2).position(fit))
        {
            Some(at) => {
                let next = parts.remove(at + 1);
                parts[at].extend(next);
            }
            None => _ = parts.remove(0),
        }
    }
    parts.iter().filter_map(|it| of(it.iter().map_while(|&it| read(records, group, it)))).collect()
}

fn follows((.., a): &Place, (.., b): &Place) -> bool {
    a.run == b.run && a.count + 1 == b.count
}

fn read(records: &Records, group: GroupId, place: Place) -> Option<Sealed> {
    let key = keyring::load_key(records, group, place.0);
    archive::first_to_come(records, group, place, key.as_ref())
}
