//! The order of a conversation.

use data_encoding::HEXLOWER_PERMISSIVE as HEX;
use rusqlite::{Result, Row};
use serde::{Deserialize, Serialize};
use tidewater_core::api::Message;
use utoipa::{
    PartialSchema, ToSchema,
    openapi::{ObjectBuilder, RefOr, Schema, Type},
};

/// To share so much with someone else's ID takes days of work, and only moves their lines down.
pub(super) const SENDER_BYTES: usize = 6;
/// A sender, their steady wall clock, their logical clock and a message's ID, each cut short.
const TURN_BYTES: usize = SENDER_BYTES + 4 + 4 + size_of::<ShortId>();

/// Sorts messages by sender, and each sender's as they were sent, as far as its clocks tell.
pub(super) type Turn = [u8; TURN_BYTES];

/// The end of an ID. A sender can give two messages of its own the same one, but nobody else's.
pub(super) type ShortId = [u8; 8];

pub(super) fn short(id: &[u8]) -> ShortId {
    *id.last_chunk().expect("every ID is longer")
}

/// A steady wall clock and a logical one, as a turn has them.
pub(super) fn cut((steady_unix_s, clock): (u64, u64)) -> [u8; 8] {
    // The second only orders the messages of one second, so it may wrap.
    (steady_unix_s.min(u32::MAX.into()) << 32 | u64::from(clock as u32)).to_be_bytes()
}

/// Where an entry stands in its conversation. Places sort as their hexadecimal strings do.
///
/// Messages go by logical clock, and then by sender. So each comes after all that its sender had
/// been shown, and every member has the same order. A wall clock has a say only between the
/// messages of one sender who has lost a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Place {
    pub(super) clock: i64,
    pub(super) turn: Turn,
}

impl Place {
    /// Before every entry.
    pub const START: Place = Place { clock: 0, turn: [0; TURN_BYTES] };
    /// After every entry.
    pub const END: Place = Place { clock: i64::MAX, turn: [u8::MAX; TURN_BYTES] };

    /// Where a message goes, unless its sender has lost a disk.
    pub(super) fn of_message(message: &Message) -> Place {
        let clocks = cut((message.steady_unix_s, message.clock));
        let parts = [&message.sender.0[..SENDER_BYTES], &clocks, &short(&message.id.0)];
        Place::new(message.clock, &parts.concat()).expect("the parts add up to a turn")
    }

    /// A notice has no clock of its own. It goes after all that was there when it happened.
    pub(super) fn of_notice(last_clock: i64, cursor: u64, id: ShortId) -> Place {
        let turn = [&[u8::MAX; SENDER_BYTES][..], &cursor.to_be_bytes(), &id].concat();
        Place { clock: last_clock, turn: turn.try_into().expect("the parts add up to a turn") }
    }

    /// The clock of the message that is here, which may have been moved down. A turn has only the end of it.
    pub(super) fn own_clock(self) -> i64 {
        let end = self.turn[SENDER_BYTES + 4..].first_chunk().expect("an ID follows it");
        self.clock - i64::from((self.clock as u32).wrapping_sub(u32::from_be_bytes(*end)))
    }

    /// From a row that starts with a clock and a turn.
    pub(super) fn read(row: &Row<'_>) -> Result<Place> {
        Ok(Place { clock: row.get(0)?, turn: row.get(1)? })
    }

    fn new(clock: u64, turn: &[u8]) -> Option<Place> {
        Some(Place { clock: clock.try_into().unwrap_or(i64::MAX), turn: turn.try_into().ok()? })
    }
}

impl From<Place> for String {
    fn from(place: Place) -> String {
        HEX.encode(&[&place.clock.to_be_bytes()[..], &place.turn].concat())
    }
}

impl TryFrom<String> for Place {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Place, Self::Error> {
        let bytes = HEX.decode(text.as_bytes()).unwrap_or_default();
        let parts = bytes.split_first_chunk();
        let place = parts.and_then(|(clock, turn)| Place::new(u64::from_be_bytes(*clock), turn));
        place.ok_or("expected the place of an entry")
    }
}

impl PartialSchema for Place {
    fn schema() -> RefOr<Schema> {
        let text = ObjectBuilder::new().schema_type(Type::String).pattern(Some("^[0-9a-f]{60}$"));
        text.description(Some("Where an entry stands. Places sort as these strings do.")).into()
    }
}

impl ToSchema for Place {}
