//! Replays what the fuzzers have found: a small part of what the long runs kept, and every input
//! that has ever broken something.

use std::panic;

use data_encoding::BASE64;
use tidewater_hostile::fuzz;

fn replay(name: &str, target: fn(&[u8])) {
    for input in fuzz::corpus(name) {
        assert!(panic::catch_unwind(|| target(&input)).is_ok(), "{}", BASE64.encode(&input));
    }
}

#[test]
fn no_bytes_break_a_decoder() {
    replay("decoders", fuzz::decoders);
}

#[test]
fn no_datagram_or_plaintext_breaks_a_link() {
    replay("links", fuzz::links);
}

#[test]
fn no_commit_welcome_or_key_package_breaks_mls() {
    replay("mls", fuzz::mls);
}

#[test]
fn no_signed_nonsense_breaks_a_node() {
    replay("member", fuzz::member);
}
