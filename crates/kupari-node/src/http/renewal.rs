//! Serves the API's latest usable certificate, so that a renewal needs no restart.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

use super::TlsConfig;
use super::certificate::describe_invalid_period;

const RELOAD_INTERVAL: Duration = Duration::from_millis(500);

/// Reads the files of `config` again at a handshake, at most once per `RELOAD_INTERVAL`.
#[derive(Debug)]
pub(super) struct CertificateResolver {
    config: TlsConfig,
    cache: Mutex<Cache>,
}

#[derive(Debug)]
struct Cache {
    certified_key: Arc<CertifiedKey>,
    checked_at: Instant,
    /// Why the files were not used at the latest check. Each error is logged once.
    error: Option<String>,
}

impl CertificateResolver {
    /// Fails unless the files hold a certificate and its key.
    pub(super) fn new(config: TlsConfig) -> anyhow::Result<Self> {
        let certified_key = config.load_certified_key()?.into();
        let cache = Mutex::new(Cache { certified_key, checked_at: Instant::now(), error: None });
        Ok(Self { config, cache })
    }
}

impl Cache {
    /// A renewal writes two files, which do not match in between, so an error changes nothing.
    fn reload_certificate(&mut self, config: &TlsConfig) -> anyhow::Result<()> {
        let renewed = config.load_certified_key()?;
        if renewed.cert == self.certified_key.cert {
            return Ok(());
        }
        if let Some(cause) = renewed.cert.first().and_then(describe_invalid_period) {
            anyhow::bail!("api.tls.certificate_file {:?} {cause}", config.certificate_file);
        }
        tracing::info!("reloaded api.tls.certificate_file");
        self.certified_key = renewed.into();
        Ok(())
    }
}

impl ResolvesServerCert for CertificateResolver {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let mut cache = self.cache.lock().expect("no holder of the cache panics");
        if cache.checked_at.elapsed() >= RELOAD_INTERVAL {
            let error = cache.reload_certificate(&self.config).err().map(|it| format!("{it:#}"));
            if let Some(error) = error.as_ref().filter(|&it| Some(it) != cache.error.as_ref()) {
                tracing::warn!("cannot reload api.tls; the previous certificate stays: {error}");
            }
            (cache.error, cache.checked_at) = (error, Instant::now());
        }
        Some(cache.certified_key.clone())
    }
}
