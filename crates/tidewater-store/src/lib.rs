//! The encrypted database behind [`tidewater_core::Disk`].
//!
//! A node syncs before it shows a message, so syncs must be cheap; and it keeps messages for
//! years, so memory and start-up must not grow with them. No one structure is good at both, so
//! there are two:
//!
//! ```text
//! put ─▶ open ─commit─▶ committed ─wait─▶ journaled ─▶ folding        layers in memory
//!                                    │                    │
//!                                    ▼                    ▼
//!                              journal-N               rows.db        files in DIR/store/
//! ```
//!
//! - A **sync** appends one sealed record to the *journal*: two copies, one `fdatasync`. A [light](Flush::light) one
//!   waits for the first copy only.
//! - A **fold** moves a whole journal's changes into the SQLCipher *database* in one transaction,
//!   and removes that journal. It runs on its own thread, about once a minute on a busy node.
//! - A **read** looks through the *layers* of changes that are not folded yet, and then into the
//!   database. It never waits for a sync or a fold.
//! - The **files** that messages name lie apart, in `DIR/files/`, as their senders sealed them.
//!
//! Opening folds whatever journals are left. A copy of the folder of a node that is stopped, killed
//! or frozen is therefore a good backup. One of a running node may mix two states, so any copy is
//! read in full when it is first opened.
//!
//! A browser has neither threads nor SQLCipher, so it has [`plain`]: the same tables, and nothing else.
//!
//! ```
//! # let dir = tempfile::tempdir()?;
//! let store = tidewater_store::Store::open(dir.path(), &[7; 32])?;
//! let mut disk = store.disk();
//! disk.put(b"key", b"value");
//! let flush = store.commit();
//! std::thread::spawn(move || flush.wait()).join().unwrap()?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

#[cfg(unix)]
mod alarm;
#[cfg(unix)]
mod blobs;
mod block;
#[cfg_attr(not(unix), allow(dead_code))]
mod changes;
#[cfg(unix)]
mod cipher;
#[cfg(unix)]
mod database;
#[cfg(unix)]
mod direct;
#[cfg(unix)]
mod engine;
#[cfg(unix)]
mod error;
#[cfg(unix)]
mod folder;
#[cfg(unix)]
mod header;
#[cfg(unix)]
mod journal;
#[cfg(unix)]
mod keys;
#[cfg(unix)]
mod layers;
#[cfg(unix)]
mod origin;
pub mod plain;
mod recent;
#[cfg(unix)]
mod recovery;
#[cfg(unix)]
mod store;
mod tables;
#[cfg(unix)]
mod tally;
#[cfg_attr(not(unix), allow(dead_code))]
mod tuning;
#[cfg(unix)]
mod view;

#[cfg(unix)]
pub use cipher::{open_encrypted, read_into_memory};
#[cfg(unix)]
pub use error::{Error, read_through, take_failed_read};
#[cfg(unix)]
pub use folder::{JOURNAL_ASIDE_PREFIX, SET_ASIDE_PREFIX, SetAside};
#[cfg(unix)]
pub use header::FORMAT_VERSION;
#[cfg(unix)]
pub use origin::time_of_birth;
#[cfg(unix)]
pub use recovery::mark_as_restored;
pub use rusqlite;
#[cfg(unix)]
pub use store::{Flush, Store};
#[cfg(unix)]
pub use view::View;
