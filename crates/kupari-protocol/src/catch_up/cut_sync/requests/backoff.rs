//! The timeout of a series of requests, each of which waits for the previous one.

const MIN_TIMEOUT_MS: u64 = 250;
/// The doubling stops at 8 s.
const MAX_EXPONENT: u32 = 5;
const MAX_TIMEOUT_MS: u64 = 30_000;
/// A request that follows this much idle time starts a new series.
pub(super) const IDLE_RESET_MS: u64 = 2_000;
/// An answer within this time, and its round trips, shows that the path has bandwidth to spare.
pub(super) const QUICK_ANSWER_MS: u64 = 400;

#[derive(Default)]
pub(super) struct Backoff {
    latest_sent_ms: Option<u64>,
    /// When the latest request times out, or when an answer ended the wait.
    ready_ms: u64,
    /// The requests since the last quick answer, and when the first of them was sent.
    slow_request_count: u32,
    slow_since_ms: u64,
    /// Of those, how many in a row are unanswered, and the time that the last answer took.
    unanswered_count: u32,
    pub answer_duration_ms: u64,
}

impl Backoff {
    pub fn ready_ms(&self) -> u64 {
        self.ready_ms
    }

    pub fn slow_request_count(&self) -> u32 {
        self.slow_request_count
    }

    pub fn is_idle(&self, now_ms: u64) -> bool {
        // On a congested link, the messages that lead to the next request are late too.
        let reset_ms = IDLE_RESET_MS + 2 * self.answer_duration_ms.min(MAX_TIMEOUT_MS);
        self.latest_sent_ms.is_none() || now_ms >= self.ready_ms + reset_ms
    }

    /// Returns whether requests have had no quick answer for more than `duration_ms`.
    pub fn has_waited(&self, now_ms: u64, duration_ms: u64) -> bool {
        self.slow_request_count > 0 && now_ms > self.slow_since_ms + duration_ms
    }

    /// Returns whether the delays are more than one or two silent peers would cause.
    pub fn suggests_slow_link(&self) -> bool {
        self.unanswered_count >= 3 || self.answer_duration_ms > 0
    }

    pub fn handle_request(&mut self, now_ms: u64, propagation_ms: u64) {
        if self.slow_request_count == 0 {
            self.slow_since_ms = now_ms;
        }
        let doubled_ms = MIN_TIMEOUT_MS << self.unanswered_count.min(MAX_EXPONENT);
        let timeout_ms = doubled_ms.max(3 * self.answer_duration_ms).min(MAX_TIMEOUT_MS);
        (self.latest_sent_ms, self.ready_ms) = (Some(now_ms), now_ms + timeout_ms + propagation_ms);
        self.slow_request_count += 1;
        self.unanswered_count += 1;
    }

    /// Ends the wait for the request of `sent_ms`, whose answer cannot arrive.
    pub fn handle_loss(&mut self, now_ms: u64, sent_ms: u64) {
        if self.latest_sent_ms == Some(sent_ms) {
            self.ready_ms = self.ready_ms.min(now_ms);
        }
    }

    pub fn handle_answer(&mut self, now_ms: u64, sent_ms: u64, propagation_ms: u64) {
        // An answer that a quick one has overtaken may have been held back to lengthen the timeout.
        if self.slow_request_count == 0 || sent_ms < self.slow_since_ms {
            return;
        }
        self.answer_duration_ms = now_ms - sent_ms;
        if self.answer_duration_ms <= QUICK_ANSWER_MS + propagation_ms {
            *self =
                Self { latest_sent_ms: self.latest_sent_ms, ready_ms: now_ms, ..Self::default() };
        } else if self.latest_sent_ms == Some(sent_ms) {
            (self.unanswered_count, self.ready_ms) = (0, now_ms);
        } else if self.unanswered_count > 0 {
            // The later answers are still on the link, and will take as long.
            self.ready_ms = self.ready_ms.max(now_ms + self.answer_duration_ms.min(MAX_TIMEOUT_MS));
        }
    }
}
