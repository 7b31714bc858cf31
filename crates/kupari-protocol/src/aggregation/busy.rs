//! Keeps the roles that cost CPU time away from members whose machines have none to spare.
//!
//! An aggregator, a collector and a relay each handle a hundred packets or more at once. On a busy machine that delays
//! every payment, or at least the member's own. So such a member declines its next turn, and tells the current and the
//! next aggregator to prefer other relays and collectors. A false report only relieves its sender.

use std::collections::BTreeMap;

use kupari_types::{AccountId, MemberSet};

use super::ranking::Ranking;
use crate::message::AggregationMessage;
use crate::step::Step;

/// Aggregating takes about a fifth of a two-core machine, in bursts. Machines with less idle time than this fell behind.
const MIN_AGGREGATOR_IDLE_PERCENT: u8 = 40;
/// This is higher, to include the machines of the busiest payers and payees. An aggregator compares the reports.
const MIN_RELAY_IDLE_PERCENT: u8 = 48;
/// With less, the machine itself delays its rounds.
pub(super) const SATURATED_IDLE_PERCENT: u8 = 10;
const REPORT_LIFETIME_MS: u64 = 10_000;
/// The least time between reports to the same aggregator.
const REPORT_INTERVAL_MS: u64 = REPORT_LIFETIME_MS / 2;
/// At most one member in this many is relieved, because the others get its work.
const RELIEVED_SHARE_DIVISOR: usize = 3;

/// A member's side.
#[derive(Default)]
pub(super) struct BusyReporter {
    /// By aggregator: when it may get the next report.
    next_report_ms: BTreeMap<AccountId, u64>,
}

impl BusyReporter {
    pub fn handle_idle_cpu(&mut self, step: &mut Step, ranking: &Ranking, idle_percent: u8) {
        if idle_percent >= MIN_RELAY_IDLE_PERCENT || !step.is_version_9_active() {
            return;
        }
        if idle_percent < MIN_AGGREGATOR_IDLE_PERCENT && ranking.may_decline_turn(step) {
            tracing::debug!(idle_percent, "declining the next turn as aggregator");
            ranking.resign_turn(step);
        }
        self.next_report_ms.retain(|_, next_ms| step.now_ms() < *next_ms);
        for aggregator in Vec::from_iter(ranking.iter_usable(step).take(2)) {
            self.next_report_ms.entry(aggregator).or_insert_with(|| {
                step.send(aggregator, AggregationMessage::Busy { idle_percent });
                step.now_ms() + REPORT_INTERVAL_MS
            });
        }
    }
}

/// An aggregator's side: by member, the reported idle percentage and when that expires.
#[derive(Default)]
pub(crate) struct BusyReports(BTreeMap<AccountId, (u8, u64)>);

impl BusyReports {
    pub fn handle_report(&mut self, now_ms: u64, member: AccountId, idle_percent: u8) {
        self.0.insert(member, (idle_percent, now_ms + REPORT_LIFETIME_MS));
    }

    /// Returns the busiest members of a committee of `member_count`.
    pub fn list_busiest(&self, now_ms: u64, member_count: usize) -> MemberSet {
        let mut current = Vec::from_iter(self.0.iter().filter(|(_, report)| now_ms < report.1));
        current.sort_by_key(|(_, report)| report.0);
        let relieved = current.into_iter().take(member_count / RELIEVED_SHARE_DIVISOR);
        relieved.map(|(&member, _)| member).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_busiest_third_is_relieved_until_the_reports_expire() {
        let mut reports = BusyReports::default();
        for (member, idle_percent) in [(0, 5), (1, 30), (2, 20), (3, 10)] {
            reports.handle_report(member.into(), AccountId(member), idle_percent);
        }
        for (now_ms, expected) in [(5, [0, 3]), (REPORT_LIFETIME_MS, [2, 3])] {
            assert_eq!(
                reports.list_busiest(now_ms, 7),
                MemberSet::from_iter(expected.map(AccountId))
            );
        }
    }
}
