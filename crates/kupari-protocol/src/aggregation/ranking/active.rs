//! The aggregators that have lately certified bundles, ordered by the number of payers that they serve.
//!
//! All members see nearly the same certificates, so they nearly agree on the order. Payers that follow the first
//! aggregator raise its score, which ends any disagreement.

use std::cmp::Reverse;

use kupari_types::AccountId;

/// Endorsers expect bundles from each, so Byzantine members must not be able to add many.
const MAX_COUNT: usize = 4;
/// How long an aggregator stays active after its latest certificate. A payer notices a failed primary sooner.
const LIFETIME_MS: u64 = 3_000;
/// The time constant of a score's decay.
const DECAY_MS: u64 = 500;
const SCORE_PER_PAYER: u64 = 1 << 10;

#[derive(Clone, Copy)]
pub(super) struct ActiveAggregator {
    pub member: AccountId,
    /// Whether it has certified a batch of this member, and has not been late since.
    pub has_own_batch: bool,
    certified_ms: u64,
    score: u64,
}

#[derive(Default)]
pub(super) struct ActiveAggregators {
    /// Highest score first.
    entries: Vec<ActiveAggregator>,
    updated_ms: u64,
}

impl ActiveAggregators {
    /// Iterates from the highest score to the lowest.
    pub fn iter(&self, now_ms: u64) -> impl Iterator<Item = &ActiveAggregator> {
        self.entries.iter().filter(move |entry| now_ms < entry.certified_ms + LIFETIME_MS)
    }

    pub fn contains(&self, now_ms: u64, member: AccountId) -> bool {
        self.iter(now_ms).any(|entry| entry.member == member)
    }

    /// Notes that `member` has certified new batches of `payer_count` payers.
    pub fn add_certificate(
        &mut self,
        now_ms: u64,
        member: AccountId,
        payer_count: usize,
        has_own_batch: bool,
    ) {
        self.entries.retain(|entry| now_ms < entry.certified_ms + LIFETIME_MS);
        let elapsed_ms = now_ms.saturating_sub(std::mem::replace(&mut self.updated_ms, now_ms));
        for entry in &mut self.entries {
            entry.score = entry.score * DECAY_MS / (DECAY_MS + elapsed_ms);
        }
        let old = self.entries.extract_if(.., |entry| entry.member == member).next();
        self.entries.push(ActiveAggregator {
            member,
            has_own_batch: has_own_batch || old.is_some_and(|old| old.has_own_batch),
            certified_ms: now_ms,
            score: old.map_or(0, |old| old.score) + payer_count as u64 * SCORE_PER_PAYER,
        });
        self.entries.sort_by_key(|entry| Reverse(entry.score));
        if self.entries.len() > MAX_COUNT {
            // Accomplices that pay each other must not displace the aggregator that serves this member.
            let serving_index = self.entries.iter().position(|entry| entry.has_own_batch);
            self.entries.remove(MAX_COUNT - usize::from(serving_index == Some(MAX_COUNT)));
        }
    }

    pub fn mark_late(&mut self, member: AccountId) {
        for entry in self.entries.iter_mut().filter(|entry| entry.member == member) {
            entry.has_own_batch = false;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_members(active: &ActiveAggregators, now_ms: u64) -> Vec<u32> {
        active.iter(now_ms).map(|entry| entry.member.0).collect()
    }

    #[test]
    fn recent_payers_outweigh_earlier_ones_and_idle_aggregators_expire() {
        let mut active = ActiveAggregators::default();
        active.add_certificate(0, AccountId(1), 100, false);
        active.add_certificate(100, AccountId(2), 50, false);
        assert_eq!(list_members(&active, 100), [1, 2]);
        active.add_certificate(200, AccountId(2), 50, false);
        assert_eq!(list_members(&active, 200), [2, 1]);
        assert_eq!(list_members(&active, LIFETIME_MS), [2]);
    }

    #[test]
    fn higher_scores_do_not_displace_the_aggregator_of_the_own_batch() {
        let mut active = ActiveAggregators::default();
        active.add_certificate(0, AccountId(0), 1, true);
        (1..10).for_each(|member| active.add_certificate(0, AccountId(member), 99, false));
        assert_eq!(list_members(&active, 0), [1, 2, 3, 0]);
    }
}
