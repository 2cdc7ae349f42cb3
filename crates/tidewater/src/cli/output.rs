//! Printing, for people or as JSON.

use std::{
    io::{self, Write},
    process::ExitCode,
};

use anyhow::Result;
use serde::Serialize;
use serde_json::json;

use crate::api::Problem;

/// Standard output, in the form that the user asked for.
#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

impl Output {
    /// Prints `value` as one line of JSON, or as `words` puts it.
    pub fn show<T: Serialize>(self, value: T, words: impl FnOnce(&T) -> String) -> Result<()> {
        if self.json {
            return self.line(&serde_json::to_string(&value)?);
        }
        self.line(&harmless(&words(&value)))
    }

    /// Prints a list as JSON, or a line for each item.
    pub fn list<T: Serialize>(
        self,
        items: Vec<T>,
        if_empty: &str,
        words: impl Fn(&T) -> String,
    ) -> Result<()> {
        self.show(
            items,
            |items| if items.is_empty() { if_empty.into() } else { lines(items, words) },
        )
    }

    pub fn line(self, text: &str) -> Result<()> {
        Ok(writeln!(io::stdout(), "{text}")?)
    }

    /// A remark on stderr. In JSON, the answer itself has it.
    pub fn note(self, text: &str) {
        if !self.json {
            eprintln!("note: {}", harmless(text));
        }
    }

    /// Reports an error on stderr.
    pub fn fail(self, error: &anyhow::Error) -> ExitCode {
        // `tidewater read | head` is no failure.
        if error.downcast_ref::<io::Error>().is_some_and(|e| e.kind() == io::ErrorKind::BrokenPipe)
        {
            return ExitCode::SUCCESS;
        }
        let message = format!("{error:#}");
        if self.json {
            let code = error.downcast_ref::<Problem>().map_or("failed", |problem| &problem.error);
            eprintln!("{}", json!({ "error": code, "message": message }));
        } else {
            eprintln!("error: {}", harmless(&message));
        }
        ExitCode::FAILURE
    }
}

/// One line for each item.
pub fn lines<T>(items: &[T], words: impl Fn(&T) -> String) -> String {
    items.iter().map(words).collect::<Vec<_>>().join("\n")
}

/// Enough of an ID to tell it from others, and to name it in a command.
pub fn short(id: impl ToString) -> String {
    format!("{:.8}", id.to_string())
}

/// When someone was last heard, in words.
pub fn heard(ms_ago: Option<u64>) -> String {
    ms_ago.map_or("not heard yet".to_owned(), |ms| format!("heard {}", ago(ms)))
}

pub fn ago(ms: u64) -> String {
    match ms / 1000 {
        s @ ..120 => format!("{s} s ago"),
        s @ ..7200 => format!("{} min ago", s / 60),
        s => format!("{} h ago", s / 3600),
    }
}

/// Names and messages come from other people, and must not be able to command the terminal, or force a
/// direction on it. The fence that we put round a name forces none.
fn harmless(text: &str) -> String {
    text.replace(|c| crate::names::breaks_layout(c) && c != '\n' && c != '\t', "\u{fffd}")
        .replace(|c| matches!(c, '\u{202a}'..='\u{202e}' | '\u{2066}' | '\u{2067}'), "")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_cannot_command_the_terminal() {
        assert_eq!(harmless("a\x1b[2J\r\u{9b}b\nc"), "a\u{fffd}[2J\u{fffd}\u{fffd}b\nc");
        assert_eq!(harmless("a\u{2028}b"), "a\u{fffd}b");
        assert_eq!(harmless("\u{2068}a\u{2069} \u{202e}12\u{2067}"), "\u{2068}a\u{2069} 12");
    }
}
