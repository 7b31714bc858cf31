//! Repeats a request to other peers within milliseconds, while the member's link is not suspect.
//!
//! While f members withhold their service, a third of the near peers are silent, and another third may
//! lack the same certificates. The quorum needs every honest member, so it waits for the least lucky one.

use kupari_types::{AccountId, RateLimit};

use super::backoff::QUICK_ANSWER_MS;

/// The further peers that are asked for one update, if a bundle waits for it.
pub(super) const URGENT_HEDGE_COUNT: usize = 5;
/// The same otherwise.
pub(super) const HEDGE_COUNT: usize = 3;
/// Limits the empty answers since the latest useful one. An aggregator can send any number of bundles whose
/// parents no honest peer has.
const EMPTY_ANSWER_LIMIT: RateLimit = RateLimit::new(2, 8);
/// The time that an idle peer takes to create and send an update.
const MIN_DELAY_MS: u64 = 25;
/// How long a slow answer delays hedges. Those at a network's start say nothing about later ones.
const ANSWER_LIFETIME_MS: u64 = 5_000;

#[derive(Default)]
pub(super) struct Hedging {
    /// The peer whose answer was last not empty.
    pub useful_source: Option<AccountId>,
    /// When that answer arrived, and the time that it took beyond its round trips.
    answered_ms: u64,
    answer_duration_ms: u64,
    /// When the latest request or hedge was sent.
    sent_ms: u64,
    due_ms: u64,
    remaining_count: usize,
    /// `None` while no empty answer has followed the latest useful one.
    limit: Option<RateLimit>,
    /// Whether the latest answer was empty and beyond that limit.
    pub is_futile: bool,
}

impl Hedging {
    /// Notes a request whose round trips take `propagation_ms`, and which may be hedged `hedge_count` times.
    pub fn handle_request(&mut self, now_ms: u64, propagation_ms: u64, hedge_count: usize) {
        if now_ms > self.answered_ms + ANSWER_LIFETIME_MS {
            self.answer_duration_ms = 0;
        }
        self.remaining_count = hedge_count;
        self.schedule_hedge(now_ms, propagation_ms);
        if self.answer_duration_ms > QUICK_ANSWER_MS {
            self.cancel_hedges();
        }
    }

    pub fn handle_hedge(&mut self, now_ms: u64, propagation_ms: u64) {
        self.remaining_count -= 1;
        self.schedule_hedge(now_ms, propagation_ms);
    }

    fn schedule_hedge(&mut self, now_ms: u64, propagation_ms: u64) {
        let delay_ms = (MIN_DELAY_MS + propagation_ms).max(2 * self.answer_duration_ms);
        (self.sent_ms, self.due_ms) = (now_ms, now_ms + delay_ms);
    }

    pub fn handle_useful_answer(
        &mut self,
        now_ms: u64,
        peer: AccountId,
        sent_ms: u64,
        duration_ms: u64,
    ) {
        // An answer that another has overtaken may have been held back.
        if self.answered_ms <= sent_ms {
            (self.useful_source, self.limit, self.is_futile) = (Some(peer), None, false);
            (self.answered_ms, self.answer_duration_ms) = (now_ms, duration_ms);
            self.cancel_hedges();
        }
    }

    pub fn handle_empty_answer(&mut self, now_ms: u64, sent_ms: u64) {
        let limit = self.limit.get_or_insert(EMPTY_ANSWER_LIMIT);
        self.is_futile = limit.get_ready_ms() > now_ms;
        if self.is_futile {
            return self.cancel_hedges();
        }
        limit.charge_units(now_ms, 1);
        if sent_ms == self.sent_ms {
            self.due_ms = now_ms;
        }
    }

    /// Returns the useful source, if its latest answer was quick and is recent.
    pub fn find_recent_source(&self, now_ms: u64) -> Option<AccountId> {
        self.useful_source
            .filter(|_| now_ms + self.answer_duration_ms <= self.answered_ms + QUICK_ANSWER_MS)
    }

    pub fn is_last_hedge(&self) -> bool {
        self.remaining_count == 1
    }

    pub fn cancel_hedges(&mut self) {
        self.remaining_count = 0;
    }

    pub fn get_deadline_ms(&self) -> u64 {
        if self.remaining_count > 0 { self.due_ms } else { u64::MAX }
    }
}
