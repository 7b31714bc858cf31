//! The ledger's statement that a certificate existed while all of its signers had a bond.
//!
//! # The argument
//!
//! Until an epoch expires, each of its keys counts toward f, so no rival of a certified header has a certificate.
//! A leaf covers the aggregate signature, which nobody can compute without those keys. So a certificate under a root
//! that the ledger has signed before the expiry proves its header for good, whoever built the tree.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{LedgerSigned, LedgerStatement};
use crate::{Certificate, Digest, Domain, Epoch, Membership, MerkleProof};

/// The query of `GET /v1/timestamp`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimestampQuery {
    /// The digest to sign.
    pub root: Digest,
}

/// The answer to a [`TimestampQuery`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerTimestamp {
    /// The root of a Merkle tree over chunks, each of which is a Merkle tree over certificates.
    pub root: Digest,
    /// The first epoch that had not expired when the ledger got `root`.
    pub first_bonded_epoch: Epoch,
}

impl LedgerStatement for LedgerTimestamp {
    const DOMAIN: Domain = Domain::LedgerTimestamp;
}

/// The path from a certificate to a [`LedgerTimestamp`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimestampProof {
    /// From the certificate to `chunk_root`.
    pub certificate_path: MerkleProof,
    /// The root of the certificate's chunk.
    pub chunk_root: Digest,
    /// From `chunk_root` to the root in `timestamp`.
    pub chunk_path: MerkleProof,
    /// The ledger's statement.
    pub timestamp: LedgerSigned<LedgerTimestamp>,
}

impl TimestampProof {
    /// Returns the leaf of `certificate` in its chunk.
    pub fn compute_leaf(certificate: &Certificate) -> Digest {
        Digest::compute(Domain::TimestampLeaf, certificate)
    }

    /// Returns whether this shows that `certificate` existed before its epoch expired.
    pub fn verify(&self, membership: &Membership, certificate: &Certificate) -> bool {
        self.timestamp.clone().verify(membership).is_some_and(|timestamp| {
            timestamp.first_bonded_epoch <= certificate.epoch
                && self.chunk_path.verify(self.chunk_root, &timestamp.root)
                && self.certificate_path.verify(Self::compute_leaf(certificate), &self.chunk_root)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::{Endorsement, Signer};
    use crate::testing::TestNetwork;
    use crate::{AccountId, Cut, MerkleTree};

    #[test]
    fn proof_covers_only_the_same_signature_before_the_expiry() {
        let network = TestNetwork::new(4, 0);
        let (membership, mut cut) = (&network.membership, Cut::new(&network.membership));
        network.pay(&mut cut, AccountId(0), &[(AccountId(1), 5)]);
        let certificate = &cut.get_head(AccountId(0)).unwrap().certified.certificate;
        let create_proof = |signer: &dyn Signer, first_bonded_epoch| {
            let chunk = MerkleTree::new(vec![TimestampProof::compute_leaf(certificate)]);
            let tree = MerkleTree::new(vec![Digest::default(), chunk.root()]);
            let timestamp = LedgerTimestamp { root: tree.root(), first_bonded_epoch };
            TimestampProof {
                certificate_path: chunk.create_proof(0),
                chunk_root: chunk.root(),
                chunk_path: tree.create_proof(1),
                timestamp: LedgerSigned::sign(membership, signer, timestamp),
            }
        };
        let proof = create_proof(&*network.ledger_keys, 0);
        assert!(proof.verify(membership, certificate));

        let completed_later =
            Certificate { aggregate: Endorsement([1; 48]), ..Certificate::clone(certificate) };
        assert!(!proof.verify(membership, &completed_later));
        let other_path = MerkleProof { siblings: vec![proof.chunk_root], ..proof.chunk_path };
        assert!(
            !TimestampProof { chunk_path: other_path, ..proof }.verify(membership, certificate)
        );
        assert!(!create_proof(&*network.ledger_keys, 1).verify(membership, certificate));
        assert!(!create_proof(&*network.keys[0], 0).verify(membership, certificate));
    }
}
