//! The one check before this node gives a device a seat or a certificate.

use super::reported;
use crate::{api::Error, context::Context, ids::PersonId};

/// Refuses a device that is revoked, or that the user has reported lost.
pub fn check(cx: &Context, person: PersonId) -> Result<(), Error> {
    if cx.organisation.is_revoked(person) {
        return Err(Error::Revoked);
    }
    if person != cx.me && reported::has(&cx.records, person) {
        return Err(Error::ReportedLost);
    }
    Ok(())
}
