//! The fraud proofs that the member keeps until the ledger acts on them.
//!
//! There is at most one of each kind per payer, which bounds their memory.

use std::mem::discriminant;

use kupari_types::ledger::FraudProof;
use kupari_types::{Batch, Head, MemberId};

use super::MemberState;

impl MemberState {
    /// Returns whether `proof` would add to what the member holds and the ledger has done.
    pub(crate) fn is_new_evidence(&self, proof: &FraudProof) -> bool {
        let payer = get_offending_payer(proof);
        let is_equivalent = |other: &FraudProof| {
            get_offending_payer(other) == payer && discriminant(other) == discriminant(proof)
        };
        let implicates_endorsers = matches!(proof, FraudProof::ConflictingCertificates(_));
        (implicates_endorsers || !self.ledger.get_account(payer).is_slashed)
            && !self.evidence.iter().any(is_equivalent)
    }

    /// Returns whether the member holds a proof against `payer`.
    pub(crate) fn has_evidence_against(&self, payer: MemberId) -> bool {
        self.evidence.iter().any(|proof| get_offending_payer(proof) == payer)
    }

    pub(super) fn keep_evidence(&mut self, proof: FraudProof) {
        if self.is_new_evidence(&proof) {
            self.evidence.push(proof);
        }
    }

    /// Keeps the evidence if the certified `head` conflicts with the `lock` that it released.
    pub(super) fn check_released_lock(&mut self, lock: &Batch, head: &Head) {
        if lock.header().is_double_spend_with(head.header()) {
            let headers = [lock.signed().clone(), head.to_signed()];
            self.keep_evidence(FraudProof::DoubleSpend(Box::new(headers)));
        }
    }

    /// Drops the proofs against payers that the latest ledger block shows as slashed. A proof of
    /// conflicting certificates stays, because it also implicates endorsers.
    pub(super) fn remove_resolved_evidence(&mut self) {
        let evidence = std::mem::take(&mut self.evidence);
        evidence.into_iter().for_each(|proof| self.keep_evidence(proof));
    }
}

fn get_offending_payer(proof: &FraudProof) -> MemberId {
    match proof {
        FraudProof::DoubleSpend(headers) => headers[0].header.payer,
        FraudProof::ShrunkTotals(entries) => entries[0].payer(),
        FraudProof::ConflictingCertificates(heads) => heads[0].header().payer,
    }
}
