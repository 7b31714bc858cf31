//! The limits that hold across all peer links, however many members misbehave.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use kupari_pool::Pool;
use kupari_types::{MemberId, RateLimit};
use tokio::time::{Instant, sleep_until};

use super::limits::{
    PEER_BURST_BYTES, PEER_BURST_FRAMES, PEER_BYTES_PER_SECOND, PEER_FRAMES_PER_SECOND,
    PEER_POOL_BYTES,
};

/// Clones share their limits.
#[derive(Clone)]
pub(super) struct PeerBudget {
    pub receive_memory: Pool,
    pub send_memory: Pool,
    /// By member, so that a new link starts with the debt of the previous one.
    read_rates: Arc<Mutex<Vec<ReadRate>>>,
    /// The origin of the rates' times.
    origin: Instant,
}

#[derive(Clone, Copy)]
struct ReadRate {
    frames: RateLimit,
    bytes: RateLimit,
}

impl PeerBudget {
    pub fn new(member_count: usize) -> Self {
        let read_rate = ReadRate {
            frames: RateLimit::new(PEER_FRAMES_PER_SECOND / member_count as u64, PEER_BURST_FRAMES),
            bytes: RateLimit::new(PEER_BYTES_PER_SECOND / member_count as u64, PEER_BURST_BYTES),
        };
        Self {
            receive_memory: Pool::new(PEER_POOL_BYTES),
            send_memory: Pool::new(PEER_POOL_BYTES),
            read_rates: Arc::new(Mutex::new(vec![read_rate; member_count])),
            origin: Instant::now(),
        }
    }

    /// Charges `member` for `frame_count` frames and `byte_count` bytes, and waits until they may be read.
    pub async fn admit_frames(&self, member: MemberId, frame_count: u64, byte_count: usize) {
        let now_ms = self.origin.elapsed().as_millis() as u64;
        let ready_ms = {
            let mut rates = self.read_rates.lock().unwrap_or_else(PoisonError::into_inner);
            let ReadRate { frames, bytes } = &mut rates[member.index()];
            frames.charge_units(now_ms, frame_count);
            bytes.charge_units(now_ms, byte_count as u64);
            frames.get_ready_ms().max(bytes.get_ready_ms())
        };
        if ready_ms > now_ms {
            sleep_until(self.origin + Duration::from_millis(ready_ms)).await;
        }
    }
}
