//! RustCrypto's MLS cipher suite, with its two sources of randomness taken from the node's seed.
//! Everything else is passed straight through.

use std::sync::{Arc, Mutex, PoisonError};

use mls_rs_core::crypto::{
    CipherSuite, CipherSuiteProvider, CryptoProvider, HpkeCiphertext, HpkePsk, HpkePublicKey,
    HpkeSecretKey, SignaturePublicKey, SignatureSecretKey,
};
use mls_rs_crypto_hpke::dhkem::DhKem;
use mls_rs_crypto_rustcrypto::{RustCryptoCipherSuite, aead::Aead, ecdh::Ecdh, kdf::Kdf};
use mls_rs_crypto_traits::{DhType, KemId, SamplingMethod};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use zeroize::Zeroizing;

/// X25519, AES-128-GCM, SHA-256 and Ed25519: the suite that every MLS implementation has.
pub const SUITE: CipherSuite = CipherSuite::CURVE25519_AES128;

/// The provider, and its randomness.
#[derive(Clone)]
pub struct Seeded(Arc<Mutex<ChaCha20Rng>>);

impl Seeded {
    pub fn new(rng: &mut ChaCha20Rng) -> Seeded {
        Seeded(Arc::new(Mutex::new(ChaCha20Rng::from_rng(rng))))
    }

    fn fill(&self, out: &mut [u8]) {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).fill_bytes(out);
    }
}

impl CryptoProvider for Seeded {
    type CipherSuiteProvider = Suite;

    fn supported_cipher_suites(&self) -> Vec<CipherSuite> {
        vec![SUITE]
    }

    fn cipher_suite_provider(&self, suite: CipherSuite) -> Option<Suite> {
        let (kdf, id) = (Kdf::new(suite).filter(|_| suite == SUITE)?, KemId::new(suite)?);
        let dh = Dh { inner: Ecdh::new(suite)?, rng: self.clone() };
        let kem = DhKem::new(dh, kdf, id as u16, id.n_secret());
        let inner = RustCryptoCipherSuite::new(suite, kem, kdf, Aead::new(suite)?)?;
        Some(Suite { inner, rng: self.clone() })
    }
}

macro_rules! pass_through {
    ($(fn $name:ident($($arg:ident: $type:ty),*) -> $output:ty;)*) => {
        $(fn $name(&self, $($arg: $type),*) -> $output { self.inner.$name($($arg),*) })*
    };
}

#[derive(Clone)]
pub struct Dh {
    inner: Ecdh,
    rng: Seeded,
}

impl DhType for Dh {
    type Error = <Ecdh as DhType>::Error;

    fn generate(&self) -> Result<(HpkeSecretKey, HpkePublicKey), Self::Error> {
        let mut secret = vec![0; self.secret_key_size()];
        self.rng.fill(&mut secret);
        let secret = secret.into();
        self.to_public(&secret).map(|public| (secret, public))
    }

    pass_through! {
        fn dh(secret: &HpkeSecretKey, public: &HpkePublicKey) -> Result<Vec<u8>, Self::Error>;
        fn to_public(secret: &HpkeSecretKey) -> Result<HpkePublicKey, Self::Error>;
        fn bitmask_for_rejection_sampling() -> SamplingMethod;
        fn secret_key_size() -> usize;
        fn public_key_size() -> usize;
        fn public_key_validate(key: &HpkePublicKey) -> Result<(), Self::Error>;
    }
}

type Inner = RustCryptoCipherSuite<DhKem<Dh, Kdf>, Kdf, Aead>;
type Outcome<T> = Result<T, <Inner as CipherSuiteProvider>::Error>;
type Secret = Zeroizing<Vec<u8>>;

#[derive(Clone)]
pub struct Suite {
    inner: Inner,
    rng: Seeded,
}

impl CipherSuiteProvider for Suite {
    type Error = <Inner as CipherSuiteProvider>::Error;
    type HpkeContextS = <Inner as CipherSuiteProvider>::HpkeContextS;
    type HpkeContextR = <Inner as CipherSuiteProvider>::HpkeContextR;

    fn random_bytes(&self, out: &mut [u8]) -> Outcome<()> {
        self.rng.fill(out);
        Ok(())
    }

    pass_through! {
        fn cipher_suite() -> CipherSuite;
        fn hash(data: &[u8]) -> Outcome<Vec<u8>>;
        fn mac(key: &[u8], data: &[u8]) -> Outcome<Vec<u8>>;
        fn aead_seal(key: &[u8], data: &[u8], aad: Option<&[u8]>, nonce: &[u8]) -> Outcome<Vec<u8>>;
        fn aead_open(key: &[u8], data: &[u8], aad: Option<&[u8]>, nonce: &[u8]) -> Outcome<Secret>;
        fn aead_key_size() -> usize;
        fn aead_nonce_size() -> usize;
        fn kdf_expand(prk: &[u8], info: &[u8], len: usize) -> Outcome<Secret>;
        fn kdf_extract(salt: &[u8], ikm: &[u8]) -> Outcome<Secret>;
        fn kdf_extract_size() -> usize;
        fn hpke_seal(to: &HpkePublicKey, info: &[u8], aad: Option<&[u8]>, data: &[u8])
            -> Outcome<HpkeCiphertext>;
        fn hpke_seal_psk(to: &HpkePublicKey, info: &[u8], aad: Option<&[u8]>, data: &[u8],
            psk: HpkePsk<'_>) -> Outcome<HpkeCiphertext>;
        fn hpke_open(data: &HpkeCiphertext, secret: &HpkeSecretKey, public: &HpkePublicKey,
            info: &[u8], aad: Option<&[u8]>) -> Outcome<Secret>;
        fn hpke_open_psk(data: &HpkeCiphertext, secret: &HpkeSecretKey, public: &HpkePublicKey,
            info: &[u8], aad: Option<&[u8]>, psk: HpkePsk<'_>) -> Outcome<Secret>;
        fn hpke_setup_r(enc: &[u8], secret: &HpkeSecretKey, public: &HpkePublicKey, info: &[u8])
            -> Outcome<Self::HpkeContextR>;
        fn hpke_setup_s(to: &HpkePublicKey, info: &[u8]) -> Outcome<(Vec<u8>, Self::HpkeContextS)>;
        fn kem_derive(ikm: &[u8]) -> Outcome<(HpkeSecretKey, HpkePublicKey)>;
        fn kem_generate() -> Outcome<(HpkeSecretKey, HpkePublicKey)>;
        fn kem_public_key_validate(key: &HpkePublicKey) -> Outcome<()>;
        fn sign(secret: &SignatureSecretKey, data: &[u8]) -> Outcome<Vec<u8>>;
        fn verify(public: &SignaturePublicKey, signature: &[u8], data: &[u8]) -> Outcome<()>;
        fn signature_key_generate() -> Outcome<(SignatureSecretKey, SignaturePublicKey)>;
        fn signature_key_derive_public(secret: &SignatureSecretKey) -> Outcome<SignaturePublicKey>;
    }
}
