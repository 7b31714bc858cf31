//! The bounds and timeouts of the two kinds of link.

use std::time::Duration;

use kupari_protocol::MAX_PEER_MESSAGE_BYTES;
use kupari_protocol::scheduler::NOT_SENT_LOW_WATER_BYTES;

use crate::backoff::Backoff;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

/// The largest message on a sibling link, which carries log entries and forwarded calls.
const MAX_SIBLING_MESSAGE_BYTES: usize = 256 * MIB;

/// A link is closed when its socket takes nothing for this long, though its remote end keeps sending.
pub(super) const SEND_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct Limits {
    /// The largest message in either direction.
    pub max_message_bytes: usize,
    /// A link whose send queue would exceed this size is closed.
    pub max_send_queue_bytes: usize,
    /// A link stops reading while this many of its bytes wait for the core. One larger message may
    /// wait alone.
    pub receive_window_bytes: usize,
    /// A link also stops reading while this many of its messages wait for the core.
    pub receive_window_messages: usize,
    /// The size of the buffer between the socket and TLS. Larger reads bypass it, so 1 disables it.
    pub read_buffer_bytes: usize,
    /// The number of links to one endpoint. A further link closes the oldest.
    pub max_link_count: usize,
    /// The number of small messages that wait for a link to be established.
    pub max_backlog_messages: usize,
    /// The bytes that are taken from the scheduler for one write. Nothing can overtake them.
    pub write_bytes: usize,
    /// The value of `TCP_NOTSENT_LOWAT`, which keeps unsent data in the scheduler instead of the kernel.
    pub not_sent_low_water_bytes: u32,
    /// The delays between connection attempts.
    pub backoff: Backoff,
}

/// For links to other members, of which there are many and none is trusted.
pub(super) static PEER_LIMITS: Limits = Limits {
    max_message_bytes: MAX_PEER_MESSAGE_BYTES,
    max_send_queue_bytes: MAX_PEER_MESSAGE_BYTES + 4 * MIB,
    receive_window_bytes: 256 * KIB,
    receive_window_messages: 8,
    read_buffer_bytes: 1,
    max_link_count: 3,
    max_backlog_messages: 8,
    write_bytes: 32 * KIB,
    not_sent_low_water_bytes: NOT_SENT_LOW_WATER_BYTES as u32,
    backoff: Backoff::new(Duration::from_millis(100), Duration::from_secs(4)),
};

/// For links to the member's other nodes.
pub(super) static SIBLING_LIMITS: Limits = Limits {
    max_message_bytes: MAX_SIBLING_MESSAGE_BYTES,
    max_send_queue_bytes: MAX_SIBLING_MESSAGE_BYTES + 32 * MIB,
    receive_window_bytes: 8 * MIB,
    receive_window_messages: 256,
    read_buffer_bytes: 64 * KIB,
    max_link_count: 1,
    max_backlog_messages: 0,
    write_bytes: 256 * KIB,
    not_sent_low_water_bytes: 4 * MIB as u32,
    backoff: Backoff::new(Duration::from_millis(20), Duration::from_millis(250)),
};
