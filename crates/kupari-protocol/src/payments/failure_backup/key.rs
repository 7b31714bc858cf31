//! The keyed hashes by which only a member itself can read or create its log of failed ids.

use std::sync::LazyLock;

use kupari_types::encoding::{decode, encode};
use kupari_types::text::normalize_text;
use kupari_types::{Digest, Domain};

use crate::api::Failure;
use crate::history::{HistoryBody, HistoryEntry};
use crate::message::{FailedId, FailureLog, iter_failure_capacities};
use crate::state::MemberState;

/// Every failure, in the order of their encodings.
static FAILURES: LazyLock<Vec<Failure>> =
    LazyLock::new(|| (0..).map_while(|code| decode(&[code]).ok()).collect());

/// The code of an unused id's cancellation while ids are forgotten, so that it may have been paid.
const UNCERTAIN_CANCELLATION_CODE: u8 = u8::MAX;
/// The code of a cancellation since version 8. It differs from the encoding of [`Failure::Cancelled`],
/// which versions 4 to 7 logged without an uncertainty marker even if the id may have been paid.
const CANCELLATION_CODE: u8 = u8::MAX - 1;

/// Returns the id under which the log has a limited token's cancellation of the unused `id`.
pub(crate) fn create_marker_id(id: &str) -> String {
    let Digest(bytes) = Digest::compute(Domain::MemberSecret, &&*normalize_text(id));
    format!("\0cancel {:032x}", u128::from_le_bytes(bytes.as_chunks().0[0]))
}

pub(crate) struct FailureKey(pub Digest);

impl FailureKey {
    /// Returns the function from an encoded failure to the entry for `id`. It is linear with secret
    /// coefficients, so it takes one hash, and one of its values reveals no other.
    fn hash_id(&self, id: &str) -> impl Fn(u8) -> FailedId + use<> {
        let Digest(bytes) = Digest::compute(Domain::MemberSecret, &(self.0, &*normalize_text(id)));
        let [offset, factor] = [0, 1].map(|index| u64::from_le_bytes(bytes.as_chunks().0[index]));
        move |code| FailedId { fingerprint: factor.wrapping_mul(code.into()).wrapping_add(offset) }
    }

    /// Returns how `id` failed before a rollback, if `state` has recovered that. The scope of a
    /// limited token's cancellation is not in the log, so that one covers every payment.
    pub fn find_failure(&self, state: &MemberState, id: &str) -> Option<Failure> {
        let recovered_ids = state.recovered_failed_ids();
        let create_entry = (!recovered_ids.is_empty()).then(|| self.hash_id(id))?;
        let mut failures =
            [(CANCELLATION_CODE, &Failure::Cancelled)].into_iter().chain((0..).zip(&*FAILURES));
        let own_failure = failures.find(|&(code, _)| recovered_ids.contains(&create_entry(code)));
        own_failure.map(|(_, &failure)| failure).or_else(|| {
            let marker = self.compute_failed_id(&create_marker_id(id), Failure::Cancelled);
            recovered_ids.contains(&marker).then_some(Failure::Cancelled)
        })
    }

    /// Returns whether `id` ended with `failure` before a rollback, and was certainly unpaid then.
    pub fn is_certain_failure(&self, state: &MemberState, id: &str, failure: Failure) -> bool {
        self.find_failure(state, id) == Some(failure)
            && state.recovered_failed_ids().contains(&self.compute_failed_id(id, failure))
            && !state.recovered_failed_ids().contains(&self.compute_uncertainty_marker(id))
    }

    /// Returns the entry that must follow a cancellation of `id` if `state` may have forgotten its payment.
    /// The log evicts its oldest entry, so it never retains the cancellation without the marker.
    pub fn find_uncertainty_marker(&self, state: &MemberState, id: &str) -> Option<FailedId> {
        state.has_forgotten_ids().then(|| self.compute_uncertainty_marker(id))
    }

    fn compute_uncertainty_marker(&self, id: &str) -> FailedId {
        self.hash_id(id)(UNCERTAIN_CANCELLATION_CODE)
    }

    pub fn find_failed_id(&self, entry: &HistoryEntry) -> Option<FailedId> {
        find_entry_failure(entry).map(|(id, failure)| self.compute_failed_id(id, failure))
    }

    /// Like [`Self::find_failed_id`], with the marker of a failure whose id may have been paid.
    pub fn find_uncertain_failed_ids(&self, entry: &HistoryEntry) -> Option<[FailedId; 2]> {
        let (id, failure) = find_entry_failure(entry)?;
        Some([self.compute_failed_id(id, failure), self.compute_uncertainty_marker(id)])
    }

    pub fn compute_failed_id(&self, id: &str, failure: Failure) -> FailedId {
        self.hash_id(id)(match failure {
            Failure::Cancelled => CANCELLATION_CODE,
            _ => encode(&failure)[0],
        })
    }

    /// Returns the entry that versions 4 to 7 logged for a cancellation of `id`.
    pub fn compute_legacy_cancellation(&self, id: &str) -> FailedId {
        self.hash_id(id)(encode(&Failure::Cancelled)[0])
    }

    /// `u32::MAX` is the length of no id, so no tag is the hash of one.
    pub(super) fn compute_tag(&self, log: &FailureLog) -> Digest {
        Digest::compute(Domain::MemberSecret, &(self.0, u32::MAX, log.end, &log.ids))
    }

    /// Returns the latest entries of `copy` that its tag covers, unless the tag is invalid. A backup replica
    /// may retain earlier ones, from before the capacity fell to `capacity` or to any other value.
    pub(super) fn verify_copy(&self, copy: &FailureLog, capacity: usize) -> Option<FailureLog> {
        let capacities = [capacity].into_iter().chain(iter_failure_capacities());
        let lengths =
            [copy.ids.len()].into_iter().chain(capacities.filter(|&it| it < copy.ids.len()));
        lengths
            .map(|length| copy.select_latest(length))
            .find(|log| self.compute_tag(log) == copy.tag)
    }
}

fn find_entry_failure(entry: &HistoryEntry) -> Option<(&str, Failure)> {
    match &entry.body {
        HistoryBody::Failed(payment, failure) => Some((payment.id(), *failure)),
        HistoryBody::CancelledId(id) => Some((id, Failure::Cancelled)),
        _ => None,
    }
}
