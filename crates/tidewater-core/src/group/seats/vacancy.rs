//! A group whose admins' devices are all lost.
//!
//! Its ledger then lets any member add and remove, since someone has to undo what a thief did and confirm the
//! replacements. But nobody has chosen to open it, so a node refuses its user anything else until admins are chosen
//! again. The longest-standing member's node does that by itself for a confirmed replacement, and for an admin
//! whom a thief had removed and who has been brought back.

use crate::{
    api::Error,
    context::Context,
    group::{commands, common::Common},
    ids::{GroupId, PersonId, UpdateId},
    ledger::{book::Book, settings::Setting, update::Action},
    records::{Key, Records, Table},
    seam::View,
    tuning,
};

/// A person and a generation.
type SeatId = (PersonId, u32);

/// Whether the group has no admin, and has only a loss to blame.
pub fn is_open(cx: &Context, common: &Common) -> bool {
    let book = &common.keys.book;
    lost_admins(cx, common).into_iter().any(|it| !is_outlasted(cx, book, it))
        || common.losses.has_admins_to_put_back() && book.authority().admins.is_empty()
}

/// Refuses what would have taken an admin.
pub fn check(cx: &Context, common: &Common) -> Result<(), Error> {
    if common.seats(cx.me) && is_open(cx, common) { Err(Error::AdminsLost) } else { Ok(()) }
}

/// Makes admins of their replacements and their thieves' victims, if that is for this node to do. Says whether it did.
pub fn fill(cx: &mut Context, common: &mut Common) -> bool {
    let (lost, book, losses) = (lost_admins(cx, common), &common.keys.book, &common.losses);
    lost.iter().for_each(|&it| _ = note_leaver(&mut cx.records, book, it));
    if lost.is_empty() {
        return fill_beside_victims(cx, common);
    } else if book.authority().chooser != Some(cx.me) || !losses.is_over() {
        return false;
    }
    let mut seats = heirs(common, &lost);
    let has_heir = !seats.is_empty();

    let listed = book.settings().admins().unwrap_or_default();
    let is_back =
        |&it: &PersonId| losses.admins_due().is_none() && is_brought_back(cx, common, it, &lost);
    let back = listed.iter().filter_map(|&it| next_seat(book, it)).filter(|it| is_back(&it.0));
    seats.extend(back);
    // Only an admin can make another. So one who is off would keep the replacement out of office.
    if !has_heir && !seats.iter().any(|it| may_be_on(cx, book, it.0)) {
        return false;
    }
    // An ended seat gives no right. It stays listed for whoever may yet be brought back, or replaced.
    let is_awaited = |&&(person, generation): &&SeatId| {
        let is_wronged = || losses.is_victim(person) && !book.is_revoked(person);
        book.seats().get(person).is_some_and(|it| it.generation == generation)
            && !book.seats().stands(person)
            && (!has_heir && lost.contains(&person) || is_wronged())
    };
    seats.extend(losses.admins_due().unwrap_or(listed).iter().filter(is_awaited));
    commands::set(cx, common, Setting::Admins(seats)).is_ok()
}

/// Makes an admin of a replacement that was confirmed only after victims, this node among them, had filled the vacancy.
fn fill_beside_victims(cx: &mut Context, common: &mut Common) -> bool {
    let (book, losses) = (&common.keys.book, &common.losses);
    if !losses.is_victim(cx.me) || !losses.is_over() || losses.admins_due().is_some() {
        return false;
    }
    let (admins, listed) = (book.authority().admins, book.settings().admins().unwrap_or_default());
    if !admins.contains(&cx.me) || !admins.iter().all(|&it| losses.is_victim(it)) {
        return false;
    }
    let is_lost = |&&(person, generation): &&SeatId| {
        book.is_revoked(person)
            && book.seats().get(person).is_some_and(|it| it.generation == generation)
            && losses.would_stand(&cx.records, book, person)
    };
    let lost = Vec::from_iter(listed.iter().filter(is_lost).map(|it| it.0));
    let mut seats = heirs(common, &lost);
    seats.retain(|it| !listed.contains(it));
    if seats.is_empty() {
        return false;
    }
    seats.extend(listed.iter().filter(|it| !lost.contains(&it.0)));
    commands::set(cx, common, Setting::Admins(seats)).is_ok()
}

/// The seats of these people's confirmed replacements.
fn heirs(common: &Common, lost: &[PersonId]) -> Vec<SeatId> {
    let seats = common.keys.book.seats();
    let is_heir = |&&it: &&PersonId| {
        common.keys.keyring.heirs.forebears(it).iter().any(|old| lost.contains(old))
    };
    let heirs = seats.standing().iter().filter(is_heir).filter(|&&it| common.clears(it));
    heirs.filter_map(|&it| Some((it, seats.standing_seat(it)?.generation))).collect()
}

/// Whether a member has just been heard, or the group is too large for this node to tell.
fn may_be_on(cx: &Context, book: &Book, member: PersonId) -> bool {
    member == cx.me
        || cx.view().heard_at(member).is_some_and(|at| cx.now - at < tuning::LISTEN_LIMITS.1)
        || book.seats().standing().len() > tuning::MOST_HEARD_IN_PERSON + 1
}

/// This node's user has just brought these people back. If it is an admin's, those who were admins are so again.
///
/// The ledger does not tell that from an invitation, by which someone whom the owner had expelled may come back.
pub fn restore(cx: &mut Context, common: &mut Common, people: &[PersonId]) {
    let book = &common.keys.book;
    let listed = book.settings().admins().unwrap_or_default();
    let renew = |&it: &SeatId| next_seat(book, it).filter(|_| people.contains(&it.0)).unwrap_or(it);
    let seats = Vec::from_iter(listed.iter().map(renew));
    // A thief's list is put back as a whole, which a choice of this node's would cut short.
    if seats != listed
        && common.losses.admins_due().is_none()
        && book.authority().admins.contains(&cx.me)
    {
        _ = commands::set(cx, common, Setting::Admins(seats));
    }
}

/// Those who would be admins were they not lost, if no other is left.
fn lost_admins(cx: &Context, Common { keys, losses, .. }: &Common) -> Vec<PersonId> {
    let revoked = keys.book.revoked_admins().into_iter();
    revoked.filter(|&it| losses.would_stand(&cx.records, &keys.book, it)).collect()
}

/// The seat that follows this one, if its person has that.
fn next_seat(book: &Book, (person, generation): SeatId) -> Option<SeatId> {
    let now = book.seats().standing_seat(person)?.generation;
    (now.checked_sub(1) == Some(generation)).then_some((person, now))
}

/// Whether a thief's victim was seated once these admins were known to be `lost`, and by no admin. Nodes then [refuse](check)
/// a plain invitation, so a user has said that it was the thief's doing.
fn is_brought_back(cx: &Context, common: &Common, person: PersonId, lost: &[PersonId]) -> bool {
    let book = &common.keys.book;
    let listed = book.settings().admins().unwrap_or_default();
    common.losses.is_victim(person)
        && common.clears(person)
        && book.seats().standing_seat(person).is_some_and(|seat| {
            (seat.inviter == person || listed.iter().all(|it| it.0 != seat.inviter))
                && lost.iter().any(|&it| {
                    leaver_after(cx, book, it).is_none()
                        && follows_record(&cx.records, book, seat.join, it)
                })
        })
}

/// Whether an update in memory was made in knowledge of a key's revocation.
fn follows_record(records: &Records, book: &Book, update: UpdateId, lost: PersonId) -> bool {
    let generation = book.seats().get(lost).map_or(0, |it| it.generation);
    let all = book.all_removals(records, lost, generation);
    let mut all = all.filter(|it| it.notices().any(|notice| notice.lost == lost));
    book.holds(update) && all.any(|it| !book.holds(it.id()) || book.follows(update, it.id()))
}

/// Notes an admin who has left in knowledge of this one's loss. A summary forgets that order.
fn note_leaver(records: &mut Records, book: &Book, lost: PersonId) -> Option<()> {
    let key = Some(leaver_key(book.group(), lost, book.seats().get(lost)?.generation));
    let key = key.filter(|it| !records.has(it))?;
    let has_left = |&&(person, generation): &&SeatId| {
        book.removals(person, generation).any(|it| {
            matches!(it.action, Action::Remove { loss: None, .. })
                && it.author == person
                && follows_record(records, book, it.id(), lost)
        })
    };
    let leaver =
        book.settings().admins()?.iter().filter(|it| !book.is_distrusted(it.0)).find(has_left)?;
    records.put(&key, &(leaver.0, u64::from(leaver.1)));
    Some(())
}

/// That admin, unless the leave has fallen, or may be a thief's.
fn leaver_after(cx: &Context, book: &Book, lost: PersonId) -> Option<PersonId> {
    let key = leaver_key(book.group(), lost, book.seats().get(lost)?.generation);
    let (leaver, generation): (PersonId, u64) = cx.records.get(&key)?;
    let has_left = book.seats().has_ended(leaver, generation.try_into().ok()?);
    (has_left && !book.is_distrusted(leaver) && !cx.organisation.is_revoked(leaver))
        .then_some(leaver)
}

/// Whether it is an admin's leave that has left the group without admins, and no replacement can take this one's place.
fn is_outlasted(cx: &Context, book: &Book, lost: PersonId) -> bool {
    leaver_after(cx, book, lost).is_some()
        && cx.organisation.replacements().all(|(notice, _)| notice.lost != lost)
}

fn leaver_key(group: GroupId, lost: PersonId, generation: u32) -> Key {
    Key::of(Table::Told, group).and("outlasted").and(lost.0).and(generation.to_be_bytes())
}
