//! What a sheet may mean in two ways. Each is one question for the user, however many rows it is about.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

use crate::roster::some_of;

/// What a yes would mean.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Matter {
    /// The blanks of this column stand for the cell above.
    AsAbove,
    /// A 0 in this column is a number like the others, and not what a formula gives for nothing.
    Zero,
    /// These titles name the team of the people below them,
    TeamTitles,
    /// or their camp.
    CampTitles,
    /// This cell names several teams or camps.
    SeveralGroups,
    /// These are spellings of one team or camp,
    OneGroup,
    /// or of one name.
    OneName,
    /// This name, which is in several camps, is one person's.
    OnePerson,
}

#[derive(Debug, Serialize)]
pub struct Doubt {
    /// It changes with what is asked, so no answer is taken for another question.
    pub id: String,
    pub matter: Matter,
    pub texts: Vec<String>,
    pub rows: Vec<usize>,
    pub answer: Option<bool>,
}

/// Those that one reading has met, and the user's answers.
pub struct Doubts {
    answers: BTreeMap<String, bool>,
    all: Vec<Doubt>,
}

impl Doubts {
    pub fn new(answers: BTreeMap<String, bool>) -> Doubts {
        Doubts { answers, all: Vec::new() }
    }

    /// Whether the user has said yes. Until they answer, the sheet is read as it stands.
    pub fn ask(&mut self, matter: Matter, texts: Vec<String>, rows: Vec<usize>) -> bool {
        self.ask_unless(None, matter, texts, rows)
    }

    /// The same, where other cells may have `settled` it. The user can still overrule them.
    pub fn ask_unless(
        &mut self,
        settled: Option<bool>,
        matter: Matter,
        texts: Vec<String>,
        rows: Vec<usize>,
    ) -> bool {
        let id = format!("{matter:?} {texts:?}");
        let answer = self.answers.get(&id).copied().or(settled);
        self.all.push(Doubt { id, matter, texts, rows, answer });
        answer == Some(true)
    }

    pub fn into_all(self) -> Vec<Doubt> {
        self.all
    }
}

impl fmt::Display for Doubt {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let question = match self.matter {
            Matter::AsAbove => "this column's empty cells stand for the one above",
            Matter::Zero => "a 0 in this column is a group",
            Matter::TeamTitles => "these titles are teams",
            Matter::CampTitles => "these titles are camps",
            Matter::SeveralGroups => "this is several groups",
            Matter::OneGroup => "these are one group",
            Matter::OneName => "these are one name",
            Matter::OnePerson => "this is one person",
        };
        let (rows, texts) = (some_of(&self.rows), some_of(&self.texts));
        write!(out, "rows {rows}: it is not clear whether {question}: {texts}")
    }
}
