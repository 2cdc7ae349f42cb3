//! What the [symptoms](crate::symptoms) amount to, for the user.

use super::Node;
use crate::{
    api::{self, OtherVersion, Warnings, WrongClock},
    ids::PersonId,
    seam::{Class, Output, Reach, View},
    time::Now,
    tuning,
    wire::Frame,
};

impl Node {
    /// An opening or a beacon of this person's has come in another version of the wire format. Anyone
    /// can replay one as that, so it counts only while they don't answer.
    pub fn on_other_version(&mut self, now: Now, person: PersonId, version: u8) {
        self.cx.set_time(now);
        self.note_other_version(person, version);
    }

    pub(super) fn note_other_version(&mut self, person: PersonId, version: u8) {
        if person != self.cx.me && self.name_of(person).is_some() {
            self.cx.symptoms.on_other_version(self.cx.now, person, version);
        }
    }

    /// Asks a few members in reach for the time, and says whether any was due. A client calls this while
    /// someone is looking, so that it costs nothing otherwise.
    pub fn compare_clocks(&mut self, now: Now) -> bool {
        self.cx.set_time(now);
        let net = self.cx.view();
        let asked = net.in_reach().filter(self.fellows()).take(tuning::CLOCKS_COMPARED);
        let mut asked = Vec::from_iter(asked);
        asked.retain(|&it| self.cx.symptoms.take_turn_to_ask(self.cx.now, it));
        for &member in &asked {
            self.cx.emit(Output::SayNow(member, Class::Request, &Frame::Clock(now.unix_s, true)));
        }
        !asked.is_empty()
    }

    /// The faults that only a person can mend.
    pub fn warnings(&self, now: Now) -> Warnings {
        let (symptoms, net) = (&self.cx.symptoms, self.cx.view());
        let (mut warnings, mut clocks) = (Warnings::default(), Vec::new());
        warnings.is_on_two_devices = symptoms.is_on_two_devices(now.instant, self.cx.me);
        warnings.stopped_groups.extend(&self.groups.spoilt);
        warnings.has_too_many_groups = self.groups.is_full(&self.cx);
        let is_fellow = self.fellows();
        let named = |id| api::Named { id, name: self.name_of(id).unwrap_or_default() };
        for id in symptoms.people().filter(is_fellow) {
            match symptoms.other_version(id, net.heard_at(id)) {
                Some(wire_version) if net.reach(id) >= Reach::Suspect => {
                    let is_newer = wire_version > crate::WIRE_VERSION;
                    warnings.other_versions.push(OtherVersion {
                        who: named(id),
                        wire_version,
                        is_newer,
                    });
                }
                _ => clocks.extend(symptoms.clock(now.instant, id).map(|it| (id, it))),
            }
            warnings
                .on_two_devices
                .extend(symptoms.is_on_two_devices(now.instant, id).then(|| named(id)));
        }

        let lead = |theirs: u64| theirs.checked_signed_diff(now.unix_s).unwrap_or(i64::MAX);
        let mut wrong = Vec::from_iter(clocks.iter().map(|&(id, theirs)| (lead(theirs), id)));
        wrong.retain(|(lead_s, _)| lead_s.unsigned_abs() > tuning::WRONG_CLOCK_S);
        wrong.sort_unstable();
        let agreeing_from = |at: usize| {
            let (rest, first_s) = (&wrong[at..], wrong[at].0);
            &rest[..rest.partition_point(|it| it.0.abs_diff(first_s) <= tuning::WRONG_CLOCK_S)]
        };
        let most =
            (0..wrong.len()).map(agreeing_from).max_by_key(|it| it.len()).unwrap_or_default();
        // This node's own clock has a vote too, and a tie is a reason to look at it.
        if most.len() > clocks.len() - wrong.len() {
            warnings.clock_ahead_s = Some(most[most.len() / 2].0.saturating_neg());
        } else {
            let describe = |(ahead_s, id)| WrongClock { who: named(id), ahead_s };
            warnings.wrong_clocks = wrong.into_iter().map(describe).collect();
        }
        warnings
    }

    /// Tells the other members of this node's groups. A stranger's group has no say.
    pub(super) fn fellows(&self) -> impl Fn(&PersonId) -> bool {
        let is_own = |it: &&_| !self.consent.is_request(&self.cx, &self.groups, it);
        let groups = Vec::from_iter(self.groups.iter().filter(is_own));
        move |&id| id != self.cx.me && groups.iter().any(|group| group.seats(id))
    }

    fn name_of(&self, person: PersonId) -> Option<String> {
        let cards = self.groups.iter().filter_map(|group| group.card_of(person));
        let profile = cards.map(|card| card.profile).max_by_key(|it| it.version)?;
        Some(self.cx.name_of(&profile).to_owned())
    }
}
