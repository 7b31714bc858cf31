//! Divides the open-file limit, so that connections never take the descriptors that storage needs.

use std::num::NonZeroU16;

use anyhow::{Context, Result};
use kupari_files::raise_open_file_limit;

use crate::Config;
use crate::http::count_api_descriptors;
use crate::light::MAX_CONNECTION_COUNT;

/// For the log, the history, the indexes' runs, archive reads, siblings and the ledger.
const STORAGE_DESCRIPTOR_COUNT: u64 = 384;
/// A new leader dials three nodes of every member, while that member may dial it. A third of the
/// members may keep three links open as well.
const DESCRIPTORS_PER_MEMBER: u64 = 5;
/// For further inbound handshakes, and for connections that wait to become links.
const SPARE_HANDSHAKE_DESCRIPTOR_COUNT: u64 = 128;

/// Raises the open-file limit, and returns how many of the configured API connections it permits.
pub(crate) fn fit_api_connections(config: &Config, member_count: usize) -> Result<NonZeroU16> {
    let configured = config.api.max_connections;
    let link_count = match config.is_light_node() {
        true => 1,
        false => DESCRIPTORS_PER_MEMBER * member_count as u64,
    };
    let light_node_count = config.gateway_listen_address.map_or(0, |_| MAX_CONNECTION_COUNT as u64);
    let count_descriptors = |max_connections| {
        STORAGE_DESCRIPTOR_COUNT
            + SPARE_HANDSHAKE_DESCRIPTOR_COUNT
            + link_count
            + light_node_count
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
