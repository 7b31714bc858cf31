//! HTTP requests to the ledger, with TLS and credentials.

use std::sync::atomic::{AtomicU16, AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use kupari_types::Membership;
use kupari_types::crypto::SecretKeys;
use kupari_types::ledger::api::{STRICT_ACCESS_HEADER, compute_transfer_time};
use kupari_types::ledger::{
    Credential, FORMAT_VERSION_HEADER, NEWEST_FORMAT_VERSION, check_active_version,
};
use reqwest::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use reqwest::{RequestBuilder, Response, StatusCode, Url};
use tokio::time::{Instant, timeout_at};

use super::LedgerError;
use super::tls::create_tls_config;
use crate::http::{create_client_builder, is_remote_plaintext_url};

/// How long a response may take to begin or stall, in addition to [`compute_transfer_time`].
const REQUEST_TIMEOUT: Duration = Duration::from_secs(40);
/// At 200 bytes per second, a smaller body arrives within [`REQUEST_TIMEOUT`].
const LARGE_BODY_BYTES: usize = 8_000;
/// It gives a body time for about 30 bytes per second.
const MAX_UPLOAD_SLOWDOWN: u32 = 64;
/// Above the size of any block.
const MAX_RESPONSE_BYTES: usize = 512 << 20;

/// A connection pool. Clones share it.
#[derive(Clone)]
pub(super) struct Connection {
    pool: Arc<Mutex<reqwest::Client>>,
    base_url: String,
    membership: Arc<Membership>,
    keys: Option<Arc<SecretKeys>>,
    /// Whether requests have [`STRICT_ACCESS_HEADER`].
    pub is_strict: bool,
    /// The answer to the ledger's latest challenge.
    credential: Arc<Mutex<Option<Credential>>>,
    /// The multiple of [`compute_transfer_time`] that a large body gets.
    upload_slowdown: Arc<AtomicU32>,
    /// The format version in the latest response that names one.
    pub active_version: Arc<AtomicU16>,
}

impl Connection {
    pub fn new(base_url: &str, membership: Arc<Membership>) -> Result<Self, LedgerError> {
        let http = create_pool(&membership)?;
        // An invalid URL fails here, so that every later request can be cloned.
        http.get(base_url).build()?;
        let tls_url = convert_to_tls_url(base_url);
        let base_url = tls_url.as_ref().map_or(base_url, Url::as_str).trim_end_matches('/').into();
        Ok(Self {
            pool: Arc::new(http.into()),
            base_url,
            membership,
            keys: None,
            is_strict: true,
            credential: Arc::default(),
            upload_slowdown: Arc::new(1.into()),
            active_version: Arc::new(NEWEST_FORMAT_VERSION.into()),
        })
    }

    pub fn with_keys(self, keys: Arc<SecretKeys>) -> Self {
        Self { keys: Some(keys), credential: Arc::default(), ..self }
    }

    fn lock_pool(&self) -> MutexGuard<'_, reqwest::Client> {
        self.pool.lock().expect("no holder panics")
    }

    /// Makes the next request resolve the ledger's name again. Retries would otherwise keep a
    /// connection to an address that the ledger has left alive for ever.
    pub fn discard_connections(&self) {
        if let Ok(pool) = create_pool(&self.membership) {
            *self.lock_pool() = pool;
        }
    }

    pub fn create_get_request(&self, path: &str) -> RequestBuilder {
        self.lock_pool().get(format!("{}/v1/{path}", self.base_url))
    }

    pub fn create_post_request(&self, path: &str, body: Vec<u8>) -> RequestBuilder {
        self.lock_pool().post(format!("{}/v1/{path}", self.base_url)).body(body)
    }

    /// Returns the status and body of a successful response. Answers a challenge on the way.
    pub async fn send_request(
        &self,
        request: RequestBuilder,
    ) -> Result<(StatusCode, Vec<u8>), LedgerError> {
        self.send_request_within(request, REQUEST_TIMEOUT).await
    }

    /// Like [`Connection::send_request`], but the response must begin within `timeout` of the upload.
    pub async fn send_request_within(
        &self,
        request: RequestBuilder,
        timeout: Duration,
    ) -> Result<(StatusCode, Vec<u8>), LedgerError> {
        let lock_credential = || self.credential.lock().expect("no holder panics");
        let credential = *lock_credential();
        let mut response = self.send_with_credential(&request, credential, timeout).await?;
        if let Some(credential) = self.sign_challenge(&response) {
            *lock_credential() = Some(credential);
            response = self.send_with_credential(&request, Some(credential), timeout).await?;
        }
        let header = response.headers().get(FORMAT_VERSION_HEADER);
        if let Some(version) = header.and_then(|value| value.to_str().ok()?.parse().ok()) {
            check_active_version(version, NEWEST_FORMAT_VERSION)?;
            self.active_version.store(version, Ordering::Relaxed);
        }
        let status = response.status();
        let body = read_body(response).await?;
        if status.is_success() {
            return Ok((status, body));
        }
        let problem = serde_json::from_slice(&body);
        if problem.is_err() || status.is_server_error() {
            self.discard_connections();
        }
        Err(problem.map_or(LedgerError::UnexpectedStatus(status), LedgerError::Refused))
    }

    async fn send_with_credential(
        &self,
        request: &RequestBuilder,
        credential: Option<Credential>,
        timeout: Duration,
    ) -> Result<Response, LedgerError> {
        let mut request = request.try_clone().expect("no body is a stream");
        if self.is_strict {
            request = request.header(STRICT_ACCESS_HEADER, "1");
        }
        if let Some(credential) = credential {
            request = request.header(AUTHORIZATION, credential.to_string());
        }
        let (client, request) = request.build_split();
        let request = request?;
        let body_bytes = request.body().and_then(|body| body.as_bytes()).map_or(0, <[u8]>::len);
        Ok(self.limit_upload_time(body_bytes, timeout, client.execute(request)).await??)
    }

    /// Awaits the `upload` of `body_bytes`, and `timeout` for its response. The kernel's buffers hide the progress,
    /// so a slow link looks like a dead one. Each timeout of a large body therefore doubles the time for the next.
    async fn limit_upload_time<T>(
        &self,
        body_bytes: usize,
        timeout: Duration,
        upload: impl Future<Output = T>,
    ) -> Result<T, LedgerError> {
        let (is_large, start) = (body_bytes > LARGE_BODY_BYTES, Instant::now());
        let slowdown = if is_large { self.upload_slowdown.load(Ordering::Relaxed) } else { 1 };
        let transfer_time = compute_transfer_time(body_bytes);
        let timeout = timeout + transfer_time * slowdown;
        let result = tokio::time::timeout(timeout, upload).await;
        if is_large && result.is_err() {
            self.upload_slowdown.store(MAX_UPLOAD_SLOWDOWN.min(2 * slowdown), Ordering::Relaxed);
        } else if is_large && start.elapsed() < transfer_time {
            self.upload_slowdown.store(1, Ordering::Relaxed);
        }
        result.or(Err(LedgerError::ResponseTimeout(timeout)))
    }

    fn sign_challenge(&self, response: &Response) -> Option<Credential> {
        let challenge = response.headers().get(WWW_AUTHENTICATE)?.to_str().ok()?;
        Credential::sign_challenge(&self.membership, self.keys.as_ref()?, challenge)
    }
}

fn create_pool(membership: &Membership) -> reqwest::Result<reqwest::Client> {
    let tls_config = create_tls_config(membership.config.genesis().ledger_key);
    create_client_builder().zstd(true).tls_backend_preconfigured(tls_config).build()
}

/// Returns the `https` URL with the same port, if `url` would leave this machine without TLS.
fn convert_to_tls_url(url: &str) -> Option<Url> {
    let mut url = Url::parse(url).ok().filter(|_| is_remote_plaintext_url(url))?;
    let port = url.port_or_known_default();
    url.set_scheme("https").and_then(|()| url.set_port(port)).ok()?;
    Some(url)
}

async fn read_body(mut response: Response) -> Result<Vec<u8>, LedgerError> {
    let (mut body, start) = (Vec::new(), Instant::now());
    loop {
        let due_time = Instant::now().min(start + compute_transfer_time(body.len()));
        let chunk = timeout_at(due_time + REQUEST_TIMEOUT, response.chunk()).await;
        let chunk = chunk.or(Err(LedgerError::ResponseTimeout(REQUEST_TIMEOUT)))??;
        let Some(chunk) = chunk else { return Ok(body) };
        if body.len() + chunk.len() > MAX_RESPONSE_BYTES {
            return Err(LedgerError::Malformed(response.status()));
        }
        body.extend_from_slice(&chunk);
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn request_after_an_error_of_a_proxy_uses_a_new_connection() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            for status in [502, 404, 200] {
                let (reader, mut writer) = listener.accept().await.unwrap().0.into_split();
                let response = format!("HTTP/1.1 {status} Status\r\ncontent-length: 0\r\n\r\n");
                tokio::spawn(async move {
                    let mut lines = BufReader::new(reader).lines();
                    while let Ok(Some(line)) = lines.next_line().await {
                        if line.is_empty() {
                            writer.write_all(response.as_bytes()).await.unwrap();
                        }
                    }
                });
            }
        });
        let connection = Connection::new(&url, TestNetwork::new(1, 0).membership).unwrap();
        for expected in [502, 404, 200] {
            match connection.send_request(connection.create_get_request("view")).await {
                Ok((status, _)) | Err(LedgerError::UnexpectedStatus(status)) => {
                    assert_eq!(status, expected)
                }
                Err(error) => panic!("{error:?}"),
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_upload_gets_more_time_after_each_timeout() {
        const BODY_BYTES: u64 = 256_000;
        let membership = TestNetwork::new(1, 0).membership;
        let connection = Connection::new("http://127.0.0.1", membership).unwrap();
        let attempts = [(1_000, false), (1_000, true), (1_000, true), (400, false), (400, false)];
        let fast_attempts = [(400, true), (100_000, true), (1_000, false)];
        for (bytes_per_second, expected) in attempts.into_iter().chain(fast_attempts) {
            let upload = tokio::time::sleep(Duration::from_secs(BODY_BYTES / bytes_per_second));
            let result = connection.limit_upload_time(BODY_BYTES as usize, REQUEST_TIMEOUT, upload);
            assert_eq!(result.await.is_ok(), expected, "{bytes_per_second} bytes per second");
        }
    }

    #[test]
    fn url_of_another_machine_gets_tls_on_the_same_port() {
        let membership = TestNetwork::new(1, 0).membership;
        for (url, expected) in [
            ("http://ledger.example:7000/", "https://ledger.example:7000"),
            ("http://ledger.example/prefix", "https://ledger.example:80/prefix"),
            ("https://ledger.example", "https://ledger.example"),
            ("http://127.0.0.1:7000", "http://127.0.0.1:7000"),
        ] {
            assert_eq!(Connection::new(url, membership.clone()).unwrap().base_url, expected);
        }
        assert!(Connection::new("not a URL", membership).is_err());
    }
}
