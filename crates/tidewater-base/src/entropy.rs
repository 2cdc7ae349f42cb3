//! All of a node's randomness.
//!
//! Someone may copy a node's memory. Two things keep that copy from opening more than it holds:
//!
//! - **It gives nothing that was drawn before.** This is Bernstein's fast-key-erasure generator.
//!   The start of a key's ChaCha20 stream overwrites that key, and each further byte is erased as
//!   it is handed out.
//! - **It gives nothing that is drawn after the next [`Entropy::mix`].** The driver mixes in the
//!   operating system's randomness whenever it wakes.
//!
//! A node has one generator, and its parts share it. One seeded from it would miss the mixing,
//! which is why this type is not a `SeedableRng`.

use std::{
    convert::Infallible,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use chacha20::{
    ChaCha20, Nonce,
    cipher::{KeyIvInit, StreamCipher},
};
use rand::{TryCryptoRng, TryRng};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

const KEY_BYTES: usize = 32;
/// Four blocks, which a processor with vector instructions makes as quickly as one.
const STATE_BYTES: usize = 256;

/// A cryptographic generator. A clone is another handle on the same one, and repeats nothing.
#[derive(Clone)]
pub struct Entropy(Arc<Mutex<State>>);

#[derive(ZeroizeOnDrop)]
struct State {
    /// The next key, then zeros up to `at`, then what has yet to be handed out.
    bytes: [u8; STATE_BYTES],
    at: usize,
}

impl Entropy {
    /// The same seed, draws and mixing always give the same bytes, so a simulation can be repeated.
    pub fn new(seed: [u8; 32]) -> Entropy {
        let entropy = Entropy(Arc::new(Mutex::new(State { bytes: [0; _], at: STATE_BYTES })));
        entropy.mix(&Zeroizing::new(seed));
        entropy
    }

    /// From now on, all that is drawn is secret if either `fresh` or the state so far is.
    pub fn mix(&self, fresh: &[u8; 32]) {
        let mut state = self.lock();
        let key = Zeroizing::new(*blake3::keyed_hash(state.key(), fresh).as_bytes());
        let unread = state.at;
        state.bytes[unread..].zeroize();
        state.bytes[..KEY_BYTES].copy_from_slice(&*key);
        state.at = STATE_BYTES;
    }

    /// Draws a key, which is erased when it is dropped.
    pub fn secret(&self) -> Zeroizing<[u8; 32]> {
        let mut secret = Zeroizing::new([0; 32]);
        self.lock().fill(&mut *secret);
        secret
    }

    fn word<const N: usize>(&self) -> [u8; N] {
        let mut word = [0; N];
        self.lock().fill(&mut word);
        word
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn key(&self) -> &[u8; KEY_BYTES] {
        self.bytes.first_chunk().expect("the state begins with the key")
    }

    fn fill(&mut self, mut out: &mut [u8]) {
        while !out.is_empty() {
            if self.at == STATE_BYTES {
                ChaCha20::new(self.key().into(), &Nonce::default())
                    .write_keystream(&mut self.bytes);
                self.at = KEY_BYTES;
            }
            let (filled, rest) = out.split_at_mut(out.len().min(STATE_BYTES - self.at));
            let taken = &mut self.bytes[self.at..][..filled.len()];
            filled.copy_from_slice(taken);
            taken.zeroize();
            self.at += filled.len();
            out = rest;
        }
    }
}

impl TryRng for Entropy {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(u32::from_le_bytes(self.word()))
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(u64::from_le_bytes(self.word()))
    }

    fn try_fill_bytes(&mut self, out: &mut [u8]) -> Result<(), Infallible> {
        self.lock().fill(out);
        Ok(())
    }
}

impl TryCryptoRng for Entropy {}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::Rng;

    use super::*;

    /// All that a thief gets from a copy of the state: its bytes, and the streams that follow from
    /// taking any 32 of them for a key, in pieces of eight bytes at every offset.
    fn loot(entropy: &Entropy) -> BTreeSet<[u8; 8]> {
        let copy = entropy.lock().bytes;
        let mut loot: BTreeSet<_> = copy.array_windows().copied().collect();
        for mut key in copy.array_windows::<KEY_BYTES>().copied() {
            for _ in 0..3 {
                let mut stream = [0; STATE_BYTES];
                ChaCha20::new(&key.into(), &Nonce::default()).apply_keystream(&mut stream);
                loot.extend(stream.array_windows());
                key = *stream.first_chunk().unwrap();
            }
        }
        loot
    }

    fn draw(entropy: &Entropy, words: usize) -> Vec<[u8; 8]> {
        (0..words).map(|_| entropy.word()).collect()
    }

    #[test]
    fn a_copy_of_the_state_gives_nothing_drawn_before_it_or_after_the_next_mixing() {
        for words_before in [1, 27, 28, 29, 70] {
            let entropy = Entropy::new([1; 32]);
            let before = draw(&entropy, words_before);
            let loot = loot(&entropy);
            let between = draw(&entropy, 40);
            entropy.mix(&[2; 32]);
            let after = draw(&entropy, 40);
            assert!(between.iter().all(|word| loot.contains(word)), "the thief's method works");
            assert!(!before.iter().chain(&after).any(|word| loot.contains(word)));
        }
    }

    #[test]
    fn what_is_drawn_depends_on_the_seed_and_on_all_that_was_mixed_in_and_on_nothing_else() {
        let stream = |seed, first, second| {
            let entropy = Entropy::new([seed; 32]);
            entropy.mix(&[first; 32]);
            draw(&entropy, 1);
            entropy.mix(&[second; 32]);
            draw(&entropy, 100)
        };
        assert_eq!(stream(0, 0, 0), stream(0, 0, 0));
        let all = [stream(0, 0, 0), stream(1, 0, 0), stream(0, 1, 0), stream(0, 0, 1)].concat();
        assert_eq!(BTreeSet::from_iter(&all).len(), all.len());
    }

    #[test]
    fn clones_take_turns_at_one_stream() {
        let (mut whole, mut shared) = ([0; 700], [0; 700]);
        Entropy::new([1; 32]).fill_bytes(&mut whole);
        let entropy = Entropy::new([1; 32]);
        shared.chunks_mut(13).for_each(|chunk| entropy.clone().fill_bytes(chunk));
        assert_eq!(whole, shared);
    }
}
