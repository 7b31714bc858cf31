//! Divides the open-file limit, so that connections never take the descriptors that storage needs.

use std::num::NonZeroU16;

use anyhow::{Context, Result};
use kupari_files::raise_open_file_limit;

use crate::http::count_api_descriptors;

/// For the log, the history, the indexes' runs, archive reads, siblings and the ledger.
const STORAGE_DESCRIPTOR_COUNT: u64 = 384;
/// A new leader dials three nodes of every member, while that member may dial it. A third of the
/// members may keep three links open as well.
const DESCRIPTORS_PER_MEMBER: u64 = 5;
/// For further inbound handshakes, and for connections that wait to become links.
const SPARE_HANDSHAKE_DESCRIPTOR_COUNT: u64 = 128;

/// Raises the open-file limit, and returns how many of the `configured` API connections it permits.
pub(crate) fn fit_api_connections(
    member_count: usize,
    configured: NonZeroU16,
) -> Result<NonZeroU16> {
    let count_descriptors = |max_connections| {
        STORAGE_DESCRIPTOR_COUNT
            + SPARE_HANDSHAKE_DESCRIPTOR_COUNT
            + DESCRIPTORS_PER_MEMBER * member_count as u64
            + count_api_descriptors(max_connections) as u64
    };
    let required_count = count_descriptors(configured);
    let available_count = raise_open_file_limit(required_count);
    let max_connections = (1..=configured.get())
        .filter_map(NonZeroU16::new)
        .rfind(|&max_connections| count_descriptors(max_connections) <= available_count)
        .with_context(|| {
            format!(
                "the open-file limit is {available_count}, which is too low for {member_count} \
                 members; raise the hard limit to at least {required_count}"
            )
        })?;
    if max_connections < configured {
        tracing::warn!(max_connections, "lowered api.max_connections to fit the open-file limit");
    }
    Ok(max_connections)
}
