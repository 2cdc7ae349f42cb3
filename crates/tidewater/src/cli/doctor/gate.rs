//! Whether phones are served: by any node that has been told to, and by a box in any case.

use anyhow::Result;

use super::{Findings, Level};
use crate::{
    api::organisation::Membership, cli::gate::expiry_warning, client::Client, gate::GateStatus,
    server::poster::PosterStatus,
};

impl Findings {
    pub(super) fn examine_gate(&mut self, client: &Client) -> Result<()> {
        let GateStatus { gate, desk, faults } = client.get("/v1/gate")?;
        if let Some(advice) = gate.as_ref().and_then(expiry_warning) {
            self.add(Level::Warning, "gate", advice);
        }
        if !faults.is_empty() {
            faults.into_iter().for_each(|it| self.add(Level::Problem, "gate", it));
            return Ok(());
        }
        let Membership { organisation } = client.get("/v1/organisation")?;
        let is_box = organisation.and_then(|it| it.verified).is_some_and(|it| it.is_box());
        let has_poster =
            || client.get("/v1/desk/poster").map(|it: PosterStatus| it.poster.is_some());
        let (level, message) = match (gate, desk) {
            (None, _) if is_box => (
                Level::Problem,
                "this box serves no phones, since its gate is closed; run `tidewater desk open`. If it has lost \
                 its gate's key, first give `tidewater gate open` another box's `gate key --desk`, or the \
                 organisation's desk-key"
                    .to_owned(),
            ),
            (None, _) => return Ok(()),
            (Some(_), None) if is_box => (
                Level::Warning,
                "this box enrols no phones, since its desk is closed; run `tidewater desk open`".to_owned(),
            ),
            (Some(_), Some(_)) if is_box && !has_poster()? => (
                Level::Warning,
                "no phone can ask to join, since the poster is down; run `tidewater desk poster FILE`".to_owned(),
            ),
            (Some(gate), _) => (Level::Ok, format!("the gate listens for phones at {}", gate.address)),
        };
        self.add(level, "gate", message);
        Ok(())
    }
}
