//! The order of a conversation.

use data_encoding::HEXLOWER_PERMISSIVE as HEX;
use serde::{Deserialize, Serialize};
use tidewater_core::api::Message;
use tidewater_store::rusqlite::{
    Result, ToSql,
    types::{FromSql, FromSqlResult, ToSqlOutput, ValueRef},
};
use utoipa::ToSchema;

/// A sender, their steady wall clock, their logical clock and a message's ID.
const TURN_BYTES: usize = 32 + 8 + 8 + 16;
/// A clock, a byte that puts messages before notices, and a turn.
const BYTES: usize = 8 + 1 + TURN_BYTES;

/// Sorts messages by sender, and each sender's as they were sent, as far as its clocks tell.
pub(super) type Turn = [u8; TURN_BYTES];

pub(super) fn turn(message: &Message) -> Turn {
    let [steady, clock] = [message.steady_unix_s, message.clock].map(u64::to_be_bytes);
    let parts = [&message.sender.0[..], &steady, &clock, &message.id.0];
    parts.concat().try_into().expect("the parts add up to a turn")
}

/// Where an entry stands in its conversation. Places sort as their hexadecimal strings do.
///
/// Messages go by logical clock, and then by sender. So each comes after all that its sender had
/// been shown, and every member has the same order. A wall clock has a say only between the
/// messages of one sender who has lost a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(into = "String", try_from = "String")]
#[schema(value_type = String, pattern = "^[0-9a-f]{146}$")]
pub struct Place([u8; BYTES]);

impl Place {
    /// Before every entry.
    pub const START: Place = Place([0; BYTES]);
    /// After every entry.
    pub const END: Place = Place([u8::MAX; BYTES]);

    pub(super) fn of_message(clock: u64, turn: &Turn) -> Place {
        Place::from_parts(&[&clock.to_be_bytes(), &[1], turn])
    }

    /// A notice has no clock of its own. It goes after all that was there when it happened.
    pub(super) fn of_notice(last: Place, cursor: u64) -> Place {
        let [clock, cursor] = [last.clock(), cursor].map(u64::to_be_bytes);
        Place::from_parts(&[&clock, &[2], &cursor, &[0; TURN_BYTES - 8]])
    }

    pub(super) fn clock(&self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("a place starts with a clock"))
    }

    fn from_parts(parts: &[&[u8]]) -> Place {
        Place(parts.concat().try_into().expect("the parts add up to a place"))
    }
}

impl From<Place> for String {
    fn from(place: Place) -> String {
        HEX.encode(&place.0)
    }
}

impl TryFrom<String> for Place {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Place, Self::Error> {
        let bytes = HEX.decode(text.as_bytes()).ok().and_then(|bytes| bytes.try_into().ok());
        bytes.map(Place).ok_or("expected the place of an entry")
    }
}

impl ToSql for Place {
    fn to_sql(&self) -> Result<ToSqlOutput<'_>> {
        self.0.to_sql()
    }
}

impl FromSql for Place {
    fn column_result(value: ValueRef<'_>) -> FromSqlResult<Place> {
        FromSql::column_result(value).map(Place)
    }
}
