//! Limits what a copy proves whose tag is under a replaced node key, which may be stolen.
//!
//! Since version 9 the tag is under the present key, and each new key adds a *marker* to the log, so that every backup
//! replica gets such a copy. A member needs an earlier key's copies only if no log shows that it has finished a recovery
//! with its present key. That recovery has taken their entries. Without a reported rollback, such a copy never holds the payments.
//!
//! A failure that a client has seen is at q - 1 backup replicas. If the member has lost it, the member counts toward f, so
//! any q - 1 answers include an honest one with that entry or with a gap. The recovery therefore ignores an entry
//! that q - 1 answers *deny*, because they have neither. It ignores a gap that q - 1 answers lack in the same way.

use std::collections::{BTreeMap, HashMap, HashSet};

use kupari_types::{AccountId, MemberSet};

use super::{FailureBackup, FailureKey, merge_verified_copy};
use crate::api::Failure;
use crate::message::{FailedId, FailureLog};
use crate::payments::record::PaymentsRecord;
use crate::state::Recovery;
use crate::step::Step;

/// No payment's id has U+0000.
const MARKER_ID: &str = "\0key";

#[derive(Default)]
pub(super) struct EarlierCopies {
    /// By backup replica, those that it has returned during the recovery.
    copies: BTreeMap<AccountId, FailureLog>,
    /// The backup replicas that have answered the recovery without a copy.
    pub empty_replicas: MemberSet,
    /// Whether a backup replica has returned a copy under the present key.
    pub has_current_copy: bool,
    has_checked_marker: bool,
}

/// How many members have returned what the member's log lacks.
struct HolderCounts {
    /// The copies with a gap, which may have evicted any entry.
    gap_count: usize,
    /// By entry, the other copies that have it.
    entry_counts: HashMap<FailedId, usize>,
    /// The most holders that leave a quorum of denials. It is `None` if nothing is denied.
    max_denied_count: Option<usize>,
}

impl HolderCounts {
    fn is_denied(&self, entry_count: usize) -> bool {
        Some(self.gap_count + entry_count) <= self.max_denied_count
    }

    fn is_denied_id(&self, id: &FailedId) -> bool {
        self.entry_counts.get(id).is_some_and(|&count| self.is_denied(count))
    }
}

impl EarlierCopies {
    fn is_first_recovery(&self, step: &Step) -> bool {
        !self.has_current_copy && lacks_key_marker(step)
    }

    fn count_holders(&self, step: &Step) -> HolderCounts {
        let (log, committees) =
            (step.state().get_failure_log(step.member), step.membership.get_latest_committees());
        let logged_ids = HashSet::<_>::from_iter(&log.ids);
        let (mut gap_count, mut entry_counts) = (0, HashMap::new());
        for (&peer, copy) in &self.copies {
            let weight = usize::from(committees.iter().any(|it| it.contains(peer)));
            if log.has_gap_before(copy) {
                gap_count += weight;
                continue;
            }
            for id in HashSet::<_>::from_iter(copy.ids.iter().filter(|it| !logged_ids.contains(it)))
            {
                *entry_counts.entry(*id).or_default() += weight;
            }
        }
        let replicas = self.empty_replicas.iter().chain(self.copies.keys().copied());
        let answered = MemberSet::from_iter(replicas.chain([step.member]));
        let [old, new] =
            committees.map(|it| it.count_members(&answered).checked_sub(it.quorum_size()));
        let max_denied_count = old.min(new).filter(|_| !is_only_tolerated_fault(step));
        HolderCounts { gap_count, entry_counts, max_denied_count }
    }

    /// Returns whether an entry or a gap is not denied, although all of its holders may be dishonest.
    pub fn has_disputed_ids(&self, step: &Step) -> bool {
        if self.copies.is_empty() || !self.is_first_recovery(step) || is_only_tolerated_fault(step)
        {
            return false;
        }
        let counts = self.count_holders(step);
        let gap = (counts.gap_count > 0).then_some(0);
        counts.entry_counts.values().copied().chain(gap).any(|count| {
            !counts.is_denied(count)
                && counts.gap_count + count <= step.membership.committee.fault_tolerance()
        })
    }
}

/// Returns whether the member has lost disks, and f is at most 1. Any other fault is then one too many, so denials
/// would only choose between two failures, and a forgotten revocation is worse than a forged cancellation.
fn is_only_tolerated_fault(step: &Step) -> bool {
    step.membership.committee.fault_tolerance() <= 1
        && (step.state().is_rollback_reported() || step.state().abstention().is_some())
}

fn create_current_key(step: &Step) -> FailureKey {
    FailureKey(*step.secrets.last().expect("a key has a secret"))
}

/// The release of version 8 verifies a tag only under the first secret.
pub(super) fn create_tag_key(step: &Step) -> FailureKey {
    match step.is_version_9_active() {
        true => create_current_key(step),
        false => FailureKey(step.working.failure_key.0),
    }
}

fn compute_marker(step: &Step) -> FailedId {
    create_current_key(step).compute_failed_id(MARKER_ID, Failure::Cancelled)
}

/// Returns whether the member has replaced its key, and its log shows no recovery with the present one.
pub(super) fn lacks_key_marker(step: &Step) -> bool {
    step.gate.key_version() > 0
        && step.is_version_9_active()
        && !step.state().get_failure_log(step.member).ids.contains(&compute_marker(step))
}

pub(super) fn log_key_marker(step: &mut Step, failure_backup: &mut FailureBackup) {
    if step.gate.key_version() > 0
        && step.is_version_9_active()
        && step.state().recovery() != Some(Recovery::Locks)
        && !std::mem::replace(&mut failure_backup.earlier_copies.has_checked_marker, true)
        && lacks_key_marker(step)
    {
        step.record(PaymentsRecord::LogFailedId(compute_marker(step)));
        failure_backup.request_replication(step.state().get_failure_count());
    }
}

/// Takes a `copy` whose tag is under an earlier key. In version 8, only a longer log replaces it.
pub(super) fn handle_copy(
    step: &mut Step,
    failure_backup: &mut FailureBackup,
    backup_replica: AccountId,
    copy: FailureLog,
) {
    if step.state().recovery() == Some(Recovery::Locks) {
        failure_backup.earlier_copies.copies.insert(backup_replica, copy);
    } else if !step.is_version_9_active() {
        merge_verified_copy(step, failure_backup, copy, false);
    }
}

pub(super) fn finish_recovery(step: &mut Step, failure_backup: &mut FailureBackup) {
    let earlier = &mut failure_backup.earlier_copies;
    let counts = earlier.is_first_recovery(step).then(|| earlier.count_holders(step));
    for copy in std::mem::take(&mut earlier.copies).into_values() {
        let copy = match &counts {
            Some(counts) => remove_denied_ids(step, counts, copy),
            None => (!step.is_version_9_active()).then_some(copy),
        };
        copy.into_iter().for_each(|copy| merge_verified_copy(step, failure_backup, copy, true));
    }
}

/// Returns a log with what the first recovery with a new key takes of `copy`.
fn remove_denied_ids(step: &Step, counts: &HolderCounts, copy: FailureLog) -> Option<FailureLog> {
    let (state, log) = (step.state(), step.state().get_failure_log(step.member));
    // A revocation signs no header, so only a copy shows that a reverted volume lacks it.
    if log.has_gap_before(&copy) {
        return (state.is_rollback_reported() && !counts.is_denied(0)).then_some(copy);
    } else if !copy.ids.iter().any(|id| counts.is_denied_id(id)) {
        return Some(copy);
    }
    let (mut extended, mut known_ids) = (log.clone(), HashSet::<_>::from_iter(&log.ids));
    for id in &copy.ids {
        if !counts.is_denied_id(id) && known_ids.insert(id) {
            extended.push(*id, state.get_failure_capacity());
        }
    }
    (extended.end != log.end).then_some(extended)
}
