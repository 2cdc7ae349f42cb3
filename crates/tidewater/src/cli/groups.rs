//! `tidewater group`, and a group's state in plain words.

use anyhow::Result;
use tidewater_core::{
    GroupId, PersonId,
    api::{
        Group, Member, OtherSide, Refusal, SeatState, Standing, Succession, TreeEpoch, UpdateKind,
        UpdateReport, UpdateState, WaitReason,
    },
};

use super::{
    admit,
    args::{GroupCommand, Retry},
    disk::KeepTime,
    lookup,
    organisation::{self, replacement, returning},
    output::{Output, short},
    reach,
};
use crate::{
    api::{
        groups::{
            Admins, Cards, Created, Decision, Done, Guests, Joins, Keep, PassedOver, Started,
            Staying,
        },
        node::{Me, Name},
        organisation::{PutBack, Returned, Returns},
    },
    client::Client,
};

pub fn run(command: GroupCommand, retry: &Retry, client: &Client, out: Output) -> Result<()> {
    let path = |group: &str, rest: &str| {
        lookup::group(client, group).map(|id: GroupId| format!("/v1/groups/{id}{rest}"))
    };
    let update = |group: &str, rest: &str| path(group, &format!("{rest}{}", retry.query()));
    let lookalikes = lookup::lookalikes(client)?;
    let Me { id: me, .. } = client.get("/v1/me")?;
    let summary = |group: &Group| summary(&lookalikes.label_in_line(group.clone()), me);
    let details = |group: &Group| details(&lookalikes.label_in_line(group.clone()), me);
    let view = |group: &str| client.get(&path(group, "")?).map(|it| lookalikes.label_in_line(it));
    let started = |update: Started| out.show(update, |it| format!("Started update {}.", it.update));
    let done = |done: Done, word: &str| out.show(done, |_| word.to_owned());
    match command {
        GroupCommand::List => out.list(client.get("/v1/groups")?, "No groups yet.", summary),
        GroupCommand::Create { name } => {
            let path = format!("/v1/groups{}", retry.query());
            out.show(client.post(&path, Name { name })?, |Created { id }| id.to_string())
        }
        GroupCommand::Show { group } => out.show(client.get(&path(&group, "")?)?, details),
        GroupCommand::Accept { group } => {
            done(client.post(&path(&group, "/accept")?, ())?, "Accepted.")
        }
        GroupCommand::Delete { group } => done(client.delete(&path(&group, "")?)?, "Deleted."),
        GroupCommand::Rename { group, name } => {
            out.show(client.put(&update(&group, "/name")?, Name { name })?, summary)
        }
        GroupCommand::Keep { group, time: KeepTime(keep_s) } => {
            out.show(client.put(&update(&group, "/keep")?, Keep { keep_s })?, summary)
        }
        GroupCommand::Admins { group, people, anyone: _ } => {
            let admins = Admins { admins: everyone(&people, client)? };
            out.show(client.put(&update(&group, "/admins")?, admins)?, details)
        }
        GroupCommand::Claim { group } => {
            out.show(client.post(&update(&group, "/admins/claim")?, ())?, summary)
        }
        GroupCommand::Add { group, cards } => add(&update(&group, "/members")?, cards, client, out),
        GroupCommand::Admit { file } => admit::run(&file, client, out),
        GroupCommand::Remove { group, person, for_cause } => {
            started(remove(&path(&group, "")?, (&person, for_cause), retry, client)?)
        }
        GroupCommand::LetIn { group, people } => {
            let_in(&view(&group)?, &update(&group, "/waiting-list")?, &people, client, out)
        }
        GroupCommand::Unite { group, code } => decide(&view(&group)?, &code, true, client, out),
        GroupCommand::ShutOut { group, code } => decide(&view(&group)?, &code, false, client, out),
        GroupCommand::Leave { group } => started(leave(&path(&group, "")?, me, retry, client)?),
        GroupCommand::Refresh { group } => started(client.post(&update(&group, "/refresh")?, ())?),
        GroupCommand::Withdraw { group, people, remove } => {
            out.show(withdraw(&group, &people, &remove, client)?, summary)
        }
        GroupCommand::PassOver { group, people, all: _ } => pass_over(group, &people, client, out),
        GroupCommand::BringBack { group, people } => {
            let people = returning(client, &path(&group, "")?, &people)?;
            let returned = client.post(&update(&group, "/returns")?, Returns { people })?;
            out.show(returned, describe_return)
        }
        GroupCommand::PutBack { group, no } => {
            out.show(client.post(&update(&group, "/changed")?, PutBack { put_back: !no })?, details)
        }
        GroupCommand::Confirm { group, lost, removed_as_lost } => {
            let new = replacement(client, &path(&group, "")?, &lost, removed_as_lost)?;
            started(client.put(&update(&group, &format!("/replacements/{new}"))?, ())?)
        }
        GroupCommand::Updates { group } => {
            let (updates, group) = (client.get(&path(&group, "/updates")?)?, view(&group)?);
            out.list(updates, "None yet.", |update| describe_update(&group, update))
        }
        GroupCommand::Epochs { group } => epochs(&path(&group, "/epochs")?, client, out),
    }
}

fn epochs(path: &str, client: &Client, out: Output) -> Result<()> {
    out.list(client.get(path)?, "None yet.", describe_epoch)
}

fn everyone(people: &[String], client: &Client) -> Result<Vec<PersonId>> {
    people.iter().map(|person| lookup::person(client, person)).collect()
}

fn remove(
    path: &str,
    (person, for_cause): (&str, bool),
    retry: &Retry,
    client: &Client,
) -> Result<Started> {
    let (person, retry) = (lookup::person(client, person)?, retry.query().replace('?', "&"));
    client.delete(&format!("{path}/members/{person}?for_cause={for_cause}{retry}"))
}

fn leave(path: &str, me: PersonId, retry: &Retry, client: &Client) -> Result<Started> {
    let Group { authority, members, .. } = client.get(path)?;
    let started = client.post(&format!("{path}/leave{}", retry.query()), ())?;
    if authority.admins == [me] && members.len() > 1 {
        eprintln!("WARNING  you were its only admin, so any member can add and remove now");
    }
    Ok(started)
}

fn describe_return(Returned { updates, refused }: &Returned) -> String {
    match refused {
        None => format!("Others brought back: {}.", updates.len()),
        Some(why) => format!("The others are still out: {why}."),
    }
}

/// With no cards, it reads them from standard input.
fn add(path: &str, people: Vec<String>, client: &Client, out: Output) -> Result<()> {
    let mut cards = lookup::cards(client, people)?;
    if cards.is_empty() {
        let mut bytes = Vec::new();
        std::io::Read::read_to_end(&mut std::io::stdin(), &mut bytes)?;
        for (number, line) in (1..).zip(encoding_rs::UTF_8.decode(&bytes).0.lines()) {
            for card in line.split_whitespace() {
                if let Err(error) = tidewater_core::read_card(card) {
                    let mut problem = crate::api::Problem::from(error);
                    problem.message = format!("nobody was added; line {number}: {problem}");
                    return Err(problem.into());
                }
                cards.push(card.to_owned());
            }
        }
    }
    let people = cards.iter().flat_map(|it| tidewater_core::read_card(it)).map(|it| it.id);
    let invited = std::collections::BTreeSet::from_iter(people).len();
    let joins: Joins = client.post(path, Cards { cards })?;
    out.show(joins, |Joins { moved, .. }| {
        let moved = moved.iter().map(|&id| format!("\n{} has a new address.", short(id)));
        format!("People invited: {invited}.{}", String::from_iter(moved))
    })
}

/// With no people, it lets in all who wait.
fn let_in(
    group: &Group,
    path: &str,
    people: &[String],
    client: &Client,
    out: Output,
) -> Result<()> {
    // Where nobody is left, the user is on the list too.
    let lists_others = group.waiting_list.len() > usize::from(group.members.is_empty());
    anyhow::ensure!(
        !people.is_empty() || lists_others || group.waiting_singly.is_empty(),
        "name those of them whom you mean: {}",
        names(group, &group.waiting_singly)
    );
    let people =
        if people.is_empty() { group.waiting_list.clone() } else { everyone(people, client)? };
    anyhow::ensure!(!people.is_empty(), "nobody waits to be let in");
    let told = format!("Let in {}.", names(group, &people));
    out.show(client.post(path, Guests { people })?, |_: &Joins| told.clone())
}

/// The code makes sure that the answer is to the names that the user has read.
fn decide(group: &Group, code: &str, take: bool, client: &Client, out: Output) -> Result<()> {
    let side = group.other_side.as_ref().filter(|it| short(it.id) == code);
    let Some(&OtherSide { id, .. }) = side else {
        anyhow::bail!("no question has that code now: see `group show`")
    };
    let path = format!("/v1/groups/{}/other-side", group.id);
    out.show(client.post(&path, Decision { id, take })?, |group: &Group| {
        let members = Vec::from_iter(group.members.iter().map(|it| it.id));
        let questions = questions(group).into_iter().map(|it| format!("\n{it}"));
        format!("Members: {}.{}", names(group, &members), String::from_iter(questions))
    })
}

fn describe_other_side(group: &Group, side: &OtherSide) -> String {
    let names = |people: &[PersonId]| {
        let name =
            |it| side.names.get(it).map_or(short(*it), |name| format!("{name} ({})", short(*it)));
        Vec::from_iter(people.iter().map(name)).join(", ")
    };
    let changes = [("adds", &side.adds), ("removes", &side.removes)].into_iter();
    let changes =
        changes.filter(|it| !it.1.is_empty()).map(|it| format!("{} {}", it.0, names(it.1)));
    let keep = side.keep_s.map(|_| format!("has messages {}", KeepTime(side.keep_s)));
    let (changes, code) = (Vec::from_iter(changes.chain(keep)).join("; "), short(side.id));
    format!(
        "Removed here, and went on changing the group: {}. That {changes}. `group unite {id} {code}` if \
         they were only out of reach, or else `group shut-out {id} {code}`?",
        names(&side.authors),
        id = short(group.id),
    )
}

/// A lost device's guests stay only by name.
fn withdraw(group: &str, people: &[String], remove: &[String], client: &Client) -> Result<Group> {
    let path = &format!("/v1/groups/{}", lookup::group(client, group)?);
    let group: Group = client.get(path)?;
    let (mut stay, remove) = (everyone(people, client)?, everyone(remove, client)?);
    let unasked = Vec::from_iter(stay.iter().copied().filter(|it| !group.questions.contains(it)));
    anyhow::ensure!(unasked.is_empty(), "there is no question about {}", names(&group, &unasked));
    if stay.is_empty() {
        stay.extend(group.questions.iter().filter(|it| !group.suspects.contains(it)));
    }
    anyhow::ensure!(stay.len() + remove.len() > 0, "nobody is removed and still in");
    client.post(&format!("{path}/questions"), Staying { stay, remove })
}

/// With no people, it passes over all who are unheard.
fn pass_over(group: Option<String>, people: &[String], client: &Client, out: Output) -> Result<()> {
    let group = group.map(|it| lookup::group(client, &it)).transpose()?;
    let path = &group.map_or("/v1/unheard".to_owned(), |id| format!("/v1/groups/{id}/unheard"));
    let people = people.iter().map(|person| lookup::person(client, person));
    let mut passed = PassedOver { people: people.collect::<Result<_>>()? };
    for person in &passed.people {
        client.delete::<Group>(&format!("{path}/{person}"))?;
    }
    if passed.people.is_empty() {
        passed = client.delete(path)?;
    }
    out.show(passed, |it| format!("People passed over: {}.", it.people.len()))
}

/// Whom a group's messages wait for, and what the user can do about it, if that is anyone.
pub fn describe_unheard(group: &Group) -> Option<String> {
    let mut names = names(group, &group.unheard);
    if group.more_unheard > 0 {
        names += &format!(" and {} more", group.more_unheard);
    }
    let members = Vec::from_iter(group.members.iter().map(|it| &*it.name)).join(", ");
    let way_on = format!(
        "`tidewater group pass-over {}` sends without them, and whoever was removed may then read \
         along. Look over the members first: {members}.",
        short(group.id)
    );
    match group {
        Group { is_in_doubt: true, unheard, .. } if !unheard.is_empty() => Some(format!(
            "Messages wait for an answer from {names}. This device has lost data, and they may know \
             of a removal or a message that it has forgotten. {way_on}"
        )),
        Group { is_alone: true, .. } => Some(format!(
            "Messages wait until any member answers, since a device that was put back from an image \
             could have forgotten a removal. They then go by themselves, so pass over only to send mail. {way_on}"
        )),
        _ if names.is_empty() => None,
        _ => Some(format!("Messages wait for an answer from {names}. The network may be busy.")),
    }
}

/// What to tell someone who has just written, if that may wait for long.
pub fn describe_wait(group: &Group) -> Option<String> {
    // Keys change in a moment, and by themselves.
    let reason = group.waiting.filter(|&it| it != WaitReason::Rekeying)?;
    let (id, why) = (short(group.id), why_waiting(reason));
    let way_on = match reason {
        WaitReason::Listening => format!(
            "If some are switched off, `tidewater group show {id}` names them in a few seconds, and \
             `tidewater group pass-over {id}` then sends without them."
        ),
        _ => format!("See `tidewater group show {id}`."),
    };
    let way_on = describe_unheard(group).unwrap_or(way_on);
    Some(format!("The message is only on this device, and waits {why}. {way_on}"))
}

/// A group in one line.
pub fn summary(group: &Group, me: PersonId) -> String {
    let mut notes = vec![match group.standing {
        Standing::Out => "you are not a member".to_owned(),
        Standing::Refused => "your invitation was refused; ask an admin to add you".to_owned(),
        Standing::Stranded => "nobody in reach has the changes that you missed".to_owned(),
        _ => reach::headcount(group.members.iter().filter(|member| member.id != me)),
    }];
    notes.extend(group.is_request.then(|| "A REQUEST: accept or decline it".to_owned()));
    notes.extend((group.standing == Standing::Schism).then(|| "split into two groups".to_owned()));
    let two_faced = group.members.iter().filter(|member| group.two_faced.contains(&member.id));
    notes.extend(two_faced.map(|it| format!("{} tells members different things", it.name)));
    notes.extend(group.keep_s.map(|_| format!("messages are {}", KeepTime(group.keep_s))));
    let claimant = group.authority.claimant.map(|person| name(group, person));
    notes.extend(
        claimant.map(|it| format!("{it} becomes an admin unless one answers within an hour")),
    );
    notes.extend(
        group
            .changed_by_lost
            .as_ref()
            .map(|_| "a lost device changed its settings: see `group show`".to_owned()),
    );
    let is_asked = group.may_bring_back
        || !group.replacements.is_empty()
        || !group.waiting_list.is_empty()
        || !group.waiting_singly.is_empty();
    notes.extend(
        group.other_side.as_ref().map(|_| "CHANGES FROM A SPLIT WAIT: see `group show`".to_owned()),
    );
    notes.extend(is_asked.then(|| "SOMEONE WAITS TO BE LET IN: see `group show`".to_owned()));
    notes.extend((group.to_go > 0).then(|| format!("catching up, {} to go", group.to_go)));
    notes.extend(group.waiting.map(|reason| format!("messages wait {}", why_waiting(reason))));
    let is_held_up = group.is_in_doubt && !group.unheard.is_empty();
    notes.extend(is_held_up.then(|| "NOT EVERYONE HAS ANSWERED: see `group show`".to_owned()));
    format!("{}  {}: {}", short(group.id), group.name, notes.join("; "))
}

/// Follows "messages wait".
pub fn why_waiting(reason: WaitReason) -> &'static str {
    match reason {
        WaitReason::Listening => "until this device has heard the other members",
        WaitReason::Joining => "until this device has the group's keys",
        WaitReason::Rekeying => "until the keys have changed, as after a removal",
        WaitReason::Question => "until you answer about some members: see `group show`",
    }
}

fn details(group: &Group, me: PersonId) -> String {
    let mut text = vec![summary(group, me), format!("ID               {}", group.id)];
    let admins: Vec<_> = group.authority.admins.iter().map(|&it| name(group, it)).collect();
    let who = if admins.is_empty() { "anyone".to_owned() } else { admins.join(", ") };
    text.push(format!("adds and removes {who}"));
    if let Some(epoch) = &group.epoch {
        text.push(format!("epoch            {}", epoch.id.height));
        text.push(format!("epoch hash       {}", epoch.id.hash));
        text.push(format!("key fingerprint  {}", epoch.key_fingerprint));
    }
    text.extend(
        group.members.iter().chain(&group.former).map(|member| describe_member(group, member, me)),
    );
    text.extend(describe_unheard(group));
    text.extend(questions(group));
    if !group.unsent.is_empty() {
        let count = group.unsent.len();
        text.push(format!(
            "Messages of yours that were not sent: {count}. See `tidewater unsent`."
        ));
    }
    text.extend(group.parted.iter().map(|&person| {
        format!("{} is with the other side of the split. `group remove`?", name(group, person))
    }));
    if !group.wronged.is_empty() {
        let names = names(group, &group.wronged);
        let cure = if group.may_bring_back {
            "`group bring-back`?"
        } else {
            "Ask a member or an officer."
        };
        text.push(format!("A lost device put out {names}. {cure}"));
    }
    text.extend(group.replacements.iter().map(|Succession { old, new, officer, .. }| {
        format!("{} has the new device {new}, says {officer}. `group confirm`?", name(group, *old))
    }));
    text.join("\n")
}

/// What the user is asked about members.
fn questions(group: &Group) -> Vec<String> {
    let mut text = Vec::from_iter(group.other_side.iter().map(|it| describe_other_side(group, it)));
    let (suspects, removed): (Vec<_>, Vec<_>) =
        group.questions.iter().partition(|it| group.suspects.contains(it));
    let (disputed, singly): (Vec<_>, Vec<_>) =
        group.waiting_singly.iter().partition(|it| group.lost_devices_guests.contains(it));
    let questions = [
        (&removed, "Removed, and still in", "`group remove` or `group withdraw`"),
        (
            &suspects,
            "Perhaps let in by the thief of a lost device",
            "`group remove` or `group withdraw`",
        ),
        (
            &group.waiting_list,
            "Invited by someone who was removed meanwhile",
            "`group let-in` or `group remove`",
        ),
        (
            &disputed,
            "Put out as a lost device's guests, whether its owner or its thief let them in",
            "`group let-in` with each name that you are sure of, or `group remove`",
        ),
        (
            &singly,
            "Invited likewise, but once removed, or not to be trusted unseen",
            "`group let-in` with each name, or `group remove`",
        ),
    ];
    for (people, what, answers) in questions.into_iter().filter(|it| !it.0.is_empty()) {
        text.push(format!("{what}: {}. {answers}?", names(group, people)));
    }
    if let Some(changed) = &group.changed_by_lost {
        let keep = changed.keep_s.map(|it| format!("messages were {}", KeepTime(Some(it))));
        let admins = changed.admins.as_ref().map(|it| match &it[..] {
            [] => "there were no admins".to_owned(),
            all => format!("the admins were {}", names(group, all)),
        });
        let (by, was) = (name(group, changed.by), Vec::from_iter(keep.into_iter().chain(admins)));
        text.push(format!(
            "Before a change by the lost device of {by}, {}. If that was a thief's, `group put-back`; if not, add --no.",
            was.join(", and ")
        ));
    }
    text
}

/// A person's name, and the start of their ID, since two may have one name.
pub fn name(group: &Group, person: PersonId) -> String {
    let listed = group.members.iter().chain(&group.former).find(|member| member.id == person);
    match listed.map(|it| &it.name).or(group.unheard_names.get(&person)) {
        Some(name) => format!("{name} ({})", short(person)),
        None => short(person),
    }
}

fn names(group: &Group, people: &[PersonId]) -> String {
    Vec::from_iter(people.iter().map(|&it| name(group, it))).join(", ")
}

fn describe_member(group: &Group, member: &Member, me: PersonId) -> String {
    let state = match member.seat {
        SeatState::Standing if member.id == me => "you".to_owned(),
        SeatState::Standing => reach::describe(member),
        _ if member.is_removed => "removed or left".to_owned(),
        _ if group.waiting_list.contains(&member.id)
            || group.waiting_singly.contains(&member.id) =>
        {
            "waits to be let in".to_owned()
        }
        _ => "their invitation was cancelled; add them again".to_owned(),
    };
    let origin = match member.added_by {
        own if own == member.id && member.generation == 0 => "started the group".to_owned(),
        own if own == member.id => "came back with an officer's leave".to_owned(),
        inviter => format!("added by {}", name(group, inviter)),
    };
    let lost = member.is_lost.then(|| "LOST DEVICE".to_owned());
    let mark = lost.or(member.verified.as_ref().map(organisation::standing));
    let mark = mark.map(|mark| format!(" [{mark}]")).unwrap_or_default();
    format!("  {}{mark}  {}, {origin}: {state}", short(member.id), member.name)
}

fn describe_update(group: &Group, update: &UpdateReport) -> String {
    let what = match update.kind {
        UpdateKind::Join(person) => format!("add {}", name(group, person)),
        UpdateKind::Remove(person) => format!("remove {}", name(group, person)),
        UpdateKind::Refresh => "refresh".to_owned(),
    };
    // The word on a join is about one seat, which may have ended before this device knew.
    let is_guest_out = matches!(update.kind, UpdateKind::Join(guest)
        if group.members.iter().all(|member| member.id != guest));
    let state = match update.state {
        UpdateState::Applied | UpdateState::Refused(Refusal::AlreadyDone) if is_guest_out => {
            "they are not in the group, because they have left or been removed"
        }
        UpdateState::Pending if matches!(update.kind, UpdateKind::Join(it) if group.waiting_singly.contains(&it)) => {
            "they are not in the group, because they have left or been removed; `group let-in` with their name adds them"
        }
        UpdateState::Pending => "being applied",
        UpdateState::Applied if update.settled => "applied",
        UpdateState::Applied => "applied here, but it has reached no other member yet",
        UpdateState::Refused(Refusal::StarterLostSeat) => {
            "refused, because you were removed by someone who had not seen it"
        }
        UpdateState::Refused(Refusal::GroupFull) => "refused, because the group is full",
        UpdateState::Refused(Refusal::AlreadyDone) => "refused, because it was already done",
        UpdateState::Refused(Refusal::Superseded) => {
            "dropped, because you then asked for the opposite"
        }
        UpdateState::Refused(Refusal::NotAnAdmin) => "refused, because only admins may do that now",
        UpdateState::Refused(Refusal::RemovedForCause) => {
            "refused, because they had been removed for cause"
        }
    };
    format!("{}  {what}: {state}", short(update.id))
}

fn describe_epoch(epoch: &TreeEpoch) -> String {
    let parent = epoch.parent.map_or("a root".to_owned(), |hash| format!("on {}", short(hash)));
    let branch = if epoch.on_my_branch { "" } else { " (another branch)" };
    let (hash, author) = (short(epoch.id.hash), short(epoch.author));
    format!("{:5}  {hash}  {parent}, by {author}{branch}", epoch.id.height)
}
