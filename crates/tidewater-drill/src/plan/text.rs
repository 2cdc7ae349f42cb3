//! The text of messages.

use fastrand::Rng;

/// Each letter about as often as in English.
const LETTERS: &[u8] = b"eeeeeeeeeeeetttttttttaaaaaaaaooooooooiiiiiiinnnnnnnssssssrrrrrr\
    hhhhhhddddlllluuucccmmmffyywwggppbvkxqjz";

/// Exactly `bytes` bytes of words that no dictionary has. They take four bits a letter, and prose
/// about three, so a node gains nothing here from compression that it wouldn't gain in life.
pub fn prose(rng: &mut Rng, bytes: usize) -> String {
    let mut text = String::with_capacity(bytes);
    let mut letters_left = rng.u32(2..9);
    while text.len() < bytes {
        if letters_left == 0 && text.len() + 1 < bytes {
            text.push(' ');
            letters_left = rng.u32(2..9);
        }
        text.push(LETTERS[rng.usize(..LETTERS.len())].into());
        letters_left = letters_left.saturating_sub(1);
    }
    text
}
