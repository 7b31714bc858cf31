//! The error response for a request whose HTTP head is invalid or too large.
//!
//! hyper answers such a request by itself, with an empty body and without calling the service, and has
//! no setting to change that. So [`RejectionFilter`] withholds that response, and the server replaces it.

use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use axum::http::{Method, StatusCode, Uri};
use axum::response::IntoResponse;
use kupari_client::api::{ErrorCode, Problem};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::Api;
use super::error::ApiError;

/// What hyper's own response has between its status line and its date. Every error of the API has a body.
/// The last two follow an HTTP/1.0 request on the same connection.
const REJECTION_HEADERS: [&[u8]; 3] = [
    b"\r\nconnection: close\r\ncontent-length: 0\r\ndate: ",
    b"\r\nconnection: keep-alive\r\ncontent-length: 0\r\ndate: ",
    b"\r\ncontent-length: 0\r\ndate: ",
];

/// A stream that discards hyper's own error response, and stays open after it.
pub(super) struct RejectionFilter<'a, S> {
    pub stream: Pin<&'a mut S>,
    /// The status of the discarded response.
    pub status: Option<StatusCode>,
}

/// Returns the status of `bytes`, if they are hyper's own error response.
fn parse_rejection(bytes: &[u8]) -> Option<StatusCode> {
    let line = bytes.strip_prefix(b"HTTP/1.1 ").or_else(|| bytes.strip_prefix(b"HTTP/1.0 "))?;
    let status = StatusCode::from_bytes(line.get(..3)?).ok().filter(StatusCode::is_client_error)?;
    let headers = line.get(4..)?.strip_prefix(status.canonical_reason()?.as_bytes())?;
    REJECTION_HEADERS.iter().any(|prefix| headers.starts_with(prefix)).then_some(status)
}

/// Returns the encoded response that replaces hyper's response with `status`.
pub(super) async fn encode_rejection(api: &Api, status: StatusCode) -> io::Result<Vec<u8>> {
    let problem = match status {
        StatusCode::BAD_REQUEST => {
            Problem::new(ErrorCode::InvalidParameter, "the request line or a header is invalid")
        }
        _ => Problem::new(
            ErrorCode::RequestTooLarge,
            "the request line and headers exceed 64 KiB, or there are more than 100 headers",
        ),
    };
    let title = status.canonical_reason().unwrap_or_default().to_owned();
    let error = ApiError(Problem { status: status.as_u16(), title, ..problem });
    let handler = async { Ok::<_, Infallible>(error.into_response()) };
    let unknown_method = Method::from_bytes(b"-").map_err(io::Error::other)?;
    let Ok(response) = api.request_log.trace_request(unknown_method, Uri::default(), handler).await;
    api.metrics.count_response(status);

    let (parts, body) = response.into_parts();
    let body = axum::body::to_bytes(body, usize::MAX).await.map_err(io::Error::other)?;
    let mut bytes =
        format!("HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: {}\r\n", body.len())
            .into_bytes();
    for (name, value) in &parts.headers {
        bytes.extend([name.as_str().as_bytes(), b": ", value.as_bytes(), b"\r\n"].concat());
    }
    Ok([&bytes[..], b"\r\n", &body].concat())
}

impl<S: AsyncRead> AsyncRead for RejectionFilter<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.stream.as_mut().poll_read(context, buffer)
    }
}

impl<S: AsyncWrite> AsyncWrite for RejectionFilter<'_, S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if let [bytes] = slices
            && let Some(status) = parse_rejection(bytes)
        {
            self.status = Some(status);
            return Poll::Ready(Ok(bytes.len()));
        }
        self.stream.as_mut().poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream.as_mut().poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.status.is_some() {
            return Poll::Ready(Ok(()));
        }
        self.stream.as_mut().poll_shutdown(context)
    }
}
