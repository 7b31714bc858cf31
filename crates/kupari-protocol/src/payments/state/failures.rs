//! Every member's log of failed ids, and what this member has recovered from copies of its own.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::AccountId;

use crate::message::{
    CopyVersion, FailedId, FailureLog, FailureSignature, SignedSuffix, compute_failure_capacity,
};
use crate::state::MemberState;

static EMPTY_LOG: LazyLock<FailureLog> = LazyLock::new(FailureLog::default);

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Failures {
    /// By owner, this member included.
    logs: BTreeMap<AccountId, FailureLog>,
    /// The member's failures that its history lost in a rollback.
    recovered_ids: BTreeSet<FailedId>,
    /// Whether it lost others too, and no operator has reconciled that.
    pub has_gap: bool,
    /// By owner, for the `logs` that it has signed.
    #[borsh(skip)]
    pub signatures: BTreeMap<AccountId, FailureSignature>,
}

impl MemberState {
    pub(crate) fn get_failure_log(&self, owner: AccountId) -> &FailureLog {
        self.payments.failures.logs.get(&owner).unwrap_or(&EMPTY_LOG)
    }

    pub(crate) fn get_failure_capacity(&self) -> usize {
        compute_failure_capacity(self.chain.cut.account_count())
    }

    pub(crate) fn backed_up_failure_count(&self) -> u64 {
        self.payments.backed_up_failure_count
    }

    pub(crate) fn recovered_failed_ids(&self) -> &BTreeSet<FailedId> {
        &self.payments.failures.recovered_ids
    }

    /// Returns whether an id that looks new may have been cancelled before a rollback.
    pub(crate) fn has_forgotten_failures(&self) -> bool {
        self.payments.failures.has_gap
    }

    /// Returns the number of entries that the member's own log of failed ids has ever had.
    pub fn get_failure_count(&self) -> u64 {
        self.get_failure_log(self.member).end.count
    }

    /// Returns whether a failure after the first `count` may be in neither the history nor that log.
    pub(crate) fn may_lack_failures_after(&self, count: u64) -> bool {
        (self.has_forgotten_failures() || self.was_reconciled(self.member))
            && count < self.get_failure_log(self.member).get_start_count()
    }

    pub(crate) fn log_failed_id(&mut self, id: FailedId) {
        let capacity = self.get_failure_capacity();
        let log = self.payments.failures.logs.entry(self.member).or_default();
        log.push(id, capacity);
        // In version 8, a log that was longer than the capacity after an admission never shrinks.
        if self.chain.ledger.governance.upgrade.is_version_9_active() {
            log.ids.drain(..log.ids.len().saturating_sub(capacity));
        }
    }

    pub(crate) fn store_failed_ids(&mut self, owner: AccountId, suffix: &FailureLog) {
        let capacity = self.get_failure_capacity();
        self.payments.failures.logs.entry(owner).or_default().apply_suffix(suffix, capacity);
        self.payments.failures.signatures.remove(&owner);
    }

    pub(crate) fn store_signed_failed_ids(&mut self, owner: AccountId, suffix: &SignedSuffix) {
        if let Some(copy) = suffix.complete_copy(self.get_failure_log(owner)) {
            self.payments.failures.logs.insert(owner, copy);
            self.payments.failures.signatures.insert(owner, suffix.signature);
        }
    }

    pub(crate) fn failure_signatures(&self) -> &BTreeMap<AccountId, FailureSignature> {
        &self.payments.failures.signatures
    }

    /// Returns whether a signed copy of the log of `owner` at `version` replaces the stored one.
    pub(crate) fn lacks_failure_copy(&self, owner: AccountId, version: CopyVersion) -> bool {
        let count = self.get_failure_log(owner).end.count;
        match self.payments.failures.signatures.get(&owner) {
            Some(&FailureSignature { key_version, .. }) => {
                version > CopyVersion { key_version, count }
            }
            None => version >= CopyVersion { key_version: 0, count: count.max(1) },
        }
    }

    pub(crate) fn recover_failed_ids(&mut self, copy: &FailureLog) {
        let capacity = self.get_failure_capacity();
        let Failures { logs, recovered_ids, has_gap, .. } = &mut self.payments.failures;
        let log = logs.entry(self.member).or_default();
        let known_ids: HashSet<&FailedId> = log.ids.iter().collect();
        recovered_ids.extend(copy.ids.iter().filter(|id| !known_ids.contains(id)));
        *has_gap |= log.has_gap_before(copy);
        if let Some(union) = log.compute_union(copy, capacity) {
            if !union.contains(log.end) {
                self.payments.backed_up_failure_count = 0;
            }
            *log = union;
        }
    }
}
