//! Congestion control for repair, which takes only the capacity that live traffic leaves.
//!
//! A link spends credit on each repair chunk, and gets it back when the chunk is acknowledged:
//! doubled if the path had no queue, and halved if it had a long one. So a transfer fills an idle
//! path, and keeps the queue at any bottleneck near [`TARGET_DELAY_MS`], however many links cross it.
//!
//! A link without credit and with nothing in flight needs a grant. All links of a node share one rate
//! of grants. That rate is what repair gets on a congested path, so it never starves, and it does
//! not grow with the number of peers that ask. A peer that withholds acknowledgements gets no further
//! grant, and stalls only its own link. A link that has finished passes its credit to the waiting ones,
//! so many short transfers fill an idle path as one long transfer does.

use kupari_types::RateLimit;

/// The queueing delay at which a link's credit neither grows nor shrinks. It is above the jitter of
/// a long path.
pub(super) const TARGET_DELAY_MS: u64 = 40;
/// The largest grant.
pub(super) const GRANT_BYTES: usize = 32 << 10;
/// The bytes per second that a node grants: 2 Mbit/s.
pub(super) const GRANT_BYTES_PER_SECOND: u64 = 256 << 10;
pub(super) const GRANT_LIMIT: RateLimit =
    RateLimit::new(GRANT_BYTES_PER_SECOND, 2 * GRANT_BYTES as u64);
/// The most repair that one link has in flight: 20 MB/s at a round trip of 100 ms.
const MAX_WINDOW_BYTES: i64 = 2 << 20;
/// Credit that is unused for this long no longer describes the path.
const IDLE_TIMEOUT_MS: u64 = 2_000;

#[derive(Default)]
pub(super) struct RepairCredit {
    /// Negative after a chunk that was larger than the credit.
    available_bytes: i64,
    in_flight_bytes: i64,
    last_used_ms: u64,
}

impl RepairCredit {
    pub fn is_available(&self) -> bool {
        self.available_bytes > 0
    }

    /// Returns whether only a grant can make credit available.
    pub fn is_exhausted(&self) -> bool {
        !self.is_available() && self.in_flight_bytes == 0
    }

    /// Gives a link with `queued_bytes` of repair its first flight. Returns the size of the grant.
    pub fn grant_bytes(&mut self, now_ms: u64, queued_bytes: usize) -> usize {
        let debt_bytes = self.available_bytes.unsigned_abs() as usize;
        let byte_count = queued_bytes.clamp(1, GRANT_BYTES - debt_bytes);
        self.available_bytes = byte_count as i64;
        self.last_used_ms = now_ms;
        debt_bytes + byte_count
    }

    pub fn spend_bytes(&mut self, now_ms: u64, byte_count: usize) {
        self.available_bytes -= byte_count as i64;
        self.in_flight_bytes += byte_count as i64;
        self.last_used_ms = now_ms;
    }

    /// Takes the acknowledgement of `byte_count` bytes that were queued on the path for `delay_ms`.
    /// Credit grows only as far as the `queued_bytes` of repair can use it.
    pub fn return_bytes(
        &mut self,
        now_ms: u64,
        byte_count: usize,
        delay_ms: u64,
        queued_bytes: usize,
    ) {
        if byte_count == 0 {
            return;
        }
        let (byte_count, target_ms) = (byte_count as i64, TARGET_DELAY_MS as i64);
        self.in_flight_bytes -= byte_count;
        self.available_bytes += byte_count;
        let usable_bytes = (queued_bytes as i64).min(MAX_WINDOW_BYTES - self.in_flight_bytes);
        let max_growth = (usable_bytes - self.available_bytes).max(0);
        let growth = byte_count * (target_ms - delay_ms as i64) / target_ms;
        self.available_bytes += growth.clamp(-byte_count / 2, max_growth);
        self.last_used_ms = now_ms;
    }

    /// Gives up the credit of a finished transfer. On a path with little `delay_ms` it grows by half,
    /// since it could not grow without queued bytes.
    pub fn release_bytes(&mut self, delay_ms: u64) -> usize {
        let byte_count = self.available_bytes.max(0);
        self.available_bytes -= byte_count;
        byte_count as usize * if delay_ms <= TARGET_DELAY_MS / 2 { 3 } else { 2 } / 2
    }

    pub fn expire_if_idle(&mut self, now_ms: u64) {
        if now_ms >= self.last_used_ms + IDLE_TIMEOUT_MS {
            self.available_bytes = self.available_bytes.min(0);
        }
    }
}
