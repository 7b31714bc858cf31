//! Keeps two empty disks from starting an existing network again from genesis.
//!
//! The disks cannot tell a new network from the loss of both copies, but the members can. So a ledger
//! without a block produces none, and shows no balance, until a quorum has connected without one either.
//! A node that has a block stops it, as in any [rollback](crate::rollback).

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use crate::http::ApiError;
use crate::producer::Shared;
use crate::storage::remove_file_if_present;

/// States that the network is new. It is removed after the first block.
const MARKER_FILE_NAME: &str = "new-network";
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The calls by which nodes name and prove their blocks, and those that read no state.
const UNGATED_PATHS: [&str; 5] =
    ["/v1/updates", "/v1/view/confirm", "/v1/time", "/livez", "/metrics"];

/// Lets the ledger in `data_directory` produce its first block without waiting for the members.
pub fn mark_new_network(data_directory: &Path) -> std::io::Result<()> {
    std::fs::write(data_directory.join(MARKER_FILE_NAME), [])
}

/// Returns whether the ledger of `shared` needs [`wait_for_founders`].
pub(crate) fn needs_founders(shared: &Shared, data_directory: &Path) -> bool {
    shared.get_publication().view.height == 0 && !data_directory.join(MARKER_FILE_NAME).exists()
}

/// Waits until a quorum of members has named genesis as its latest block.
pub(crate) async fn wait_for_founders(shared: &Shared) {
    let required_count = shared.membership.get().committee.quorum_size();
    tracing::warn!(required_count, "{}", ApiError::AwaitingMembers);
    while shared.count_followers() < required_count {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Refuses calls other than those of [`UNGATED_PATHS`] until there is a block.
pub(crate) async fn require_block(
    State(shared): State<Arc<Shared>>,
    request: Request,
    next: Next,
) -> Response {
    if shared.get_publication().view.height == 0 && !UNGATED_PATHS.contains(&request.uri().path()) {
        return ApiError::AwaitingMembers.into_response();
    }
    next.run(request).await
}

/// Waits until there is a block, and removes the file of [`mark_new_network`].
pub(crate) async fn remove_marker(shared: &Shared, data_directory: &Path) -> Result<()> {
    shared.publication.subscribe().wait_for(|latest| latest.view.height > 0).await?;
    Ok(remove_file_if_present(&data_directory.join(MARKER_FILE_NAME))?)
}
