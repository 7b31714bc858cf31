//! A response body that many readers fetch at the same time, and that is compressed once for all of them.

use std::sync::OnceLock;

use axum::body::Bytes;
use axum::http::HeaderMap;
use axum::http::header::{ACCEPT_ENCODING, CONTENT_ENCODING};
use axum::response::{IntoResponse, Response};

pub(crate) struct SharedBody {
    pub(crate) bytes: Bytes,
    zstd_bytes: OnceLock<Bytes>,
}

impl SharedBody {
    pub(crate) fn new(bytes: Vec<u8>) -> Self {
        Self { bytes: bytes.into(), zstd_bytes: OnceLock::new() }
    }

    /// Compresses the response if `request_headers` accept only zstd, as those of `LedgerClient` do.
    pub(crate) fn create_response(&self, request_headers: &HeaderMap) -> Response {
        if request_headers.get(ACCEPT_ENCODING).is_none_or(|value| value != "zstd") {
            return self.bytes.clone().into_response();
        }
        let compress_bytes = || {
            let result = zstd::bulk::compress(&self.bytes, zstd::DEFAULT_COMPRESSION_LEVEL);
            result.expect("compressing into a Vec cannot fail").into()
        };
        ([(CONTENT_ENCODING, "zstd")], self.zstd_bytes.get_or_init(compress_bytes).clone())
            .into_response()
    }
}

#[cfg(test)]
mod tests {
    use axum::body::to_bytes;
    use kupari_types::encoding::encode;
    use kupari_types::ledger::LedgerView;
    use kupari_types::testing::TestNetwork;

    use super::*;

    #[tokio::test]
    async fn view_is_compressed_only_for_a_reader_that_accepts_zstd() {
        let expected = encode(&LedgerView::from_genesis(&TestNetwork::new(30, 1).membership));
        let body = SharedBody::new(expected.clone());
        for (coding, is_compressed) in [("zstd", true), ("gzip", false), ("zstd;q=0", false)] {
            let headers = HeaderMap::from_iter([(ACCEPT_ENCODING, coding.parse().unwrap())]);
            let response = body.create_response(&headers);
            assert_eq!(response.headers().contains_key(CONTENT_ENCODING), is_compressed);
            let mut bytes = to_bytes(response.into_body(), usize::MAX).await.unwrap().to_vec();
            if is_compressed {
                assert!(bytes.len() < expected.len() / 4);
                bytes = zstd::decode_all(&bytes[..]).unwrap();
            }
            assert_eq!(bytes, expected);
        }
    }
}
