//! The `api` section of the node's configuration file.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::{NonZeroU16, NonZeroU32};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};
use tokio_rustls::TlsAcceptor;

use super::TokenRecord;
use super::certificate::describe_invalid_period;
use super::renewal::CertificateResolver;

/// Where the API listens and who may call it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    /// The default is `127.0.0.1:7001`.
    pub listen_address: SocketAddr,
    /// The largest number of connections with a token, which tokens share fairly. The default is 2,048.
    pub max_connections: NonZeroU16,
    /// The rate limit of each token on this node. The default is 100,000.
    pub max_requests_per_second: NonZeroU32,
    /// The same for the rows of bulk requests. The default is 1,000,000.
    pub max_bulk_rows_per_second: NonZeroU32,
    /// A second address, without TLS, that serves only `/livez`, `/readyz` and `/metrics`.
    pub monitoring_listen_address: Option<SocketAddr>,
    /// Serves HTTPS instead of HTTP.
    pub tls: Option<TlsConfig>,
    /// Permits HTTP on a `listen_address` that is not a loopback address, as behind a TLS proxy.
    pub allow_plaintext: bool,
    /// The accepted tokens. With none, only the health checks, metrics and OpenAPI are reachable.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub tokens: Vec<TokenRecord>,
    /// The file that this section came from. A running node reloads `tokens` when it changes.
    #[serde(skip)]
    pub source_file: Option<PathBuf>,
}

/// The API's server certificate. A running node reloads both files when they change.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// The certificate chain in PEM, leaf first.
    pub certificate_file: PathBuf,
    /// The private key in PEM.
    pub key_file: PathBuf,
}

impl Default for ApiConfig {
    fn default() -> Self {
        Self {
            listen_address: (Ipv4Addr::LOCALHOST, 7001).into(),
            max_connections: const { NonZeroU16::new(2_048).unwrap() },
            max_requests_per_second: const { NonZeroU32::new(100_000).unwrap() },
            max_bulk_rows_per_second: const { NonZeroU32::new(1_000_000).unwrap() },
            monitoring_listen_address: None,
            tls: None,
            allow_plaintext: false,
            tokens: Vec::new(),
            source_file: None,
        }
    }
}

impl ApiConfig {
    /// Loads `tls`. Without it, fails if tokens would cross a network in clear text.
    pub fn load_tls_acceptor(&self) -> anyhow::Result<Option<TlsAcceptor>> {
        let address = self.listen_address;
        ensure!(
            self.tls.is_some() || self.allow_plaintext || address.ip().to_canonical().is_loopback(),
            "api.listen_address {address} is not a loopback address, so tokens would cross the \
             network in clear text: set api.tls, or api.allow_plaintext = true"
        );
        self.tls.as_ref().map(TlsConfig::load_acceptor).transpose()
    }

    /// Sets `source_file` to `path`, and resolves relative paths against its directory.
    pub(crate) fn set_source_file(&mut self, path: &Path) {
        let directory = path.parent().unwrap_or(path);
        if let Some(tls) = &mut self.tls {
            tls.certificate_file = directory.join(&tls.certificate_file);
            tls.key_file = directory.join(&tls.key_file);
        }
        self.source_file = Some(path.to_owned());
    }
}

impl TlsConfig {
    /// Fails if the node's certificate has expired or is not valid yet.
    pub fn check_validity_period(&self) -> anyhow::Result<()> {
        match self.read_chain()?.first().and_then(describe_invalid_period) {
            Some(cause) => {
                anyhow::bail!("api.tls.certificate_file {:?} {cause}", self.certificate_file)
            }
            None => Ok(()),
        }
    }

    fn read_chain(&self) -> anyhow::Result<Vec<CertificateDer<'static>>> {
        let path = &self.certificate_file;
        let chain = CertificateDer::pem_file_iter(path).and_then(Iterator::collect);
        chain.with_context(|| format!("cannot read api.tls.certificate_file {path:?}"))
    }

    /// Reads both files and checks that the key belongs to the certificate.
    pub(super) fn load_certified_key(&self) -> anyhow::Result<CertifiedKey> {
        let Self { certificate_file, key_file } = self;
        let chain = self.read_chain()?;
        let key = PrivateKeyDer::from_pem_file(key_file)
            .with_context(|| format!("cannot read api.tls.key_file {key_file:?}"))?;
        CertifiedKey::from_der(chain, key, &create_provider())
            .with_context(|| format!("{key_file:?} is not the key of {certificate_file:?}"))
    }

    fn load_acceptor(&self) -> anyhow::Result<TlsAcceptor> {
        let config = rustls::ServerConfig::builder_with_provider(create_provider().into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(CertificateResolver::new(self.clone())?));
        Ok(Arc::new(config).into())
    }
}

#[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds without cmake")]
fn create_provider() -> CryptoProvider {
    rustls::crypto::ring::default_provider()
}
