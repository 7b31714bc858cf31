//! The validity period of the API's certificate.

use jiff::Timestamp;
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, Error, RootCertStore};

/// Describes why clients refuse `certificate`, if the present is outside its
/// validity period.
#[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds without cmake")]
pub(super) fn describe_invalid_period(certificate: &CertificateDer<'_>) -> Option<String> {
    let algorithms = rustls::crypto::ring::default_provider().signature_verification_algorithms;
    let (parsed, now) = (ParsedCertificate::try_from(certificate).ok()?, UnixTime::now());
    let format_time = |time: UnixTime| Timestamp::from_second(time.as_secs().try_into().ok()?).ok();
    // Without a trusted root this always fails, but it checks the period before it looks for one.
    match verify_server_cert_signed_by_trust_anchor(
        &parsed,
        &RootCertStore::empty(),
        &[],
        now,
        algorithms.all,
    ) {
        Err(Error::InvalidCertificate(CertificateError::ExpiredContext { not_after, .. })) => {
            Some(format!("expired at {}", format_time(not_after)?))
        }
        Err(Error::InvalidCertificate(CertificateError::NotValidYetContext {
            not_before, ..
        })) => Some(format!("is not valid before {}", format_time(not_before)?)),
        _ => None,
    }
}
