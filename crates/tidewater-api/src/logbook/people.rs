//! What a group and its people are called in a record that is kept.

use std::collections::{BTreeMap, HashMap};

use tidewater_core::{
    GroupId, PersonId,
    api::{Error, Group, NameSince, Renamed},
};

use super::Language;
use crate::{
    Api, Problem,
    names::{KnownNames, Lookalikes, is_direct, isolated, one_line, unfenced},
    people::{long_gone_from, renamed_in},
};

/// The names in one group.
#[derive(Default)]
pub struct People {
    /// The group's own.
    pub group: String,
    pub(crate) present: HashMap<PersonId, String>,
    pub(crate) renamed: Vec<Renamed>,
    /// In a private conversation, whom each key writes to.
    pub(crate) partners: HashMap<PersonId, PersonId>,
}

impl People {
    /// Those of each of the `chosen`. `all` are the node's groups, among which names may look alike.
    pub async fn of_each(
        api: &Api,
        chosen: &[GroupId],
        all: &[Group],
    ) -> Result<BTreeMap<GroupId, People>, Problem> {
        let (lookalikes, mut each) = (Lookalikes::among(&api.identity, all, []), BTreeMap::new());
        let mut names = Some(KnownNames::of(&api.identity, all));
        let by_id = BTreeMap::from_iter(all.iter().map(|it| (it.id, it)));
        for &id in chosen {
            let &group = by_id.get(&id).ok_or(Error::UnknownGroup)?;
            each.insert(id, People::of(api, lookalikes.label(group.clone()), &mut names).await?);
        }
        Ok(each)
    }

    async fn of(
        api: &Api,
        group: Group,
        names: &mut Option<KnownNames>,
    ) -> Result<People, Problem> {
        let (id, partners) = (group.id, partners(&group));
        let long_gone =
            long_gone_from(api, id, names).await?.into_iter().map(|it| (it.id, it.name));
        let listed = group.members.into_iter().chain(group.former).map(|it| (it.id, it.name));
        let (present, renamed) =
            (long_gone.chain(listed).collect(), renamed_in(api, id, names).await?);
        Ok(People { group: plain(&group.name), present, renamed, partners })
    }

    /// Someone's present name.
    pub fn name(&self, person: PersonId) -> String {
        self.present.get(&person).map_or_else(|| format!("{person:?}"), |name| plain(name))
    }

    /// The one that they had at a time, if that is known, and the present one too if it is another.
    pub fn name_at(&self, person: PersonId, unix_s: Option<u64>, language: Language) -> String {
        match unix_s.and_then(|it| name_then(&self.renamed, person, it)) {
            Some(then) => {
                let [then, now] = [plain(then), self.name(person)].map(|it| isolated(&it));
                format!("{then} ({} {now})", language.words().now)
            }
            None => self.name(person),
        }
    }
}

fn partners(group: &Group) -> HashMap<PersonId, PersonId> {
    if !is_direct(group, group.organisation) {
        return HashMap::new();
    }
    let all = || group.members.iter().chain(&group.former);
    let next = |&key: &PersonId| all().find(|it| it.replaces == Some(key)).map(|it| it.id);
    let latest = |key| std::iter::successors(Some(key), next).take(all().count()).last();
    let other = |key| all().filter_map(|it| latest(it.id)).find(|&it| Some(it) != latest(key));
    all().filter_map(|it| Some((it.id, other(it.id)?))).collect()
}

/// The name that someone had at a time by their own clock, unless they have it still.
pub fn name_then(renamed: &[Renamed], person: PersonId, unix_s: u64) -> Option<&str> {
    let names: &[NameSince] = &renamed.iter().find(|it| it.person == person)?.names;
    let then = names.iter().rfind(|it| it.since_unix_s <= unix_s).or(names.first())?;
    (then.name != names.last()?.name).then_some(&then.name)
}

/// Without the controls by which it could end its line or its isolation.
fn plain(name: &str) -> String {
    unfenced(&one_line(name))
}
