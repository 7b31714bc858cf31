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
use kupari_contract::Limits;
use kupari_pool::{Lease, Pool};
use kupari_types::{AccountId, Membership};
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
const MIN_HEAD_MEMORY_BYTES: usize = 512 << 20;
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

/// The memory for the accepted heads in unread responses. Unlike a view, each response has its own.
pub(super) struct HeadMemory(Pool);

impl HeadMemory {
    /// Returns a memory in which f members leave room for another's whole cut.
    pub(super) fn new(membership: &Membership) -> Self {
        let cut_bytes = Limits::from_membership(membership).max_transaction_bytes;
        let cut_count = membership.committee.fault_tolerance() + 1;
        Self(Pool::new(MIN_HEAD_MEMORY_BYTES.max(cut_count * cut_bytes)))
    }

    /// Returns `bytes`, which count for `member` until they are dropped. A full memory cancels the oldest
    /// `eviction` of a member that holds more, and otherwise refuses.
    pub(super) fn lease_bytes(
        &self,
        member: AccountId,
        bytes: Bytes,
        eviction: &CancellationToken,
    ) -> Result<Bytes, ApiError> {
        if bytes.len() as u64 <= UNMETERED_BYTES {
            return Ok(bytes);
        }
        let lease = self.0.for_owner(member.0.into()).try_acquire_lease(bytes.len(), eviction);
        let _lease = Arc::new(lease.ok_or(ApiError::Overloaded)?);
        Ok(Bytes::from_owner(LeasedChunk { bytes, _lease }))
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

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn unread_heads_of_f_members_stay_within_the_limit_and_leave_room_for_another() {
        let membership = TestNetwork::new(300, 1).membership;
        let memory = HeadMemory::new(&membership);
        let cut = Bytes::from(vec![0; Limits::from_membership(&membership).max_transaction_bytes]);
        let request_cut = |member| {
            let eviction = CancellationToken::new();
            let result = memory.lease_bytes(AccountId(member), cut.clone(), &eviction);
            result.ok().zip(Some(eviction))
        };
        let members = (0..99).flat_map(|member| [member; MAX_UNREAD_RESPONSES]);
        let responses = Vec::from_iter(members.filter_map(request_cut));
        let honest_response = request_cut(299).expect("an honest member gets its heads");
        let open_responses = responses.iter().chain([&honest_response]);
        let open_count = open_responses.filter(|(_, eviction)| !eviction.is_cancelled()).count();
        assert_eq!(open_count, MIN_HEAD_MEMORY_BYTES / cut.len());
    }
}
