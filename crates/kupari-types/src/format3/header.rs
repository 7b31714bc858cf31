//! The header and its canonical encoding.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::create_decode_error;
use crate::{AccountId, Digest, Domain};

/// Format 1 starts with a member id, and format 2 with `0xFFFF`.
const FORMAT_MARKER: u16 = 0xFFFE;

/// What a payer signs for one batch. The fields are encoded in this order, after the marker.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The owner of the chain.
    #[borsh(serialize_with = "write_marker_and_payer", deserialize_with = "read_marker_and_payer")]
    pub payer: AccountId,
    /// The generation in the high 24 bits, and the position in that generation in the low 40.
    pub index: u64,
    /// The first sequence number that this header consumes, from 1.
    pub first_sequence: u64,
    /// The number of sequence numbers that this header consumes.
    pub sequence_count: u32,
    /// Identifies the latest skip at or before this header. `None` in a seal.
    pub session: Option<u64>,
    /// A ledger block that existed before this header did. It never decreases along a chain.
    pub block_height: u64,
    /// The digest of the previous header, or the network id.
    pub previous: Digest,
    /// The number of leaves under `ancestors_root`.
    pub ancestor_count: u64,
    /// The root of the Merkle mountain range over the earlier headers, except seals.
    pub ancestors_root: Digest,
    /// The root of the payer's totals after this batch.
    pub totals_root: Digest,
    /// The number of nonzero totals.
    pub pair_count: u32,
    /// The sum of the totals.
    pub outflow: u128,
    /// The kind of batch.
    pub body: Body,
}

/// The kind of a batch. Tags 0 and 4 are the payment bodies of older formats, and do not decode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Body {
    /// Opens a session.
    Skip {
        /// Random. Its first eight bytes are the session.
        nonce: [u8; 16],
    } = 1,
    /// Continues a session without payments or failed ids.
    Empty = 2,
    /// The ledger's header, which starts a generation.
    Seal {
        /// The index of the header that `previous` identifies, or 0.
        previous_index: u64,
    } = 3,
    /// Payments, failed ids, or both.
    Rows {
        /// The number of rows, which may be 0.
        row_count: u32,
        /// The Merkle root of the [row leaves](super::RowLeaf).
        rows_root: Digest,
        /// The Merkle root of one sum tree per row, followed by the failed ids.
        details_root: Digest,
    } = 5,
}

impl Header {
    /// Returns the digest that identifies this header.
    pub fn compute_digest(&self) -> Digest {
        Digest::compute(Domain::Header, self)
    }
}

fn write_marker_and_payer(payer: &AccountId, writer: &mut impl Write) -> io::Result<()> {
    (FORMAT_MARKER, payer.0).serialize(writer)
}

fn read_marker_and_payer(reader: &mut impl Read) -> io::Result<AccountId> {
    match u16::deserialize_reader(reader)? {
        FORMAT_MARKER => AccountId::read_fixed_width(reader),
        _ => Err(create_decode_error("header does not start with the format marker 0xFFFE")),
    }
}
