//! Handles the failed ids that a member cannot read or verify, because an earlier key was lost or stolen.
//!
//! No entry of an unverified copy enters the member's state. Instead, the member overwrites its log with
//! *padding*: a full log of one entry that only its present [`FailureKey`](super::FailureKey) produces. The
//! padded log replaces the unreadable copies, and has dropped their entries. So a later recovery that lacks
//! those entries finds a gap, and holds the payments.

use std::collections::BTreeMap;

use kupari_types::AccountId;

use super::replaced_key::lacks_key_marker;
use super::{FailureBackup, merge_copy};
use crate::api::Failure;
use crate::message::{FailedId, FailureLog, FailurePosition};
use crate::state::Recovery;
use crate::step::Step;

/// No payment's id has U+0000.
const PADDING_ID: &str = "\0padding";
/// The log does not skip past a longer copy. From format version 9, its signature replaces that copy.
const MAX_SKIPPED_COUNT: u64 = 1 << 48;

/// What this leader has learned from the returned copies.
#[derive(Default)]
pub(super) struct UnreadableCopies {
    /// The ends of the unverified copies, by backup replica.
    ends: BTreeMap<AccountId, FailurePosition>,
    pub has_verified_copy: bool,
    has_recorded_gap: bool,
}

fn compute_padding_id(step: &Step) -> FailedId {
    step.working.failure_key.compute_failed_id(PADDING_ID, Failure::Cancelled)
}

/// Merges padding that follows `start`. That records a gap if `start` is beyond the log's end.
fn merge_padding(step: &mut Step, failure_backup: &mut FailureBackup, start: FailurePosition) {
    let (id, capacity) = (compute_padding_id(step), step.state().get_failure_capacity());
    let mut copy = FailureLog { end: start, ..FailureLog::default() };
    // An empty log has no entry to evict.
    (0..if start.count == 0 { 1 } else { capacity }).for_each(|_| copy.push(id, capacity));
    merge_copy(step, failure_backup, copy);
}

/// Holds the payments, and makes the log longer than `count`.
fn record_gap(step: &mut Step, failure_backup: &mut FailureBackup, count: u64) {
    let count = count.max(step.state().get_failure_count()) + 1;
    merge_padding(step, failure_backup, FailurePosition { count, checksum: 0 });
}

/// Pads the log once per key that lacks the earlier secrets. The history still has the evicted failures, but
/// not the recovered ones, which therefore are a gap. This must precede the merge of any copy.
pub(crate) fn evict_unreadable_ids(step: &mut Step, failure_backup: &mut FailureBackup) {
    if step.gate.key_version() == 0 || !step.has_lost_secrets() {
        return;
    }
    let recovered_ids = step.state().recovered_failed_ids();
    if recovered_ids.is_empty() {
        let end = step.state().get_failure_log(step.member).end;
        merge_padding(step, failure_backup, end);
    } else if !recovered_ids.contains(&compute_padding_id(step)) {
        record_gap(step, failure_backup, 0);
    }
}

/// Returns whether the member has lost a key, and knows of no quorum that has stored its log since.
fn may_lack_lost_key_ids(step: &Step) -> bool {
    let state = step.state();
    step.has_lost_secrets()
        && state.backed_up_failure_count() <= state.get_failure_log(step.member).get_start_count()
}

/// Returns the position after which a recovery asks for copies. New padding must not hide a longer copy, and
/// an answer without a copy can deny an entry only if it hides no shorter one.
pub(crate) fn get_query_position(step: &Step) -> FailurePosition {
    let log = step.state().get_failure_log(step.member);
    if may_lack_lost_key_ids(step) || lacks_key_marker(step) { log.get_start() } else { log.end }
}

/// Notes that `backup_replica` has returned an unverified copy with this `end`.
pub(super) fn handle_copy(
    step: &mut Step,
    failure_backup: &mut FailureBackup,
    backup_replica: AccountId,
    end: FailurePosition,
) {
    failure_backup.unreadable_copies.ends.insert(backup_replica, end);
    if step.state().recovery() != Some(Recovery::Locks) {
        check_copies(step, failure_backup, step.membership.committee.fault_tolerance());
    }
}

/// Evaluates the unverified copies of a recovery, after all verified ones.
///
/// One honest member may have the only copy under a lost key. A verified copy shows that an earlier recovery
/// with the present key has handled that. From then on, f dishonest members cannot hold the payments.
pub(super) fn finish_recovery(step: &mut Step, failure_backup: &mut FailureBackup) {
    let has_verified_copy = failure_backup.unreadable_copies.has_verified_copy;
    let tolerated_count = match may_lack_lost_key_ids(step) && !has_verified_copy {
        true => 0,
        false => step.membership.committee.fault_tolerance(),
    };
    check_copies(step, failure_backup, tolerated_count);
}

/// Records a gap if more than `tolerated_count` unverified copies may have entries that the log lacks.
fn check_copies(step: &mut Step, failure_backup: &mut FailureBackup, tolerated_count: usize) {
    // Intact disks lack nothing, and since version 9 the present key's copy replaces a longer one.
    if step.is_version_9_active() && !step.state().is_rollback_reported() {
        return;
    }
    let log = step.state().get_failure_log(step.member);
    let UnreadableCopies { ends, has_recorded_gap, .. } = &mut failure_backup.unreadable_copies;
    ends.retain(|_, end| {
        end.count >= log.get_start_count()
            && !log.contains(*end)
            && (end.count <= MAX_SKIPPED_COUNT || !*has_recorded_gap)
    });
    if ends.len() > tolerated_count {
        let counts = std::mem::take(ends).into_values().map(|end| end.count);
        let count = counts.filter(|&count| count <= MAX_SKIPPED_COUNT).max().unwrap_or(0);
        *has_recorded_gap = true;
        record_gap(step, failure_backup, count);
    }
}
