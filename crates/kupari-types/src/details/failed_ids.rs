//! The last leaf of `details_root`.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Salt, verify_path};
use crate::encoding::decode_bounded_list;
use crate::{Digest, Domain, Header, HeaderBody, MAX_ID_BYTES, MerkleProof};

/// The maximum number of failed ids in a batch.
const MAX_FAILED_IDS: usize = 4_096;

/// Why a payment id will never be paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum FailureReason {
    /// A client cancelled the payment.
    Cancelled = 0,
    /// Its deadline passed.
    Expired = 1,
    /// The payer's node refused it.
    Refused = 2,
}

/// The ids that fail when a batch is certified or executed: the last leaf of `details_root`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FailedIds {
    /// Hides the entries, and whether there are any, from payees.
    pub salt: Salt,
    /// The ids in strictly increasing byte order, with their reasons.
    #[borsh(deserialize_with = "decode_bounded_list::<_, MAX_FAILED_IDS>")]
    pub entries: Vec<(String, FailureReason)>,
}

impl FailedIds {
    pub(super) fn compute_digest(&self) -> Digest {
        Digest::compute(Domain::FailedIds, self)
    }

    /// Returns whether `entries` is valid, and `path` proves that it has all failed ids of `header`.
    pub fn verify(&self, path: &MerkleProof, header: &Header) -> bool {
        let HeaderBody::Rows { row_count, .. } = header.body else { return false };
        self.entries.len() <= MAX_FAILED_IDS
            && self.entries.is_sorted_by(|left, right| left.0 < right.0)
            && self.entries.iter().all(|(id, _)| (1..=MAX_ID_BYTES).contains(&id.len()))
            && verify_path(path, self.compute_digest(), row_count, header)
    }
}
