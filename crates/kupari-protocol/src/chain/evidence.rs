//! Turns conflicting signed data into a [`FraudProof`], which the watcher submits.
//!
//! Each function verifies whatever its caller has not, so the state holds only valid proofs. One
//! more source needs no leader: a certificate that replaces a lock, in `state/evidence.rs`.

use std::sync::Arc;

use kupari_types::ledger::FraudProof;
use kupari_types::{AccountId, CutEntry, Head, MAX_LOCKED_HEADERS, SignedHeader};

use crate::chain::Chain;
use crate::chain::apply::CutChange;
use crate::chain::record::ChainRecord;
use crate::step::Step;

impl Chain {
    /// Records the evidence if `unverified` and `verified` prove a double spend.
    pub fn check_double_spend(
        &mut self,
        step: &mut Step,
        verified: &SignedHeader,
        unverified: &SignedHeader,
    ) {
        self.note_conflict(step, verified, unverified);
        if verified.header.is_double_spend_with(&unverified.header) {
            let proof = FraudProof::DoubleSpend(Box::new([verified.clone(), unverified.clone()]));
            // In this order, so that repeating a known conflict costs no signature check.
            if step.state().is_new_evidence(&proof) && unverified.verify(&step.membership) {
                step.record(ChainRecord::KeepEvidence(proof));
            }
        }
    }

    /// Returns whether the member has proof that `payer` may have split the locks on its next batches.
    pub fn has_conflicting_headers(&self, step: &Step, payer: AccountId) -> bool {
        // Until the ledger slashes a proven double spender, any of its batches may have a conflicting header.
        step.state().has_evidence_against(payer)
            || self.conflicts.is_suspect(payer, step.state().cut().get_index(payer), step.now_ms())
    }

    /// Remembers two headers at one index, if it is that of the payer's head or within a window above it. Anybody
    /// can replay old ones, and a pair far ahead would hide every conflicting header below its index.
    fn note_conflict(&mut self, step: &Step, verified: &SignedHeader, unverified: &SignedHeader) {
        let header = &verified.header;
        let head_index = step.state().cut().get_index(header.payer);
        if header.conflicts_with(&unverified.header)
            && header.index == unverified.header.index
            && (head_index..=head_index + MAX_LOCKED_HEADERS as u64).contains(&header.index)
            && self.conflicts.is_new(header)
            && unverified.verify(&step.membership)
        {
            self.conflicts.insert(header, step.now.monotonic_ms);
        }
    }

    /// Returns whether the verified `head` conflicts with the member's own, and records the evidence.
    pub fn check_conflicting_head(
        &mut self,
        step: &mut Step,
        change: &mut CutChange,
        head: &Arc<Head>,
    ) -> bool {
        let (cut, header) = (step.state().cut(), head.header());
        if header.index.checked_sub(1) == Some(cut.get_index(header.payer))
            && header.previous != *cut.get_head_digest(header.payer)
        {
            change.diverged_payer = Some(header.payer);
        }
        let own_head = step.state().cut().get_head(head.header().payer);
        let Some(own_head) = own_head.filter(|own| own.header().conflicts_with(head.header()))
        else {
            return false;
        };
        record_evidence(
            step,
            FraudProof::ConflictingCertificates([own_head.clone(), head.clone()]),
        );
        change.diverged_payer = Some(header.payer);
        true
    }

    /// Returns whether the verified, later `entry` has a smaller total than the member's own, and
    /// records the evidence.
    pub fn check_shrunk_totals(
        &mut self,
        step: &mut Step,
        change: &mut CutChange,
        entry: &CutEntry,
    ) -> bool {
        let cut = step.state().cut();
        let Some(own_entry) = cut.get_entry(entry.payer()).filter(|_| !cut.is_monotonic(entry))
        else {
            return false;
        };
        record_evidence(step, FraudProof::ShrunkTotals(Box::new([own_entry, entry.clone()])));
        change.diverged_payer = Some(entry.payer());
        let refused_index = self.refused_indexes.entry(entry.payer()).or_default();
        *refused_index = entry.head.header().index.max(*refused_index);
        true
    }

    /// Returns whether the verified `entry` contradicts the member's cut, and records the evidence.
    pub fn check_entry(
        &mut self,
        step: &mut Step,
        change: &mut CutChange,
        entry: &CutEntry,
    ) -> bool {
        self.check_conflicting_head(step, change, &entry.head)
            || self.check_shrunk_totals(step, change, entry)
    }
}

/// Records `proof`, whose halves are verified, if it has a conflict and is new.
pub(crate) fn record_evidence(step: &mut Step, proof: FraudProof) {
    if proof.has_conflict() && step.state().is_new_evidence(&proof) {
        step.record(ChainRecord::KeepEvidence(proof));
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;
    use kupari_types::{Batch, Header, PaymentList};

    use super::*;
    use crate::aggregation::aggregator::Aggregator;
    use crate::aggregation::ranking::Ranking;
    use crate::chain::pacemaker::Pacemaker;

    #[test]
    fn conflicts_far_ahead_of_the_cut_do_not_hide_later_ones() {
        let (network, payer) = (TestNetwork::new(4, 0), AccountId(1));
        let mut step = Step::from_test_network(&network);
        let pacemaker = &mut Pacemaker::new(&step.tuning, step.membership.registry.account_count());
        let chain = &mut Chain::from_test_step(&step);
        let (mut aggregator, ranking) = (Aggregator::new(&step), Ranking::new(&network.membership));
        let cut = step.state().cut().clone();
        let sign_skip = |index, nonce| {
            let header = Header { index, ..cut.create_skip_header(payer, 0, [nonce; 16]) };
            header.sign(&network.membership, network.keys[1].as_ref())
        };
        for nonce in [1, 2] {
            let batch = Arc::new(Batch::new(sign_skip(u64::MAX, nonce), PaymentList::default()));
            assert!(aggregator.handle_submit(&mut step, chain, payer, batch, true).is_ok());
        }
        aggregator.advance(&mut step, chain, pacemaker, &ranking);
        assert!(!step.peers.is_banned(payer, 0));
        chain.check_double_spend(&mut step, &sign_skip(1, 1), &sign_skip(1, 2));
        assert!(chain.has_conflicting_headers(&step, payer));
    }
}
