//! The latest submissions, which decide whether a check is outdated.
//!
//! Those that relied on a check are compared here, so that of two concurrent ones only the first is
//! accepted. Any other is paid whether it precedes or follows a checked one. So it only has to be
//! found if it ended before that one began, and the node that takes that call compares them.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::sync::Arc;

use kupari_replication::Term;
use kupari_types::AccountId;

use crate::api::{CheckScope, CheckVersion, PaymentRequest};
use crate::history::AcceptedPayment;

/// A check that precedes more checked submissions is outdated.
const MAX_ENTRY_COUNT: usize = 1_024;
/// A submission with more conflicts with every other.
const MAX_RECORDED_HASH_COUNT: usize = 1_024;
/// A check that precedes more unchecked payments is outdated.
const MAX_UNCHECKED_COUNT: usize = 4_096;

struct Entry {
    run_id: Option<u64>,
    /// `None` if they are unknown.
    recorded_hashes: Option<Vec<u64>>,
}

/// The latest items, each with the count of the version that it has created.
struct Window<T, const CAPACITY: usize> {
    /// Oldest first.
    items: VecDeque<(u64, T)>,
    /// That of the latest item that was dropped.
    dropped_count: u64,
}

impl<T, const CAPACITY: usize> Default for Window<T, CAPACITY> {
    fn default() -> Self {
        Self { items: VecDeque::new(), dropped_count: 0 }
    }
}

impl<T, const CAPACITY: usize> Window<T, CAPACITY> {
    fn push_item(&mut self, count: u64, item: T) {
        if self.items.len() == CAPACITY {
            self.dropped_count = self.items.pop_front().map_or(0, |(count, _)| count);
        }
        self.items.push_back((count, item));
    }

    /// Returns `None` if one of the items after `count` has been dropped.
    fn iter_items_after(&self, count: u64) -> Option<impl Iterator<Item = &T>> {
        let items = self.items.iter().rev().take_while(move |(own_count, _)| *own_count > count);
        (self.dropped_count <= count).then_some(items.map(|(_, item)| item))
    }
}

/// It lasts for one term of a leader.
#[derive(Default)]
pub(super) struct CheckLog {
    version: CheckVersion,
    entries: Window<Entry, MAX_ENTRY_COUNT>,
    unchecked_payments: Window<Arc<AcceptedPayment>, MAX_UNCHECKED_COUNT>,
}

impl CheckLog {
    pub fn new(term: Term) -> Self {
        Self { version: (term, 0), ..Self::default() }
    }

    pub fn get_version(&self) -> CheckVersion {
        self.version
    }

    /// Returns the count of `version`, if this log has had that version.
    fn find_count(&self, (term, count): CheckVersion) -> Option<u64> {
        (term == self.version.0 && count <= self.version.1).then_some(count)
    }

    /// Returns whether a check of `version` may have missed a checked duplicate of a submission.
    /// Without a `scope`, any later entry counts.
    pub fn is_outdated(&self, version: CheckVersion, scope: Option<&CheckScope>) -> bool {
        let missed_entries =
            self.find_count(version).and_then(|it| self.entries.iter_items_after(it));
        let Some(mut missed_entries) = missed_entries else { return true };
        let Some(scope) = scope else { return missed_entries.next().is_some() };
        let probed = scope.hashes.as_ref().map(|it| HashSet::<_>::from_iter(&it.probed));
        missed_entries.filter(|entry| entry.run_id != Some(scope.run_id)).any(|entry| {
            let hashes = probed.as_ref().zip(entry.recorded_hashes.as_ref());
            hashes.is_none_or(|(probed, recorded)| recorded.iter().any(|it| probed.contains(it)))
        })
    }

    /// Returns the unchecked payments to `payees` that a check of `version` may have missed, if they are known.
    pub fn list_unchecked(
        &self,
        version: CheckVersion,
        payees: &BTreeSet<AccountId>,
    ) -> Option<Vec<PaymentRequest>> {
        let payments = self.unchecked_payments.iter_items_after(self.find_count(version)?)?;
        let requests = payments.map(|payment| &payment.request);
        Some(requests.filter(|request| payees.contains(&request.payee)).cloned().collect())
    }

    /// Notes a checked submission with a new payment.
    pub fn add_submission(&mut self, scope: Option<CheckScope>) {
        let run_id = scope.as_ref().map(|scope| scope.run_id);
        let recorded_hashes = (scope.and_then(|scope| Some(scope.hashes?.recorded)))
            .filter(|hashes| hashes.len() <= MAX_RECORDED_HASH_COUNT);
        self.version.1 += 1;
        self.entries.push_item(self.version.1, Entry { run_id, recorded_hashes });
    }

    /// Notes a new payment of a submission without a check.
    pub fn add_unchecked(&mut self, payment: &Arc<AcceptedPayment>) {
        self.version.1 += 1;
        self.unchecked_payments.push_item(self.version.1, payment.clone());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::CheckHashes;

    fn create_scope(run_id: u64, hash: Option<u64>) -> CheckScope {
        let hashes = hash.map(|hash| CheckHashes { recorded: vec![hash], probed: vec![hash] });
        CheckScope { run_id, hashes }
    }

    #[test]
    fn only_a_possible_duplicate_of_another_run_outdates_a_check() {
        let mut log = CheckLog::default();
        let version = log.get_version();
        let is_outdated = |log: &CheckLog, run_id, hash| {
            log.is_outdated(version, Some(&create_scope(run_id, hash)))
        };
        log.add_submission(Some(create_scope(1, Some(7))));
        assert!(log.is_outdated(version, None) && !log.is_outdated(log.get_version(), None));
        assert!(is_outdated(&log, 2, Some(7)) && is_outdated(&log, 2, None));
        assert!(!is_outdated(&log, 2, Some(8)) && !is_outdated(&log, 1, None));
        log.add_submission(Some(create_scope(1, None)));
        assert!(is_outdated(&log, 2, Some(8)) && !is_outdated(&log, 1, Some(7)));
        (2..MAX_ENTRY_COUNT).for_each(|_| log.add_submission(Some(create_scope(1, None))));
        assert!(!is_outdated(&log, 1, None));
        log.add_submission(Some(create_scope(1, None)));
        assert!(is_outdated(&log, 1, None));
        let other_term = Term { nonce: 1, ..Term::default() };
        assert!(CheckLog::new(other_term).is_outdated(version, None));
    }

    #[test]
    fn unchecked_payments_are_listed_until_one_is_dropped() {
        let (mut log, payees) = (CheckLog::default(), BTreeSet::from([AccountId(1)]));
        let add_payment = |log: &mut CheckLog, payee| {
            let (remittance, options) = (<_>::default(), <_>::default());
            let request =
                PaymentRequest { remittance, payee: AccountId(payee), amount: 1, options };
            log.add_unchecked(&Arc::new(AcceptedPayment { request, accepted_at_ms: 0 }));
        };
        add_payment(&mut log, 1);
        let version = log.get_version();
        add_payment(&mut log, 1);
        (1..MAX_UNCHECKED_COUNT).for_each(|_| add_payment(&mut log, 2));
        assert_eq!(log.list_unchecked(version, &payees).map(|it| it.len()), Some(1));
        add_payment(&mut log, 2);
        assert!(log.list_unchecked(version, &payees).is_none() && !log.is_outdated(version, None));
        assert_eq!(log.list_unchecked(log.get_version(), &payees), Some(Vec::new()));
    }
}
