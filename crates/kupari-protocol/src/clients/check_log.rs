//! The latest submissions that relied on a check, which decide whether another check is outdated.

use std::collections::{HashSet, VecDeque};

use kupari_replication::Term;

use crate::api::{CheckScope, CheckVersion};

/// A check that precedes more submissions is outdated.
const MAX_ENTRY_COUNT: usize = 1_024;
/// A submission with more conflicts with every other.
const MAX_RECORDED_HASH_COUNT: usize = 1_024;

struct Entry {
    run_id: Option<u64>,
    /// `None` if they are unknown.
    recorded_hashes: Option<Vec<u64>>,
}

/// It lasts for one term of a leader.
#[derive(Default)]
pub(super) struct CheckLog {
    version: CheckVersion,
    /// Oldest first. Each has raised `version` by one.
    entries: VecDeque<Entry>,
}

impl CheckLog {
    pub fn new(term: Term) -> Self {
        Self { version: (term, 0), entries: VecDeque::new() }
    }

    pub fn get_version(&self) -> CheckVersion {
        self.version
    }

    /// Returns whether a check of `version` may have missed a duplicate of a submission. Without a
    /// `scope`, any later entry counts.
    pub fn is_outdated(&self, (term, count): CheckVersion, scope: Option<&CheckScope>) -> bool {
        let missed_count = self.version.1.checked_sub(count).filter(|_| term == self.version.0);
        let Some(missed_count) = missed_count.filter(|&it| it <= self.entries.len() as u64) else {
            return true;
        };
        let Some(scope) = scope else { return missed_count > 0 };
        let probed = scope.hashes.as_ref().map(|it| HashSet::<_>::from_iter(&it.probed));
        let missed_entries = self.entries.iter().rev().take(missed_count as usize);
        missed_entries.filter(|entry| entry.run_id != Some(scope.run_id)).any(|entry| {
            let hashes = probed.as_ref().zip(entry.recorded_hashes.as_ref());
            hashes.is_none_or(|(probed, recorded)| recorded.iter().any(|it| probed.contains(it)))
        })
    }

    /// Notes a submission with a new payment.
    pub fn add_submission(&mut self, scope: Option<CheckScope>) {
        let run_id = scope.as_ref().map(|scope| scope.run_id);
        let recorded_hashes = (scope.and_then(|scope| Some(scope.hashes?.recorded)))
            .filter(|hashes| hashes.len() <= MAX_RECORDED_HASH_COUNT);
        if self.entries.len() == MAX_ENTRY_COUNT {
            self.entries.pop_front();
        }
        self.entries.push_back(Entry { run_id, recorded_hashes });
        self.version.1 += 1;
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
}
