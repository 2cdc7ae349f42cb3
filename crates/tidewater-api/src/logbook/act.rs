//! What a message does, beside what it says. Its text alone can mean the opposite.

use tidewater_core::api::{Message, SosStep, Symbol};

use super::Language;

/// One thing that a message does.
#[derive(Clone, Copy, PartialEq)]
pub enum Act {
    /// It answers an order with "unable".
    Unable,
    /// It acknowledges one after all.
    Able,
    /// It withdraws an earlier message.
    Withdraws,
    /// Its text is the brief.
    Pins,
    /// It takes the brief down.
    Unpins,
    /// Its position is on the map.
    Marks(Symbol),
    /// It takes a marker off.
    Unmarks,
    /// It is a step of a call for help.
    Sos(SosStep),
    /// It passes on the call of someone else, whom it mentions.
    PassesOnSos,
}

impl Act {
    /// All that one does. Whatever shows or copies a message goes by this.
    pub fn all(message: &Message) -> impl Iterator<Item = Act> + use<> {
        let acts = [
            message.answer().map(|it| if it.can { Act::Able } else { Act::Unable }),
            message.is_cancellation().then_some(Act::Withdraws),
            message
                .pin()
                .map(|_| if message.content.text.is_empty() { Act::Unpins } else { Act::Pins }),
            message.marker().map(|(symbol, _)| Act::Marks(symbol)),
            message.unmarks().map(|_| Act::Unmarks),
            message.sos().map(|it| match it.step {
                SosStep::Copy if it.caller != message.sender => Act::PassesOnSos,
                step => Act::Sos(step),
            }),
        ];
        acts.into_iter().flatten()
    }

    /// In a few words.
    pub fn words(self, language: Language) -> &'static str {
        let words = language.words();
        match self {
            Act::Unable => words.unable,
            Act::Able => words.able,
            Act::Withdraws => words.withdrawal,
            Act::Pins => words.pinned,
            Act::Unpins => words.unpinned,
            Act::Marks(Symbol::Place) => words.place_marker,
            Act::Marks(Symbol::Hazard) => words.hazard_marker,
            Act::Marks(Symbol::Casualty) => words.casualty_marker,
            Act::Marks(Symbol::Supply) => words.supply_marker,
            Act::Unmarks => words.unmarks,
            Act::Sos(SosStep::Raise | SosStep::Copy) => words.sos_raised,
            Act::Sos(SosStep::Locate) => words.sos_located,
            Act::Sos(SosStep::Respond) => words.sos_answered,
            Act::Sos(SosStep::Close) => words.sos_closed,
            Act::Sos(SosStep::CopyClosed) => words.sos_said_closed,
            Act::PassesOnSos => words.sos_passed_on,
            Act::Sos(SosStep::CloseElsewhere) => words.sos_closed_elsewhere,
        }
    }
}
