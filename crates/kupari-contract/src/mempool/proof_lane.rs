//! The queue of fraud proofs.
//!
//! A proof is verified before it is queued, and only if it slashes someone new or is the first to
//! halt payouts. So the lane cannot be spammed: it receives at most one proof per account, and one more.
//!
//! A queued proof stands for all later ones with the same effects, so it must not fail. Proofs are the first
//! transactions of a block, and each queued one is valid in the state after the previous block.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use kupari_types::ledger::{FraudProof, LedgerView, Transaction};
use kupari_types::{AccountId, CertificateVerifier, Digest, Membership};

use crate::limits::PROOF_LANE_BYTES;
use crate::{AdmissionError, AuthenticatedTransaction};

/// The number of invalid proofs with certificates that are checked per block. Each may cost two
/// pairing checks. Outsiders and light accounts share one quota, and cannot use up a member's.
const FAILURES_PER_MEMBER: usize = 1;
const FAILURES_OF_OUTSIDERS: usize = 32;
const VERIFIED_CERTIFICATE_CAPACITY: usize = 64;

pub(super) struct ProofLane {
    membership: Arc<Membership>,
    verifier: CertificateVerifier,
    queue: VecDeque<AuthenticatedTransaction>,
    /// The first queued or executing proof against each member.
    slashing_ids: HashMap<AccountId, Digest>,
    /// The first queued or executing proof that halts payouts.
    halting_id: Option<Digest>,
    failure_counts: HashMap<Option<AccountId>, usize>,
}

impl ProofLane {
    pub(super) fn new(membership: Arc<Membership>) -> Self {
        Self {
            verifier: CertificateVerifier::new(membership.clone(), VERIFIED_CERTIFICATE_CAPACITY),
            membership,
            queue: VecDeque::new(),
            slashing_ids: HashMap::new(),
            halting_id: None,
            failure_counts: HashMap::new(),
        }
    }

    /// Returns the id of a queued proof, if queued proofs have every effect of `proof` that `view`
    /// does not show yet.
    pub(super) fn find_equivalent(&self, proof: &FraudProof, view: &LedgerView) -> Option<Digest> {
        let mut id = None;
        if proof.halts_payouts() && !view.is_halted {
            id = Some(self.halting_id?);
        }
        for offender in proof.get_offenders() {
            if !view.find_account(offender)?.is_slashed {
                id = Some(*self.slashing_ids.get(&offender)?);
            }
        }
        id
    }

    /// Verifies `proof`, and records that the transaction `id` will have its effects.
    pub(super) fn register_proof(
        &mut self,
        id: Digest,
        proof: &FraudProof,
        sender: Option<AccountId>,
    ) -> Result<(), AdmissionError> {
        let sender = sender.filter(|sender| !sender.is_light());
        let needs_pairing = !matches!(proof, FraudProof::DoubleSpend(_));
        let failure_count = self.failure_counts.entry(sender).or_default();
        let quota = sender.map_or(FAILURES_OF_OUTSIDERS, |_| FAILURES_PER_MEMBER);
        if needs_pairing && *failure_count >= quota {
            return Err(AdmissionError::QuotaExceeded);
        }
        let result = proof.verify(&self.membership, &mut self.verifier);
        result.inspect_err(|_| *failure_count += usize::from(needs_pairing))?;
        self.record_effects(id, proof);
        Ok(())
    }

    fn record_effects(&mut self, id: Digest, proof: &FraudProof) {
        for offender in proof.get_offenders() {
            self.slashing_ids.entry(offender).or_insert(id);
        }
        self.halting_id = self.halting_id.or(proof.halts_payouts().then_some(id));
    }

    pub(super) fn push(&mut self, transaction: AuthenticatedTransaction) {
        self.queue.push_back(transaction);
    }

    pub(super) fn select_transactions(&mut self) -> Vec<AuthenticatedTransaction> {
        let mut byte_count = 0;
        let fitting = self.queue.iter().take_while(|transaction| {
            byte_count += transaction.byte_count;
            byte_count <= PROOF_LANE_BYTES
        });
        let fitting_count = fitting.count();
        self.queue.drain(..fitting_count).collect()
    }

    /// Drops the queued proofs that are not valid after the block of `view`, and returns their ids.
    pub(super) fn finish_block(
        &mut self,
        membership: &Arc<Membership>,
        view: &LedgerView,
    ) -> Vec<Digest> {
        let has_new_roster = self.membership.roster() != membership.roster();
        self.membership = membership.clone();
        self.verifier.update_membership(membership);
        self.failure_counts.clear();
        (self.slashing_ids, self.halting_id) = Default::default();
        let mut dropped_ids = Vec::new();
        for transaction in std::mem::take(&mut self.queue) {
            if let Transaction::SubmitFraudProof(proof) = &transaction.signed.transaction
                && !proof.is_expired(&view.governance)
                && (!has_new_roster || proof.verify(membership, &mut self.verifier).is_ok())
            {
                self.record_effects(transaction.id, proof);
                self.queue.push_back(transaction);
            } else {
                dropped_ids.push(transaction.id);
            }
        }
        dropped_ids
    }
}
