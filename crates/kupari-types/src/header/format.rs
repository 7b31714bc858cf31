//! The three encodings of a header. Its digest, and so every signature of it, covers these bytes.
//!
//! Version 1 has no session and no block height, and a 16-bit count. Later versions start with a
//! marker instead of the payer. Every header that version 1 can express is encoded in it, so each
//! header has one encoding, and stored headers and receipts keep their signatures.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Commitments, Header, HeaderBody};
use crate::encoding::create_decode_error;
use crate::legacy::RemittanceLayout::{Indexed, Sorted};
use crate::{AccountId, Digest};

/// Above the largest member id.
const VERSION_2_MARKER: AccountId = AccountId::ISSUER;
/// No account id starts with these bytes.
const VERSION_3_MARKER: [u8; 2] = 0xFFFE_u16.to_le_bytes();

impl Header {
    /// Returns whether this header is in the format without sessions. Only the start of a chain
    /// may have such headers.
    pub fn is_version_1(&self) -> bool {
        self.is_legacy()
            && (self.session, self.block_height) == (None, 0)
            && self.payer != VERSION_2_MARKER
            && self.sequence_count <= u16::MAX.into()
            && matches!(
                self.body,
                HeaderBody::Payments { layout: Sorted, .. } | HeaderBody::Skip { .. }
            )
    }

    /// Returns whether the header's format has its kind of body. Any other header encodes, but does not decode.
    pub fn is_well_formed(&self) -> bool {
        match self.body {
            HeaderBody::Rows { .. } => !self.is_legacy(),
            HeaderBody::Payments { .. } => self.is_legacy(),
            _ => true,
        }
    }
}

/// The encoding of a [`HeaderBody`], whose tag includes the layout of the remittances.
#[derive(BorshSerialize, BorshDeserialize)]
enum EncodedBody {
    SortedPayments(Digest, Digest),
    Skip([u8; 16]),
    Empty,
    Seal(u64),
    IndexedPayments(Digest, Digest),
    Rows(u32, Digest, Digest),
}

impl BorshSerialize for HeaderBody {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let encoded = match *self {
            Self::Payments { payments_root, remittance_root, layout } => match layout {
                Sorted => EncodedBody::SortedPayments(payments_root, remittance_root),
                Indexed => EncodedBody::IndexedPayments(payments_root, remittance_root),
            },
            Self::Rows { row_count, rows_root, details_root } => {
                EncodedBody::Rows(row_count, rows_root, details_root)
            }
            Self::Skip { nonce } => EncodedBody::Skip(nonce),
            Self::Empty => EncodedBody::Empty,
            Self::Seal { previous_index } => EncodedBody::Seal(previous_index),
        };
        encoded.serialize(writer)
    }
}

impl BorshDeserialize for HeaderBody {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match EncodedBody::deserialize_reader(reader)? {
            EncodedBody::SortedPayments(payments_root, remittance_root) => {
                Self::Payments { payments_root, remittance_root, layout: Sorted }
            }
            EncodedBody::IndexedPayments(payments_root, remittance_root) => {
                Self::Payments { payments_root, remittance_root, layout: Indexed }
            }
            EncodedBody::Rows(row_count, rows_root, details_root) => {
                Self::Rows { row_count, rows_root, details_root }
            }
            EncodedBody::Skip(nonce) => Self::Skip { nonce },
            EncodedBody::Empty => Self::Empty,
            EncodedBody::Seal(previous_index) => Self::Seal { previous_index },
        })
    }
}

impl BorshSerialize for Header {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if let Some(Commitments { ancestor_count, ancestors_root, pair_count }) = self.commitments {
            (VERSION_3_MARKER, self.payer.0, self.index, self.first_sequence).serialize(writer)?;
            (self.sequence_count, self.session, self.block_height, self.previous)
                .serialize(writer)?;
            (ancestor_count, ancestors_root, self.totals_digest, pair_count).serialize(writer)?;
            return (self.outflow, &self.body).serialize(writer);
        }
        let position = (self.payer, self.index, self.first_sequence);
        if self.is_version_1() {
            (position, self.sequence_count as u16).serialize(writer)?;
        } else {
            (VERSION_2_MARKER, position, self.sequence_count, self.session, self.block_height)
                .serialize(writer)?;
        }
        (self.previous, self.totals_digest, self.outflow, &self.body).serialize(writer)
    }
}

impl BorshDeserialize for Header {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let header = Some(Self::read_with_any_body(reader)?).filter(Self::is_well_formed);
        header.ok_or_else(|| create_decode_error("header has a body that its format lacks"))
    }
}

impl Header {
    /// Decodes a header that need not be [well-formed](Self::is_well_formed).
    pub(crate) fn read_with_any_body(reader: &mut impl Read) -> io::Result<Self> {
        let prefix = <[u8; 2]>::deserialize_reader(reader)?;
        let is_version_3 = prefix == VERSION_3_MARKER;
        let is_version_1 = !is_version_3 && prefix != [0xFF; 2];
        let payer = match (is_version_1, is_version_3) {
            (true, _) => AccountId::deserialize_reader(&mut prefix.chain(&mut *reader))?,
            (_, true) => AccountId::read_fixed_width(reader)?,
            _ => AccountId::deserialize_reader(reader)?,
        };
        let (index, first_sequence) = BorshDeserialize::deserialize_reader(reader)?;
        let (sequence_count, session, block_height) = match is_version_1 {
            true => (u16::deserialize_reader(reader)?.into(), None, 0),
            false => BorshDeserialize::deserialize_reader(reader)?,
        };
        let previous = Digest::deserialize_reader(reader)?;
        let (totals_digest, commitments) = if is_version_3 {
            let (ancestor_count, ancestors_root, totals_digest, pair_count) =
                BorshDeserialize::deserialize_reader(reader)?;
            (totals_digest, Some(Commitments { ancestor_count, ancestors_root, pair_count }))
        } else {
            (Digest::deserialize_reader(reader)?, None)
        };
        let (outflow, body) = BorshDeserialize::deserialize_reader(reader)?;
        let header = Self {
            payer,
            index,
            first_sequence,
            sequence_count,
            previous,
            totals_digest,
            outflow,
            body,
            session,
            block_height,
            commitments,
        };
        if header.is_version_1() != is_version_1 {
            return Err(create_decode_error("header is encoded in the wrong version"));
        }
        Ok(header)
    }
}
