//! Reads a roster at a desk, in the way in which it was read when the desk's folder was made.

use anyhow::{Context, Result};

use super::Gate;
use crate::{
    kit::{self, RosterGroup},
    provision::lists::PhoneSeat,
    roster::{Roster, sheet::Table, untidy::Reading},
};

const OTHER_SHEET: &str = "this is not the spreadsheet that set this box up, or it has been changed \
                           since. Enter newcomers by hand, or make a kit for them with `tidewater provision`. \
                           It is no kit's roster either";

impl Gate {
    /// A roster's list of phones. It has IDs only if this desk's own folder was made from that very roster.
    ///
    /// Nobody checks a guess here, so a reading by the set-up page's choices counts only if it gives the very list
    /// that its user saw.
    pub(crate) fn list_in(&self, tables: &[Table], sheet: Option<&str>) -> Result<Vec<PhoneSeat>> {
        let ids_of =
            |fingerprint: String| kit::load_ids(&self.folder, &self.identity, &fingerprint);
        let choices = kit::load_choices(&self.folder, &self.identity)?;
        for choices in choices.iter().flat_map(|it| [it.clone(), it.clone().without_layout()]) {
            if let Ok(roster) = Reading::of(tables, choices).and_then(Reading::into_roster)
                && let Some(ids) = ids_of(roster.whole_fingerprint())
            {
                return Ok(seats(&roster, &ids));
            }
        }
        let roster = Roster::read(tables, sheet);
        let roster = if choices.is_some() { roster.context(OTHER_SHEET) } else { roster }?;
        Ok(seats(&roster, &ids_of(roster.fingerprint()).unwrap_or_default()))
    }
}

fn seats(roster: &Roster, ids: &[RosterGroup]) -> Vec<PhoneSeat> {
    PhoneSeat::of(&roster.people, |name| ids.iter().find(|it| it.name == name).map(|it| it.id))
}
