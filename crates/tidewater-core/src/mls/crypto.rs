//! RustCrypto's MLS cipher suite, with its two sources of randomness taken from the node's seed.
//! It is also where a [split](super::shares) commit's ciphertexts are taken out and put back.
//! Everything else is passed straight through.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use crate::entropy::Entropy;
use mls_rs_core::crypto::{
    CipherSuite, CipherSuiteProvider, CryptoProvider, HpkeCiphertext, HpkePsk, HpkePublicKey,
    HpkeSecretKey, SignaturePublicKey, SignatureSecretKey,
};
use mls_rs_crypto_hpke::dhkem::DhKem;
use mls_rs_crypto_rustcrypto::{RustCryptoCipherSuite, aead::Aead, ecdh::Ecdh, kdf::Kdf};
use mls_rs_crypto_traits::{DhType, KemId, SamplingMethod};
use rand::Rng;
use zeroize::Zeroizing;

use super::shares::PathSecret;
use crate::tuning;

/// X25519, AES-128-GCM, SHA-256 and Ed25519: the suite that every MLS implementation has.
pub const SUITE: CipherSuite = CipherSuite::CURVE25519_AES128;

/// How the HPKE info of a path secret begins, after its length (RFC 9420, 5.1.3 and 7.6).
const PATH_SECRET_LABEL: &[u8] = b"MLS 1.0 UpdatePathNode";

type Sealed = BTreeMap<HpkePublicKey, HpkeCiphertext>;

/// The provider, and its randomness.
#[derive(Clone)]
pub struct Seeded {
    rng: Entropy,
    /// While a split commit is made, the ciphertexts that are left out of it.
    left_out: Arc<Mutex<Option<Sealed>>>,
    /// While one is processed, those that came with it.
    share: Arc<Mutex<Vec<PathSecret>>>,
}

impl Seeded {
    pub fn new(rng: &mut Entropy) -> Seeded {
        let rng = rng.clone();
        Seeded { rng, left_out: Arc::default(), share: Arc::default() }
    }

    /// The same randomness, for one group's commits.
    pub fn for_group(&self) -> Seeded {
        Seeded { rng: self.rng.clone(), left_out: Arc::default(), share: Arc::default() }
    }

    /// Says whether the commit that is about to be made is split.
    pub fn set_split(&self, is_split: bool) {
        *lock(&self.left_out) = is_split.then(Sealed::new);
    }

    /// The ciphertexts that were left out of it, by the key that each is for.
    pub fn take_left_out(&self) -> Sealed {
        lock(&self.left_out).take().unwrap_or_default()
    }

    /// Gives it the share of the commit that is about to be processed.
    pub fn set_share(&self, share: &[PathSecret]) {
        *lock(&self.share) = share.to_vec();
    }

    fn fill(&self, out: &mut [u8]) {
        self.rng.clone().fill_bytes(out);
    }
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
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
        Some(Suite { inner, provider: self.clone() })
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
    provider: Seeded,
}

impl CipherSuiteProvider for Suite {
    type Error = <Inner as CipherSuiteProvider>::Error;
    type HpkeContextS = <Inner as CipherSuiteProvider>::HpkeContextS;
    type HpkeContextR = <Inner as CipherSuiteProvider>::HpkeContextR;

    fn random_bytes(&self, out: &mut [u8]) -> Outcome<()> {
        self.provider.fill(out);
        Ok(())
    }

    fn hpke_seal(
        &self,
        to: &HpkePublicKey,
        info: &[u8],
        aad: Option<&[u8]>,
        data: &[u8],
    ) -> Outcome<HpkeCiphertext> {
        let sealed = self.inner.hpke_seal(to, info, aad, data)?;
        let is_path_secret = info.get(1..).is_some_and(|info| info.starts_with(PATH_SECRET_LABEL));
        let mut left_out = lock(&self.provider.left_out);
        let Some(left_out) = left_out.as_mut().filter(|_| is_path_secret) else {
            return Ok(sealed);
        };
        left_out.insert(to.clone(), sealed);
        Ok(HpkeCiphertext { kem_output: Vec::new(), ciphertext: Vec::new() })
    }

    fn hpke_open(
        &self,
        sealed: &HpkeCiphertext,
        secret: &HpkeSecretKey,
        public: &HpkePublicKey,
        info: &[u8],
        aad: Option<&[u8]>,
    ) -> Outcome<Secret> {
        let open =
            |sealed: &HpkeCiphertext| self.inner.hpke_open(sealed, secret, public, info, aad);
        let share = lock(&self.provider.share);
        let shared = share.iter().filter_map(|each| each.ciphertext_for(public));
        let mut shared = shared.take(tuning::MOST_SECRETS_TRIED);
        shared.find_map(|sealed| open(&sealed).ok()).map_or_else(|| open(sealed), Ok)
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
        fn hpke_seal_psk(to: &HpkePublicKey, info: &[u8], aad: Option<&[u8]>, data: &[u8],
            psk: HpkePsk<'_>) -> Outcome<HpkeCiphertext>;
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
