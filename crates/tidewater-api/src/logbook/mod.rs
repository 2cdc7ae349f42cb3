//! A station's log: what passed through this node in a period, as an ICS 309 or 214.
//!
//! It is made from the node's events, and needs no index of the app's. The export of a conversation
//! has its own order, and describes each message as a [`Line`] too.

mod act;
pub mod csv;
mod form;
mod gather;
mod line;
pub mod page;
mod people;
pub mod time;
mod words;

pub use act::Act;
pub use form::{Form, Heading, Log, Table};
pub use gather::{answers, entry, fates, log, message};
pub use line::{Acknowledged, Answers, Line, Style, is_remarkable};
pub use people::{People, name_then};
pub use words::Language;
