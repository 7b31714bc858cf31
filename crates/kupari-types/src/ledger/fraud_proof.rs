//! Evidence that costs a member its bond.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::LedgerView;
use crate::{CertificateVerifier, Committee, CutEntry, CutError, Head, MemberSet, SignedHeader};

/// Evidence that costs a member its bond.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FraudProof {
    /// A payer signed two conflicting payment headers.
    DoubleSpend(Box<[SignedHeader; 2]>),
    /// Two certified heads of one payer, of which the later has a smaller total.
    ShrunkTotals(Box<[CutEntry; 2]>),
    /// Two conflicting certified headers, so more than f members cheated.
    ConflictingCertificates([Arc<Head>; 2]),
}

/// Why a [`FraudProof`] proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum FraudProofError {
    #[error("the two headers do not conflict")]
    NoConflict,
    #[error("payer's signature of a header is invalid")]
    InvalidSignature,
    #[error(transparent)]
    InvalidHead(#[from] CutError),
}

impl FraudProof {
    /// Checks the proof. The order of its two halves is irrelevant.
    pub fn verify(
        &self,
        committee: &Committee,
        verifier: &mut CertificateVerifier,
    ) -> Result<(), FraudProofError> {
        if !self.has_conflict() {
            return Err(FraudProofError::NoConflict);
        }
        match self {
            Self::DoubleSpend(headers) => {
                let is_signed = headers.iter().all(|header| header.verify(committee));
                is_signed.then_some(()).ok_or(FraudProofError::InvalidSignature)
            }
            Self::ShrunkTotals(entries) => {
                entries.iter().try_for_each(|entry| Ok(entry.verify(committee, verifier)?))
            }
            Self::ConflictingCertificates(heads) => heads.iter().try_for_each(|head| {
                let result = verifier.verify_head(head);
                result.map_err(|error| CutError::InvalidHead(head.header().payer, error).into())
            }),
        }
    }

    fn has_conflict(&self) -> bool {
        let has_shrunk = |earlier: &CutEntry, later: &CutEntry| {
            earlier.payer() == later.payer()
                && earlier.head.header().index < later.head.header().index
                && !later.totals.is_at_least(&earlier.totals)
        };
        match self {
            Self::DoubleSpend(pair) => pair[0].header.is_double_spend_with(&pair[1].header),
            Self::ShrunkTotals(pair) => {
                has_shrunk(&pair[0], &pair[1]) || has_shrunk(&pair[1], &pair[0])
            }
            Self::ConflictingCertificates(pair) => {
                pair[0].header().conflicts_with(pair[1].header())
            }
        }
    }

    /// Returns the members that the proof slashes if it is valid. Otherwise they may be out of
    /// range.
    pub fn get_offenders(&self) -> MemberSet {
        match self {
            Self::DoubleSpend(headers) => MemberSet::from_iter([headers[0].header.payer]),
            Self::ShrunkTotals(entries) => MemberSet::from_iter([entries[0].payer()]),
            Self::ConflictingCertificates([left, right]) => {
                // At different indexes the endorsers are not provably at fault: an honest one may
                // lock a header, then apply a conflicting header's certificate and endorse the conflicting header's successor.
                let is_same_index = left.header().index == right.header().index;
                let endorsers = left.certified.certificate.signers.iter().filter(|&member| {
                    is_same_index && right.certified.certificate.signers.contains(member)
                });
                let is_payer_at_fault = left.header().is_double_spend_with(right.header());
                endorsers.chain(is_payer_at_fault.then_some(left.header().payer)).collect()
            }
        }
    }

    /// Returns whether the proof stops maturing and payouts.
    pub fn halts_payouts(&self) -> bool {
        matches!(self, Self::ConflictingCertificates(_))
    }

    /// Returns whether `view` already shows every effect of this proof.
    pub fn is_resolved(&self, view: &LedgerView) -> bool {
        let is_slashed = |index: usize| view.accounts.get(index).is_some_and(|it| it.is_slashed);
        (view.is_halted || !self.halts_payouts())
            && self.get_offenders().iter().all(|member| is_slashed(member.index()))
    }
}
