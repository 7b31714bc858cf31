//! The links of a payer's chain.

mod format;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::crypto::{Signature, Signer};
use crate::legacy::RemittanceLayout;
use crate::{AccountId, Digest, Domain, Membership};

/// The bits of an index that count headers within a generation. The others are the generation, so
/// comparing indexes orders headers by generation first.
const POSITION_BITS: u32 = 40;

/// How often the ledger has sealed a chain.
pub type Generation = u32;

/// The last generation that an index can express.
pub const MAX_GENERATION: Generation = get_generation(u64::MAX);

/// Returns the generation of the header at `index`.
pub const fn get_generation(index: u64) -> Generation {
    (index >> POSITION_BITS) as Generation
}

/// Returns the index of the ledger's header that starts `generation`.
pub fn get_first_index(generation: Generation) -> u64 {
    u64::from(generation) << POSITION_BITS
}

/// What a payer signs for one batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    /// The owner of the chain.
    pub payer: AccountId,
    /// The [generation](get_generation), and below it the position in that generation, from 1.
    pub index: u64,
    /// The sequence number of the first payment, from 1.
    pub first_sequence: u64,
    /// The number of sequence numbers that this header uses up.
    pub sequence_count: u32,
    /// The digest of the previous header, or the network id at index 1.
    pub previous: Digest,
    /// The digest of the payer's totals after this batch.
    pub totals_digest: Digest,
    /// The sum of those totals.
    pub outflow: u128,
    /// The kind of batch.
    pub body: HeaderBody,
    /// Identifies the latest skip at or before this header. One process of the payer builds all
    /// headers of a session. `None` in a seal, and in a header of [version 1](Self::is_version_1).
    pub session: Option<u64>,
    /// A ledger block that existed before this header did. It never decreases along a chain.
    pub block_height: u64,
    /// `None` in a header of [format 1 or 2](crate::legacy).
    pub commitments: Option<Commitments>,
}

/// The fields that only a header of format 3 has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Commitments {
    /// The number of leaves under `ancestors_root`.
    pub ancestor_count: u64,
    /// The root of the Merkle mountain range over the earlier headers, except seals.
    pub ancestors_root: Digest,
    /// The number of nonzero totals.
    pub pair_count: u32,
}

/// The kind of a batch and the commitments to its contents.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HeaderBody {
    /// One row for each payee.
    Rows {
        /// The number of rows, which may be 0.
        row_count: u32,
        /// The Merkle root of the [row leaves](crate::RowLeaf).
        rows_root: Digest,
        /// The Merkle root of one sum tree per row, followed by the failed ids.
        details_root: Digest,
    },
    /// One or more payments in format 1 or 2.
    Payments {
        /// The Merkle root of the payment chunks.
        payments_root: Digest,
        /// The Merkle root of the remittance groups.
        remittance_root: Digest,
        /// How that tree is arranged.
        layout: RemittanceLayout,
    },
    /// Opens a session, and has no payments. A payer may sign one without knowing what it signed
    /// before, because a skip is never evidence and a seal never executes one.
    Skip {
        /// Random, so that the payer can tell this skip from any earlier one.
        nonce: [u8; 16],
    },
    /// Continues a session without payments.
    Empty,
    /// The ledger's header, which ends a generation and starts the next. Its `previous` is the last
    /// header of the payer that stays in the chain, or the network id if there is none.
    Seal {
        /// The index of that header, or 0.
        previous_index: u64,
    },
}

/// A header with its payer's signature, which may not have been verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedHeader {
    /// The signed value.
    pub header: Header,
    /// The payer's signature.
    pub signature: Signature,
}

impl Header {
    /// Returns the digest that identifies this header and is its leaf in a bundle.
    pub fn compute_digest(&self) -> Digest {
        Digest::compute(Domain::Header, self)
    }

    /// Returns the message that the payer signs for the header with this `digest`.
    pub fn get_signed_message(membership: &Membership, digest: &Digest) -> Digest {
        Digest::compute(Domain::HeaderSignature, &(membership.config.network_id(), digest))
    }

    /// Signs this header. The caller must have made it durable first.
    pub fn sign(self, membership: &Membership, signer: &dyn Signer) -> SignedHeader {
        let signature = signer.sign(&Self::get_signed_message(membership, &self.compute_digest()));
        SignedHeader { header: self, signature }
    }

    /// Returns the `first_sequence` of the next header.
    pub fn next_sequence(&self) -> u64 {
        self.first_sequence.saturating_add(self.sequence_count.into())
    }

    /// Returns the generation.
    pub fn generation(&self) -> Generation {
        get_generation(self.index)
    }

    /// Returns whether this is a skip.
    pub fn is_skip(&self) -> bool {
        matches!(self.body, HeaderBody::Skip { .. })
    }

    /// Returns whether this is the ledger's header.
    pub fn is_seal(&self) -> bool {
        matches!(self.body, HeaderBody::Seal { .. })
    }

    /// Returns whether the batch has payments.
    pub fn has_payments(&self) -> bool {
        matches!(self.body, HeaderBody::Rows { row_count: 1.., .. } | HeaderBody::Payments { .. })
    }

    /// Returns whether this header has format 1 or 2.
    pub fn is_legacy(&self) -> bool {
        self.commitments.is_none()
    }

    /// Returns the layout of the remittance tree, if the batch has payments in format 1 or 2.
    pub fn get_remittance_layout(&self) -> Option<RemittanceLayout> {
        match self.body {
            HeaderBody::Payments { layout, .. } => Some(layout),
            _ => None,
        }
    }

    /// Returns whether both headers belong to one payer and generation, differ, and have the same
    /// index or share a sequence number. A quorum certifies at most one of two conflicting headers.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let sequences_overlap = self.first_sequence.max(other.first_sequence)
            < self.next_sequence().min(other.next_sequence());
        (self.payer, self.generation()) == (other.payer, other.generation())
            && self != other
            && (self.index == other.index || sequences_overlap)
    }

    /// Returns whether signing both headers is fraud: they conflict, and continue one session. An
    /// honest payer that cannot know what it signed before opens a new session.
    pub fn is_double_spend_with(&self, other: &Self) -> bool {
        self.conflicts_with(other)
            && self.session == other.session
            && !self.is_skip()
            && !other.is_skip()
    }
}

impl SignedHeader {
    /// Returns whether the signature is the payer's, and the network allows the header's format.
    pub fn verify(&self, membership: &Membership) -> bool {
        let message = Header::get_signed_message(membership, &self.header.compute_digest());
        membership.config.genesis().allows_header_format(&self.header)
            && membership.registry.verify_header_signatures([(
                self.header.payer,
                self.header.generation(),
                message,
                self.signature,
            )])
    }
}
