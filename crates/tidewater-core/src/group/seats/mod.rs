//! Who belongs: the updates that this node starts and takes, and what its user is told and asked of them.
//!
//! | file | its one idea |
//! |---|---|
//! | [`commands`] | An update that this node starts is checked, signed, taken and pushed. |
//! | [`choices`] | A name or a setting waits while the node is listening. |
//! | [`brief`] | Only admins change the brief. |
//! | [`cuts`] | One member says for all that a former member's messages were in time. |
//! | [`reports`] | Each such update is followed to its last word. |
//! | [`offers`] | Other people's updates are taken, or learned from. |
//! | [`presence`] | Peers' hellos show whether this node has a seat. |
//! | [`taps`] | What a split leaves for the user to decide. |
//! | [`held`] | Whoever is let back after a question gets what was said meanwhile. |
//! | [`losses`] | A lost device's seat is ended, and its puppets'. |
//! | [`reported`] | The people whom the user has reported lost. |
//! | [`foreign`] | The devices that other organisations have revoked. |
//! | [`diary`] | The time of a loss is a place in the ledger. |
//! | [`names`] | A message keeps the name that it was written under. |
//! | [`vintage`] | Since when the group has had its settings. |

pub(crate) mod bar;
pub(super) mod brief;
pub(crate) mod choices;
pub(super) mod commands;
pub(super) mod cuts;
pub(crate) mod diary;
pub(crate) mod foreign;
pub(crate) mod held;
pub(super) mod losses;
pub(crate) mod names;
pub(super) mod offers;
pub(super) mod presence;
pub(crate) mod reported;
pub(crate) mod reports;
pub(crate) mod setting_age;
pub(super) mod taps;
pub(super) mod vacancy;
