//! The conversation index: the node's event log, sorted into conversations.
//!
//! It is a projection. [`record`] is the only way in for events, and nothing here is the only
//! copy of anything, apart from what the user has read, dismissed or begun to write.

mod drafts;
mod entry;
mod pins;
mod place;
mod read_marks;
mod record;
mod search;
mod send_order;
#[cfg(test)]
pub mod tests;
mod window;

pub use entry::{Entry, Tally};
pub use pins::Pin;
pub use place::Place;
pub use read_marks::Conversation;
pub use search::{Found, Scope, Search};
use tidewater_core::{
    GroupId, MessageId, PersonId,
    api::{Content, Event},
};
use tidewater_store::rusqlite::{Connection, Error, ErrorCode, Result};
pub use window::Page;

/// Raise it with any change to `schema.sql` or to what is recorded: old files are then rebuilt.
const LAYOUT: u32 = 5;

/// An open index.
pub struct Index {
    db: Connection,
    me: PersonId,
}

impl Index {
    /// Sets up an empty database, or takes one up again. None if it has another layout.
    pub fn open(mut db: Connection, me: PersonId) -> Result<Option<Index>> {
        // A power cut may lose the last commits, but the cursor with them, so they are made again.
        db.execute_batch("PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;")?;
        match db.pragma_query_value(None, "user_version", |row| row.get(0))? {
            0 => {
                let setup = db.transaction()?;
                setup.execute_batch(include_str!("schema.sql"))?;
                setup.pragma_update(None, "user_version", LAYOUT)?;
                setup.commit()?;
            }
            LAYOUT => {}
            _ => return Ok(None),
        }
        Ok(Some(Index { db, me }))
    }

    /// The cursor of the last event that was recorded, or 0.
    pub fn cursor(&self) -> Result<u64> {
        self.db
            .query_one("SELECT cursor FROM progress", [], |row| row.get(0).map(u64::from_be_bytes))
    }

    /// Takes in the events after [`Index::cursor`], all or none.
    pub fn record(&mut self, events: &[Event]) -> Result<()> {
        let Some(last) = events.last() else { return Ok(()) };
        let db = self.db.transaction()?;
        record::events(&db, self.me, events)?;
        db.execute("UPDATE progress SET cursor = ?", [last.cursor.to_be_bytes()])?;
        db.commit()
    }

    /// What is unread in a group, and its last entry.
    pub fn conversation(&self, group: GroupId) -> Result<Conversation> {
        read_marks::conversation(&self.db, group)
    }

    /// Marks what was `seen`, and the ordinary messages before it that came on time and by arrival
    /// `as_of`.
    pub fn mark_read(&mut self, group: GroupId, seen: &[Place], as_of: i64) -> Result<()> {
        let db = self.db.transaction()?;
        read_marks::mark(&db, group, seen, as_of)?;
        db.commit()
    }

    /// Takes away a message's pin, unless it waits for the user's acknowledgement.
    pub fn dismiss(&mut self, group: GroupId, message: MessageId) -> Result<()> {
        let db = self.db.transaction()?;
        pins::dismiss(&db, group, message)?;
        db.commit()
    }

    /// Keeps what the user is writing in a group, in place of what they were.
    pub fn keep_draft(&self, group: GroupId, content: &Content) -> Result<()> {
        drafts::keep(&self.db, group, content)
    }

    /// A few screens of entries on each side of a place.
    pub fn page(&self, group: GroupId, around: Place) -> Result<Page> {
        window::page(&self.db, group, around)
    }

    /// The first `limit` entries after a place.
    pub fn after(&self, group: GroupId, place: Place, limit: usize) -> Result<Vec<Entry>> {
        window::after(&self.db, group, place, limit)
    }

    /// Where a message is, if it is here.
    pub fn place_of(&self, group: GroupId, message: MessageId) -> Result<Option<Place>> {
        window::place_of(&self.db, group, message)
    }

    /// Finds messages, the latest to arrive first.
    pub fn search(&self, scope: &Scope, search: &Search) -> Result<Found> {
        search::find(&self.db, scope, search)
    }
}

/// Whether an error says that the file's contents are wrong, rather than its disk.
pub fn is_damage(error: &Error) -> bool {
    // SQLCipher reports a page that fails its check as a generic error.
    matches!(
        error.sqlite_error_code(),
        None | Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::Unknown)
    )
}
