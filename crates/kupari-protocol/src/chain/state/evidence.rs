//! The fraud proofs that the member keeps until the ledger acts on them.
//!
//! A further proof of one kind against one payer is kept only if it is the first to implicate the payer or
//! the first to implicate endorsers, or if it expires later, which bounds their memory.

use std::io;
use std::mem::discriminant;
use std::ops::Range;

use borsh::BorshDeserialize;
use kupari_types::ledger::FraudProof;
use kupari_types::{AccountId, Batch, Generation, Head};

use crate::state::MemberState;

/// Decodes the proofs in a snapshot, without those that [`MemberState::keep_evidence`] would drop as malformed.
pub(super) fn read_evidence(reader: &mut impl io::Read) -> io::Result<Vec<FraudProof>> {
    let proofs = (0..u32::deserialize_reader(reader)?).map(|_| FraudProof::read_stored(reader));
    let mut proofs = proofs.collect::<io::Result<Vec<_>>>()?;
    proofs.retain(FraudProof::is_well_formed);
    Ok(proofs)
}

impl MemberState {
    /// Returns whether `proof` would add to what the member holds and the ledger has done.
    pub(crate) fn is_new_evidence(&self, proof: &FraudProof) -> bool {
        let payer = get_offending_payer(proof);
        let is_equivalent = |other: &FraudProof| {
            discriminant(other) == discriminant(proof)
                && rank_proof(other) >= rank_proof(proof)
                && get_key_generation(other) >= get_key_generation(proof)
        };
        // A freeze may yet take the key of a generation that has not started.
        let is_key_known = match proof {
            FraudProof::DoubleSpend(headers) => {
                self.chain.ledger.has_started_generation(payer, headers[0].header.generation())
            }
            _ => true,
        };
        is_key_known
            && proof.is_well_formed()
            && (proof.halts_payouts() || !self.chain.ledger.get_account(payer).is_slashed)
            && !proof.is_expired(&self.chain.ledger.governance)
            && !self.chain.evidence[self.find_evidence(payer)].iter().any(is_equivalent)
    }

    /// Returns whether the member holds a proof against `payer`.
    pub(crate) fn has_evidence_against(&self, payer: AccountId) -> bool {
        !self.find_evidence(payer).is_empty()
    }

    fn find_evidence(&self, payer: AccountId) -> Range<usize> {
        let evidence = &self.chain.evidence;
        evidence.partition_point(|proof| get_offending_payer(proof) < payer)
            ..evidence.partition_point(|proof| get_offending_payer(proof) <= payer)
    }

    pub(crate) fn keep_evidence(&mut self, proof: FraudProof) {
        if self.is_new_evidence(&proof) {
            let index = self.find_evidence(get_offending_payer(&proof)).end;
            self.chain.evidence.insert(index, proof);
        }
    }

    /// Keeps the evidence if the certified `head` conflicts with the `lock` that it released.
    pub(crate) fn check_released_lock(&mut self, lock: &Batch, head: &Head) {
        if lock.header().is_double_spend_with(head.header()) {
            let headers = [lock.signed().clone(), head.to_signed()];
            self.keep_evidence(FraudProof::DoubleSpend(Box::new(headers)));
        }
    }

    /// Drops the proofs against payers that the latest ledger block shows as slashed. A proof that
    /// halts payouts stays, because slashing its payer is not its only effect.
    pub(crate) fn remove_resolved_evidence(&mut self) {
        let evidence = std::mem::take(&mut self.chain.evidence);
        evidence.into_iter().for_each(|proof| self.keep_evidence(proof));
    }
}

/// Returns whether `proof` slashes an endorser, and whether it slashes the payer.
fn rank_proof(proof: &FraudProof) -> (bool, bool) {
    let (offenders, payer) = (proof.get_offenders(), get_offending_payer(proof));
    (offenders.iter().any(|&member| member != payer), offenders.contains(&payer))
}

/// Returns the generation of a double spend. It expires with the key of that generation.
fn get_key_generation(proof: &FraudProof) -> Option<Generation> {
    match proof {
        FraudProof::DoubleSpend(headers) => Some(headers[0].header.generation()),
        _ => None,
    }
}

fn get_offending_payer(proof: &FraudProof) -> AccountId {
    match proof {
        FraudProof::DoubleSpend(headers) => headers[0].header.payer,
        FraudProof::ShrunkTotals(entries) => entries[0].payer(),
        FraudProof::ConflictingCertificates(heads) => heads[0].header().payer,
    }
}
