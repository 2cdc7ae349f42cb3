//! The certificate that a phone is asked to trust, which is good for this node alone.
//!
//! Phones let their owner install only an authority, and then believe it about every site in the
//! world. So ours signs for one address, or for a desk's two names, and its key is never kept. It also
//! carries name constraints, so that whoever inspects it need not take our word for that.

use std::{net::IpAddr, sync::Arc};

use anyhow::Result;
use data_encoding::{BASE64, HEXLOWER, HEXUPPER};
use rcgen::{
    BasicConstraints, CertificateParams, CidrSubnet, DistinguishedName, DnType,
    ExtendedKeyUsagePurpose, GeneralSubtree, IsCa, Issuer, KeyPair, KeyUsagePurpose,
    NameConstraints, SanType,
};
use rustls::{
    ConfigBuilder, RootCertStore, ServerConfig, WantsVerifier,
    crypto::CryptoProvider,
    pki_types::PrivatePkcs8KeyDer,
    server::{ResolvesServerCertUsingSni, WebPkiClientVerifier, danger::ClientCertVerifier},
    sign::{CertifiedKey, SingleCertAndKey},
};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use time::{Duration, OffsetDateTime};

use crate::random::random_bytes;

/// Apple's systems refuse a server's certificate that is valid for more than 825 days.
const LIFETIME: Duration = Duration::days(820);
/// How far behind the node's clock a phone's may be.
const BACKDATING: Duration = Duration::days(30);

/// An authority, the one certificate that it signed, and that one's key. Each is DER in base 64.
#[derive(Clone, Serialize, Deserialize)]
pub struct Certificates {
    pub authority: String,
    pub leaf: String,
    pub leaf_key: String,
    pub expires_unix_s: i64,
}

impl Certificates {
    pub fn issue(ip: IpAddr, now: OffsetDateTime) -> Result<Certificates> {
        Ok(Certificates::issue_for(&[ExtendedKeyUsagePurpose::ServerAuth], ip, now)?.remove(0))
    }

    /// One for each purpose, all by one authority.
    pub fn issue_for(
        purposes: &[ExtendedKeyUsagePurpose],
        ip: IpAddr,
        now: OffsetDateTime,
    ) -> Result<Vec<Certificates>> {
        let leaves = Vec::from_iter(purposes.iter().map(|it| (it.clone(), SanType::IpAddress(ip))));
        Certificates::sign(&leaves, (only(ip), &ip.to_string()), now)
    }

    /// One for a server of each name, all by one authority.
    pub fn issue_by_name<const N: usize>(
        names: [&str; N],
        now: OffsetDateTime,
    ) -> Result<[Certificates; N]> {
        let leaf = |name: &&str| {
            Ok((ExtendedKeyUsagePurpose::ServerAuth, SanType::DnsName((*name).try_into()?)))
        };
        let leaves = names.iter().map(leaf).collect::<Result<Vec<_>>>()?;
        let signed = Certificates::sign(&leaves, (only_names(&names), "its desks and gates"), now)?;
        Ok(std::array::from_fn(|at| signed[at].clone()))
    }

    fn sign(
        leaves: &[(ExtendedKeyUsagePurpose, SanType)],
        (constraints, in_words): (NameConstraints, &str),
        now: OffsetDateTime,
    ) -> Result<Vec<Certificates>> {
        let mut purposes = Vec::from_iter(leaves.iter().map(|it| it.0.clone()));
        purposes.dedup();
        let common = |name: String| {
            let mut params = CertificateParams::default();
            params.distinguished_name = DistinguishedName::new();
            params.distinguished_name.push(DnType::CommonName, name);
            params.not_before = now - BACKDATING;
            params.not_after = params.not_before + LIFETIME;
            params.extended_key_usages = purposes.clone();
            params
        };
        // Many nodes have the same address, each on its own Wi-Fi, and a phone may know several.
        let tag = HEXLOWER.encode(&*random_bytes::<4>());

        let mut authority = common(format!("Tidewater {tag}, only for {in_words}"));
        authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        authority.name_constraints = Some(constraints);
        let authority_key = KeyPair::generate()?;
        let authority_der = authority.self_signed(&authority_key)?;

        let issuer = Issuer::new(authority, authority_key);
        let issue = |(purpose, name): &(ExtendedKeyUsagePurpose, SanType)| {
            let mut leaf = common(format!("Tidewater node {tag}"));
            leaf.extended_key_usages = vec![purpose.clone()];
            leaf.is_ca = IsCa::ExplicitNoCa;
            leaf.key_usages = vec![KeyUsagePurpose::DigitalSignature];
            leaf.subject_alt_names = vec![name.clone()];
            leaf.use_authority_key_identifier_extension = true;
            let leaf_key = KeyPair::generate()?;
            let leaf_der = leaf.signed_by(&leaf_key, &issuer)?;
            Ok(Certificates {
                authority: BASE64.encode(authority_der.der()),
                leaf: BASE64.encode(leaf_der.der()),
                leaf_key: BASE64.encode(leaf_key.serialized_der()),
                expires_unix_s: leaf.not_after.unix_timestamp(),
            })
        };
        leaves.iter().map(issue).collect()
    }

    /// Whether a phone with this time would take them.
    pub fn is_valid_at(&self, now: OffsetDateTime) -> bool {
        let valid = self.expires_unix_s - LIFETIME.whole_seconds()..self.expires_unix_s;
        valid.contains(&now.unix_timestamp())
    }

    /// TLS 1.3 only: every browser that can run the app has it.
    pub fn server_config(&self) -> Result<Arc<ServerConfig>> {
        self.config_with(builder()?, WebPkiClientVerifier::no_client_auth())
    }

    /// For clients of its own authority alone, which are no browsers, and may have only TLS 1.2.
    pub fn private_server_config(&self) -> Result<Arc<ServerConfig>> {
        let mut roots = RootCertStore::empty();
        roots.add(BASE64.decode(self.authority.as_bytes())?.into())?;
        self.config_with(
            ServerConfig::builder_with_provider(provider())
                .with_safe_default_protocol_versions()?,
            WebPkiClientVerifier::builder_with_provider(roots.into(), provider()).build()?,
        )
    }

    fn config_with(
        &self,
        builder: ConfigBuilder<ServerConfig, WantsVerifier>,
        clients: Arc<dyn ClientCertVerifier>,
    ) -> Result<Arc<ServerConfig>> {
        let own = Arc::new(SingleCertAndKey::from(self.certified_key()?));
        Ok(Arc::new(builder.with_client_cert_verifier(clients).with_cert_resolver(own)))
    }

    fn certified_key(&self) -> Result<CertifiedKey> {
        let leaf = BASE64.decode(self.leaf.as_bytes())?;
        let key = PrivatePkcs8KeyDer::from(BASE64.decode(self.leaf_key.as_bytes())?);
        Ok(CertifiedKey::from_der(vec![leaf.into()], key.into(), &provider())?)
    }
}

/// For a server that answers to each of these names with that one's certificate, and to no other.
pub fn config_by_name<'a>(
    all: impl Iterator<Item = (&'a str, &'a Certificates)>,
) -> Result<Arc<ServerConfig>> {
    let mut by_name = ResolvesServerCertUsingSni::new();
    for (name, certificates) in all {
        by_name.add(name, certificates.certified_key()?)?;
    }
    Ok(Arc::new(builder()?.with_no_client_auth().with_cert_resolver(Arc::new(by_name))))
}

/// A certificate's SHA-256, as a phone's settings show it.
pub fn fingerprint(der: &[u8]) -> String {
    Vec::from_iter(Sha256::digest(der).iter().map(|&it| HEXUPPER.encode(&[it]))).join(":")
}

fn builder() -> Result<ConfigBuilder<ServerConfig, WantsVerifier>> {
    Ok(ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?)
}

#[expect(deprecated, reason = "ring has no post-quantum exchange, but nor has the mesh")]
fn provider() -> Arc<CryptoProvider> {
    rustls::crypto::ring::default_provider().into()
}

/// A kind of name that constraints don't mention is not constrained, so the other kinds are held
/// to a domain that can never exist (RFC 6761).
fn only(ip: IpAddr) -> NameConstraints {
    let every_bit = if ip.is_ipv4() { 32 } else { 128 };
    NameConstraints {
        permitted_subtrees: vec![
            GeneralSubtree::IpAddress(CidrSubnet::from_addr_prefix(ip, every_bit)),
            GeneralSubtree::DnsName("invalid".into()),
            GeneralSubtree::Rfc822Name("invalid".into()),
        ],
        excluded_subtrees: Vec::new(),
    }
}

/// The same for names, with one address that no host has.
fn only_names(names: &[&str]) -> NameConstraints {
    let mut constraints = only(std::net::Ipv4Addr::UNSPECIFIED.into());
    constraints
        .permitted_subtrees
        .extend(names.iter().map(|&it| GeneralSubtree::DnsName(it.into())));
    constraints
}

#[cfg(test)]
mod tests {
    use rustls::{
        client::{WebPkiServerVerifier, danger::ServerCertVerifier},
        pki_types::{CertificateDer, UnixTime},
    };

    use super::*;

    const NODE: &str = "192.0.2.1";

    fn is_believed(authority: &[u8], leaf: &[u8], name: &str) -> bool {
        let mut roots = RootCertStore::empty();
        roots.add(authority.into()).unwrap();
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider());
        let verifier = verifier.build().unwrap();
        let (leaf, name) = (CertificateDer::from(leaf), name.try_into().unwrap());
        verifier.verify_server_cert(&leaf, &[], &name, &[], UnixTime::now()).is_ok()
    }

    #[test]
    fn an_authority_vouches_for_its_own_node_and_no_other_at_the_same_address() {
        let issue = || Certificates::issue(NODE.parse().unwrap(), OffsetDateTime::now_utc());
        let (ours, theirs) = (issue().unwrap(), issue().unwrap());
        let der = |text: &str| BASE64.decode(text.as_bytes()).unwrap();
        assert!(is_believed(&der(&ours.authority), &der(&ours.leaf), NODE));
        assert!(!is_believed(&der(&ours.authority), &der(&ours.leaf), "192.0.2.2"));
        assert!(!is_believed(&der(&ours.authority), &der(&theirs.leaf), NODE));
    }

    #[test]
    fn a_gates_certificate_does_not_pass_for_the_apps_and_its_authority_is_held_to_the_two() {
        let names = ["a-app.local", "b-gate.local"];
        let [app, gate] = Certificates::issue_by_name(names, OffsetDateTime::now_utc()).unwrap();
        let der = |text: &str| BASE64.decode(text.as_bytes()).unwrap();
        let passes = |it: &Certificates| {
            names.map(|name| is_believed(&der(&app.authority), &der(&it.leaf), name))
        };
        assert_eq!([passes(&app), passes(&gate)], [[true, false], [false, true]]);

        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.name_constraints = Some(only_names(&names));
        let key = KeyPair::generate().unwrap();
        let (authority, issuer) = (params.self_signed(&key).unwrap(), Issuer::new(params, key));
        for name in [names[0], "printer.local", NODE, "2001:db8::1", "bank.example"] {
            let leaf = CertificateParams::new([name.to_owned()]).unwrap();
            let leaf = leaf.signed_by(&KeyPair::generate().unwrap(), &issuer).unwrap();
            assert_eq!(is_believed(authority.der(), leaf.der(), name), name == names[0], "{name}");
        }
    }

    #[test]
    fn even_with_the_authoritys_key_no_other_site_could_be_forged() {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.name_constraints = Some(only(NODE.parse().unwrap()));
        let key = KeyPair::generate().unwrap();
        let authority = params.self_signed(&key).unwrap();
        let issuer = Issuer::new(params, key);
        for name in [NODE, "192.0.2.2", "2001:db8::1", "bank.example"] {
            let leaf = CertificateParams::new([name.to_owned()]).unwrap();
            let leaf = leaf.signed_by(&KeyPair::generate().unwrap(), &issuer).unwrap();
            assert_eq!(is_believed(authority.der(), leaf.der(), name), name == NODE, "{name}");
        }
    }
}
