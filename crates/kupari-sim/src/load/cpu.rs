//! The CPU time of the members' steps, and the cores for which they queue.
//!
//! The costs are those of `journal/measurements/one-machine-figures.md`: with its siblings, a member spends about 6 ms on a
//! bundle and 40 µs on each batch in it.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use crate::crypto::OperationCounts;

const PAIRING_US: u64 = 1_800;
const SHARE_SIGNING_US: u64 = 200;
/// Decoding one share, which precedes its addition.
const SHARE_ADDITION_US: u64 = 20;
/// Verifying, validating, logging and applying one batch.
const BATCH_US: u64 = 40;
/// Sending or receiving one message.
const MESSAGE_US: u64 = 15;
/// Decrypting, decoding and hashing.
const RECEIVED_BYTES_PER_US: u64 = 20;
const HANDSHAKE_US: u64 = 1_000;
/// Writing, replicating and syncing the log once, on all nodes of a member.
pub(super) const SYNC_US: u64 = 1_500;

/// Returns the cost of a step that handled and sent `message_count` messages.
pub(super) fn compute_step_us(counts: OperationCounts, message_count: usize) -> u64 {
    counts.pairing_count * PAIRING_US
        + counts.share_count * SHARE_SIGNING_US
        + counts.addition_count * SHARE_ADDITION_US
        + counts.signature_count * BATCH_US
        + message_count as u64 * MESSAGE_US
}

/// A core that one member has to itself. It also pays for what only matters on a saturated machine.
#[derive(Default)]
pub(super) struct OwnCore {
    free_us: u64,
    /// The work for links and received bytes since the previous job.
    pending_us: u64,
    /// Since the previous sample.
    used_us: u64,
}

impl OwnCore {
    pub fn note_new_link(&mut self) {
        self.pending_us += HANDSHAKE_US;
    }

    pub fn note_received_bytes(&mut self, byte_count: usize) {
        self.pending_us += byte_count as u64 / RECEIVED_BYTES_PER_US;
    }

    /// Returns the idle share of the `duration_ms` since the previous call.
    pub fn take_idle_percent(&mut self, duration_ms: u64) -> u8 {
        100_u64.saturating_sub(std::mem::take(&mut self.used_us) / (10 * duration_ms)) as u8
    }

    /// Runs a job of `cost_us` after the earlier ones. Returns the millisecond in which it ends.
    pub fn run_job(&mut self, now_ms: u64, cost_us: u64, slowdown_factor: u64) -> u64 {
        let pending_us = std::mem::take(&mut self.pending_us) * slowdown_factor;
        self.used_us += cost_us + pending_us;
        self.free_us = self.free_us.max(now_ms * 1_000) + cost_us + pending_us;
        self.free_us / 1_000
    }
}

/// Cores that run jobs in the order of their arrival.
pub(super) struct Cores<Job> {
    /// When each core is free.
    free_times_us: BinaryHeap<Reverse<u64>>,
    pub run_queue: VecDeque<Job>,
    pub used_us: u64,
}

impl<Job> Cores<Job> {
    pub fn new(core_count: usize) -> Self {
        let free_times_us = vec![Reverse(0); core_count].into();
        Self { free_times_us, run_queue: VecDeque::new(), used_us: 0 }
    }

    /// Returns the next job that can start within the millisecond `now_ms`.
    pub fn pop_job(&mut self, now_ms: u64) -> Option<Job> {
        let Reverse(free_us) = *self.free_times_us.peek()?;
        self.run_queue.pop_front_if(|_| free_us < (now_ms + 1) * 1_000)
    }

    /// Occupies the first free core for `cost_us`. Returns the millisecond in which the job ends.
    pub fn occupy_core(&mut self, now_ms: u64, cost_us: u64) -> u64 {
        let Reverse(free_us) = self.free_times_us.pop().expect("core_count is positive");
        let end_us = free_us.max(now_ms * 1_000) + cost_us;
        self.free_times_us.push(Reverse(end_us));
        self.used_us += cost_us;
        end_us / 1_000
    }
}
