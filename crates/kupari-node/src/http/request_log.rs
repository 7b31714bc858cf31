//! Request ids, and the log lines that let an operator find the request behind an error.

use std::sync::{Mutex, PoisonError};
use std::time::Instant;

use axum::http::{HeaderValue, Method, Uri};
use axum::response::Response;
use kupari_client::api::{Problem, REQUEST_ID_HEADER};
use kupari_types::RateLimit;

/// Clients cause these lines, even without a token, so they must not be able to fill the disk.
const ERROR_LINE_LIMIT: RateLimit = RateLimit::new(100, 1_000);
const MAX_PATH_BYTES: usize = 256;
/// hyper accepts any token that fits its read buffer as a method.
const MAX_METHOD_BYTES: usize = 16;

tokio::task_local! {
    static REQUEST_ID: u64;
}

fn format_request_id(id: u64) -> String {
    format!("{id:016x}")
}

/// Returns the id of the request that the calling task is handling.
pub(super) fn get_request_id() -> Option<Box<str>> {
    REQUEST_ID.try_with(|&id| format_request_id(id).into()).ok()
}

pub(super) struct RequestLog {
    origin: Instant,
    /// The limit, and the number of lines that it has suppressed since the last one.
    error_lines: Mutex<(RateLimit, u64)>,
}

impl RequestLog {
    pub fn new() -> Self {
        Self { origin: Instant::now(), error_lines: Mutex::new((ERROR_LINE_LIMIT, 0)) }
    }

    /// Runs `handler` under a new request id, which it adds to the response and to the log. The
    /// line has the path but not the query, which may hold a reference.
    pub async fn trace_request<E>(
        &self,
        method: Method,
        uri: Uri,
        handler: impl Future<Output = Result<Response, E>>,
    ) -> Result<Response, E> {
        let id = rand::random();
        let mut response = REQUEST_ID.scope(id, handler).await?;
        let (request_id, path) = (format_request_id(id), uri.path());
        let method = &method.as_str()[..method.as_str().floor_char_boundary(MAX_METHOD_BYTES)];
        let status = response.status().as_u16();
        match response.extensions().get::<Problem>() {
            Some(Problem { code, field, detail, .. }) => {
                if let Some(suppressed_count) = self.acquire_error_line() {
                    let suppressed_count = (suppressed_count > 0).then_some(suppressed_count);
                    let path = &path[..path.floor_char_boundary(MAX_PATH_BYTES)];
                    tracing::info!(
                        request_id, %method, path, status, %code, field, detail, suppressed_count,
                        "request failed"
                    );
                }
            }
            None => tracing::debug!(request_id, %method, path, status, "request answered"),
        }
        let value = HeaderValue::try_from(request_id).expect("hexadecimal digits are valid");
        response.headers_mut().insert(REQUEST_ID_HEADER, value);
        Ok(response)
    }

    /// Returns the number of lines that were suppressed before this one, unless it is too.
    fn acquire_error_line(&self) -> Option<u64> {
        let (limit, suppressed_count) =
            &mut *self.error_lines.lock().unwrap_or_else(PoisonError::into_inner);
        if limit.try_acquire(self.origin.elapsed().as_millis() as u64) {
            return Some(std::mem::take(suppressed_count));
        }
        *suppressed_count += 1;
        None
    }
}
