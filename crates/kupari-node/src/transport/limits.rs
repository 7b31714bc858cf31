//! The bounds and timeouts of the two kinds of link.

use std::time::Duration;

use crate::backoff::Backoff;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

/// The largest frame on a peer link.
pub const MAX_PEER_FRAME_BYTES: usize = 16 * MIB;
/// The largest frame on a sibling link, which carries snapshots.
pub const MAX_SIBLING_FRAME_BYTES: usize = 256 * MIB;

/// The bytes that all peer links hold in large frames that are arriving. It is also the bytes that
/// they hold in unsent frames with one recipient. Beyond it, the link with the oldest one is closed.
pub(super) const PEER_POOL_BYTES: usize = 64 * MIB;
/// The frames per second that are read from all peers together, in equal shares. The rate of
/// bundles falls with the size of the committee too, so an honest link stays within its share.
pub(super) const PEER_FRAMES_PER_SECOND: u64 = 200_000;
/// Enough for one batch of every member of the largest committee.
pub(super) const PEER_BURST_FRAMES: u64 = 1_024;
/// The bytes per second that are read from all peers together, in equal shares. At 300 members a
/// share is 3.6 MB/s, which is every payment of the network at 700,000 per second.
pub(super) const PEER_BYTES_PER_SECOND: u64 = 1 << 30;
/// Enough for two of the largest frames.
pub(super) const PEER_BURST_BYTES: u64 = 2 * MAX_PEER_FRAME_BYTES as u64;
/// A link is closed when a frame has waited this long to be written. This bounds the broadcast
/// frames that slow readers keep in memory.
pub(super) const SEND_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct Limits {
    /// The largest frame in either direction.
    pub max_frame_bytes: usize,
    /// A link whose send queue would exceed this size is closed.
    pub max_send_queue_bytes: usize,
    /// A link stops reading while this many of its bytes wait for the core. One larger frame may
    /// wait alone.
    pub receive_window_bytes: usize,
    /// A link also stops reading while this many of its frames wait for the core.
    pub receive_window_frames: usize,
    /// The size of the buffer between the socket and TLS. Larger reads bypass it, so 1 disables it.
    pub read_buffer_bytes: usize,
    /// The number of links to one endpoint. A further link closes the oldest.
    pub max_link_count: usize,
    /// The number of small frames that wait for a link to be established.
    pub max_backlog_frames: usize,
    /// The silence after which the kernel sends keepalive probes.
    pub keepalive_time: Duration,
    /// The time between keepalive probes.
    pub keepalive_interval: Duration,
    /// The silence after which unacknowledged data or probes close the connection. It leaves time
    /// for three probes, so that one lost packet does not close an idle link.
    pub user_timeout: Duration,
    /// The delays between connection attempts.
    pub backoff: Backoff,
}

/// For links to other members, of which there are many and none is trusted.
pub(super) static PEER_LIMITS: Limits = Limits {
    max_frame_bytes: MAX_PEER_FRAME_BYTES,
    max_send_queue_bytes: MAX_PEER_FRAME_BYTES + 4 * MIB,
    receive_window_bytes: 256 * KIB,
    receive_window_frames: 8,
    read_buffer_bytes: 1,
    max_link_count: 2,
    max_backlog_frames: 8,
    keepalive_time: Duration::from_secs(10),
    keepalive_interval: Duration::from_secs(2),
    user_timeout: Duration::from_secs(16),
    backoff: Backoff::new(Duration::from_millis(100), Duration::from_secs(8)),
};

/// For links to the member's other nodes.
pub(super) static SIBLING_LIMITS: Limits = Limits {
    max_frame_bytes: MAX_SIBLING_FRAME_BYTES,
    max_send_queue_bytes: MAX_SIBLING_FRAME_BYTES + 32 * MIB,
    receive_window_bytes: 8 * MIB,
    receive_window_frames: 256,
    read_buffer_bytes: 64 * KIB,
    max_link_count: 1,
    max_backlog_frames: 0,
    keepalive_time: Duration::from_secs(2),
    keepalive_interval: Duration::from_secs(1),
    user_timeout: Duration::from_secs(5),
    backoff: Backoff::new(Duration::from_millis(20), Duration::from_millis(250)),
};
