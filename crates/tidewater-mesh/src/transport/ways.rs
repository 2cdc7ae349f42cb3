//! Knocks and places, for anyone in the address book. `API.md` has the whole interface.

use super::{Token, Transport};
use crate::ids::{GroupId, PersonId};

impl Transport {
    /// Knocks, unless the brake forbids it.
    pub fn knock(&mut self, group: GroupId, peer: PersonId) {
        self.introduce(peer);
        if self.net.may_knock(self.now, peer) && self.net.spend_guess(self.now) {
            self.survey(group, peer, false);
        }
    }

    /// Knocks at once, unless its place is abroad and has lately answered none.
    pub fn survey(&mut self, group: GroupId, peer: PersonId, is_padded: bool) {
        self.introduce(peer);
        if self.net.admits_knock(self.now, peer) {
            self.call(group, peer, is_padded);
        }
    }

    /// Knocks at once. The caller sets the pace.
    pub fn call(&mut self, group: GroupId, peer: PersonId, is_padded: bool) {
        self.introduce(peer);
        let token = Token { group, job: None, is_hello: false, commit: None };
        self.net.knock(self.now, peer, is_padded, token);
    }

    /// Knocks for all groups. A caller who `is_unpaced` is held to the brake, and to the place's share.
    pub fn sound(&mut self, peer: PersonId, rest: std::time::Duration, is_unpaced: bool) -> bool {
        self.introduce(peer);
        let (net, now) = (&mut self.net, self.now);
        net.has_missed_sounding(now, peer, rest)
            || (!is_unpaced || net.may_knock(now, peer) && net.admits_knock(now, peer))
                && net.sound(now, peer)
    }

    /// Whether a crowd shares a queue on the way to someone. What seems to be lacking is then mostly on its
    /// way, and to ask after it would hold it up.
    pub fn is_short_of_air(&self, peer: PersonId) -> bool {
        self.net.ways().is_short_of_air(self.now, self.net.lane(peer))
    }

    /// Whether no queue stands on the way to someone. For this node: to anyone said to be at home.
    pub fn is_calm(&self, peer: PersonId) -> bool {
        !self.net.ways().is_congested(self.now, self.net.lane(peer))
            && (peer != self.me || self.net.ways().is_calm_astray(self.now))
    }
}
