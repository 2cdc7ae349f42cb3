//! Nods: the hellos of a group at rest, for a third of the bytes.
//!
//! Two members who are level know what each other's hello will say, so its digest is enough.
//! Whoever expected another asks for the hello itself. A nod is not acknowledged either: it
//! brings no news, so nothing is gained by finding out, with a dozen retries, that a peer is away.

use super::common::Common;
use crate::{
    context::Context,
    ids::PersonId,
    link::Reach,
    wire::{Frame, Hello, Tone},
};

/// Nods in place of this hello if that is enough, and says whether it is.
///
/// It is not where someone is out, or sought: across a cut the rounds may be all that brings a
/// missed message, and must not be lost. Nor on a link that is in doubt, which has to find out.
pub fn send(cx: &mut Context, common: &Common, peer: PersonId, hello: &Hello) -> bool {
    let digest = hello.digest();
    let is_enough = common.seats(cx.me)
        && digest == level_hello(common, cx.me, peer).digest()
        && cx.links.reach(peer) <= Reach::Untried
        && !cx.is_tunnelled(peer);
    if is_enough {
        cx.send_aside(peer, &Frame::Nod(common.id.short(), digest));
    }
    is_enough
}

/// The hello that a nod stands for, if its sender is level with this node.
pub fn restore(common: &Common, peer: PersonId, digest: [u8; 8]) -> Option<Hello> {
    Some(level_hello(common, peer, peer)).filter(|hello| hello.digest() == digest)
}

/// What `sender`, who is this node or `peer`, tells the other if they are level and want nothing.
fn level_hello(common: &Common, sender: PersonId, peer: PersonId) -> Hello {
    let Common { keys, mail, .. } = common;
    Hello {
        tone: Tone::Tell,
        seat: keys.book.seats().standing_seat(sender).map(|seat| seat.join),
        listening: None,
        echo: None,
        you_stand: true,
        ledger: keys.book.digest(),
        head: keys.branch.tag(),
        target: None,
        tally: mail.archive.total_for(peer),
        seeks: Vec::new(),
    }
}
