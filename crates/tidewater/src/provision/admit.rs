//! Has a member's node add the people whom a later kit or a desk could not.
//!
//! It may be run again, and on any number of nodes. Each does what it can, and says what is left.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use tidewater_core::{
    GroupId, PersonId,
    api::{Group, Standing},
};

use super::lists::{JOINS, Join};
use crate::{
    api::{
        groups::{Created, Listed, LostDevices, Newcomers},
        node::Me,
        rosters::Planned,
    },
    client::Client,
    names::one_line,
    roster::{key, some_of},
    tables::read_csv,
};

const NOT_IN_IT: &str = "this node is not in it; run this on a member's too";
const WRITE_ID: &str =
    "write its ID in the column group_id of this file, and the column id of groups.csv";

/// What became of one group's joins.
#[derive(Default, Serialize)]
pub struct Admitted {
    pub group: String,
    /// Whether this node has just founded it.
    pub is_founded: bool,
    pub invited: Vec<String>,
    /// They have a seat, or an invitation, already.
    pub members: Vec<String>,
    /// They have left or been removed, or their device is lost. A file can't tell whether that still holds.
    pub passed_over: Vec<String>,
    /// They replace a lost device, which has had a seat, or may have one of which this node has yet to hear.
    pub replacements: Vec<String>,
    /// Why this node could not do it, or not all of it.
    pub left: Option<String>,
}

/// `file` is a list of joins, or a kit that has one.
pub fn admit(file: &Path, client: &Client) -> Result<Vec<Admitted>> {
    let file = if file.is_dir() { &file.join(JOINS) } else { file };
    let mut by_group = BTreeMap::<_, Vec<_>>::new();
    for join in read_csv::<Join>(file).context("this takes the joins.csv of a later kit")? {
        let card = tidewater_core::read_card(&join.card);
        let id = card.with_context(|| format!("{}, in {}", join.name, file.display()))?.id;
        by_group.entry((join.group.clone(), join.group_id)).or_default().push((id, join));
    }
    let here =
        Here { client, me: client.get::<Me>("/v1/me")?.id, groups: client.get("/v1/groups")? };
    let admit = |((group, id), joins): ((String, Option<_>), Vec<_>)| {
        let outcome =
            id.with_context(|| here.ask_for_id(&group)).and_then(|id| here.admit(id, &joins));
        let left = |error| Admitted { left: Some(format!("{error:#}")), ..Admitted::default() };
        Admitted { group, ..outcome.unwrap_or_else(left) }
    };
    Ok(by_group.into_iter().map(admit).collect())
}

struct Here<'a> {
    client: &'a Client,
    me: PersonId,
    /// As they were before any was founded or added to.
    groups: Vec<Group>,
}

impl Here<'_> {
    fn admit(&self, id: GroupId, joins: &[(PersonId, Join)]) -> Result<Admitted> {
        let known = self.groups.iter().find(|it| it.id == id).cloned();
        let mut done = Admitted { is_founded: known.is_none(), ..Admitted::default() };
        let group = known.map_or_else(|| self.found(id, joins), Ok)?;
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
        let admins = joins.iter().filter(|it| it.1.is_admin).map(|it| it.0).collect();
        let listed =
            Listed { cards, lost: lost.clone().into_iter().map(devices).collect(), admins };
        let Newcomers { invited, not_admins } =
            self.client.post(&format!("/v1/groups/{id}/newcomers"), listed)?;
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
        if !not_admins.is_empty() {
            done.left = Some(format!("its admins are not chosen; {}", self.whose_choice(&group)));
        }
        Ok(done)
    }

    /// Only the longest-standing member chooses the first admins.
    fn whose_choice(&self, group: &Group) -> String {
        let chooser = group.authority.chooser.filter(|&it| it != self.me);
        match group.members.iter().find(|it| Some(it.id) == chooser) {
            Some(it) => format!("run this on the node of {}", one_line(&it.name)),
            None => "this node was refused; choose them with `group admins`".to_owned(),
        }
    }

    /// Founds a group that the kit has planned for this node.
    fn found(&self, id: GroupId, joins: &[(PersonId, Join)]) -> Result<Group> {
        let (founder, Join { group, name, card, nonce, .. }) =
            joins.iter().find(|it| !it.1.nonce.is_empty()).context(NOT_IN_IT)?;
        if *founder != self.me {
            bail!(
                "it is new; run this on the node of {name}, who founds it, or once it is founded on a member's. If that node is gone and nobody has the group, create the group, and {WRITE_ID}"
            );
        }
        let alike = self.namesakes(group);
        ensure!(
            alike.is_empty(),
            "it is new, and this node is in a group of that name. Rename that, or if the roster \
             means it, {WRITE_ID}:{alike}"
        );
        let plan = Planned { id, name: group.clone(), card: card.clone(), nonce: nonce.clone() };
        self.client.post::<Created>("/v1/roster-groups", plan).with_context(|| {
            format!("ask its people: if they have it, run this on one of their nodes; if not, create the group, and {WRITE_ID}")
        })?;
        self.client.get(&format!("/v1/groups/{id}"))
    }

    /// Why rows with no ID are refused, with the groups that the user may take for the one.
    fn ask_for_id(&self, name: &str) -> String {
        let alike = self.namesakes(name);
        format!(
            "nothing shows which group is the roster's. Write its ID in the file's column group_id; \
             `tidewater group show` on a member's node has it. If nobody has the group, create it first{}{alike}",
            if alike.is_empty() { "" } else { ". These have its name here, and may be others:" }
        )
    }

    /// A line for each of the user's groups that has this name now.
    fn namesakes(&self, name: &str) -> String {
        let is_own = |it: &&Group| !it.is_request && it.standing != Standing::Out;
        let alike = self.groups.iter().filter(is_own).filter(|it| key(&it.name) == key(name));
        String::from_iter(alike.map(|it| {
            let members = some_of(it.members.iter().map(|it| one_line(&it.name)));
            format!("\n  {}  {}: {members}", it.id, one_line(&it.name))
        }))
    }
}
