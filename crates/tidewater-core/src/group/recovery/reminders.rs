//! What members tell each other so that one who has lost its memory can find that out, and make up for it.

use super::doubt::was_deleted;
use crate::{
    context::Context,
    epochs::header::Header,
    group::common::Common,
    identity::CardTag,
    ids::{GroupId, Number, PersonId, UpdateId},
    ledger::{LedgerDigest, book::LedgerStore, update::Update},
    lives::{self, Descent, RunMark},
    messages::{Messages, sealed::Stub},
    records::{Key, Records, Table},
    seam::{Class, Output, View},
    time::Instant,
    tuning,
    wire::{Hello, Reminder, Talk, ToMember},
};

/// The reminder for a hello, which may be the answer to one that was `asked` by a listener.
pub fn draft(
    cx: &Context,
    common: &Common,
    peer: PersonId,
    asked: Option<&Hello>,
    is_listening: bool,
) -> Reminder {
    let mut yours = runs_of(&cx.records, common.id, peer);
    let theirs = asked.and_then(|hello| hello.reminder.as_deref());
    yours.retain(|mark| theirs.is_none_or(|it| it.run != *mark));
    let is_to_a_doubter = theirs.is_some_and(|it| it.lost_ms.is_some()) && common.knows(peer);
    let book = &common.keys.book;
    let dropped = || book.dropped_removals().chain(book.seats_after_recalls(&cx.records));
    let dropped = is_to_a_doubter.then(dropped).into_iter().flatten();
    // A disk is lost between two runs, but a group can be deleted at any time.
    let lost_at = || if was_deleted(&cx.records, common.id) { cx.now } else { cx.lives.marked_at };
    let differs = is_listening
        || asked.is_some_and(|it| it.listening.is_some() && it.ledger != book.digest());
    let ages = || common.setting_age.ages(cx.records.ran());
    Reminder {
        run: cx.lives.mark,
        descent: cx.lives.descent.clone(),
        yours,
        lost_ms: common.is_in_doubt().then(|| (cx.now - lost_at()).as_millis() as u32),
        heads: if differs { heads_to_show(book) } else { Vec::new() },
        dropped: dropped.take(tuning::MOST_UNTOLD).collect(),
        to_member: match is_to_a_doubter && common.seats(peer) {
            true if cx.backup_holders.owed_to.contains(&peer) => ToMember::AgesAndCopy(ages()),
            true => ToMember::Ages(ages()),
            false => ToMember::Nothing,
        },
    }
}

/// Takes in a peer's. `is_answer` says that it answers this node's listening.
pub fn take(cx: &mut Context, common: &mut Common, peer: PersonId, it: &Reminder, is_answer: bool) {
    let mut runs = runs_of(&cx.records, common.id, peer);
    // A run that another has followed is over.
    if runs.iter().position(|earlier| earlier.run == it.run.run) > Some(0) {
        cx.symptoms.on_clash(cx.now, peer);
    }
    if common.seats(peer) && runs.first() != Some(&it.run) && !cx.records.is_backed_up() {
        lives::add_mark(&mut runs, it.run, &it.descent);
        cx.records.put(&key(common.id, peer), &runs);
    }
    check_marks(cx, common, &it.yours);
    if is_answer {
        if let ToMember::Ages(ages) | ToMember::AgesAndCopy(ages) = it.to_member
            && common.seats(peer)
        {
            common.setting_age.on_ages(ages, cx.records.ran());
            if matches!(it.to_member, ToMember::AgesAndCopy(_)) && common.is_in_doubt() {
                cx.backup_holders.on_promise(peer);
            }
        }
        common.ask_about(cx, peer, it.dropped.iter().copied().take(tuning::MOST_UNTOLD));
        if let Some((doubt, lost_ms)) = common.doubt.as_mut().zip(it.lost_ms) {
            // What its lost life sent last may have been on its way for a while longer.
            let lost_at = Instant(cx.now.0.saturating_sub(1000 * u64::from(lost_ms)));
            doubt.on_fellow(peer, cx.now.min(lost_at + cx.view().trips(tuning::LAST_WORD_TRIPS)));
        }
    }
}

/// What the mark in a member's inquiry has shown.
pub struct Succession {
    /// Whether the member has started since this node last had a mark of it.
    pub is_news: bool,
    /// The marks before the latest, which only that member can check.
    pub older: Vec<RunMark>,
}

/// Takes the mark in a member's inquiry. Anyone may have kept that and sent it again, so it is taken only if
/// it follows the latest that is held, and so pushes out none that could show an image. None if it does not.
pub fn follow_run(
    cx: &mut Context,
    common: &Common,
    member: PersonId,
    (run, descent): (RunMark, &Descent),
) -> Option<Succession> {
    let mut runs = runs_of(&cx.records, common.id, member);
    let is_news = runs.first() != Some(&run);
    if is_news {
        runs.first().is_none_or(|latest| descent.leads_from(latest, &run)).then_some(())?;
        lives::add_mark(&mut runs, run, descent);
        if !cx.records.is_backed_up() {
            cx.records.put(&key(common.id, member), &runs);
        }
    }
    Some(Succession { is_news, older: runs.split_off(1) })
}

/// Checks the marks of this node's own runs that a member has handed back.
pub fn check_marks(cx: &mut Context, common: &Common, marks: &[RunMark]) {
    let marks = &marks[..marks.len().min(tuning::MOST_MARKS)];
    let group = (common.id, common.is_in_doubt());
    if cx.lives.take_marks(&cx.identity, &mut cx.records, group, marks) {
        cx.on_image_found();
    }
}

/// A ledger's heads, unless they are many.
pub fn heads_to_show(book: &LedgerStore) -> Vec<UpdateId> {
    Some(book.heads()).filter(|it| it.len() <= tuning::MOST_HEADS_SHOWN).unwrap_or_default()
}

/// Those that a hello shows, unless they are too many.
pub fn heads_of(hello: &Hello) -> &[UpdateId] {
    let heads = hello.reminder.as_ref().map(|it| &it.heads[..]);
    heads.filter(|it| it.len() <= tuning::MOST_HEADS_SHOWN).unwrap_or_default()
}

/// Whether these are the heads of a peer's ledger, and this member has them all. Hundreds who have left may
/// each have another, and to ask them one by one would take seconds. And a returner, who knows none of
/// an asker's latest updates, would answer each with its whole ledger.
pub fn shows_held_ledger(
    cx: &Context,
    book: &LedgerStore,
    digest: LedgerDigest,
    heads: &[UpdateId],
) -> bool {
    !heads.is_empty()
        && book.seats().stands(cx.me)
        && crate::ledger::digest(heads) == digest
        && book.has_all(&cx.records, heads)
}

/// Shows a member the message of its own that it was told is here: see [`returns`](crate::sync::returns).
pub fn prove(cx: &mut Context, common: &mut Common, peer: PersonId, end: Number) -> Option<()> {
    let place = common.mail.inbox.place_of_end(&cx.records, peer, end)?;
    let known = common.keys.keyring.get(&cx.records, cx.now, place.0)?;
    let sealed = common.mail.archive.get(&cx.records, &known, place)?;
    let yours = Talk::Yours(Header::clone(&known.epoch.header), sealed.stub());
    cx.emit(Output::Say(peer, Class::Urgent, common.id, yours));
    Some(())
}

/// Takes in such a proof. The header ties it to this group, since the disk may well have it in another.
pub fn take_proof(cx: &Context, common: &mut Common, header: &Header, stub: &Stub) {
    let (Messages { archive, inbox, returned, .. }, envelope) = (&mut common.mail, &stub.envelope);
    let is_forgotten = header.group == common.id
        && !inbox.has_shown(&cx.records, cx.me, envelope.number)
        && !archive.holds(&cx.records, envelope)
        && !archive.is_expired(&cx.records, envelope.epoch)
        && stub.is_signed_by(cx.me, header.id());
    returned.extend(is_forgotten.then_some(envelope.number.run));
}

/// This node has signed an update.
pub fn note_signed(records: &mut Records, group: GroupId, update: UpdateId, card: CardTag) {
    records.put(&signed_key(group), &(update, card));
}

/// Everyone has been heard, so the updates of lost lives are back. If this one has signed none, the
/// ledger's latest stands for its last.
pub fn note_all_back(cx: &mut Context, book: &LedgerStore) {
    let (card, last) = (cx.own.profile().card, cx.records.get(&signed_key(book.group())));
    if last.is_none_or(|(_, signed_under): (UpdateId, CardTag)| signed_under != card) {
        book.heads()
            .last()
            .inspect(|&&head| note_signed(&mut cx.records, book.group(), head, card));
    }
}

/// Whether an update that the ledger has just taken is this node's own, of a time that it has forgotten.
///
/// Earlier ones come back to a node that had dropped them, and those of lost lives to one that knows
/// of those. But this disk has signed nothing after its last.
pub fn is_belied_by(cx: &Context, common: &Common, update: &Update) -> bool {
    if update.author != cx.me || update.is_repeat() {
        return false;
    }
    let (book, id) = (&common.keys.book, update.id());
    match cx.records.get::<(UpdateId, CardTag)>(&signed_key(common.id)) {
        Some((last, card)) => {
            card == cx.own.profile().card
                && last != id
                && book.has_all(&cx.records, &[last])
                && book.beyond(&[id]).all(|it| it.id() != last)
        }
        None => !cx.lives.has_lost_one(),
    }
}

/// This person left long ago.
pub fn forget(records: &mut Records, group: GroupId, person: PersonId) {
    records.delete(&key(group, person));
}

/// The marks of a member's latest runs, the latest first.
fn runs_of(records: &Records, group: GroupId, member: PersonId) -> Vec<RunMark> {
    records.get(&key(group, member)).unwrap_or_default()
}

/// It outlasts the group, whose updates come back if that is fetched again.
fn signed_key(group: GroupId) -> Key {
    Key::own(Table::Doubt).and("signed").and(group.0)
}

fn key(group: GroupId, member: PersonId) -> Key {
    Key::of(Table::Doubt, group).and(member.0)
}
