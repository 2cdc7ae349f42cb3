//! Where people are.
//!
//! Addresses belong to the node, and not to a group or a card. Whatever is heard of a person, from
//! any source, only adds to the addresses that are tried, and a handshake decides between them. So a
//! stale or false address costs a few datagrams, and never displaces one that works.
//!
//! | file | its one idea |
//! |---|---|
//! | `book` | What is known of others' addresses, and which to try first. |
//! | `outreach` | Whom this node calls so that others can find it. |

mod book;
mod outreach;

pub use book::{AddressBook, Entry, Relay, Source};
pub use outreach::{Outreach, Standing};
