//! The updates that this node starts: each is checked, signed, taken and pushed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use super::bar;
use crate::{
    api::{Authority, Error, MAX_MEMBERS, Refusal, SeatState, UpdateKind, UpdateState},
    context::Context,
    group::{
        common::Common,
        reminders,
        reports::{Carrier, Reports, Request},
    },
    identity::{Card, Profile, Signed},
    ids::{GroupId, PersonId, UpdateId},
    ledger::{
        Ledger,
        seats::{Outcome, Seat, Seats},
        settings::{SeatId, Setting},
        update::{Action, Cause, Invite, Loss, Reinstatement, SignedUpdate, Terms, Update},
    },
    messages::passages,
    organisation::notice::Notice,
    records::{Key, Table},
    seam::{GroupOutput, GroupView, Output},
    tuning,
};

/// Founds a group of one.
pub fn found(cx: &mut Context, founding: Update) -> Common {
    let mut common = Common::load(cx, GroupId(founding.id().0));
    let founding = signed(cx, founding);
    reminders::note_signed(&mut cx.records, common.id, founding.id(), cx.own.profile().card);
    common.keys.book.add(&mut cx.records, &founding);
    cx.records.put(&Key::own(Table::Group).and(common.id.0), &common.id);
    common.keys.found(&mut cx.local());
    common
}

/// What carries each person's part of a join.
pub type Carriers = BTreeMap<PersonId, Carrier>;

/// Starts one join for all of these people who have no seat.
pub fn invite(cx: &mut Context, common: &mut Common, cards: &[Card]) -> Result<Carriers, Error> {
    invite_by(cx, common, cards, Action::Join, Seats::stands)
}

/// Starts one tap for all of these people who are not cleared. One that leaves nobody else in doubt names
/// this node too, if it is: from then on it holds whom it doubts.
pub fn tap(cx: &mut Context, common: &mut Common, cards: &[Card]) -> Result<Carriers, Error> {
    let (seats, mut cards) = (common.keys.book.seats(), cards.to_vec());
    let is_named = |&it: &PersonId| cards.iter().any(|card| card.profile.person == it);
    if !seats.clears(cx.me) && seats.to_ask_about(cx.me).iter().all(is_named) {
        cards.extend(common.keys.book.card(cx.me));
    }
    invite_by(cx, common, &cards, Action::Tap, Seats::clears)
}

/// Signs the hold or the question that has waited for this node's turn.
pub fn take_turn(cx: &mut Context, common: &mut Common, has_message: bool) {
    if let Some(action) = common.keys.book.due_in_turn(cx.me, has_message) {
        tracing::debug!(?action, "its turn has come");
        _ = start(cx, common, action);
    }
}

/// Extends cuts to the messages that count here, as far as one update can, and says whether it did.
pub fn extend_cuts(cx: &mut Context, common: &mut Common) -> bool {
    let Common { keys, mail, .. } = common;
    mail.follow_cuts(&mut cx.records, cx.now, keys, false);
    let owed = mail.afterwords.owed(cx.unix_s).filter(|_| keys.book.seats().clears(cx.me));
    let Some(extents) = owed.filter(|_| common.quota.has_room_for_chores(cx)) else { return false };
    tracing::debug!(?extents, "extending cuts");
    let is_signed = start(cx, common, Action::Cut(extents.clone())).is_ok();
    debug_assert!(
        !is_signed
            || extents.iter().all(|it| {
                let cut = common.keys.book.cut_of(&cx.records, it.seat.0, it.seat.1);
                it.counts.minus(&cut.counts(it.run)).pieces() == 0
            }),
        "a member's own extension counts, or it would sign for ever"
    );
    is_signed
}

/// Whether this node has yet to extend the cut of a seat that has not ended by a leave alone.
fn owes_for_the_removed(cx: &Context, Common { keys, mail, .. }: &Common) -> bool {
    let mut seats = mail.afterwords.owed(cx.unix_s).into_iter().flatten().map(|it| it.seat);
    seats.any(|it| keys.book.cut_of(&cx.records, it.0, it.1).passages.is_empty())
}

fn invite_by(
    cx: &mut Context,
    common: &mut Common,
    cards: &[Card],
    action: fn(Vec<Invite>) -> Action,
    is_in: fn(&Seats, PersonId) -> bool,
) -> Result<Carriers, Error> {
    let seats = common.keys.book.seats();
    common.keys.book.may_tap(cx.me).then_some(()).ok_or(Error::NotAMember)?;
    cards.iter().try_for_each(|card| bar::check(cx, card.profile.person))?;
    let new = cards.iter().map(|card| (card.profile.person, card));
    let new: BTreeMap<_, _> = new.filter(|&(person, _)| !is_in(seats, person)).collect();
    if seats.standing().len() + new.keys().filter(|&&it| !seats.stands(it)).count() > MAX_MEMBERS {
        return Err(Error::GroupFull);
    }
    let invite = |(&person, card): (_, &&Card)| Invite {
        profile: card.profile.clone(),
        generation: seats.next_generation(person),
    };
    let invites: Vec<Invite> = new.iter().map(invite).collect();
    if invites.is_empty() {
        return Ok(BTreeMap::new());
    }
    Ok(carriers(start(cx, common, action(invites.clone()))?, &invites))
}

fn carriers(id: UpdateId, invites: &[Invite]) -> Carriers {
    let carrier =
        |it: &Invite| (it.profile.person, Carrier::Ledger { id, generation: it.generation });
    invites.iter().map(carrier).collect()
}

/// Begins to follow one person's part of a join. If the join does not name them, it has `otherwise`.
pub fn follow_join(
    cx: &mut Context,
    (common, reports): (&Common, &mut Reports),
    (person, carriers): (PersonId, &mut Carriers),
    otherwise: Carrier,
) -> UpdateId {
    let (kind, carrier) = (UpdateKind::Join(person), carriers.remove(&person));
    match carrier.zip(keyed_request(cx, common, person)) {
        Some((carrier, id)) => reports.start_as(cx, &common.keys, (id, kind), carrier),
        None => reports.start(cx, &common.keys, kind, carrier.unwrap_or(otherwise)),
    }
}

/// Starts a refresh of this node's leaf. It is no update of the ledger.
pub fn refresh(cx: &mut Context, common: &mut Common) -> Result<Carrier, Error> {
    common.keys.book.seats().standing_seat(cx.me).ok_or(Error::NotAMember)?;
    cx.emit(Output::RenewSessions);
    Ok(Carrier::Leaf(common.keys.refresh(&mut cx.local())))
}

/// Starts the removal of this person, if they have a seat, or wait for one, or are out for a lesser cause. It stays unsigned until this node
/// `is_caught_up` of the ledgers in reach, and then names the `requests` that have waited for it.
pub fn unseat(
    cx: &mut Context,
    common: &mut Common,
    (person, cause): (PersonId, Cause),
    requests: Vec<UpdateId>,
    is_caught_up: bool,
) -> Result<Carrier, Error> {
    let seats = common.keys.book.seats();
    seats.standing_seat(cx.me).ok_or(Error::NotAMember)?;
    let Seat { generation, state, .. } = seats.get(person).ok_or(Error::UnknownPerson)?;
    let is_graver = cause == Cause::Distrust && common.keys.book.is_out_without_cause(person);
    if state != SeatState::Standing && !is_graver && !common.waiting_list(cx).contains(&person) {
        return Ok(Carrier::ALREADY_DONE);
    }
    let generation = generation.min(seats.next_generation(person));
    let admins = common.keys.book.authority().admins;
    if person != cx.me && !admins.is_empty() && !admins.contains(&cx.me) {
        return Err(Error::NotAnAdmin);
    }
    // A removal puts out the guests whose joins it has not seen, and with them may go their right to
    // remove anyone. From an old disk it could so hide what that disk has forgotten.
    if !is_caught_up {
        return Ok(Carrier::Unsigned { generation, is_from_backup: false });
    }
    // Its turn will not come, and it may be the last who had those messages. Hundreds who leave together would all
    // sign for each other's, which speak for themselves.
    if person == cx.me && (common.is_small() || owes_for_the_removed(cx, common)) {
        extend_cuts(cx, common);
    }
    let strangers = common.keys.book.strangers_behind(cx.me, person);
    if !strangers.is_empty() {
        start(cx, common, Action::Hold(strangers))?;
    }
    // Nobody else could tell, after a summary, that it was this leave and no loss that left the group without admins.
    let is_awaited = |lost| cx.organisation.replacements().any(|it| it.0.lost == lost);
    if let Some(takeover) =
        (person == cx.me).then(|| common.keys.book.takeover(cx.me, is_awaited)).flatten()
    {
        _ = start(cx, common, Action::Set(takeover));
    }
    let seen = common.mail.inbox.seen(&cx.records, (person, generation));
    let is_for_loss =
        cause == Cause::Distrust && super::reported::is_reason(&cx.records, common, person);
    // Only an officer's notice says when a device was lost. Up to now its owner may have written, out of this node's reach.
    let own = if person == cx.me { &seen[..] } else { &[] };
    let passages =
        passages::own((&cx.records, &common.mail.inbox), (&common.keys.book, cx.me), own);
    let terms = Terms { is_for_loss, until_unix_s: Some(cx.unix_s), passages, ..cause.into() };
    let id = start(
        cx,
        common,
        Action::Remove { person, generation, seen, requests, loss: None, terms },
    )?;
    common.mail.afterwords.datings.on_signed(&cx.records, id);
    Ok(Carrier::Ledger { id, generation })
}

/// A removal of someone who has no seat on a disk that may be behind. It waits for the members' word.
pub fn unseat_if_seated(cx: &Context, common: &Common, person: PersonId) -> Result<Carrier, Error> {
    let seats = common.keys.book.seats();
    seats.standing_seat(cx.me).ok_or(Error::NotAMember)?;
    let generation = seats.get(person).map_or(0, |seat| seat.generation);
    Ok(Carrier::Unsigned { generation, is_from_backup: false })
}

/// Decides an invitation of someone whom this disk listed when it was asked for, and says whether it did.
///
/// It is made as soon as their seat turns out to have been ended by this node alone, which was then
/// before the request. Any other removal, or a leave, may have come after it, so the user is asked. While
/// the node `expects_more` from its listening, it neither asks nor calls the invitation already done.
pub fn sign_waiting_join(
    cx: &mut Context,
    common: &mut Common,
    reports: &mut Reports,
    expects_more: bool,
) -> bool {
    let book = &common.keys.book;
    let is_due = |&Request { person, is_of_this_run, latest, .. }: &Request| {
        let ended = book.seats().get(person).filter(|seat| seat.state == SeatState::Removed);
        // By the end of the listening a backup has been found out, if it can be.
        (is_of_this_run || latest.is_none() && !expects_more)
            && ended.is_some_and(|seat| {
                let mut removals =
                    book.all_removals(&cx.records, person, seat.generation).peekable();
                removals.peek().is_some() && removals.all(|it| it.author == cx.me)
            })
    };
    let mut waiting = reports.unsigned_joins().into_iter().map(|it| (is_due(&it), it));
    let Some((is_due, Request { at, person, .. })) = waiting.find(|it| it.0 || !expects_more)
    else {
        return false;
    };
    let carrier = if is_due {
        invite_again(cx, common, reports, person)
    } else if common.seats(person) {
        Carrier::ALREADY_DONE
    } else {
        common.asked.guests.push(person);
        Carrier::Untapped
    };
    reports.carry_again(&mut cx.records, at, carrier);
    true
}

/// Has the invitations wait as if unsigned that have come to nothing, by a removal that had not seen them.
/// One that has been applied stays so, unless only a lost life of this node's had removed its guest. One about which
/// the user is asked already stays so too.
pub fn unsign_stale_joins(cx: &mut Context, common: &Common, reports: &mut Reports) {
    let book = &common.keys.book;
    for (at, guest, join) in reports.fresh_joins() {
        if let Some(Seat { generation, .. }) = book.seats().get(guest)
            && !book.seats().stands(guest)
            && !common.asked.guests.contains(&guest)
            && book.holds(join)
            && book.seats().outcome(guest, join) == Outcome::Ended
            && book.removals(guest, generation).all(|it| !book.follows(it.id(), join))
            && (reports.is_pending(at)
                || book.seats().has_ended(guest, generation)
                    && book.removals(guest, generation).all(|it| it.author == cx.me))
        {
            reports.carry_instead(
                &mut cx.records,
                at,
                Carrier::Unsigned { generation, is_from_backup: false },
            );
        }
    }
}

/// Starts the join of a former member, and says what carries it.
fn invite_again(
    cx: &mut Context,
    common: &mut Common,
    reports: &mut Reports,
    guest: PersonId,
) -> Carrier {
    let card = common.keys.book.card(guest);
    match invite(cx, common, card.as_slice()).map(|mut carriers| carriers.remove(&guest)) {
        Ok(Some(carrier)) => {
            // A removal that was asked for later would have closed the invitation.
            reports.close_waiting_removals(&mut cx.records, |&it| it == guest);
            common.keys.head.await_readers(&mut cx.records, [guest].into_iter());
            common.emit(cx, GroupOutput::Tell(guest));
            carrier
        }
        Ok(None) => Carrier::ALREADY_DONE,
        Err(error) => Carrier::refused_for(error),
    }
}

/// Records a revocation, which ends that key's seat if it has one.
pub fn record_loss(cx: &mut Context, common: &mut Common, loss: Loss) -> Result<UpdateId, Error> {
    remove_for_loss(cx, common, loss.revocation.lost, loss)
}

/// Removes a lost key, or one of its puppets. That takes no admin.
pub fn remove_for_loss(
    cx: &mut Context,
    common: &mut Common,
    person: PersonId,
    loss: Loss,
) -> Result<UpdateId, Error> {
    let generation = common.keys.book.seats().generation_to_end(person);
    let until_unix_s = Some(loss.revocation.lost_at().min(cx.unix_s));
    let terms = Terms { until_unix_s, ..Cause::Distrust.into() };
    let (seen, loss) =
        (common.mail.inbox.seen(&cx.records, (person, generation)), Some(Box::new(loss)));
    start(
        cx,
        common,
        Action::Remove { person, generation, seen, requests: Vec::new(), loss, terms },
    )
}

/// Starts the join of the key that replaces a lost one, and makes it that one's successor key.
pub fn replace(
    cx: &mut Context,
    common: &mut Common,
    (notice, profile): (Notice, Signed<Profile>),
) -> Result<Carrier, Error> {
    bar::check(cx, profile.person)?;
    let seats = common.keys.book.seats();
    if seats.standing().len() >= MAX_MEMBERS && !seats.stands(profile.person) {
        return Err(Error::GroupFull);
    }
    let generation = seats.next_generation(profile.person);
    let ended = ended_seats(common, &[notice.lost]);
    let (invite, notice) = (Invite { profile, generation }, Box::new(notice));
    let id = start(cx, common, Action::Replace { invite, notice })?;
    carry_offices(cx, common, id, &ended);
    Ok(Carrier::Ledger { id, generation })
}

/// These people's latest seats, where a removal has ended those.
pub fn ended_seats(common: &Common, people: &[PersonId]) -> Vec<SeatId> {
    let ended = |it| common.keys.book.seats().get(it).filter(|it| it.state == SeatState::Removed);
    people.iter().filter_map(|&it| Some((it, ended(it)?.generation))).collect()
}

/// Has the seats of this node's latest join [continue](crate::ledger::offices) the `ended` ones, if those were admins'.
pub fn carry_offices(cx: &mut Context, common: &mut Common, join: UpdateId, ended: &[SeatId]) {
    if let Some(succession) = common.keys.book.draft_succession(join, ended) {
        let id = take(cx, common, succession);
        debug_assert!(common.keys.book.holds(id), "whoever may give a seat may give it its office");
    }
}

/// Takes back this node's seat.
pub fn reinstate(
    cx: &mut Context,
    common: &mut Common,
    grounds: Reinstatement,
) -> Result<UpdateId, Error> {
    let update = common.keys.book.draft_reinstatement(grounds).ok_or(Error::NotAMember)?;
    Ok(take(cx, common, update))
}

/// Starts a removal that was asked for before this node had heard from the group, and says whose.
/// It is of the seat that the person turns out to have, which may be a later one. So while the node
/// `expects_more` from its listening, it does not call the removal already done.
///
/// But one from a backup may have been answered before that later seat was given, and nothing need
/// show that. Only the user can say whether it is meant, so that seat becomes a question.
pub fn sign_waiting_removal(
    cx: &mut Context,
    common: &mut Common,
    reports: &mut Reports,
    expects_more: bool,
    may_leave: bool,
) -> Option<PersonId> {
    let mut waiting = reports.unsigned();
    waiting.retain(|request| may_leave || request.person != cx.me);
    let seats = common.keys.book.seats();
    let is_due = |request: &Request| {
        let seat = seats.standing_seat(request.person);
        seat.is_some_and(|seat| request.latest.is_none_or(|latest| seat.generation <= latest))
    };
    let first =
        waiting.iter().find(|it| is_due(it)).or(waiting.first().filter(|_| !expects_more))?;
    let person = first.person;
    let later_seat = seats.standing_seat(person).filter(|_| !is_due(first));
    // They were still listed meanwhile, so it may have been asked for more than once.
    waiting.retain(|request| request.person == person);
    let requests = waiting.iter().map(|request| request.id).take(tuning::MOST_REQUESTS).collect();
    let cause =
        waiting.iter().map(|request| reports.cause(request.at)).max_by_key(|it| it.is_grave())?;
    let carrier = match later_seat {
        Some(seat) => {
            let asked = Some((person, seat.generation)).filter(|_| person != cx.me);
            common.keys.book.ask(&mut cx.records, asked.into_iter());
            Ok(Carrier::ALREADY_DONE)
        }
        None => unseat(cx, common, (person, cause), requests, true),
    };
    let carrier = carrier.unwrap_or_else(Carrier::refused_for);
    for request in waiting {
        reports.carry_again(&mut cx.records, request.at, carrier);
    }
    Some(person)
}

/// Finds the removals that wait on this disk, and were signed after it was backed up. Signed once
/// more, such a one would end a seat that its person has been given since.
pub fn recognise_signed(cx: &mut Context, ledger: &Ledger, reports: &mut Reports) {
    for request in reports.unsigned() {
        if let Some(carrier) = signed_for(cx.me, ledger, request.id) {
            reports.carry_again(&mut cx.records, request.at, carrier);
        }
    }
}

/// The removal that this node has signed for a request, on this disk or a lost one.
pub fn signed_for(me: PersonId, ledger: &Ledger, request: UpdateId) -> Option<Carrier> {
    ledger.updates().filter(|update| update.author == me).find_map(|update| match &update.action {
        Action::Remove { generation, requests, .. } if requests.contains(&request) => {
            Some(Carrier::Ledger { id: update.id(), generation: *generation })
        }
        _ => None,
    })
}

/// The join of some of these people that the ledger has under the present retry key, which a lost disk has forgotten.
pub fn invited_for(cx: &Context, common: &Common, cards: &[Card]) -> Option<Carriers> {
    let (tag, people) =
        (cx.retry_tag?, BTreeSet::from_iter(cards.iter().map(|it| it.profile.person)));
    let (id, join) = common.keys.book.listed().find(|(_, it)| {
        it.author == cx.me
            && !it.invites().is_empty()
            && it.invites().iter().all(|it| people.contains(&it.profile.person))
            && it.has_tag(&cx.identity, tag)
    })?;
    Some(carriers(id, join.invites()))
}

/// The ID of a request to add or remove someone, if it has a retry key. A removal names it, so no lost disk forgets it.
pub fn keyed_request(cx: &Context, common: &Common, person: PersonId) -> Option<UpdateId> {
    let secret = || *cx.identity.derive_key("tidewater request ids");
    cx.retry_tag
        .map(|tag| UpdateId(crate::codec::hash("request id", &(secret(), tag, common.id, person))))
}

/// Starts again the updates that fell through no fault of this node's seat.
pub fn restart_fallen(
    cx: &mut Context,
    common: &mut Common,
    reports: &mut Reports,
    is_caught_up: bool,
) {
    if let Some(name) = common.keys.book.fallen_name.take() {
        _ = rename(cx, common, &name);
    }
    while common.quota.may_start(cx)
        && let Some((at, kind)) = reports.next_fallen(cx, &common.keys)
    {
        let carrier = match kind {
            UpdateKind::Join(person) => {
                let card = common.keys.book.card(person);
                invite(cx, common, card.as_slice()).map(|mut carriers| carriers.remove(&person))
            }
            UpdateKind::Remove(person) => {
                unseat(cx, common, (person, reports.cause(at)), Vec::new(), is_caught_up).map(Some)
            }
            UpdateKind::Refresh => Ok(None),
        };
        let carrier = match carrier {
            Err(Error::GroupFull) => Carrier::Closed(UpdateState::Refused(Refusal::GroupFull)),
            Err(Error::NotAnAdmin) => Carrier::Closed(UpdateState::Refused(Refusal::NotAnAdmin)),
            other => other.ok().flatten().unwrap_or(Carrier::ALREADY_DONE),
        };
        reports.carry_again(&mut cx.records, at, carrier);
    }
}

pub fn rename(cx: &mut Context, common: &mut Common, name: &str) -> Result<(), Error> {
    choose(cx, common, Action::Rename(name.to_owned())).map(|_| ())
}

pub fn set(cx: &mut Context, common: &mut Common, setting: Setting) -> Result<(), Error> {
    choose(cx, common, Action::Set(setting)).map(|_| ())
}

/// Changes the group's name, or one of its settings.
pub fn choose(cx: &mut Context, common: &mut Common, action: Action) -> Result<UpdateId, Error> {
    common.quota.check_own_update(cx, &common.keys.book)?;
    start(cx, common, action)
}

/// Whether the ledger has this choice under the retry key that it is now asked for with, which a lost disk has forgotten.
pub fn has_chosen(cx: &Context, common: &Common, action: &Action) -> bool {
    let book = &common.keys.book;
    // The ended seats in a list of admins are no part of the request.
    let gist = |action: &Action| {
        let mut action = action.clone();
        if let Action::Set(Setting::Admins(list)) = &mut action {
            list.retain(|it| !book.seats().has_ended(it.0, it.1));
        }
        action
    };
    cx.retry_tag.is_some_and(|tag| {
        let mut own = book.updates().filter(|it| it.author == cx.me);
        own.any(|it| gist(&it.action) == gist(action) && it.has_tag(&cx.identity, tag))
    })
}

/// The seats of these members, for a list by which only they add and remove.
pub fn admins(cx: &Context, common: &Common, admins: &[PersonId]) -> Result<Vec<SeatId>, Error> {
    let Authority { admins: present, .. } = common.keys.book.authority();
    let seat = |&it: &PersonId| Some((it, common.keys.book.seats().standing_seat(it)?.generation));
    let seats: Option<BTreeSet<_>> = admins.iter().map(seat).collect();
    let seats = seats.ok_or(Error::UnknownPerson)?;
    // A claimant has the right on paper, and is held to the wait.
    if common.seats(cx.me) && !present.is_empty() && !present.contains(&cx.me) {
        return Err(Error::NotAnAdmin);
    }
    Ok(seats.into_iter().collect())
}

/// Tells the group this node's name and address if it has old ones, and says whether it did.
pub fn introduce(cx: &mut Context, common: &mut Common) -> bool {
    let known = common.keys.book.profile(cx.me).filter(|_| common.seats(cx.me));
    let is_outdated = known.is_some_and(|known| {
        known != cx.own.profile() && cx.own.supersedes(&cx.identity, &mut cx.records, known)
    });
    let is_outdated = is_outdated || known.is_some() && is_introduction_lost(cx, common);
    // After a wipe, the certificate has just come back.
    cx.own.profile().organisation().inspect(|&id| _ = cx.organisation.join(id));
    is_outdated && start(cx, common, Action::Introduce(cx.own.profile().clone())).is_ok()
}

/// Whether the ledger has only an older profile of this node's, though it once had a newer. It is gone
/// through once for each change.
fn is_introduction_lost(cx: &Context, common: &mut Common) -> bool {
    let (book, own) = (&common.keys.book, cx.own.profile());
    if common.introduced == Some(book.digest()) {
        return false;
    }
    let named = book.named().filter(|it| it.person == cx.me).max_by_key(|it| it.version);
    let is_lost = named.is_some_and(|it| it.version < own.version && !it.says_the_same_as(own));
    common.introduced = (!is_lost).then(|| book.digest());
    is_lost
}

/// Starts the updates that the ledger itself calls for, and says whether there were any.
pub fn mend(cx: &mut Context, common: &mut Common, reports: &mut Reports) -> bool {
    let digest = common.keys.book.digest();
    if common.keys.book.watch_claim(cx.now) {
        // What was refused before may be taken now.
        common.sync.ledgers.on_change(digest, false);
    }
    while common.quota.may_start(cx)
        && common.quota.has_room_for_chores(cx)
        && let Some(chore) = common.keys.book.next_chore(cx.now, cx.me)
        && start(cx, common, chore).is_ok()
    {}
    let period = summary_period(cx, common);
    if common.keys.book.fold(&mut cx.records, cx.me, period) {
        reports.on_folded(&mut cx.records, &common.keys.book);
    }
    common.keys.book.digest() != digest
}

fn summary_period(cx: &Context, common: &Common) -> usize {
    // Two sides that have each folded away what they shared can't tell each other who is who.
    // Where hardly anyone has joined, nobody is going on by themselves.
    let has_joined = || {
        let standing = common.keys.book.seats().standing();
        8 * standing.iter().filter_map(|&it| common.keys.leaves.get(it)).count() > standing.len()
    };
    let is_split = common.mesh.was_split(cx.now) && has_joined();
    // Anyone can feign a split, by seating keys that never answer.
    let keeps_more = is_split && common.quota.has_room_to_spare(cx);
    let least = tuning::SPLIT_SUMMARY_PERIOD * usize::from(keeps_more);
    cx.summary_period.unwrap_or_else(|| common.keys.book.summary_period().max(least))
}

/// Starts an update that follows all that this node holds, however many heads that has.
///
/// Only updates make a ledger grow, so whoever makes one also makes the summary that is due.
pub(super) fn start(
    cx: &mut Context,
    common: &mut Common,
    action: Action,
) -> Result<UpdateId, Error> {
    let draft = common.keys.book.draft(cx.me, action.clone()).ok_or(Error::NotAMember)?;
    common.keys.book.permits(&draft).then_some(()).ok_or(match action {
        Action::Set(Setting::Admins(_)) => Error::NotYoursToChoose,
        Action::Set(Setting::Claim(_)) => Error::NothingToClaim,
        _ => Error::NotAnAdmin,
    })?;
    common.quota.may_start(cx).then_some(()).ok_or(Error::Busy)?;
    common.quota.on_start(cx);
    while common.keys.book.is_frayed() {
        let merge = sign(cx, common, Action::Merge)?;
        common.keys.book.holds(merge).then_some(()).ok_or(Error::NotAMember)?;
    }
    // Whoever comes in by this update, or begins at a summary, must find every open question and answer.
    while let Some(untold) = common.keys.book.untold_questions() {
        let id = sign(cx, common, untold.clone())?;
        common.keys.book.holds(id).then_some(()).ok_or(Error::NotAMember)?;
        if untold == action {
            return Ok(id);
        }
    }
    let is_asking = common.keys.book.open_questions().next().is_some()
        || common.losses.suspects().next().is_some();
    if !is_asking && common.keys.book.is_summary_due(summary_period(cx, common)) {
        summarise(cx, common)?;
    }
    sign(cx, common, action)
}

/// Signs a summary, unless that would bring back an overruled time to keep which this node may not choose away.
fn summarise(cx: &mut Context, common: &mut Common) -> Result<(), Error> {
    if let Some(keep) = common.keys.book.restated_keep() {
        if !common.keys.book.may_choose(cx.me, &keep) {
            return Ok(());
        }
        sign(cx, common, keep)?;
    }
    sign(cx, common, Action::Summary(common.keys.book.summary().hash())).map(drop)
}

fn sign(cx: &mut Context, common: &mut Common, action: Action) -> Result<UpdateId, Error> {
    let update = common.keys.book.draft(cx.me, action).ok_or(Error::NotAMember)?;
    Ok(take(cx, common, update))
}

/// Signs an update, and takes it. It goes out when the group settles, in a commit if it can.
fn take(cx: &mut Context, common: &mut Common, update: Update) -> UpdateId {
    let update = Update { is_in_doubt: common.is_in_doubt(), ..update };
    debug_assert!(
        !matches!(update.action, Action::Join(_) | Action::Hold(_))
            || common.keys.book.untold_questions().is_none(),
        "a join or a hold follows the questions and answers that its author knows of"
    );
    debug_assert!(
        !matches!(update.action, Action::Summary(_))
            || common.keys.book.open_questions().next().is_none(),
        "no summary hides an open question"
    );
    debug_assert!(
        !matches!(update.action, Action::Summary(_))
            || common.keys.book.restated_keep().is_none() && !common.keys.book.awaits_amendment(),
        "no summary gives back what a removal or an unmaking has taken"
    );
    let (id, update) = (update.id(), signed(cx, update));
    reminders::note_signed(&mut cx.records, common.id, id, cx.own.profile().card);
    common.keys.book.add(&mut cx.records, &update);
    common.on_updates(cx, std::slice::from_ref(&update));
    common.keys.on_start(update);
    id
}

/// What a retry must not do again has the retry key in its signature. A removal names its request instead.
fn signed(cx: &Context, update: Update) -> SignedUpdate {
    use Action::{Found, Join, Rename, Set, Tap};
    let is_tagged = matches!(update.action, Found { .. } | Join(_) | Tap(_) | Rename(_) | Set(_));
    let Some(tag) = cx.retry_tag.filter(|_| is_tagged) else {
        return Arc::new(Signed::new(&cx.identity, update));
    };
    let update = Signed::tagged(&cx.identity, update, tag);
    debug_assert!(update.is_genuine());
    Arc::new(update)
}
