//! Limits what a copy proves whose tag is under a replaced node key, which may be stolen.
//!
//! Since version 9 the tag is under the present key, and each new key adds a *marker* to the log, so that every backup
//! replica gets such a copy. A member needs an earlier key's copies only if no log shows that it has finished a recovery
//! with its present key. That recovery has taken their entries. Without a reported rollback, such a copy never holds the payments.

use std::collections::BTreeMap;

use kupari_types::AccountId;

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
    /// Whether a backup replica has returned a copy under the present key.
    pub has_current_copy: bool,
    has_checked_marker: bool,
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

fn has_marker(step: &Step) -> bool {
    step.state().get_failure_log(step.member).ids.contains(&compute_marker(step))
}

pub(super) fn log_key_marker(step: &mut Step, failure_backup: &mut FailureBackup) {
    if step.gate.key_version() > 0
        && step.is_version_9_active()
        && step.state().recovery() != Some(Recovery::Locks)
        && !std::mem::replace(&mut failure_backup.earlier_copies.has_checked_marker, true)
        && !has_marker(step)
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
    let copies = std::mem::take(&mut failure_backup.earlier_copies.copies);
    let is_first_recovery = !failure_backup.earlier_copies.has_current_copy && !has_marker(step);
    for copy in copies.into_values() {
        // A revocation signs no header, so only a copy shows that a reverted volume lacks it.
        let state = step.state();
        let is_plausible = state.is_rollback_reported()
            || !state.get_failure_log(step.member).has_gap_before(&copy);
        if is_first_recovery && is_plausible || !step.is_version_9_active() {
            merge_verified_copy(step, failure_backup, copy, true);
        }
    }
}
