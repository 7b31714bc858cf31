//! A log of failed ids with its owner's signature, which any member can verify and pass on.

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::crypto::Signature;
use kupari_types::{AccountId, Digest, Domain, KeyVersion, Membership};

use crate::message::FailureLog;

/// The most logs in one answer to a query.
pub(crate) const MAX_QUERIED_LOG_COUNT: usize = 4;

/// An owner's signature of a whole copy of its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FailureSignature {
    /// The owner's node key.
    pub key_version: KeyVersion,
    /// Of the network's id and the copy.
    pub signature: Signature,
}

/// The end of a signed copy.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedSuffix {
    /// The entries that the receiver lacks.
    pub suffix: FailureLog,
    /// The number of entries before the copy. The receiver retains exactly those after them.
    pub start_count: u64,
    /// Of the copy.
    pub signature: FailureSignature,
}

/// Orders the copies of one owner's log. A replaced key may be stolen, so it never displaces a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct CopyVersion {
    /// The key that signed the copy.
    pub key_version: KeyVersion,
    /// The number of entries up to the copy's end.
    pub count: u64,
}

impl SignedSuffix {
    pub(crate) fn get_version(&self) -> CopyVersion {
        CopyVersion { key_version: self.signature.key_version, count: self.suffix.end.count }
    }

    /// Returns the unverified copy, if `stored` has its entries before the suffix.
    pub(crate) fn complete_copy(&self, stored: &FailureLog) -> Option<FailureLog> {
        let suffix = Some(&self.suffix).filter(|suffix| suffix.is_valid())?;
        if suffix.get_start_count() == self.start_count {
            return Some(suffix.clone());
        }
        let has_prefix = (stored.get_start_count()..suffix.get_start_count())
            .contains(&self.start_count)
            && suffix.contains(stored.end);
        let ids =
            stored.iter_ids_after(self.start_count).chain(suffix.iter_ids_after(stored.end.count));
        has_prefix.then(|| FailureLog { ids: ids.collect(), ..*suffix })
    }
}

impl FailureSignature {
    pub(crate) fn verify_copy(
        &self,
        membership: &Membership,
        owner: AccountId,
        copy: &FailureLog,
    ) -> bool {
        let (registry, message) = (&membership.registry, (membership.config.network_id(), copy));
        registry.iter_signing_keys(owner).nth(self.key_version as usize).is_some_and(|key| {
            let digest = Digest::compute(Domain::FailureLogSignature, &message);
            registry.verifier().verify_with_key(owner, key, &digest, &self.signature)
        })
    }
}
