//! Compresses large JSON responses for clients that accept zstd.
//!
//! A payer's API sends 650 bytes of JSON per payment, several times what all its other links carry
//! for that payment. A burst of payments would fill the uplink with it.
//!
//! Only the response to a bulk submission is compressed, because its texts are those of its request.
//! In a page of events or search results, the size would show whether a payer's text equals another's.

use std::cell::RefCell;

use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::Request;
use axum::http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE, VARY};
use axum::http::{HeaderMap, HeaderValue};
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use zstd::bulk::Compressor;

const MIN_COMPRESSED_BYTES: u64 = 8 << 10;
const COMPRESSION_LEVEL: i32 = 1;

thread_local! {
    /// A streaming encoder for each response would hold its window while a slow client reads.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(COMPRESSION_LEVEL).expect("COMPRESSION_LEVEL is valid"));
}

struct CompressedBody {
    compressed: Vec<u8>,
    /// Holds the response's share of the memory budget.
    _original: Bytes,
}

impl AsRef<[u8]> for CompressedBody {
    fn as_ref(&self) -> &[u8] {
        &self.compressed
    }
}

fn accepts_zstd(headers: &HeaderMap) -> bool {
    let values = headers.get_all(ACCEPT_ENCODING).iter().filter_map(|value| value.to_str().ok());
    values.flat_map(|value| value.split(',')).any(|item| {
        let (coding, parameter) = item.split_once(';').unwrap_or((item, "q=1"));
        let weight =
            parameter.split_once('=').and_then(|(_, text)| text.trim().parse::<f32>().ok());
        coding.trim().eq_ignore_ascii_case("zstd") && weight > Some(0.0)
    })
}

/// A middleware. It leaves streams, whose size is unknown, as they are.
pub(super) async fn compress_response(request: Request, next: Next) -> Response {
    let is_accepted = accepts_zstd(request.headers());
    let (mut parts, body) = next.run(request).await.into_parts();
    let is_json = parts.headers.get(CONTENT_TYPE).is_some_and(|value| value == "application/json");
    if !is_accepted || !is_json || body.size_hint().exact() < Some(MIN_COMPRESSED_BYTES) {
        return Response::from_parts(parts, body);
    }
    let json = to_bytes(body, usize::MAX).await.expect("a JSON body of known size is in memory");
    let compressed = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(&json));
    let mut compressed = compressed.expect("the output buffer has the largest possible size");
    compressed.shrink_to_fit();
    parts.headers.remove(CONTENT_LENGTH);
    parts.headers.insert(CONTENT_ENCODING, HeaderValue::from_static("zstd"));
    parts.headers.append(VARY, ACCEPT_ENCODING.into());
    let body = Bytes::from_owner(CompressedBody { compressed, _original: json });
    Response::from_parts(parts, Body::from(body))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zstd_is_used_only_if_it_is_named_with_a_positive_weight() {
        for (value, expected) in [
            ("zstd", true),
            ("gzip, br, ZSTD ; q=0.5", true),
            ("zstd;q=0", false),
            ("gzip, *", false),
            ("", false),
        ] {
            let headers =
                HeaderMap::from_iter([(ACCEPT_ENCODING, HeaderValue::from_static(value))]);
            assert_eq!(accepts_zstd(&headers), expected, "{value}");
        }
    }
}
