//! The copies that releases 0.2.0 to 0.4.0 left with their backup holders. That form is shorter, so it is still
//! written where it says everything.

use std::collections::BTreeMap;

use super::{Contents, Rest};
use crate::{
    codec::{self, Bytes},
    group::recovery::replay::Tail,
    identity::Identity,
    ids::{GroupId, PersonId},
    messages::bygones,
    settings_backup::{
        Block, Heard, Notes, ReadMarks, SettingsBackup,
        word::{GivenUp, Word},
    },
};

type Blocks = BTreeMap<PersonId, Block>;
/// The generations of the last seats that were accepted and deleted, the read marks, and a stamp.
type OldNotes = (Option<u32>, Option<u32>, ReadMarks, u64);
/// The seats that release 0.3.0 named in place of tails, the tails, and how far deleted groups had been shown.
type Past = (Vec<(GroupId, PersonId, u32)>, Vec<(GroupId, Tail)>, Vec<bygones::Count>);
/// A copy may end after any part, and the rest is then empty.
type Old = (PersonId, (Blocks, BTreeMap<GroupId, OldNotes>, Blocks), Heard, Rest, Past);

/// A copy in that form, but for its backup holder.
pub struct Short<'a> {
    own: (&'a Blocks, BTreeMap<GroupId, OldNotes>, &'a Blocks),
    heard: &'a Heard,
    rest: &'a Rest,
    past: Past,
}

impl<'a> Short<'a> {
    /// It has no room for a seat that is only given, deleted or declined, nor for a leave that no member has. And a block in it
    /// would not be known to come with all words.
    pub fn of(
        me: PersonId,
        own: &'a SettingsBackup,
        (heard, rest, past): (&'a Heard, &'a Rest, &super::Past),
    ) -> Option<Short<'a>> {
        let is_plain = |it: &Word| {
            !it.is_only_given()
                && it.declined.is_none()
                && it.given_up.is_none_or(|it| !it.is_deleted && !it.is_over)
        };
        let has_leave = past.0.iter().flat_map(|it| &it.1.ended).any(|it| it.0 == me);
        (own.blocks.is_empty() && !has_leave && own.words.values().all(is_plain)).then_some(())?;
        let mut groups = BTreeMap::from_iter(
            own.words.iter().map(|(&id, it)| (id, (it.accepted, None, ReadMarks::new(), it.stamp))),
        );
        for (&id, notes) in &own.groups {
            let entry = groups.entry(id).or_default();
            (entry.2, entry.3) = (notes.read.clone(), notes.stamp);
        }
        let past = (Vec::new(), past.0.clone(), past.1.clone());
        Some(Short { own: (&own.blocks, groups, &own.reports), heard, rest, past })
    }

    /// About what it takes.
    pub fn bytes(&self) -> usize {
        codec::encode(&(&self.own, self.rest, &self.past)).len() - 4
    }

    /// It ends before the parts that are empty.
    pub fn seal(&self, identity: &Identity, holder: PersonId) -> Bytes {
        let (start, has_past) =
            ((holder, &self.own, self.heard), !self.past.1.is_empty() || !self.past.2.is_empty());
        Bytes::from(if has_past {
            identity.seal_for_self("keepsake", &(start, self.rest, &self.past))
        } else if *self.rest != Rest::default() {
            identity.seal_for_self("keepsake", &(start, self.rest))
        } else {
            identity.seal_for_self("keepsake", &start)
        })
    }
}

/// An empty list is one zero, so zeros stand for the parts that a copy lacks.
pub fn open(identity: &Identity, copy: &Bytes) -> Option<Contents> {
    let bytes = [identity.open_own_bytes("keepsake", copy)?, vec![0; 8]].concat();
    let (holder, (blocks, groups, reports), heard, rest, (ended, mut tails, shown)): Old =
        codec::decode_start(&bytes)?.0;
    let unsigned =
        |(id, person, seat)| (id, Tail { ended: vec![(person, seat)], updates: Vec::new() });
    tails.extend(ended.into_iter().map(unsigned));
    let words = groups.iter().map(|(&id, it)| (id, word(it))).collect();
    let groups = groups.into_iter().map(|(id, (.., read, stamp))| (id, Notes { read, stamp }));
    // They had no word on a colleague's group in which the user had only read.
    let own =
        SettingsBackup { blocks, groups: groups.collect(), reports, words, lacks_words: true };
    Some((holder, own, heard, rest, (tails, shown)))
}

fn word(&(accepted, deleted, _, stamp): &OldNotes) -> Word {
    let accepted = accepted.filter(|&it| Some(it) > deleted);
    let is_over = accepted.is_some();
    let given_up = |generation| GivenUp {
        stamp: 0,
        generation,
        join: None,
        highest: generation,
        is_deleted: true,
        is_over,
    };
    Word { accepted, given_up: deleted.map(given_up), stamp, ..Word::default() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_copies_of_earlier_releases_open_whole() {
        let (identity, none) = (Identity::from_secret(&[1; 32]), Vec::<()>::new());
        let (backup_holder, person, group) =
            (PersonId([2; 32]), PersonId([3; 32]), GroupId([4; 20]));
        let opened = |copy: Vec<u8>| open(&identity, &copy.into()).expect("it opens");
        let blocks = vec![(person, (7u64, true, Some("Lou")))];

        let (holder, own, ..) =
            opened(identity.seal_for_self("keepsake", &(backup_holder, &blocks, &none)));
        assert_eq!((holder, own.blocks[&person].stamp), (backup_holder, 7), "0.2.0");

        let start = (backup_holder, (&none, &none, &blocks), vec![[5u8; 6]]);
        let rest = ((&none, &none), vec![(person, ("Lou", "Medic"))]);
        let ended = vec![(group, person, 1u32)];
        let (_, own, heard, rest, (tails, _)) =
            opened(identity.seal_for_self("keepsake", &(start, rest, &ended)));
        assert_eq!((own.reports[&person].stamp, heard), (7, vec![[5; 6]]), "0.3.0");
        assert_eq!(
            (rest.2[0].0, tails[0].0, &tails[0].1.ended[..]),
            (person, group, &[(person, 1)][..])
        );

        let read = ReadMarks::from([([6; 6], (8, 9))]);
        for (accepted, deleted, is_deleted) in
            [(0u32, None, false), (0, Some(0u32), true), (1, Some(0), false)]
        {
            let groups = vec![(group, (Some(accepted), deleted, &read, 5u64))];
            let (_, own, ..) =
                opened(identity.seal_for_self("keepsake", &(backup_holder, &none, groups)));
            let word = own.words[&group];
            assert_eq!(
                (word.is_deleted(), word.accepted),
                (is_deleted, (!is_deleted).then_some(accepted))
            );
            assert_eq!((word.deleted_seat(), &own.groups[&group].read), (deleted, &read), "0.4.0");
        }
    }
}
