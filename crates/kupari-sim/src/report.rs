//! The result of a run.

use std::collections::BTreeMap;

/// The property that a [`Violation`] breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Check {
    /// P1: whatever a member applies or reports as saved has a quorum's endorsements.
    UncertifiedPayment,
    /// P1, P3: settled balances equal the certified sums, and funds are conserved.
    SettledBalance,
    /// P2: a quorum never endorses two conflicting headers.
    ConflictingCertificates,
    /// P2: an honest member endorses one header per payer and index.
    ConflictingEndorsements,
    /// P2: a feed is in sequence order, has no gap or repeat, and is the same on every node.
    Feed,
    /// P3: certified outflow and releases never exceed deposits plus certified inflow.
    Solvency,
    /// P4, P6: a status moves one way and agrees with the payer's chain.
    Status,
    /// P5: the ledger accepts the checkpoint of any single honest disk.
    LoneSettlement,
    /// P6: an id is paid at most once.
    DuplicatePayment,
    /// P6: an honest member never signs two conflicting payment headers, and is never slashed.
    ConflictingSignatures,
    /// P6: no signature is made before its record is on a write quorum's disks.
    Durability,
    /// In true time, no payment is batched before it is due or after it has expired.
    PaymentTime,
    /// Once faults end, every payment finishes, reaches its feed and settles.
    Progress,
    /// Once an overload or outage ends, the queues of the links drain and finality is normal again.
    Backlog,
    /// A node neither fails, spins, oversteps a message limit nor bans an honest member.
    NodeContract,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{check:?}: {detail}")]
pub struct Violation {
    /// The check that failed.
    pub check: Check,
    /// What it found.
    pub detail: String,
}

pub(crate) type Outcome<T = ()> = Result<T, Violation>;

/// Returns a [`Violation`] of the named [`Check`] unless the condition holds.
macro_rules! require {
    ($condition:expr, $check:ident, $($detail:tt)+) => {
        if !$condition {
            return Err($crate::report::violation!($check, $($detail)+));
        }
    };
}

/// Creates a [`Violation`] of the named [`Check`].
macro_rules! violation {
    ($check:ident, $($detail:tt)+) => {
        $crate::Violation { check: $crate::Check::$check, detail: format!($($detail)+) }
    };
}

pub(crate) use {require, violation};

/// What happened in a run without a violation.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// A hash of every message and write with its time. Equal runs have equal fingerprints.
    pub fingerprint: u64,
    /// How often each fault, attack and notable path occurred.
    pub counts: BTreeMap<&'static str, u64>,
}

impl Report {
    pub(crate) fn add_count(&mut self, name: &'static str, count: u64) {
        *self.counts.entry(name).or_default() += count;
    }

    pub(crate) fn increment(&mut self, name: &'static str) {
        self.add_count(name, 1);
    }

    /// Adds the counts of `other`.
    pub fn merge_counts(&mut self, other: &Self) {
        other.counts.iter().for_each(|(name, &count)| self.add_count(name, count));
    }
}
