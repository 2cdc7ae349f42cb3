//! See `tidewater_hostile::fuzz::links`.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| tidewater_hostile::fuzz::links(input));
