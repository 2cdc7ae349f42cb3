//! Why a history could not be judged.

use std::{
    io,
    path::{Path, PathBuf},
};

/// The run was unusable. A broken promise is not an error: it is in the report.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)] // Each variant's text is its documentation.
pub enum Error {
    #[error("{}: {source}", path.display())]
    Io { path: PathBuf, source: io::Error },
    #[error("{}, line {line}, is not a history record: {source}", path.display())]
    Syntax { path: PathBuf, line: u64, source: serde_json::Error },
    #[error("the history can't be judged: {0}")]
    Unusable(String),
}

impl Error {
    /// Names the file that an I/O error is about.
    pub(crate) fn at(path: &Path) -> impl Fn(io::Error) -> Error {
        move |source| Error::Io { path: path.to_owned(), source }
    }
}
