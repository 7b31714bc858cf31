//! Values whose certificates or signatures are valid. Only the checks in this file construct one, and
//! [`apply`](super::apply) takes no other data of a peer.

use std::ops::Deref;
use std::sync::Arc;

use kupari_types::crypto::Endorsement;
use kupari_types::{
    Batch, Certificate, CertificateVerifier, CutEntry, CutError, Digest, Epoch, Head, MemberSet,
    Membership,
};

use crate::chain::Chain;
use crate::step::Step;
use crate::step::invalid::{InvalidData, check_payee_ids};

/// A value that a quorum or the ledger has certified, or batches that their payers have signed.
#[derive(Clone)]
pub(crate) struct Verified<T>(T);

pub(crate) type VerifiedCertificate = Verified<Arc<Certificate>>;

impl<T> Verified<T> {
    pub fn into_inner(self) -> T {
        self.0
    }
}

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

pub(crate) fn verify_certificate(
    verifier: &mut CertificateVerifier,
    certificate: Arc<Certificate>,
) -> Result<VerifiedCertificate, InvalidData> {
    verifier.verify_certificate(&certificate).map_err(InvalidData::from_certificate_error)?;
    Ok(Verified(certificate))
}

/// Checks that the certificate of `head` includes its header, but not the payer's signature.
pub(crate) fn verify_header(
    verifier: &mut CertificateVerifier,
    head: Arc<Head>,
) -> Result<Verified<Arc<Head>>, InvalidData> {
    verifier.verify_header(&head.certified).map_err(InvalidData::from_certificate_error)?;
    Ok(Verified(head))
}

/// Checks the payers' signatures of `batches`, whose certificates are verified.
///
/// It uses the roster that has verified those, which may be later than that of the observed view. Whoever knows the
/// epoch of a certificate knows the key of its headers. An earlier roster would accept a replaced key.
pub(super) fn verify_certified_signatures<'a>(
    chain: &Chain,
    batches: impl Iterator<Item = &'a Batch>,
) -> Result<(), InvalidData> {
    let is_signed = chain.preverifier.verify_signatures(chain.verifier.membership(), batches);
    is_signed.then_some(()).ok_or(InvalidData::UNKNOWN_KEY)
}

/// Checks the head of `entry` with its payer's signature, and the totals against it.
pub(crate) fn verify_entry(
    step: &Step,
    verifier: &mut CertificateVerifier,
    entry: CutEntry,
) -> Result<Verified<CutEntry>, InvalidData> {
    match entry.verify(&step.membership, verifier) {
        Ok(()) => Ok(Verified(entry)),
        Err(CutError::UnknownPayer(_)) => Err(InvalidData::UNKNOWN_ACCOUNT),
        Err(CutError::InvalidHead(_, error)) => Err(InvalidData::from_certificate_error(error)),
        Err(_) => {
            check_payee_ids(step, entry.totals.iter().map(|(payee, _)| payee))?;
            Err(InvalidData("invalid cut entry"))
        }
    }
}

/// What a [`Verification`] checks.
pub(crate) enum Subject {
    Signatures(Vec<Arc<Batch>>),
    Certificate(Arc<Certificate>),
}

/// A check that runs outside the node's steps.
#[derive(Clone)]
pub(crate) struct Verification {
    pub membership: Arc<Membership>,
    pub subject: Arc<Subject>,
}

/// The result of the [`Verification`] of `subject`.
#[derive(Clone)]
pub(crate) struct Verdict {
    pub subject: Arc<Subject>,
    pub outcome: Outcome,
}

#[derive(Clone)]
pub(crate) enum Outcome {
    Signed(Verified<Vec<Arc<Batch>>>),
    /// A verifier that knows the certificate.
    Certified(Arc<CertificateVerifier>),
    Invalid,
}

impl Verification {
    pub fn run(self) -> Verdict {
        let Self { membership, subject } = self;
        let outcome = match &*subject {
            Subject::Signatures(batches) => {
                Batch::verify_signatures(&membership, batches.iter().map(Arc::as_ref))
                    .then(|| Outcome::Signed(Verified(batches.clone())))
            }
            Subject::Certificate(certificate) => {
                let mut verifier = CertificateVerifier::new(membership, 1);
                let is_valid = verifier.verify_certificate(certificate).is_ok();
                is_valid.then(|| Outcome::Certified(verifier.into()))
            }
        };
        Verdict { subject, outcome: outcome.unwrap_or(Outcome::Invalid) }
    }
}

/// Valid sums of the endorsements of one root by disjoint groups. Their sum needs no further pairing.
pub(crate) struct VerifiedShares {
    root: Digest,
    epoch: Epoch,
    signers: MemberSet,
    sums: Vec<Endorsement>,
}

impl VerifiedShares {
    pub fn new(root: Digest, epoch: Epoch) -> Self {
        Self { root, epoch, signers: MemberSet::default(), sums: Vec::new() }
    }

    pub fn signer_count(&self) -> usize {
        self.signers.len()
    }

    /// Returns the sum of the shares, unless there is none.
    pub fn compute_sum(&self, membership: &Membership) -> Option<Endorsement> {
        membership
            .registry
            .verifier()
            .aggregate_endorsements(&self.sums)
            .filter(|_| !self.sums.is_empty())
    }

    /// Adds `sum` and returns true, if it is the sum of the endorsements of the new `signers`.
    pub fn add_group(
        &mut self,
        membership: &Membership,
        signers: &MemberSet,
        sum: Endorsement,
    ) -> bool {
        let message = Certificate::get_epoch_message(membership, self.epoch, &self.root);
        let is_valid = !signers.iter().any(|signer| self.signers.contains(signer))
            && membership
                .registry
                .get_epoch_verifier(self.epoch)
                .verify_aggregate(signers, &message, &sum);
        if is_valid {
            signers.iter().for_each(|signer| _ = self.signers.insert(signer));
            self.sums.push(sum);
        }
        is_valid
    }

    /// Returns the certificate, if the signers are a quorum.
    pub fn create_certificate(&self, membership: &Membership) -> Option<VerifiedCertificate> {
        membership.has_quorum(self.epoch, &self.signers).then(|| {
            let aggregate = membership
                .registry
                .verifier()
                .aggregate_endorsements(&self.sums)
                .expect("valid sums");
            let certificate = Certificate::new(self.root, self.signers.clone(), aggregate);
            Verified(Arc::new(Certificate { epoch: self.epoch, ..certificate }))
        })
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::AccountId;
    use kupari_types::crypto::Signer;
    use kupari_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn shares_yield_a_certificate_only_from_a_quorum_of_distinct_valid_signers() {
        let (TestNetwork { membership, keys, .. }, root) =
            (TestNetwork::new(4, 0), Digest([1; 32]));
        let (mut shares, message) =
            (VerifiedShares::new(root, 0), Certificate::get_endorsed_message(&membership, &root));
        for (signer, key_index, expected) in
            [(0, 0, true), (0, 0, false), (1, 2, false), (1, 1, true), (2, 2, true)]
        {
            assert!(shares.create_certificate(&membership).is_none());
            let (signers, share) =
                (MemberSet::from_iter([AccountId(signer)]), keys[key_index].endorse(&message));
            assert_eq!(shares.add_group(&membership, &signers, share), expected);
        }
        let certificate = shares.create_certificate(&membership).unwrap().into_inner();
        assert!(
            verify_certificate(&mut CertificateVerifier::new(membership, 1), certificate).is_ok()
        );
    }
}
