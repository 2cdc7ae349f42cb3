//! Sends the handovers that are owed to those who were [held](crate::group::seats::held).

use std::collections::BTreeMap;

use super::Node;
use crate::{
    api::Error,
    group::seats::held::{Circumstances, Owed},
    ids::GroupId,
    messages::quotes::{Quotes, sort_as_sent},
    time::Now,
};

/// The circumstances in which each group last owed nothing.
pub type Settled = BTreeMap<GroupId, Circumstances>;

impl Node {
    /// Sends at most one in each group. One that is refused is tried again at the next call.
    pub(super) fn hand_over_to_held(&mut self) {
        let all = self.groups.iter().filter(|it| !self.consent.hides(it));
        let all = all.filter_map(|it| Some((it.id(), it.circumstances_of_held(&self.cx)?)));
        for (id, circumstances) in Vec::from_iter(all) {
            if self.held.get(&id) == Some(&circumstances) {
                continue;
            }
            match self.groups.get(id).ok().and_then(|it| it.owed_to_held(&mut self.cx)) {
                None => _ = self.held.insert(id, circumstances),
                Some(owed) if self.send_owed(id, &owed).is_ok() => {
                    owed.settle(&mut self.cx.records, id)
                }
                Some(_) => {}
            }
        }
    }

    fn send_owed(&mut self, group: GroupId, Owed { to, places }: &Owed) -> Result<(), Error> {
        let mut all = Vec::from_iter(places.iter().filter_map(|&it| self.quote_at(group, it)));
        // Its user has chosen no relief.
        all.iter_mut().for_each(|it| it.gives_oversight = false);
        sort_as_sent(&mut all, |it| &it.message);
        debug_assert!(all.iter().all(|it| it.message.sender == self.cx.me), "only its own");
        let Some(since_unix_s) = all.iter().map(|it| it.message.sent_at_unix_s).min() else {
            return Ok(());
        };
        let sealer = self.sealer(group, None)?;
        let sealed = sealer.seal_handover(&Quotes::from_iter(all), to.clone(), since_unix_s)?;
        let now = Now { instant: self.cx.now, unix_s: self.cx.unix_s };
        self.send_handover(now, sealed, None).map(drop)
    }
}
