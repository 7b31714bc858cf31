//! TLS 1.3 in which each side proves that it holds the ledger's key.

use anyhow::Result;
use kupari_types::crypto::SecretKeys;
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::http::TlsIdentity;

/// The name in both certificates. That of the HTTP API lacks it.
pub(super) const SERVER_NAME: &str = "mirror.kupari.invalid";

/// Returns configurations whose only trust anchor is the self-signed certificate of `keys`.
pub(super) fn create_tls_configs(keys: &SecretKeys) -> Result<(ClientConfig, ServerConfig)> {
    let TlsIdentity { provider, certificate, private_key } =
        TlsIdentity::new(keys, vec![SERVER_NAME.into()])?;
    let mut roots = RootCertStore::empty();
    roots.add(certificate.clone())?;
    let client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])?
        .with_root_certificates(roots.clone())
        .with_client_auth_cert(vec![certificate.clone()], private_key.clone_key())?;
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone());
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(verifier.build()?)
        .with_single_cert(vec![certificate], private_key)?;
    server.send_tls13_tickets = 0;
    Ok((client, server))
}
