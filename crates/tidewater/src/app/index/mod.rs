//! The conversation index: the node's event log, sorted into conversations.
//!
//! It is a projection. [`record`] is the only way in for events, and nothing here is the only
//! copy of anything, apart from what the user has read.

mod entry;
mod place;
mod read_marks;
mod record;
mod search;
mod send_order;
#[cfg(test)]
pub mod tests;
mod window;

pub use entry::Entry;
pub use place::Place;
pub use read_marks::Conversation;
pub use search::{Found, Search};
use tidewater_core::{GroupId, MessageId, api::Event};
use tidewater_store::rusqlite::{Connection, Error, ErrorCode, Result};
pub use window::Page;

/// Raise it with any change to `schema.sql` or to what is recorded: old files are then rebuilt.
const LAYOUT: u32 = 3;

/// An open index.
pub struct Index(Connection);

impl Index {
    /// Sets up an empty database, or takes one up again. None if it has another layout.
    pub fn open(mut db: Connection) -> Result<Option<Index>> {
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
        Ok(Some(Index(db)))
    }

    /// The cursor of the last event that was recorded, or 0.
    pub fn cursor(&self) -> Result<u64> {
        self.0
            .query_one("SELECT cursor FROM progress", [], |row| row.get(0).map(u64::from_be_bytes))
    }

    /// Takes in the events after [`Index::cursor`], all or none.
    pub fn record(&mut self, events: &[Event]) -> Result<()> {
        let Some(last) = events.last() else { return Ok(()) };
        let db = self.0.transaction()?;
        record::events(&db, events)?;
        db.execute("UPDATE progress SET cursor = ?", [last.cursor.to_be_bytes()])?;
        db.commit()
    }

    /// What is unread in a group, and its last entry.
    pub fn conversation(&self, group: GroupId) -> Result<Conversation> {
        read_marks::conversation(&self.0, group)
    }

    /// Marks what was `seen`, and all before it that came on time and by arrival `as_of`.
    pub fn mark_read(&mut self, group: GroupId, seen: &[Place], as_of: i64) -> Result<()> {
        let db = self.0.transaction()?;
        read_marks::mark(&db, group, seen, as_of)?;
        db.commit()
    }

    /// A few screens of entries on each side of a place.
    pub fn page(&self, group: GroupId, around: Place) -> Result<Page> {
        window::page(&self.0, group, around)
    }

    /// The first `limit` entries after a place.
    pub fn after(&self, group: GroupId, place: Place, limit: usize) -> Result<Vec<Entry>> {
        window::after(&self.0, group, place, limit)
    }

    /// Where a message is, if it is here.
    pub fn place_of(&self, group: GroupId, message: MessageId) -> Result<Option<Place>> {
        window::place_of(&self.0, group, message)
    }

    /// Finds messages, the latest to arrive first.
    pub fn search(&self, group: GroupId, search: &Search) -> Result<Found> {
        search::find(&self.0, group, search)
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
