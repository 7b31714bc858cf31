//! Request bodies, whose sender is unknown until the whole body has arrived.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use http_body_util::BodyExt;
use kupari_contract::AdmissionError;
use kupari_pool::{Lease, Pool};
use kupari_types::ledger::api::compute_transfer_time;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use super::problem::ApiError;

/// How long a body may stall, or lag behind [`compute_transfer_time`].
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

/// A body's share of the memory for uploads. Only bytes that have arrived count, so a stalled
/// upload delays nobody, and the oldest uploads are refused when the memory is full.
pub(super) struct Upload {
    lease: Lease,
    eviction: CancellationToken,
}

impl Upload {
    pub fn new(memory: &Pool) -> Self {
        let eviction = CancellationToken::new();
        Self { lease: memory.acquire_lease(0, &eviction), eviction }
    }

    /// Reads `body`, which may have `max_bytes`.
    pub async fn read_body(&self, mut body: Body, max_bytes: usize) -> Result<Vec<u8>, ApiError> {
        let read_frames = async {
            let (mut bytes, start) = (Vec::new(), Instant::now());
            while bytes.len() as u64 + body.size_hint().lower() <= max_bytes as u64 {
                let due_time = Instant::now().min(start + compute_transfer_time(bytes.len()));
                let frame = timeout_at(due_time + BODY_TIMEOUT, body.frame()).await;
                let Some(frame) = frame.or(Err(ApiError::BodyTimeout))? else { return Ok(bytes) };
                let frame =
                    frame.map_err(|error| ApiError::InvalidRequest(format!("body: {error}")))?;
                let data = frame.into_data().unwrap_or_default();
                self.lease.add_units(data.len());
                bytes.extend_from_slice(&data);
            }
            Err(AdmissionError::TooLarge { max_bytes }.into())
        };
        self.run_until_evicted(read_frames).await?
    }

    /// Awaits `future`, unless the body's memory is needed first.
    pub async fn run_until_evicted<T>(
        &self,
        future: impl Future<Output = T>,
    ) -> Result<T, ApiError> {
        self.eviction.run_until_cancelled(future).await.ok_or(ApiError::Overloaded)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio_util::io::ReaderStream;

    use super::*;

    #[tokio::test]
    async fn stalled_upload_that_fills_the_memory_is_refused_in_favor_of_a_new_one() {
        let memory = Pool::new(1_000);
        let (mut stalled_client, stream) = tokio::io::duplex(1_000);
        stalled_client.write_all(&[0; 999]).await.unwrap();
        let (stalled, new) = (Upload::new(&memory), Upload::new(&memory));
        let (stalled_result, new_result) = tokio::join!(
            stalled.read_body(Body::from_stream(ReaderStream::new(stream)), 1_000),
            new.read_body(vec![7; 1_000].into(), 1_000),
        );
        assert!(matches!(stalled_result, Err(ApiError::Overloaded)));
        assert_eq!(new_result.unwrap(), [7; 1_000]);
        drop(new);
        assert_eq!(memory.get_used_units(), 0);
    }

    #[tokio::test]
    async fn body_without_a_length_is_limited() {
        let body = Body::from_stream(ReaderStream::new(tokio::io::repeat(0)));
        let result = Upload::new(&Pool::new(1 << 20)).read_body(body, 1_000).await;
        assert!(matches!(result, Err(ApiError::Admission(AdmissionError::TooLarge { .. }))));
    }
}
