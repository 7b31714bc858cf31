//! The two encodings of a header. Its digest, and so every signature of it, covers these bytes.
//!
//! Version 1 has no session and no block height, and a 16-bit count. Version 2 starts with a marker
//! in place of the payer. Every header that version 1 can express is encoded in it, so each header
//! has one encoding, and stored headers and receipts keep their signatures.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Header, HeaderBody};
use crate::MemberId;
use crate::encoding::create_decode_error;

/// Above the largest member id.
const VERSION_2_MARKER: MemberId = MemberId(u16::MAX);

impl Header {
    /// Returns whether this header is in the format without sessions. Only the start of a chain
    /// may have such headers.
    pub fn is_version_1(&self) -> bool {
        (self.session, self.block_height) == (None, 0)
            && self.payer != VERSION_2_MARKER
            && self.sequence_count <= u16::MAX.into()
            && matches!(self.body, HeaderBody::Payments { .. } | HeaderBody::Skip { .. })
    }
}

impl BorshSerialize for Header {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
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
        let prefix = MemberId::deserialize_reader(reader)?;
        let is_version_1 = prefix != VERSION_2_MARKER;
        let payer = if is_version_1 { prefix } else { MemberId::deserialize_reader(reader)? };
        let (index, first_sequence) = BorshDeserialize::deserialize_reader(reader)?;
        let (sequence_count, session, block_height) = match is_version_1 {
            true => (u16::deserialize_reader(reader)?.into(), None, 0),
            false => BorshDeserialize::deserialize_reader(reader)?,
        };
        let (previous, totals_digest, outflow, body) =
            BorshDeserialize::deserialize_reader(reader)?;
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
        };
        if header.is_version_1() != is_version_1 {
            return Err(create_decode_error("header is encoded in the wrong version"));
        }
        Ok(header)
    }
}
