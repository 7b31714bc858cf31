//! The time from which the timeouts of a fetch count.
//!
//! The counterparty controls its pages, so they postpone a timeout only in proportion to their
//! receipts, and beyond that by a fixed grace period. Only the cut starts a new timeout: once the history has the total
//! that was certified at the start, later payments get their own.

/// The credit for a verified receipt, and the rate at which its size adds to it.
const RECEIPT_CREDIT_MS: u64 = 100;
const RECEIPT_BYTES_PER_MS: usize = 16;

pub(super) struct Progress {
    /// When the timeout started, plus the credits since then. Never in the future.
    start_ms: u64,
    /// `start_ms` after the latest page that received a credit, or 0.
    page_ms: u64,
    /// The certified total when the timeout started.
    target_total: u64,
    used_grace_ms: u64,
    has_reported_gap: bool,
}

impl Progress {
    pub fn new(now_ms: u64, target_total: u64) -> Self {
        Self {
            start_ms: now_ms,
            page_ms: 0,
            target_total,
            used_grace_ms: 0,
            has_reported_gap: false,
        }
    }

    pub fn start_ms(&self) -> u64 {
        self.start_ms
    }

    pub fn page_ms(&self) -> u64 {
        self.page_ms
    }

    /// Starts the timeout for the next `uncovered_amount` if `covered_total` has reached the target.
    pub fn update_target(&mut self, now_ms: u64, covered_total: u64, uncovered_amount: u64) {
        if covered_total >= self.target_total {
            *self = Self {
                page_ms: self.page_ms,
                ..Self::new(now_ms, covered_total + uncovered_amount)
            };
        }
    }

    /// Restarts the timeout after the first gap below the target. An honest payer has only one, and
    /// its later receipts are fetched only now.
    pub fn handle_reported_gap(&mut self, now_ms: u64) {
        if !std::mem::replace(&mut self.has_reported_gap, true) {
            self.start_ms = now_ms;
        }
    }

    /// Credits a new, verified receipt whose encoding has `byte_count` bytes.
    pub fn credit_receipt(&mut self, now_ms: u64, byte_count: usize) {
        self.add_credit(now_ms, RECEIPT_CREDIT_MS + (byte_count / RECEIPT_BYTES_PER_MS) as u64);
    }

    /// Credits up to `credit_ms` from what remains of `grace_ms`.
    pub fn credit_grace(&mut self, now_ms: u64, credit_ms: u64, grace_ms: u64) {
        let credit_ms = credit_ms.min(grace_ms.saturating_sub(self.used_grace_ms));
        if credit_ms > 0 {
            self.used_grace_ms += self.add_credit(now_ms, credit_ms);
        }
    }

    /// Returns the part of `credit_ms` that was used.
    fn add_credit(&mut self, now_ms: u64, credit_ms: u64) -> u64 {
        let used_ms = credit_ms.min(now_ms - self.start_ms);
        self.start_ms += used_ms;
        self.page_ms = self.start_ms;
        used_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT_MS: u64 = 60_000;

    /// Returns when the timeout expires if `apply_page` runs every `interval_ms`, within an hour.
    fn find_expiry_ms(interval_ms: usize, apply_page: fn(&mut Progress, u64)) -> Option<u64> {
        let mut progress = Progress::new(0, u64::MAX);
        (0..3_600_000).step_by(interval_ms).find(|&now_ms| {
            apply_page(&mut progress, now_ms);
            progress.start_ms() + TIMEOUT_MS <= now_ms
        })
    }

    #[test]
    fn only_a_steady_rate_of_receipts_postpones_the_timeout_without_limit() {
        let credit_receipt = |progress: &mut Progress, now_ms| progress.credit_receipt(now_ms, 800);
        assert_eq!(find_expiry_ms(100, credit_receipt), None);
        assert_eq!(find_expiry_ms(20_000, credit_receipt), Some(80_000));
        let credit_grace =
            |progress: &mut Progress, now_ms| progress.credit_grace(now_ms, 1 << 40, TIMEOUT_MS);
        assert_eq!(find_expiry_ms(100, credit_grace), Some(2 * TIMEOUT_MS));
        assert_eq!(find_expiry_ms(100, Progress::handle_reported_gap), Some(TIMEOUT_MS));
    }
}
