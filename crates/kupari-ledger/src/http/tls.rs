//! TLS with the ledger's own key, which clients know from the genesis file.

use std::io;
use std::sync::Arc;

use anyhow::Result;
use kupari_pool::{HttpSocket, configure_http_socket};
use kupari_types::crypto::SecretKeys;
use rcgen::{CertificateParams, KeyPair, PKCS_ED25519};
use rustls::ServerConfig;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, PrivatePkcs8KeyDer};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;

/// The first byte of a TLS connection. No HTTP request starts with it.
const HANDSHAKE_RECORD_TYPE: u8 = 22;

/// A connection without or with TLS.
pub(super) type Stream = Either<HttpSocket, Box<TlsStream<HttpSocket>>>;

/// The ledger's key with a certificate that is self-signed, and never expires.
pub(crate) struct TlsIdentity {
    pub(crate) provider: Arc<CryptoProvider>,
    pub(crate) certificate: CertificateDer<'static>,
    pub(crate) private_key: PrivateKeyDer<'static>,
}

impl TlsIdentity {
    #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds without cmake")]
    pub(crate) fn new(keys: &SecretKeys, host_names: Vec<String>) -> Result<Self> {
        let private_key = PrivatePkcs8KeyDer::from(keys.export_signing_key());
        let key_pair = KeyPair::from_pkcs8_der_and_sign_algo(&private_key, &PKCS_ED25519)?;
        Ok(Self {
            provider: Arc::new(rustls::crypto::ring::default_provider()),
            certificate: CertificateParams::new(host_names)?.self_signed(&key_pair)?.into(),
            private_key: private_key.into(),
        })
    }
}

pub(crate) fn create_tls_acceptor(keys: &SecretKeys) -> Result<TlsAcceptor> {
    let TlsIdentity { provider, certificate, private_key } = TlsIdentity::new(keys, Vec::new())?;
    let config = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_single_cert(vec![certificate], private_key)?;
    Ok(Arc::new(config).into())
}

/// Runs the handshake if the client starts one. One port thus serves `https` and `http` URLs.
pub(super) async fn negotiate_tls(acceptor: &TlsAcceptor, stream: TcpStream) -> io::Result<Stream> {
    let mut first_byte = [0];
    stream.peek(&mut first_byte).await?;
    let stream = configure_http_socket(stream)?;
    Ok(match first_byte {
        [HANDSHAKE_RECORD_TYPE] => Either::Right(Box::pin(acceptor.accept(stream)).await?.into()),
        _ => Either::Left(stream),
    })
}
