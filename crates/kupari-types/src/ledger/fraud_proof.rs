//! Evidence that costs a member its bond.

use std::collections::BTreeSet;
use std::io::{self, Read};
use std::sync::Arc;

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};

use super::{Governance, LedgerView};
use crate::{
    AccountId, CertificateVerifier, CutEntry, CutError, Head, Header, Membership, SignedHeader,
};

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
    #[error("the epoch of a certificate, or the key of a header, has expired")]
    Expired,
    #[error(transparent)]
    InvalidHead(#[from] CutError),
}

fn are_comparable(left: &Head, right: &Head) -> bool {
    let get_chain = |head: &Head| (head.header().payer, head.header().generation());
    get_chain(left) == get_chain(right) && !left.is_from_ledger() && !right.is_from_ledger()
}

impl FraudProof {
    /// Decodes a proof in a member's own log or snapshot. Releases of format version 8 could store one that is not
    /// [well-formed](Self::is_well_formed), which the caller must drop.
    pub fn read_stored(reader: &mut impl Read) -> io::Result<Self> {
        const DOUBLE_SPEND_TAG: u8 = 0;
        let tag = u8::deserialize_reader(reader)?;
        if tag != DOUBLE_SPEND_TAG {
            return Self::deserialize_variant(reader, tag);
        }
        let mut read_header = || -> io::Result<_> {
            let header = Header::read_with_any_body(reader)?;
            Ok(SignedHeader { header, signature: BorshDeserialize::deserialize_reader(reader)? })
        };
        Ok(Self::DoubleSpend(Box::new([read_header()?, read_header()?])))
    }

    /// Returns false for a double spend with a header that is not [well-formed](Header::is_well_formed).
    pub fn is_well_formed(&self) -> bool {
        let Self::DoubleSpend(headers) = self else { return true };
        headers.iter().all(|signed| signed.header.is_well_formed())
    }

    /// Checks the proof. The order of its two halves is irrelevant.
    pub fn verify(
        &self,
        membership: &Membership,
        verifier: &mut CertificateVerifier,
    ) -> Result<(), FraudProofError> {
        // Comparing totals expands them, so their heads are checked first.
        if let Self::ShrunkTotals(entries) = self
            && are_comparable(&entries[0].head, &entries[1].head)
        {
            entries.iter().try_for_each(|entry| entry.verify(membership, verifier))?;
        }
        if !self.has_conflict() {
            return Err(FraudProofError::NoConflict);
        }
        match self {
            Self::DoubleSpend(headers) => {
                let is_signed = headers.iter().all(|header| header.verify(membership));
                is_signed.then_some(()).ok_or(FraudProofError::InvalidSignature)
            }
            Self::ShrunkTotals(_) => Ok(()),
            Self::ConflictingCertificates(heads) => heads.iter().try_for_each(|head| {
                let result = verifier.verify_head(head);
                result.map_err(|error| CutError::InvalidHead(head.header().payer, error).into())
            }),
        }
    }

    /// Returns whether the two halves contradict each other, without checking a signature.
    ///
    /// A seal may drop certified skips and execute a payment at their index. So only the
    /// certificates of quorums are compared, and only within one generation.
    pub fn has_conflict(&self) -> bool {
        let has_shrunk = |earlier: &CutEntry, later: &CutEntry| {
            earlier.head.header().index < later.head.header().index
                && !later.totals.is_at_least(&earlier.totals)
        };
        match self {
            Self::DoubleSpend(pair) => pair[0].header.is_double_spend_with(&pair[1].header),
            Self::ShrunkTotals(pair) => {
                are_comparable(&pair[0].head, &pair[1].head)
                    && (has_shrunk(&pair[0], &pair[1]) || has_shrunk(&pair[1], &pair[0]))
            }
            Self::ConflictingCertificates([left, right]) => {
                are_comparable(left, right) && left.header().conflicts_with(right.header())
            }
        }
    }

    /// Returns the members that the proof slashes if it is valid. Otherwise they may be out of
    /// range.
    pub fn get_offenders(&self) -> BTreeSet<AccountId> {
        match self {
            Self::DoubleSpend(headers) => BTreeSet::from([headers[0].header.payer]),
            Self::ShrunkTotals(entries) => BTreeSet::from([entries[0].payer()]),
            Self::ConflictingCertificates([left, right]) => {
                // With different parents the endorsers are not provably at fault: a certificate
                // releases the locks that conflict with it, and an honest member then endorses the
                // certified header's descendants. For the same reason, both certificates must be the siblings' own.
                let are_siblings = left.header().previous == right.header().previous
                    && !left.has_descendants()
                    && !right.has_descendants();
                let endorsers = left.certified.certificate.signers.iter().filter(|&member| {
                    are_siblings && right.certified.certificate.signers.contains(member)
                });
                let is_payer_at_fault = left.header().is_double_spend_with(right.header());
                endorsers.chain(is_payer_at_fault.then_some(left.header().payer)).collect()
            }
        }
    }

    /// Returns whether the proof stops maturing and payouts, because it shows certified headers that
    /// are not on one chain.
    pub fn halts_payouts(&self) -> bool {
        matches!(self, Self::ConflictingCertificates(_) | Self::ShrunkTotals(_))
    }

    /// Returns whether a certificate in the proof is of an epoch whose signers may have no bond, or its
    /// headers are of a key that was frozen long ago.
    pub fn is_expired(&self, governance: &Governance) -> bool {
        let is_expired =
            |head: &Head| head.certified.certificate.epoch < governance.first_bonded_epoch;
        match self {
            Self::DoubleSpend(headers) => (governance.first_evidence_generations)
                .get(&headers[0].header.payer)
                .is_some_and(|&first| headers[0].header.generation() < first),
            Self::ShrunkTotals(entries) => entries.iter().any(|entry| is_expired(&entry.head)),
            Self::ConflictingCertificates(heads) => heads.iter().any(|head| is_expired(head)),
        }
    }

    /// Returns whether `view` already shows every effect of this proof, or the proof has expired.
    pub fn is_resolved(&self, view: &LedgerView) -> bool {
        self.is_expired(&view.governance) || self.has_taken_effect(view)
    }

    /// Returns whether `view` already shows every effect of this proof.
    pub fn has_taken_effect(&self, view: &LedgerView) -> bool {
        (view.is_halted || !self.halts_payouts())
            && self.get_offenders().iter().all(|&it| view.get_account(it).is_slashed)
    }
}
