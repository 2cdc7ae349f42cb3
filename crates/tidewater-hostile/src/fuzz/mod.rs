//! What the fuzzers in `fuzz/` run. It is here so that the ordinary tests can replay their corpus.
//!
//! Each target takes any bytes, does the same every time for the same bytes, and panics only if
//! the core does, or breaks a rule.

mod decoders;
mod links;
mod member;
pub(crate) mod nonsense;
mod summaries;
mod world;

use std::{fs, path::Path};

use data_encoding::BASE64;
pub use decoders::{decoders, sample_frames};
pub use links::links;
pub use member::{answers_served, crowd, member, mesh_words};
pub use summaries::summaries;

/// A target's corpus: `fuzz/corpus/NAME.txt`, which has one input a line in Base64, and samples
/// that are made afresh, since the file ages when the wire format changes.
pub fn corpus(name: &str) -> Vec<Vec<u8>> {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../fuzz/corpus/{name}.txt"));
    let lines = fs::read_to_string(file).expect("every target has a corpus");
    let kept = lines.lines().map(|line| BASE64.decode(line.as_bytes()).expect("a line is Base64"));
    let samples = decoders::samples().into_iter().filter(|sample| sample.0 == name);
    kept.chain(samples.map(|(_, input)| input)).collect()
}
