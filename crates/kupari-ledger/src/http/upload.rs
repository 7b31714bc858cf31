//! Request bodies, which anyone may send.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use http_body_util::BodyExt;
use kupari_contract::AdmissionError;
use tokio::time::timeout;

use super::access::Reader;
use super::capacity::{Allocation, Capacity};
use super::problem::ApiError;

/// How long a body may stall. It may be as slow as it likes, because a full ledger evicts it.
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

/// A body's share of the memory for uploads. Only bytes that have arrived count, so a stalled
/// upload delays nobody, and the oldest unreserved uploads are refused when the memory is full.
pub(super) struct Upload {
    allocation: Allocation,
    sender: Reader,
}

impl Upload {
    pub fn new(memory: &Capacity, sender: Reader) -> Self {
        Self { allocation: memory.allocate_units(0), sender }
    }

    pub fn is_from_member(&self) -> bool {
        self.sender.0.is_some()
    }

    /// Reads `body`, which may have `max_bytes`.
    pub async fn read_body(&self, mut body: Body, max_bytes: usize) -> Result<Vec<u8>, ApiError> {
        if let Reader(Some(member)) = self.sender {
            let declared_bytes = body.size_hint().upper().unwrap_or(u64::MAX);
            self.allocation.reserve_units(member, declared_bytes.min(max_bytes as u64) as usize);
        }
        let read_frames = async {
            let mut bytes = Vec::new();
            while bytes.len() as u64 + body.size_hint().lower() <= max_bytes as u64 {
                let frame = timeout(BODY_TIMEOUT, body.frame()).await;
                let Some(frame) = frame.or(Err(ApiError::BodyTimeout))? else { return Ok(bytes) };
                let frame =
                    frame.map_err(|error| ApiError::InvalidRequest(format!("body: {error}")))?;
                let data = frame.into_data().unwrap_or_default();
                self.allocation.add_units(data.len());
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
        tokio::select! {
            biased;
            () = self.allocation.wait_for_eviction() => Err(ApiError::Overloaded),
            output = future => Ok(output),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::{StreamExt, stream};
    use tokio::io::AsyncWriteExt;
    use tokio_util::io::ReaderStream;

    use super::*;

    #[tokio::test]
    async fn stalled_upload_that_fills_the_memory_is_refused_in_favor_of_a_new_one() {
        let memory = Capacity::new(1_000);
        let (mut stalled_client, stream) = tokio::io::duplex(1_000);
        stalled_client.write_all(&[0; 999]).await.unwrap();
        let (stalled, new) =
            (Upload::new(&memory, Reader(None)), Upload::new(&memory, Reader(None)));
        let (stalled_result, new_result) = tokio::join!(
            stalled.read_body(Body::from_stream(ReaderStream::new(stream)), 1_000),
            new.read_body(vec![7; 1_000].into(), 1_000),
        );
        assert!(matches!(stalled_result, Err(ApiError::Overloaded)));
        assert_eq!(new_result.unwrap(), [7; 1_000]);
        drop(new);
        assert_eq!(memory.get_used_units(), 0);
    }

    /// Uploads 256 kB, the size of a full batch of locks, at a steady `bytes_per_second`.
    async fn assert_upload_arrives(bytes_per_second: usize) {
        const BODY_BYTES: usize = 256_000;
        let chunks = stream::iter(0..BODY_BYTES / bytes_per_second).then(move |_| async move {
            tokio::time::sleep(Duration::from_secs(1)).await;
            std::io::Result::Ok(vec![0; bytes_per_second])
        });
        let upload = Upload::new(&Capacity::new(1 << 20), Reader(None));
        let result = upload.read_body(Body::from_stream(chunks), BODY_BYTES).await;
        assert!(!matches!(result, Err(ApiError::BodyTimeout)), "a steady upload times out");
        assert_eq!(result.unwrap().len(), BODY_BYTES);
    }

    #[tokio::test(start_paused = true)]
    async fn large_upload_arrives_at_2000_bytes_per_second() {
        assert_upload_arrives(2_000).await;
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_upload_times_out() {
        let body = Body::from_stream(stream::pending::<std::io::Result<Vec<u8>>>());
        let result = Upload::new(&Capacity::new(1), Reader(None)).read_body(body, 1).await;
        assert!(matches!(result, Err(ApiError::BodyTimeout)));
    }

    #[tokio::test(start_paused = true)]
    async fn large_upload_arrives_at_1000_bytes_per_second() {
        assert_upload_arrives(1_000).await;
    }

    #[tokio::test]
    async fn body_without_a_length_is_limited() {
        let body = Body::from_stream(ReaderStream::new(tokio::io::repeat(0)));
        let result =
            Upload::new(&Capacity::new(1 << 20), Reader(None)).read_body(body, 1_000).await;
        assert!(matches!(result, Err(ApiError::Admission(AdmissionError::TooLarge { .. }))));
    }
}
