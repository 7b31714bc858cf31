//! The HTTP connection pool.

use std::net::IpAddr;
use std::time::Duration;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Shorter than the node's idle timeout, so that a request never races with the node's close.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// A long poll sends nothing, so only a keepalive shows that a reboot has lost its connection.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
/// Together they last 30 s, which is the timeout for unacknowledged data.
const KEEPALIVE_RETRY_COUNT: u32 = 15;

/// The certificate authorities that an `https` server's certificate may chain to.
#[derive(Clone, Debug)]
pub enum TrustRoots {
    /// None: only `http` URLs work. This loads nothing.
    None,
    /// The operating system's.
    System,
    /// Only those in this PEM bundle.
    Pem(Vec<u8>),
}

impl TrustRoots {
    /// Returns [`Self::System`] for an `https` URL, and otherwise [`Self::None`].
    pub fn select_for_url(url: &str) -> Self {
        let is_https = reqwest::Url::parse(url).is_ok_and(|url| url.scheme() == "https");
        if is_https { Self::System } else { Self::None }
    }
}

/// Returns whether requests to `url` would leave this machine without TLS.
pub fn is_remote_plaintext_url(url: &str) -> bool {
    let is_loopback = |host: &str| {
        let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
        host == "localhost" || address.is_ok_and(|address| address.to_canonical().is_loopback())
    };
    reqwest::Url::parse(url)
        .is_ok_and(|url| url.scheme() == "http" && !url.host_str().is_some_and(is_loopback))
}

/// Returns whether a `status` that a proxy chose may differ for a repeat of the request.
pub(crate) fn is_transient_status(status: u16) -> bool {
    matches!(status, 408 | 429 | 500..)
}

/// Creates a connection pool that uses no proxy, follows no redirect and accepts zstd.
///
/// Use this instead of `reqwest::Client::new`, which panics without a rustls crypto provider.
#[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds without cmake")]
pub fn create_http_client(roots: &TrustRoots) -> reqwest::Result<reqwest::Client> {
    // An error means that a provider is installed already.
    let _ = rustls::crypto::ring::default_provider().install_default();
    let builder = create_client_builder()
        .zstd(true)
        .tcp_keepalive(KEEPALIVE_INTERVAL)
        .tcp_keepalive_interval(KEEPALIVE_INTERVAL)
        .tcp_keepalive_retries(KEEPALIVE_RETRY_COUNT);
    match roots {
        TrustRoots::None => builder.tls_certs_only([]),
        TrustRoots::System => builder,
        TrustRoots::Pem(pem) => builder.tls_certs_only(reqwest::Certificate::from_pem_bundle(pem)?),
    }
    .build()
}

/// Returns the settings of every pool. The caller must configure TLS.
#[expect(clippy::disallowed_methods, reason = "each caller supplies a crypto provider")]
pub(crate) fn create_client_builder() -> reqwest::ClientBuilder {
    reqwest::Client::builder()
        .no_proxy()
        .no_zstd()
        .redirect(reqwest::redirect::Policy::none())
        .dns_resolver(crate::resolver::BackgroundResolver)
        .connect_timeout(CONNECT_TIMEOUT)
        .pool_idle_timeout(IDLE_TIMEOUT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_http_to_another_host_is_remote_plaintext() {
        for url in ["http://node-0:7001", "HTTP://192.0.2.1", "http://localhost@node.example"] {
            assert!(is_remote_plaintext_url(url), "{url}");
        }
        for url in ["https://node-0", "http://127.0.0.2:1", "http://[::1]:1", "http://localhost"] {
            assert!(!is_remote_plaintext_url(url), "{url}");
        }
    }
}
