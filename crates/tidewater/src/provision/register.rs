//! What earlier kits have made: the people in `register.csv`, and the groups in `groups.csv`.
//!
//! An organisation's folder has both, and a list of the devices that its key has revoked.
//! Without an organisation each kit has them, for itself and all
//! the kits before it. Neither holds a secret key.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tidewater_core::{
    GroupId, PersonId,
    identity::Card,
    organisation::notice::{Enrolment, Signatory, kit_colleagues},
};

use crate::{
    draft,
    folder::{create_dir_for_owner, read_if_there, write_private},
    roster::key,
    tables::{any_case, read_csv, write_csv},
};

const PEOPLE: &str = "register.csv";
const GROUPS: &str = "groups.csv";
/// The two files that it is saved in.
pub const FILES: [&str; 2] = [PEOPLE, GROUPS];
const REVOKED: &str = "revoked";
const ABANDONED: &str = "abandoned.csv";
const BEFORE: &str = "before-last-kit";
const UNDO: &str = "unfinished.json";
/// The cards that fit in one request to a node.
const MOST_AS_TEXT: usize = 1000;

/// Someone who has been given a kit, or a certificate.
#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    pub name: String,
    pub role: String,
    #[serde(deserialize_with = "any_case")]
    pub is_officer: bool,
    /// The groups that rosters have put them in, parted by semicolons.
    pub groups: String,
    pub id: PersonId,
    pub card: String,
}

/// A roster's group. Version 0.1.0 kept no list of these, so only entries name its groups.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Founded {
    pub name: String,
    /// None where an earlier release has left the founding to a desk or to `group admit`.
    pub id: Option<GroupId>,
    pub founder: String,
    pub members: usize,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Register {
    pub people: Vec<Entry>,
    pub groups: Vec<Founded>,
    /// The devices that the organisation's key has revoked, with its notices. Release 0.2.0 kept no notice.
    #[serde(skip)]
    pub revoked: BTreeMap<PersonId, Vec<String>>,
}

/// What to go back to for as long as a kit's draft has not been put in place.
#[derive(Serialize, Deserialize)]
struct Undo {
    draft: PathBuf,
    register: Register,
    /// Whether the draft was ready to be put in place. One that is gone before that has been deleted or moved.
    is_whole: bool,
}

impl Undo {
    fn due_in(folder: &Path) -> Result<Option<Undo>> {
        let undo = serde_json::from_str::<Undo>(&read_if_there(&folder.join(UNDO))?);
        Ok(undo.ok().filter(|it| it.draft.exists() || !it.is_whole))
    }
}

impl Entry {
    pub fn groups(&self) -> impl Iterator<Item = &str> + Clone {
        self.groups.split(';').filter(|it| !it.is_empty())
    }
}

impl Register {
    pub fn is_in(folder: &Path) -> bool {
        folder.join(PEOPLE).exists()
    }

    /// Leaves out a kit that was never finished.
    pub fn read(folder: &Path) -> Result<Register> {
        let (groups, mut revoked) = (folder.join(GROUPS), BTreeMap::<_, Vec<_>>::new());
        for line in read_if_there(&folder.join(REVOKED))?.lines() {
            let mut words = line.split_whitespace();
            let Some(id) = words.next() else { continue };
            let id = id.parse().ok().with_context(|| {
                format!("{} is damaged; put back a copy", folder.join(REVOKED).display())
            })?;
            revoked.entry(id).or_default().extend(words.map(str::to_owned));
        }
        if let Some(Undo { register, .. }) = Undo::due_in(folder)? {
            return Ok(Register { revoked, ..register });
        }
        Ok(Register {
            people: read_csv(&folder.join(PEOPLE))?,
            groups: if groups.exists() { read_csv(&groups)? } else { Vec::new() },
            revoked,
        })
    }

    /// Those whose devices are not revoked, each with their place. Nobody else gets a seat, or is anyone's colleague.
    pub fn in_use(&self) -> impl Iterator<Item = (usize, &Entry)> {
        self.people.iter().enumerate().filter(|it| !self.revoked.contains_key(&it.1.id))
    }

    /// The devices that an earlier release has revoked. Its user may never have given the notice out.
    pub fn revoked_without_notice(&self) -> impl Iterator<Item = PersonId> {
        self.revoked.iter().filter(|it| it.1.is_empty()).map(|it| *it.0)
    }

    /// Someone's revoked devices, if a roster has put any of them in this group. Only a member knows what came of that.
    pub fn lost_in(&self, group: &str, name: &str) -> Vec<PersonId> {
        let lost = self.people.iter().filter(|it| self.revoked.contains_key(&it.id));
        let lost = Vec::from_iter(lost.filter(|it| key(&it.name) == key(name)));
        let was_listed = lost.iter().flat_map(|it| it.groups()).any(|it| key(it) == key(group));
        lost.iter().map(|it| it.id).filter(|_| was_listed).collect()
    }

    /// The ID of the group that rosters call so.
    pub fn id_of(&self, group: &str) -> Option<GroupId> {
        self.groups.iter().rfind(|it| key(&it.name) == key(group))?.id
    }

    /// Notes a group's ID, in place of any that it had.
    pub fn set_id(&mut self, group: &str, id: GroupId) {
        match self.groups.iter_mut().rfind(|it| key(&it.name) == key(group)) {
            Some(known) => known.id = Some(id),
            None => {
                self.groups.push(Founded { name: group.into(), id: Some(id), ..Founded::default() })
            }
        }
    }

    /// The people go last: a group counts as made only once an entry names it.
    pub fn save(&self, folder: &Path) -> Result<()> {
        write_csv(&folder.join(GROUPS), &self.groups)?;
        write_csv(&folder.join(PEOPLE), &self.people)
    }

    /// Keeps a copy to go back to, should the next kit be lost before it is handed out.
    pub fn save_before_kit(&self, folder: &Path) -> Result<()> {
        create_dir_for_owner(&folder.join(BEFORE))?;
        self.save(&folder.join(BEFORE))
    }

    pub fn save_revocation(folder: &Path, lost: PersonId, notice: &str) -> Result<()> {
        let path = folder.join(REVOKED);
        write_private(
            &path,
            format!("{}\n{lost} {notice}\n", read_if_there(&path)?.trim_end())
                .trim_start()
                .as_bytes(),
        )
    }

    /// Has whatever is saved next count only once this draft has been put in place.
    pub fn hold_for(&self, folder: &Path, draft: &Path, is_whole: bool) -> Result<()> {
        let undo = Undo { draft: draft.to_owned(), register: self.clone(), is_whole };
        write_private(&folder.join(UNDO), &serde_json::to_vec(&undo)?)
    }

    /// Keeps the entries that were saved after these, for keys that are out of reach and so can't be erased.
    fn list_abandoned(&self, folder: &Path) -> Result<()> {
        let path = folder.join(ABANDONED);
        let mut all: Vec<Entry> = if path.exists() { read_csv(&path)? } else { Vec::new() };
        all.extend(read_csv::<Entry>(&folder.join(PEOPLE))?.into_iter().skip(self.people.len()));
        write_csv(&path, &all)?;
        eprintln!(
            "A kit that was never finished is gone, so its people count as new. If it was moved and \
             not deleted, delete it, or revoke the IDs in {} with --unknown.",
            path.display()
        );
        Ok(())
    }

    /// Ends a [hold](Register::hold_for). The keys in a draft that is still there are erased before the register forgets them.
    pub fn settle(folder: &Path) -> Result<()> {
        match Undo::due_in(folder)? {
            Some(Undo { draft, register, .. }) if draft.exists() => {
                draft::empty(&draft)?;
                register.save(folder)?;
                fs::remove_dir(draft)?;
            }
            Some(Undo { register, .. }) => {
                register.list_abandoned(folder)?;
                register.save(folder)?;
            }
            None => {}
        }
        let undo = folder.join(UNDO);
        if undo.exists() {
            fs::remove_file(undo)?;
        }
        Ok(())
    }
}

/// The enrolment of the person whose card has this place. An officer may have to revoke
/// anyone, so theirs names everyone, unless that is too many for text and it is not for a kit.
pub fn enrolment(
    signatory: &Signatory,
    Entry { name, role, is_officer, id, .. }: &Entry,
    place: usize,
    cards: &[Card],
    is_for_a_kit: bool,
) -> Result<String> {
    debug_assert_eq!(cards[place].profile.person, *id);
    let colleagues = match *is_officer && (is_for_a_kit || cards.len() <= MOST_AS_TEXT) {
        true => cards.iter().filter(|card| card.profile.person != *id).cloned().collect(),
        false => kit_colleagues(place, cards.len()).map(|it| cards[it].clone()).collect(),
    };
    let certificate = signatory.certify(*id, (name, role), *is_officer)?;
    Ok(Enrolment { certificate, colleagues }.to_text())
}

/// The card of each device in the register that is not revoked.
pub fn cards(register: &Register) -> Result<Vec<Card>> {
    let read = |(_, entry): (_, &Entry)| {
        Card::from_text(&entry.card).with_context(|| format!("{}, in register.csv", entry.name))
    };
    register.in_use().map(read).collect()
}
