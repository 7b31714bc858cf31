//! The rounds of the latest aggregators, which show whether the current one is slower than the network.

use std::collections::VecDeque;

use kupari_types::AccountId;

use super::{Estimate, ROUND_SLACK_MS};

/// The latest aggregator, and three before it.
const MAX_AGGREGATOR_COUNT: usize = 4;
/// A slow round adds 1 to the score, and 1 more for each `ROUND_SLACK_MS` beyond the limit, up to this.
const MAX_ROUND_SCORE: u64 = 3;
/// The score at which an aggregator resigns. One stall of its machine does not reach it.
const RESIGNATION_SCORE: u64 = 4;

struct AggregatorRounds {
    aggregator: AccountId,
    round: Estimate,
    /// Whether its last round had a large bundle.
    is_heavy: bool,
}

#[derive(Default)]
pub(super) struct RecentAggregators {
    /// Latest first.
    entries: VecDeque<AggregatorRounds>,
    /// Rises with each slow round of the latest aggregator, and falls with each other one.
    slow_score: u64,
    /// Whether the rounds of its predecessor would count as slow too.
    is_predecessor_slow: bool,
}

impl RecentAggregators {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns the shortest round of the aggregators before the latest one.
    pub fn find_best_previous_ms(&self) -> Option<u64> {
        self.entries.iter().skip(1).map(|entry| entry.round.get_ms()).min()
    }

    /// Takes a round of `duration_ms`, of which the distance explains `distance_ms`.
    pub fn add_round(
        &mut self,
        aggregator: AccountId,
        duration_ms: u64,
        distance_ms: u64,
        is_heavy: bool,
    ) {
        let position = self.entries.iter().position(|entry| entry.aggregator == aggregator);
        let entry = position.and_then(|position| self.entries.remove(position));
        let mut round = entry.map_or(Estimate::from_sample(duration_ms), |entry| entry.round);
        round.add_sample(duration_ms);
        self.entries.truncate(MAX_AGGREGATOR_COUNT - 1);
        self.entries.push_front(AggregatorRounds { aggregator, round, is_heavy });

        // An aggregator's round includes the bundle's way to the others, which theirs do not.
        let get_limit_ms = |previous_ms: u64| {
            (distance_ms * 3 / 2).max(previous_ms + distance_ms / 2) + ROUND_SLACK_MS
        };
        let predecessor = self.entries.get(1);
        let predecessor_ms = predecessor.map_or(0, |entry| entry.round.get_ms());
        // Large bundles take any aggregator longer, and a handover among them costs more.
        let limit_ms = match predecessor.filter(|entry| entry.is_heavy) {
            Some(_) if is_heavy => get_limit_ms(predecessor_ms) * 3 / 2,
            _ if is_heavy => get_limit_ms(self.find_best_previous_ms().unwrap_or(0)) * 2,
            _ => get_limit_ms(self.find_best_previous_ms().unwrap_or(0)),
        };
        self.is_predecessor_slow = predecessor_ms > limit_ms;
        let score = if position == Some(0) { self.slow_score } else { 0 };
        self.slow_score = match duration_ms.checked_sub(limit_ms) {
            Some(excess_ms) => score + (1 + excess_ms / ROUND_SLACK_MS).min(MAX_ROUND_SCORE),
            None => score.saturating_sub(1),
        };
    }

    pub fn is_latest_alone_slow(&self) -> bool {
        self.slow_score > 0 && !self.is_predecessor_slow
    }

    pub fn is_latest_outpaced(&self) -> bool {
        self.slow_score >= RESIGNATION_SCORE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of `rounds_ms` an aggregator has before it resigns, if it does.
    fn count_rounds(
        aggregators: &mut RecentAggregators,
        aggregator: u32,
        rounds_ms: &[u64],
        is_heavy: bool,
    ) -> Option<usize> {
        let position = rounds_ms.iter().position(|&round_ms| {
            aggregators.add_round(AccountId(aggregator), round_ms, 80, is_heavy);
            aggregators.is_latest_outpaced()
        });
        position.map(|position| position + 1)
    }

    #[test]
    fn aggregator_resigns_sooner_after_longer_rounds_but_not_after_one_stall() {
        for (rounds_ms, expected) in [
            ([150; 6], Some(4)),
            ([200; 6], Some(2)),
            ([700, 115, 115, 115, 700, 115], None),
            ([140; 6], None),
        ] {
            let aggregators = &mut RecentAggregators::default();
            count_rounds(aggregators, 1, &[70], false);
            assert_eq!(count_rounds(aggregators, 2, &rounds_ms, false), expected, "{rounds_ms:?}");
        }
    }

    #[test]
    fn large_bundles_make_at_most_one_aggregator_resign() {
        let aggregators = &mut RecentAggregators::default();
        count_rounds(aggregators, 1, &[70], false);
        assert_eq!(count_rounds(aggregators, 2, &[250; 20], true), None);
        assert!(count_rounds(aggregators, 2, &[400; 20], true).is_some());
        assert_eq!(count_rounds(aggregators, 3, &[400; 20], true), None);
    }
}
