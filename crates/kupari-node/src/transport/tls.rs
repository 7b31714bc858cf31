//! TLS 1.3 with raw Ed25519 public keys (RFC 7250) on both sides.
//!
//! The handshake proves that the remote end holds the key that it presents. [`Tls::connect`] and
//! [`Tls::accept`] then compare that key with the expected one before they return the stream.
//!
//! The key also signs protocol messages. Those are 32-byte digests, and the input of a TLS 1.3
//! signature has at least 130 bytes, so neither signature is valid as the other.

use std::net::Ipv4Addr;
use std::sync::Arc;

use kupari_types::crypto::{PublicKey, SecretKeys};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, ring};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    ClientConfig, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible, ServerConfig,
    SignatureScheme,
};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::hello::HandshakeError;

/// A TCP stream. rustls reads 4 KiB at a time, so a busy link saves system calls with a buffer.
pub(crate) type Socket = BufReader<TcpStream>;
/// An authenticated stream.
pub(crate) type Stream = Box<TlsStream<Socket>>;

/// The client and server configurations of one member.
pub(crate) struct Tls {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Tls {
    #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds without cmake")]
    pub fn new(keys: &SecretKeys) -> Result<Self, Error> {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![ring::kx_group::X25519],
            ..ring::default_provider()
        });
        let identity = Arc::new(CertifiedKey::new(
            vec![encode_public_key(&keys.get_public_key())],
            ring::sign::any_eddsa_type(&keys.export_signing_key().into())?,
        ));
        let verifier = Arc::new(PossessionVerifier(provider.signature_verification_algorithms));

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                identity.clone(),
            )));
        client.resumption = Resumption::disabled();

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity)));
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }

    /// Runs the client's handshake with the holder of `key`.
    pub async fn connect(&self, socket: Socket, key: &PublicKey) -> Result<Stream, HandshakeError> {
        // An IP address is never sent as a server name, and the verifier ignores it.
        let handshake = Box::pin(self.connector.connect(Ipv4Addr::UNSPECIFIED.into(), socket));
        check_remote_key(Box::new(handshake.await?.into()), key)
    }

    /// Runs the server's handshake with the holder of `key`.
    pub async fn accept(&self, socket: Socket, key: &PublicKey) -> Result<Stream, HandshakeError> {
        let handshake = Box::pin(self.acceptor.accept(socket));
        check_remote_key(Box::new(handshake.await?.into()), key)
    }
}

fn encode_public_key(key: &PublicKey) -> CertificateDer<'static> {
    key.to_der().into()
}

fn check_remote_key(stream: Stream, key: &PublicKey) -> Result<Stream, HandshakeError> {
    let is_expected = stream.get_ref().1.peer_certificates() == Some(&[encode_public_key(key)]);
    is_expected.then_some(stream).ok_or(HandshakeError::WrongKey)
}

/// Accepts any raw public key whose handshake signature is valid.
#[derive(Debug)]
struct PossessionVerifier(WebPkiSupportedAlgorithms);

/// The methods that [`ServerCertVerifier`] and [`ClientCertVerifier`] both declare.
macro_rules! define_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = key.as_ref().into();
            rustls::crypto::verify_tls13_signature_with_raw_key(message, &key, signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PossessionVerifier {
    define_signature_methods!();

    fn verify_server_cert(
        &self,
        _key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for PossessionVerifier {
    define_signature_methods!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }
}
