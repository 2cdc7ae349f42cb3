//! One line of a conversation, and how it is read from its row.

use rusqlite::{
    Params, Result, Row, params,
    types::{FromSql, FromSqlError, FromSqlResult, ValueRef},
};
use serde::{Serialize, de::DeserializeOwned};
use tidewater_core::{
    GroupId, MessageId, PersonId,
    api::{Delivery, Event, Fate, Happening, Message, Version},
};
use utoipa::ToSchema;

use super::{Index, Pin, Place, place::short, read_marks};

/// More than the list of groups shows of a text.
const LINE_CHARS: usize = 200;

/// A message, or a notice about the group.
#[derive(Debug, Serialize, ToSchema)]
pub struct Entry {
    /// Its conversation.
    pub group: GroupId,
    /// Where it stands.
    pub place: Place,
    /// Counts the entries of all conversations in the order in which this node got them.
    pub arrival: i64,
    /// The event behind it. An update has an entry only if it was refused or had to be applied
    /// again, and that entry holds the latest report. A message that was offered `ahead` keeps its
    /// entry, which holds the `shown` event once the missing ones have come.
    pub what: Happening,
    /// When that happened, by this node's clock, if it was recorded.
    pub at_unix_s: Option<u64>,
    /// Whether it is another's message that the user has not seen.
    pub unread: bool,
    /// Whether the user had read past its place when it came.
    pub late: bool,
    /// For this node's own messages, how far they have come.
    pub delivery: Option<Delivery>,
    /// Since when.
    #[serde(skip)]
    pub delivery_at_unix_s: Option<u64>,
    /// The message that it answers, if that is here.
    pub quoted: Option<Message>,
    /// The version that it corrects or withdraws, if that is here.
    pub replaces: Option<Message>,
    /// What its sender has made of it since.
    pub fate: Option<Fate>,
    /// The same for the message that it answers.
    pub quoted_fate: Option<Fate>,
    /// For a notice of a join: the others whom the same person added right after. For one of a
    /// new name: who gave it, if that is known.
    pub also: Vec<PersonId>,
    /// Why it is pinned, while it is.
    pub pin: Option<Pin>,
    /// Whether the user has acknowledged it.
    pub answered: bool,
    /// Whether they have said instead that they can't.
    pub unable: bool,
    /// On a page, whether the order's sender has yet to confirm that answer.
    pub answer_waits: bool,
    /// On a page, for the user's own message that is not saved: whether a box or a courier holds it.
    pub is_with_carrier: bool,
    /// On a page, for the user's own message: members who can't read it, and whose joins came only while it was on its way.
    pub left_out: Vec<PersonId>,
    /// For the user's own latest orders on a page, how many have acknowledged them.
    pub tally: Option<Tally>,
}

impl Entry {
    /// Keeps only what a line in a list shows.
    pub(super) fn cut_short(&mut self) {
        use Happening::{Accepted, Ahead, Late, Shown, Twins};
        let cut = |text: &mut String| *text = text.chars().take(LINE_CHARS).collect();
        match &mut self.what {
            Shown(it) | Ahead(it) | Late(it) | Accepted(it) => cut(&mut it.content.text),
            Twins(it) => it.contents.iter_mut().for_each(|it| cut(&mut it.text)),
            _ => {}
        }
        self.quoted = None;
        self.replaces.iter_mut().for_each(|it| cut(&mut it.content.text));
    }
}

/// "7 of 10".
#[derive(Debug, Serialize, ToSchema)]
pub struct Tally {
    /// How many have acknowledged.
    pub acknowledged: usize,
    /// How many have said that they can't.
    pub unable: usize,
    /// How many were asked to.
    pub asked: usize,
}

/// An entry without its events.
struct Stub {
    place: Place,
    arrival: i64,
    what: i64,
    delivery: Option<i64>,
    unread: bool,
    late: bool,
    also: Option<Stored<Vec<PersonId>>>,
    pin: Option<Stored<Pin>>,
    group: GroupId,
    /// Whether it has the mark, if that has changed since its event.
    is_marked: Option<bool>,
}

/// The entries, known as `e`, that `selection` picks: conditions, order and limit.
pub(super) fn select(
    db: &Index,
    selection: &str,
    params: impl Params + Copy,
) -> Result<Vec<Entry>> {
    let mut entries = unquoted(db, selection, params)?;
    for entry in &mut entries {
        if let Some(id) = entry.what.message().and_then(|message| message.content.reply_to) {
            let quoted = of_message(db, db.conv(entry.group)?, id)?;
            entry.quoted = quoted.and_then(|it| it.what.message().cloned());
        }
        if let Some(message) = entry.what.message().filter(|it| it.revision().is_some()) {
            let earlier = replaced_by(db, entry.group, message)?;
            entry.replaces = earlier.first().and_then(|it| it.what.message().cloned());
        }
    }
    let asked = entries.iter_mut().flat_map(|it| {
        let version = |message: Option<&Message>| message.map(|each| each.version(it.group));
        [
            version(it.what.message())
                .zip(Some((&mut it.fate, Some((&mut it.answered, &mut it.unable))))),
            version(it.quoted.as_ref()).zip(Some((&mut it.quoted_fate, None))),
        ]
    });
    let (versions, places): (_, Vec<_>) = asked.flatten().unzip();
    for ((place, answer), (fate, can)) in places.into_iter().zip(db.fates_of(versions)?) {
        *place = fate;
        if let Some((answered, unable)) = answer {
            (*answered, *unable) = (can == Some(true), can == Some(false));
        }
    }
    for entry in entries.iter_mut().filter(|it| it.answered || it.unable) {
        // An answer that comes back after a lost disk may bring no event. An index that can't be written keeps the pin.
        if entry.pin.take_if(|it| matches!(it, Pin::Asked | Pin::Earlier)).is_some()
            && let Some(order) = entry.what.message()
        {
            _ = super::pins::on_answered(db, db.conv(entry.group)?, order.id);
        }
    }
    // So may an end that this node can't read.
    for entry in entries.iter_mut().filter(|it| it.fate.as_ref().is_some_and(Fate::is_void)) {
        if entry.pin.take().is_some() {
            _ = super::pins::clear(db, entry.arrival);
        }
    }
    Ok(entries)
}

/// The entries of the versions that a message replaces, with the original last.
pub(super) fn replaced_by(db: &Index, group: GroupId, message: &Message) -> Result<Vec<Entry>> {
    let mut entries = Vec::new();
    for id in message.revision().into_iter().flat_map(|it| it.replaced()) {
        let wanted = Some(Version { id, ..message.version(group) });
        let is_it = |it: &Entry| it.what.message().map(|it| it.version(group)) == wanted;
        entries.extend(of_message(db, db.conv(group)?, id)?.filter(is_it));
    }
    Ok(entries)
}

/// A message's entry, without what it quotes.
pub(super) fn of_message(db: &Index, conv: i64, id: MessageId) -> Result<Option<Entry>> {
    let selection = "entry e INDEXED BY by_id WHERE e.id = ? AND e.conv = ?";
    let mut alike = unquoted(db, selection, params![short(&id.0), conv])?.into_iter();
    Ok(alike.find(|entry| entry.what.message().is_some_and(|message| message.id == id)))
}

/// An entry whose event turns out to be erased goes too.
fn unquoted(db: &Index, selection: &str, params: impl Params + Copy) -> Result<Vec<Entry>> {
    let sql = format!(
        "SELECT e.clock, e.turn, e.arrival, e.what, e.delivery, e.unread, e.late, e.also, e.pin,
            (SELECT grp FROM conversation WHERE number = e.conv), e.cleared
        FROM {selection}"
    );
    loop {
        let stubs: Vec<Stub> = db.sql(&sql)?.query_map(params, read)?.collect::<Result<_>>()?;
        let cursors = stubs.iter().flat_map(|it| [Some(it.what), it.delivery]).flatten();
        let (mut events, wanted) = (db.happenings(cursors)?.into_iter(), stubs.len());
        let mut entries = Vec::new();
        for stub in stubs {
            let what = events.next().flatten();
            let delivery = stub.delivery.and_then(|_| events.next().flatten());
            match what {
                Some(what) => entries.push(stub.with(what, delivery)),
                None => remove(db, stub.arrival)?,
            }
        }
        if entries.len() == wanted {
            return Ok(entries);
        }
    }
}

pub(super) fn remove(db: &Index, arrival: i64) -> Result<()> {
    let (conv, unread): (i64, i64) = db
        .sql("DELETE FROM entry WHERE arrival = ? RETURNING conv, unread")?
        .query_one([arrival], |row| row.try_into())?;
    db.sieve.forget();
    read_marks::count_unread(db, conv, -unread)
}

fn read(row: &Row<'_>) -> Result<Stub> {
    Ok(Stub {
        place: Place::read(row)?,
        arrival: row.get(2)?,
        what: row.get(3)?,
        delivery: row.get(4)?,
        unread: row.get(5)?,
        late: row.get(6)?,
        also: row.get(7)?,
        pin: row.get(8)?,
        group: GroupId(row.get(9)?),
        is_marked: Some(row.get::<_, i64>(10)?).filter(|&it| it != 0).map(|it| it < 0),
    })
}

impl Stub {
    fn with(self, Event { mut what, at_unix_s, .. }: Event, delivery: Option<Event>) -> Entry {
        if let Happening::Shown(it) | Happening::Ahead(it) | Happening::Late(it) = &mut what {
            it.after_removal = self.is_marked.unwrap_or(it.after_removal);
        }
        let Stub { group, place, arrival, unread, late, .. } = self;
        let delivery_at_unix_s = delivery.as_ref().and_then(|it| it.at_unix_s);
        let delivery = delivery.map(|it| it.what);
        let delivery = if let Some(Happening::Delivery(it)) = delivery { Some(it) } else { None };
        let (also, pin) = (self.also.map_or(Vec::new(), |it| it.0), self.pin.map(|it| it.0));
        Entry {
            group,
            place,
            arrival,
            what,
            at_unix_s,
            unread,
            late,
            delivery,
            delivery_at_unix_s,
            quoted: None,
            replaces: None,
            fate: None,
            quoted_fate: None,
            also,
            pin,
            answered: false,
            unable: false,
            answer_waits: false,
            is_with_carrier: false,
            left_out: Vec::new(),
            tally: None,
        }
    }
}

/// A value that is kept as JSON.
pub(super) struct Stored<T>(pub T);

impl<T: DeserializeOwned> FromSql for Stored<T> {
    fn column_result(value: ValueRef<'_>) -> FromSqlResult<Self> {
        serde_json::from_str(value.as_str()?).map(Stored).map_err(FromSqlError::other)
    }
}

pub(super) fn stored(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("the API's types are plain data")
}
