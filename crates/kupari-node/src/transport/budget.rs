//! The limits that hold across all peer links, however many members misbehave.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use kupari_pool::{Lease, Pool};
use kupari_types::{AccountId, FairShare, ShareLimits};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

/// The bytes that all peer links hold in large messages that are arriving, and again in unsent
/// messages with one recipient. Beyond it, a link of the member that has held the most is closed.
pub(super) const PEER_POOL_BYTES: usize = 64 << 20;
/// Each link has room for an arriving message of this size in each class.
const MAX_UNPOOLED_BYTES: usize = 32 << 10;
/// The messages, pings and acknowledgements that are read.
pub(super) const FRAME_LIMITS: ShareLimits =
    ShareLimits { reserved_per_second: 30_000, reserved_burst: 256, spare_per_second: 20_000 };
/// The bytes that are read, and so decoded and hashed.
pub(super) const BYTE_LIMITS: ShareLimits = ShareLimits {
    reserved_per_second: 64 << 20,
    reserved_burst: 1 << 20,
    spare_per_second: 48 << 20,
};

/// Clones share their limits.
#[derive(Clone)]
pub(super) struct PeerBudget {
    pub receive_memory: Pool,
    pub send_memory: Pool,
    /// A member's new link starts with the debt of the previous one.
    read_rates: Arc<Mutex<ReadRates>>,
    /// The origin of the rates' times.
    origin: Instant,
}

struct ReadRates {
    frames: FairShare,
    bytes: FairShare,
}

impl PeerBudget {
    pub fn add_accounts(&self, account_count: usize) {
        let mut rates = self.read_rates.lock().unwrap_or_else(PoisonError::into_inner);
        rates.frames.add_accounts(account_count);
        rates.bytes.add_accounts(account_count);
    }

    pub fn new(member_count: usize) -> Self {
        let [frames, bytes] =
            [FRAME_LIMITS, BYTE_LIMITS].map(|limits| FairShare::new(limits, member_count));
        Self {
            receive_memory: Pool::new(PEER_POOL_BYTES),
            send_memory: Pool::new(PEER_POOL_BYTES),
            read_rates: Arc::new(Mutex::new(ReadRates { frames, bytes })),
            origin: Instant::now(),
        }
    }

    /// Returns an empty lease, if an arriving message of `message_bytes` needs one.
    pub fn lease_memory(
        &self,
        member: AccountId,
        message_bytes: usize,
        eviction: &CancellationToken,
    ) -> Option<Lease> {
        (message_bytes > MAX_UNPOOLED_BYTES)
            .then(|| self.receive_memory.for_owner(member.0.into()).acquire_lease(0, eviction))
    }

    /// Charges `member` for `frame_count` frames and `byte_count` bytes, and waits until they may be read.
    ///
    /// Links that need the spare rate wait for it in turn, one chunk each, and so divide it equally.
    pub async fn admit_frames(&self, member: AccountId, frame_count: u64, byte_count: usize) {
        let now_ms = self.origin.elapsed().as_millis() as u64;
        let ready_ms = {
            let mut rates = self.read_rates.lock().unwrap_or_else(PoisonError::into_inner);
            let frames_ready_ms = rates.frames.charge_units(now_ms, member, frame_count);
            frames_ready_ms.max(rates.bytes.charge_units(now_ms, member, byte_count as u64))
        };
        if ready_ms > now_ms {
            sleep_until(self.origin + Duration::from_millis(ready_ms)).await;
        }
    }
}
