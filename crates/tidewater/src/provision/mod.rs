//! Makes kits: a data folder for each person on a roster, ready to copy to a device. It prints nothing.
//!
//! [`plan`] says what of a [roster](crate::roster) is new, and [`folders`] makes it. A later kit extends the
//! [`register`] of the earlier ones, and leaves [`lists`] of what only a running node can do, for [`admit`] and the desk.
//!
//! Only here is a roster's group given its ID, and everything else goes by that. A group with a newcomer is
//! founded in that one's folder. Any other is [planned](PlannedGroup), and its founder's node signs it.

pub mod admit;
pub mod charter;
mod folders;
pub mod lists;
pub mod plan;
pub mod register;

use std::{
    collections::BTreeMap,
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::Result;
pub use folders::Keyless;
use lists::PhoneSeat;
use plan::Plan;
use register::{Founded, Register};
use serde::Serialize;
use tidewater_core::{PersonId, PlannedGroup, organisation::notice::Signatory};

use crate::{draft::Draft, random::random_bytes, tables::write_csv};

/// Where a kit goes, and what it is made with.
pub struct Order<'a> {
    /// A folder that is empty, or not there.
    pub into: &'a Path,
    /// The organisation's folder, which keeps the register, and its key.
    pub charter: Option<(&'a Path, &'a Signatory)>,
    /// An offline map for each folder.
    pub map: Option<&'a Path>,
    /// Whether the folders' keys are returned, and not written.
    pub is_keyless: bool,
    /// Addresses for the card of the first folder, if that is for this machine. Its node is not tied to them.
    pub first_at: &'a [SocketAddr],
}

/// What a kit has.
#[derive(Default)]
pub struct Made {
    pub people: Vec<MadePerson>,
    /// The groups that are founded in its folders.
    pub groups: Vec<Founded>,
    /// The folders that still lack their keys.
    pub keyless: Vec<Keyless>,
}

#[derive(Serialize)]
pub struct MadePerson {
    name: String,
    id: PersonId,
    folder: PathBuf,
    card: String,
}

/// Makes a whole kit, or none. `earlier` is the register by which the plan was made.
pub fn make(plan: &Plan, earlier: &Register, order: &Order) -> Result<Made> {
    let draft = Draft::begin(order.into)?;
    let made = fill(&draft, plan, earlier, order);
    order.charter.map_or(Ok(()), |(folder, _)| Register::settle(folder))?;
    made.inspect_err(|_| _ = fs::remove_dir_all(draft.path()))
}

/// No key is on the disk before the register has it, and the register has none for good until the kit is whole.
fn fill(draft: &Draft, plan: &Plan, earlier: &Register, order: &Order) -> Result<Made> {
    let (mut register, kit) = (earlier.clone(), draft.path());
    let (charter, signatory) = order.charter.unzip();
    plan.group_ids.iter().for_each(|it| register.set_id(&it.name, it.id));
    let nonces = plan_groups(plan, &mut register)?;
    let unfounded = register.groups.len();
    let folders = folders::make(plan, (kit, order.first_at), &mut register, signatory)?;
    let people = register.people[earlier.people.len()..].iter().zip(&folders).map(|(entry, it)| {
        let folder = order.into.join(&it.name);
        MadePerson { name: entry.name.clone(), id: entry.id, folder, card: entry.card.clone() }
    });
    let (people, groups) = (Vec::from_iter(people), register.groups[unfounded..].to_vec());
    write_csv(&kit.join("people.csv"), &people)?;
    write_list(&kit.join(lists::JOINS), lists::joins(plan, &register, &nonces))?;
    write_list(&kit.join(lists::PHONES), PhoneSeat::of(&plan.phones, |it| register.id_of(it)))?;
    if let Some(map) = order.map {
        let paths = Vec::from_iter(folders.iter().map(|it| kit.join(&it.name)));
        crate::tiles::install_in_all(map, &Vec::from_iter(paths.iter().map(PathBuf::as_path)))?;
    }
    let hold = |is_whole| charter.iter().try_for_each(|it| earlier.hold_for(it, kit, is_whole));
    charter.iter().try_for_each(|it| earlier.save_before_kit(it))?;
    hold(false)?;
    register.save(charter.unwrap_or(kit))?;
    let (keyless, keyed) = if order.is_keyless { (folders, vec![]) } else { (vec![], folders) };
    folders::give_keys(&keyed, kit)?;
    hold(true)?;
    draft.finish()?;
    Ok(Made { people, groups, keyless })
}

/// Enters the new groups that have no newcomer, and returns the nonce of each.
fn plan_groups<'a>(plan: &'a Plan, register: &mut Register) -> Result<BTreeMap<&'a str, String>> {
    let mut nonces = BTreeMap::new();
    for (name, seats) in plan.planned() {
        // With a letter first, no spreadsheet takes it for a number.
        let nonce = format!("n{}", data_encoding::HEXLOWER.encode(&*random_bytes::<16>()));
        let founder = &register.people[seats.to_add[0]];
        let id = Some(PlannedGroup::new(name, &founder.card, &nonce)?.id());
        let (founder, members) = (founder.name.clone(), seats.to_add.len());
        register.groups.push(Founded { name: name.clone(), id, founder, members });
        nonces.insert(name.as_str(), nonce);
    }
    Ok(nonces)
}

fn write_list<T: Serialize>(path: &Path, rows: Vec<T>) -> Result<()> {
    if rows.is_empty() { Ok(()) } else { write_csv(path, rows) }
}
