//! The program's one source of randomness.

use zeroize::Zeroizing;

/// Fresh randomness from the operating system, zeroed when dropped.
pub fn random_bytes<const N: usize>() -> Zeroizing<[u8; N]> {
    let mut bytes = Zeroizing::new([0; N]);
    getrandom::fill(&mut *bytes).expect("the operating system has no randomness to give");
    bytes
}
