//! Stores the other members' logs of failed ids, and returns them.
//!
//! Since version 9, a copy under the same node key must keep every stored entry that it does not evict. A thief of that
//! key can therefore remove a cancellation only by leaving a gap, which holds the owner's payments. An honest owner
//! whose log has diverged in a rollback gets the stored copy, and appends what it lacks.

use kupari_types::AccountId;
use kupari_types::encoding::get_encoded_size;

use super::is_successor;
use crate::message::{
    FailureLog, FailurePosition, MAX_FAILURE_CAPACITY, PaymentsMessage, SignedSuffix,
};
use crate::payments::failure_backup::FailureBackup;
use crate::payments::record::PaymentsRecord;
use crate::state::MemberState;
use crate::step::Step;
use crate::step::invalid::InvalidData;

/// A byte for the log costs its sender as much as this many bytes of an answer.
const WRITE_COST_FACTOR: usize = 4;

/// Returns the number of bytes to charge to `owner`.
pub(crate) fn store_suffix(
    step: &mut Step,
    failure_backup: &mut FailureBackup,
    owner: AccountId,
    suffix: FailureLog,
    is_urgent: bool,
) -> Result<usize, InvalidData> {
    let state = step.state();
    let (stored, capacity) = (state.get_failure_log(owner), state.get_failure_capacity());
    if !suffix.is_valid() {
        return Err(InvalidData("failed ids exceed their count"));
    }
    let is_applicable = stored.can_apply_suffix(&suffix, capacity);
    // An owner that has missed the activation repeats its request. A signed copy stays signed, because it may be on offer.
    let is_refused = is_applicable
        && step.is_version_9_active()
        && (state.failure_signatures().contains_key(&owner) || {
            let mut later = stored.clone();
            later.apply_suffix(&suffix, capacity);
            !stored.list_omitted_ids(&later).is_empty()
        });
    let copy = (is_refused || is_ahead(stored, suffix.end))
        .then(|| stored.select_latest(MAX_FAILURE_CAPACITY));
    let byte_count = WRITE_COST_FACTOR * get_encoded_size(&suffix)
        + get_encoded_size(&copy)
        + size_of::<u64>() * stored.ids.len() / WRITE_COST_FACTOR;
    if is_applicable && !is_refused {
        let record = PaymentsRecord::StoreFailedIds(owner, suffix);
        if is_urgent { step.record(record) } else { step.record_lazily(record) }
    }
    failure_backup.pending_acks.insert(owner, copy);
    Ok(byte_count)
}

/// Like [`store_suffix`], for an `owner` that counts a quorum in the committees up to `committee_version`.
pub(crate) fn store_signed_suffix(
    step: &mut Step,
    failure_backup: &mut FailureBackup,
    owner: AccountId,
    signed: SignedSuffix,
    is_urgent: bool,
    committee_version: u32,
) -> Result<usize, InvalidData> {
    if !step.is_version_9_active() {
        return store_suffix(step, failure_backup, owner, signed.suffix, is_urgent);
    }
    let (stored, end) = (step.state().get_failure_log(owner), signed.suffix.end);
    let omits_ids = omits_stored_ids(step, owner, &signed, stored);
    let copy =
        (omits_ids || is_ahead(stored, end)).then(|| stored.select_latest(MAX_FAILURE_CAPACITY));
    let byte_count = WRITE_COST_FACTOR * get_encoded_size(&signed)
        + get_encoded_size(&copy)
        + size_of::<u64>() * stored.ids.len() / WRITE_COST_FACTOR;
    // The owner may have missed some admissions.
    let max_length = 2 * step.state().get_failure_capacity();
    let is_stored = !omits_ids && store_verified_copy(step, owner, signed, max_length, is_urgent);
    if committee_version >= step.membership.get_next_committee_version()
        || failure_backup.handover.admit_stale_owner(step, is_stored)
    {
        failure_backup.pending_acks.insert(owner, copy);
    } else {
        failure_backup.pending_acks.remove(&owner);
    }
    Ok(byte_count)
}

/// Returns whether `signed` is under the key of the stored copy of the log of `owner`, and drops an entry of `required`.
pub(super) fn omits_stored_ids(
    step: &Step,
    owner: AccountId,
    signed: &SignedSuffix,
    required: &FailureLog,
) -> bool {
    let key_version = step.state().failure_signatures().get(&owner).map_or(0, |it| it.key_version);
    signed.signature.key_version == key_version
        && (signed.complete_copy(step.state().get_failure_log(owner)))
            .is_some_and(|copy| !required.list_omitted_ids(&copy).is_empty())
}

/// Returns whether the copy that `signed` completes is later than the stored one, has at most `max_length`
/// entries and is signed by `owner`.
pub(super) fn is_later_copy(
    step: &Step,
    owner: AccountId,
    signed: &SignedSuffix,
    max_length: usize,
) -> bool {
    step.state().lacks_failure_copy(owner, signed.get_version())
        && signed.complete_copy(step.state().get_failure_log(owner)).is_some_and(|copy| {
            copy.ids.len() <= max_length.min(MAX_FAILURE_CAPACITY)
                && signed.signature.verify_copy(&step.membership, owner, &copy)
        })
}

/// Stores the copy that `signed` completes if [`is_later_copy`], and returns whether that is so.
pub(super) fn store_verified_copy(
    step: &mut Step,
    owner: AccountId,
    signed: SignedSuffix,
    max_length: usize,
    is_urgent: bool,
) -> bool {
    let is_valid = is_later_copy(step, owner, &signed, max_length);
    if is_valid {
        let record = PaymentsRecord::StoreSignedFailedIds(owner, signed);
        if is_urgent { step.record(record) } else { step.record_lazily(record) }
    }
    is_valid
}

/// Acknowledges the copies that are committed.
pub(super) fn send_acks(
    step: &mut Step,
    failure_backup: &mut FailureBackup,
    committed: &MemberState,
) {
    for (owner, copy) in std::mem::take(&mut failure_backup.pending_acks) {
        let end = committed.get_failure_log(owner).end;
        if end == step.state().get_failure_log(owner).end {
            step.send(owner, PaymentsMessage::FailedIdsAck { end, copy });
        } else {
            failure_backup.pending_acks.insert(owner, copy);
        }
    }
}

/// Returns the copy for a recovering `owner` whose own log ends at `end`. A shorter copy is rarely
/// more than a prefix, so only the few successors send one.
pub(crate) fn find_copy_for_recovery(
    step: &Step,
    owner: AccountId,
    end: FailurePosition,
) -> Option<FailureLog> {
    let stored = step.state().get_failure_log(owner);
    let may_diverge = stored.end != end && is_successor(&step.membership, step.member, owner);
    (may_diverge || is_ahead(stored, end)).then(|| stored.select_latest(MAX_FAILURE_CAPACITY))
}

/// Returns whether `stored` cannot be a prefix of a log that ends at `end`.
fn is_ahead(stored: &FailureLog, end: FailurePosition) -> bool {
    stored.end != end && stored.end.count >= end.count
}
