//! The origin's private files. Each is a SQLite database, which one worker at a time can have open.
//!
//! | file | has |
//! |---|---|
//! | `own.db` | The identity, its papers and a few settings. They outlast a damaged store. |
//! | `spare.db` | [The identity once more](crate::secret). |
//! | `rows.db` | The store. |
//! | `tally.db` | [How often that has been synced](crate::tally). |
//! | `conversations.db` | The index. |
//! | `damaged-SECONDS.db` | Each store that was set aside. |

use std::cell::OnceCell;

use anyhow::Result;
use rusqlite::{Connection, OptionalExtension, ToSql, types::FromSql};
use sqlite_wasm_rs::{WasmOsCallback, vfs::VfsFilesManager};
use sqlite_wasm_vfs::sahpool::{OpfsSAHError, OpfsSAHPoolCfgBuilder, OpfsSAHPoolUtil, install};
use tidewater_api::host::SetAside;
use tidewater_store::plain::{self, PlainStore};
use wasm_bindgen::prelude::*;

use crate::{browser, clock, secret, tally};

const OWN_FILE: &str = "own.db";
const STORE: &str = "rows.db";
pub const INDEX: &str = "conversations.db";
const ASIDE: (&str, &str) = ("damaged-", ".db");
/// Under these is kept when the store last lost its latest writes, and all of them, with nothing to set aside.
const LOSSES: [(&str, bool); 2] = [("rows.db-wal", true), (STORE, false)];
/// A database's file, and its log.
const ENDINGS: [&str; 2] = ["", "-wal"];
/// Files can only be made ahead of time: four databases, their logs, the tally, the spare, and a journal while one is new.
/// Stores that were set aside before come on top.
const MOST_FILES: usize = 12;

thread_local! {
    static POOL: OnceCell<OpfsSAHPoolUtil> = const { OnceCell::new() };
    static OWN: OnceCell<Connection> = const { OnceCell::new() };
}

/// Takes the files. It fails while another worker has them.
#[wasm_bindgen(js_name = takeFiles)]
pub async fn take() -> Result<(), JsError> {
    std::panic::set_hook(Box::new(|panic| browser::fail(&panic.to_string())));
    let settings = OpfsSAHPoolCfgBuilder::new().directory("node").initial_capacity(MOST_FILES);
    let pool = install::<WasmOsCallback>(&settings.build(), true).await?;
    let set_aside = pool.names()?.iter().filter(|it| it.starts_with(ASIDE.0)).count();
    // With a full quota the node must still show what it has.
    pool.ensure_capacity(MOST_FILES + set_aside).await.ok();
    POOL.with(|it| drop(it.set(pool)));
    // A disk may give wrong bytes once.
    let own = match open_own().or_else(|_| open_own()) {
        Err(error) if plain::is_damage(&error) && secret::spare().is_some() => {
            delete(OWN_FILE)?;
            let own = open_own()?;
            own.execute("INSERT INTO own VALUES ('has run', true)", [])?;
            own
        }
        own => own?,
    };
    empty_log(&own);
    OWN.with(|it| drop(it.set(own)));
    Ok(())
}

fn open_own() -> rusqlite::Result<Connection> {
    let own = connect(OWN_FILE)?;
    own.execute_batch("CREATE TABLE IF NOT EXISTS own (name TEXT PRIMARY KEY, value)")?;
    let is_sound = "SELECT 1 FROM pragma_integrity_check WHERE integrity_check = 'ok'
        AND (SELECT group_concat(name) FROM pragma_table_info('own')) = 'name,value'";
    own.query_one(is_sound, [], |_| Ok(())).map(|()| own)
}

fn pool<T>(work: impl FnOnce(&OpfsSAHPoolUtil) -> T) -> T {
    POOL.with(|it| work(it.get().expect("the files were taken")))
}

fn own<T>(work: impl FnOnce(&Connection) -> T) -> T {
    OWN.with(|it| work(it.get().expect("the files were taken")))
}

pub fn connect(name: &str) -> rusqlite::Result<Connection> {
    let db = Connection::open(name)?;
    plain::prepare(&db).map(|()| db)
}

/// Deletes a database that is closed.
pub fn delete(name: &str) -> Result<(), OpfsSAHError> {
    pool(|pool| ENDINGS.iter().try_for_each(|end| pool.remove(&format!("{name}{end}")).map(drop)))
}

/// What has been [kept](keep) under a name.
pub fn kept<T: FromSql>(name: &str) -> rusqlite::Result<Option<T>> {
    own(|db| {
        db.query_one("SELECT value FROM own WHERE name = ?", [name], |it| it.get(0)).optional()
    })
}

/// Durably keeps something beside the store.
pub fn keep(name: &str, value: impl ToSql) -> rusqlite::Result<()> {
    own(|db| db.execute("REPLACE INTO own VALUES (?, ?)", (name, value)).map(|_| empty_log(db)))
}

/// One bad bit anywhere in a log hides all that follows it. If this fails, the next start tries again.
fn empty_log(db: &Connection) {
    db.query_one("PRAGMA wal_checkpoint(TRUNCATE)", [], |_| Ok(())).ok();
}

pub fn has_store() -> Result<bool> {
    Ok(pool(|pool| pool.contains(STORE))?)
}

/// Whether a store has ever been synced under this identity.
pub fn has_run() -> Result<bool> {
    Ok(kept("has run")?.unwrap_or(false))
}

/// Whether the identity has had a store, here or on the device whose backup it came from.
pub fn is_identity_old() -> Result<bool> {
    Ok(has_run()? || kept("is restored")?.unwrap_or(false))
}

/// Erases the store and the index, which are closed. That they are then empty is no damage.
pub fn erase_for_a_restore() -> Result<()> {
    [STORE, INDEX].into_iter().try_for_each(delete)?;
    keep("is restored", true)?;
    Ok(keep("has run", false)?)
}

/// Opens the store, or an empty one if it is damaged.
pub fn open_store(is_suspect: bool) -> Result<PlainStore> {
    let Some(store) = PlainStore::open_if_sound(|| Connection::open(STORE), is_suspect)? else {
        return start_over();
    };
    if tally::is_ahead_of(&store) {
        keep(LOSSES[0].0, unix_s()?)?;
        store.renew_mark()?;
    } else if store.tally()?.1 == 0 && has_run()? {
        keep(LOSSES[1].0, unix_s()?)?;
    }
    Ok(store)
}

fn unix_s() -> Result<i64> {
    Ok(clock::system_time().duration_since(std::time::UNIX_EPOCH)?.as_secs().cast_signed())
}

/// Sets the store aside, which is closed, and opens an empty one.
pub fn start_over() -> Result<PlainStore> {
    let at = stores_set_aside().iter().map(|it| it.at_unix_s + 1).fold(unix_s()?, i64::max);
    for end in ENDINGS {
        let (from, to) = (format!("{STORE}{end}"), format!("{}{at}{}{end}", ASIDE.0, ASIDE.1));
        pool(|pool| if pool.contains(&from)? { pool.rename(&from, &to) } else { Ok(()) })?;
    }
    Ok(PlainStore::open(Connection::open(STORE)?)?)
}

pub fn stores_set_aside() -> Vec<SetAside> {
    let aside = |name: String| {
        let at_unix_s = name.strip_prefix(ASIDE.0)?.strip_suffix(ASIDE.1)?.parse().ok()?;
        Some(SetAside { folder: name, at_unix_s, is_only_journal: false })
    };
    let losses = LOSSES.into_iter().filter_map(|(name, is_only_journal)| {
        Some(SetAside { folder: name.into(), at_unix_s: kept(name).ok()??, is_only_journal })
    });
    let stores = pool(|pool| pool.names()).into_iter().flatten().filter_map(aside);
    let mut all = Vec::from_iter(stores.chain(losses));
    all.sort_by_key(|it| it.at_unix_s);
    all
}
