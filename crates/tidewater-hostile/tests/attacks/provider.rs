//! All that OpenMLS needs in order to follow a split commit: a provider that looks in the share.

use openmls::prelude::{tls_codec::SecretVLBytes, *};
use openmls_rust_crypto::{MemoryStorage, OpenMlsRustCrypto, RustCrypto};

/// OpenMLS's own provider, but for where it finds a path secret.
#[derive(Default)]
pub struct Provider {
    inner: OpenMlsRustCrypto,
    /// The ciphertexts that came with the commit.
    pub share: Vec<HpkeCiphertext>,
}

impl OpenMlsProvider for Provider {
    type CryptoProvider = Self;
    type RandProvider = RustCrypto;
    type StorageProvider = MemoryStorage;

    fn storage(&self) -> &MemoryStorage {
        self.inner.storage()
    }

    fn crypto(&self) -> &Self {
        self
    }

    fn rand(&self) -> &RustCrypto {
        self.inner.rand()
    }
}

type Outcome<T> = Result<T, CryptoError>;

macro_rules! pass_through {
    ($(fn $name:ident($($arg:ident: $type:ty),*) -> $output:ty;)*) => {
        $(fn $name(&self, $($arg: $type),*) -> $output { self.inner.crypto().$name($($arg),*) })*
    };
}

impl OpenMlsCrypto for Provider {
    fn hpke_open(
        &self,
        HpkeConfig(kem, kdf, aead): HpkeConfig,
        sealed: &HpkeCiphertext,
        secret: &[u8],
        info: &[u8],
        aad: &[u8],
    ) -> Outcome<Vec<u8>> {
        let open = |sealed| {
            self.inner.crypto().hpke_open(HpkeConfig(kem, kdf, aead), sealed, secret, info, aad)
        };
        if !sealed.ciphertext.as_slice().is_empty() {
            return open(sealed);
        }
        // OpenMLS does not say which public key this is, so each is tried.
        let opened = self.share.iter().find_map(|sealed| open(sealed).ok());
        opened.ok_or(CryptoError::HpkeDecryptionError)
    }

    pass_through! {
        fn supports(suite: Ciphersuite) -> Outcome<()>;
        fn supported_ciphersuites() -> Vec<Ciphersuite>;
        fn hkdf_extract(hash: HashType, salt: &[u8], ikm: &[u8]) -> Outcome<SecretVLBytes>;
        fn hkdf_expand(hash: HashType, prk: &[u8], info: &[u8], len: usize) -> Outcome<SecretVLBytes>;
        fn hmac(hash: HashType, key: &[u8], data: &[u8]) -> Outcome<SecretVLBytes>;
        fn hash(hash: HashType, data: &[u8]) -> Outcome<Vec<u8>>;
        fn aead_encrypt(aead: AeadType, key: &[u8], data: &[u8], nonce: &[u8], aad: &[u8])
            -> Outcome<Vec<u8>>;
        fn aead_decrypt(aead: AeadType, key: &[u8], data: &[u8], nonce: &[u8], aad: &[u8])
            -> Outcome<Vec<u8>>;
        fn signature_key_gen(scheme: SignatureScheme) -> Outcome<(Vec<u8>, Vec<u8>)>;
        fn sign(scheme: SignatureScheme, data: &[u8], secret: &[u8]) -> Outcome<Vec<u8>>;
        fn verify_signature(scheme: SignatureScheme, data: &[u8], public: &[u8], signature: &[u8])
            -> Outcome<()>;
        fn hpke_seal(config: HpkeConfig, to: &[u8], info: &[u8], aad: &[u8], data: &[u8])
            -> Outcome<HpkeCiphertext>;
        fn hpke_setup_sender_and_export(config: HpkeConfig, to: &[u8], info: &[u8], context: &[u8],
            len: usize) -> Outcome<(KemOutput, ExporterSecret)>;
        fn hpke_setup_receiver_and_export(config: HpkeConfig, enc: &[u8], secret: &[u8], info: &[u8],
            context: &[u8], len: usize) -> Outcome<ExporterSecret>;
        fn derive_hpke_keypair(config: HpkeConfig, ikm: &[u8]) -> Outcome<HpkeKeyPair>;
    }
}
