//! What members say to each other to keep level. [The mesh](super::mesh) decides to whom, and when.
//!
//! | file | its one idea |
//! |---|---|
//! | [`pushes`] | News is set off, checked, taken in and copied. |
//! | [`hellos`] | Two members compare what they have. |
//! | [`fetch`] | One asks for what it lacks. |
//! | [`questions`] | The other answers, if the asker may know. |
//! | [`accounts`] | Who may still be owed messages that this node holds. |

pub(super) mod accounts;
pub mod deletions;
pub(super) mod fetch;
pub(super) mod hellos;
pub(super) mod pushes;
pub(super) mod questions;
