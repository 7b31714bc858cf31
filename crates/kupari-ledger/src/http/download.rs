//! Responses that a reader takes slowly, or never.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use axum::Extension;
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use futures_util::{StreamExt, stream};
use http_body_util::BodyExt;
use kupari_pool::{Lease, Pool};
use tokio_util::sync::CancellationToken;

use super::Server;
use super::access::{Reader, RestrictedReader};
use super::problem::ApiError;

/// The large responses that one member may leave unread. A further one closes the oldest.
pub(super) const MAX_UNREAD_RESPONSES: usize = 32;
/// The same for all light accounts together.
pub(super) const MAX_UNREAD_LIGHT_RESPONSES: usize = 1_024;
/// Up to this size, the limit on connections is the only bound.
const UNMETERED_BYTES: u64 = 16 << 10;
const BLOCK_CHUNK_BYTES: usize = 256 << 10;

struct LeasedChunk {
    bytes: Bytes,
    _lease: Arc<Lease>,
}

impl AsRef<[u8]> for LeasedChunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Counts a large response in its reader's pool of `pools`, until the connection has written all of it.
pub(super) async fn limit_unread_responses(
    State(pools): State<Arc<[Pool]>>,
    Extension(Reader(member)): Extension<Reader>,
    Extension(RestrictedReader(light)): Extension<RestrictedReader>,
    request: Request,
    next: Next,
) -> Response {
    let eviction = request.extensions().get::<CancellationToken>().cloned();
    let response = next.run(request).await;
    let is_large = response.body().size_hint().upper().is_none_or(|size| size > UNMETERED_BYTES);
    let Some((member, eviction)) = member.or(light).zip(eviction).filter(|_| is_large) else {
        return response;
    };
    let lease = Arc::new(pools[member.index().min(pools.len() - 1)].acquire_lease(1, &eviction));
    response.map(|body| {
        Body::new(body.map_frame(move |frame| {
            frame.map_data(|bytes| Bytes::from_owner(LeasedChunk { bytes, _lease: lease.clone() }))
        }))
    })
}

/// Returns the file of block `height`. It is open only while a thread reads a chunk, so readers
/// cannot take the descriptors that the producer needs.
pub(super) async fn stream_block(server: Arc<Server>, height: u64) -> Result<Body, ApiError> {
    let first_chunk = read_chunk(&server, height, 0).await?;
    let later_chunks = stream::try_unfold(first_chunk.len(), move |offset| {
        let server = server.clone();
        async move {
            let chunk = read_chunk(&server, height, offset).await?;
            let next_offset = offset + chunk.len();
            Ok::<_, ApiError>((!chunk.is_empty()).then_some((chunk, next_offset)))
        }
    });
    Ok(Body::from_stream(stream::iter([Ok(first_chunk)]).chain(later_chunks)))
}

async fn read_chunk(server: &Server, height: u64, offset: usize) -> Result<Vec<u8>, ApiError> {
    let path = server.shared.directory.get_path(kupari_mirror::FileName::Block(height));
    let read_file = move || {
        let mut chunk = vec![0; BLOCK_CHUNK_BYTES];
        let byte_count = File::open(path)?.read_at(&mut chunk, offset as u64)?;
        Ok(chunk[..byte_count].to_vec())
    };
    let convert_error = move |error: io::Error| {
        if error.kind() == io::ErrorKind::NotFound {
            return ApiError::UnknownBlock(height);
        }
        tracing::error!(height, %error, "cannot read a block");
        ApiError::UnreadableBlock(height)
    };
    server.run_blocking(&server.file_threads, move |_| read_file().map_err(convert_error)).await
}
