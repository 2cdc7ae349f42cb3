//! Tells apart names that look alike.
//!
//! Anyone can pick any name, so "Base", "Base " and "Ваse" may be three people. Each of them then
//! gets a *tag* of four characters. It is salted with a secret of this node's, so nobody can grind
//! a key whose tag looks like another's. That also makes it differ from one device to the next.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
pub use tidewater_core::api::{DIRECT, breaks_layout, is_direct};
use tidewater_core::{GroupId, Identity, PersonId, api::Group};
use unicode_normalization::UnicodeNormalization;
use unicode_security::skeleton;
use utoipa::ToSchema;

const TAG_LENGTH: usize = 4;
/// No two of these are easily taken for each other.
const TAG_CHARACTERS: &[u8] = b"34679ACEFHJKMNPRTWXY";
/// Unicode calls these letters, but they are drawn as nothing.
const FILLERS: [char; 4] = ['\u{115f}', '\u{1160}', '\u{3164}', '\u{ffa0}'];

/// The tags of all whose names look like another's. Show each as `name #tag`.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Lookalikes {
    /// By ID.
    pub people: BTreeMap<PersonId, String>,
    /// By ID.
    pub groups: BTreeMap<GroupId, String>,
}

impl Lookalikes {
    /// What to call someone who is or was in a group.
    pub(crate) fn sender(&self, group: &Group, id: PersonId) -> String {
        let known = group.members.iter().chain(&group.former).find(|it| it.id == id);
        known.map_or_else(|| format!("{:.8}", id.to_string()), |it| self.person(id, &it.name))
    }

    /// Compares the names in all of a node's groups, and those of the people `nearby`.
    pub fn among<'a>(
        me: &Identity,
        groups: &'a [Group],
        nearby: impl IntoIterator<Item = (PersonId, &'a str)>,
    ) -> Lookalikes {
        let salt = me.derive_key("name tags");
        let nearby = nearby.into_iter().map(|(id, name)| (id, name, Default::default()));
        let people = members_of(me, groups).chain(nearby);
        let named = groups.iter().filter(|group| !is_direct(group, None));
        let named = named.map(|group| (group.id, group.name.as_str(), !group.is_request));
        Lookalikes {
            people: alike(people).map(|id| (id, tag(&*salt, &id.0))).collect(),
            groups: alike(named).map(|id| (id, tag(&*salt, &id.0))).collect(),
        }
    }

    /// Someone's name on one line, with their tag if they have one.
    pub fn person(&self, id: PersonId, name: &str) -> String {
        one_line(name) + &self.people.get(&id).map_or(String::new(), |tag| format!(" #{tag}"))
    }

    /// Keeps each name to one line and puts its tag after it, for showing a group as it is.
    pub fn label(&self, mut group: Group) -> Group {
        let append = |name: &mut String, tag: Option<&String>| {
            *name = one_line(name);
            name.extend(tag.map(|tag| format!(" #{tag}")));
        };
        append(&mut group.name, self.groups.get(&group.id));
        for person in group.members.iter_mut().chain(&mut group.former) {
            append(&mut person.name, self.people.get(&person.id));
        }
        let others = group.other_side.iter_mut().flat_map(|it| &mut it.names);
        for (person, name) in others.chain(&mut group.unheard_names) {
            append(name, self.people.get(person));
        }
        group.replacements.iter_mut().for_each(|it| it.officer = one_line(&it.officer));
        group
    }

    /// The same for a terminal, where each name stands in a line of ours.
    pub fn label_in_line(&self, group: Group) -> Group {
        let mut group = self.label(group);
        let people = group.members.iter_mut().chain(&mut group.former).map(|it| &mut it.name);
        let officers = group.replacements.iter_mut().map(|it| &mut it.officer);
        let others = group.other_side.iter_mut().flat_map(|it| it.names.values_mut());
        people
            .chain(officers)
            .chain(others)
            .chain(group.unheard_names.values_mut())
            .chain([&mut group.name])
            .for_each(|name| *name = isolated(name));
        group
    }
}

/// A name that can't begin a line of its own.
pub fn one_line(name: &str) -> String {
    name.replace(breaks_layout, " ")
}

/// A name that can't turn the line around it backwards. Only one that could is fenced, since not
/// every terminal hides the marks.
pub fn isolated(name: &str) -> String {
    let is_right_to_left = |c| {
        matches!(c, '\u{590}'..='\u{8ff}' | '\u{200f}' | '\u{fb1d}'..='\u{fdff}')
            || matches!(c, '\u{fe70}'..='\u{fefc}' | '\u{10800}'..='\u{10fff}')
            || matches!(c, '\u{1e800}'..='\u{1efff}')
    };
    let name = unfenced(name);
    if name.contains(is_right_to_left) { format!("\u{2068}{name}\u{2069}") } else { name }
}

/// Without the marks that set the direction of what follows them.
pub fn unfenced(name: &str) -> String {
    name.replace(|c| matches!(c, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}'), "")
}

/// Everyone's names in a node's groups, for comparing a few more with them again and again.
pub(crate) struct KnownNames {
    by_likeness: ByLikeness<PersonId, PersonClaim>,
    tagged: BTreeSet<PersonId>,
}

impl KnownNames {
    pub fn of(me: &Identity, groups: &[Group]) -> KnownNames {
        let by_likeness = by_likeness(members_of(me, groups));
        KnownNames { tagged: by_likeness.values().flat_map(to_tag).collect(), by_likeness }
    }

    /// The tags that [`Lookalikes::among`] would give the owners of these further names.
    pub fn tags<'a>(
        &self,
        me: &Identity,
        further: impl Iterator<Item = (PersonId, &'a str)> + Clone,
    ) -> Lookalikes {
        let owners = BTreeSet::from_iter(further.clone().map(|it| it.0));
        let mut tagged = Vec::from_iter(owners.intersection(&self.tagged).copied());
        for (likeness, mut ids) in by_likeness(further.map(|it| (it.0, it.1, Default::default()))) {
            ids.extend(self.by_likeness.get(&likeness).into_iter().flatten());
            tagged.extend(to_tag(&ids).filter(|it| owners.contains(it)));
        }
        let salt = me.derive_key("name tags");
        let people = tagged.into_iter().map(|id| (id, tag(&*salt, &id.0))).collect();
        Lookalikes { people, ..Lookalikes::default() }
    }
}

/// Whether someone is verified, and whether the user knows them.
type PersonClaim = (bool, bool);
/// The owners of names that look alike, each with their best claim to it.
type ByLikeness<Id, Claim> = HashMap<String, BTreeMap<Id, Claim>>;

fn members_of<'a>(
    me: &Identity,
    groups: &'a [Group],
) -> impl Iterator<Item = (PersonId, &'a str, PersonClaim)> + use<'a> {
    let me = me.id();
    groups.iter().flat_map(move |group| {
        group.members.iter().chain(&group.former).map(move |it| {
            let is_known = !it.is_lost && (!group.is_request || it.id == me);
            (it.id, it.name.as_str(), (it.verified.is_some(), is_known))
        })
    })
}

/// Those whose name looks like another's, but for one who has the best claim to it. So a stranger
/// can't get anyone marked whom the user knows, nor an impostor or a lost device anyone verified.
fn alike<'a, Id: Copy + Ord, Claim: Copy + Ord + Default>(
    named: impl Iterator<Item = (Id, &'a str, Claim)>,
) -> impl Iterator<Item = Id> {
    by_likeness(named).into_values().flat_map(|ids| Vec::from_iter(to_tag(&ids)))
}

fn by_likeness<'a, Id: Copy + Ord, Claim: Copy + Ord + Default>(
    named: impl Iterator<Item = (Id, &'a str, Claim)>,
) -> ByLikeness<Id, Claim> {
    let mut all = ByLikeness::<Id, Claim>::new();
    for (id, name, claim) in BTreeSet::from_iter(named) {
        let best = all.entry(likeness(name)).or_default().entry(id).or_default();
        *best = claim.max(*best);
    }
    all
}

/// All the owners of one likeness, but for one who has the best claim alone.
fn to_tag<Id: Copy, Claim: Copy + Ord>(ids: &BTreeMap<Id, Claim>) -> impl Iterator<Item = Id> {
    let best = ids.values().max();
    let is_shared = ids.values().filter(|&claim| Some(claim) == best).count() > 1;
    ids.iter().filter(move |&(_, claim)| Some(claim) < best || is_shared).map(|(&id, _)| id)
}

/// The same for names that a tired reader could take for each other: the skeleton of Unicode's
/// UTS #39, without capitals, accents, spaces, punctuation or anything that passes for a tag.
pub fn likeness(name: &str) -> String {
    // A skeleton keeps case, and is not the same for a capital as for its small letter.
    let fold = |text: String| skeleton(&text).flat_map(char::to_lowercase).collect::<String>();
    let folded = fold(fold(name.nfkc().collect())).replace('i', "l");
    let letters = |text: &str| -> String {
        text.chars().filter(|c| c.is_alphanumeric() && !FILLERS.contains(c)).collect()
    };
    // The skeleton of "m" is "rn".
    let is_tag = |text| letters(text).replace("rn", "m").chars().count() == TAG_LENGTH;
    let mut parts: Vec<&str> = folded.split('#').collect();
    while parts.len() > 1 && parts.last().is_some_and(|last| is_tag(last)) {
        parts.pop();
    }
    letters(&parts.concat())
}

fn tag(salt: &[u8], id: &[u8]) -> String {
    let digest = Sha256::new().chain_update(salt).chain_update(id).finalize();
    let character = |&byte| char::from(TAG_CHARACTERS[usize::from(byte) % TAG_CHARACTERS.len()]);
    digest[..TAG_LENGTH].iter().map(character).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spaces_case_accents_other_scripts_and_false_tags_do_not_make_a_name_another() {
        let fakes = ["Base ", "BASE", "Ваѕе", "Βase", "Ｂａｓｅ", "Ba\u{200b}se\u{3164}", "Báse."];
        for fake in fakes.into_iter().chain(["𝐁𝐚𝐬𝐞", "Base #7KMW", "Base #7KMW #AAAA"])
        {
            assert_eq!(likeness(fake), likeness("Base"), "{fake:?}");
        }
        for fake in ["MEDIC 10", "Medlc 1O", "rnedic I0", "Medic10"] {
            assert_eq!(likeness(fake), likeness("Medic 10"), "{fake:?}");
        }
    }

    #[test]
    fn names_that_differ_are_left_alone() {
        let names = ["Boat 1", "Boat 2", "Boat 11", "Boat #3", "Boat", "避難所", "病院", "فريق"];
        assert_eq!(BTreeSet::from(names.map(likeness)).len(), names.len());
    }

    #[test]
    fn a_stranger_is_marked_and_the_one_whom_it_imitates_only_once_both_are_known() {
        let marked = |is_known| {
            let named = [(1, "Base", true), (1, "Base", false), (2, "Base ", is_known)];
            Vec::from_iter(alike(named.into_iter().chain([(3, "Radio", true)])))
        };
        assert_eq!((marked(false), marked(true)), (vec![2], vec![1, 2]));
    }

    #[test]
    fn a_tag_cannot_be_worked_out_without_the_salt() {
        assert_ne!(tag(&[1; 32], &[7; 32]), tag(&[2; 32], &[7; 32]));
    }
}
