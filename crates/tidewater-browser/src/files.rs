//! The origin's private files. Each is a SQLite database, which one worker at a time can have open.
//!
//! | file | has |
//! |---|---|
//! | `own.db` | The identity, its papers and a few settings. They outlast a damaged store. |
//! | `rows.db` | The store. |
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

use crate::{browser, clock};

const STORE: &str = "rows.db";
const ASIDE: (&str, &str) = ("damaged-", ".db");
/// A database's file, and its log.
const ENDINGS: [&str; 2] = ["", "-wal"];
/// Files can only be made ahead of time: four databases, their logs, and a journal while one is new.
/// Stores that were set aside before come on top.
const MOST_FILES: usize = 10;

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
    pool.ensure_capacity(MOST_FILES + set_aside).await?;
    POOL.with(|it| drop(it.set(pool)));
    let own = connect("own.db")?;
    own.execute_batch("CREATE TABLE IF NOT EXISTS own (name TEXT PRIMARY KEY, value)")?;
    OWN.with(|it| drop(it.set(own)));
    Ok(())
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
    own(|db| db.execute("REPLACE INTO own VALUES (?, ?)", (name, value)).map(drop))
}

/// Opens the store, or an empty one if it is damaged.
pub fn open_store(is_suspect: bool) -> Result<PlainStore> {
    PlainStore::open_if_sound(|| Connection::open(STORE), is_suspect)?.map_or_else(start_over, Ok)
}

/// Sets the store aside, which is closed, and opens an empty one.
pub fn start_over() -> Result<PlainStore> {
    let at = clock::system_time().duration_since(std::time::UNIX_EPOCH)?.as_secs();
    let at = stores_set_aside().iter().map(|it| it.at_unix_s + 1).fold(at.cast_signed(), i64::max);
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
    pool(|pool| pool.names()).into_iter().flatten().filter_map(aside).collect()
}
