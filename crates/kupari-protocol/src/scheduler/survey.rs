//! Which idle links are pinged.
//!
//! Pinging all 45,000 links of 300 members every few seconds costs more than their payments. So a node
//! samples its links slowly, in random order. What matters quickly affects many links at once, such as
//! a lost uplink, a lost quorum or a changed route. The sample reveals that within a second or two, and
//! the node then sweeps all of its links.

use std::collections::VecDeque;

use rand::Rng;
use rand::seq::SliceRandom;

use super::TICK_MS;

/// A sweep is spread over this time, so that its pings do not queue behind each other.
const SWEEP_DURATION_MS: u64 = 1_000;
/// The least time between two sweeps for the same symptom.
const SWEEP_INTERVAL_MS: u64 = 10_000;
/// One symptom is forgotten per this time.
const SYMPTOM_LIFETIME_MS: u64 = 2_000;
/// The number of sampled links that describe the node's uplink.
const RECENT_LINK_COUNT: usize = 21;

/// Starts a sweep once enough links have shown one symptom.
struct Trigger {
    min_symptom_count: u64,
    /// When all counted symptoms are forgotten.
    forgotten_at_ms: u64,
    armed_at_ms: u64,
}

impl Trigger {
    const fn new(min_symptom_count: u64) -> Self {
        Self { min_symptom_count, forgotten_at_ms: 0, armed_at_ms: 0 }
    }

    /// Returns whether a sweep is due.
    fn count_symptom(&mut self, now_ms: u64) -> bool {
        if now_ms < self.armed_at_ms {
            return false;
        }
        self.forgotten_at_ms = self.forgotten_at_ms.max(now_ms) + SYMPTOM_LIFETIME_MS;
        let is_due =
            (self.forgotten_at_ms - now_ms).div_ceil(SYMPTOM_LIFETIME_MS) >= self.min_symptom_count;
        is_due && self.try_fire(now_ms)
    }

    /// Returns whether the trigger was armed, and then disarms it.
    fn try_fire(&mut self, now_ms: u64) -> bool {
        let is_armed = now_ms >= self.armed_at_ms;
        if is_armed {
            (self.forgotten_at_ms, self.armed_at_ms) = (0, now_ms + SWEEP_INTERVAL_MS);
        }
        is_armed
    }
}

pub(super) struct Survey<Link> {
    /// The links that the current pass has yet to ping.
    remaining_links: Vec<Link>,
    is_sweeping: bool,
    /// The fraction of a ping that earlier ticks have accumulated, in thousandths.
    accumulated_thousandths: u64,
    recent_links: VecDeque<Link>,
    overdue_pings: Trigger,
    changed_paths: Trigger,
    is_sweep_due: bool,
}

impl<Link: Copy + Eq> Survey<Link> {
    pub fn new() -> Self {
        Self {
            remaining_links: Vec::new(),
            is_sweeping: false,
            accumulated_thousandths: 0,
            recent_links: VecDeque::new(),
            overdue_pings: Trigger::new(3),
            changed_paths: Trigger::new(5),
            is_sweep_due: false,
        }
    }

    pub fn note_overdue_ping(&mut self, now_ms: u64) {
        self.is_sweep_due |= self.overdue_pings.count_symptom(now_ms);
    }

    /// Notes that the caller has found several links without an answer, before their pings were overdue.
    pub fn note_failed_links(&mut self, now_ms: u64) {
        self.is_sweep_due |= self.overdue_pings.try_fire(now_ms);
    }

    pub fn note_changed_path(&mut self, now_ms: u64) {
        self.is_sweep_due |= self.changed_paths.count_symptom(now_ms);
    }

    /// Returns the latest sampled links. No peer can choose to be among them.
    pub fn iter_recent_links(&self) -> impl Iterator<Item = Link> {
        self.recent_links.iter().copied()
    }

    /// Returns those of `links` to ping in this tick. A pass that is no sweep takes `interval_ms`.
    pub fn select_links(
        &mut self,
        links: impl ExactSizeIterator<Item = Link>,
        interval_ms: u64,
        rng: &mut impl Rng,
    ) -> Vec<Link> {
        let link_count = links.len() as u64;
        if self.is_sweep_due || self.remaining_links.is_empty() {
            self.is_sweeping = std::mem::take(&mut self.is_sweep_due);
            self.remaining_links = links.collect();
            self.remaining_links.shuffle(rng);
        }
        let duration_ms =
            if self.is_sweeping { interval_ms.min(SWEEP_DURATION_MS) } else { interval_ms };
        self.accumulated_thousandths += 1_000 * link_count * TICK_MS / duration_ms;
        let count = (self.accumulated_thousandths / 1_000) as usize;
        self.accumulated_thousandths %= 1_000;
        let selected =
            self.remaining_links.split_off(self.remaining_links.len().saturating_sub(count));
        for &link in &selected {
            self.recent_links.retain(|&recent| recent != link);
            self.recent_links.truncate(RECENT_LINK_COUNT - 1);
            self.recent_links.push_front(link);
        }
        selected
    }
}
