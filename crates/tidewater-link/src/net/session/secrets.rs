//! Snow's primitives and a session's keys, such that its secrets are erased when it is dropped.
//!
//! Snow erases nothing by itself. Whoever read a freed ephemeral key, chaining key or cipher key
//! could open all that they had recorded of that session.

use std::ops::{Deref, DerefMut};

use aes_gcm_siv::Aes256GcmSiv;
use chacha20poly1305::{AeadInOut, ChaCha20Poly1305, KeyInit, Nonce, Tag};
use curve25519_dalek::MontgomeryPoint;
use rand::{CryptoRng, RngExt};
use snow::{
    Builder, Error, HandshakeState,
    params::{CipherChoice, DHChoice, HashChoice},
    resolvers::{CryptoResolver, DefaultResolver},
    types,
};
use zeroize::Zeroizing;

use crate::{identity::Identity, memo::Memo};

type Key = Zeroizing<[u8; 32]>;

/// One side of a Noise IK handshake. It stays in one place, which is overwritten in the end.
pub struct Handshake(Box<HandshakeState>);

impl Handshake {
    /// The initiator's side if there is a `remote` key, and else the responder's.
    pub fn new(
        identity: &Identity,
        remote: Option<&[u8; 32]>,
        rng: &mut dyn CryptoRng,
    ) -> Option<Handshake> {
        let secret = identity.link_secret();
        let builder = builder("Noise_IK_25519_ChaChaPoly_SHA256", Key::new(rng.random()))?;
        let builder = builder.prologue(b"tidewater link").ok()?;
        let builder = builder.local_private_key(&secret[..]).ok()?;
        let state = match remote {
            Some(remote) => builder.remote_public_key(remote).ok()?.build_initiator(),
            None => builder.build_responder(),
        };
        Some(Handshake(Box::new(state.ok()?)))
    }

    pub fn finish(mut self) -> Option<Box<Keys>> {
        self.is_handshake_finished().then_some(())?;
        let split = Zeroizing::new(self.dangerously_get_raw_split());
        let (sending, receiving) =
            if self.is_initiator() { (&split.0, &split.1) } else { (&split.1, &split.0) };
        Some(Box::new(Keys { sending: Key::new(*sending), receiving: Key::new(*receiving) }))
    }

    /// Leaves a state without secrets in its place.
    fn erase(&mut self) -> Option<()> {
        let blank = builder("Noise_NN_25519_ChaChaPoly_SHA256", Key::default())?;
        *self.0 = blank.build_initiator().ok()?;
        std::hint::black_box(&self.0);
        Some(())
    }
}

impl Drop for Handshake {
    fn drop(&mut self) {
        self.erase();
    }
}

impl Deref for Handshake {
    type Target = HandshakeState;

    fn deref(&self) -> &HandshakeState {
        &self.0
    }
}

impl DerefMut for Handshake {
    fn deref_mut(&mut self) -> &mut HandshakeState {
        &mut self.0
    }
}

/// The two keys that a handshake ends with. They stay in one place too.
///
/// Their cipher is AES-GCM-SIV, and none of Noise's: a snapshot that is resumed gives its numbers again,
/// and a listener must then learn no more than which datagrams are the same.
pub struct Keys {
    sending: Key,
    receiving: Key,
}

impl Keys {
    /// Encrypts in place, and gives the tag.
    pub fn seal(&self, number: u32, text: &mut [u8]) -> [u8; 16] {
        let cipher = Aes256GcmSiv::new((&*self.sending).into());
        let tag = cipher.encrypt_inout_detached(&nonce(number.into()), &[], text.into());
        tag.expect("a datagram is far below the cipher's limit").into()
    }

    pub fn open(&self, number: u32, ciphertext: &[u8]) -> Option<Vec<u8>> {
        let (text, tag) = ciphertext.split_last_chunk::<16>()?;
        let (cipher, mut text) = (Aes256GcmSiv::new((&*self.receiving).into()), text.to_vec());
        let nonce = nonce(number.into());
        cipher.decrypt_inout_detached(&nonce, &[], text.as_mut_slice().into(), tag.into()).ok()?;
        Some(text)
    }
}

fn nonce(number: u64) -> Nonce {
    let mut nonce = Nonce::default();
    nonce[4..].copy_from_slice(&number.to_le_bytes());
    nonce
}

fn builder<'a>(pattern: &str, ephemeral: Key) -> Option<Builder<'a>> {
    Some(Builder::with_resolver(pattern.parse().ok()?, Box::new(Ephemeral(ephemeral))))
}

/// The only randomness that a handshake needs.
struct Ephemeral(Key);

impl types::Random for Ephemeral {
    fn try_fill_bytes(&mut self, dest: &mut [u8]) -> Result<(), Error> {
        dest.copy_from_slice(self.0.get(..dest.len()).ok_or(Error::Rng)?);
        Ok(())
    }
}

impl CryptoResolver for Ephemeral {
    fn resolve_rng(&self) -> Option<Box<dyn types::Random>> {
        Some(Box::new(Ephemeral(self.0.clone())))
    }

    fn resolve_dh(&self, _: &DHChoice) -> Option<Box<dyn types::Dh>> {
        Some(Box::<X25519>::default())
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn types::Hash>> {
        Some(Box::new(Hash(DefaultResolver.resolve_hash(choice)?)))
    }

    fn resolve_cipher(&self, _: &CipherChoice) -> Option<Box<dyn types::Cipher>> {
        Some(Box::<Cipher>::default())
    }
}

#[derive(Default)]
struct X25519 {
    secret: Key,
    public: [u8; 32],
}

impl types::Dh for X25519 {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        32
    }

    fn priv_len(&self) -> usize {
        32
    }

    fn set(&mut self, secret: &[u8]) {
        self.secret.copy_from_slice(secret);
        static PUBLIC: Memo<[u8; 32]> = Memo::new(1 << 16);
        self.public = PUBLIC.get(&[secret], || MontgomeryPoint::mul_base_clamped(*self.secret).0);
    }

    fn generate(&mut self, rng: &mut dyn types::Random) -> Result<(), Error> {
        let mut secret = Key::default();
        rng.try_fill_bytes(&mut secret[..])?;
        self.set(&secret[..]);
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.public
    }

    fn privkey(&self) -> &[u8] {
        &self.secret[..]
    }

    fn dh(&self, public: &[u8], out: &mut [u8]) -> Result<(), Error> {
        let public = MontgomeryPoint(*public.first_chunk().ok_or(Error::Dh)?);
        static AGREED: Memo<[u8; 32]> = Memo::new(1 << 16);
        let pair = [&self.public.min(public.0)[..], &self.public.max(public.0)];
        out[..32].copy_from_slice(&AGREED.get(&pair, || public.mul_clamped(*self.secret).0));
        Ok(())
    }
}

/// Snow's own, whose buffer keeps the end of what it last hashed.
struct Hash(Box<dyn types::Hash>);

impl types::Hash for Hash {
    fn name(&self) -> &'static str {
        self.0.name()
    }

    fn block_len(&self) -> usize {
        self.0.block_len()
    }

    fn hash_len(&self) -> usize {
        self.0.hash_len()
    }

    fn reset(&mut self) {
        self.0.reset();
    }

    fn input(&mut self, data: &[u8]) {
        self.0.input(data);
    }

    fn result(&mut self, out: &mut [u8]) {
        self.0.result(out);
        self.0.reset();
        self.0.input(&[0; 63]);
    }
}

/// The handshake's.
#[derive(Default)]
struct Cipher(Key);

impl Cipher {
    fn with_nonce(&self, number: u64) -> (ChaCha20Poly1305, Nonce) {
        (ChaCha20Poly1305::new((&*self.0).into()), nonce(number))
    }
}

impl types::Cipher for Cipher {
    fn name(&self) -> &'static str {
        "ChaChaPoly"
    }

    fn set(&mut self, key: &[u8; 32]) {
        *self.0 = *key;
    }

    fn encrypt(&self, number: u64, context: &[u8], plaintext: &[u8], out: &mut [u8]) -> usize {
        let ((cipher, nonce), (text, rest)) =
            (self.with_nonce(number), out.split_at_mut(plaintext.len()));
        text.copy_from_slice(plaintext);
        let tag = cipher.encrypt_inout_detached(&nonce, context, text.into());
        let tag = tag.expect("a datagram is far below the cipher's limit");
        rest[..tag.len()].copy_from_slice(&tag);
        plaintext.len() + tag.len()
    }

    fn decrypt(
        &self,
        number: u64,
        context: &[u8],
        ciphertext: &[u8],
        out: &mut [u8],
    ) -> Result<usize, Error> {
        let (sealed, tag) = ciphertext.split_last_chunk::<16>().ok_or(Error::Decrypt)?;
        let (cipher, nonce) = self.with_nonce(number);
        let text = out.get_mut(..sealed.len()).ok_or(Error::Decrypt)?;
        text.copy_from_slice(sealed);
        let opened = cipher.decrypt_inout_detached(&nonce, context, text.into(), &Tag::from(*tag));
        opened.map(|()| sealed.len()).map_err(|_| Error::Decrypt)
    }
}
