//! Hearing a member without a session: what an inquiry says, and when it is answered with "all clear".
//!
//! A hello that answers the [listening](super::listening) can tell a node three things that it has
//! forgotten: updates, runs of its own, and messages of its own. An attestation is fresh and signed word
//! that the member has no such run or message, and of its ledger, which is then fetched as a hello's is.
//! It can't end a [doubt](super::doubt), settle a removal or close an account.

use std::collections::BTreeMap;

use super::{listening::Voice, reminders};
use crate::{
    context::Context,
    group::{common::Common, hellos::Hellos},
    ids::{Number, PersonId},
    wire::{Attestation, Carried, Inquiry, InquiryId},
};

/// Checks the marks in an attestation, and says what its signer is if it does for an answer to this inquiry.
pub fn take(
    cx: &mut Context,
    common: &Common,
    attestation: &Attestation,
    id: InquiryId,
) -> Option<Voice> {
    let (_, marks) = attestation.clear.iter().find(|it| it.0 == id)?;
    reminders::check_marks(cx, common, marks);
    let voice = if attestation.is_listening { Voice::Listening } else { Voice::Sure };
    (attestation.notices == cx.organisation.digest()).then_some(voice)
}

/// Whether this node's listening can do with attestations. One that knows of a loss, or has no past
/// in the group, has more to ask. In a large group only one who has met other listeners needs any.
pub fn may_inquire(cx: &Context, common: &Common, hellos: &Hellos) -> bool {
    hellos.listening().is_some_and(|it| !it.is_newcomer && (common.is_small() || it.is_pooling()))
        && common.doubt.is_none()
        && common.seats(cx.me)
}

/// This node's inquiry.
pub fn inquire(cx: &Context, common: &Common, hellos: &Hellos) -> Carried<Inquiry> {
    debug_assert!(may_inquire(cx, common, hellos));
    let inquiry = Inquiry {
        nonce: hellos.hearing.nonce(),
        run: cx.lives.mark,
        descent: cx.lives.descent.clone(),
        shown: common.mail.inbox.shown_of_latest_runs(&cx.records, cx.me),
    };
    Carried::new(&cx.identity, common.id, inquiry)
}

/// This node's answer to inquiries that these members have signed. Also returns those of them who have
/// started since it last heard of them.
pub fn attest(
    cx: &mut Context,
    common: &mut Common,
    hellos: &Hellos,
    inquiries: &BTreeMap<PersonId, Carried<Inquiry>>,
) -> (Carried<Attestation>, Vec<PersonId>) {
    let (mut clear, mut referred, mut restarted) = (Vec::new(), Vec::new(), Vec::new());
    for (&asker, Carried { body: inquiry, .. }) in inquiries {
        debug_assert!(common.seats(asker));
        let succession = reminders::follow_run(cx, common, asker, (inquiry.run, &inquiry.descent));
        if succession.as_ref().is_some_and(|it| it.is_news) {
            common.mail.outbox.forget_receipts_of(asker);
            restarted.push(asker);
        }
        let is_shown = |end: &Number| {
            inquiry.shown.iter().any(|(run, shown)| *run == end.run && shown.contains(end.count))
        };
        let is_clear = hellos.shares_keys_with(cx, common, asker)
            && !hellos.presence.has_alias(asker)
            && common.mail.inbox.latest_ends(&cx.records, asker).iter().all(is_shown);
        let id = InquiryId::new(asker, inquiry.nonce);
        match succession.filter(|_| is_clear) {
            Some(succession) => clear.push((id, succession.older)),
            None => referred.push(id),
        }
    }
    let attestation = Attestation {
        ledger: common.keys.book.digest(),
        heads: reminders::heads_to_show(&common.keys.book),
        notices: cx.organisation.digest(),
        is_listening: hellos.is_listening(),
        clear,
        referred,
    };
    (Carried::new(&cx.identity, common.id, attestation), restarted)
}
