//! `tidewater group admit`: a member's node adds the people whom a later kit could not.
//!
//! It may be run again, and on any number of nodes. Each does what it can, and says what is left.

use std::{
    collections::{BTreeMap, HashMap},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use serde::Serialize;
use sha2::{Digest, Sha256};
use tidewater_core::{
    GroupId, PersonId,
    api::{Colleague, Group},
    identity::Card,
};

use super::plan::Plan;
use crate::{
    api::{
        groups::{Created, Listed, LostDevices, Newcomers},
        node::{Me, Name},
        organisation::Membership,
    },
    cli::{
        output::{Output, lines},
        register::{Entry, Founded, Register},
    },
    client::Client,
    names::one_line,
    roster::{
        joins::{Clue, Join, Known, Listing, listed_as},
        key, some_of,
    },
    tables::{read_csv, write_csv},
};

const NOT_IN_IT: &str = "this node is not in it; run this on a member's too";

pub const FILE: &str = "joins.csv";
/// Beside that, the groups that it has had founded. Their founder may lose the disk that knows so.
const FOUNDED: &str = "founded.csv";

/// What became of one group's joins.
#[derive(Default, Serialize)]
struct Admitted {
    group: String,
    invited: Vec<String>,
    /// They have a seat, or an invitation, already.
    members: Vec<String>,
    /// They have left or been removed, or their device is lost. A file can't tell whether that still holds.
    passed_over: Vec<String>,
    /// They replace a lost device, which has had a seat, or may have one of which this node has yet to hear.
    replacements: Vec<String>,
    /// Why this node could not do it.
    left: Option<String>,
}

/// Writes the file into a kit, if there is anyone to add. The register gains the groups that it has members found.
pub(super) fn leave_file(plan: &Plan, register: &mut Register, kit: &Path) -> Result<()> {
    let mut lost = HashMap::new();
    for (group, seats) in &plan.groups {
        for &place in &seats.to_add {
            let ids = register.lost_in(group, &register.people[place].name);
            lost.insert(
                (group, place),
                Vec::from_iter(ids.iter().map(PersonId::to_string)).join(";"),
            );
        }
    }
    let Register { people, groups, .. } = register;
    let mut known = HashMap::<_, _>::from_iter(groups.iter().map(|it| key(&it.name)).zip(0..));
    let mut joins = Vec::new();
    for (group, seats) in plan.groups.iter().filter(|it| !it.1.to_add.is_empty()) {
        let is_new = !seats.is_earlier && seats.founding.is_empty();
        if is_new || !known.contains_key(&key(group)) {
            let (first, members) = (&people[seats.to_add[0]], seats.to_add.len());
            let added = Vec::from_iter(seats.to_add.iter().map(|&it| people[it].id));
            let named = Founded { name: group.clone(), ..Founded::default() };
            known.insert(key(group), groups.len());
            groups.push(match is_new {
                true => Founded {
                    founder: first.name.clone(),
                    members,
                    founder_id: Some(first.id),
                    ..named
                },
                // Those whom this kit and later ones add may not be in it yet, and so show nothing.
                false => Founded { listed: listed_before(people, group, &added), ..named },
            });
        }
        let Founded { id: group_id, founder_id, mut listed, .. } =
            groups[known[&key(group)]].clone();
        joins.extend(seats.to_add.iter().enumerate().map(|(at, &place)| Join {
            group: group.clone(),
            group_id,
            founds: at == 0 && is_new,
            name: people[place].name.clone(),
            card: people[place].card.clone(),
            founder_id,
            listed: std::mem::take(&mut listed),
            made: Timestamp::now().to_string(),
            lost: lost[&(group, place)].clone(),
            desks_kit: String::new(),
        }));
    }
    if joins.iter().any(|it| it.founds) {
        write_csv::<Founded>(&kit.join(FOUNDED), [])?;
    }
    if joins.is_empty() { Ok(()) } else { write_csv(&kit.join(FILE), joins) }
}

/// Those whom a register has in a group, but for these who are yet to be added.
fn listed_before(people: &[Entry], group: &str, added: &[PersonId]) -> Listing {
    let listed = people.iter().filter(|it| it.groups().any(|it| key(it) == key(group)));
    Vec::from_iter(
        listed.filter(|it| !added.contains(&it.id)).map(|it| listed_as(Some(it.id), &it.name)),
    )
    .join(";")
}

pub fn run(file: &Path, to_found: &[String], client: &Client, out: Output) -> Result<()> {
    let file = if file.is_dir() { &file.join(FILE) } else { file };
    let mut by_group = BTreeMap::<_, Vec<_>>::new();
    let read = read_csv::<Join>(file).context("this takes the joins.csv of a later kit")?;
    for join in read {
        let card = tidewater_core::read_card(&join.card);
        let id = card.with_context(|| format!("{}, in {}", join.name, file.display()))?.id;
        by_group.entry(join.group.clone()).or_default().push((id, join));
    }
    for name in to_found {
        ensure!(by_group.keys().any(|it| key(it) == key(name)), "the file has no group {name:?}");
    }
    let mut registered = Vec::new();
    // A file of 0.2.0 lists nobody, but its kit may have the register.
    if let Some(kit) = file.parent().filter(|it| Register::is_in(it)) {
        let Register { people, groups, .. } = Register::read(kit)?;
        registered.extend(people.iter().map(|it| it.id));
        let is_a_desks =
            |name: &str| groups.iter().any(|it| it.is_a_desks && key(&it.name) == key(name));
        for (group, joins) in
            by_group.iter_mut().filter(|it| it.1[0].1.listed.is_empty() && !is_a_desks(it.0))
        {
            let added = Vec::from_iter(joins.iter().map(|it| it.0));
            joins[0].1.listed = listed_before(&people, group, &added);
        }
    }
    let known = Known {
        me: client.get::<Me>("/v1/me")?.id,
        organisation: client.get::<Membership>("/v1/organisation")?.organisation.map(|it| it.id),
        groups: client.get("/v1/groups")?,
        origins: client.get("/v1/roster-groups")?,
    };
    let here =
        Here { client, known, registered, founded: file.with_file_name(FOUNDED), to_found, out };
    let admit = |(group, joins): (String, Vec<_>)| {
        let outcome = here.admit(&joins);
        let left = |error| Admitted { left: Some(format!("{error:#}")), ..Admitted::default() };
        Admitted { group, ..outcome.unwrap_or_else(left) }
    };
    let all = Vec::from_iter(by_group.into_iter().map(admit));
    let is_any_done = all.is_empty() || all.iter().any(|it| it.left.is_none());
    out.show(all, |all| lines(all, describe))?;
    ensure!(is_any_done, "this node can add to none of those groups");
    Ok(())
}

struct Here<'a> {
    client: &'a Client,
    known: Known,
    /// Those in the register beside the file, which a kit has outside an organisation.
    registered: Vec<PersonId>,
    founded: PathBuf,
    /// The groups of which the user says that nobody has founded them.
    to_found: &'a [String],
    out: Output,
}

impl Here<'_> {
    fn admit(&self, joins: &[(PersonId, Join)]) -> Result<Admitted> {
        let (group, mut done) = (self.group(joins)?, Admitted::default());
        let cards = joins.iter().map(|(_, join)| join.card.clone()).collect();
        let mut lost = BTreeMap::<_, Vec<_>>::new();
        for (id, join) in joins {
            for device in join.lost.split_terminator(';') {
                let device =
                    device.parse().ok().context("its column lost has something that is no ID")?;
                lost.entry(*id).or_default().push(device);
            }
        }
        let devices = |(person, devices)| LostDevices { person, devices };
        let listed = Listed { cards, lost: lost.clone().into_iter().map(devices).collect() };
        let Newcomers { invited } =
            self.client.post(&format!("/v1/groups/{}/newcomers", group.id), listed)?;
        for (id, Join { name, .. }) in joins {
            if invited.contains(id) {
                done.invited.push(name.clone());
            } else if group.members.iter().any(|it| it.id == *id) {
                done.members.push(name.clone());
            } else if lost.contains_key(id) {
                done.replacements.push(name.clone());
            } else {
                done.passed_over.push(name.clone());
            }
        }
        Ok(done)
    }

    fn group(&self, joins: &[(PersonId, Join)]) -> Result<Group> {
        let mut ids = joins.iter().filter_map(|it| it.1.group_id);
        let id = ids.next().map_or_else(|| self.without_id(joins), Ok)?;
        ensure!(
            ids.all(|it| it == id),
            "its rows have different IDs; give each group a name of its own there"
        );
        let groups: Vec<Group> = match self.known.groups.iter().find(|it| it.id == id) {
            Some(group) => return Ok(group.clone()),
            // It may just have been founded.
            None => self.client.get("/v1/groups")?,
        };
        groups.into_iter().find(|it| it.id == id).context(NOT_IN_IT)
    }

    /// Finds the group by this node's kit or by how it began, or founds it.
    fn without_id(&self, joins: &[(PersonId, Join)]) -> Result<GroupId> {
        let Join { group: name, founder_id, .. } = &joins[0].1;
        let first = joins.iter().find(|it| it.1.founds);
        let is_told = self.to_found.iter().any(|it| key(it) == key(name));
        let Some(founder) = founder_id.or(first.map(|it| it.0)) else {
            let listed = joins.iter().flat_map(|it| it.1.listed.split_terminator(';'));
            let listed = Vec::from_iter(listed.map(str::to_owned));
            let clue = if listed.is_empty() { Clue::Nothing } else { Clue::Lists(&listed) };
            let (me, may_be_new) = (self.known.me, listed.is_empty());
            let likely = self.known.meant(name, clue);
            // An earlier release's private group looks just like a roster's, and so does another team's.
            let is_ours = |it| self.are_colleagues(joins, it) || self.is_of_desks_kit(joins, it);
            let mut id = likely.filter(|&it| self.known.is_a_rosters(it) && is_ours(it));
            if id.is_none() && may_be_new {
                let noted = self.founded()?.into_iter().filter(|it| it.founder_id.is_some());
                id = noted.filter(|it| key(&it.name) == key(name)).find_map(|it| it.id);
            }
            return match id {
                Some(id) => Ok(id),
                None if likely.is_some()
                    || !may_be_new
                    || !self.is_unfounded(name, &[me], true) =>
                {
                    bail!(self.doubt(name))
                }
                None if is_told => self.found(name, me).inspect(|_| {
                    self.out.note(&format!(
                        "This node has founded {name}, and reads it until it leaves."
                    ));
                }),
                None => bail!(
                    "{NOT_IN_IT}. If it is a group of phones that no desk has founded yet, run this \
                     at the desk with --found {name:?}. The desk then reads that group"
                ),
            };
        };
        let founders = self.with_replacements(founder)?;
        let marked = self.known.meant(name, Clue::FoundedBy(&founders));
        if let Some(id) = marked {
            return Ok(id);
        }
        let is_founder = founders.contains(&self.known.me);
        let mut noted = if is_founder { self.founded()? } else { Vec::new() }.into_iter();
        let noted = noted.find(|it| it.founder_id == Some(founder) && key(&it.name) == key(name));
        match (noted.and_then(|it| it.id).or_else(|| self.with_all(joins)), first) {
            (Some(id), _) => Ok(id),
            (None, Some((_, first))) if !is_founder => bail!(
                "it is new; run this on the node of {}, who founds it. If that is gone, create the \
                 group, and write its ID in the file's column group_id",
                first.name
            ),
            (None, Some((_, first)))
                if self.is_unfounded(name, &founders, founder_id.is_some()) =>
            {
                if !is_told {
                    self.check_never_run(first, &founders)?;
                }
                self.found(name, founder)
            }
            _ => bail!(self.doubt(name)),
        }
    }

    /// Fails if a founder may have run the list before, and this node would not know.
    fn check_never_run(&self, first: &Join, founders: &[PersonId]) -> Result<()> {
        let name = &first.group;
        // A time that a spreadsheet has rewritten, or that is yet to come, shows nothing.
        let made = first.made.parse().ok().filter(|it| *it <= Timestamp::now());
        ensure!(
            made.is_some() || first.made.is_empty(),
            "the file's column made has no time in the past, so nothing shows whether this node \
             has been put back since, and had founded the group. Ask its people: if they have \
             it, bring this node in their reach; if not, give --found {name:?}"
        );
        ensure!(
            self.were_lost_before(founders, made)?,
            "the device that this one replaces may have founded it. Ask its people: if they \
             have it, one of them confirms this device; if not, give --found {name:?}"
        );
        let own_since = tidewater_store::own_since_unix_ns(self.client.folder().path())?;
        ensure!(
            made.is_none_or(|it| own_since <= it.as_nanosecond()),
            "this node's data has been made, moved or put back since the list was, and it may \
             have founded the group before. Ask its people: if they have it, bring this node \
             in their reach; if not, give --found {name:?}"
        );
        Ok(())
    }

    /// Whether all on a list are in this node's organisation, or in one register with it and with a group's
    /// founder. There, rosters have one group of each name.
    fn are_colleagues(&self, joins: &[(PersonId, Join)], group: GroupId) -> bool {
        let theirs = |it: &Join| Card::from_text(&it.card).ok()?.profile.organisation();
        let founding = self.known.origins.foundings.iter().find(|it| it.group == group);
        let ids = joins.iter().map(|it| it.0).chain([self.known.me]).map(Some);
        let mut ids = ids.chain([founding.map(|it| it.founder)]);
        self.known.organisation.is_some_and(|own| joins.iter().all(|it| theirs(&it.1) == Some(own)))
            || ids.all(|it| it.is_some_and(|it| self.registered.contains(&it)))
    }

    /// Whether this node's kit has this group, and one that is in the kit of the desk which has made the list. Only
    /// one roster's kits have a group in common.
    fn is_of_desks_kit(&self, joins: &[(PersonId, Join)], group: GroupId) -> bool {
        let is_in_kit = |id| self.known.origins.kit.iter().any(|it| it.id == Some(id));
        let is_shared = |it: &Join| it.desks_kit.split(';').flat_map(str::parse).any(is_in_kit);
        is_in_kit(group) && joins.iter().all(|it| is_shared(&it.1))
    }

    /// The group in which all of a new group's people have had a seat, so that it gains nobody.
    fn with_all(&self, joins: &[(PersonId, Join)]) -> Option<GroupId> {
        let names = Vec::from_iter(joins.iter().map(|it| listed_as(Some(it.0), &it.1.name)));
        let id = self.known.meant(&joins[0].1.group, Clue::Lists(&names))?;
        let Group { members, former, .. } = self.known.own().find(|it| it.id == id)?;
        let is_done =
            joins.iter().all(|join| members.iter().chain(former).any(|it| it.id == join.0));
        (is_done && joins[0].1.founder_id.is_none()).then_some(id)
    }

    /// Whether none of this node's groups may be the new one. A file of 0.2.0 may have founded it with no mark.
    fn is_unfounded(&self, name: &str, founders: &[PersonId], would_be_marked: bool) -> bool {
        let begun = self.known.origins.foundings.iter();
        let mut begun =
            begun.filter(|it| founders.contains(&it.founder) && key(&it.name) == key(name));
        begun.all(|it| would_be_marked && !it.is_for_roster)
            && self.known.namesakes(name).is_empty()
    }

    /// Whether all these devices but this one were lost by the time that the list was made, and so never ran it.
    fn were_lost_before(&self, devices: &[PersonId], made: Option<Timestamp>) -> Result<bool> {
        let made_unix_s = made.and_then(|it| it.as_second().try_into().ok());
        let Membership { organisation } = self.client.get("/v1/organisation")?;
        let mut lost =
            organisation.iter().flat_map(|it| &it.lost).filter(|it| devices.contains(&it.person));
        // A loss is often dated early to be safe, so the kit's own note of foundings must be at hand too.
        Ok(lost.all(|it| Some(it.lost_at_unix_s) <= made_unix_s && self.founded.exists()))
    }

    fn founded(&self) -> Result<Vec<Founded>> {
        if self.founded.exists() { read_csv(&self.founded) } else { Ok(Vec::new()) }
    }

    fn found(&self, name: &str, founder: PersonId) -> Result<GroupId> {
        ensure!(
            self.known.may_found(),
            "this node has lost data, and may have founded it before; run this again once its groups \
             wait for nobody"
        );
        // The key outlasts the group, which its founder may leave and delete.
        let once = data_encoding::HEXLOWER.encode(&Sha256::digest(key(name))[..16]);
        let path = format!("/v1/roster-groups?retry_key=roster-{once}");
        let Created { id, .. } = self.client.post(&path, Name { name: name.to_owned() })?;
        let mut all = self.founded()?;
        all.push(Founded {
            name: name.to_owned(),
            id: Some(id),
            founder_id: Some(founder),
            ..Founded::default()
        });
        if let Err(error) = write_csv(&self.founded, all) {
            self.out.note(&format!(
                "Write {id} as the group_id of {name} in the file, so that it is never founded again: {error:#}"
            ));
        }
        Ok(id)
    }

    /// A device, and those that have replaced it in turn.
    fn with_replacements(&self, device: PersonId) -> Result<Vec<PersonId>> {
        let Membership { organisation } = self.client.get("/v1/organisation")?;
        let colleagues: Vec<Colleague> = self.client.get("/v1/organisation/colleagues")?;
        let lost = organisation.iter().flat_map(|it| &it.lost);
        let mut steps =
            Vec::from_iter(lost.flat_map(|it| it.replacements.iter().map(|&new| (it.person, new))));
        steps.extend(colleagues.iter().filter_map(|it| Some((it.replaces?, it.id))));
        let mut devices = vec![device];
        while let Some(at) = steps.iter().position(|it| devices.contains(&it.0)) {
            devices.push(steps.swap_remove(at).1);
        }
        Ok(devices)
    }

    /// Why nothing is done, with the groups that the user may take for the one.
    fn doubt(&self, name: &str) -> String {
        let begun = self.known.origins.foundings.iter().filter(|it| key(&it.name) == key(name));
        let begun = Vec::from_iter(begun.map(|it| it.group));
        let alike =
            self.known.own().filter(|it| key(&it.name) == key(name) || begun.contains(&it.id));
        let alike = Vec::from_iter(alike);
        if alike.is_empty() {
            return NOT_IN_IT.to_owned();
        }
        let listed = lines(&alike, |it| {
            let members = some_of(it.members.iter().map(|it| one_line(&it.name)));
            format!("  {}  {}: {members}", it.id, one_line(&it.name))
        });
        format!(
            "nothing shows which group is the roster's. If it is one of these, write that ID in the \
             file's column group_id. If not, run this on a member's node, or for a new group first \
             rename the one that has its name:\n{listed}"
        )
    }
}

fn describe(
    Admitted { group, invited, members, passed_over, replacements, left }: &Admitted,
) -> String {
    let parts = [
        ("invited", invited),
        ("in it already:", members),
        (
            "removed or lost, so not added unless by `tidewater group add`, or `confirm` for a replacement:",
            passed_over,
        ),
        (
            "their lost device has had a seat or was removed for cause, or not all members have been heard \
             since its revocation came here, so not added unless by `confirm` or `tidewater group add`:",
            replacements,
        ),
    ];
    let parts = parts.iter().filter(|it| !it.1.is_empty());
    let parts = parts.map(|(words, names)| format!("{words} {}", some_of(*names)));
    let left = left.iter().map(|why| format!("NOT DONE, {why}"));
    format!("{group}: {}", Vec::from_iter(parts.chain(left)).join("; "))
}
