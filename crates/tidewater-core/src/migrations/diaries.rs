//! Up to format 11 a diary said what each update had done. Now it names the update.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    ids::{GroupId, PersonId, UpdateId},
    ledger::{
        settings::Setting,
        update::{Action, SignedUpdate, Update},
    },
    records::{Key, Records, Table},
};

/// A person, and whether their seat stood just before.
type Subject = (PersonId, bool);

/// Each begins with its author.
#[derive(Serialize, Deserialize)]
enum Deed {
    Invited(PersonId, Vec<Subject>),
    Removed(PersonId, Subject),
    Recorded(PersonId, Subject, PersonId, [u8; 8], u8),
    Fell(Vec<PersonId>),
    Renamed(PersonId, String),
    Reinstated(Subject, PersonId, PersonId),
    Retimed(PersonId, Option<u32>),
    Appointed(PersonId),
}

#[derive(Serialize)]
enum Note {
    Took(u32, UpdateId),
    Stays(PersonId),
    Declined(PersonId, u32),
}

/// What a deed and its update have in common: the author, the kind, and whom it concerns.
type Likeness = (PersonId, &'static str, Vec<PersonId>);

pub fn name_updates(records: &mut Records) {
    let Some((_, owner)) = records.get::<(u32, PersonId)>(&Key::own(Table::Stamp)) else { return };
    for group in records.groups_in(Table::Diary) {
        rewrite(records, group, owner);
    }
}

/// Of deeds that are alike, the last is taken for the deepest such update, and so on back.
fn rewrite(records: &mut Records, group: GroupId, owner: PersonId) {
    let entries = Key::of(Table::Diary, group).and("entry");
    let old: Vec<((u64, u64), u64, Deed)> = records.scan(&entries, usize::MAX);
    let most = if old.is_empty() { 0 } else { usize::MAX };
    let (mut updates, mut generations) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    for (depth, update) in records.scan::<(u32, SignedUpdate)>(&Key::of(Table::Update, group), most)
    {
        updates.entry(likeness(&update)).or_default().push(Note::Took(depth, update.id()));
        let given = update.invites().iter().map(|it| (it.profile.person, it.generation));
        generations.extend(given.chain(update.ends()));
    }
    let mut named_later = BTreeSet::new();
    for (when, steady_since, deed) in old.into_iter().rev() {
        let note = match deed {
            Deed::Invited(by, ref guests) if by == PersonId::default() => {
                guests.first().map(|it| Note::Stays(it.0))
            }
            Deed::Removed(by, (whom, false)) if by == owner && !named_later.contains(&whom) => {
                Some(Note::Declined(whom, generations.get(&whom).copied().unwrap_or(0)))
            }
            deed => deed.likeness().and_then(|it| {
                named_later.extend(it.2.iter().copied().filter(|_| it.1 == "join"));
                updates.get_mut(&it)?.pop()
            }),
        };
        let key = entries.clone().and(when.1.to_be_bytes());
        match note {
            Some(note) => records.put(&key, &(when, steady_since, note)),
            None => records.delete(&key),
        }
    }
}

impl Deed {
    fn likeness(self) -> Option<Likeness> {
        Some(match self {
            Deed::Invited(by, guests) => (by, "join", guests.iter().map(|it| it.0).collect()),
            Deed::Reinstated((by, _), ..) => (by, "join", vec![by]),
            Deed::Removed(by, whom) | Deed::Recorded(by, whom, ..) => (by, "removal", vec![whom.0]),
            Deed::Renamed(by, _) => (by, "name", Vec::new()),
            Deed::Retimed(by, _) => (by, "time", Vec::new()),
            Deed::Appointed(by) => (by, "admins", Vec::new()),
            Deed::Fell(_) => return None,
        })
    }
}

fn likeness(update: &Update) -> Likeness {
    let kind = match update.action {
        Action::Join(_) | Action::Tap(_) | Action::Replace { .. } | Action::Reinstate(_) => "join",
        Action::Remove { .. } => "removal",
        Action::Rename(_) => "name",
        Action::Set(Setting::Keep(_)) => "time",
        Action::Set(Setting::Admins(_)) => "admins",
        _ => "other",
    };
    (update.author, kind, update.concerns().collect())
}
